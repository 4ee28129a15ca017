"""A server cannot change a continued run's model through the sealed optimizer state unnoticed."""

import hashlib
import sys

import pytest

from duotrain.launcher.verification import VerificationLauncher
from duotrain.model_file import CONTINUATION_FILE_NAME
from support.cluster_harness import create_workspace
from support.continuation_harness import JOBS, STOP_STEP, create_next_workspace, merge_jobs

pytestmark = pytest.mark.cluster

JOB = merge_jobs(JOBS["sgd"], {"data": {"validation_fraction": 0}})
ALTER_EXPORTED_STATE = """
    from duotrain.coordinator import attempt
    seal_slots = attempt.seal_slots
    def seal_altered_slots(slots, seed):
        slots[0, 0] += 2**20
        seal_slots(slots, seed)
    attempt.seal_slots = seal_altered_slots
"""
USE_FALSE_SEED = """
    from duotrain.ring.prg import Seed
    from duotrain.training.continued_runs.sealed_state import Seal
    Seal.find_unsealing_seed = lambda *arguments: Seed(bytes(32))
"""
WITHHOLD_SEED = """
    from duotrain.training.continued_runs.sealed_state import Seal
    Seal.find_unsealing_seed = lambda *arguments: None
"""


def create_command_prefix(helper_code="pass"):
    """Return a command that runs helper_code in the helper's coordinator before it starts."""
    code = (
        f"import runpy, sys\nif __name__ == '__main__' and sys.argv[1] == 'helper': {helper_code}\n"
        "runpy.run_module('duotrain', run_name='__main__')"
    )
    return sys.executable, "-c", code


def run_verification(workspace, helper_code="pass"):
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    return VerificationLauncher(*paths, create_command_prefix(helper_code)).run()


def list_failure_reasons(results):
    """The first bank that finds a wrong seed can end the run before the other has a result."""
    assert "passed" not in {result.state for result in results}
    return {result.reason.partition(";")[0] for result in results if result.state == "failed"}


def test_altered_export_of_the_optimizer_state_fails_every_bank(tmp_path):
    workspace = create_workspace(tmp_path, (400, 150), JOB)
    workspace.run_cluster(command_prefix=create_command_prefix(ALTER_EXPORTED_STATE))
    results = run_verification(workspace)
    assert [result.model_digest == result.replay_digest for result in results] == [True, True]
    expected_reason = f"in {CONTINUATION_FILE_NAME}, the optimizer state differs from the replay's"
    assert [(item.state, item.reason) for item in results] == [("failed", expected_reason)] * 2

    # Without its seed, the state is not verified. Without the file, the result does not name one.
    results = run_verification(workspace, WITHHOLD_SEED)
    assert list_failure_reasons(results) == {
        f"a server's seed does not match the seal of {CONTINUATION_FILE_NAME}"
    }
    (workspace.run_directory / "bank-000" / CONTINUATION_FILE_NAME).unlink()
    results = run_verification(workspace)
    outcomes = [(item.state, bool(item.continuation_file_hash)) for item in results]
    assert outcomes == [("passed", False), ("failed", True)]


def test_false_seed_in_training_and_verification_fails(tmp_path):
    """A lower gradient_scale clamps the false state to max_grad_norm, within the range checks."""
    job = merge_jobs(JOB, {"training": {"max_grad_norm": 0.5}, "precision": {"gradient_scale": 8}})
    first = create_workspace(tmp_path, (400, 150), job)
    first.run_cluster(stop_step=STOP_STEP)
    optimizer = {"type": "sgd", "lr": 0.002, "momentum": 0.9}
    changes = {"training": {"optimizer": optimizer}, "precision": {"gradient_scale": 1}}
    second = create_next_workspace(first, job, first.run_directory / "bank-000", changes)
    result = second.run_cluster(command_prefix=create_command_prefix(USE_FALSE_SEED))
    assert result["model_digest"] != second.compute_reference_digest()
    results = run_verification(second, USE_FALSE_SEED)
    assert list_failure_reasons(results) == {
        "a server's seed does not match the seal of model.warm_start"
    }
    warm_start = (first.run_directory / "bank-000" / CONTINUATION_FILE_NAME).read_bytes()
    assert results[0].warm_start_file_hash == hashlib.sha256(warm_start).hexdigest()
