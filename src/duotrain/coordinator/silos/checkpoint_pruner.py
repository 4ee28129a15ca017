"""Prunes the log up to the checkpoints that the silos have verified."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from duotrain.commit.ledger import Ledger
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol import messages
from duotrain.ring.types import WORD_BYTES
from duotrain.runtime.disk_space import read_free_bytes
from duotrain.training.model import SplitModel

MAX_REPLAY_RETENTION_BYTES = 2**30
"""The payloads that a server retains only for a lagging replica, unless one rotation has more."""
MIN_FREE_INTERVAL_COUNT = 4
"""With free space for fewer checkpoint intervals, a server retains nothing for such a replica."""


def _count_interval_bytes(model: SplitModel) -> int:
    sum_word_count = model.job.get_checkpoint_interval() * model.silo_sum_size
    return WORD_BYTES * (sum_word_count + model.count_checkpoint_words(model.checkpoint_slices))


def count_replay_intervals(model: SplitModel) -> int:
    """Return for how many checkpoint intervals a lagging replica may delay the pruning.

    With one slice, it skips to the newest checkpoint. With more, it would reload a whole rotation.
    """
    slices = model.checkpoint_slices
    if slices.slice_count == 1:
        return 0
    return max(slices.slice_count, MAX_REPLAY_RETENTION_BYTES // _count_interval_bytes(model))


class CheckpointPruner:
    """links holds the connected replicas of each silo."""

    def __init__(
        self,
        ledger: Ledger,
        links: Sequence[Sequence[SiloLink]],
        model: SplitModel,
        state_directory: Path,
    ) -> None:
        self._ledger = ledger
        self._links = links
        self._replay_interval_count = count_replay_intervals(model)
        self._min_free_bytes = MIN_FREE_INTERVAL_COUNT * _count_interval_bytes(model)
        self._state_directory = state_directory
        self._has_verification = asyncio.Event()

    def record_report(self, report: messages.Applied) -> None:
        if report.verified_checkpoint_index > self._ledger.prune_index:
            self._has_verification.set()

    def request_check(self) -> None:
        """Call when a replica subscribes or disconnects. Without commits, no report follows."""
        self._has_verification.set()

    async def run(self) -> None:
        """Run until cancelled. Each delay lengthens the time in which two intervals are kept."""
        while True:
            await self._has_verification.wait()
            self._has_verification.clear()
            await self._prune_if_verified()

    async def _prune_if_verified(self) -> None:
        """Prune up to the newest checkpoint that two silos have compared with their own state."""
        verified = sorted(
            max((link.applied.verified_checkpoint_index for link in links), default=0)
            for links in self._links
        )
        index = verified[-2:][0]
        if not self._ledger.prune_index < index < self._ledger.record_count:
            return
        replay_index = self._find_replay_checkpoint(index)
        if replay_index < index and not self._has_free_space():
            replay_index = index
        if replay_index > self._ledger.prune_index:
            await self._ledger.prune(replay_index)

    def _has_free_space(self) -> bool:
        """A standby whose disk is full prunes nothing, so it would stay full."""
        mirror = self._ledger.mirror
        if mirror is not None and mirror.standby_free_bytes < self._min_free_bytes:
            return False
        return read_free_bytes(self._state_directory) >= self._min_free_bytes

    def _find_replay_checkpoint(self, verified_index: int) -> int:
        """Return the newest checkpoint up to verified_index whose pruning interrupts no replay.

        A replica that lags by more than replay_interval_count checkpoints is ignored.
        """
        if not self._replay_interval_count:
            return verified_index
        indexes = [index for index, _ in self._ledger.list_checkpoints() if index < verified_index]
        indexes = [*indexes[-self._replay_interval_count :], verified_index]
        required_indexes = (link.get_required_index() for links in self._links for link in links)
        end_index = min((x for x in required_indexes if x >= indexes[0]), default=verified_index)
        return max(index for index in indexes if index <= end_index)
