"""Rewound releases with absent banks and replicas. A silo whose state directory is replaced
stands for another replica of its bank."""

import contextlib
import shutil
import signal
import time

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.model_file import RESULT_FILE_NAME, read_result
from duotrain.monitoring.status_files import read_node_status
from fault_injection import runner
from release_harness import (
    CONSENT_FLAG,
    DEFER_SETTINGS,
    REFUSING_NAME,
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

OTHER_NAME = "bank-000"


@pytest.fixture(autouse=True)
def keep_finished_nodes_down(monkeypatch):
    monkeypatch.setattr(runner, "FINISHED_RESTART_DELAY_SECONDS", float("inf"))


def delete_state(run, *names):
    for name in names:
        shutil.rmtree(run.get_state_directory(name))


def request_model(run, step, silo_name, *absent_names):
    """Run with --steps `step` until the silo exits or has that model. Return whether it has."""
    start_until_step(run, step, *absent_names)
    for node in run.nodes.values():
        node.is_supervised = False

    def has_model():
        return read_result(run.get_state_directory(silo_name)).get("steps") == step

    process = run.nodes[silo_name].process
    run.wait_until(lambda: has_model() or process.poll() is not None, "a model or an exit")
    run.stop_nodes(*run.nodes)
    return has_model()


@pytest.mark.parametrize(
    ("bug", "node_name"), [("", "orchestrator"), ("ignore_consent_at_orchestrator", "helper")]
)
def test_restarted_server_refuses_a_second_model_to_spare_replicas(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug) as run:
        result = release_and_rewind(run)
        assert "second model" in expect_halt(run, 2, node_name)
        delete_state(run, *run.silo_names)
        assert "second model" in expect_halt(run, 2, node_name)
        assert release_model(run, 6) == result


def test_committed_second_model_is_refused_to_every_replica_of_a_bank(tmp_path):
    with create_private_run(tmp_path) as run:
        release_after_hidden_rollback(run)
        assert "keep that model" in expect_halt(run, 2, REFUSING_NAME, OTHER_NAME)
        delete_state(run, REFUSING_NAME)
        assert not request_model(run, 2, REFUSING_NAME, OTHER_NAME)


def test_later_export_does_not_account_for_a_model_without_a_release_file(tmp_path):
    with create_private_run(tmp_path) as run:
        release_model(run, 6)
        delete_state(run, REFUSING_NAME)
        (directory := run.get_state_directory(REFUSING_NAME)).mkdir()
        (directory / RESULT_FILE_NAME).write_text('{"steps": 3}')
        assert not request_model(run, 6, REFUSING_NAME, OTHER_NAME)
        assert "the model of step 3" in run.read_output(REFUSING_NAME)


def miss_consented_release(run):
    """The replica of REFUSING_NAME has the model of step 6, and every other node that of step 8."""
    release_and_rewind(run)
    directory = run.get_state_directory(REFUSING_NAME)
    replica_directory = shutil.copytree(directory, run.control.directory / "replica")
    run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
    start_until_step(run, 8)
    run.wait_until(lambda: run.nodes[OTHER_NAME].finished_at, "the end of the run")
    run.finish()
    delete_state(run, REFUSING_NAME)
    replica_directory.rename(directory)
    run.nodes["orchestrator"].flags["absence-timeout"] = 3
    for name in SERVER_NAMES:
        run.nodes[name].flags["linger"] = 600


def test_late_replica_gets_a_second_model_to_which_every_bank_consented(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        miss_consented_release(run)
        assert request_model(run, 8, REFUSING_NAME, OTHER_NAME)


def test_release_without_a_bank_is_repeated_after_a_rewind(tmp_path):
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        assert request_model(run, 2, OTHER_NAME, REFUSING_NAME)
        rewind_run(run)
        start_until_step(run, 2, REFUSING_NAME)
        run.wait_until(lambda: list_steps(run, "export") == [2], "the repeated export")


def test_export_is_repeated_after_a_rewind_to_its_validation_under_defer(tmp_path):
    with create_private_run(tmp_path, **DEFER_SETTINGS) as run:
        interrupt_release(run, 2)
        back_up_servers(run)
        result = release_model(run, 2)
        rewind_run(run)
        assert release_model(run, 2) == result


def start_release_without_bank_after_rewind(run):
    """The rewind loses no release. Return once the orchestrator has explained its wait."""
    train_until_step(run, 2)
    back_up_servers(run)
    train_until_step(run, 5)
    rewind_run(run)
    train_until_step(run, 6)
    run.nodes["orchestrator"].flags["absence-timeout"] = 1
    start_until_step(run, 6, REFUSING_NAME)
    run.wait_for_output("orchestrator", f"after a rewind, the release waits for {REFUSING_NAME}")


def test_wait_for_a_bank_after_a_rewind_names_a_working_remedy(tmp_path):
    with create_private_run(tmp_path) as run:
        start_release_without_bank_after_rewind(run)
        run.stop_nodes(*run.nodes)
        for file_name in ("rewind.v1", "rewind-approvals.v1"):
            assert file_name in run.read_output("orchestrator")
            for name in SERVER_NAMES:
                (run.get_state_directory(name) / file_name).unlink()
        assert request_model(run, 6, OTHER_NAME, REFUSING_NAME)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the servers cannot know that the rewind lost no release",
)
def test_departed_bank_does_not_delay_a_release_after_a_rewind(tmp_path):
    with create_private_run(tmp_path) as run:
        start_release_without_bank_after_rewind(run)
        time.sleep(3)  # Longer than absence-timeout and an export.
        assert list_steps(run, "export") == [6]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="no connected party has evidence of the first release",
)
def test_rollback_that_only_absent_nodes_remember_releases_no_second_model(tmp_path):
    with create_private_run(tmp_path) as run:
        release_and_rewind(run)
        delete_state(run, *SERVER_NAMES, *run.silo_names)
        backup_directory = run.control.directory / "backup"
        shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)
        assert not request_model(run, 2, REFUSING_NAME)


