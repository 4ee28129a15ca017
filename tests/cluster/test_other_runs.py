"""A node with the consortium file or the state of an earlier run of the same job and data."""

import shutil

import pytest

from cluster_harness import create_table, create_workspace
from duotrain.cli.rewind import approve_rewind
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import load_consortium
from duotrain.config.job_file import get_job_hash
from duotrain.launcher.supervisor import NodeFailedError
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME, read_failed_check
from fault_injection.runner import create_run
from release_harness import expect_halt, release_model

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


def test_setup_record_identifies_a_run_without_a_table(workspace):
    with create_run(workspace) as run:
        finish_earlier_run(run, directory := workspace.run_directory / "earlier")
        run.start_nodes(*run.nodes)
        run.advance_to(2)
        copy_name = run.start_copy(SILO, replica=1, **{"state-dir": directory / SILO})
        assert "a run with another setup record" in run.wait_for_failure(copy_name)
        run.finish_and_verify(checks_history=False)


def test_spare_replica_alone_keeps_an_unfinished_local_run_from_starting_again(tmp_path):
    """The job is so long that the replica connects before its end."""
    workspace = create_workspace(tmp_path, (100, 100), {"training": {"steps": 100_000}})
    workspace.run_cluster(stop_step=3)
    directory = workspace.run_directory
    (directory / SILO).rename(directory / f"{SILO}.1")
    for name in *SERVER_NAMES, "bank-001":
        shutil.rmtree(directory / name)
    with pytest.raises(NodeFailedError, match="The servers lack record"):
        workspace.run_cluster(replica_count=2)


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
