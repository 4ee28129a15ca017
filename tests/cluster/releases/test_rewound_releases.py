"""Rewound releases with absent banks and replicas. A silo whose state directory is replaced
stands for another replica of its bank."""

import re
import shutil

import pytest

from duotrain.cli.rewind import approve_rewind
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import load_consortium
from duotrain.config.run_table import RunTable
from duotrain.model_file import RESULT_FILE_NAME, read_result
from support.cluster_harness import run_cli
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
    release_and_rewind,
    release_model,
    rewind_run,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster

OTHER_NAME = "bank-000"
TABLE_REFUSAL = "does not approve a release at step 2"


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


def restore_servers_and_empty_silos(run):
    """No state directory then has evidence of the release or of the rewind."""
    delete_state(run, *SERVER_NAMES, *run.silo_names)
    backup_directory = run.control.directory / "backup"
    shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_rollback_that_only_absent_nodes_remember_releases_no_second_model(
    tmp_path, bug, node_name
):
    with create_private_run(tmp_path, bug, steps=6) as run:
        result = release_and_rewind(run)
        restore_servers_and_empty_silos(run)
        assert TABLE_REFUSAL in expect_halt(run, 2, node_name)
        assert list_steps(run, "validation") == list_steps(run, "export") == []
        assert release_model(run, None) == result


def lose_early_release(run):
    """Release step 6 by --steps, restore step 2, and run the halt message's command."""
    train_until_step(run, 2)
    back_up_servers(run)
    result = release_model(run, 6)
    delete_state(run, *SERVER_NAMES)
    backup_directory = run.control.directory / "backup"
    shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)
    command = re.search(r"`duotrain (rewind .*?)`", expect_halt(run, None, "orchestrator"))[1]
    for name in (*SERVER_NAMES, *run.silo_names):
        run_cli(*command.split(), "--consortium", run.get_consortium_path(name)).check_returncode()
    return result


