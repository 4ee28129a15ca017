"""Decides when a silo's process ends, and with which error."""

import asyncio
import contextlib
from collections.abc import Iterator

from duotrain.errors import HaltError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.silo.range_checks import CheckOpener


class ExitGate:
    def __init__(self, checks: CheckOpener, monitor: Monitor, linger_seconds: float) -> None:
        self.result: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.has_reached_server = False
        self.finish_sender: Connection | None = None
        """The orchestrator's connection on which the run has ended. It may outlive its session."""
        self._checks = checks
        self._monitor = monitor
        self._linger_seconds = linger_seconds
        self._is_exiting = asyncio.Event()
        self._error: Exception | None = None

    def request_exit(self, error: Exception | None) -> None:
        """Exit, but not before both servers know of a failed check, or one could hide it."""
        self._error = self._error or error
        self._is_exiting.set()
        if self.result.done() or self._checks.has_unconfirmed_failure:
            return
        if self._error is None:
            self.result.set_result(None)
        else:
            self.result.set_exception(self._error)

    def handle_confirmation(self) -> None:
        """Call when a server has confirmed the failed check."""
        if self._is_exiting.is_set():
            self.request_exit(self._error)

    @contextlib.contextmanager
    def delay_errors(self) -> Iterator[None]:
        """A server can cause an exception with an invalid message, so those wait too."""
        try:
            yield
        except Exception as error:
            if not self._checks.has_unconfirmed_failure:
                raise
            self.request_exit(error)

    async def limit_delay(self) -> None:
        await self._is_exiting.wait()
        await asyncio.sleep(self._linger_seconds)
        if self._error is not None:
            raise self._error

    async def limit_fallback(self, new_run_error: HaltError) -> None:
        """Without a head, the run counts as new unless a server, which will tell, is reachable."""
        await asyncio.sleep(self._linger_seconds)
        if not self.has_reached_server:
            reason = (
                "only a run that an earlier release began accepts this data, and no server is "
                "reachable; to rejoin such a run, start this silo after a coordinator"
            )
            self._monitor.record_event("refusal", reason=reason)
            raise new_run_error
        await asyncio.Event().wait()
