"""SIGKILL of either server while an emptied one copies its old records in the background."""

import shutil

import pytest

from duotrain.commit.persistence.database import read_database
from duotrain.commit.persistence.queries import select_uncopied_indexes
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.replication.backfill import BATCH_RECORD_COUNT
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

# With a validation after every 4 steps, the backfill has two batches, and both have payloads.
CHECKPOINT_STEP = BATCH_RECORD_COUNT * 7 // 8
JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {"steps": CHECKPOINT_STEP + 20, "checkpoint_interval": CHECKPOINT_STEP},
    "validation": {"interval": 4},
}


def list_backfill_points(is_emptied):
    operations = (
        ["send BackfillPayloadRequest", "receive BackfillRecords", "store backfill"]
        if is_emptied
        else ["send BackfillPayload", "send BackfillRecords"]
    )
    return {f"{timing} {operation}" for timing in ("before", "after") for operation in operations}


@pytest.mark.parametrize("killed_name", SERVER_NAMES)
@pytest.mark.parametrize("empty_name", SERVER_NAMES)
def test_kill_at_each_stage_of_a_backfill(tmp_path, empty_name, killed_name):
    points = list_backfill_points(is_emptied=killed_name == empty_name)
    with start_run(create_workspace(tmp_path, (300, 100), JOB)) as run:
        directory = run.get_state_directory(empty_name)
        run.advance_to(CHECKPOINT_STEP + 2)
        with run.take_offline(empty_name, f"{empty_name}/worker-0"):
            shutil.rmtree(directory)
            for point in points:
                run.control.add_kill(killed_name, point)
        run.advance_to(CHECKPOINT_STEP + 10)
        run.wait_until(
            lambda: not read_database(directory, select_uncopied_indexes), "end of the backfill"
        )
        (other_name,) = set(SERVER_NAMES) - {empty_name}
        with run.take_offline(other_name, f"{other_name}/worker-0"):
            shutil.rmtree(run.get_state_directory(other_name))  # Only the copy remains.
        run.finish_and_verify()
    assert {event["point"] for event in run.control.find_events(event="kill")} == points
