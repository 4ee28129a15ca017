"""An operator's upload limit covers every large message of a bank."""

from unittest import mock

import numpy as np
import pytest

from duotrain.net.uplink.access_link import AccessLink, get_link_memory_bytes
from duotrain.protocol.data_messages import TaskId
from duotrain.silo.executor.attempt import ExecutorAttempt
from duotrain.verification.session import Session
from unit.net.harness import Hello, Tensor, create_consortium, run_on_network

WORDS = np.arange(2**16)


@pytest.mark.parametrize(("bytes_per_second", "expected"), [(np.inf, [1, 2]), (4e6, [2, 1])])
@run_on_network
async def test_message_is_paced_only_under_a_limit(network, bytes_per_second, expected):
    client, server = await network.create_pair()
    network.endpoints["bank"].link.limit_upload_rate(bytes_per_second)
    words = np.tile(WORDS, 40)
    client.send_capped(Tensor(1), words)
    words.fill(0)
    client.send(Hello(2))
    client.close()
    received = [await server.receive() for _ in range(2)]
    assert [message.index for message, _ in received] == expected
    assert np.array_equal(received[expected.index(1)][1], np.tile(WORDS, 40))


@pytest.mark.parametrize("is_limited_first", [False, True])
def test_child_process_has_the_limit_of_its_node(is_limited_first):
    memory, parent, child = bytearray(get_link_memory_bytes(2)), AccessLink(), AccessLink()
    if is_limited_first:
        parent.limit_upload_rate(1e6)
    parent.attach_memory(memory, 0)
    child.attach_memory(memory, 1)
    assert child.has_upload_limit == is_limited_first
    parent.limit_upload_rate(1e6)
    assert child.has_upload_limit


def test_later_inputs_of_a_task_are_capped():
    connections = [mock.Mock(), mock.Mock()]
    dealer = mock.Mock(broadcast_counts={2: 1}, take_input_material=list)
    task = mock.Mock(TaskId, primary_index=0, route_index=0)
    ExecutorAttempt._send_inputs(mock.Mock(), task, connections, dealer, 2, [WORDS])
    assert [[call[0] for call in each.method_calls] for each in connections] == [
        ["send_capped"]
    ] * 2


@run_on_network
async def test_terms_of_a_verification_are_capped(network):
    session = Session(create_consortium(network.identities), "bank", b"", lambda: None)
    connection = mock.Mock()
    session.connections = dict.fromkeys(["orchestrator", "helper"], connection)
    session._receive_both = mock.AsyncMock(return_value=[])
    await session._exchange_halves(0, [WORDS, WORDS])
    assert [call[0] for call in connection.method_calls] == ["send_capped"] * 2
