"""Training continues without a lost worker or link, and a returning worker rejoins.

The checker compares every record with the reference, and finds any reuse of a seed.
"""

import ast
from random import Random

import pytest

from duotrain.protocol import data_messages
from simulation.mutants import Mutant, apply_mutant
from simulation.network import Network
from simulation.scripted import ViolationError, start_run
from simulation.test_failover import (
    get_node_names,
    has_deferred_rows,
    intercept_messages,
    remove_delay_outliers,  # noqa: F401
)
from simulation.test_server_faults import block_link
from support.mutation import Edit

MAX_GAP_SECONDS = 1.5
PARTITION_SECONDS = 1.8
WORKER, SIBLING, PEER = "helper/worker-0", "helper/worker-1", "orchestrator/worker-1"
SHARDED = {"worker_count": 3, "has_small_limits": True}
DEPLOYMENTS = {
    "one host": SHARDED,
    "several hosts": SHARDED | {"has_several_hosts": True, "model": "fused", "has_clipping": True},
    "groups": {"worker_count": 3, "has_collector_groups": True, "replica_counts": (2, 1, 1)},
    "streamed": {"worker_count": 2, "model": "server-only", "has_several_hosts": True},
    "defer": {"worker_count": 2, "straggler_policy": "defer"},
}


@pytest.fixture(autouse=True)
def lengthen_round_trips(monkeypatch, remove_delay_outliers):  # noqa: F811
    """Steps then take about as long as the main job's, and a simulated second costs less."""
    monkeypatch.setattr(Network, "draw_latency", lambda self: self.random.uniform(0, 0.012))


def list_exclusions(run):
    """Return the excluded workers of each version."""
    lines = (line.partition(" membership: orchestrator ")[2] for line in run.world.trace)
    return [ast.literal_eval(line)["excluded"] for line in lines if line]


def isolate_nodes(run, names):
    for name in names:
        for other_name in sorted(run.nodes.keys() - names):
            block_link(run, name, other_name, PARTITION_SECONDS)


def lose_workers(run, names, fault):
    if fault == "partition":
        isolate_nodes(run, names)
    else:
        for name in names:
            run.stop_node(name)


def measure_longest_gap(run, step_count):
    longest_seconds = 0.0
    for _ in range(step_count):
        start_time = run.world.scheduler.now
        run.advance_by(1, 20)
        longest_seconds = max(longest_seconds, run.world.scheduler.now - start_time)
    return longest_seconds


def wait_for_every_worker(run):
    run.wait_until(lambda: list_exclusions(run)[-1] == [], 3)
    run.advance_by(5)


@pytest.mark.parametrize(
    ("deployment", "fault", "names"),
    [
        ("one host", "reset", [WORKER]),
        ("one host", "partition", ["orchestrator/worker-0", PEER]),
        ("several hosts", "partition", [WORKER, SIBLING]),
        ("groups", "reset", ["orchestrator/worker-0"]),
        ("streamed", "partition", [WORKER]),
        ("defer", "reset", [WORKER]),
        ("defer", "partition", [WORKER]),
    ],
)
def test_lost_workers_cost_one_short_gap_and_rejoin_without_an_abort(deployment, fault, names):
    with start_run(**DEPLOYMENTS[deployment]) as run:
        run.advance_by(6)
        lose_workers(run, names, fault)
        assert measure_longest_gap(run, 6) <= MAX_GAP_SECONDS
        assert list_exclusions(run) == [names]
        assert len(run.list_aborts()) <= 1 + (fault == "reset")
        for name in "orchestrator", "helper", "bank-000.0":
            assert (run.get_status(name).state, run.get_awaited_names(name)) == ("training", [])
        aborts = run.list_aborts()
        for name in names if fault == "reset" else ():
            run.restart_node(name)
        wait_for_every_worker(run)
        assert run.list_aborts() == aborts
        assert not has_deferred_rows(run)
        spare = run.nodes.get("bank-000.1", run.nodes["bank-000.0"])
        assert spare.monitor.committed_step >= run.step - 2


def test_returning_worker_gets_work():
    with start_run(**SHARDED) as run:
        run.advance_by(3)
        run.stop_node(WORKER)
        run.advance_by(3)
        run.restart_node(WORKER)
        wait_for_every_worker(run)
        points = set()
        run.world.on_point = lambda process, point: points.add((process.node.name, point))
        run.advance_by(2)
        assert (WORKER, f"send {data_messages.ResultShare.__name__}") in points


@pytest.mark.parametrize("other_name", [SIBLING, PEER])
def test_silent_link_between_workers_costs_one_of_its_ends(other_name):
    with start_run(**SHARDED) as run:
        run.advance_by(6)
        run.cut_link(WORKER, other_name)
        run.cut_link(WORKER, "orchestrator/worker-0")
        assert measure_longest_gap(run, 6) <= MAX_GAP_SECONDS
        assert list_exclusions(run)[-1] == [WORKER]


