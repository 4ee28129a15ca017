"""SIGKILL of either server while an empty one copies payloads over several connections."""

import shutil

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.record import SERVER_NAMES
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

# Nothing is pruned, so the copy outlasts the handshakes of the additional connections.
COPIED_STEP_COUNT = 300
JOB = {"training": {"steps": COPIED_STEP_COUNT + 10, "checkpoint_interval": 1000}}


def list_copy_points(empty_name, killed_name):
    request_verb, reply_verb = (
        ("send", "receive") if killed_name == empty_name else ("receive", "send")
    )
    operations = [
        f"{'send' if killed_name == 'orchestrator' else 'receive'} CopyHello",
        f"{request_verb} ChainPayloadRequest",
        f"{reply_verb} ChainPayload",
        "send ChainSynchronized",
    ]
    return {f"{timing} {operation}" for timing in ("before", "after") for operation in operations}


@pytest.mark.parametrize("killed_name", SERVER_NAMES)
@pytest.mark.parametrize("empty_name", SERVER_NAMES)
def test_kill_at_each_message_of_a_copy(tmp_path, empty_name, killed_name):
    points = list_copy_points(empty_name, killed_name)
    with start_run(create_workspace(tmp_path, (300, 100), JOB)) as run:
        run.advance_to(COPIED_STEP_COUNT)
        with run.take_offline(empty_name, f"{empty_name}/worker-0"):
            shutil.rmtree(run.get_state_directory(empty_name))
            for point in points:
                run.control.add_kill(killed_name, point)
        run.advance_to(COPIED_STEP_COUNT + 1)
        directory = run.get_state_directory(empty_name)
        assert len(list(directory.glob("payloads/[!s]*"))) > COPIED_STEP_COUNT
        assert audit_directories([directory]).findings == []
        run.finish_and_verify()
    assert {event["point"] for event in run.control.find_events(event="kill")} == points
