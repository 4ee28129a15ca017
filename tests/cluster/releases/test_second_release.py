"""A run without every bank's consent releases one trained model, also after a rewind."""

import contextlib
import shutil
import time

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.model_file import (
    MODEL_FILE_NAME,
    RESULT_FILE_NAME,
    compute_model_digest,
    read_model,
    read_result,
)
from duotrain.monitoring.status_files import read_node_status
from duotrain.silo.state_files.release_store import RELEASE_FILE_NAME
from support.fault_injection import runner
from support.release_harness import (
    CONSENT_FLAG,
    DEFER_SETTINGS,
    REFUSING_NAME,
    REFUSING_NODES,
    back_up_servers,
    create_private_run,
    expect_halt,
    interrupt_release,
    list_steps,
    release_after_hidden_rollback,
    release_and_rewind,
    release_model,
    rewind_run,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster


@pytest.fixture(autouse=True)
def keep_finished_nodes_down(monkeypatch):
    monkeypatch.setattr(runner, "FINISHED_RESTART_DELAY_SECONDS", float("inf"))


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_rewind_allows_only_the_same_model(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug) as run:
        result = release_and_rewind(run)
        for directory in map(run.get_state_directory, run.silo_names):
            for name in (MODEL_FILE_NAME, RESULT_FILE_NAME):
                (directory / name).unlink()
        for stop_step in (5, None):
            assert "end the run with --steps 6" in expect_halt(run, stop_step, node_name)
            assert list_steps(run, "export") == list_steps(run, "validation") == []
        assert max(list_steps(run, "step")) <= 6
        assert release_model(run, 6) == result


@pytest.mark.parametrize("bug", ["", "ignore_consent_at_servers"])
@pytest.mark.parametrize("policy", ["defer", "wait"])
def test_retraining_that_could_differ_needs_every_consent(tmp_path, policy, bug):
    """Under `defer` the plans may change, and after an all-zero rewind another bank's data."""
    with create_private_run(
        tmp_path, bug, straggler_policy=policy, min_contributing_silos=2
    ) as run:
        if policy == "defer":
            release_and_rewind(run)
        else:
            release_model(run, 6)
            rewind_run(run)
        # The servers see that the data is the same, so they ask for the table's statement.
        remedy = "keep that model" if bug or policy == "defer" else "with --lost-release N"
        assert remedy in expect_halt(run, 6, REFUSING_NAME if bug else "orchestrator")
        assert list_steps(run, "step") == ([1, 2] if policy == "defer" else [])
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        assert release_model(run, 5)["steps"] == 5


@pytest.mark.parametrize(
    ("bug", "node_name"), [("", "orchestrator"), ("ignore_consent_at_servers", REFUSING_NAME)]
)
def test_rewind_past_the_validation_of_an_interrupted_release(tmp_path, bug, node_name):
    """A bank that chooses its validation rows has the weights of step 4 from the metrics."""
    with create_private_run(tmp_path, bug) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        interrupt_release(run, 4)
        assert (list_steps(run, "validation"), list_steps(run, "export")) == ([4], [])
        rewind_run(run)
        assert "end the run with --steps 4" in expect_halt(run, 6, node_name)
        assert max(list_steps(run, "step")) <= 4
        assert release_model(run, 4) == run.workspace.run_reference(4)


def test_consent_may_be_withdrawn_after_steps_followed_an_interrupted_release(tmp_path):
    with create_private_run(tmp_path) as run:
        interrupt_release(run, 2)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        train_until_step(run, 6)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert release_model(run, 8) == run.workspace.run_reference(8)


def test_restored_silo_forgets_an_interrupted_release_that_steps_have_followed(tmp_path):
    with create_private_run(tmp_path, checkpoint_interval=4) as run:
        interrupt_release(run, 2)
        directory = run.get_state_directory(REFUSING_NAME)
        shutil.copytree(directory, tmp_path / "silo-backup")
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        train_until_step(run, 10)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "silo-backup", directory)
        assert release_model(run, 12) == run.workspace.run_reference(12)


