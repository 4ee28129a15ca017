"""Partitions, half-open connections, missing and duplicate nodes, and start order."""

import itertools
import json
import signal

import psutil
import pytest

from duotrain.coordinator.silos.silo_registry import MAX_REPLICA_COUNT
from duotrain.launcher.ports import reserve_addresses
from duotrain.system.exit_status import EXIT_TRANSIENT_FAILURE
from support.cluster_harness import create_workspace, run_cli
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster

PARTIES = ("orchestrator", "helper", "bank-000")
DIRECTIONS = list(itertools.permutations(PARTIES, 2))


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, (300, 100), {"training": {"checkpoint_interval": 4}})


@pytest.mark.parametrize(("sender", "receiver"), DIRECTIONS)
def test_one_way_partition_commits_nothing_and_heals(workspace, sender, receiver):
    """Every node also binds another address than the one that its peers connect to."""
    with start_run(workspace, has_proxy=True) as run:
        run.advance_to(5)
        run.proxy.block_direction(sender, receiver)
        run.control.set_step_limit(None)
        # The receiver notices the silence, closes the connection and reports that it waits.
        run.wait_until(
            lambda: run.control.find_events(event="timeout", node=receiver), "heartbeat timeout"
        )
        assert not run.control.find_events(event="report", step=8)
        run.proxy.heal_partitions()
        run.finish_and_verify()


@pytest.mark.parametrize(("name", "uninformed_name"), DIRECTIONS)
def test_half_open_connections_are_replaced(workspace, name, uninformed_name):
    with start_run(workspace, has_proxy=True) as run:
        run.advance_to(5)
        run.proxy.reset_links(name, uninformed_name, is_half_open=True)
        run.finish_and_verify()


def test_silo_outlasts_more_half_open_connections_than_the_replica_limit(workspace):
    """The helper counts each connection as a replica until it times out."""
    with start_run(workspace, has_proxy=True) as run:
        for step in range(1, MAX_REPLICA_COUNT + 3):
            run.advance_to(step)
            run.proxy.reset_links("bank-000", "helper", is_half_open=True)
        run.finish_and_verify()


def test_corrupted_bytes_only_close_a_connection(workspace):
    """The second silo is absent at first, so the first is hit before its SessionConfig."""
    with create_run(workspace, has_proxy=True) as run:
        run.start_nodes(*(name for name in run.nodes if "/" not in name and name != "bank-001"))
        run.wait_until(lambda: run.control.find_events(type="SiloHello")[1:], "both hellos")
        run.proxy.corrupt_next_segment("bank-000", "orchestrator")
        run.wait_for_refusal("bank-000", "TLS failed")
        run.start_nodes(*(name for name, node in run.nodes.items() if node.process is None))
        for step, direction in enumerate(DIRECTIONS):
            run.advance_to(2 * step)
            run.proxy.corrupt_next_segment(*direction)
        run.finish_and_verify()


def test_idle_connections_outlast_the_heartbeat_timeout(workspace):
    """One silo's half-open connections time out meanwhile, which shows that enough time passed."""
    with start_run(workspace, has_proxy=True) as run:
        run.advance_to(5)
        run.proxy.block_direction("bank-001", "helper")
        run.wait_until(lambda: run.control.find_events(event="timeout"), "heartbeat timeout")
        run.proxy.heal_partitions()
        run.finish_and_verify()
    for event in run.control.find_events(event="timeout"):
        assert "bank-001" in event["node"] + event["peer"]


@pytest.mark.parametrize("is_reversed", [False, True])
def test_nodes_start_in_any_order(workspace, is_reversed):
    order = ["bank-001", "helper/worker-0", "orchestrator", "bank-000", "orchestrator/worker-0"]
    with create_run(workspace) as run:
        run.control.set_step_limit(None)
        for name in [*order, "helper"][:: -1 if is_reversed else 1]:
            assert not run.control.find_events(event="store")
            run.start_nodes(name)
            status_path = run.get_state_directory(name) / "status.json"
            run.wait_until(status_path.exists, f"start of {name}")
        run.finish_and_verify()