def test_bank_without_a_link_to_one_worker_continues_with_the_others():
    with start_run(**SHARDED) as run:
        run.advance_by(6)
        block_link(run, "bank-000.0", WORKER, 8.5)
        assert measure_longest_gap(run, 4) <= 6
        run.run_for(1.5)
        assert list_exclusions(run) == [[WORKER]]
        wait_for_every_worker(run)


@pytest.mark.parametrize("other_name", [SIBLING, PEER])
def test_excluded_worker_replaces_the_member_that_a_bank_cannot_reach(other_name):
    with start_run(worker_count=2) as run:
        run.advance_by(6)
        run.cut_link(WORKER, other_name, is_reset=True)
        run.advance_by(3)
        (excluded_name,) = list_exclusions(run)[-1]
        (member_name,) = {WORKER, other_name} - {excluded_name}
        server_name = member_name.partition("/")[0]
        lost_names = {name for name in run.nodes if name.startswith(f"{server_name}/worker")}
        if other_name == PEER:  # Only the excluded worker's server would have a worker left.
            server_name = excluded_name.partition("/")[0]
            lost_names = {member_name, f"{server_name}/worker-{1 - int(excluded_name[-1])}"}
        for name in sorted(lost_names - {excluded_name}):
            run.cut_link("bank-000.0", name)
        assert measure_longest_gap(run, 4) <= 7
        assert set(list_exclusions(run)[-1]) == lost_names - {excluded_name}


def test_link_that_resets_on_every_payload_causes_ever_fewer_aborts(monkeypatch):
    def is_delivered(connection, name, payload):
        if payload and get_node_names(connection) == (WORKER, "orchestrator/worker-0"):
            connection.abort(is_silent=False)
            return False
        return True

    with start_run(worker_count=2) as run:
        run.advance_by(3)
        intercept_messages(monkeypatch, is_delivered)
        run.run_for(5)
        assert 1 <= len(run.list_aborts()) <= 4
        run.advance_by(2, 1)


def test_pause_below_the_timeout_and_pause_of_every_worker_change_nothing():
    with start_run(worker_count=2) as run:
        run.advance_by(6)
        for names, seconds in ([WORKER], 0.5), ([WORKER, SIBLING], 2), (["orchestrator"], 2):
            for name in names:
                run.nodes[name].process.pause(seconds)
            run.run_for(seconds)
            run.advance_by(3)
        assert (list_exclusions(run), run.list_aborts()) == ([], [])


def test_short_stalls_of_every_process_remove_no_worker():
    with start_run(worker_count=2) as run:
        random = Random(0)
        for _ in range(40):
            for node in random.sample(list(run.nodes.values()), 2):
                node.process.pause(random.uniform(0.05, 0.3))
            run.run_for(0.3)
        assert run.step > 10
        assert (list_exclusions(run), run.list_aborts()) == ([], [])


def test_session_starts_and_run_ends_without_a_lost_worker():
    with start_run(worker_count=2, step_count=12) as run:
        run.advance_by(3)
        run.stop_node(WORKER)
        run.restart_node("orchestrator")
        run.advance_by(1, 2)
        run.wait_until(lambda: run.nodes["bank-000.0"].has_finished)
        assert run.step == 12


def test_one_returning_worker_ends_the_wait_for_its_server():
    with start_run(worker_count=2) as run:
        run.advance_by(3)
        lose_workers(run, [WORKER, SIBLING], "reset")
        run.run_for(2)
        run.restart_node(WORKER)
        run.advance_by(1, MAX_GAP_SECONDS)


_MEMBERSHIP = "coordinator.planning.membership:Membership"
MUTANT_EDITS = {
    "plan_with_every_worker": Edit(f"{_MEMBERSHIP}.choose_weights", "w in self.members", "True"),
    "never_add_a_worker": Edit(f"{_MEMBERSHIP}._add_members", "members.add(worker)", "pass"),
    "omit_the_cached_owners": Edit(
        "coordinator.worker_pool:WorkerPool.send_assignment",
        "if assignment.attempt.cache_id",
        "if 0",
    ),
}


@pytest.mark.parametrize("name", MUTANT_EDITS)
def test_mutant_is_detected(name):
    with (
        apply_mutant(Mutant("", [MUTANT_EDITS[name]])),
        pytest.raises((AssertionError, ViolationError), match=r"^(?!.*update the mutant)"),
    ):
        test_lost_workers_cost_one_short_gap_and_rejoin_without_an_abort(
            "one host", "reset", [WORKER]
        )


@pytest.mark.parametrize("policy", ["wait", "defer"])
def test_owner_that_collects_for_no_bank_finishes_its_parts(policy):
    """With more workers than banks, the last worker is on no bank's first route."""
    fields = SHARDED | {"worker_count": 4, "has_collector_groups": True, "model": "deep"}
    with start_run(**fields, straggler_policy=policy) as run:
        run.advance_by(12)
        assert run.list_aborts() == []
