"""Silos and workers bound the bytes that they queue, and a validation's rows in progress."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from duotrain.net.connection import SEND_CAPACITY_BYTES
from duotrain.net.stream import MAX_QUEUED_BYTES
from duotrain.protocol.data_messages import ReleasedPart, TaskId, TaskSeed
from duotrain.protocol.messages import RouteHello
from duotrain.ring.prg import Seed
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.executor.attempt import ExecutorAttempt, ExecutorContext
from duotrain.silo.executor.messages import ExecutorMemory
from duotrain.training.model import MAX_SILO_PART_SIZE, SplitModel
from duotrain.training.placement.topology import CHUNK_ROW_COUNT, CHUNK_WINDOW
from duotrain.training.row_memory import plan_chunks
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.worker.links import SumRoute, WorkerLinks
from duotrain.worker.task_engine import TaskLink
from simulation.runtime import SimulatedLoop
from support.cluster_harness import create_workspace
from support.scale_harness import create_job, list_layers

ROUTE_COUNT = 8


class StalledConnection:
    """Its queue shrinks only in `flush`."""

    def __init__(self, queued_bytes=0):
        self.queued_bytes = queued_bytes
        self.hello = RouteHello(receives_sums=True)
        self.opened_tasks = set()
        self.limit_rate = mock.Mock()
        self._has_flushed = asyncio.Event()

    def send(self, message, *arrays, priority=0):
        self.queued_bytes += sum(array.nbytes for array in arrays)
        if isinstance(message, TaskSeed):
            self.opened_tasks.add(message.task)

    send_bulk = send

    async def wait_for_capacity(self, max_queued_bytes=SEND_CAPACITY_BYTES):
        while self.queued_bytes > max_queued_bytes:
            self._has_flushed.clear()
            await self._has_flushed.wait()

    def flush(self):
        byte_count, self.queued_bytes = self.queued_bytes, 0
        self._has_flushed.set()
        return byte_count


def run_simulated(coroutine):
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        return runner.run(coroutine)


async def measure_material(kind, route_count, route_row_count):
    """Return the bytes queued in each second before the rows start, and the opened task count."""
    row_counts = [route_count * route_row_count]
    topology = mock.Mock(routes=[[(0, 0)] * route_count])
    batch_size = row_counts[0] if kind == "step" else 4096
    model = SplitModel(create_job(64, list_layers(256, 128, 1), batch_size=batch_size))
    connection = StalledConnection()
    context = ExecutorContext(
        mock.Mock(silo_index=0),
        0,
        model,
        ExecutorMemory(model, 1),
        mock.Mock(read_chunk=lambda indexes, offset: Chunk(None, indexes)),
        mock.Mock(generate_seed=Seed.generate),
        mock.AsyncMock(return_value=[connection, connection]),
        mock.Mock(),
    )
    command = mock.Mock(
        attempt_id=bytes(32),
        kind=kind,
        weight_seeds=[bytes(32)] * 2,
        row_indexes=dict.fromkeys(range(route_count), np.arange(route_row_count).tobytes()),
        route_pairs=[(0, 0)] * route_count,
        task_pairs={},
        record_index=1,
        narrow_bit_count=0,
        download_rate=1e6,
        chunk_plan=plan_chunks(model, kind, CHUNK_ROW_COUNT, topology, row_counts),
    )
    task, byte_counts = asyncio.create_task(ExecutorAttempt(context, command).run()), []
    for _ in range(100):
        await asyncio.sleep(1)
        byte_counts.append(connection.flush())
    assert not task.done(), task.exception()
    return byte_counts, len(connection.opened_tasks)


def test_silo_deals_only_while_its_send_queue_has_capacity():
    row_count = CHUNK_WINDOW * CHUNK_ROW_COUNT
    byte_counts, task_count = run_simulated(measure_material("step", ROUTE_COUNT, row_count))
    assert task_count == ROUTE_COUNT * CHUNK_WINDOW
    assert max(byte_counts) < 100 * 10**6 < sum(byte_counts) / 2


@pytest.mark.parametrize("route_count", [14, 100])
def test_validation_material_in_progress_does_not_grow_with_the_route_count(route_count):
    byte_counts, task_count = run_simulated(
        measure_material("validation", route_count, 16_000 // route_count)
    )
    assert task_count >= route_count
    assert sum(byte_counts) < 100 * 10**6


@pytest.mark.cluster
def test_validation_in_small_chunks_gives_the_reference_result(tmp_path):
    server = [
        {"type": "linear", "out_features": 4096},
        {"type": "relu"},
        {"type": "linear", "out_features": 1},
    ]
    job = {"model": {"server": server}, "training": {"steps": 2}}
    workspace = create_workspace(tmp_path, (900, 300), job | {"data": {"validation_fraction": 0.5}})
    result, expected = workspace.run_cluster(worker_count=1), workspace.run_reference()
    assert {key: result[key] for key in expected} == expected


@pytest.mark.parametrize("receiver", ["peer", "owner", "coordinator"])
def test_worker_task_waits_while_a_send_queue_is_full(receiver):
    async def receive_words():
        connections = {name: StalledConnection() for name in ("peer", "owner", "coordinator")}
        connections[receiver].queued_bytes = MAX_QUEUED_BYTES // 2
        task_plan, task = mock.MagicMock(mailbox=Mailbox()), TaskId(0, None, 0)
        task_plan.turns = mock.AsyncMock()
        task_plan.get_peer().connection = connections["peer"]
        task_plan.links.coordinator.connection = connections["coordinator"]
        link = TaskLink(task_plan, task, (0, 0), connections["owner"])
        for key in "peer", 0:
            task_plan.mailbox.put((task, key), key)
        receipts = [*map(asyncio.create_task, (link.receive_from_peer(), link.receive_material(0)))]
        await asyncio.sleep(1)
        assert not any(receipt.done() for receipt in receipts)
        connections[receiver].flush()
        return await asyncio.gather(*receipts)

    assert run_simulated(receive_words()) == ["peer", 0]


def test_standby_gets_all_parts_of_a_large_sum_but_no_unbounded_backlog():
    links, connection = WorkerLinks(0, 1), StalledConnection()
    links.add_silo(connection, 0)
    part_count, part = 64, np.zeros(MAX_SILO_PART_SIZE, np.int64)
    links.open_sum(b"", SumRoute({0}, part_count))
    queued_byte_counts = []

    async def send_sums():
        for step in range(20):
            for part_index in range(part_count):
                links.send_to_silos(ReleasedPart(b"", step, part_index), part)
            queued_byte_counts.append(connection.queued_bytes)

    run_simulated(send_sums())
    assert queued_byte_counts[0] == part_count * part.nbytes
    assert queued_byte_counts[-1] < MAX_QUEUED_BYTES
