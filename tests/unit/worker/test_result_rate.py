"""A worker paces a task's results at the rate that the silo gave, but not a sum."""

import socket
import struct
from types import SimpleNamespace

import numpy as np

from duotrain.protocol.data_messages import ReleasedPart, TaskId
from duotrain.worker.links import WorkerLinks
from duotrain.worker.task_engine import TaskLink
from unit.net.harness import run_on_network

SO_MAX_PACING_RATE = 47


@run_on_network
async def test_results_are_paced_until_the_sum_follows(network):
    _, connection = await network.create_pair()
    task_plan = SimpleNamespace(
        attempt=SimpleNamespace(id=bytes(16)),
        mailbox=None,
        turns=None,
        get_outbox=lambda pair: None,
        get_peer=lambda pair: SimpleNamespace(connection=None),
    )

    def get_pacing_rate():
        option = connection.stream._socket.getsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 4)
        return struct.unpack("I", option)[0]

    def send_result(rate):
        link = TaskLink(task_plan, TaskId(0, 0, 0), (0, 0), connection)
        link.result_rate = rate
        link.send_to_owner(np.zeros(1, np.int64))
        return get_pacing_rate()

    unlimited_rate = get_pacing_rate()
    assert send_result(4_000_000) == 4_000_000
    links, connection.hello = WorkerLinks(0, 1), SimpleNamespace(receives_sums=True)
    links.add_silo(connection, 0).attempt_ids.append(bytes(16))
    links.send_to_silos(ReleasedPart(bytes(16), 1, 0), np.zeros(1, np.int64))
    assert get_pacing_rate() == unlimited_rate
    assert send_result(4_000_000) == 4_000_000
    assert send_result(2**40) == send_result(None) == unlimited_rate