def test_rewind_of_an_early_release_gives_spare_replicas_no_second_model(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        result = lose_early_release(run)
        restore_servers_and_empty_silos(run)
        assert release_model(run, None) == result


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_spare_replicas_do_not_retrain_a_lost_release_under_defer(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug, steps=8, **DEFER_SETTINGS) as run:
        lose_early_release(run)
        delete_state(run, *run.silo_names)
        assert "run.lost_release_step is 6" in expect_halt(run, 6, node_name)
        assert list_steps(run, "step") == [1, 2]
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        assert request_model(run, 6, OTHER_NAME)


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_unnoticed_loss_of_an_early_release_gives_no_second_model(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug, allows_steps_option=False, steps=8) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        assert "`duotrain consortium --release-step 6`" in expect_halt(run, 6, node_name)
        assert list_steps(run, "validation") == list_steps(run, "export") == []
        run.set_run_table(release_step=6)
        result = release_model(run, None)
        restore_servers_and_empty_silos(run)
        assert "run.release_step is 6" in expect_halt(run, 8, "orchestrator")
        assert release_model(run, None) == result


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_rewind_that_a_spare_replica_caused_does_not_retrain_a_release_under_defer(
    tmp_path, bug, node_name
):
    with create_private_run(tmp_path, bug, steps=6, **DEFER_SETTINGS) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        train_until_step(run, 4)
        for name in run.silo_names:
            shutil.copytree(run.get_state_directory(name), tmp_path / "spares" / name)
        release_model(run, None)
        delete_state(run, *run.silo_names)
        shutil.copytree(tmp_path / "spares", run.workspace.run_directory, dirs_exist_ok=True)
        rewind_run(run)
        assert "--lost-release 0 if none" in expect_halt(run, None, node_name)
        assert list_steps(run, "step") == [1, 2]


@pytest.mark.parametrize("is_all_zero", [False, True])
def test_retraining_that_can_differ_continues_once_no_release_is_declared_lost(
    tmp_path, is_all_zero
):
    with create_private_run(tmp_path, steps=6, **({} if is_all_zero else DEFER_SETTINGS)) as run:
        train_until_step(run, 2)
        if not is_all_zero:
            back_up_servers(run)
        train_until_step(run, 4)
        rewind_run(run)
        assert "--lost-release 0 if none" in expect_halt(run, None, "orchestrator")
        for path in map(run.get_consortium_path, (*SERVER_NAMES, *run.silo_names)):
            record_hash = load_consortium(path).run.rewind_hash
            approve_rewind(record_hash=record_hash, lost_release_step=0, consortium_path=path)
        assert release_model(run, None)["steps"] == 6


def test_only_a_lost_release_outlives_the_next_rewind():
    record_hash = "ab" * 32
    table = RunTable().add_rewind(1, record_hash, 0)
    assert table.add_rewind(1, record_hash, None) == table
    assert table.add_rewind(2, record_hash, None).lost_release_step is None
    table = table.add_rewind(1, record_hash, 6)
    assert {table.add_rewind(2, record_hash, step).lost_release_step for step in (None, 0)} == {6}


def test_release_step_outlives_the_loss_of_every_state_directory(tmp_path):
    with create_private_run(tmp_path) as run:
        run.set_run_table(release_step=6)
        train_until_step(run, 2)
        back_up_servers(run)
        assert (result := release_model(run, None)) == run.workspace.run_reference(6)
        restore_servers_and_empty_silos(run)
        for step, name in (2, "orchestrator"), (20, "helper"):
            assert f"--steps is {step}, but run.release_step is 6" in expect_halt(run, step, name)
        assert release_model(run, None) == result


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_another_release_step_needs_every_consent(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug) as run:
        release_and_rewind(run)
        run.set_run_table(release_step=5)
        assert "second model" in expect_halt(run, None, node_name)
        assert list_steps(run, "validation") == list_steps(run, "export") == []
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        assert release_model(run, None) == run.workspace.run_reference(5)


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES[:2])
def test_rewound_release_survives_a_kill_on_a_full_disk(tmp_path, bug, node_name):
    """The replicas with the model connect once, while neither server can write."""
    with create_private_run(tmp_path, bug, steps=6) as run:
        release_and_rewind(run)
        start_until_step(run, 2, *run.silo_names)
        run.wait_until(lambda: set(map(run.get_reported_step, SERVER_NAMES)) == {2}, "session")
        flag_paths = [run.control.get_full_flag_path(name) for name in SERVER_NAMES]
        for path in flag_paths:
            path.touch()
        run.start_nodes(*run.silo_names)
        for node in run.nodes.values():
            node.is_supervised = False
        assert "second model" in run.wait_for_failure(node_name)
        run.stop_nodes(*run.nodes)
        for path in flag_paths:
            path.unlink()
        delete_state(run, *run.silo_names)
        assert TABLE_REFUSAL in expect_halt(run, 2, node_name)
        assert list_steps(run, "validation") == list_steps(run, "export") == []


def test_result_file_shows_a_model_without_a_release_file(tmp_path):
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        (run.get_state_directory(REFUSING_NAME) / RESULT_FILE_NAME).write_text('{"steps": 3}')
        assert "the model of step 3" in expect_halt(run, 6, "orchestrator")
        assert list_steps(run, "step") == [1, 2]


@pytest.mark.parametrize("file_name", ["rewound-releases.v1", "rewind.v1", "rewind-approvals.v1"])
def test_private_run_that_an_earlier_version_rewound_asks_for_one_rewind(tmp_path, file_name):
    with create_private_run(tmp_path, steps=6) as run:
        train_until_step(run, 2)
        (run.get_state_directory("helper") / file_name).touch()
        head_hash = run.read_chain("helper").entries[-1].record_hash.hex()
        assert f"rewind --to {head_hash} --count 1" in expect_halt(run, 2, "helper")
        run.approve_rewind(head_hash)
        assert TABLE_REFUSAL in expect_halt(run, 2, "orchestrator")
        assert release_model(run, None) == run.workspace.run_reference()


