"""A server's worker process: its connections, and the routing of messages to attempts.

A worker keeps nothing that the log cannot restore. Losing a link fails the attempts that use both
of its ends, and the orchestrator then plans around it.
"""

import asyncio
import functools
from typing import Any

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.config.consortium import Server
from duotrain.config.job_file import get_job_hash
from duotrain.errors import HaltError
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.wait_report import publish_disk_fault, publish_wait
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.uplink.access_link import LinkRates
from duotrain.protocol import data_messages, messages
from duotrain.protocol.failures import describe_failure
from duotrain.protocol.nodes import NodeId, get_node_name, has_weight, list_workers
from duotrain.protocol.top_ups import can_keep_terms
from duotrain.ring.types import Words
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.key_limit import KeyLimitCounter
from duotrain.runtime.link_prober import LinkProber
from duotrain.runtime.links import open_endpoint, refuse_message
from duotrain.runtime.mailbox import Mailboxes
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile, wait_until_idle
from duotrain.runtime.traffic import TrafficMeter
from duotrain.system.concurrency import run_first
from duotrain.training.model import Sum
from duotrain.training.placement.topology import is_balanced, is_remote
from duotrain.training.programs import UPDATE_KINDS
from duotrain.worker.attempt import WorkerAttempt
from duotrain.worker.attempt_queue import AttemptQueue
from duotrain.worker.links import WorkerLinks, hold_sums
from duotrain.worker.peer_outbox import is_valid_batch, split_batch
from duotrain.worker.round_trips import RoundTripMeter
from duotrain.worker.state_cache import ShardValues, StateCache
from duotrain.worker.task_plan import WorkerContext, WorkerTaskPlan
from duotrain.worker.upload_progress import report_upload_progress


