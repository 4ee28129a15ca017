"""A party that answers every Ping but blocks the run is replaced, deferred or named."""

import asyncio
import math

import pytest

from duotrain.coordinator.silos.failure_detector import SERVER_RETURN_GRACE_SECONDS
from duotrain.silo import inputs as silo_inputs
from simulation.network import Network, SimulatedConnection
from simulation.process import Process, get_current_process
from simulation.scripted import start_run

BANK, REPLICA, WORKER = "bank-002", "bank-002.0", "helper/worker-0"
REMEDIES = {"replica": {"replica_counts": (1, 1, 2)}, "defer": {"straggler_policy": "defer"}}
each_remedy = pytest.mark.parametrize("remedy", REMEDIES)


@pytest.fixture(autouse=True)
def remove_delay_outliers(monkeypatch):
    """A test's own fault is the only one, so its result does not depend on the random stream."""
    monkeypatch.setattr(Process, "_draw_thread_delay", lambda self: self.random.uniform(0, 0.002))
    monkeypatch.setattr(
        Network, "draw_latency", lambda self: self.random.uniform(0, self.latency_seconds)
    )


def intercept_messages(monkeypatch, is_delivered):
    """is_delivered gets the sending connection, the name of the message type, and the payload."""
    receive_frame = SimulatedConnection._receive_frame

    def filter_frame(connection, name, header, payload):
        if is_delivered(connection.peer, name, payload):
            receive_frame(connection, name, header, payload)

    monkeypatch.setattr(SimulatedConnection, "_receive_frame", filter_frame)


def get_node_names(connection):
    return connection.process.node.name, connection.peer.process.node.name


def reset_link_on_payloads(monkeypatch):
    def is_delivered(connection, name, payload):
        if payload and get_node_names(connection) == (REPLICA, WORKER):
            connection.abort(is_silent=False)
            return False
        return True

    intercept_messages(monkeypatch, is_delivered)


def delay_tables(monkeypatch, seconds):
    run_in_thread = silo_inputs.run_in_daemon_thread

    async def run_with_delay(function):
        is_replica = get_current_process().node.name == REPLICA
        if is_replica and "open_tables" in function.__code__.co_names:
            await asyncio.sleep(seconds)
        return await run_in_thread(function)

    monkeypatch.setattr(silo_inputs, "run_in_daemon_thread", run_with_delay)


@each_remedy
def test_silo_that_cannot_store_an_export_is_left_out(remedy):
    with start_run(export_interval=8, **REMEDIES[remedy]) as run:
        run.advance_by(8)
        run.wait_until(lambda: run.world.checker.reported_records[-1].kind == "export")
        run.nodes[REPLICA].full_until = math.inf
        run.advance_by(3, 4)


@each_remedy
def test_dealer_without_its_link_is_left_out(remedy):
    with start_run(worker_count=3, has_collector_groups=True, **REMEDIES[remedy]) as run:
        run.advance_by(4)
        run.run_for(SERVER_RETURN_GRACE_SECONDS)
        run.cut_link(REPLICA, WORKER, is_reset=True)
        run.advance_by(4, 3)


@each_remedy
def test_replica_that_fails_every_attempt_is_left_out(monkeypatch, remedy):
    with start_run(**REMEDIES[remedy]) as run:
        run.advance_by(4)
        reset_link_on_payloads(monkeypatch)
        run.advance_by(6, 2)
        assert 1 <= len(run.list_aborts()) <= 5
        assert all(BANK in line and WORKER in line for line in run.list_aborts())


@pytest.mark.parametrize("policy", ["wait", "defer"])
def test_failing_bank_is_named_or_deferred_until_it_recovers(policy):
    with start_run(straggler_policy=policy) as run:
        run.advance_by(4)
        with pytest.MonkeyPatch.context() as monkeypatch:
            reset_link_on_payloads(monkeypatch)
            run.run_for(1.5)
            if policy == "wait":
                assert not run.run_for(2, lambda: run.get_awaited_names() != [BANK])
        run.advance_by(3)
        records = run.world.checker.reported_records
        run.wait_until(lambda: records[-1].kind == "step" and records[-1].row_counts[2])
        run.wait_until(lambda: not run.get_awaited_names(), 0.2)


