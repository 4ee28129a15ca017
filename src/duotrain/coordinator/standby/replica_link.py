"""One connection between the two coordinators of a server."""

from typing import Any, TypeVar

from duotrain.commit.errors import SessionError
from duotrain.commit.replication.messages import ChainPayload, ChainPayloadRequest
from duotrain.net.connection import Connection
from duotrain.protocol.messages import Finish, Ping
from duotrain.protocol.standby_messages import ChainDiverged
from duotrain.ring.types import Words
from duotrain.system.backlog import CountedQueue

Message = TypeVar("Message")


class ReplicaLink:
    """Both ends send a Ping at each poll, so no answer has to wait behind a large payload.

    `payload_messages` has the payload requests or their replies, and `inbox` all other messages
    but the `last_message`, which ends the connection.
    """

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.inbox, self.payload_messages = CountedQueue(), CountedQueue()
        self.last_message: Finish | ChainDiverged | None = None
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

    async def receive_message(self, expected_type: type[Message]) -> Message:
        message, _ = await self.inbox.get()
        if not isinstance(message, expected_type):
            raise create_unexpected_message_error(message)
        return message

    def _handle_message(self, message: Any, payload: Words) -> None:
        if isinstance(message, ChainPayloadRequest | ChainPayload):
            self.payload_messages.put_nowait((message, payload))
        elif isinstance(message, Finish | ChainDiverged):
            self.last_message = message
            self.connection.close()
        elif not isinstance(message, Ping):
            self.inbox.put_nowait((message, payload))


def create_unexpected_message_error(message: object) -> SessionError:
    return SessionError(f"The other coordinator sent an unexpected {type(message).__name__}.")