@pytest.mark.parametrize("bug", ["", "ignore_consent_at_orchestrator"])
def test_finished_bank_allows_a_second_model_only_with_the_consent_flag(tmp_path, bug):
    with create_private_run(tmp_path, bug, steps=8) as run:
        miss_consented_release(run)
        for name in SERVER_NAMES:
            (run.get_state_directory(name) / "rewound-releases.v1").unlink()
        directory = run.get_state_directory(REFUSING_NAME)
        run.nodes[OTHER_NAME].flags[CONSENT_FLAG] = None
        start_until_step(run, 8, REFUSING_NAME)
        run.wait_until(lambda: run.nodes[OTHER_NAME].finished_at, "exit of the finished silo")
        run.start_nodes(REFUSING_NAME)
        if bug:
            time.sleep(5)  # The helper waits for consent without a timeout.
        else:
            assert "second model" in run.wait_for_failure(REFUSING_NAME)
        run.stop_nodes(REFUSING_NAME)
        assert read_result(directory)["steps"] == 6
        run.nodes[OTHER_NAME].flags[CONSENT_FLAG] = True
        run.start_nodes(OTHER_NAME)
        run.wait_until(lambda: run.nodes[OTHER_NAME].finished_at, "exit of the finished silo")
        run.start_nodes(REFUSING_NAME)
        run.wait_until(lambda: read_result(directory).get("steps") == 8, "second model")


def test_banks_can_repeat_in_turn_their_consent_to_an_intermediate_model(tmp_path):
    with create_private_run(tmp_path, row_counts=(200, 100, 150), steps=12) as run:
        miss_consented_release(run)
        (run.get_state_directory("helper") / "rewound-releases.v1").unlink()
        start_until_step(run, 8, *run.silo_names)
        for name in OTHER_NAME, "bank-002":
            run.start_nodes(name)
            run.wait_until(lambda name=name: run.nodes[name].finished_at, f"exit of {name}")
        run.start_nodes(REFUSING_NAME)
        directory = run.get_state_directory(REFUSING_NAME)
        run.wait_until(lambda: read_result(directory).get("steps") == 8, "second model")


