"""Prunes the log up to the checkpoints that the silos have verified."""

import asyncio
from collections.abc import Sequence

from duotrain.commit.ledger import Ledger
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol import messages


class CheckpointPruner:
    """links holds the connected replicas of each silo."""

    def __init__(self, ledger: Ledger, links: Sequence[Sequence[SiloLink]]) -> None:
        self._ledger = ledger
        self._links = links
        self._has_verification = asyncio.Event()

    def record_report(self, report: messages.Applied) -> None:
        if report.verified_checkpoint_index > self._ledger.prune_index:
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
        if self._ledger.prune_index < index < self._ledger.record_count:
            await self._ledger.prune(index)
