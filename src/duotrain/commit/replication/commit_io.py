"""The boundary of the state machine: its inputs, and the only effects that it can have."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, ParamSpec, Protocol, TypeVar

from duotrain.commit.errors import SessionError
from duotrain.commit.replication.messages import LedgerMessage
from duotrain.ring.types import Words

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class Delivery(NamedTuple):
    """A message from the peer."""

    message: LedgerMessage
    payload: Words

    def unpack_as(self, expected_type: type[Result]) -> tuple[Result, Words]:
        """Return the message and the payload. Raise SessionError for another message type."""
        if not isinstance(self.message, expected_type):
            raise SessionError(
                f"The peer sent {type(self.message).__name__}, expected {expected_type.__name__}."
            )
        return self.message, self.payload


class Proposal(NamedTuple):
    """This server completed an attempt, staged its payloads and built this record."""

    attempt: bytes
    encoded: bytes
    record_hash: bytes


class SynchronizationRequest(NamedTuple):
    """The orchestrator's coordinator asks for equal chains. Requests are numbered from 1."""

    number: int


Event = Delivery | Proposal | SynchronizationRequest


class CommitIO(Protocol):
    """One session: an ordered channel to the peer, and serial execution of store methods."""

    def send_message(self, message: LedgerMessage, *arrays: Words) -> None: ...

    async def receive_event(self) -> Event: ...

    def call_store(
        self,
        method: Callable[Parameters, Result],
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> Awaitable[Result]: ...

    async def probe_peer(self) -> None: ...

    def report_recovery(self, action: str, detail: str) -> None: ...