def test_finished_banks_can_repeat_a_consent_that_the_servers_lack(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        miss_consented_release(run)
        for name in SERVER_NAMES:
            (run.get_state_directory(name) / "rewound-releases.v1").unlink()
        assert request_model(run, 8, REFUSING_NAME)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like the chain before an all-zero rewind"
)
def test_restore_in_place_ignores_the_release_of_another_run_of_the_job(tmp_path):
    with create_private_run(tmp_path) as run:
        names = *SERVER_NAMES, *run.silo_names
        train_until_step(run, 2)
        for name in names:
            shutil.move(run.get_state_directory(name), tmp_path / "first-run" / name)
        release_model(run, 3)
        delete_state(run, *SERVER_NAMES)
        shutil.copytree(tmp_path / "first-run", run.workspace.run_directory, dirs_exist_ok=True)
        assert request_model(run, 4, REFUSING_NAME)


def test_backup_from_before_an_all_zero_rewind_releases_no_second_model(tmp_path):
    """No file tells this single run from two runs of the job."""
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        for name in (*SERVER_NAMES, *run.silo_names):
            shutil.copytree(run.get_state_directory(name), tmp_path / "first-chain" / name)
        rewind_run(run)
        release_model(run, 3)
        delete_state(run, *SERVER_NAMES)
        shutil.copytree(tmp_path / "first-chain", run.workspace.run_directory, dirs_exist_ok=True)
        assert "second model" in expect_halt(run, 4, "orchestrator")


def empty_silo_after_consented_release(run, should_restore_orchestrator):
    """The orchestrator's backup has the rewound release, but not the consent."""
    release_and_rewind(run)
    run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
    train_until_step(run, 4)
    directory = run.get_state_directory("orchestrator")
    backup_directory = shutil.copytree(directory, run.control.directory / "orchestrator-backup")
    start_until_step(run, 8)
    run.wait_until(lambda: run.nodes[OTHER_NAME].finished_at, "the end of the run")
    run.finish()
    delete_state(run, REFUSING_NAME)
    if should_restore_orchestrator:
        delete_state(run, "orchestrator")
        backup_directory.rename(directory)
    run.nodes["orchestrator"].flags["absence-timeout"] = 3
    for name in SERVER_NAMES:
        run.nodes[name].flags["linger"] = 600


def test_emptied_silo_gets_the_second_model_that_its_bank_received(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        empty_silo_after_consented_release(run, should_restore_orchestrator=False)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert request_model(run, 8, REFUSING_NAME, OTHER_NAME)


def test_restored_server_accepts_the_repeated_consent_of_a_finished_bank(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        empty_silo_after_consented_release(run, should_restore_orchestrator=True)
        run.nodes["orchestrator"].flags["absence-timeout"] = 60
        assert request_model(run, 8, REFUSING_NAME)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a server takes consent only from the banks"
)
def test_restored_server_needs_no_repeated_consent(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        empty_silo_after_consented_release(run, should_restore_orchestrator=True)
        assert request_model(run, 8, REFUSING_NAME, OTHER_NAME)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the silo exits before its hello reaches the helper"
)
def test_withdrawal_of_a_finished_bank_reaches_a_paused_helper(tmp_path):
    with create_private_run(tmp_path, "ignore_consent_at_orchestrator", steps=8) as run:
        miss_consented_release(run)
        for name in SERVER_NAMES:
            (run.get_state_directory(name) / "rewound-releases.v1").unlink()

        def is_helper_listening():
            status = read_node_status(run.get_state_directory("helper"))
            is_current = status and status.process_id == run.nodes["helper"].process.pid
            return is_current and status.waiting_since

        start_until_step(run, 8, *run.silo_names)
        run.wait_until(is_helper_listening, "start of the helper")
        run.start_nodes(OTHER_NAME)
        run.wait_until(lambda: run.nodes[OTHER_NAME].finished_at, "exit with the consent flag")
        run.signal_node("helper", signal.SIGSTOP)
        run.nodes[OTHER_NAME].flags[CONSENT_FLAG] = None
        run.start_nodes(OTHER_NAME)
        run.wait_until(lambda: run.nodes[OTHER_NAME].finished_at, "exit without the consent flag")
        run.signal_node("helper", signal.SIGCONT)
        run.start_nodes(REFUSING_NAME)
        directory = run.get_state_directory(REFUSING_NAME)
        with contextlib.suppress(TimeoutError):
            run.wait_until(lambda: read_result(directory).get("steps") == 8, "second model")
        assert read_result(directory)["steps"] == 6
