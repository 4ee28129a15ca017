"""Connections to a server's agent: lines of JSON over TLS 1.3 with pinned certificates.

Unlike the nodes of one run, two agents need not have the same parties in their consortium files,
so that a bank can join or leave while the others keep running.
"""

import asyncio
import contextlib
import math
import socket
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import TypeAlias

import msgspec

from duotrain.agent.settings import Member
from duotrain.agent.statements import MAX_SUBMISSION_BYTES, SignedStatement, sanitize_text
from duotrain.agent.tls_socket import TlsSocket, open_tls_socket
from duotrain.config.consortium import decode_certificate
from duotrain.net.errors import ConnectionClosed, PeerRefused, ProtocolError
from duotrain.net.proxies.routing import Router
from duotrain.net.tls import read_expiry_time
from duotrain.runtime.certificate_expiry import describe_expiry

TIMEOUT_SECONDS = 30.0
"""For a handshake, and without progress. Peers send an empty `Batch` while they are idle."""
CHUNK_BYTES = 2**16
MAX_BATCH_LENGTH = 64
MAX_LINE_BYTES = (MAX_BATCH_LENGTH + 1) * MAX_SUBMISSION_BYTES


class Inventory(msgspec.Struct, tag=True):
    """Begins replication. `keys` is a part of the concatenated keys of the sender's statements."""

    keys: bytes
    is_last: bool = True


class Batch(msgspec.Struct, tag=True):
    """With `is_last`, the sender has no further statement that the receiver lacks."""

    statements: list[SignedStatement]
    is_last: bool


class SubmitRequest(msgspec.Struct, tag=True):
    statements: list[SignedStatement]


class SubmitReply(msgspec.Struct, tag=True):
    """Without a `refusal`, every statement of the request is durable.

    The refusal of a verification has the `silos` of the run that it names.
    """

    refusal: str = ""
    silos: tuple[str, ...] = ()


Message: TypeAlias = Inventory | Batch | SubmitRequest | SubmitReply
_DECODER: msgspec.json.Decoder[Message] = msgspec.json.Decoder(Message)


class Channel:
    """Raises ConnectionClosed after any failure of the connection or any invalid message."""

    def __init__(self, member: Member, tls_socket: TlsSocket) -> None:
        self._socket, self._buffer = tls_socket, bytearray()
        certificate = tls_socket.session.get_peer_certificate()
        self.peer_name, _ = member.pinned_certificates.parties_by_certificate[certificate]

    async def send_message(self, message: Message) -> None:
        line = memoryview(msgspec.json.encode(message) + b"\n")
        with _translate_errors():
            for offset in range(0, len(line), CHUNK_BYTES):
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    await self._socket.send_chunk(line[offset : offset + CHUNK_BYTES])

    async def receive_message(self) -> Message:
        searched_size = 0
        with _translate_errors():
            while (end := self._buffer.find(b"\n", searched_size)) < 0:
                if (searched_size := len(self._buffer)) > MAX_LINE_BYTES:
                    raise PeerRefused(f"invalid message (more than {MAX_LINE_BYTES:,} bytes)")
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    self._buffer += await self._socket.receive_chunk()
            line = bytes(self._buffer[:end])
            del self._buffer[: end + 1]
            return _DECODER.decode(line)

    def close(self) -> None:
        self._socket.close()


async def open_channel(
    member: Member, server_name: str, max_handshake_seconds: float = math.inf
) -> Channel:
    """Connect to the agent of `server_name`, or raise NetworkError."""
    timeout_seconds = min(max_handshake_seconds, TIMEOUT_SECONDS)
    expiry_time = read_expiry_time(decode_certificate(member.credential.certificate), member.name)
    if expiry_time < (now := datetime.now(UTC)):
        raise PeerRefused(describe_expiry(member.name, expiry_time, now))
    address = member.agent_addresses[server_name]
    path = Router(member.consortium, is_silo=member.role == "silo").find_path(address)
    sock, context = await path.open_socket(), member.pinned_certificates.client_context
    with path.record_failure(sock):
        with _translate_errors(PeerRefused, timeout_seconds):
            async with asyncio.timeout(timeout_seconds):
                channel = Channel(member, await open_tls_socket(sock, context, path.tls_name))
        if channel.peer_name != server_name:
            channel.close()
            raise PeerRefused(
                f"{address} has another party's certificate; check the consortium file"
            )
    return channel


async def accept_channel(member: Member, sock: socket.socket) -> Channel:
    """Authenticate the client of `sock`. Raise PeerRefused if TLS fails."""
    context = member.pinned_certificates.get_server_context()
    with _translate_errors(PeerRefused):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            return Channel(member, await open_tls_socket(sock, context))


@contextlib.contextmanager
def _translate_errors(
    tls_error_type: type[ConnectionClosed] = ConnectionClosed, timeout_seconds: float | None = None
) -> Iterator[None]:
    """A server's alert follows the client's handshake, and may be due to a pending reload."""
    try:
        yield
    except TimeoutError:
        seconds = timeout_seconds or TIMEOUT_SECONDS
        raise ConnectionClosed(f"no answer within {seconds:.0f} s") from None
    except ProtocolError as error:
        raise tls_error_type(str(error)) from None
    except (OSError, EOFError, RuntimeError):  # uvloop raises RuntimeError once it has closed.
        raise ConnectionClosed("the connection was closed; check that its agent runs") from None
    except (msgspec.MsgspecError, UnicodeError, RecursionError) as error:
        raise PeerRefused(f"invalid message ({sanitize_text(str(error))})") from None
