"""A server's worker process: its connections, and the routing of messages to attempts.

A worker keeps no training state. Losing any of its links to the servers fails its attempts.
"""

import asyncio
from typing import Any

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.concurrency import run_first
from duotrain.config.job_file import get_job_hash
from duotrain.errors import HaltError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol import messages
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink, TrafficMeter, open_endpoint, refuse_message
from duotrain.runtime.mailbox import Mailboxes
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile, wait_until_idle
from duotrain.worker.attempt import WorkerAttempt, WorkerContext


async def run_worker(
    options: NodeOptions, server_index: int, worker_index: int, monitor: Monitor
) -> None:
    # A worker creates no seed, and its empty log is the audit's evidence of that.
    FingerprintLog(options.state_directory).close()
    async with open_endpoint(options, monitor) as endpoint:
        await Worker(options, server_index, worker_index, monitor, endpoint).run()


class Worker:
    def __init__(
        self,
        options: NodeOptions,
        server_index: int,
        worker_index: int,
        monitor: Monitor,
        endpoint: Endpoint,
    ) -> None:
        self._options = options
        self._index = worker_index
        self._monitor = monitor
        self._endpoint = endpoint
        self._twin = ExclusiveLink(f"the orchestrator's worker {worker_index}")
        self._coordinator = ExclusiveLink("the coordinator")
        model = options.create_model()
        self._context = WorkerContext(model, server_index, self._twin, self._coordinator)
        self._silo_indexes = {silo.name: i for i, silo in enumerate(options.consortium.silos)}
        self._mailboxes = Mailboxes()
        self._attempts: dict[bytes, WorkerAttempt] = {}
        self._silo_connections: set[Connection] = set()
        self._traffic = TrafficMeter()
        self._is_paired = False
        self._end_file = RunEndFile(options.state_directory, get_job_hash(options.job))
        self._has_ended = asyncio.Event()
        if self._end_file.run_end is not None:
            self._has_ended.set()
        self._result: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        server_index = self._context.server_index
        server = self._options.consortium.servers[server_index]
        roles = ["silo", "orchestrator"] if server_index else ["silo"]
        bind_address = self._options.bind or server.workers[self._index]
        await self._endpoint.listen(bind_address, roles, self._accept_connection)
        loops = [self._follow_coordinator()] + ([] if server_index else [self._connect_to_twin()])
        try:
            await run_first(self._result, self._linger_after_end(), *loops)
        finally:
            self._fail_attempts("the worker is stopping")

    async def _linger_after_end(self) -> None:
        """The coordinator awaits an acknowledgement without limit, so a lost one is sent again."""
        await self._has_ended.wait()
        await wait_until_idle(
            lambda: self._coordinator.is_connected or not self._has_ended.is_set(),
            self._options.linger_seconds,
        )

    async def _follow_coordinator(self) -> None:
        server = self._options.consortium.servers[self._context.server_index]
        while True:
            self._monitor.set_state("connecting", [server.name])
            hello = messages.WorkerHello(self._index)
            connection = await self._endpoint.connect(server.address, server.name, hello)
            self._coordinator.connection = connection
            self._coordinator.set_handler(connection, self._handle_coordinator_message)
            self._set_paired(self._is_paired)
            await connection.wait_closed()
            self._fail_attempts("a worker lost its coordinator")

    async def _connect_to_twin(self) -> None:
        helper, hello = self._options.consortium.helper, messages.WorkerHello(self._index)
        while True:
            address = helper.workers[self._index]
            await self._serve_twin(await self._endpoint.connect(address, helper.name, hello))

    async def _accept_connection(self, connection: Connection) -> None:
        if connection.peer_role == "silo" and connection.hello == messages.RouteHello():
            await self._serve_silo(connection)
        elif connection.peer_role != "silo" and connection.hello == messages.WorkerHello(
            self._index
        ):
            await self._serve_twin(connection)
        else:
            connection.refuse(f"this is worker {self._index}; compare the consortium files")

    async def _serve_twin(self, connection: Connection) -> None:
        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is messages.TaskWords:
                self._mailboxes.put(message.attempt_id, (message.task, "twin"), payload)
            else:
                refuse_message(connection, message)

        if not await self._twin.claim(connection):
            return
        self._fail_attempts("a worker's twin reconnected")
        self._twin.set_handler(connection, handle_message)
        self._set_paired(True)
        await connection.wait_closed()
        if self._twin.connection is connection:
            self._set_paired(False)
            self._fail_attempts("a worker lost its twin")

    async def _serve_silo(self, connection: Connection) -> None:
        silo_index, put = self._silo_indexes[connection.peer_name], self._mailboxes.put

        def handle_message(message: Any, payload: Words) -> None:
            match message:
                case messages.Material(attempt_id, task, phase) if task.silo_index == silo_index:
                    put(attempt_id, (task, phase), payload)
                case messages.TaskSeed(attempt_id, task, seed) if task.silo_index == silo_index:
                    put(attempt_id, (task, "seed"), (seed, connection))
                    put(attempt_id, (task, 0), payload)
                case messages.Contribution() if message.silo_index == silo_index:
                    put(message.attempt_id, (message.name, message.half_index), (message, payload))
                case messages.Ping():
                    connection.send(messages.Pong())
                case _:
                    refuse_message(connection, message)

        self._silo_connections.add(connection)
        connection.set_handler(handle_message)
        try:
            await connection.wait_closed()
        finally:
            self._silo_connections.discard(connection)

    def _handle_coordinator_message(self, message: Any, payload: Words) -> None:
        match message:
            case messages.Assignment(attempt_id):
                mailbox = self._mailboxes.open(attempt_id)
                self._attempts[attempt_id] = WorkerAttempt(self._context, message, mailbox)
                if not self._is_paired:
                    self._fail_attempts("a worker lost its twin")
            case messages.Weights(attempt_id):
                self._mailboxes.put(attempt_id, "weights", (message, payload))
            case messages.TaskInput(attempt_id) if attempt_id in self._attempts:
                self._attempts[attempt_id].add_operands(message, payload)
            case messages.Close(attempt_id):
                self._close_attempt(attempt_id)
            case messages.Progress(committed_step):
                self._monitor.record_commit(committed_step)
                self._end_file.remove()  # The coordinator's run has not ended.
                self._has_ended.clear()
            case messages.RunEnded() if not self._result.done():
                self._monitor.record_commit(message.step)
                if message.is_final:
                    self._end_file.store(message)
                self._has_ended.set()
                self._coordinator.send(message)
            case messages.Finish(None) if not self._result.done():
                self._result.set_result(None)
            case messages.Finish(reason) if not self._result.done():
                self._result.set_exception(HaltError(reason))

    def _set_paired(self, is_paired: bool) -> None:
        self._is_paired = is_paired
        self._coordinator.send(messages.WorkerState(is_paired))
        twin_server = self._options.consortium.servers[1 - self._context.server_index]
        if self._coordinator.is_connected and is_paired:
            self._monitor.set_state("training")
        elif self._coordinator.is_connected:
            self._monitor.set_state("connecting", [f"{twin_server.name}/worker-{self._index}"])

    def _fail_attempts(self, reason: str) -> None:
        for attempt_id in list(self._attempts):
            self._coordinator.send(messages.Failure(attempt_id, reason))
            self._close_attempt(attempt_id)

    def _close_attempt(self, attempt_id: bytes) -> None:
        self._mailboxes.close(attempt_id)
        attempt = self._attempts.pop(attempt_id, None)
        if attempt is not None:
            attempt.cancel()
            new_bytes = self._traffic.count_new_bytes(self._silo_connections, self._twin.connection)
            self._coordinator.send(messages.Traffic(new_bytes, *attempt.round_counts))
