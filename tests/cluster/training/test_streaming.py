"""Private jobs on real processes, whose silos upload seconds ahead."""

import pytest

from duotrain.coordinator.planning.stream_planner import INITIAL_OPEN_COUNT
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ADAM = {"type": "adam", "lr": 0.01}
OBSERVED_NAME = "bank-000"
KILLED_NAMES = {10: "bank-001", 20: "helper/worker-0", 30: "orchestrator"}


def list_committed_ids(run):
    return [entry.record.attempt.hex() for entry in run.read_chain().entries]


def list_queued_ids(run, step):
    """Return the attempts that the bank has uploaded after step, once they fill the least buffer.

    A job that is not streamed sends Done for only one step beyond the committed one.
    """
    step_id = run.read_chain().get_steps()[step - 1].record.attempt.hex()
    ids = [event["attempt"] for event in run.control.find_events(node=OBSERVED_NAME, type="Done")]
    later_ids = ids[ids.index(step_id) + 1 :]
    return later_ids if len(later_ids) >= INITIAL_OPEN_COUNT else []


def test_kills_discard_the_queued_material(tmp_path):
    training = {"steps": 40, "checkpoint_interval": 5, "optimizer": ADAM}
    workspace = create_workspace(tmp_path, job={"model": {"silo": []}, "training": training})
    queued_ids = {}
    with start_run(workspace, has_separate_hosts=True, worker_count=2) as run:
        for step, name in KILLED_NAMES.items():
            run.advance_to(step)
            queued_ids[name] = run.wait_until(lambda s=step: list_queued_ids(run, s), "uploads")
            run.stop_nodes(name)
            run.start_nodes(name)
        run.finish_and_verify()
        dropped_ids = {
            item["attempt"] for item in run.read_events(OBSERVED_NAME, "dropped_attempt")
        }
        for name, ids in queued_ids.items():
            discarded_ids = set(ids).difference(list_committed_ids(run))
            assert set() < discarded_ids <= dropped_ids, name
