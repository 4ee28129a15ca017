"""One connection between the two coordinators of a server."""

import asyncio
from collections import deque
from typing import Any, TypeVar

from duotrain.commit.chain import Entry
from duotrain.commit.errors import SessionError
from duotrain.commit.persistence.spool import decode_entries, encode_entries, pad_to_words
from duotrain.commit.replication.copier import ChainReader
from duotrain.commit.replication.messages import (
    ChainPayload,
    ChainPayloadRequest,
    ChainProbe,
    ChainRecords,
    ChainRecordsRequest,
)
from duotrain.net.connection import Connection
from duotrain.protocol.messages import Ping
from duotrain.protocol.standby_messages import ReachableParties, ReplicaFinish
from duotrain.ring.types import Words
from duotrain.system.backlog import CountedQueue
from duotrain.system.concurrency import run_first

Message = TypeVar("Message")


class ReplicaLink:
    """Both ends send a Ping at each poll, so no answer has to wait behind a large payload.

    Either end can fetch records and payloads from the other, which answers in the order of the
    requests. `inbox` has all other messages but the `last_message`, which ends the connection.
    """

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.inbox = CountedQueue()
        self.last_message: ReplicaFinish | None = None
        self.reachable_names: frozenset[str] = frozenset()
        """The parties that the other coordinator has reported as reachable."""
        self._sent_names: frozenset[str] = frozenset()
        self._requests = CountedQueue()
        self._replies: deque[asyncio.Future[tuple[Any, Words]]] = deque()
        self._received_bytes = self._silent_poll_count = 0
        connection.set_handler(self._handle_message)

    def poll_silence(self) -> int:
        """Return the number of consecutive polls without input."""
        received_bytes = self.connection.bytes_received
        is_silent = received_bytes == self._received_bytes
        self._silent_poll_count = self._silent_poll_count + 1 if is_silent else 0
        self._received_bytes = received_bytes
        self.connection.send(Ping())
        return self._silent_poll_count

    def report_reachable_names(self, names: frozenset[str]) -> None:
        if names != self._sent_names:
            self._sent_names = names
            self.connection.send(ReachableParties(names))

    async def receive_message(self, expected_type: type[Message]) -> Message:
        """Raise SessionError if the connection closes before it arrives."""
        message, _ = await self._wait_while_open(self.inbox.get())
        if not isinstance(message, expected_type):
            raise create_unexpected_message_error(message)
        return message

    async def _wait_while_open(self, awaitable: Any) -> Any:
        """Return the result of `awaitable`. Raise SessionError if the connection closes before."""

        async def raise_when_closed() -> None:
            await self.connection.wait_closed()
            raise SessionError("The connection to this server's other coordinator closed.")

        return await run_first(awaitable, raise_when_closed())

    async def probe_replica(self) -> None:
        """Return after a round trip."""
        await self._request_reply(ChainProbe(0, is_reply=False), ChainProbe)

    async def fetch_entries(self, start_index: int) -> list[Entry]:
        """Return a batch of confirmed entries, which ends before any that is not intact."""
        reply, payload = await self._request_reply(ChainRecordsRequest(start_index), ChainRecords)
        return decode_entries(payload.tobytes()[: reply.size_bytes])

    async def fetch_payload(self, digest: bytes) -> Words | None:
        reply, payload = await self._request_reply(ChainPayloadRequest(digest), ChainPayload)
        return payload if reply.is_available else None

    async def answer_requests(self, reader: ChainReader) -> None:
        """Run until cancelled."""
        connection = self.connection
        while True:
            request, _ = await self._requests.get()
            await connection.wait_for_capacity()
            match request:
                case ChainRecordsRequest(start_index):
                    encoded = encode_entries(await reader.read_intact_entries(start_index))
                    connection.send(ChainRecords(len(encoded)), pad_to_words(encoded))
                case ChainPayloadRequest(digest):
                    payload = await reader.read_payload(digest)
                    arrays = () if payload is None else (payload,)
                    connection.send(ChainPayload(digest, payload is not None), *arrays)
                case ChainProbe(number):
                    connection.send(ChainProbe(number, is_reply=True))

    async def _request_reply(
        self, request: Any, expected_type: type[Message]
    ) -> tuple[Message, Words]:
        self._replies.append(reply := asyncio.get_running_loop().create_future())
        self.connection.send(request)
        message, payload = await self._wait_while_open(reply)
        if not isinstance(message, expected_type):
            raise create_unexpected_message_error(message)
        return message, payload

    def _handle_message(self, message: Any, payload: Words) -> None:
        match message:
            case ChainRecordsRequest() | ChainPayloadRequest() | ChainProbe(is_reply=False):
                self._requests.put_nowait((message, payload))
            case ChainRecords() | ChainPayload() | ChainProbe() if self._replies:
                if not (reply := self._replies.popleft()).cancelled():
                    reply.set_result((message, payload))
            case ReplicaFinish():
                self.last_message = message
                self.connection.close()
            case ReachableParties(names):
                self.reachable_names = names
            case Ping():
                pass
            case _:
                self.inbox.put_nowait((message, payload))


def create_unexpected_message_error(message: object) -> SessionError:
    return SessionError(f"The other coordinator sent an unexpected {type(message).__name__}.")
