"""A node with the consortium file or the state of an earlier run of the same job and data."""

import re
import shutil

import pytest

from duotrain.cli.rewind import approve_rewind
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.silo_head import read_current_slot
from duotrain.config.consortium import load_consortium
from duotrain.config.job_file import get_job_hash
from duotrain.launcher.run_directory import RunDirectory
from duotrain.launcher.run_table import choose_run_table
from duotrain.launcher.supervisor import NodeFailedError
from duotrain.model_file import write_result
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME, read_failed_check
from support.cluster_harness import create_table, create_workspace, run_cli
from support.fault_injection.runner import create_run
from support.release_harness import expect_halt, release_model, train_until_step

pytestmark = pytest.mark.cluster

SILO = "bank-000"


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, (100, 100), {"training": {"steps": 6}})


def finish_earlier_run(run, directory):
    """Move its state directories, and a copy of its consortium file, to `directory`."""
    run.start_nodes(*run.nodes)
    run.finish()
    for name in *SERVER_NAMES, *run.silo_names:
        shutil.move(run.get_state_directory(name), directory / name)
    shutil.copy(run.get_consortium_path(SILO), directory / "consortium.toml")
    run.control.set_step_limit(0)


def test_nodes_of_an_earlier_run_do_not_halt_the_setup(workspace):
    with create_run(workspace) as run:
        run.set_run_table(id="may")
        finish_earlier_run(run, directory := workspace.run_directory / "earlier")
        run.set_run_table(id="june")
        run.start_nodes(*SERVER_NAMES)
        for name in SILO, "helper":
            copy_name = run.start_copy(name, **{"state-dir": directory / name})
            assert "belongs to run 'may'" in run.wait_for_failure(copy_name)
            del run.nodes[copy_name]
        flags = {"state-dir": directory / "bank-001", "consortium": directory / "consortium.toml"}
        (directory / "bank-001" / "finished.v1").unlink()  # The replica then retries forever.
        copy_name = run.start_copy("bank-001", replica=1, **flags)
        for name in SERVER_NAMES:
            run.wait_for_refusal(name, "differ in run.id ('june' and 'may')")
        assert not run.read_chain().entries
        run.start_nodes(*(name for name in run.nodes if name not in (*SERVER_NAMES, copy_name)))
        run.finish_and_verify(checks_history=False)


@pytest.mark.parametrize("run_id", [None, "reused"])
def test_earlier_replica_halts_a_run_with_its_table_until_the_run_has_a_new_id(workspace, run_id):
    """Its files are those of a run that lost every step, so only the table can tell them apart."""
    with create_run(workspace) as run:
        run.set_run_table(id=run_id)
        finish_earlier_run(run, directory := workspace.run_directory / "earlier")
        (directory / SILO / "finished.v1").unlink()  # The replica then retries forever.
        names = [run.start_copy(name) for name in SERVER_NAMES]
        names.append(run.start_copy(SILO, replica=1, **{"state-dir": directory / SILO}))
        run.wait_until(lambda: any(run.nodes[name].process.poll() for name in names), "an exit")
        assert "state directory of an earlier run" in "".join(map(run.read_output, names))
        run.stop_nodes(*names)
        for name in names:
            del run.nodes[name]
        run.set_run_table(id="june")
        copy_name = run.start_copy(SILO, replica=1, **{"state-dir": directory / SILO})
        assert "the consortium file to run 'june'" in run.wait_for_failure(copy_name)
        del run.nodes[copy_name]
        run.start_nodes(*run.nodes)
        run.finish_and_verify(checks_history=False)


@pytest.mark.parametrize("run_id", [None, "june"])
def test_late_spare_replica_that_alone_survived_halts_until_every_party_approves(workspace, run_id):
    with create_run(workspace) as run:
        run.set_run_table(id=run_id)
        train_until_step(run, 4)
        node_names, party_names = list(run.nodes), [*SERVER_NAMES, *run.silo_names]
        directory = shutil.copytree(run.get_state_directory(SILO), run.get_state_directory("spare"))
        for name in party_names:
            shutil.rmtree(run.get_state_directory(name))
        run.control.set_step_limit(2)
        run.start_nodes(*node_names)
        run.advance_to(2)
        run.start_copy(SILO, replica=1, **{"state-dir": directory})
        for node in run.nodes.values():
            node.is_supervised = False
        message = run.wait_for_failure("orchestrator")
        assert "continue from step 2 and accept any loss after step 0" in message
        run.stop_nodes(*run.nodes)

        arguments = re.search(r"`duotrain (rewind .*?)`", message)[1].split()
        for name in party_names:  # Each party has its own consortium file, under another name.
            assert run_cli(*arguments, run.get_state_directory(name)).returncode == 0
        event_count = len(run.read_events(SILO, "state"))

        def has_first_replica_connected():
            """Otherwise the spare can finish the run alone, and only it has the result."""
            events = run.read_events(SILO, "state")[event_count:]
            return any(event["state"] in ("waiting", "training") for event in events)

        run.start_nodes(*run.nodes)
        run.wait_until(lambda: read_current_slot(directory).head.rewind_count, "the spare's rewind")
        run.wait_until(has_first_replica_connected, "connection of the first replica")
        run.finish_and_verify(checks_history=False)


