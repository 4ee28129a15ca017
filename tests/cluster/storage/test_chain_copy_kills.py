"""SIGKILL of either server while an emptied one copies the chain."""

import shutil

import pytest

from duotrain.commit.record import SERVER_NAMES
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

CHECKPOINT_STEP = 80
JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {"steps": CHECKPOINT_STEP + 20, "checkpoint_interval": CHECKPOINT_STEP},
    "validation": {"interval": 4},
}


def list_copy_points(is_emptied):
    operations = (
        ["send ChainPayloadRequest", "receive ChainRecords", "send ChainSynchronized"]
        if is_emptied
        else ["send ChainPayload", "send ChainRecords"]
    )
    return {f"{timing} {operation}" for timing in ("before", "after") for operation in operations}


@pytest.mark.parametrize("killed_name", SERVER_NAMES)
@pytest.mark.parametrize("empty_name", SERVER_NAMES)
def test_kill_at_each_stage_of_a_copy(tmp_path, empty_name, killed_name):
    points = list_copy_points(is_emptied=killed_name == empty_name)
    with start_run(create_workspace(tmp_path, (300, 100), JOB)) as run:
        directory = run.get_state_directory(empty_name)
        run.advance_to(CHECKPOINT_STEP + 2)
        with run.take_offline(empty_name, f"{empty_name}/worker-0"):
            shutil.rmtree(directory)
            for point in points:
                run.control.add_kill(killed_name, point)
        run.advance_to(CHECKPOINT_STEP + 10)
        (other_name,) = set(SERVER_NAMES) - {empty_name}
        with run.take_offline(other_name, f"{other_name}/worker-0"):
            shutil.rmtree(run.get_state_directory(other_name))  # Only the copy remains.
        run.finish_and_verify()
    assert {event["point"] for event in run.control.find_events(event="kill")} == points
