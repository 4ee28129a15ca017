"""A checkpoint runs beside the next step, and silos verify it without downloading it."""

import pytest

from duotrain.commit.persistence.database import read_chain
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

INTERVAL = 4


def create_job(interval=INTERVAL):
    return {"training": {"steps": 12, "checkpoint_interval": interval}}


@pytest.mark.parametrize("killed_name", [None, "orchestrator", "helper", "bank-001"])
def test_next_step_is_computed_but_not_stored_before_the_checkpoint(tmp_path, killed_name):
    with start_run(create_workspace(tmp_path, (300, 100), create_job())) as run:
        run.control.checkpoint_hold_path.touch()
        run.control.set_step_limit(None)

        def has_computed_next_step():
            """The larger silo takes part in the setup and in each step, but not in checkpoints."""
            return len(run.control.find_events(node="bank-000", type="Done")) == INTERVAL + 2

        run.wait_until(has_computed_next_step, f"rows of step {INTERVAL + 1}")
        assert run.read_chain().entries[-1].record.kind == "step"
        assert not run.control.find_events(event="apply", step=INTERVAL + 1)
        with run.take_offline(*filter(None, [killed_name])):
            run.control.checkpoint_hold_path.unlink()
        run.finish_and_verify()


def test_servers_prune_before_the_next_step_commits(tmp_path):
    with start_run(create_workspace(tmp_path, (300, 100), create_job())) as run:
        run.advance_to(INTERVAL)
        for directory in map(run.get_state_directory, ("orchestrator", "helper")):
            run.wait_until(lambda: read_chain(directory).prune_index, "pruning")  # noqa: B023


def test_checkpoint_after_every_step_is_verified_and_prunes(tmp_path):
    with start_run(create_workspace(tmp_path, (300, 100), create_job(interval=1))) as run:
        run.finish_and_verify()
    for name in ("orchestrator", "helper"):
        assert read_chain(run.get_state_directory(name)).prune_index > 0


def test_wrong_checkpoint_halts_the_silos_and_prunes_nothing(tmp_path):
    workspace = create_workspace(tmp_path, (300, 100), create_job())
    with start_run(workspace, planted_bug="upload_wrong_checkpoint") as run:
        run.control.set_step_limit(None)
        for message in run.expect_failures(*run.silo_names):
            assert f"differs from the checkpoint of step {INTERVAL}" in message
        for name in ("orchestrator", "helper"):
            assert read_chain(run.get_state_directory(name)).prune_index == 0
