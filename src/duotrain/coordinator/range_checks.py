"""How a coordinator learns the result of the range checks: from a silo, which tells both servers.

Neither server sees the other's share of the result. Whichever saw it first could hide a failure.
"""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from typing import Literal

from duotrain.commit.ledger import Ledger
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.protocol.messages import (
    Attempt,
    CheckShare,
    ChecksPassed,
    Epoch,
    FailedCheck,
    ReportedFailure,
)
from duotrain.protocol.standby_messages import CoordinatorRole
from duotrain.ring.types import Words
from duotrain.runtime.failed_checks import FailedCheckFile
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.mailbox import Mailboxes
from duotrain.system.concurrency import Notifier

PASSED_KEY = "checks passed"
FIRST_OPENER_COUNT = 2
OPENER_TIMEOUT_SECONDS = 0.06
"""After each such time without an answer, twice as many silos are asked."""
PEER_TIMEOUT_SECONDS = 0.5
"""After each such time with an answer, more silos are asked, because the other server may have
missed it. They need both servers' shares."""


class RangeChecks:
    def __init__(
        self,
        peer: ExclusiveLink,
        mailboxes: Mailboxes,
        changes: Notifier,
        monitor: Monitor,
        ledger: Ledger,
        get_role: Callable[[], CoordinatorRole],
    ) -> None:
        self.file = FailedCheckFile(monitor.state_directory, monitor, ledger.get_run_id)
        self._rewind_count = ledger.run.rewind_count
        self._get_role = get_role
        self._peer = peer
        self._mailboxes = mailboxes
        self._changes = changes

    def record_failure(self, failure: FailedCheck, reporter_name: str) -> None:
        role = self._get_role()
        epoch = Epoch(self._rewind_count, role.term_number or 0, role.is_elected)
        if self.file.record_failure(failure, reporter_name, epoch):
            self._peer.send(failure)
        self._changes.notify()  # A standby also gets each further reporter_name.

    def adopt_checks(self, failed: ReportedFailure | None, cleared: ReportedFailure | None) -> None:
        if self.file.adopt_checks(failed, cleared):
            self._peer.send(self.file.failure)
        self._changes.notify()

    def handle_result(self, silo: Connection, result: ChecksPassed | FailedCheck) -> None:
        if isinstance(result, ChecksPassed):
            self._mailboxes.put(result.attempt_id, PASSED_KEY, None)
        else:
            self.record_failure(result, silo.peer_name)
            silo.send(result)

    async def send_share(
        self,
        attempt: Attempt,
        share: Words,
        links: Sequence[Sequence[SiloLink]],
        has_passed: asyncio.Event,
    ) -> None:
        """Have ever more silos open this server's share. Run this until the attempt closes."""
        kind: Literal["step", "validation"] = "step" if attempt.kind == "step" else "validation"
        header = CheckShare(attempt.id, attempt.index, kind)
        first_index, silo_count = attempt.index % len(links), FIRST_OPENER_COUNT
        asked_links: set[SiloLink] = set()
        while self.file.allows_commit(attempt):
            connected = filter(None, itertools.chain(links[first_index:], links[:first_index]))
            for link in itertools.chain(*itertools.islice(connected, silo_count)):
                if link.is_subscribed and link not in asked_links:
                    asked_links.add(link)
                    link.connection.send(header, share)
            await asyncio.sleep(OPENER_TIMEOUT_SECONDS)
            if has_passed.is_set():
                await asyncio.sleep(PEER_TIMEOUT_SECONDS)
            silo_count += FIRST_OPENER_COUNT if has_passed.is_set() else silo_count
            silo_count = min(silo_count, len(links))
