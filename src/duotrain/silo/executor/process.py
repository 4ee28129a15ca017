"""An executor in a child process: the parent's proxy for it, and the child's entry point."""

import asyncio
import contextlib
import signal
import socket
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from duotrain.config.consortium import Consortium
from duotrain.errors import DuotrainError, HaltError
from duotrain.net.identities.identity import load_identity
from duotrain.nn.pytorch.inspection import load_cache
from duotrain.protocol.failures import describe_failure
from duotrain.protocol.messages import ALL_ATTEMPTS, Failure, Ping, Pong
from duotrain.ring.allocator import tune_allocator
from duotrain.runtime.links import open_endpoint
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.warm_up import compile_circuits
from duotrain.silo.executor.executor import Executor
from duotrain.silo.executor.messages import (
    ChildCommand,
    ChildEvent,
    Command,
    Event,
    ExecutorMemory,
    ExecutorSettings,
    OpenTables,
    SumReady,
)
from duotrain.system.concurrency import run_first
from duotrain.system.exit_status import is_crash_status
from duotrain.system.queued_streams import install_queued_streams

RESTART_DELAY_SECONDS = 0.1
MAX_CRASH_COUNT = 5
_LENGTH_BYTES = 4
_NOT_READY = Pong(is_ready=False)


def _write_message(writer: asyncio.StreamWriter, message: object) -> None:
    encoded = msgspec.msgpack.encode(message)
    if not writer.is_closing():
        writer.write(len(encoded).to_bytes(_LENGTH_BYTES) + encoded)


async def _read_message(reader: asyncio.StreamReader, message_type: Any) -> Any:
    length = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
    return msgspec.msgpack.decode(await reader.readexactly(length), type=message_type)


async def _deliver_messages(
    reader: asyncio.StreamReader, message_type: Any, deliver: Callable[[Any], None]
) -> None:
    """Return when the other process has ended."""
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            deliver(await _read_message(reader, message_type))


class ExecutorProcess:
    """Has the interface of `Executor`. A child that dies fails its attempts and is restarted."""

    def __init__(
        self,
        settings: ExecutorSettings,
        arguments: tuple[int, int, int],
        send_event: Callable[[Event], None],
        on_start: Callable[[], None],
        on_pong: Callable[[], None],
        get_consortium: Callable[[], Consortium],
    ) -> None:
        """arguments are the executor index, the executor count and the memory descriptor."""
        self.process_id: int | None = None
        self.pong = _NOT_READY
        self.has_ping_in_flight = False
        self._has_started = False
        self._crash_count = 0
        self._on_pong = on_pong
        self._settings = settings
        self._get_consortium = get_consortium
        self._arguments = arguments
        self._send_event = send_event
        self._on_start = on_start
        self._writer: asyncio.StreamWriter | None = None
        self._tables: OpenTables | None = None

    def send_command(self, command: Command) -> None:
        if isinstance(command, OpenTables):
            self._tables = command
        if self._writer is not None:
            _write_message(self._writer, command)
        elif not isinstance(command, OpenTables):
            self._send_event(Failure(command.attempt_id, "a silo's child process is restarting"))

    def send_ping(self) -> None:
        """A child that is still starting gets no Ping. It counts as not ready."""
        if self._writer is not None and self._has_started and not self.has_ping_in_flight:
            self.has_ping_in_flight = True
            _write_message(self._writer, Ping())

    def _handle_event(self, event: ChildEvent) -> None:
        if isinstance(event, Pong):
            self._has_started, self.pong, self.has_ping_in_flight = True, event, False
            self._on_pong()
        else:
            if isinstance(event, SumReady):
                self._crash_count = 0
            self._send_event(event)

    async def run(self) -> None:
        while True:
            # A child that another process ended is restarted without limit.
            self._crash_count += is_crash_status(await self._run_child())
            if self._crash_count >= MAX_CRASH_COUNT:
                raise HaltError(
                    f"a child process failed {MAX_CRASH_COUNT} times in a row; fix the cause that "
                    "it printed above, then restart this silo"
                )
            self._send_event(Failure(ALL_ATTEMPTS, "a silo's child process ended"))
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _run_child(self) -> int:
        """Return the child's exit status."""
        parent_socket, child_socket = socket.socketpair()
        reader, writer = await asyncio.open_unix_connection(sock=parent_socket)
        self._writer = writer
        consortium = self._get_consortium()  # Its certificates may have been reloaded.
        _write_message(writer, msgspec.structs.replace(self._settings, consortium=consortium))
        _write_message(writer, Ping())
        if self._tables is not None:
            _write_message(writer, self._tables)
        with child_socket:
            arguments = child_socket.fileno(), *self._arguments
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", __spec__.name, *map(str, arguments)),
                pass_fds=(arguments[0], arguments[-1]),
            )
        self.process_id = process.pid
        self._on_start()
        try:
            await _deliver_messages(reader, ChildEvent, self._handle_event)
            return await process.wait()
        finally:
            self._writer = self.process_id = None
            self._has_started, self.pong, self.has_ping_in_flight = False, _NOT_READY, False
            self._on_pong()
            writer.close()
            with contextlib.suppress(ProcessLookupError):
                process.kill()


async def _run_executor(
    socket_descriptor: int, executor_index: int, executor_count: int, memory: int
) -> None:
    reader, writer = await asyncio.open_unix_connection(
        sock=socket.socket(fileno=socket_descriptor)
    )
    settings: ExecutorSettings = await _read_message(reader, ExecutorSettings)
    identity = load_identity(Path(settings.identity_directory))
    options = NodeOptions(
        settings.job,
        settings.consortium,
        identity,
        Path(settings.state_directory),
        consortium_path=None
        if settings.consortium_path is None
        else Path(settings.consortium_path),
    )
    load_cache(settings.module_cache)
    model = options.create_model()
    compile_circuits(model)
    async with open_endpoint(options, None) as endpoint:
        executor = Executor(
            settings,
            executor_index,
            model,
            ExecutorMemory(model, executor_count, memory),
            endpoint,
            lambda event: _write_message(writer, event),
        )

        def handle_command(command: ChildCommand) -> None:
            if isinstance(command, Ping):
                _write_message(writer, executor.probe_connections())
            else:
                executor.send_command(command)

        await run_first(executor.run(), _deliver_messages(reader, ChildCommand, handle_command))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent ends this process.
    install_queued_streams()
    tune_allocator()
    try:
        uvloop.run(_run_executor(*map(int, sys.argv[1:])))
    except DuotrainError as error:
        sys.exit(f"child process: {error}")
    except Exception as error:  # A traceback may quote a protected value.
        sys.exit(f"child process: {describe_failure(b'', error).reason}; report this as a bug")
