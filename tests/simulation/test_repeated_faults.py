"""A fault that repeats, or that has ended, costs no more retries and waiting than it must."""

import asyncio

import pytest

from duotrain.coordinator.planning import planner, progress_watchdog
from duotrain.silo.executor.attempt import ExecutorAttempt
from simulation.scripted import start_run
from simulation.test_failover import (  # noqa: F401
    BANK,
    REMEDIES,
    REPLICA,
    WORKER,
    each_remedy,
    has_deferred_rows,
    intercept_messages,
    remove_delay_outliers,
)
from simulation.test_retry_status import extend_computation


def observe_plans(monkeypatch, observe):
    """observe gets the names of the replicas in each attempt that begins."""
    wait_for_retry_reason = planner.StragglerPolicy.wait_for_retry_reason

    def observe_plan(policy, kind, position, plan, unfinished_links):
        observe([f"{link.name}.{link.hello.replica_index}" for link in plan.links])
        return wait_for_retry_reason(policy, kind, position, plan, unfinished_links)

    monkeypatch.setattr(planner.StragglerPolicy, "wait_for_retry_reason", observe_plan)


def pause_in_each_attempt(monkeypatch, run):
    def pause_replica(names):
        if REPLICA in names:
            run.nodes[REPLICA].process.pause(0.7)

    run.world.network.timeout_seconds = 1000  # The bank sends heartbeats between its pauses.
    observe_plans(monkeypatch, pause_replica)


def test_bank_that_is_late_whenever_it_serves_stops_causing_aborts(monkeypatch):
    with start_run(straggler_policy="defer", checkpoint_interval=1000) as run:
        run.advance_by(5)
        pause_in_each_attempt(monkeypatch, run)
        run.run_for(20)
        assert len(run.list_aborts()) == 3
        run.nodes[REPLICA].process.pause(5)
        run.advance_by(5, 3)  # A longer pause is still deferred.


@each_remedy
@pytest.mark.parametrize("worker_name", [WORKER, "orchestrator/worker-0"])
def test_crash_loop_of_a_worker_is_not_attributed_to_a_bank(monkeypatch, remedy, worker_name):
    serving_names = set()
    with start_run(**REMEDIES[remedy]) as run:
        run.advance_by(3)
        observe_plans(monkeypatch, serving_names.update)
        with monkeypatch.context() as patch:
            extend_computation(patch, "step", 3)
            for _ in range(5):
                assert not run.run_for(2, lambda: BANK in run.get_awaited_names())
                abort_count = len(run.list_aborts())
                for connection in list(run.nodes[worker_name].process.connections):
                    if connection.peer.process.node.name == REPLICA:
                        connection.abort(is_silent=False)  # This bank detects the crash first.
                run.wait_until(lambda count=abort_count: len(run.list_aborts()) > count)
                run.stop_node(worker_name)
                run.run_for(0.3)
                run.restart_node(worker_name)
        run.advance_by(4)
        assert f"{BANK}.1" not in serving_names
        assert not has_deferred_rows(run)


def test_timeout_for_a_lost_message_returns_to_its_minimum(monkeypatch):
    pending_names = []

    def is_delivered(connection, name, payload):
        return name not in pending_names or not pending_names.pop()

    monkeypatch.setattr(progress_watchdog, "IDLE_DECAY_PER_COMMIT", 0.9, raising=False)
    intercept_messages(monkeypatch, is_delivered)
    with start_run(checkpoint_interval=1000) as run:
        run.advance_by(2)
        for _ in range(3):
            pending_names.append("Done")
            run.advance_by(10, 18)
        assert len(run.list_aborts()) == 3


def test_fast_steps_do_not_shorten_the_timeout_of_a_slow_validation(monkeypatch):
    run_attempt = ExecutorAttempt.run

    async def run_after_idle_time(attempt):
        await asyncio.sleep(20 * (attempt._command.kind == "validation"))
        await run_attempt(attempt)

    monkeypatch.setattr(progress_watchdog, "IDLE_DECAY_PER_COMMIT", 0.5, raising=False)
    monkeypatch.setattr(ExecutorAttempt, "run", run_after_idle_time)
    with start_run(validation_interval=6) as run:
        run.advance_by(13, 100)
        assert len(run.list_aborts()) == 1
