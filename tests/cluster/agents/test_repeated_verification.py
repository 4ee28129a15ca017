"""An agent's verification run of a bank that has stored a `failed`."""

from pathlib import Path

import pytest

from duotrain.model_file import MODEL_FILE_NAME, read_model, save_model
from duotrain.verification.result import is_repetition_requested, read_result
from support.agent_harness import ALPHA, BETA, create_agent_consortium
from support.cluster_harness import run_cli

pytestmark = pytest.mark.cluster


def test_stored_failure_stands_until_an_agents_replay_passes(tmp_path):
    with create_agent_consortium(tmp_path) as agents:
        agents.start_agents()
        (run_id,) = agents.submit_job()
        directory = Path(agents.wait_for_run(BETA, run_id, "finished").state_dir)
        identity = "--identity", agents.get_identity_directory(ALPHA)

        def verify_run(expected_state):
            output = run_cli("submit", "--verify", run_id, *identity, cwd=tmp_path).stdout
            for name in "north", "south", ALPHA, BETA:
                agents.wait_for_run(name, output.strip(), expected_state)
            return read_result(directory).state

        content, model = (path := directory / MODEL_FILE_NAME).read_bytes(), read_model(path)
        model.statistics.mean[1] += 1
        save_model(path, model)
        assert verify_run("failed") == "failed"
        path.write_bytes(content[:-8])  # The silo starts, and refuses before its replay.
        assert verify_run("failed") == "failed"
        assert is_repetition_requested(directory)
        path.write_bytes(content)
        assert verify_run("finished") == "passed"
