"""An executor's connections to its worker pairs, and the lifetime of its attempts."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.concurrency import Notifier, run_all
from duotrain.data.statistics import Statistics
from duotrain.errors import DataError, StorageError
from duotrain.exit_status import is_transient_error
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol import messages
from duotrain.protocol.failures import describe_failure
from duotrain.protocol.sharing import get_computing_servers
from duotrain.ring.types import Words
from duotrain.runtime.links import refuse_message
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.silo.connection_probe import ConnectionProbe
from duotrain.silo.executor.attempt import ExecutorAttempt, ExecutorContext
from duotrain.silo.executor.messages import (
    Command,
    DataUnavailable,
    Event,
    ExecutorMemory,
    ExecutorSettings,
    OpenTables,
    Prepare,
    Start,
)
from duotrain.training.model import SplitModel
from duotrain.training.silo_data import SiloData


def open_silo_data(settings: ExecutorSettings) -> SiloData:
    validation_path = None if settings.validation_path is None else Path(settings.validation_path)
    cache_directory = Path(settings.state_directory, CACHE_DIRECTORY_NAME)
    return SiloData(settings.job, Path(settings.data_path), validation_path, cache_directory)


class Executor:
    def __init__(
        self,
        settings: ExecutorSettings,
        executor_index: int,
        model: SplitModel,
        memory: ExecutorMemory,
        endpoint: Endpoint,
        send_event: Callable[[Event], None],
    ) -> None:
        self._settings = settings
        self._endpoint = endpoint
        self._send_event = send_event
        self._probes: dict[tuple[int, int], ConnectionProbe] = {}
        self._changes = Notifier()
        self._attempts: dict[bytes, tuple[ExecutorAttempt, asyncio.Task[None]]] = {}
        self._servers = get_computing_servers(settings.job)
        self._context = ExecutorContext(
            settings,
            executor_index,
            model,
            memory,
            open_silo_data(settings),
            FingerprintLog(Path(settings.state_directory)),
            self.get_connections,
            send_event,
        )

    async def run(self) -> None:
        """Keep the connections up."""
        workers = set(self._settings.worker_indexes.values())
        try:
            await run_all(self._connect(j, worker) for j in self._servers for worker in workers)
        finally:
            for attempt_id in list(self._attempts):
                self._close_attempt(attempt_id)

    def probe_connections(self) -> messages.Pong:
        worker_count = len(set(self._settings.worker_indexes.values()))
        stalls = [probe.poll_stall() for probe in self._probes.values()]
        is_ready = len(stalls) == len(self._servers) * worker_count
        return messages.Pong(is_ready, is_stalled=any(stalls))

    async def get_connections(self, route_index: int) -> list[Connection]:
        """Wait for the route's connection to each server."""
        keys = [(j, self._settings.worker_indexes[route_index]) for j in self._servers]
        await self._changes.wait_until(lambda: all(key in self._probes for key in keys))
        return [self._probes[key].connection for key in keys]

    def send_command(self, command: Command) -> None:
        match command:
            case OpenTables():
                self._open_tables(command)
            case Prepare(attempt_id):
                attempt = ExecutorAttempt(self._context, command)
                self._attempts[attempt_id] = attempt, asyncio.create_task(self._run(attempt))
            case Start(attempt_id, weight_seeds) if attempt_id in self._attempts:
                self._attempts[attempt_id][0].start(weight_seeds)
            case messages.Close(attempt_id):
                self._close_attempt(attempt_id)

    def _open_tables(self, command: OpenTables) -> None:
        """A restarted child process must find the content that the main process scanned."""
        data = self._context.data
        data.file_digests = command.file_digests
        try:
            data.open_tables(Statistics(np.array(command.mean), np.array(command.std)))
        except (DataError, StorageError) as error:
            self._send_event(DataUnavailable(str(error), is_transient_error(error)))

    async def _run(self, attempt: ExecutorAttempt) -> None:
        try:
            await attempt.run()
        except (DataError, StorageError) as error:
            self._send_event(DataUnavailable(str(error), is_transient_error(error)))
        except Exception as error:
            self._send_event(describe_failure(attempt.id, error))

    def _close_attempt(self, attempt_id: bytes) -> None:
        if attempt_id in self._attempts:
            self._attempts.pop(attempt_id)[1].cancel()

    async def _connect(self, server_index: int, worker_index: int) -> None:
        server = self._settings.consortium.servers[server_index]
        address, key = server.workers[worker_index], (server_index, worker_index)

        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is not messages.TaskWords:
                refuse_message(connection, message)
            elif message.attempt_id in self._attempts:
                self._attempts[message.attempt_id][0].mailbox.put(message.task, payload)

        while True:
            connection = await self._endpoint.connect(address, server.name, messages.RouteHello())
            self._probes[key] = ConnectionProbe(connection, handle_message)
            self._changes.notify()
            await connection.wait_closed()
            del self._probes[key]
            # Even a finished attempt fails, because its last bytes may not have arrived.
            reason = f"a silo lost its connection to {server.name}/worker-{worker_index}"
            for attempt_id in list(self._attempts):
                self._close_attempt(attempt_id)
                self._send_event(messages.Failure(attempt_id, reason))
