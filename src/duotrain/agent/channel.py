"""Connections to a server's agent: lines of JSON over TLS 1.3 with pinned certificates.

Unlike the nodes of one run, two agents need not have the same parties in their consortium files,
so that a bank can join or leave while the others keep running.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Iterator
from typing import TypeAlias

import msgspec

from duotrain.agent.settings import Member
from duotrain.agent.statements import MAX_SUBMISSION_BYTES, SignedStatement, sanitize_text
from duotrain.net.errors import ConnectionClosed, PeerRefused
from duotrain.net.proxies.routing import Router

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

    def __init__(
        self, member: Member, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._reader, self._writer, self._buffer = reader, writer, bytearray()
        tls_session = writer.get_extra_info("ssl_object")
        certificate = tls_session.getpeercert(binary_form=True) if tls_session else b""
        self.peer_name = member.names_by_certificate.get(certificate, "")
        """Empty if the certificate is not itself pinned, but was issued with a pinned one."""

    async def send_message(self, message: Message) -> None:
        line = memoryview(msgspec.json.encode(message) + b"\n")
        with _translate_errors():
            for offset in range(0, len(line), CHUNK_BYTES):
                self._writer.write(line[offset : offset + CHUNK_BYTES])
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    await self._writer.drain()

    async def receive_message(self) -> Message:
        searched_size = 0
        with _translate_errors():
            while (end := self._buffer.find(b"\n", searched_size)) < 0:
                if (searched_size := len(self._buffer)) > MAX_LINE_BYTES:
                    raise PeerRefused(f"invalid message (more than {MAX_LINE_BYTES:,} bytes)")
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    if not (chunk := await self._reader.read(CHUNK_BYTES)):
                        raise EOFError
                self._buffer += chunk
            line = bytes(self._buffer[:end])
            del self._buffer[: end + 1]
            return _DECODER.decode(line)

    def close(self) -> None:
        self._writer.close()


async def open_channel(member: Member, server_name: str) -> Channel:
    """Connect to the agent of `server_name`, or raise NetworkError."""
    address = member.agent_addresses[server_name]
    path = Router(member.consortium, is_silo=member.role == "silo").find_path(address)
    sock = await path.open_socket()
    with _translate_errors():
        streams = await asyncio.open_connection(
            sock=sock,
            ssl=member.client_context,
            server_hostname=path.tls_name or "",
            ssl_handshake_timeout=TIMEOUT_SECONDS,
        )
    channel = Channel(member, *streams)
    if channel.peer_name != server_name:
        channel.close()
        raise PeerRefused(f"{address} has another party's certificate; check the consortium file")
    return channel


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except TimeoutError:
        raise ConnectionClosed(f"no answer within {TIMEOUT_SECONDS:.0f} s") from None
    except ssl.SSLCertVerificationError as error:
        raise PeerRefused(
            f"its certificate is not accepted ({error.verify_message}); check the consortium file"
        ) from None
    except (OSError, EOFError, RuntimeError):  # uvloop raises RuntimeError once it has closed.
        raise ConnectionClosed(
            "the connection was closed; check that its agent runs, and that its consortium file "
            "has this party's certificate"
        ) from None
    except (msgspec.MsgspecError, UnicodeError, RecursionError) as error:
        raise PeerRefused(f"invalid message ({sanitize_text(str(error))})") from None
