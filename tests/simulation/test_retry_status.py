"""A record that is retried is reported as failing, and a long attempt that advances is not."""

import asyncio
import math

import pytest

from duotrain.coordinator.planning import planner
from duotrain.monitoring.metrics_server import MAX_HEALTHY_WAIT_SECONDS, is_healthy
from duotrain.protocol.messages import Failure
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.executor.attempt import ExecutorAttempt
from simulation.process import get_current_process
from simulation.scripted import start_run
from simulation.test_failover import REMEDIES, REPLICA, remove_delay_outliers  # noqa: F401


def extend_computation(monkeypatch, kind, seconds):
    """Each bank begins one computation per second, and sends nothing meanwhile."""
    run_attempt = ExecutorAttempt.run

    async def run_after_computations(attempt):
        for _ in range(seconds if attempt._command.kind == kind else 0):
            await attempt._has_started.wait()
            await attempt._wait_for_own_iteration()
            await asyncio.sleep(1)
        await run_attempt(attempt)

    monkeypatch.setattr(ExecutorAttempt, "run", run_after_computations)


def list_healthy_names(run):
    return [name for name in run.nodes if is_healthy(run.get_status(name))]


def test_long_steps_are_not_aborted(monkeypatch):
    extend_computation(monkeypatch, "step", 30)
    with start_run(model="silo-only") as run:
        run.advance_by(3, 200)
        assert run.world.scheduler.now > 60
        assert run.list_aborts() == []


@pytest.mark.parametrize("has_restart", [False, True])
def test_replica_that_is_late_whenever_it_serves_is_left_out(monkeypatch, has_restart):
    wait_for_retry_reason = planner.StragglerPolicy.wait_for_retry_reason

    def pause_serving_replica(policy, kind, position, plan, unfinished_links):
        if any(f"{link.name}.{link.hello.replica_index}" == REPLICA for link in plan.links):
            run.nodes[REPLICA].process.pause(0.7)
        return wait_for_retry_reason(policy, kind, position, plan, unfinished_links)

    with start_run(checkpoint_interval=1000, **REMEDIES["replica"]) as run:
        run.advance_by(5)
        monkeypatch.setattr(planner.StragglerPolicy, "wait_for_retry_reason", pause_serving_replica)
        run.wait_until(lambda: len(run.list_aborts()) == 3)
        if has_restart:
            run.restart_node(REPLICA)
        run.run_for(2.5)
        assert len(run.list_aborts()) == 3


@pytest.mark.parametrize("fault", ["full_disk", "connection_reset"])
def test_validation_whose_sessions_keep_ending_is_unhealthy(monkeypatch, fault):
    extend_computation(monkeypatch, "validation", 12)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        run.run_for(1)
        run.nodes["helper"].full_until = math.inf if fault == "full_disk" else 0
        for seconds in range(2, 80, 2):
            for connection in list(run.nodes["helper"].process.connections):
                is_peer = connection.peer.process.node.name == "orchestrator"
                if is_peer and fault == "connection_reset":
                    connection.abort(is_silent=False)
            run.run_for(2)
            assert seconds <= MAX_HEALTHY_WAIT_SECONDS or list_healthy_names(run) == []
        assert "helper" in run.get_status("orchestrator").detail
        run.nodes["helper"].full_until = 0
        run.advance_by(1, 30)
        run.wait_until(lambda: list_healthy_names(run) == list(run.nodes), 2)


def test_committed_validation_counts_as_progress(monkeypatch):
    extend_computation(monkeypatch, "validation", 70)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        extend_computation(monkeypatch, "step", 10)
        for _ in range(800):
            run.run_for(0.1)
            assert list_healthy_names(run) == list(run.nodes)
        assert run.world.checker.reported_records[-1].kind == "validation"


@pytest.mark.parametrize("fault", ["restart", "reported_failure"])
def test_validation_that_outlasts_its_failed_attempts_counts_as_training(monkeypatch, fault):
    run_attempt, failures = SiloAttempt.run, []

    async def record_attempt(attempt, orchestrator):
        if get_current_process().node.name == REPLICA:
            failures.append((orchestrator.send, Failure(attempt.attempt.id, "injected failure")))
        await run_attempt(attempt, orchestrator)

    monkeypatch.setattr(SiloAttempt, "run", record_attempt)
    extend_computation(monkeypatch, "validation", 30)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        for _ in range(3):
            run.run_for(4)
            if fault == "restart":
                run.restart_node(REPLICA)
            else:
                run.nodes[REPLICA].process.call_soon(*failures[-1])
        run.run_for(4)
        assert run.get_status("orchestrator").detail.startswith("attempts keep failing")
        run.run_for(8)
        for name in run.nodes:
            status = run.get_status(name)
            assert (status.state, status.detail) == ("training", "validating"), name
        run.advance_by(1, 30)


def test_replica_that_is_late_whenever_it_serves_loses_to_a_slow_standby(monkeypatch):
    wait_for_retry_reason = planner.StragglerPolicy.wait_for_retry_reason

    def delay_serving_replica(policy, kind, position, plan, unfinished_links):
        for link in plan.links:
            if f"{link.name}.{link.hello.replica_index}" == REPLICA:
                run.nodes[REPLICA].process.pause(0.7)
            elif link.hello.replica_index:
                policy._done_ratios[link].extend([3.0] * planner.SLOWNESS_WINDOW_STEPS)
        return wait_for_retry_reason(policy, kind, position, plan, unfinished_links)

    with start_run(checkpoint_interval=1000, **REMEDIES["replica"]) as run:
        run.advance_by(5)
        monkeypatch.setattr(planner.StragglerPolicy, "wait_for_retry_reason", delay_serving_replica)
        run.wait_until(lambda: len(run.list_aborts()) == 3)
        run.run_for(2.5)
        assert len(run.list_aborts()) == 3


def test_short_pause_in_a_long_validation_is_healthy(monkeypatch):
    extend_computation(monkeypatch, "validation", 75)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        run.run_for(62)
        worker_name = next(name for name in run.nodes if run.get_status(name).role == "worker")
        run.nodes[worker_name].process.pause(4.8)
        for _ in range(60):
            run.run_for(0.1)
            assert list_healthy_names(run) == list(run.nodes)
        run.advance_by(1, 30)
        assert run.list_aborts() == []


def test_crashes_of_the_helper_are_not_attributed_to_a_bank(monkeypatch):
    extend_computation(monkeypatch, "validation", 30)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        run.run_for(4)
        for _ in range(3):
            for connection in list(run.nodes["helper"].process.connections):
                if connection.peer.process.node.name == REPLICA:
                    connection.abort(is_silent=False)  # This bank detects the crash first.
            abort_count = len(run.list_aborts())
            run.wait_until(lambda count=abort_count: len(run.list_aborts()) > count)
            run.restart_node("helper")
            run.run_for(4)
        expected = "attempts keep failing: the session with helper ended"
        assert run.get_status("orchestrator").detail == expected


def test_validation_in_which_the_orchestrator_keeps_crashing_is_unhealthy(monkeypatch):
    extend_computation(monkeypatch, "validation", 30)
    with start_run(validation_interval=6) as run:
        run.advance_by(6)
        for _ in range(8):
            run.restart_node("orchestrator")
            run.run_for(10)
        assert list_healthy_names(run) == ["orchestrator"]  # Its process has waited for only 10 s.
        assert run.get_status("orchestrator").detail.startswith("attempts keep failing")
        run.run_for(14)
        assert list_healthy_names(run) == list(run.nodes)
        run.advance_by(1, 30)
