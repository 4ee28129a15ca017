"""The end of a run, and the end of a session, when messages and tasks arrive late."""

import asyncio
import concurrent.futures
import dataclasses
from unittest import mock

import numpy as np
import pytest

from duotrain.coordinator import pending_nodes
from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.helper import Helper
from duotrain.coordinator.orchestrator import Orchestrator
from duotrain.coordinator.pending_nodes import PendingNodes
from duotrain.coordinator.shutdown import Shutdown
from duotrain.errors import DiskFullError
from duotrain.protocol import messages
from duotrain.runtime import disk_space, run_end
from duotrain.runtime.run_end import RUN_END_FILE_NAME, RunEndFile
from duotrain.storage.state_file import StateFile
from duotrain.system.concurrency import Notifier
from support.cluster_harness import SMALL_JOB
from support.node_harness import create_options

HEAD_HASH = bytes(32)
RUN_END = messages.RunEnded(HEAD_HASH, SMALL_JOB["training"]["steps"], is_final=True)


@pytest.fixture(autouse=True)
def write_without_threads(monkeypatch):
    """`run_ready_tasks` then covers the writes of the state files."""

    async def call_function(function):
        return function()

    def submit(function, *arguments):
        future = concurrent.futures.Future()
        future.set_result(function(*arguments))
        return future

    monkeypatch.setattr(run_end, "run_in_daemon_thread", call_function)
    monkeypatch.setattr(pending_nodes, "create_thread_pool", lambda *_: mock.Mock(submit=submit))


async def run_ready_tasks():
    for _ in range(20):
        await asyncio.sleep(0)


def test_servers_stay_until_each_silo_has_acknowledged_finish(tmp_path):
    options = create_options(tmp_path, "orchestrator")
    ledger, peer, workers = mock.Mock(head_hash=HEAD_HASH), mock.Mock(), mock.Mock()
    ledger.head.kind, ledger.head.step, workers.links = "export", RUN_END.step, []
    workers.get_unfinished_names.side_effect = list

    def finish_silos(shutdown):
        connections = [mock.Mock(peer_name=silo.name) for silo in options.consortium.silos]
        for connection in connections:
            connection.hello.replica_index = 0
            shutdown.add_replica(connection)
            shutdown.finish_replica(connection)
            connection.send.assert_called_once_with(messages.Finish())
        return connections

    async def end_run():
        shutdown = Shutdown(options, 0, ledger, peer, workers, Notifier(), mock.Mock())
        task = asyncio.create_task(shutdown.run())
        shutdown.handle_peer_message(RUN_END)
        finish_silos(shutdown)  # These connections are lost.
        await run_ready_tasks()
        assert not task.done()
        peer.send.assert_not_called()
        for connection in finish_silos(shutdown):
            connection.set_handler.call_args.args[0](messages.Finished(), np.empty(0, np.int64))
        await run_ready_tasks()
        assert task.done()
        peer.send.assert_called_once_with(messages.Finish())

    asyncio.run(end_run())


def test_orchestrator_with_an_empty_disk_awaits_a_spare_that_the_helper_has_seen(tmp_path):
    def create_shutdown(server_index, role):
        options = create_options(tmp_path / role, role)
        ledger, peer = mock.Mock(head_hash=HEAD_HASH), mock.Mock()
        workers = mock.Mock(links=[], get_unfinished_names=list)
        ledger.head.kind, ledger.head.step = "export", RUN_END.step
        shutdown = Shutdown(options, server_index, ledger, peer, workers, Notifier(), mock.Mock())
        return shutdown, peer, [silo.name for silo in options.consortium.silos]

    def create_connection(name, replica_index):
        return mock.Mock(peer_name=name, hello=mock.Mock(replica_index=replica_index))

    async def finish_replica(shutdown, name, replica_index):
        shutdown.finish_replica(connection := create_connection(name, replica_index))
        connection.set_handler.call_args.args[0](messages.Finished(), np.empty(0, np.int64))
        await run_ready_tasks()

    async def end_run():
        helper, helper_peer, names = create_shutdown(1, "helper")
        helper.add_replica(create_connection(names[0], 1))
        helper.begin_session()
        orchestrator, _, _ = create_shutdown(0, "orchestrator")
        orchestrator.expect_replicas(helper_peer.send.call_args.args[0].replicas)
        task = asyncio.create_task(orchestrator.run())
        orchestrator.handle_peer_message(RUN_END)
        for name in names:
            await finish_replica(orchestrator, name, 0)
        assert not task.done()
        await finish_replica(orchestrator, names[0], 1)
        assert task.done()

    asyncio.run(end_run())


