"""Runs a CommitMachine on asyncio for one connection between the servers."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from duotrain.commit.errors import LostDataError, SessionError
from duotrain.commit.persistence.payload_store import RecoveryCallback
from duotrain.commit.persistence.store import Store
from duotrain.commit.replication.commit_io import (
    Delivery,
    Event,
    Parameters,
    Result,
    SynchronizationRequest,
)
from duotrain.commit.replication.copier import Mirror
from duotrain.commit.replication.machine import CommitMachine
from duotrain.commit.replication.messages import (
    ChainFailure,
    ChainProbe,
    ChainTag,
    LedgerMessage,
)
from duotrain.errors import DuotrainError, HaltError, quote_claim
from duotrain.ring.types import Words
from duotrain.system.backlog import Backlog

# Called as send(message, *arrays). It is synchronous and ordered, and never raises.
SendFunction = Callable[..., None]

# The background check of the stored records pauses after each batch, and after each whole pass.
CHECK_BATCH_INTERVAL_SECONDS = 0.125
CHECK_PASS_INTERVAL_SECONDS = 600.0
MAX_PEER_TAG_COUNT = 8


async def check_stored_records(check_next_entries: Callable[[], Awaitable[bool]]) -> None:
    """Read every record and validation payload in turn. Raise SessionError at a corrupt one."""
    while True:
        await asyncio.sleep(CHECK_BATCH_INTERVAL_SECONDS)
        if await check_next_entries():
            await asyncio.sleep(CHECK_PASS_INTERVAL_SECONDS)


class Session:
    """Created by `Ledger.open_session`. The coordinator uses only the first three methods.

    The machine runs in its own task, so cancelling a caller never interrupts the protocol.
    """

    def __init__(
        self,
        send: SendFunction,
        store: Store,
        submit: Callable[[Callable[[], Any]], Awaitable[Any]],
        is_orchestrator: bool,
        on_recovery: RecoveryCallback,
        mirror: Mirror | None = None,
    ) -> None:
        self._send = send
        self._submit = submit
        self._is_orchestrator = is_orchestrator
        self._on_recovery = on_recovery
        self._events: deque[Event] = deque()
        self._backlog = Backlog()
        self._peer_tags: deque[ChainTag] = deque(maxlen=MAX_PEER_TAG_COUNT)
        self._has_events = asyncio.Event()
        self._has_changed = asyncio.Event()
        self._error: BaseException | None = None
        self._request_count = self._probe_count = self._answered_probe_number = 0
        self._peer_probe_number = 0
        self.machine = CommitMachine(self, store, is_orchestrator, mirror)
        self._store = store
        self._mirror = mirror
        self._tasks = [
            asyncio.create_task(self._fail_on_error(function))
            for function in (
                self.machine.run_session,
                self._check_records,
                self._answer_probes,
            )
        ]

    def handle_message(self, message: LedgerMessage, payload: Words) -> None:
        """Accept a message from this session's connection. A closed session ignores it."""
        if self._error is not None:
            return
        match message:
            case ChainFailure(reason, is_halt=True):
                error_type = LostDataError if message.is_data_lost else HaltError
                self._end_session(error_type(quote_claim("the other server", reason)))
            case ChainFailure(reason):
                self._end_session(SessionError(f"The other server ended the session: {reason}"))
            case ChainTag():
                self._peer_tags.append(message)
                self._has_changed.set()
            case ChainProbe(number, is_reply=False):
                self._peer_probe_number = number
                self._has_changed.set()
            case ChainProbe(number):
                self._answered_probe_number = number
                self._has_changed.set()
            case _:
                self.submit_event(Delivery(message, payload))

    def close(self) -> None:
        """End the session because its connection closed. Waiting calls raise SessionError."""
        self._end_session(SessionError("The connection to the other server closed."))

    async def wait_for_failure(self) -> None:
        """Raise the error that ends this session, as soon as there is one."""
        await self.wait_until(lambda: False)

    def fail(self, error: BaseException) -> None:
        """End the session with `error` and tell the peer."""
        if self._error is None:
            reason = str(error) if isinstance(error, DuotrainError) else type(error).__name__
            is_halt, is_data_lost = isinstance(error, HaltError), isinstance(error, LostDataError)
            self._send(ChainFailure(reason, is_halt, is_data_lost))
            self._end_session(error)

    def check_open(self) -> None:
        if self._error is not None:
            raise self._error

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Return once `condition` holds, or raise the error that ends the session before."""
        while not condition():
            self.check_open()
            self._has_changed.clear()
            await self._has_changed.wait()

    async def wait_until_synchronized(self, should_settle_commit: bool) -> None:
        """If `should_settle_commit`, the orchestrator also completes a commit that is under way."""
        self.check_open()
        machine, number = self.machine, 0
        if should_settle_commit and self._is_orchestrator:
            number = self._request_count = self._request_count + 1
            self.submit_event(SynchronizationRequest(number))
        await self.wait_until(
            lambda: machine.is_synchronized and machine.served_request_number >= number
        )

    async def probe_peer(self) -> None:
        """Return once the peer shows that no newer session has replaced this one, and each
        server's standby that it has no further record. Call before reporting a record as lost."""
        self.check_open()
        if self._mirror is not None:
            await self._mirror.probe_standby()
        number = self._probe_count = self._probe_count + 1
        self._send(ChainProbe(number, is_reply=False))
        await self.wait_until(lambda: self._answered_probe_number >= number)

    async def exchange_tags(self, own: ChainTag) -> bytes:
        """Send this server's tag, and return the peer's for the same attempt."""

        def find_tag() -> bytes:
            return next((item.tag for item in self._peer_tags if item.attempt == own.attempt), b"")

        self.check_open()
        self._send(own)
        await self.wait_until(lambda: bool(find_tag()))
        return find_tag()

    def submit_event(self, event: Event) -> None:
        self._backlog.add_item(event)
        self._events.append(event)
        self._has_events.set()

    def send_message(self, message: LedgerMessage, *arrays: Words) -> None:
        self._send(message, *arrays)

    async def receive_event(self) -> Event:
        self._has_changed.set()
        while not self._events:
            self._has_events.clear()
            await self._has_events.wait()
        self._backlog.remove_item(self._events[0])
        return self._events.popleft()

    def call_store(
        self,
        method: Callable[Parameters, Result],
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> Awaitable[Result]:
        call = partial(method, *arguments, **keywords)
        return self._submit(call)

    def report_recovery(self, action: str, detail: str) -> None:
        self._on_recovery(action, detail)

    async def _answer_probes(self) -> None:
        def has_new_probe() -> bool:
            return self._peer_probe_number != number

        number = 0
        while True:
            await self.wait_until(has_new_probe)
            number = self._peer_probe_number
            if self._mirror is not None:
                await self._mirror.probe_standby()
            self._send(ChainProbe(number, is_reply=True))

    async def _check_records(self) -> None:
        """Find corrupt records while the peer still has them."""
        await self.wait_until(lambda: self.machine.is_synchronized)
        await check_stored_records(partial(self.call_store, self._store.check_next_entries))

    async def _fail_on_error(self, function: Callable[[], Awaitable[None]]) -> None:
        try:
            await function()
        except Exception as error:
            self.fail(error)

    def _end_session(self, error: BaseException) -> None:
        if self._error is None:
            self._error = error
            self._events, self._backlog = deque(), Backlog()
            for task in self._tasks:
                task.cancel()
            self._has_changed.set()