async def run_worker(
    options: NodeOptions, server_index: int, worker_index: int, monitor: Monitor
) -> None:
    # A worker creates no seed, and its empty log is the audit's evidence of that.
    SeedFingerprintLog(options.state_directory).close()
    async with open_endpoint(options, monitor, worker_index) as endpoint:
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
        worker_count = len(options.consortium.helper.workers)
        self._links = links = WorkerLinks(worker_index, worker_count)
        self._round_trips = RoundTripMeter(links)
        self._coordinator = links.coordinator
        self._context = WorkerContext(options.create_model(), server_index, worker_index, links)
        self._server = options.consortium.servers[server_index]
        self._cache = StateCache()
        self._silo_indexes = {silo.name: i for i, silo in enumerate(options.consortium.silos)}
        self._mailboxes = Mailboxes()
        self._attempts: dict[bytes, tuple[WorkerAttempt, asyncio.Task[None]]] = {}
        self._queue = AttemptQueue()
        self._traffic = TrafficMeter()
        self._key_limit = KeyLimitCounter()
        self._coordinator.get_progress_count = self._get_progress_count
        self._node = node = NodeId("worker", server_index, worker_index)
        others = [other for other in list_workers(worker_count) if other != node]
        congestion = CongestionDetector(endpoint.link)
        self._prober = LinkProber(node, others, congestion, self._report_links)
        self._newest_weights: list[list[int]] = []
        end_key = options.consortium.run.bind_job_hash(get_job_hash(options.job))
        self._end_file = RunEndFile(options.state_directory, end_key)
        self._waiting = messages.Waiting([])
        self._end_messages: asyncio.Queue[tuple[Connection | None, messages.RunEnded | None]] = (
            asyncio.Queue()
        )
        """Those to acknowledge once `_end_file` is written. None only requests the write."""
        self._has_ended = asyncio.Event()
        if self._end_file.run_end is not None:
            self._has_ended.set()
        self._result: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        server, is_helper = self._server, self._context.server_index
        roles = ["silo", "orchestrator", "helper"] if is_helper else ["silo", "orchestrator"]
        bind_address = self._options.bind or server.workers[self._index]
        await self._endpoint.listen(bind_address, roles, self._accept_connection)
        finder = CoordinatorFinder(self._endpoint, server)
        loops = [
            self._follow_coordinator(finder),
            report_upload_progress(self._list_validating_silos),
        ]
        loops += [self._connect_to_worker(server, index) for index in range(self._index)]
        loops += [self._prober.run(), self._acknowledge_ends()]
        if not is_helper:
            helper = self._options.consortium.helper
            loops += [self._connect_to_worker(helper, index) for index in self._links.peers]
        if is_balanced(self._options.consortium) or is_remote(self._options.consortium):
            loops.append(self._round_trips.run(lambda: self._attempts))
        try:
            await run_first(self._result, self._linger_after_end(), *loops, *finder.list_loops())
        finally:
            self._fail_attempts("the worker is stopping")
        await self._end_file.wait_until_written(self._monitor)

    def _get_progress_count(self) -> int:
        """Queued attempts receive material although the running ones have stalled."""
        if self._context.model.is_streamed:
            return self._traffic.sum_bytes(self._attempts)
        return self._traffic.message_count

    def _list_validating_silos(self) -> list[Connection]:
        kinds = {attempt.spec.kind for attempt, _ in self._attempts.values()}
        return list(self._links.silos) if "validation" in kinds else []

    async def _acknowledge_ends(self) -> None:
        """A later connection may be to a coordinator that has not ended the run."""
        while True:
            connection, message = await self._end_messages.get()
            await self._end_file.write_in_thread()
            if connection and message:
                connection.send(message)

    async def _linger_after_end(self) -> None:
        """The coordinator awaits an acknowledgement, so a lost one is sent again."""
        await self._has_ended.wait()
        await wait_until_idle(
            lambda: self._coordinator.is_connected or not self._has_ended.is_set(),
            self._options.linger_seconds,
        )

    async def _follow_coordinator(self, finder: CoordinatorFinder) -> None:
        server = self._server
        while True:
            self._monitor.set_state("connecting", [server.name])
            hello = messages.WorkerHello(self._index)
            connection = await finder.connect_active(hello)
            connection.on_transfer = self._traffic.count_inside
            self._coordinator.connection, self._waiting = connection, messages.Waiting([])
            self._coordinator.set_handler(connection, self._handle_coordinator_message)
            self._report_links()
            await connection.wait_closed()
            self._fail_attempts("a worker lost its coordinator")

    async def _connect_to_worker(self, server: Server, index: int) -> None:
        hello = messages.WorkerHello(self._index)
        while True:
            connection = await self._endpoint.connect(server.workers[index], server.name, hello)
            await self._serve_worker(connection, index)

    async def _accept_connection(self, connection: Connection) -> None:
        is_sibling = connection.peer_name == self._server.name
        match connection.hello:
            case messages.RouteHello() if connection.peer_role == "silo":
                await self._serve_silo(connection)
            case messages.WorkerHello(index) if connection.peer_role != "silo" and (
                index in (self._links.siblings if is_sibling else self._links.peers)
            ):
                await self._serve_worker(connection, index)
            case _:
                connection.refuse(f"this is worker {self._index}; compare the consortium files")

    async def _serve_worker(self, connection: Connection, index: int) -> None:
        is_sibling = connection.peer_name == self._server.name
        link = (self._links.siblings if is_sibling else self._links.peers)[index]
        name = f"{connection.peer_name}/worker-{index}"
        handle = self._handle_peer_message
        connection.on_transfer = self._traffic.count_peer
        if is_sibling:
            connection.on_transfer = self._traffic.count_inside if index < self._index else None
            handle = functools.partial(self._handle_sibling_message, index)
        if not await link.claim(connection):
            return
        node = NodeId("worker", self._node.server_index ^ (not is_sibling), index)
        self._remove_link(node)  # A half-open connection may have lost messages.
        link.set_handler(connection, functools.partial(handle, connection))
        self._prober.set_connection(node, connection)
        await connection.wait_closed()
        self._check_key_limit(connection, name)
        if link.connection is connection:
            self._remove_link(node)

    def _remove_link(self, other: NodeId) -> None:
        """The report precedes the Failure, so the retry omits one of the link's ends."""
        self._prober.set_connection(other, None)
        if any(self._lacks_link(attempt.task_plan) for attempt, _ in self._attempts.values()):
            name = get_node_name(self._options.consortium, other)
            self._fail_attempts(f"a worker lost its connection to {name}")

    def _lacks_link(self, task_plan: WorkerTaskPlan) -> bool:
        closed = self._prober.report.closed
        return task_plan.uses_worker(self._node) and any(map(task_plan.uses_worker, closed))

    def _check_key_limit(self, connection: Connection, peer_name: str) -> None:
        if self._attempts and not self._result.done():
            spec = next(iter(self._attempts.values()))[0].spec
            try:
                self._key_limit.record_loss(connection, peer_name, spec.step)
            except HaltError as error:
                self._result.set_exception(error)

    def _handle_peer_message(self, connection: Connection, message: Any, payload: Words) -> None:
        if type(message) is data_messages.TaskWords:
            self._mailboxes.put(message.attempt_id, (message.task, "peer"), payload)
        elif type(message) is data_messages.TaskBatch and is_valid_batch(message, payload):
            for task, words in split_batch(message, payload):
                self._mailboxes.put(message.attempt_id, (task, "peer"), words)
        elif type(message) is data_messages.MaskedShare:
            self._mailboxes.put(message.attempt_id, ("masked share", message.part_index), payload)
        elif type(message) is messages.Echo:
            self._round_trips.handle_echo(connection, message)
        else:
            refuse_message(connection, message)

    def _handle_sibling_message(
        self, index: int, connection: Connection, message: Any, payload: Words
    ) -> None:
        """The last two may arrive after their step has committed and its attempt has closed."""
        put = self._mailboxes.put
        match message:
            case data_messages.PartialSum(attempt_id, name, part_index):
                put(attempt_id, ("partial sum", name, part_index), (index, payload))
            case data_messages.Weights(attempt_id, row_index, shard_index):
                put(attempt_id, ("weights", row_index), (shard_index, payload))
            case data_messages.StoredShare(attempt_id):
                put(attempt_id, "moved share", (message, payload))
            case data_messages.ReleasedPart(attempt_id, _, part_index, lacks_own_term=True):
                put(attempt_id, ("term", Sum.SILO, part_index), (None, payload))
            case data_messages.ReleasedPart():
                self._links.send_to_silos(message, payload)
            case data_messages.ClipFactor(attempt_id):
                if results := self._cache.find_entry(attempt_id):
                    results.put("clip_factor", 0, payload)
            case _:
                refuse_message(connection, message)

    async def _serve_silo(self, connection: Connection) -> None:
        silo_index, put = self._silo_indexes[connection.peer_name], self._mailboxes.put
        silo = self._links.add_silo(connection, silo_index)

        def handle_message(message: Any, payload: Words) -> None:
            match message:
                case data_messages.Material(attempt_id, task, phase) if (
                    task.silo_index == silo_index
                ):
                    put(attempt_id, (task, phase), payload)
                    if task.route_index is None and not phase:
                        # A parameter task sends no reply, and a Ping queues behind its material.
                        connection.send(messages.Pong())
                case data_messages.TaskSeed(attempt_id, task) if task.silo_index == silo_index:
                    put(attempt_id, (task, "seed"), (message, connection))
                    put(attempt_id, (task, 0), payload)
                case data_messages.Contribution(attempt_id, name, part_index):
                    self._links.record_term(connection)
                    put(attempt_id, ("term", name, part_index), (silo_index, payload))
                case data_messages.TermSeed(attempt_id, seed, rates):
                    self._links.part_timer.set_rates(silo_index, LinkRates(*rates))
                    silo.attempt_ids.append(attempt_id)
                    put(attempt_id, "term seed", (silo_index, seed))
                case data_messages.SumLimit():
                    hold_sums(connection, message)
                case messages.Ping():
                    connection.send(messages.Pong())
                case _:
                    refuse_message(connection, message)

        connection.on_transfer = self._traffic.count_silo
        connection.set_handler(handle_message)
        try:
            await connection.wait_closed()
        finally:
            del self._links.silos[connection]

    def _handle_coordinator_message(self, message: Any, payload: Words) -> None:
        match message:
            case data_messages.Assignment(spec):
                self._mailboxes.open(spec.id)
                self._queue.add_assignment(message)
                self._start_queued_attempts()
            case data_messages.StoredShare(attempt_id, name, index) if attempt_id in self._attempts:
                self._attempts[attempt_id][0].inputs.put(name, index, payload)
            case messages.Close(attempt_id):
                self._close_attempt(attempt_id)
                self._start_queued_attempts()
            case messages.FinalizePlan(attempt_id) | data_messages.ParentCommitted(attempt_id):
                self._mailboxes.put(attempt_id, type(message), True)
            case messages.ProbeLinks():
                self._prober.probe_links()
            case messages.Progress(committed_step, head_index):
                self._monitor.record_commit(committed_step)
                self._monitor.record_head(head_index)
                if self._end_file.run_end is not None:  # The coordinator's run has not ended.
                    self._end_file.run_end = None
                    self._end_messages.put_nowait((None, None))
                self._has_ended.clear()
            case messages.Waiting():
                self._waiting = message
                self._publish_state()
            case messages.DiskFault():
                server_index = self._context.server_index ^ message.is_forwarded
                server_name = self._options.consortium.servers[server_index].name
                publish_disk_fault(self._monitor, server_name, message)
            case messages.RunEnded() if not self._result.done():
                self._monitor.record_commit(message.step)
                if message.is_final:
                    self._end_file.run_end = message
                self._has_ended.set()
                self._end_messages.put_nowait((self._coordinator.connection, message))
            case messages.Finish(None) if not self._result.done():
                self._result.set_result(None)
            case messages.Finish(reason) if not self._result.done():
                self._result.set_exception(HaltError(reason))

    def _start_queued_attempts(self) -> None:
        while assignment := self._queue.pop_startable(
            self._context.model, (attempt.spec.kind for attempt, _ in self._attempts.values())
        ):
            self._start_attempt(assignment)

    def _start_attempt(self, assignment: data_messages.Assignment) -> None:
        if assignment.setup_version != self._context.model.job.setup_version:
            options = self._options.replace_setup_version(assignment.setup_version)
            self._context = self._context._replace(model=options.create_model())
        spec = assignment.attempt
        task_plan = WorkerTaskPlan(self._context, assignment, self._mailboxes.open(spec.id))
        inputs = self._cache.find_entry(spec.cache_id)
        lacks_state = inputs is None and self._index in assignment.cached_owner_workers
        base = self._attempts[spec.base_id][0] if spec.base_id in self._attempts else None
        lacks_state |= bool(spec.base_id) and not (base and can_keep_terms(spec, base.spec))
        if spec.worker_weights != self._newest_weights:
            self._newest_weights = spec.worker_weights
            self._publish_state()
        if lacks_state or self._lacks_link(task_plan):
            reason = "a worker lost a connection to another worker, or its cached state"
            self._coordinator.send(messages.Failure(spec.id, reason))
            self._mailboxes.close(spec.id)
            return

        def report_failure(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()) is not None:
                self._coordinator.send(describe_failure(spec.id, error))

        self._round_trips.report_mean()
        self._links.open_sum(spec.id, task_plan.get_sum_route())
        attempt = WorkerAttempt(task_plan, inputs or ShardValues(), base)
        if spec.kind in UPDATE_KINDS:
            self._cache.add_entry(spec.id, attempt.results)
        self._attempts[spec.id] = attempt, (task := asyncio.create_task(attempt.run()))
        task.add_done_callback(report_failure)

    def _report_links(self) -> None:
        self._coordinator.send(self._prober.report)
        if self._coordinator.is_connected:
            self._publish_state()

    def _publish_state(self) -> None:
        """A worker does not wait for those that the attempts omit."""
        closed = self._prober.report.closed
        if any(has_weight(self._newest_weights, node) for node in closed):
            names = [get_node_name(self._options.consortium, node) for node in closed]
            self._monitor.set_state("connecting", names)
        else:
            publish_wait(self._monitor, self._waiting)

    def _fail_attempts(self, reason: str) -> None:
        self._cache.clear()
        for attempt_id in (*self._attempts, *self._queue.assignments):
            self._coordinator.send(messages.Failure(attempt_id, reason))
            self._close_attempt(attempt_id)

    def _close_attempt(self, attempt_id: bytes) -> None:
        self._queue.assignments.pop(attempt_id, None)
        self._mailboxes.close(attempt_id)
        self._cache.discard_before(attempt_id)
        if attempt_id in self._attempts:
            attempt, task = self._attempts.pop(attempt_id)
            task.cancel()
            report = messages.Traffic(
                attempt_id, self._traffic.take_counts(attempt_id), *attempt.get_round_counts()
            )
            self._coordinator.send(report)
