"""The boundary of the state machine: its inputs, and the only effects that it can have."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, ParamSpec, Protocol, TypeVar

from duotrain.commit.messages import LedgerMessage
from duotrain.ring.types import Words

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class Delivery(NamedTuple):
    """A message from the peer."""

    message: LedgerMessage
    payload: Words


class Proposal(NamedTuple):
    """This server completed an attempt, staged its payloads and built this record."""

    attempt: bytes
    encoded: bytes
    record_hash: bytes


class SynchronizationRequest(NamedTuple):
    """The orchestrator's coordinator asks for equal chains. Requests are numbered from 1."""

    number: int


Event = Delivery | Proposal | SynchronizationRequest


class Host(Protocol):
    """One session: an ordered channel to the peer, and serial execution of store methods."""

    def send_message(self, message: LedgerMessage, *arrays: Words) -> None: ...

    async def receive_event(self) -> Event: ...

    def call_store(
        self,
        method: Callable[Parameters, Result],
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> Awaitable[Result]: ...

    def report_recovery(self, action: str, detail: str) -> None: ...
