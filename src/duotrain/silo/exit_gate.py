"""Decides when a silo's process ends, and with which outcome."""

import asyncio
import contextlib
from collections.abc import Iterator

from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.silo.range_checks import CheckOpener
from duotrain.silo.setup_version import VersionChange

Outcome = Exception | VersionChange | None
"""An error to raise, another setup version to try, or None after the run's end."""


class ExitGate:
    def __init__(self, checks: CheckOpener, monitor: Monitor, linger_seconds: float) -> None:
        self.result: asyncio.Future[VersionChange | None] = (
            asyncio.get_running_loop().create_future()
        )
        self.has_reached_server = False
        self.finish_sender: Connection | None = None
        """The orchestrator's connection on which the run has ended. It may outlive its session."""
        self._checks = checks
        self._monitor = monitor
        self._linger_seconds = linger_seconds
        self._is_exiting = asyncio.Event()
        self._outcome: Outcome = None

    def request_exit(self, outcome: Outcome) -> None:
        """Exit, but not before both servers know of a failed check, or one could hide it."""
        self._outcome = self._outcome or outcome
        self._is_exiting.set()
        if self.result.done() or self._checks.has_unconfirmed_failure:
            return
        if isinstance(self._outcome, Exception):
            self.result.set_exception(self._outcome)
        else:
            self.result.set_result(self._outcome)

    def handle_confirmation(self) -> None:
        """Call when a server has confirmed the failed check."""
        if self._is_exiting.is_set():
            self.request_exit(self._outcome)

    @contextlib.contextmanager
    def delay_errors(self) -> Iterator[None]:
        """A server can cause an exception with an invalid message, so those wait too."""
        try:
            yield
        except Exception as error:
            if not self._checks.has_unconfirmed_failure:
                raise
            self.request_exit(error)

    async def limit_delay(self) -> VersionChange | None:
        await self._is_exiting.wait()
        await asyncio.sleep(self._linger_seconds)
        return _raise_if_error(self._outcome)

    async def limit_fallback(self, new_run_outcome: Outcome) -> VersionChange | None:
        """Without a head, the run counts as new unless a server, which will tell, is reachable."""
        await asyncio.sleep(self._linger_seconds)
        if self.has_reached_server:
            await asyncio.Event().wait()
        reason = (
            "only a run that an earlier release began accepts this data, and no server is "
            "reachable; to rejoin such a run, start this silo after a coordinator"
        )
        self._monitor.record_event("refusal", reason=reason)
        return _raise_if_error(new_run_outcome)


def _raise_if_error(outcome: Outcome) -> VersionChange | None:
    if isinstance(outcome, Exception):
        raise outcome
    return outcome
