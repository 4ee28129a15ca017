"""The masked sums that a silo gets from the workers, usually before their steps commit."""

from collections.abc import Container
from typing import Any

import numpy as np

from duotrain.concurrency import Notifier
from duotrain.protocol.data_messages import ReleaseSeed
from duotrain.protocol.sharing import get_computing_servers
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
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
        self._model = model
        self._changes = changes
        self._open_attempt_ids = open_attempt_ids
        self._sums: dict[bytes, MaskedSum] = {}

    def handle_message(self, server_index: int, message: Any, payload: Words) -> None:
        """Accept a ReleasedPart or a ReleaseSeed."""
        self.newest_step = message.step
        if (item := self._sums.get(message.attempt_id)) is None:
            item = self._sums[message.attempt_id] = MaskedSum(self._model, message.step)
            other_ids = [key for key in self._sums if key not in self._open_attempt_ids]
            for attempt_id in other_ids[:-MAX_SUM_COUNT]:
                del self._sums[attempt_id]
        if isinstance(message, ReleaseSeed):
            item.add_seed(server_index, message.seed)
        elif part := item.missing_parts.pop(message.part_index, None):
            item.words[part.span] = payload
        if len(item.missing_parts) <= (self._model.clipper is not None):
            self._changes.notify()

    def find_sum(self, attempt_id: bytes) -> MaskedSum | None:
        return self._sums.get(attempt_id)

    def discard_sums(self, last_step: int) -> None:
        self._sums = {key: item for key, item in self._sums.items() if item.step > last_step}