@contextlib.contextmanager
def rewind_deferring_run(directory, validated_step, bug="", **training):
    """Interrupt the release of validated_step, and rewind to step 2."""
    with create_private_run(directory, bug, **DEFER_SETTINGS, **training) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        interrupt_release(run, validated_step)
        rewind_run(run)
        yield run


def restore_newer_backup_after_validation(run, newer_step):
    """Rewind from newer_step to step 2, validate a new step 3, and restore the first chain."""
    backup_directory = run.control.directory / "backup"
    for step, suffix in (2, ".older"), (newer_step, ".newer"):
        train_until_step(run, step)
        back_up_servers(run)
        backup_directory.rename(backup_directory.with_suffix(suffix))
    backup_directory.with_suffix(".older").rename(backup_directory)
    rewind_run(run)
    run.set_run_table(release_step=3, lost_release_step=0)
    interrupt_release(run, 3)
    run.set_run_table(release_step=None)
    shutil.rmtree(backup_directory)
    backup_directory.with_suffix(".newer").rename(backup_directory)
    rewind_run(run)


def test_refusal_advises_no_step_below_the_committed_one(tmp_path):
    with create_private_run(tmp_path) as run:
        restore_newer_backup_after_validation(run, 4)
        assert "start a new run" in expect_halt(run, None, "orchestrator")


def test_refusal_after_an_interrupted_release_does_not_claim_a_model(tmp_path):
    with rewind_deferring_run(tmp_path, 3) as run:
        message = expect_halt(run, 3, "orchestrator")
        assert "the validation of step 3" in message
        assert "start a new run" in message


@pytest.mark.parametrize(
    ("bug", "node_name", "checkpoint_interval"),
    [
        ("", "orchestrator", 2),
        ("", "orchestrator", 4),
        ("ignore_consent_at_servers", REFUSING_NAME, 4),
    ],
)
def test_interrupted_release_is_repeated_after_a_rewind_to_its_step(
    tmp_path, bug, node_name, checkpoint_interval
):
    with rewind_deferring_run(tmp_path, 2, bug, checkpoint_interval=checkpoint_interval) as run:
        assert "end the run with --steps 2" in expect_halt(run, 4, node_name)
        assert release_model(run, 2) == run.workspace.run_reference(2)
        assert list_steps(run, "validation") == list_steps(run, "export") == [2]


@pytest.mark.parametrize(
    ("bug", "node_name"), [("", "orchestrator"), ("ignore_consent_at_servers", REFUSING_NAME)]
)
def test_another_record_of_the_validated_step_is_not_released(tmp_path, bug, node_name):
    """Two chains have the same first record, and each has its own step 3."""
    with create_private_run(tmp_path, bug, **DEFER_SETTINGS) as run:
        restore_newer_backup_after_validation(run, 3)
        assert "start a new run" in expect_halt(run, 3, node_name)
        assert list_steps(run, "step") == [1, 2, 3]
        assert list_steps(run, "validation") == list_steps(run, "export") == []


def test_absent_bank_has_not_consented_to_a_second_model(tmp_path):
    with create_private_run(tmp_path) as run:
        release_and_rewind(run)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        assert f"rows of {REFUSING_NAME}" in expect_halt(run, 2, "orchestrator", REFUSING_NAME)
        assert list_steps(run, "export") == []


