"""The masked sums that a silo gets from the workers, usually before their steps commit."""

from collections.abc import Container, Sequence
from typing import Any

import numpy as np

from duotrain.protocol.data_messages import ReleasedPart, ReleaseSeed
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import get_computing_servers
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.silo.sums.sum_window import SumWindow
from duotrain.system.concurrency import Notifier
from duotrain.training.model import SplitModel, Sum

MAX_SUM_COUNT = 8


class MaskedSum:
    """The payload "released" of one attempt at a step, and the servers' seeds so far."""

    def __init__(self, model: SplitModel, step: int) -> None:
        self.step = step
        self.missing_parts = dict(enumerate(model.list_released_parts("step")))
        self.words = np.empty(sum(part.size for part in self.missing_parts.values()), np.int64)
        self._model = model
        self._seeds: dict[int, Seed] = {}
        self._own_words: dict[int, Words] = {}
        self._incomplete_parts: dict[int, Words] = {}
        self._window: SumWindow | None = None

    def attach_window(self, window: SumWindow) -> None:
        """Report each part's arrival to window. Only incomplete parts can precede this call."""
        self._window = window
        for index in self._incomplete_parts:
            window.record_arrival(index)

    def add_part(self, message: ReleasedPart, words: Words) -> None:
        if self._window is not None:
            self._window.record_arrival(message.part_index)
        if message.lacks_own_term:
            self._incomplete_parts[message.part_index] = words
            self._complete_parts()
        elif part := self.missing_parts.pop(message.part_index, None):
            self.words[part.span] = words
            self._own_words.pop(message.part_index, None)

    def add_own_term(self, payloads: Sequence[Words]) -> None:
        """payloads holds this silo's Contribution to each part."""
        self._own_words = dict(enumerate(payloads))
        self._complete_parts()

    def _complete_parts(self) -> None:
        for index in self._incomplete_parts.keys() & self._own_words.keys():
            terms = self._incomplete_parts.pop(index), self._own_words.pop(index)
            if part := self.missing_parts.pop(index, None):
                np.add(*terms, out=self.words[part.span])

    def add_seed(self, server_index: int, key: bytes) -> None:
        self._seeds.setdefault(server_index, Seed(key))

    def get_seeds(self) -> list[Seed]:
        """Return no seed until each server that masks the sum has sent its own."""
        servers = get_computing_servers(self._model.job)
        return [self._seeds[index] for index in servers] if len(self._seeds) == len(servers) else []

    def can_unmask(self, needs_clip_factor: bool = True) -> bool:
        gradient_part_count = len(self._model.list_parts("step", Sum.SILO))
        is_missing = (needs_clip_factor or i < gradient_part_count for i in self.missing_parts)
        return bool(self.get_seeds()) and not any(is_missing)


class ReleasedSums:
    """A sum may never arrive, or arrive for an attempt that is aborted. The log has the rest.

    The sums of open_attempt_ids do not count toward MAX_SUM_COUNT. The dealer of the clip factor
    needs its sum before the commit, and a slow connection can deliver many older sums meanwhile.
    """

    def __init__(
        self, model: SplitModel, changes: Notifier, open_attempt_ids: Container[bytes]
    ) -> None:
        self.newest_step = -1
        """The step of the last message, or of the last attempt in which this silo had rows."""
        self.abandoned_step = -1
        """No sum up to this step is awaited."""
        self._model = model
        self._changes = changes
        self.open_attempt_ids = open_attempt_ids
        self._sums: dict[bytes, MaskedSum] = {}

    def handle_message(self, server_index: int, message: Any, payload: Words) -> None:
        """Accept a ReleasedPart or a ReleaseSeed."""
        if not self._model.trains_silo_weights:
            raise ProtocolViolation("a worker sent a step's sum, but this job gives silos none")
        if isinstance(message, ReleasedPart) and not self._is_valid(server_index, message, payload):
            raise ProtocolViolation("a part of a sum has the wrong size or the wrong sender")
        self.newest_step = message.step
        item = self._open_sum(message.attempt_id, message.step)
        if isinstance(message, ReleaseSeed):
            item.add_seed(server_index, message.seed)
        else:
            item.add_part(message, payload)
        if len(item.missing_parts) <= (self._model.clipper is not None):
            self._changes.notify()

    def _is_valid(self, server_index: int, message: ReleasedPart, payload: Words) -> bool:
        parts = self._model.list_released_parts("step")[message.part_index :]
        return bool(parts) and (server_index, payload.size) == (
            parts[0].primary_index,
            parts[0].size,
        )

    def add_own_term(self, attempt_id: bytes, step: int, payloads: Sequence[Words]) -> None:
        """A sum that lacked this term until now needs no worker that was lost earlier."""
        self.abandoned_step = min(self.abandoned_step, step - 1)
        self._open_sum(attempt_id, step).add_own_term(payloads)
        self._changes.notify()

    def attach_window(self, attempt_id: bytes, step: int, window: SumWindow) -> None:
        self._open_sum(attempt_id, step).attach_window(window)

    def _open_sum(self, attempt_id: bytes, step: int) -> MaskedSum:
        if attempt_id not in self._sums:
            self._sums[attempt_id] = MaskedSum(self._model, step)
            other_ids = [key for key in self._sums if key not in self.open_attempt_ids]
            for key in other_ids[:-MAX_SUM_COUNT]:
                self._evict_sum(key)
        return self._sums[attempt_id]

    def _evict_sum(self, attempt_id: bytes) -> None:
        """No worker repeats a part, so a sum that loses one must come from the log at once."""
        item = self._sums.pop(attempt_id)
        if len(item.missing_parts) < len(self._model.list_released_parts("step")):
            self.abandoned_step = max(self.abandoned_step, item.step)
            self._changes.notify()

    def find_sum(self, attempt_id: bytes) -> MaskedSum | None:
        return self._sums.get(attempt_id)

    def abandon_sums(self) -> None:
        """Call when the members change. A lost worker may have sent a part only to its server."""
        self.abandoned_step = self.newest_step + 1
        self._changes.notify()

    def discard_sums(self, last_step: int) -> None:
        self._sums = {key: item for key, item in self._sums.items() if item.step > last_step}
