"""A step's weights are decided once, whatever is added to its release or lost after it."""

import re
import shutil
from unittest import mock

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.model_file import MODEL_FILE_NAME, read_result
from duotrain.protocol.messages import FailedCheck
from duotrain.runtime.failed_checks import FailedCheckFile, clear_failed_check
from support.cluster_harness import create_table, create_workspace, run_cli, write_silos
from support.fault_injection import runner
from support.release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    back_up_servers,
    create_private_run,
    expect_halt,
    interrupt_release,
    list_steps,
    release_model,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster

OTHER_NAME = "bank-000"
BEST_JOB = {
    "data": {"validation_fraction": 0.3},
    "training": {"optimizer": {"type": "sgd", "lr": 0.01}},
    "validation": {"interval": 4, "release_best": "loss"},
}
"""Its validation loss falls with every step."""


@pytest.fixture(autouse=True)
def keep_finished_nodes_down(monkeypatch):
    monkeypatch.setattr(runner, "FINISHED_RESTART_DELAY_SECONDS", float("inf"))


def release_without_bank(run):
    """Release the step of the [run] table, and return the result of OTHER_NAME."""
    run.nodes["orchestrator"].flags["absence-timeout"] = 1
    start_until_step(run, None, REFUSING_NAME)
    run.wait_until(lambda: read_result(run.get_state_directory(OTHER_NAME)), "the release")
    run.stop_nodes(*run.nodes)
    run.nodes["orchestrator"].flags["absence-timeout"] = 600
    return read_result(run.get_state_directory(OTHER_NAME))


def restore_servers_and_rewind(run, *options):
    """Restore any backup, and run the command that the halt message has for OTHER_NAME."""
    for name in SERVER_NAMES:
        shutil.rmtree(run.get_state_directory(name))
    if (backup_directory := run.control.directory / "backup").exists():
        shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)
    message = expect_halt(run, None, "orchestrator", REFUSING_NAME)
    command = re.search(r"`duotrain (rewind .*?)`", message)[1].split()
    for path in map(run.get_consortium_path, (*SERVER_NAMES, *run.silo_names)):
        run_cli(*command, *options, "--consortium", path).check_returncode()


def test_added_validation_keeps_the_model_of_a_job_with_silo_weights(tmp_path):
    workspace = create_workspace(tmp_path, (400, 200), BEST_JOB)
    assert workspace.run_reference(6)["best_step"] == 6
    with runner.create_run(workspace) as run:
        train_until_step(run, 6)
        run.set_run_table(release_step=6)
        first = release_without_bank(run)
        model_path = shutil.copy(run.get_state_directory(OTHER_NAME) / MODEL_FILE_NAME, tmp_path)
        assert first["best_step"] == 4
        assert release_model(run, None) == first
        assert list_steps(run, "validation") == [4, 6]
        directory = run.get_state_directory("orchestrator")
    options = "--data-dir", workspace.data_directory, "--run-dir", directory, "--model", model_path
    run_cli("verify", workspace.job_path, *options).check_returncode()


@pytest.mark.parametrize("is_validated", [False, True])
def test_rewound_release_repeats_its_choice_of_the_best_weights(tmp_path, is_validated):
    workspace = create_workspace(tmp_path, (400, 200), BEST_JOB | {"model": {"silo": []}})
    with runner.create_run(workspace) as run:
        run.control.set_release_minimums()
        run.nodes[REFUSING_NAME].flags |= {
            CONSENT_FLAG: None,
            "allow-intermediate-validation": True,
        }
        train_until_step(run, 6)
        back_up_servers(run)
        run.set_run_table(release_step=6)
        first = release_model(run, None) if is_validated else release_without_bank(run)
        assert first["best_step"] == (6 if is_validated else 4)
        restore_servers_and_rewind(run)
        spare_directory = tmp_path / "spares"
        for name in run.silo_names:
            shutil.move(run.get_state_directory(name), spare_directory / name)
        assert "connect a replica that has it" in expect_halt(run, None, "orchestrator")
        for name in run.silo_names:
            shutil.rmtree(run.get_state_directory(name), ignore_errors=True)
            shutil.move(spare_directory / name, run.get_state_directory(name))
        assert release_model(run, None) == first


@pytest.mark.parametrize("has_changed_data", [False, True])
def test_lost_final_validation_is_retrained_with_the_same_data(tmp_path, has_changed_data):
    with create_private_run(tmp_path, steps=4) as run:
        interrupt_release(run, None)
        run.nodes["orchestrator"].is_supervised = True
        restore_servers_and_rewind(run)
        if not has_changed_data:
            assert release_model(run, None) == run.workspace.run_reference()
            return
        write_silos(run.workspace.data_directory, create_table(300, seed=1), (200, 100))
        assert "a second model" in expect_halt(run, None, "orchestrator")
        assert list_steps(run, "setup") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the deferred plans are lost")
def test_lost_final_validation_is_retrained_without_consent_under_defer(tmp_path):
    training = {"steps": 4, "straggler_policy": "defer", "min_contributing_silos": 2}
    with create_private_run(tmp_path, **training) as run:
        interrupt_release(run, None)
        restore_servers_and_rewind(run)
        start_until_step(run, None)
        for node in run.nodes.values():
            node.is_supervised = False
        run.wait_until(lambda: run.nodes["orchestrator"].process.poll() is not None, "its exit")
        assert list_steps(run, "export") == [4]


def test_stated_rewind_does_not_wait_for_a_departed_bank(tmp_path):
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        train_until_step(run, 4)
        restore_servers_and_rewind(run, "--lost-release", "0")
        train_until_step(run, 6)
        run.set_run_table(release_step=6)
        digest = release_without_bank(run)["model_digest"]
        assert digest == run.workspace.compute_reference_digest(6)


def test_early_stopping_before_the_release_step_releases_the_model(tmp_path):
    stopping = {"interval": 2, "early_stopping": {"patience": 1, "min_delta": 10.0}}
    job = {"model": {"silo": []}, "data": {"validation_fraction": 0.3}, "validation": stopping}
    with runner.create_run(create_workspace(tmp_path, (400, 200), job)) as run:
        run.control.set_release_minimums()
        run.nodes[REFUSING_NAME].flags |= {
            CONSENT_FLAG: None,
            "allow-intermediate-validation": True,
        }
        run.set_run_table(release_step=9)
        assert release_model(run, None) == run.workspace.run_reference(4)


def test_validation_that_is_added_after_a_cleared_check_keeps_the_model(tmp_path):
    workspace = create_workspace(tmp_path, (400, 200), BEST_JOB)
    with runner.create_run(workspace) as run:
        train_until_step(run, 6)
        index = run.read_chain("helper").entries[-1].record.index + 1
        for name in *SERVER_NAMES, OTHER_NAME:
            file = FailedCheckFile(run.get_state_directory(name), mock.Mock(party_name=name))
            file.record_failure(FailedCheck(index, "injected failure"), OTHER_NAME)
        run.set_run_table(release_step=6)
        first = release_model(run, None)
        assert (first["best_step"], list_steps(run, "validation")) == (4, [4])
        for name in run.nodes:
            clear_failed_check(run.get_state_directory(name))
        assert release_model(run, None) == first
        assert list_steps(run, "validation") == [4, 6]