@pytest.mark.parametrize("bug", ["", "omit_required_silos"])
def test_release_after_a_rewind_waits_for_the_only_bank_with_a_model(tmp_path, bug):
    with create_private_run(tmp_path, bug) as run:
        result = release_and_rewind(run)
        shutil.rmtree(run.get_state_directory("bank-000"))
        run.set_run_table(release_step=2)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        start_until_step(run, 2, REFUSING_NAME)

        def awaits_only_absent_bank():
            status = read_node_status(run.get_state_directory("orchestrator"))
            return status and set(status.waiting_since) == {REFUSING_NAME}

        if bug:
            run.wait_for_output("orchestrator", f"is released without {REFUSING_NAME}")
        else:
            run.wait_until(awaits_only_absent_bank, "the wait for the absent bank")
        time.sleep(5)  # Longer than absence-timeout and an export.
        run.stop_nodes(*run.nodes)
        assert list_steps(run, "export") == []
        run.set_run_table(release_step=6)
        assert release_model(run, 6) == result


def test_bank_keeps_its_model_beside_one_that_committed_in_its_absence(tmp_path):
    """Without a [run] table, no party at the second release has any evidence of the rollback."""
    with create_private_run(tmp_path) as run:
        result = release_after_hidden_rollback(run)
        run.nodes["orchestrator"].flags["absence-timeout"] = 600
        assert release_model(run, 2)["steps"] == 2
        assert list_steps(run, "validation") == []
        path = run.get_state_directory(REFUSING_NAME) / "model-before-rewind-6.safetensors"
        assert compute_model_digest(read_model(path).tensors) == result["model_digest"]


def test_release_of_step_0_does_not_erase_the_memory_of_a_trained_model(tmp_path):
    with create_private_run(tmp_path, "ignore_consent_at_servers") as run:
        release_model(run, 0)
        result = release_and_rewind(run)
        assert "end the run with --steps 6" in expect_halt(run, None, REFUSING_NAME)
        assert read_result(run.get_state_directory(REFUSING_NAME)) == result


def test_emptied_silo_learns_of_a_release_before_the_checkpoint(tmp_path):
    with create_private_run(tmp_path, "ignore_consent_at_servers", checkpoint_interval=4) as run:
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        release_model(run, 2)
        train_until_step(run, 9)
        shutil.rmtree(run.get_state_directory(REFUSING_NAME))
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert "step 2 has been released" in expect_halt(run, None, REFUSING_NAME)
        assert list_steps(run, "step")[-1] == 9


def test_advised_steps_end_the_run_after_consent_is_withdrawn(tmp_path):
    with create_private_run(tmp_path) as run:
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        release_model(run, 2)
        train_until_step(run, 5)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert "end the run with --steps 5" in expect_halt(run, None, "orchestrator")
        start_until_step(run, 5)
        assert run.finish()["model_digest"] == run.workspace.compute_reference_digest(5)
        assert list_steps(run, "validation") == [2]


def test_halt_advises_no_end_that_the_minimums_or_the_run_table_refuse(tmp_path):
    with create_private_run(tmp_path) as run:
        run.control.set_release_minimums(step_count=6)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        release_model(run, 2)
        train_until_step(run, 5)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert "; keep that model, or have every bank" in expect_halt(run, None, "orchestrator")
        run.control.set_release_minimums()
        run.set_run_table(release_step=7)
        assert "`duotrain consortium --release-step 5`" in expect_halt(run, None, "orchestrator")
        run.set_run_table(release_step=5)
        start_until_step(run, None)
        assert run.finish()["model_digest"] == run.workspace.compute_reference_digest(5)


def test_bank_that_lacks_the_steps_after_an_interrupted_release_catches_up_first(tmp_path):
    with create_private_run(tmp_path, "delay_records") as run:
        interrupt_release(run, 2)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        directory = run.get_state_directory(REFUSING_NAME)
        run.control.set_step_limit(2)
        for name in SERVER_NAMES:
            run.nodes[name].flags["steps"] = None
        run.start_nodes(*run.nodes)
        run.wait_until((directory / RELEASE_FILE_NAME).exists, "the remembered validation")
        run.stop_nodes(*run.nodes)
        shutil.copytree(directory, tmp_path / "backup")
        train_until_step(run, 3)
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "backup", directory)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert release_model(run, 8) == run.workspace.run_reference(8)
