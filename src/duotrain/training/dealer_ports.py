"""The dealer's side of the tasks' inputs and outputs. It follows masks and offsets, not values."""

import asyncio
import functools
from collections.abc import Callable, Mapping, Sequence

from duotrain.mpc.engine import Shape
from duotrain.mpc.lazy_array import LazyArray, LazyView, evaluate_part
from duotrain.mpc.tensors import DealerMasked, Secret, Shared
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.placement.shards import Shard
from duotrain.training.programs import Input, Intermediate, Output

DrawMask = Callable[[int, Shard | None], Words]
"""Returns the whole mask on a row of the published weights, or on one shard of it."""


def create_row_masks(
    model: SplitModel, kind: str, draw_mask: DrawMask, draw_difference: Callable[[int], Words]
) -> list[Secret]:
    """Return the published weights as the dealer holds them, for all row tasks of an attempt."""

    def create_mask(draw: Callable[[], Words]) -> LazyArray:
        if not model.has_shard_window:
            return LazyArray((model.server.layout.size,), draw)

        @functools.cache
        def draw_cached() -> Words:
            """Keep a large mask for one iteration of the event loop only."""
            asyncio.get_running_loop().call_soon(draw_cached.cache_clear)
            return draw()

        return LazyView((model.server.layout.size,), draw_cached)

    return [
        DealerMasked(
            create_mask(functools.partial(draw_mask, row_index, None)),
            create_mask(functools.partial(draw_difference, row_index)).evaluate,
        )
        for row_index in range(model.count_weight_rows(kind))
    ]


class DealerRowPort:
    """The `RowPort` of one chunk."""

    def __init__(self, row_masks: Sequence[Secret]) -> None:
        self._row_masks = row_masks
        self._parts: dict[Sum, Sequence[Secret]] = {}

    async def load_weights(self, row_index: int = 0) -> Secret:
        return self._row_masks[row_index]

    def add_term(self, name: Sum, parts: Sequence[Secret]) -> None:
        self._parts[name] = parts

    def add_offsets(self, terms: Mapping[Sum, Words]) -> None:
        """Call after the last inputs. All chunks' offsets are dealt as one term of the silo."""
        for name, parts in self._parts.items():
            start = 0
            for part in (part.to_shared() for part in parts):
                if part.has_offset:
                    terms[name][start : start + part.shape[0]] += evaluate_part(part.part)
                start += part.shape[0]


class DealerParameterPort:
    """The `ParameterPort` of one task."""

    def __init__(
        self, model: SplitModel, part_index: int, draw_mask: DrawMask, draw_cached_mask: DrawMask
    ) -> None:
        self._model = model
        self._part_index = part_index
        self._draw_mask = draw_mask
        self._draw_cached_mask = draw_cached_mask

    async def load(self, name: Input, shape: Shape) -> Secret:
        if name == "masked_weights":
            return self._create_mask(self._draw_cached_mask, 0)
        return Shared(LazyArray.from_zeros(shape))

    async def get_sum(self, name: Sum, size: int) -> Secret:
        return Shared(LazyArray.from_zeros((size,)))

    def add_term(self, name: Sum, term: Secret, indexes: Words | None = None) -> None:
        _require_no_offset(term)

    def store(self, name: Output, value: Secret) -> None:
        _require_no_offset(value)

    def cache(self, name: Intermediate, value: Secret) -> None:
        _require_no_offset(value)

    async def publish_weights(self, row_index: int, weights: Secret) -> Secret:
        _require_no_offset(weights)
        return self._create_mask(self._draw_mask, row_index)

    def _create_mask(self, draw_mask: DrawMask, row_index: int) -> Secret:
        shard = self._model.shards[self._part_index]
        return DealerMasked(LazyArray((shard.size,), lambda: draw_mask(row_index, shard)))


def _require_no_offset(value: Secret) -> None:
    if value.to_shared().has_offset:
        raise TypeError(f"{value!r} needs absorb_offset before it leaves its task")