@pytest.mark.parametrize("name", ["bank-001", "helper", "helper/worker-0", "orchestrator/worker-0"])
def test_nothing_commits_and_status_names_the_missing_node(workspace, name):
    with start_run(workspace) as run:
        run.advance_to(5)
        with run.take_offline(name):
            run.control.set_step_limit(None)
            run.wait_until_awaited(name)

            def read_waiting_status():
                state_directory = run.get_state_directory("orchestrator")
                status = json.loads(
                    run_cli("status", "--state-dir", state_directory, "--json").stdout
                )
                return status if status["waiting_seconds"].get(name, 0) > 1 else None

            # Step 6 was complete before the node stopped. The disconnection aborts step 7.
            assert run.wait_until(read_waiting_status, "status")["committed_step"] <= 6
        run.finish_and_verify()


@pytest.mark.parametrize("name", [*PARTIES, "helper/worker-0"])
def test_paused_node_resumes_after_its_peers_dropped_it(workspace, name):
    with start_run(workspace) as run:
        run.advance_to(5)
        run.signal_node(name, signal.SIGSTOP)
        run.control.set_step_limit(None)
        run.wait_until(lambda: run.control.find_events(event="timeout"), "heartbeat timeout")
        # Step 7 may have run ahead of the held step 6, but a commit needs both coordinators.
        blocked_step = 6 if name in ("orchestrator", "helper") else 8
        assert not run.control.find_events(event="report", step=blocked_step)
        run.signal_node(name, signal.SIGCONT)
        run.finish_and_verify()


def test_second_copy_in_the_same_state_directory_is_refused(workspace):
    with start_run(workspace) as run:
        run.advance_to(3)
        flags = {name: {"state-dir": run.get_state_directory(name)} for name in run.nodes}
        for copy_name in [run.start_copy(name, **flags[name]) for name in flags]:
            error_line = run.wait_for_failure(copy_name, EXIT_TRANSIENT_FAILURE)
            assert "is in use by another node" in error_line
        run.finish_and_verify()


@pytest.mark.parametrize(
    ("name", "refusing_name"),
    [
        ("orchestrator", "helper"),
        ("orchestrator/worker-0", "orchestrator"),
        ("helper/worker-0", "helper"),
        ("helper", None),  # Nobody connects to it.
        ("bank-000", None),  # It becomes a replica.
    ],
)
def test_second_copy_with_its_own_disk_does_not_disturb_the_run(workspace, name, refusing_name):
    with start_run(workspace) as run, reserve_addresses(1) as (address,):
        run.advance_to(3)
        copy_name = run.start_copy(name, bind=None if name == "bank-000" else address)
        if refusing_name:
            run.wait_for_refusal(refusing_name, "stop the second copy")
        elif name == "helper":
            run.wait_until_awaited("orchestrator", observer_name=copy_name)
        else:
            run.wait_until(lambda: run.get_reported_step(copy_name) == 3, "catch-up of the copy")
        run.advance_to(10)
        # While the original is down, the copy takes its connections. It may stall the run then.
        with run.take_offline(name):
            run.control.set_step_limit(15)
        run.wait_until(lambda: run.control.find_events(node=name, event="start")[1:], "restart")
        run.stop_nodes(copy_name)
        run.finish_and_verify()


def test_memory_is_flat_over_many_steps_with_a_stalled_replica(tmp_path):
    """A leak of one released sum (0.26 MB) per step would add 100 MB."""
    model = {
        "silo": [{"type": "linear", "out_features": width} for width in (128, 256)],
        "server": [{"type": "linear", "out_features": 1}],
    }
    job = {"model": model, "training": {"steps": 520, "optimizer": {"type": "sgd", "lr": 0.001}}}
    with start_run(create_workspace(tmp_path, (300, 100), job)) as run:
        run.advance_to(1)
        copy_name = run.start_copy("bank-000", replica=1)
        run.advance_to(110)
        run.wait_until(lambda: run.get_reported_step(copy_name) == 110, "catch-up of the replica")
        processes = {name: psutil.Process(node.process.pid) for name, node in run.nodes.items()}
        start_bytes = {name: process.memory_info().rss for name, process in processes.items()}
        run.signal_node(copy_name, signal.SIGSTOP)
        run.advance_to(510)
        growth = {name: processes[name].memory_info().rss - start_bytes[name] for name in processes}
        assert max(growth.values()) < 30e6, growth
        run.signal_node(copy_name, signal.SIGCONT)
        run.wait_until(lambda: run.get_reported_step(copy_name) == 510, "rejoin after pruning")
        run.finish_and_verify()
