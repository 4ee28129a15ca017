"""A silo that first presents its approval of a rewind after a server has lost its disk."""

import os
import shutil

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.model_file import read_result
from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace
from support.fault_injection import runner
from support.release_harness import (
    back_up_servers,
    create_private_run,
    expect_halt,
    release_after_hidden_rollback,
    rewind_run,
    train_until_step,
)

pytestmark = pytest.mark.cluster


def replace_directory(directory, backup_directory):
    shutil.rmtree(directory)
    backup_directory.rename(directory)


def test_approval_covers_the_first_loss_and_not_a_second(tmp_path):
    with runner.create_run(create_workspace(tmp_path, (200, 100), {})) as run:
        names = "orchestrator", "helper", run.silo_names[0]
        orchestrator_directory, helper_directory, silo_directory = map(
            run.get_state_directory, names
        )
        train_until_step(run, 2)
        back_up_servers(run)
        train_until_step(run, 6)
        rewind_run(run)
        shutil.copytree(silo_directory, tmp_path / "late-silo")
        train_until_step(run, 4)
        shutil.copytree(orchestrator_directory, tmp_path / "orchestrator-backup")

        shutil.rmtree(helper_directory)
        replace_directory(silo_directory, tmp_path / "late-silo")
        train_until_step(run, 8)

        shutil.rmtree(helper_directory)
        replace_directory(orchestrator_directory, tmp_path / "orchestrator-backup")
        assert "The servers lack record" in expect_halt(run, None, "helper")


def test_silo_reports_no_abandoned_step_after_the_approval(tmp_path):
    with runner.create_run(create_workspace(tmp_path, (200, 100), {})) as run:
        name = run.silo_names[0]

        def read_silo_status():
            return read_node_status(run.get_state_directory(name))

        train_until_step(run, 2)
        back_up_servers(run)
        run.start_nodes(*run.nodes)
        run.advance_to(6)
        run.wait_until(lambda: read_silo_status().committed_step == 6, "status of step 6")
        run.stop_nodes(*run.nodes)
        rewind_run(run)
        process_id = read_silo_status().process_id
        run.start_nodes(name)
        run.wait_until(lambda: read_silo_status().process_id != process_id, "new status")
        assert read_silo_status().committed_step == 0


def test_bank_that_connects_after_a_halt_gets_its_reason(tmp_path, monkeypatch):
    with runner.create_run(create_workspace(tmp_path, (200, 100), {})) as run:
        early_name, late_name = run.silo_names
        train_until_step(run, 2)
        back_up_servers(run)
        train_until_step(run, 6)
        for name in SERVER_NAMES:
            replace_directory(
                run.get_state_directory(name), run.control.directory / "backup" / name
            )
        run.nodes["orchestrator"].flags["linger"] = 3600  # A loaded machine starts a bank slowly.
        script = "import duotrain.coordinator.silo_admission as m; m.HALT_TIMEOUT_SECONDS = 3600"
        (tmp_path / "sitecustomize.py").write_text(script)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        run.start_nodes(*(name for name in run.nodes if name != late_name))
        for node in run.nodes.values():
            node.is_supervised = False
        assert "The servers lack record" in run.wait_for_failure(early_name)
        run.start_nodes(late_name)
        for line in run.expect_failures(late_name, "orchestrator"):
            assert "The servers lack record" in line


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no present node knows of the loss")
def test_release_without_a_bank_gives_no_rolled_back_model(tmp_path):
    with create_private_run(tmp_path, steps=6) as run:
        newest_result = release_after_hidden_rollback(run)
        assert read_result(run.get_state_directory("bank-000"))["steps"] == newest_result["steps"]