def keep_only_a_spare_replica(directory):
    (directory / SILO).rename(directory / f"{SILO}.1")
    for name in *SERVER_NAMES, "bank-001":
        shutil.rmtree(directory / name)


@pytest.mark.parametrize("has_earlier_result", [False, True])
def test_spare_replica_alone_keeps_an_unfinished_local_run_from_starting_again(
    tmp_path, has_earlier_result
):
    """The job is so long that the replica connects before its end."""
    workspace = create_workspace(tmp_path, (100, 100), {"training": {"steps": 100_000}})
    result = workspace.run_cluster(stop_step=3)
    if has_earlier_result:  # An interrupted run leaves that of the directory's previous run.
        write_result(workspace.run_directory, result | {"steps": 100_000})
    keep_only_a_spare_replica(workspace.run_directory)
    expected_id = read_current_slot(workspace.run_directory / f"{SILO}.1").run_id
    assert choose_run_table(RunDirectory(workspace.run_directory), [SILO]).id == expected_id
    with pytest.raises(NodeFailedError, match="The servers lack record"):
        workspace.run_cluster(replica_count=2)


def test_end_of_a_local_run_does_not_count_for_the_next(workspace):
    run, run_ids = RunDirectory(workspace.run_directory), []
    for stop_step in None, 3:
        workspace.run_cluster(stop_step=stop_step)
        run_ids.append(load_consortium(run.consortium_path).run.id)
        keep_only_a_spare_replica(run.path)
    assert choose_run_table(run, [SILO]).id == run_ids[1] != run_ids[0]


def test_backup_of_another_run_moves_no_spare_replica(workspace, tmp_path):
    directory = workspace.run_directory
    workspace.run_cluster(stop_step=1)
    (directory / "orchestrator").rename(tmp_path / "backup")
    for name in "helper", SILO, "bank-001":
        shutil.rmtree(directory / name)
    workspace.run_cluster(stop_step=3)
    spare_directory = shutil.copytree(directory / SILO, directory / f"{SILO}.1")
    shutil.rmtree(directory / "orchestrator")
    (tmp_path / "backup").rename(directory / "orchestrator")
    with pytest.raises(NodeFailedError, match="belongs to run"):
        workspace.run_cluster()
    assert read_current_slot(spare_directory) == read_current_slot(directory / SILO)


def test_local_run_recovers_its_table_from_its_state_directories(workspace):
    workspace.run_cluster(stop_step=1)
    approve_rewind(
        record_hash=workspace.read_log()[0]["record_hash"], run_directory=workspace.run_directory
    )
    workspace.run_cluster(stop_step=2)
    path = workspace.run_directory / "consortium.toml"
    lost_table = load_consortium(path).run
    assert (lost_table.rewind_count, lost_table.release_step) == (1, 2)
    path.unlink()
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
    table = load_consortium(path).run
    assert (table.id, table.rewind_count, table.release_step) == (lost_table.id, 1, None)


@pytest.mark.parametrize("run_id", [None, "june"])
def test_failed_check_outlives_a_rewind_to_the_empty_chain(tmp_path, run_id):
    """A restore in place brings the failure back after the new setup."""
    table = create_table(200)
    large_table = table.drop_columns("f0").append_column("f0", [1000 * table["f0"].to_numpy()])
    job = {"data": {"standardize": False}, "training": {"steps": 20}}
    with create_run(create_workspace(tmp_path, (100, 100), job, large_table)) as run:
        run.set_run_table(id=run_id)
        assert "clear-failure" in expect_halt(run, None, "orchestrator")
        content = (run.get_state_directory("orchestrator") / FAILED_CHECK_FILE_NAME).read_bytes()
        for name in *SERVER_NAMES, *run.silo_names:
            shutil.rmtree(run.get_state_directory(name))
        run.approve_rewind("00" * 32)
        release_model(run, 0)
        (run.get_state_directory(SILO) / FAILED_CHECK_FILE_NAME).write_bytes(content)
        setup_hash = run.read_chain().entries[0].record_hash
        table = load_consortium(run.get_consortium_path(SILO)).run
        current_id = table.get_run_id(get_job_hash(run.job), setup_hash)
        assert read_failed_check(run.get_state_directory(SILO), SILO, current_id)


def test_early_stopping_ends_a_local_run_for_its_spare_replicas(tmp_path):
    validation = {"interval": 2, "early_stopping": {"patience": 1, "min_delta": 0.9}}
    job = {"data": {"validation_fraction": 0.2}, "validation": validation}
    workspace = create_workspace(tmp_path, (100, 100), job)
    assert workspace.run_cluster()["steps"] == 4
    run = RunDirectory(workspace.run_directory)
    finished_id = load_consortium(run.consortium_path).run.id
    keep_only_a_spare_replica(run.path)
    assert choose_run_table(run, [SILO]).id != finished_id
