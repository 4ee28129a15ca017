"""A model below the minimums that 0.3.0 lacked can be fetched without consent, but not trained."""

import pytest

from support.agent_harness import BETA, SERVERS, create_agent_consortium
from support.cluster_harness import run_cli

pytestmark = pytest.mark.cluster

OPTIMIZER = {"type": "adam", "lr": 0.001, "weight_decay": 1e-5}
JOB = {
    "model": {"silo": []},
    "training": {"steps": 1000, "batch_size": 100, "optimizer": OPTIMIZER},
}


@pytest.mark.timeout(600)
def test_empty_silo_fetches_a_model_below_the_later_minimums(tmp_path):
    """The consent of the first part stands in for a release that did not ask for it."""
    with create_agent_consortium(tmp_path) as agents:
        agents.start_agents()
        (run_id,) = agents.submit_job(JOB)
        for step in range(100, 1000, 100):  # Each wait has its own timeout.
            agents.wait_for_step(BETA, run_id, step)
        run = agents.wait_for_run(BETA, run_id, "finished")
        for name in SERVERS:
            agents.wait_for_run(name, run_id, "finished")
        files = agents.get_run_files(BETA, run_id)
        options = ["--job", files.job_path, "--consortium", files.consortium_path]
        options += ["--identity", agents.get_identity_directory(BETA)]
        options += ["--data", tmp_path / "all" / f"{BETA}.parquet", "--state-dir"]
        check = run_cli("check", "--offline", *options, run.state_dir)
        assert (check.returncode, "can fetch a released model" in check.stdout) == (0, True)
        for command in ["check", "--offline"], ["silo"]:
            result = run_cli(*command, *options, tmp_path / "new-run")
            assert result.returncode == 2
            assert "effective step" in result.stdout + result.stderr

        agents.stop_agent(BETA)
        agents.replace_disk(BETA)
        agents.write_policy(BETA, allow_gradient_sharing=False)
        agents.start_agents()
        agents.wait_for_run(BETA, run_id, "finished", lambda each: "lacks" in each.reason)
        agents.amend_run(run_id)
        agents.wait_for_run(
            BETA, run_id, "finished", lambda each: each.model_digest == run.model_digest
        )
        agents.wait_for_run("north", run_id, "finished", lambda each: not each.reason)

        # Replica 0 has the model, so the coordinators may end before replica 1 has connected.
        agents.start_agent(replica := f"{BETA}.1", "--replica", "1")
        agents.wait_for_run(replica, run_id, "finished", lambda each: "lacks" in each.reason)
        agents.amend_run(run_id)
        agents.wait_for_run(
            replica, run_id, "finished", lambda each: each.model_digest == run.model_digest
        )
        (rejected_id,) = agents.submit_job(JOB | {"seed": 2})
        assert "effective step" in agents.wait_for_run(BETA, rejected_id, "rejected").reason
