"""The engine of one task at a worker, and its channels to the peer and to the dealer."""

from typing import Any

from duotrain.mpc.server import ServerEngine
from duotrain.net.connection import TASK_CAPACITY_BYTES, Connection
from duotrain.protocol.data_messages import TaskId, TaskWords
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import Ring
from duotrain.training.placement.topology import Pair
from duotrain.worker.plaintext import PlaintextServerEngine
from duotrain.worker.task_plan import WorkerTaskPlan


class TaskLink:
    """The `ServerLink` of one task.

    A task sends only between two inputs, so each receive call also waits for send capacity.
    """

    def __init__(
        self, task_plan: WorkerTaskPlan, task: TaskId, pair: Pair, owner: Connection
    ) -> None:
        self.result_rate: int | None = None
        self._header = TaskWords(task_plan.attempt.id, task)
        self._mailbox = task_plan.mailbox
        self._peer_outbox = task_plan.get_outbox(pair)
        self._owner = owner
        self._turns = task_plan.turns
        links = [task_plan.get_peer(pair)]
        if task.route_index is None:
            links += [task_plan.links.coordinator, *task_plan.links.siblings.values()]
        self._connections = [owner, *(link.connection for link in links if link.connection)]

    def send_to_peer(self, words: Words) -> None:
        self._peer_outbox.send(self._header.task, words)

    async def receive_from_peer(self) -> Words:
        words: Words = await self._mailbox.get((self._header.task, "peer"))
        await self.wait_for_capacity()
        return words

    def send_to_owner(self, words: Words) -> None:
        self._owner.limit_rate(self.result_rate)
        self._owner.send(self._header, words)

    async def receive_material(self, phase: int) -> Words:
        words: Words = await self._mailbox.get((self._header.task, phase))
        await self.wait_for_capacity()
        return words

    async def wait_for_capacity(self) -> None:
        await self._turns.wait_for_turn(self._header.task)
        for connection in self._connections:
            if connection.queued_bytes > TASK_CAPACITY_BYTES:
                await connection.wait_for_capacity(TASK_CAPACITY_BYTES)


async def create_engine(
    task_plan: WorkerTaskPlan, task: TaskId, pair: Pair, ring: Ring
) -> tuple[Any, TaskLink]:
    """Wait for the dealer's seed. Return a ServerEngine, or its stand-in in plaintext mode."""
    message, owner = await task_plan.mailbox.get((task, "seed"))
    link = TaskLink(task_plan, task, pair, owner)
    link.result_rate = message.result_rate
    if task_plan.is_plaintext:
        return PlaintextServerEngine(link), link
    stream = Stream(Seed(message.seed))
    is_narrow = task.route_index is not None and task_plan.attempt.has_narrow_upload
    bit_count = is_narrow * task_plan.model.server.input_bit_count
    pads = None
    if task.route_index is not None and task_plan.attempt.reveals_directly(task.silo_index):
        label = f"{task.silo_index} {task.route_index} {task.index}"
        pads = Stream(Seed(task_plan.assignment.reveal_seed).derive(label))
    return ServerEngine(
        task_plan.server_index, task.primary_index, stream, link, ring, bit_count, pads
    ), link
