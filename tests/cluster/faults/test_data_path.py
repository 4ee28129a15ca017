"""Faults in the sharded, pipelined data path: cached shards, sibling links and early sums."""

import signal

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import MAX_UNGROUPED_SILO_COUNT
from support.cluster_harness import DIVIDED_LAYERS, create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (200, 150, 150)
each_policy = pytest.mark.parametrize("policy", ["wait", "defer"])


def create_divided_workspace(directory, policy="wait"):
    training = {
        "steps": 16,
        "optimizer": {"type": "adam", "lr": 0.001},
        "max_grad_norm": 0.1,
        "straggler_policy": policy,
        "min_contributing_silos": 1,
    }
    return create_workspace(directory, ROW_COUNTS, {"model": DIVIDED_LAYERS, "training": training})


def wait_for_early_start(run, held_step):
    """Return the attempt of held_step, once every silo runs the next step on its sum."""

    def find_events():
        events = run.control.find_events(event="run_ahead", step=held_step)
        return events if {event["node"] for event in events} == set(run.silo_names) else None

    return run.wait_until(find_events, f"early start after step {held_step}")[-1]["attempt"]


@each_policy
def test_each_worker_dies_while_it_holds_a_shard(tmp_path, policy):
    """The job clips, which a silo measures under "wait" and the servers under "defer"."""
    workspace = create_divided_workspace(tmp_path, policy)
    with start_run(workspace, worker_count=2, has_fixed_members=True) as run:
        assert len(SplitModel(run.job, 2).shards) == 2
        for index, name in enumerate(name for name in run.nodes if "/" in name):
            run.advance_to(3 * index + 2)
            run.signal_node(name, signal.SIGKILL)
        run.finish_and_verify()
    assert len(run.read_events("orchestrator", "abort")) >= 4


@each_policy
def test_workers_on_separate_hosts_die_while_shards_move(tmp_path, policy):
    """Separate hosts also enable the narrow upload."""
    options = {"has_separate_hosts": True, "planted_bug": "rotate_worker_weights"}
    with start_run(create_divided_workspace(tmp_path, policy), worker_count=3, **options) as run:
        for step, name in (4, "orchestrator/worker-0"), (9, "helper/worker-1"):
            run.advance_to(step)
            run.signal_node(name, signal.SIGKILL)
        run.finish_and_verify()
    workers_by_silo = {(e["silo_index"], e["node"]) for e in run.control.find_events(event="rows")}
    assert len(workers_by_silo) > 2 * len(ROW_COUNTS)


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_lost_link_between_sibling_workers(tmp_path, server_name):
    """The heartbeat timeout ends the link. With a spare worker, training would not wait for it."""
    options = {"worker_count": 2, "has_proxy": True, "has_fixed_members": True}
    with start_run(create_divided_workspace(tmp_path), **options) as run:
        target = getattr(run.consortium, server_name).workers[0]
        run.advance_to(3)
        run.proxy.block_direction(server_name, server_name, target)
        run.control.set_step_limit(None)
        run.wait_until(
            lambda: run.control.find_events(event="timeout", node=f"{server_name}/worker-0"),
            "heartbeat timeout",
        )
        # Steps 4 and 5 may have been computed before the partition.
        assert not run.control.find_events(event="report", step=6)
        run.proxy.heal_partitions()
        run.finish_and_verify()


@pytest.mark.parametrize("name", [*SERVER_NAMES, "helper/worker-1", "bank-001", "all"])
def test_kill_between_an_early_release_and_its_commit(tmp_path, name):
    with start_run(create_divided_workspace(tmp_path), worker_count=2) as run:
        run.advance_to(4)
        attempt = wait_for_early_start(run, 5)
        assert not run.control.find_events(event="apply", step=5)
        assert not run.control.find_events(event="report", step=5)
        with run.take_offline(*(run.nodes if name == "all" else [name])):
            pass
        run.finish_and_verify()
    if name in ("orchestrator", "all"):
        assert run.read_chain().get_steps()[4].record.attempt.hex() != attempt


@pytest.mark.parametrize(
    ("node_name", "point"),
    [
        ("bank-001", ""),
        ("bank-001", "after send PayloadRequest"),
        ("bank-001", "after receive ReleasedHalf"),
        ("helper", "before send ReleasedHalf"),
    ],
)
def test_silo_requests_the_payload_of_a_sum_that_it_missed(tmp_path, node_name, point):
    """The silo restarts after the workers have sent the sum, and before its commit."""
    job = {"training": {"steps": 12}}
    with start_run(create_workspace(tmp_path, (300, 100), job)) as run:
        run.advance_to(3)
        wait_for_early_start(run, 4)
        with run.take_offline("bank-001"):
            run.control.add_kill(node_name, point)
        run.wait_until(lambda: run.get_reported_step("bank-001") == 3, "catch-up")
        run.control.set_step_limit(4)
        run.wait_until(lambda: run.get_reported_step("bank-001") == 4, "step 4")
        assert run.control.find_events(node="bank-001", type="PayloadRequest", index=4)
        run.finish_and_verify()
    assert len(run.control.find_events(event="kill")) == bool(point)


def test_no_silo_applies_a_sum_that_differs_from_the_committed_payload(tmp_path):
    workspace = create_workspace(tmp_path, (300,))
    with start_run(workspace, planted_bug="send_wrong_sum") as run:
        for node in run.nodes.values():
            node.is_supervised = False
        run.control.set_step_limit(None)
        run.wait_for_output("bank-000", "the released payload does not match record 3")
    assert not run.control.find_events(event="apply", step=3)


def test_attempt_that_is_closed_only_at_a_silo_is_retried(tmp_path):
    with start_run(create_workspace(tmp_path), planted_bug="close_running_attempt") as run:
        run.finish_and_verify()
    assert any("closed" in event["reason"] for event in run.read_events("orchestrator", "abort"))


@pytest.mark.parametrize("planted_bug", ["", "release_seeds_under_defer"])
def test_no_silo_gets_a_seed_before_the_plan_is_final_under_defer(tmp_path, planted_bug):
    workspace = create_divided_workspace(tmp_path, "defer")
    with start_run(workspace, worker_count=2, planted_bug=planted_bug) as run:
        run.finish_and_verify(checks_history=False)
    promises = {violation[:2] for violation in run.find_violations()}
    assert promises == ({"P3"} if planted_bug else set())


@each_policy
def test_collector_groups_survive_the_loss_of_a_collector(tmp_path, policy):
    """Worker 0 owns every sum, so worker 1 reaches these points only as a collector."""
    row_counts = [20] * (MAX_UNGROUPED_SILO_COUNT + 1)
    training = {"steps": 12, "batch_size": 66, "max_grad_norm": 0.1, "straggler_policy": policy}
    workspace = create_workspace(tmp_path, row_counts, {"training": training})
    with start_run(workspace, worker_count=2, has_fixed_members=True) as run:
        run.advance_to(4)
        run.control.add_kill("helper/worker-1", "before receive ReleasedPart")
        run.control.add_kill("helper/worker-1", "after send PartialSum silo")
        run.finish_and_verify()
    assert len(run.control.find_events(event="kill")) == 2
