"""The nodes' TLS on asyncio streams, so that agents and nodes accept the same certificates."""

import asyncio
import contextlib
import socket

from duotrain.net.errors import ProtocolError
from duotrain.net.tls import CHUNK_BYTES, TlsContext, TlsSession


class TlsSocket:
    """Its methods raise ProtocolError after a TLS failure, and EOFError at the end of the input."""

    def __init__(
        self,
        context: TlsContext,
        streams: tuple[asyncio.StreamReader, asyncio.StreamWriter],
        tls_name: str | None,
    ) -> None:
        self.session = TlsSession(context, tls_name)
        self._context = context
        self._reader, self._writer = streams
        self._plaintext = bytearray()

    async def complete_handshake(self) -> None:
        try:
            while not self.session.advance_handshake():
                self._write_output()
                await self._feed_session()
        except ProtocolError:
            if self._write_output() and self._context.is_server:
                await self._discard_input()
            raise
        self._write_output()
        self._decrypt_input()

    async def receive_chunk(self) -> bytes:
        """Wait for input, and return its plaintext, which is empty until a record is complete."""
        if not self._plaintext:
            await self._feed_session()
            self._decrypt_input()
        chunk = bytes(self._plaintext)
        self._plaintext.clear()
        return chunk

    async def send_chunk(self, chunk: memoryview) -> None:
        """`chunk` must not exceed CHUNK_BYTES."""
        self.session.encrypt([chunk], 0)
        self._write_output()
        await self._writer.drain()

    def close(self) -> None:
        self._writer.close()

    async def _feed_session(self) -> None:
        """The caller must consume the input before it awaits, because sessions share the buffer."""
        if not (ciphertext := await self._reader.read(CHUNK_BYTES)):
            raise EOFError
        self._context.input_buffer[: len(ciphertext)] = ciphertext
        self.session.feed(len(ciphertext))

    def _decrypt_input(self) -> None:
        buffer = memoryview(bytearray(2**14))
        while byte_count := self.session.decrypt_into([buffer], 0):
            self._plaintext += buffer[:byte_count]

    def _write_output(self) -> bool:
        if output := self.session.take_output():
            self._writer.write(bytes(output))
        return bool(output)

    async def _discard_input(self) -> None:
        """Closing a socket with unread input would send RST, and the peer could lose the alert."""
        with contextlib.suppress(OSError, RuntimeError):
            self._writer.write_eof()
            while await self._reader.read(CHUNK_BYTES):
                pass


async def open_tls_socket(
    sock: socket.socket, context: TlsContext, tls_name: str | None = None
) -> TlsSocket:
    """Take ownership of `sock` and complete the handshake."""
    tls_socket = TlsSocket(context, await asyncio.open_connection(sock=sock), tls_name)
    try:
        await tls_socket.complete_handshake()
    except BaseException:
        tls_socket.close()
        raise
    return tls_socket
