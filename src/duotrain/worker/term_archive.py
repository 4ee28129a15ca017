"""A worker's shares of one attempt's terms, by silo, from which a top-up takes the kept ones."""

from collections.abc import Callable, Hashable
from typing import Any

from duotrain.protocol.sharing import draw_term_pad
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.training.model import Sum, SumPart

Subscriber = Callable[[Hashable, int, Any], None]
"""Takes a key, a silo index and a value."""


class TermArchive:
    """The attempt keeps running during its top-up, so a term in transit still arrives."""

    def __init__(self) -> None:
        self._entries: list[tuple[Hashable, int, Any]] = []
        self._subscriber: Subscriber | None = None
        self._pads: dict[tuple[bytes, Sum, int], Words] = {}

    def get_pad(self, seed: Seed, part: SumPart) -> Words:
        """Return `draw_term_pad`, which runs once per seed and part. Do not modify the result."""
        if (key := (seed.key, part.name, part.part_index)) not in self._pads:
            self._pads[key] = draw_term_pad(seed, part)
        return self._pads[key]

    def add_entry(self, key: Hashable, silo_index: int, value: Any) -> None:
        """The caller must not modify value afterwards."""
        self._entries.append((key, silo_index, value))
        if self._subscriber is not None:
            self._subscriber(key, silo_index, value)

    def subscribe(self, subscriber: Subscriber) -> None:
        """Replace the previous subscriber, starting with the current entries."""
        self._subscriber = subscriber
        for entry in self._entries:
            subscriber(*entry)
