"""The agents' directories of 0c1e8b0 keep their runs, which verify and resume."""

import pytest

from cluster.compatibility.archives import extract_archive
from duotrain import api
from duotrain.net.identities.identity import rotate_certificate
from support.agent_harness import ALPHA, BETA, create_agent_consortium


@pytest.mark.cluster
def test_stored_agents_verify_a_finished_run_and_resume_another(tmp_path):
    with create_agent_consortium(tmp_path) as agents:
        extract_archive("0c1e8b0/agents", tmp_path)
        for directory in (tmp_path / "identities").iterdir():
            rotate_certificate(directory)
        agents.write_consortium([ALPHA, BETA])
        finished, interrupted = api.list_runs(agents.get_state_directory(ALPHA))
        digest = agents.compute_reference_digest(agents.get_run_files(ALPHA, finished.id).job_path)
        assert finished.model_digest == digest
        agents.start_agents()
        verification_id = api.submit_verification(
            finished.id,
            agents.get_identity_directory(ALPHA),
            consortium_path=agents.consortium_path,
        )
        for run_id in verification_id, finished.id:
            assert agents.wait_for_run(BETA, run_id, "finished").model_digest == digest
        step = interrupted.committed_step + 10
        agents.wait_for_run(BETA, interrupted.id, "training", lambda run: run.committed_step > step)
