"""A silo ends its session when either server exits, so it must have the halt's reason by then."""

import asyncio
from unittest import mock

import pytest

from duotrain.coordinator.process import Coordinator
from duotrain.coordinator.shutdown import Shutdown
from duotrain.coordinator.silo_admission import SiloAdmission
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.protocol.messages import Finish
from duotrain.runtime.mailbox import Mailboxes
from duotrain.system.concurrency import Notifier
from support.node_harness import RecordingConnection, create_options


@pytest.mark.parametrize("server_index", [0, 1])
def test_silos_get_a_halt_before_the_other_server(server_index):
    coordinator, message = mock.Mock(), Finish("halt")
    coordinator._node.server_index, coordinator._node.options.linger_seconds = server_index, 5
    coordinator._node.range_checks.file.failure = None
    coordinator._node.workers.wait_for_late_workers = mock.AsyncMock()

    async def announce_halt():
        admission = coordinator._admission = SiloAdmission(coordinator._node)
        admission.connections.add(coordinator.silo)
        admission.wait_for_late_silos = mock.AsyncMock()
        await Coordinator._announce_halt(coordinator, message)

    asyncio.run(announce_halt())
    sends = [call for call in coordinator.mock_calls if call[0].endswith(".send")]
    assert sends == [mock.call.silo.send(message), mock.call._node.peer.send(message)]


@pytest.mark.parametrize("late_index", [0, 1])
def test_orchestrator_waits_after_a_halt_for_each_replica_of_a_bank(tmp_path, late_index):
    options = create_options(tmp_path, "orchestrator")
    names = [silo.name for silo in options.consortium.silos]

    def create_connection(name, replica_index):
        hello = mock.Mock(replica_index=replica_index)
        return mock.Mock(peer_name=name, hello=hello, is_closed=False, wait_closed=mock.AsyncMock())

    async def announce_halt():
        node = mock.Mock(options=options, changes=mock.AsyncMock(notify=mock.Mock()))
        ledger, *others = mock.Mock(), mock.Mock(), mock.Mock(), Notifier(), mock.Mock()
        node.shutdown = Shutdown(options, 0, ledger, *others)
        node.shutdown.expect_replicas([(names[0], 1)])
        admission = SiloAdmission(node)
        admission.connections.add(create_connection(names[0], 1 - late_index))
        admission.connections.update(create_connection(name, 0) for name in names[1:])
        admission.announce_halt([Finish("halt")])
        await admission.wait_for_late_silos()
        is_complete = node.changes.wait_with_timeout.call_args.args[0]
        assert not is_complete()
        await admission.serve_silo(create_connection(names[0], late_index))
        assert is_complete()

    asyncio.run(announce_halt())


def test_worker_that_connects_during_a_halt_gets_its_reason():
    coordinator, message = mock.Mock(), Finish("halt")
    coordinator._node.server_index, coordinator._node.options.linger_seconds = 0, 5

    async def announce_halt():
        workers = coordinator._node.workers = WorkerPool("north", 1, Mailboxes(), Notifier())
        connection = RecordingConnection("north")
        connection.wait_closed = mock.AsyncMock()
        coordinator._admission.wait_for_late_silos = lambda: workers.serve_worker(connection, 0)
        await Coordinator._announce_halt(coordinator, message)
        return [sent for sent, _ in connection.sent]

    assert message in asyncio.run(announce_halt())
