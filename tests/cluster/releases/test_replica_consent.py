"""A spare replica is started without the consent that its bank's other replica gives."""

import pytest

from support.release_harness import CONSENT_FLAG, REFUSING_NAME, create_private_run

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("minimums", [{"row_count": 400}, {"class_row_count": 50}], ids=str)
def test_replica_that_has_exited_without_consent_halts_no_release(tmp_path, minimums):
    with create_private_run(tmp_path, steps=30) as run:
        run.control.set_release_minimums(**minimums)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        run.nodes["orchestrator"].flags["rejoin-timeout"] = 1
        run.control.set_step_limit(3)
        run.start_nodes(*run.nodes)
        run.advance_to(3)
        replica_name = run.start_copy(REFUSING_NAME, replica=1, **{CONSENT_FLAG: None})
        assert "below the minimum" in run.wait_for_failure(replica_name)
        assert run.finish()["model_digest"] == run.workspace.compute_reference_digest()