@pytest.mark.parametrize("is_bank_absent", [False, True])
def test_rewind_for_an_earlier_version_hides_no_later_loss(tmp_path, is_bank_absent):
    with create_private_run(tmp_path, steps=6) as run:
        train_until_step(run, 2)
        for name in SERVER_NAMES:
            (run.get_state_directory(name) / "rewind.v1").touch()
        back_up_servers(run)
        for name in SERVER_NAMES:
            (run.get_state_directory(name) / "rewind.v1").unlink()
        train_until_step(run, 5)
        delete_state(run, *SERVER_NAMES, OTHER_NAME)
        backup_directory = run.control.directory / "backup"
        shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)
        if is_bank_absent:
            run.nodes["orchestrator"].flags["absence-timeout"] = 0
            expected = f"accepts the loss of any step after 2 that {REFUSING_NAME} saw"
            assert expected in expect_halt(run, None, "orchestrator", REFUSING_NAME)
        else:
            assert "The servers lack record" in expect_halt(run, None, "orchestrator", OTHER_NAME)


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
        run.set_run_table(release_step=2)
        start_until_step(run, 2, REFUSING_NAME)
        run.wait_until(lambda: list_steps(run, "export") == [2], "the repeated export")


def test_export_is_repeated_after_a_rewind_to_its_validation_under_defer(tmp_path):
    with create_private_run(tmp_path, **DEFER_SETTINGS) as run:
        interrupt_release(run, 2)
        back_up_servers(run)
        result = release_model(run, 2)
        rewind_run(run)
        assert release_model(run, 2) == result


def test_early_release_after_a_rewind_waits_for_a_departed_bank(tmp_path):
    """The rewind loses no release, but only that bank can tell."""
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        train_until_step(run, 5)
        rewind_run(run)
        train_until_step(run, 6)
        run.set_run_table(release_step=6)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        start_until_step(run, None, REFUSING_NAME)
        warning = f"after a rewind, the release waits for {REFUSING_NAME}"
        run.wait_for_output("orchestrator", warning)
        run.wait_until_awaited(REFUSING_NAME)
        assert list_steps(run, "export") == []
        run.start_nodes(REFUSING_NAME)
        assert run.finish() == run.workspace.run_reference(6)
        assert list_steps(run, "validation") == list_steps(run, "export") == [6]


def test_departed_bank_does_not_delay_the_last_step_after_a_rewind(tmp_path):
    with create_private_run(tmp_path, steps=6) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        train_until_step(run, 5)
        rewind_run(run)
        interrupt_release(run, 6)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        assert request_model(run, 6, OTHER_NAME, REFUSING_NAME)


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES[:2])
def test_each_server_honors_a_withdrawal_until_the_release_is_accepted(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug, steps=8) as run:
        result = release_and_rewind(run)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        train_until_step(run, 7)
        run.nodes[OTHER_NAME].flags[CONSENT_FLAG] = None
        assert f"second model would expose rows of {OTHER_NAME}" in expect_halt(run, 7, node_name)
        assert list_steps(run, "validation") == list_steps(run, "export") == []
        assert read_result(run.get_state_directory(REFUSING_NAME)) == result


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
    """Only run.rewind_count tells this single run from two runs of the job."""
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        for name in (*SERVER_NAMES, *run.silo_names):
            shutil.copytree(run.get_state_directory(name), tmp_path / "first-chain" / name)
        rewind_run(run)
        run.set_run_table(release_step=3, lost_release_step=0)
        release_model(run, 3)
        run.set_run_table(release_step=4)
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


def test_restored_server_needs_no_repeated_consent(tmp_path):
    with create_private_run(tmp_path, steps=8) as run:
        empty_silo_after_consented_release(run, should_restore_orchestrator=True)
        assert request_model(run, 8, REFUSING_NAME, OTHER_NAME)