@pytest.mark.parametrize(("remedy", "timeout_seconds"), [("replica", 2.5), ("defer", 18)])
def test_replica_without_tables_is_left_out_after_a_restart(monkeypatch, remedy, timeout_seconds):
    with start_run(**REMEDIES[remedy]) as run:
        run.advance_by(1 if remedy == "replica" else 5)
        delay_tables(monkeypatch, 1000)
        run.restart_node(REPLICA)
        run.advance_by(5 - run.step)  # The bank has rows in the next two steps.
        run.restart_node("helper")
        run.advance_by(3, timeout_seconds)


def test_bank_with_a_slower_start_is_not_deferred(monkeypatch):
    with start_run(straggler_policy="defer") as run:
        delay_tables(monkeypatch, 10)
        run.advance_by(3, 12)
        assert run.world.scheduler.now > 10
        assert run.list_aborts() == []


@each_remedy
@pytest.mark.parametrize(("is_reset", "timeout_seconds"), [(True, 3.5), (False, 9)])
def test_link_that_is_cut_before_a_sessions_first_step(remedy, is_reset, timeout_seconds):
    with start_run(**REMEDIES[remedy]) as run:
        run.advance_by(5)  # The bank has rows in the next two steps.
        run.cut_link(REPLICA, WORKER, is_reset)
        run.restart_node("orchestrator")
        run.advance_by(3, timeout_seconds)


@pytest.mark.parametrize("has_replica", [True, False])
def test_link_that_is_cut_before_the_setup(has_replica):
    with start_run(replica_counts=(1, 1, 1 + has_replica)) as run:
        run.cut_link(REPLICA, WORKER)
        run.run_for(9, lambda: run.step >= 3)
        assert (run.step, run.get_awaited_names()) == ((3, []) if has_replica else (0, [BANK]))


def test_partitioned_workers_are_named():
    """With a spare pair, test_membership.py expects training to continue."""
    names = [f"{name}/worker-0" for name in ("helper", "orchestrator")]
    with start_run(worker_count=2) as run:
        run.advance_by(4)
        for name in "helper", "orchestrator":
            run.stop_node(f"{name}/worker-1")
        run.advance_by(2)
        run.cut_link(*names, is_reset=True)
        run.run_for(3)
        for observer_name in ("orchestrator", "helper", REPLICA):
            assert set(names) <= set(run.get_awaited_names(observer_name))
        run.world.network.blocked_until.clear()
        run.advance_by(4)
        run.wait_until(lambda: not run.get_awaited_names(), 1)


@pytest.mark.parametrize(
    ("message_name", "timeout_seconds"),
    [
        *((name, 18) for name in ("Propose", "Accept", "Announce", "Assignment", "Material")),
        *((name, 18) for name in ("Contribution", "ResultShare", "Opening", "Done")),
        ("ChainCommit", 125),
        ("ChainAcknowledgement", 125),
    ],
)
def test_one_lost_message_does_not_stall_the_run(monkeypatch, message_name, timeout_seconds):
    lost_names = []

    def is_delivered(connection, name, payload):
        if name == message_name and not lost_names:
            lost_names.append(name)
            return False
        return True

    with start_run() as run:
        run.advance_by(2)
        intercept_messages(monkeypatch, is_delivered)
        run.advance_by(6, timeout_seconds)
        assert lost_names
        assert len(run.list_aborts()) == 1


@pytest.mark.parametrize("name", [REPLICA, WORKER, "helper", "orchestrator"])
def test_long_pause_is_not_a_lost_message(name):
    with start_run() as run:
        run.advance_by(2)
        run.world.network.timeout_seconds = 1000  # A process that computes sends heartbeats.
        run.nodes[name].process.pause(25)
        run.advance_by(4, 27)
        assert run.list_aborts() == []


def delay_links(monkeypatch, run, seconds, is_delayed):
    transmit = SimulatedConnection._transmit

    def transmit_with_delay(connection, *call):
        if is_delayed(*sorted(get_node_names(connection))):
            run.world.scheduler.call_later(seconds, transmit, connection, *call)
        else:
            transmit(connection, *call)

    monkeypatch.setattr(SimulatedConnection, "_transmit", transmit_with_delay)


