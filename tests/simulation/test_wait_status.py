"""While nothing commits, every status names the cause, and /health fails after a minute."""

import asyncio
import dataclasses
import math
import threading

import pytest
from msgspec.structs import replace

from duotrain.config.job import EarlyStoppingSpec
from duotrain.monitoring.metrics_server import MAX_HEALTHY_WAIT_SECONDS, is_healthy
from duotrain.protocol.messages import Failure
from duotrain.silo.attempt import SiloAttempt
from simulation import world as world_module
from simulation.process import get_current_process
from simulation.scenario import SERVER_NAMES, SILO_NAMES, Scenario
from simulation.scripted import start_run

NAMING_SECONDS = 4.5
END_SECONDS = 120


def expect_status(run, expected_names, observer_names, detail_text=""):
    """The status holds before and after the heartbeat timeout. Only the health changes."""
    for seconds in NAMING_SECONDS, MAX_HEALTHY_WAIT_SECONDS + 5:
        run.run_for(seconds)
        for name in observer_names:
            status = run.get_status(name)
            assert (status.state, sorted(status.waiting_since)) == ("waiting", expected_names), name
            assert detail_text in status.detail, name
            assert is_healthy(status) == (seconds == NAMING_SECONDS), name


def expect_training(run):
    run.advance_by(1)
    run.run_for(1.5)
    for name in run.nodes:
        status = run.get_status(name)
        assert (status.state, status.detail, is_healthy(status)) == ("training", "", True), name


def set_stop_steps(monkeypatch, stop_steps):
    run_coordinator = world_module.run_coordinator

    def run_with_stop_step(options, index, monitor):
        options = dataclasses.replace(options, stop_step=stop_steps[index])
        return run_coordinator(options, index, monitor)

    monkeypatch.setattr(world_module, "run_coordinator", run_with_stop_step)


@pytest.mark.parametrize("step_count", [0, 6])
def test_workers_name_a_bank_that_is_down(step_count):
    with start_run() as run:
        run.advance_by(step_count)
        run.run_for(0.001)
        run.stop_node("bank-001.0")
        expect_status(run, ["bank-001"], run.nodes.keys() - {"bank-001.0"})
        run.restart_node("bank-001.0")
        expect_training(run)


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_lost_worker_is_named_by_every_node(server_name, worker_count):
    """Training waits only once the server has no worker left."""
    lost_names = [f"{server_name}/worker-{index}" for index in range(worker_count)]
    with start_run(worker_count=worker_count) as run:
        run.advance_by(6)
        for name in lost_names:
            run.stop_node(name)
        expect_status(run, lost_names, [name for name in run.nodes if "/" not in name])
        for name in run.nodes.keys() - lost_names:
            assert run.get_awaited_names(name) == lost_names, name
        for name in lost_names:
            run.restart_node(name)
        expect_training(run)


@pytest.mark.parametrize("name", SERVER_NAMES)
def test_server_with_a_full_disk_is_named(name):
    with start_run() as run:
        run.advance_by(6)
        run.nodes[name].full_until = math.inf
        expect_status(run, [name], run.nodes, f"the disk of {name} is full")
        for _ in range(30):  # Each session ends within 2 s.
            run.run_for(0.1)
            assert all(run.get_awaited_names(observer) == [name] for observer in run.nodes)
        run.nodes[name].full_until = 0
        expect_training(run)


def test_helper_that_awaits_approval_does_not_name_itself(monkeypatch):
    set_stop_steps(monkeypatch, stop_steps := [6, None])
    with start_run(model="server-only") as run:
        run.advance_by(6)
        expect_status(run, ["helper"], run.nodes.keys() - {"helper", "helper/worker-0"}, "--steps")
        for name, text in ("helper", "--steps 6"), ("helper/worker-0", "--steps"):
            status = run.get_status(name)
            assert (status.state, status.waiting_since) == ("waiting", {})
            assert text in status.detail
            assert not is_healthy(status)
        stop_steps[1] = 6
        run.restart_node("helper")
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()))


