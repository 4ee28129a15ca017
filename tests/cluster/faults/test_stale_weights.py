"""No step commits unless each participant used the weights of its committed parent."""

import pytest

from support.cluster_harness import create_workspace
from support.fault_injection.planted_bugs import AFFECTED_STEP
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("batch_size", [1, 32], ids=["sole-participant", "equally-outdated"])
def test_step_on_stale_weights_is_retried(tmp_path, batch_size):
    job = {"training": {"steps": 6, "batch_size": batch_size}}
    workspace = create_workspace(tmp_path, (300, 100), job)
    with start_run(workspace, planted_bug="run_ahead_on_stale_weights") as run:
        run.advance_to(AFFECTED_STEP - 1)
        run.wait_until(
            lambda: run.control.find_events(event="run_ahead", step=AFFECTED_STEP), "early start"
        )
        assert run.finish() == workspace.run_reference()
        reasons = [event["reason"] for event in run.read_events("orchestrator", "abort")]
        assert any("RuntimeError" in reason for reason in reasons)
