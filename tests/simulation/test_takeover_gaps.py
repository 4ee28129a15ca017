"""The simulated time of a takeover, and the stalls that must cause none."""

import pytest

from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.test_failover import remove_delay_outliers  # noqa: F401
from simulation.test_standbys import begin_training, each_server, get_other_name


def list_events(run, text):
    return [line for line in run.world.trace if text in line]


@each_server
@pytest.mark.parametrize(("fault", "max_gap_seconds"), [("isolation", 1.3), ("kill", 0.4)])
def test_workers_on_the_coordinators_machine_add_no_wait(name, fault, max_gap_seconds):
    with start_run(worker_count=3) as run:
        begin_training(run)
        for lost_name in name, f"{name}/worker-0":
            run.lose_node(lost_name, fault)
        assert run.measure_gap() < max_gap_seconds
        events = list_events(run, " membership: ")  # The old session may have one too.
        assert {event.partition("'excluded': ")[2] for event in events} == {
            f"['{name}/worker-0']}}"
        }


@each_server
@pytest.mark.parametrize("fault", ["isolation", "kill"])
def test_silent_worker_of_the_other_server_gets_the_timeout_of_the_logs_steps(name, fault):
    with start_run(worker_count=2) as run:
        begin_training(run)
        run.lose_node(name, fault)
        run.lose_node(f"{get_other_name(name)}/worker-1", "isolation")
        assert run.measure_gap() < 1.8


@each_server
def test_worker_that_reaches_the_new_coordinator_late_stays_a_member(name):
    with start_run(worker_count=3) as run:
        begin_training(run)
        link = run.nodes[f"{name}/worker-1"], run.nodes[f"{name}.1"]
        run.world.network.blocked_until[link] = run.world.scheduler.now + 0.4
        run.lose_node(name, "kill")
        run.advance_by(3)
        assert not list_events(run, " membership: ")


@each_server
def test_short_stalls_raise_the_timeout_above_longer_ones(name):
    with start_run() as run:
        begin_training(run)
        for pause_seconds in 0.4, 0.9, 1.4:
            run.nodes[name].process.pause(pause_seconds)
            run.advance_by(3)
        assert not list_events(run, "lose_replica")
        assert run.get_active_names() == sorted(SERVER_NAMES)


@each_server
def test_new_run_without_its_standby_waits_for_every_worker(name):
    with start_run(worker_count=3) as run:
        for lost_name in f"{name}.1", "helper/worker-1":
            run.lose_node(lost_name, "kill")
        run.run_for(8)
        run.restart_node("helper/worker-1")
        run.advance_by(3)
        assert not list_events(run, " membership: ")


@each_server
def test_earlier_takeover_does_not_shorten_the_wait_for_a_restarted_servers_workers(name):
    with start_run(worker_count=3) as run:
        begin_training(run)
        run.lose_node(name, "kill")
        run.advance_by(5)
        other_name = get_other_name(name)
        end_faults = {n: run.lose_node(n, "kill") for n in run.nodes if n.startswith(other_name)}
        run.run_for(1)
        run.world.trace.clear()  # The old session may have excluded a killed worker.
        start_late_worker = end_faults.pop(f"{other_name}/worker-1")
        for end_fault in end_faults.values():
            end_fault()
        run.run_for(0.35)
        start_late_worker()
        run.advance_by(3)
        assert not list_events(run, " membership: ")
