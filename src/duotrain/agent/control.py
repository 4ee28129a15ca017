"""The Unix socket through which an operator's commands reach the agent of a state directory."""

import asyncio
import contextlib
import os
import socket
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from duotrain.agent.approver import Decision
from duotrain.agent.listener import serve_connections
from duotrain.errors import ConfigError, DuotrainError
from duotrain.storage.atomic_file import PRIVATE_MODE

SOCKET_FILE_NAME = "agent.socket"
CONNECT_TIMEOUT_SECONDS = 10.0
REPLY_TIMEOUT_SECONDS = 600.0


class DecisionRequest(msgspec.Struct):
    decision: Decision
    ids: list[str]
    reason: str = ""


async def serve_decisions(
    state_directory: Path, record_decision: Callable[[DecisionRequest], Awaitable[None]]
) -> NoReturn:
    """Answer each request with the message of its ConfigError, or with an empty one."""

    async def answer_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(ConnectionError, msgspec.DecodeError):
            request, refusal = msgspec.json.decode(await reader.read(), type=DecisionRequest), ""
            try:
                await record_decision(request)
            except ConfigError as error:
                refusal = str(error)
            writer.write(msgspec.json.encode(refusal))

    (state_directory / SOCKET_FILE_NAME).unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    with _open_socket_path(state_directory) as path:
        listener.bind(path)
        Path(path).chmod(PRIVATE_MODE)  # No client can connect before `listen`.
    await serve_connections(listener, answer_client)


def send_decision(state_directory: Path, request: DecisionRequest) -> None:
    """Return once the agent has stored the decision. A decision is safe to repeat."""
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            with socket.socket(socket.AF_UNIX) as sock, _open_socket_path(state_directory) as path:
                sock.settimeout(REPLY_TIMEOUT_SECONDS)
                sock.connect(path)
                sock.sendall(msgspec.json.encode(request))
                sock.shutdown(socket.SHUT_WR)
                with sock.makefile("rb") as reply:
                    refusal = msgspec.json.decode(reply.read(), type=str)
            break
        except (ConnectionError, FileNotFoundError, TimeoutError, msgspec.DecodeError):
            if time.monotonic() > deadline:
                raise DuotrainError(
                    f"no agent answers in {state_directory}; start `duotrain agent` with this "
                    "--state-dir, and repeat the command"
                ) from None
            time.sleep(0.1)
    if refusal:
        raise ConfigError(refusal)


@contextlib.contextmanager
def _open_socket_path(state_directory: Path) -> Iterator[str]:
    """Yield a path of the socket that is within the limit of 107 bytes."""
    descriptor = os.open(state_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{SOCKET_FILE_NAME}"
    finally:
        os.close(descriptor)
