"""The server faults of tests/cluster/slow_banks/test_stragglers.py, with the default timeout for an
answer.
"""

import pytest

from duotrain.protocol.messages import Subscribe
from simulation.disk_image import DiskImage
from simulation.network import SimulatedConnection
from simulation.process import Process
from simulation.scripted import start_run
from simulation.test_failover import (
    REPLICA,
    WORKER,
    has_deferred_rows,
    intercept_messages,
    remove_delay_outliers,  # noqa: F401
)

WORKERS = ["orchestrator/worker-0", WORKER]
COORDINATORS = ["orchestrator", "helper"]


@pytest.fixture
def delay_subscription(monkeypatch):
    send = SimulatedConnection.send

    def send_with_delay(connection, message, *arrays):
        process, network = connection.process, connection._network
        if isinstance(message, Subscribe) and process.node.name == REPLICA:
            network.blocked_until[process.node, connection.peer.process.node] = process.time() + 0.2
        send(connection, message, *arrays)

    monkeypatch.setattr(SimulatedConnection, "send", send_with_delay)


def block_link(run, first_name, second_name, seconds):
    first, second = run.nodes[first_name], run.nodes[second_name]
    for direction in (first, second), (second, first):
        run.world.network.blocked_until[direction] = run.world.scheduler.now + seconds


@pytest.mark.usefixtures("delay_subscription")
@pytest.mark.parametrize("name", COORDINATORS)
@pytest.mark.parametrize("connection_delay_seconds", [0, 2])
def test_slower_subscription_after_a_restart_defers_no_bank(name, connection_delay_seconds):
    """No step can run until the largest bank has reached the restarted coordinator too."""
    with start_run(straggler_policy="defer") as run:
        run.advance_by(5)
        run.restart_node(name)
        block_link(run, "bank-000.0", name, connection_delay_seconds)
        run.advance_by(8)
        assert not has_deferred_rows(run)


@pytest.mark.parametrize("name", WORKERS)
@pytest.mark.parametrize("restarts_bank", [False, True])
def test_slower_reconnection_after_a_worker_outage_defers_no_bank(name, restarts_bank):
    with start_run(straggler_policy="defer") as run:
        run.advance_by(5)
        run.stop_node(name)
        run.run_for(1)
        if restarts_bank:
            run.restart_node(REPLICA)
        run.run_for(2)
        block_link(run, REPLICA, name, 0.8)
        run.restart_node(name)
        run.advance_by(8)
        assert not has_deferred_rows(run)


@pytest.mark.parametrize("name", COORDINATORS + WORKERS)
def test_server_pause_during_a_probe_names_no_bank(monkeypatch, name):
    """The pause begins when a bank gets a Ping, and so before the orchestrator has its answer."""
    pending_names = [name]

    def pause_at_ping(connection, message_name, payload):
        if pending_names and (message_name, connection.peer_role) == ("Ping", "silo"):
            run.nodes[pending_names.pop()].process.pause(2)
        return True

    with start_run(straggler_policy="defer") as run:
        run.advance_by(5)
        intercept_messages(monkeypatch, pause_at_ping)
        run.wait_until(lambda: not pending_names)
        assert not run.run_for(3, lambda: set(run.get_awaited_names()) - {name})
        run.advance_by(2)
        assert run.list_aborts() == []
        assert not has_deferred_rows(run)


def test_training_resumes_once_a_partition_between_the_only_workers_ends():
    """tests/unit/net/test_retransmission.py covers the delay that TCP adds."""
    with start_run(has_small_limits=True) as run:
        run.advance_by(5)
        block_link(run, *WORKERS, 4.1)
        run.run_for(4.1)
        assert run.step <= 7
        run.advance_by(1, 0.5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy precedes a slow first step")
def test_empty_coordinator_recovers_within_2_seconds_on_loaded_machines(monkeypatch):
    """Each event loop iteration takes time, so that a step takes the measured 0.45 to 0.8 s."""
    run_iteration = Process._run_iteration

    def run_slow_iteration(process):
        run_iteration(process)
        process.pause(0.01)

    with start_run(optimizer="adam", straggler_policy="defer", checkpoint_interval=8) as run:
        monkeypatch.setattr(Process, "_run_iteration", run_slow_iteration)
        run.run_for(60, lambda: run.step >= 10)
        if not run.run_for(5 * 0.8, lambda: run.step >= 15):
            pytest.fail("a step takes over 0.8 s, so the modelled load is too high")
        run.stop_node("helper")
        run.nodes["helper"].image = DiskImage()
        run.restart_node("helper")
        run.advance_by(1, 2)