def test_pending_nodes_are_stored_once_the_disk_has_space(tmp_path):
    pending = PendingNodes(tmp_path)
    pending.keys.add(("helper", 0))
    with mock.patch.object(StateFile, "replace_value", side_effect=DiskFullError("full")):
        asyncio.run(pending.store_changes_in_thread())
    asyncio.run(pending.store_changes_in_thread())
    assert PendingNodes(tmp_path).keys == {("helper", 0)}


def test_run_end_is_stored_once_the_disk_has_space(tmp_path, monkeypatch):
    monkeypatch.setattr(disk_space, "DISK_RETRY_SECONDS", 0)
    options = create_options(tmp_path, "helper")
    ledger, workers = mock.Mock(head_hash=HEAD_HASH), mock.Mock(links=[], get_unfinished_names=list)
    ledger.head.kind, ledger.head.step = "export", RUN_END.step

    async def end_run():
        shutdown = Shutdown(options, 1, ledger, mock.Mock(), workers, Notifier(), mock.Mock())
        with mock.patch.object(StateFile, "overwrite_value", side_effect=DiskFullError("full")):
            shutdown.handle_peer_message(RUN_END)
            shutdown.handle_peer_message(messages.Finish())
            task = asyncio.create_task(shutdown.run())
            await run_ready_tasks()
            assert not task.done()
        await task

    asyncio.run(end_run())
    assert (options.state_directory / RUN_END_FILE_NAME).exists()


def test_no_flipped_bit_changes_the_stored_end(tmp_path):
    RunEndFile(tmp_path, b"job").store(RUN_END)
    assert RunEndFile(tmp_path, b"job").run_end == RUN_END
    path = tmp_path / RUN_END_FILE_NAME
    content = path.read_bytes()
    for index in range(len(content)):
        path.write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        assert RunEndFile(tmp_path, b"job").run_end is None


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("role", ["orchestrator", "helper"])
def test_closed_session_reports_no_state(tmp_path, role, is_closed):
    options = create_options(tmp_path, role)
    context = ServerContext(*(mock.MagicMock() for _ in ServerContext._fields))
    context = context._replace(model=options.create_model())
    context.peer.is_closed = is_closed
    context.silos.get_unseen_names.return_value = ["bank"]

    async def report_once():
        inbox, link = asyncio.Queue(), mock.Mock(is_silent=False)
        if role == "orchestrator":
            report = Orchestrator(context, inbox, options, link)._status.run()
        else:
            report = Helper(context, inbox, options, link)._report_status()
        task = asyncio.create_task(report)
        await run_ready_tasks()
        assert not task.done()

    asyncio.run(report_once())
    assert context.monitor.set_state.called is not is_closed


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("blocked_class", [PendingNodes, RunEndFile])
def test_run_ends_if_the_session_ends_during_a_write(tmp_path, server_index, blocked_class):
    """The other server may have exited, so that no later session ends the run again."""
    options = create_options(tmp_path, ("orchestrator", "helper")[server_index])
    options = dataclasses.replace(options, linger_seconds=0)
    ledger, workers = mock.Mock(head_hash=HEAD_HASH), mock.Mock(links=[], get_unfinished_names=list)
    ledger.head.kind, ledger.head.step, ledger.is_synchronizing = "export", RUN_END.step, False
    method_name = "write_in_thread" if blocked_class is RunEndFile else "store_changes_in_thread"

    async def end_run():
        peer = mock.Mock(is_connected=False)
        shutdown = Shutdown(options, server_index, ledger, peer, workers, Notifier(), mock.Mock())
        with mock.patch.object(blocked_class, method_name, side_effect=asyncio.Event().wait):
            task = asyncio.create_task(shutdown.record_end(RUN_END))
            await run_ready_tasks()
            assert not shutdown.has_ended
            task.cancel()
            await asyncio.wait([task])
        assert shutdown.has_ended
        await shutdown.run()

    asyncio.run(end_run())
    assert (options.state_directory / RUN_END_FILE_NAME).exists()
