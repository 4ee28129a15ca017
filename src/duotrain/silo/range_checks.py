"""A silo's part in the range checks: it opens the servers' results, and reports any failure."""

from collections.abc import Callable

from duotrain.config.run_table import RunId
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import CheckShare, ChecksPassed, FailedCheck
from duotrain.ring.types import Words
from duotrain.runtime.failed_checks import FailedCheckFile
from duotrain.training.model import SplitModel
from duotrain.training.programs import find_failed_check

SHARE_WINDOW_RECORD_COUNT = 8
"""No more attempts run at a time. A server could open the shares of dropped ones later."""


class CheckOpener:
    """Any silo can open any attempt's results, because it needs only the two shares.

    broadcast sends a message to both coordinators.
    """

    def __init__(
        self,
        model: SplitModel,
        monitor: Monitor,
        broadcast: Callable[[ChecksPassed | FailedCheck], None],
        get_run_id: Callable[[], RunId] = RunId,
    ) -> None:
        self.file = FailedCheckFile(monitor.state_directory, monitor, get_run_id)
        self._model = model
        self._silo_name = monitor.party_name
        self._broadcast = broadcast
        self._informed_servers: set[int] = set()
        self.discard_shares()

    @property
    def has_unconfirmed_failure(self) -> bool:
        return self.file.failure is not None and len(self._informed_servers) < 2

    def discard_shares(self) -> None:
        """Call when a session ends, so that no result opens while a server is not connected."""
        self._shares: list[dict[CheckShare, Words]] = [{}, {}]

    def add_share(self, server_index: int, header: CheckShare, share: Words) -> None:
        """Open the results once both servers have sent the same header. Each share opens once."""
        if share.size != len(self._model.get_range_checks(header.kind)):
            raise ProtocolViolation("a server's share of the range checks has the wrong size")
        self._shares[server_index] = {
            other_header: words
            for other_header, words in self._shares[server_index].items()
            if 0 < abs(other_header.index - header.index) < SHARE_WINDOW_RECORD_COUNT
        }
        if (other_share := self._shares[1 - server_index].pop(header, None)) is None:
            self._shares[server_index][header] = share
        elif reason := find_failed_check(self._model, header.kind, share + other_share):
            self.report_failure(FailedCheck(header.index, reason, header.attempt_id))
        elif self.file.failure is None or header.index < self.file.failure.index:
            self._broadcast(ChecksPassed(header.attempt_id))

    def report_failure(self, failure: FailedCheck) -> None:
        """The failure is durable before either server is told."""
        if self.file.record_failure(failure, self._silo_name):
            self._broadcast(failure)

    def record_confirmation(self, server_index: int) -> None:
        self._informed_servers.add(server_index)