def test_banks_whose_early_stopping_decision_is_awaited_are_named(monkeypatch):
    create_job = Scenario.create_job

    def create_stopping_job(scenario):
        job = create_job(scenario)
        spec = EarlyStoppingSpec(patience=1000)
        return replace(job, validation=replace(job.validation, early_stopping=spec))

    monkeypatch.setattr(Scenario, "create_job", create_stopping_job)
    with start_run(validation_interval=3) as run:
        run.advance_by(3)
        run.wait_until(lambda: run.world.checker.reported_records[-1].kind == "validation")
        for node in run.world.silos:
            node.process.pause(10)
        for seconds in 2, 7:
            run.run_for(seconds)
            for name in SERVER_NAMES:
                assert run.get_awaited_names(name) == list(SILO_NAMES)
        run.advance_by(1)


def test_long_validation_counts_as_training_at_every_node(monkeypatch):
    run_attempt = SiloAttempt.run

    async def delay_validation(attempt, *arguments):
        await asyncio.sleep(10 * (attempt.attempt.kind == "validation"))
        await run_attempt(attempt, *arguments)

    monkeypatch.setattr(SiloAttempt, "run", delay_validation)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        run.run_for(8)
        for name in run.nodes:
            status = run.get_status(name)
            assert (status.state, status.detail) == ("training", "validating"), name
        run.advance_by(1)


def test_attempts_that_keep_failing_are_reported(monkeypatch):
    async def fail_attempt(attempt, orchestrator):
        orchestrator.send(Failure(attempt.attempt.id, "injected failure"))

    with start_run() as run:
        run.advance_by(6)
        with monkeypatch.context() as patch:
            patch.setattr(SiloAttempt, "run", fail_attempt)
            run.run_for(10)
        for name in run.nodes:
            status = run.get_status(name)
            assert status.state == "waiting", name
            assert status.detail.startswith("attempts keep failing"), name
        assert "injected failure" in run.get_status("orchestrator").detail
        expect_training(run)


def test_helper_keeps_its_workers_acknowledgements_across_a_reconnection(monkeypatch):
    set_stop_steps(monkeypatch, [6, 6])
    with start_run(replica_counts=(1, 1, 2)) as run:
        run.advance_by(2)
        run.stop_node("bank-002.1")  # The orchestrator awaits this spare after the end.
        run.wait_until(lambda: run.nodes["helper/worker-0"].has_finished)
        run.run_for(1)
        for connection in list(run.nodes["helper"].process.connections):
            connection.abort(is_silent=False)
        run.wait_until(lambda: run.nodes["helper"].has_finished, END_SECONDS)
        assert not [line for line in run.world.trace if "stop_waiting on helper" in line]
        assert "helper/worker-0" not in run.get_awaited_names("helper")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a node cannot tell the run's end from an outage"
)
@pytest.mark.parametrize("name", ["bank-002.1", "helper/worker-0"])
def test_node_that_missed_the_end_exits(name):
    with start_run(step_count=6, replica_counts=(1, 1, 2)) as run:
        run.advance_by(2)
        if "/" in name:
            run.wait_until(lambda: run.world.checker.reported_records[-1].kind == "export")
        run.stop_node(name)
        if not run.run_for(END_SECONDS, lambda: all(n.has_finished for n in run.nodes.values())):
            pytest.fail("the other nodes did not exit")
        run.restart_node(name)
        run.wait_until(lambda: run.nodes[name].has_finished, END_SECONDS)


def test_no_node_starts_a_thread_during_training(monkeypatch):
    """Thread.start blocks the event loop forever if the new thread lacks memory."""
    node_names = []
    with start_run() as run, monkeypatch.context() as patch:
        run.advance_by(1)
        patch.setattr(
            threading.Thread, "start", lambda _: node_names.append(get_current_process().node.name)
        )
        run.run_for(1)
        assert node_names == []
        assert run.nodes["bank-000.0"].get_image().read_file("snapshot-1.v1")
