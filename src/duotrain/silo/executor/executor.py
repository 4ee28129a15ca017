"""An executor's connections to its worker pairs, and the lifetime of its attempts."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Any

import numpy as np

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.data.statistics import Statistics
from duotrain.errors import DataError, RangeError, StorageError
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.protocol import messages
from duotrain.protocol.data_messages import ReleasedPart, ReleaseSeed, SmallWindow, TaskWords
from duotrain.protocol.failures import describe_failure
from duotrain.protocol.nodes import NodeId, has_weight
from duotrain.protocol.sharing import get_computing_servers
from duotrain.ring.types import Words
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.key_limit import KeyLimitCounter
from duotrain.runtime.links import refuse_message
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.runtime.ping_detector import PingDetector
from duotrain.silo.executor.attempt import ExecutorAttempt, ExecutorContext
from duotrain.silo.executor.messages import (
    Command,
    DataUnavailable,
    Event,
    ExecutorMemory,
    ExecutorSettings,
    OpenTables,
    Prepare,
    RangeExceeded,
    Start,
    TaskInput,
)
from duotrain.system.concurrency import Notifier, discard_futures, run_all
from duotrain.system.exit_status import is_transient_error
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import Pair
from duotrain.training.silo_rows.silo_data import SiloData

SumHandler = Callable[[int, Any, Words], None]
"""Gets a server index, and a message about a step's sum with its payload."""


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
        handle_sum: SumHandler | None = None,
    ) -> None:
        self._handle_sum = handle_sum
        self._has_small_window = False
        self._own_workers = set(settings.worker_indexes)
        self._workers = set(self._own_workers)  # Also those that it has dealt for.
        self._settings = settings
        self._endpoint = endpoint
        endpoint.link.attach_memory(memory.link_memory, executor_index)
        self._congestion = CongestionDetector(endpoint.link)
        self._send_event = send_event
        self._detectors: dict[tuple[int, int], PingDetector] = {}
        self._changes = Notifier()
        self._key_limit = KeyLimitCounter()
        self._attempts: dict[bytes, tuple[ExecutorAttempt, asyncio.Task[None]]] = {}
        self._retained_id = b""  # The newest closed attempt whose uploads a top-up may await.
        self._servers = get_computing_servers(settings.job)
        self._context = ExecutorContext(
            settings,
            executor_index,
            model,
            memory,
            open_silo_data(settings),
            SeedFingerprintLog(Path(settings.state_directory)),
            self.get_connections,
            send_event,
        )

    async def run(self) -> None:
        """Keep the connections up."""
        tasks: dict[int, asyncio.Task[Any]] = {}
        try:
            while True:
                for task in filter(asyncio.Task.done, tasks.values()):
                    task.result()  # A connection's loop ends only with an error.
                for index in sorted(self._workers - tasks.keys()):
                    tasks[index] = asyncio.create_task(self._connect_pair(index))
                    tasks[index].add_done_callback(lambda _: self._changes.notify())
                await self._changes.wait_for_change()
        finally:
            discard_futures(tasks.values())
            for attempt_id in list(self._attempts):
                self._close_attempt(attempt_id)

    def probe_connections(self) -> messages.Pong:
        """A dealer connects to a further worker on demand, so that gets a stall's timeout."""
        stalled = self._congestion.poll_peers(self._detectors.values())
        silent = [
            NodeId("worker", *key) for key, item in self._detectors.items() if item in stalled
        ]
        silent += self._list_unconnected(self._workers - self._own_workers)
        closed = self._list_unconnected(self._own_workers)
        counts = [attempt.progress_count for attempt, _ in self._attempts.values()]
        # Later attempts of a streamed job advance although the oldest one has stalled.
        progress_count = sum(counts[:1] if self._context.model.is_streamed else counts)
        progress_count += sum(each.progress_report_count for each in self._detectors.values())
        return messages.Pong(progress_count=progress_count, closed=closed, silent=silent)

    def add_workers(self, worker_indexes: Collection[int]) -> None:
        """Connect to these workers of both servers, and stay connected."""
        if not self._workers.issuperset(worker_indexes):
            self._workers.update(worker_indexes)
            self._changes.notify()

    async def get_connections(self, pair: Pair) -> list[Connection]:
        """Wait for the connection to the pair's worker at each server."""
        self.add_workers(pair)
        keys = [(index, pair[index]) for index in self._servers]
        await self._changes.wait_until(lambda: all(key in self._detectors for key in keys))
        return [self._detectors[key].connection for key in keys]

    def poll_windows(self, connections: Iterable[Connection], byte_count: int) -> bool:
        """Return whether packet loss since the last call has left a small window at either end."""
        rate = self._endpoint.link.rates.upload / 2
        results = [connection.poll_window(byte_count, rate) for connection in set(connections)]
        was_reported, self._has_small_window = self._has_small_window, False
        return was_reported or any(results)

    def list_connections(self, attempt_id: bytes) -> list[Connection]:
        """Return the connections that the attempt's tasks have used."""
        entry = self._attempts.get(attempt_id)
        return list(entry[0].connections) if entry else []

    def _list_unconnected(self, worker_indexes: set[int]) -> list[NodeId]:
        keys = itertools.product(self._servers, sorted(worker_indexes))
        return [NodeId("worker", *key) for key in keys if key not in self._detectors]

    async def _connect_pair(self, worker_index: int) -> None:
        await run_all(self._connect(index, worker_index) for index in self._servers)

    def send_command(self, command: Command) -> None:
        match command:
            case OpenTables():
                self._open_tables(command)
            case Prepare(attempt_id):
                attempt = ExecutorAttempt(self._context, command)
                self._attempts[attempt_id] = attempt, asyncio.create_task(self._run(attempt))
            case Start(attempt_id) if attempt_id in self._attempts:
                self._attempts[attempt_id][0].start()
            case TaskInput(attempt_id, task_index, words) if attempt_id in self._attempts:
                mailbox = self._attempts[attempt_id][0].mailbox
                mailbox.put(("input", task_index), np.array(words, np.int64))
            case messages.Close(attempt_id, is_retained):
                self._close_attempt(attempt_id, is_retained)

    def _open_tables(self, command: OpenTables) -> None:
        """A restarted child process must find the content that the main process scanned."""
        data = self._context.data
        data.file_digests = command.file_digests
        try:
            mean, std = np.array(command.mean), np.array(command.std)
            untrained, activated = command.untrained_columns, command.activated_columns
            data.open_tables(Statistics(mean, std, untrained, activated_columns=activated))
        except (DataError, StorageError) as error:
            self._send_event(DataUnavailable(str(error), is_transient_error(error)))

    async def _run(self, attempt: ExecutorAttempt) -> None:
        try:
            await attempt.run()
        except (DataError, StorageError) as error:
            self._send_event(DataUnavailable(str(error), is_transient_error(error)))
        except RangeError as error:
            self._send_event(RangeExceeded(attempt.id, str(error), attempt.is_streamed_step))
        except Exception as error:
            self._send_event(describe_failure(attempt.id, error))

    def _close_attempt(self, attempt_id: bytes, is_retained: bool = False) -> None:
        if attempt_id in self._attempts:
            self._attempts.pop(attempt_id)[1].cancel()
        if is_retained:
            self._retained_id = attempt_id
        for detector in () if is_retained else self._detectors.values():
            detector.connection.discard_bulk(lambda message: message.attempt_id == attempt_id)

    async def _connect(self, server_index: int, worker_index: int) -> None:
        server = self._settings.consortium.servers[server_index]
        address, key = server.workers[worker_index], (server_index, worker_index)

        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is TaskWords:
                if message.attempt_id in self._attempts:
                    self._attempts[message.attempt_id][0].mailbox.put(
                        (message.task, server_index), payload
                    )
            elif isinstance(message, ReleasedPart | ReleaseSeed) and self._handle_sum is not None:
                self._handle_sum(server_index, message, payload)
            elif type(message) is SmallWindow:
                self._has_small_window = True
            else:
                refuse_message(connection, message)

        hello = messages.RouteHello(receives_sums=self._handle_sum is not None)
        while True:
            connection = await self._endpoint.connect(address, server.name, hello)
            self._detectors[key] = PingDetector(connection, SILO_PING_LIMITS)
            self._detectors[key].set_handler(handle_message)
            self._changes.notify()
            with contextlib.closing(connection):
                await connection.wait_closed()
            del self._detectors[key]
            if self._attempts:
                oldest, _ = next(iter(self._attempts.values()))
                worker_name = f"{server.name}/worker-{worker_index}"
                self._key_limit.record_loss(connection, worker_name, oldest.step)
            # Even a finished attempt fails, because its last bytes may not have arrived.
            reason = f"a silo lost its connection to {server.name}/worker-{worker_index}"
            if self._retained_id:
                self._send_event(messages.Failure(self._retained_id, reason))
                self._retained_id = b""
            for attempt_id, (attempt, _) in list(self._attempts.items()):
                if has_weight(attempt.worker_weights, NodeId("worker", *key)):
                    self._close_attempt(attempt_id)
                    self._send_event(messages.Failure(attempt_id, reason))