def test_long_attempt_that_advances_is_not_aborted(monkeypatch):
    """Each round between the workers takes 4 s."""
    send = SimulatedConnection.send

    def send_with_delay(connection, message, *arrays):
        is_round = type(message).__name__ in ("TaskWords", "TaskBatch")
        if is_round and all("/" in name for name in get_node_names(connection)):
            connection.process.call_later(4, send, connection, message, *(a.copy() for a in arrays))
        else:
            send(connection, message, *arrays)

    with start_run(model="deep") as run:
        run.advance_by(2)
        monkeypatch.setattr(SimulatedConnection, "send", send_with_delay)
        run.run_for(25)
        assert run.step <= 3
        assert run.list_aborts() == []


@pytest.mark.parametrize("model", ["linear", "fused", "server-only", "silo-only"])
def test_replica_with_slow_links_to_the_workers_is_replaced(monkeypatch, model):
    options = {"export_interval": 1000} if model == "server-only" else {}  # The loss is at a bank.
    with start_run(
        model=model, checkpoint_interval=100, replica_counts=(2, 1, 1), **options
    ) as run:
        run.advance_by(4)
        delay_links(monkeypatch, run, 0.2, lambda bank, peer: bank == "bank-000.0" and "/" in peer)
        run.advance_by(14, 20)
        run.advance_by(5, 0.6)
        assert run.list_aborts() == []


def test_slow_replica_is_replaced_if_the_loss_runs_on_shares(monkeypatch):
    """A step takes 1 s without the delay, and 2.5 s with it."""
    with start_run(model="server-only", checkpoint_interval=100, replica_counts=(2, 1, 1)) as run:
        run.advance_by(2)
        delay_links(monkeypatch, run, 0.8, lambda bank, peer: bank == "bank-000.0" and "/" in peer)
        run.advance_by(14, 40)
        run.advance_by(3, 4)
        assert run.list_aborts() == []


@pytest.mark.parametrize("name", ["orchestrator", "helper"])
@pytest.mark.parametrize("validation_interval", [None, 14])
def test_reconnection_does_not_wait_for_a_deferred_bank(name, validation_interval):
    with start_run(straggler_policy="defer", validation_interval=validation_interval) as run:
        run.advance_by(4)
        run.stop_node(REPLICA)
        run.advance_by(3)
        run.restart_node(name)
        run.advance_by(14 - run.step, 1.1)
        for _ in range(2) if validation_interval else ():
            run.run_for(3)
            assert (run.step, run.get_awaited_names()) == (14, [BANK])
            run.restart_node(name)
        run.restart_node(REPLICA)
        run.advance_by(4)
        kinds = [record.kind for record in run.world.checker.reported_records]
        assert kinds.count("validation") == bool(validation_interval)


def has_deferred_rows(run):
    return any(record.debts for record in run.world.checker.reported_records)


@pytest.mark.parametrize("name", ["orchestrator", "helper", "orchestrator/worker-0", WORKER])
@pytest.mark.parametrize("fault", ["pause", "restart", "outage"])
def test_server_fault_defers_no_bank_with_the_default_timeouts(name, fault):
    with start_run(straggler_policy="defer") as run:
        run.advance_by(5)
        if fault == "pause":
            run.nodes[name].process.pause(2)
        else:
            run.stop_node(name)
            run.run_for(3 * (fault == "outage"))
            run.restart_node(name)
        run.advance_by(8)
        assert not has_deferred_rows(run)
        assert fault != "pause" or run.list_aborts() == []


@each_remedy
@pytest.mark.parametrize(("pause_seconds", "is_late"), [(0.06, False), (0.35, True)])
def test_bank_is_late_after_the_default_minimum_timeout(remedy, pause_seconds, is_late):
    with start_run(**REMEDIES[remedy]) as run:
        run.advance_by(5)
        run.nodes[REPLICA].process.pause(pause_seconds)
        run.advance_by(4)
        assert [f"late: {BANK}" in line for line in run.list_aborts()] == [True] * is_late


def test_failover_from_a_silent_link_takes_under_2_seconds():
    """The detection time depends on the time of the cut within a step, which takes 50 ms."""
    for offset_milliseconds in range(0, 120, 10):
        with start_run(**REMEDIES["replica"]) as run:
            run.advance_by(5)
            run.run_for(SERVER_RETURN_GRACE_SECONDS + offset_milliseconds / 1000)
            run.cut_link(REPLICA, WORKER)
            run.advance_by(4, 2)
