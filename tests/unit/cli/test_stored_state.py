"""`check`, `verify` and the nodes compare their arguments with the state that a run has stored."""

import json
import shutil
import sqlite3
from contextlib import closing

import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.launcher.supervisor import NodeFailedError
from duotrain.net.identities.identity import generate_identity
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME
from duotrain.silo.state_files.table_digest import TABLE_DIGEST_FILE_NAME
from support.cluster_harness import create_table, create_workspace, run_cli, write_silos
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (400, 300)


@pytest.fixture
def workspace(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 2}})
    (directory := workspace.data_directory / "validation" / "bank-000").mkdir(parents=True)
    for index in range(2):
        pyarrow.parquet.write_table(
            create_table(40, index + 1), directory / f"part-{index}.parquet"
        )
    return workspace


def list_arguments(workspace, name, directory_name=None):
    run = workspace.run_directory
    arguments = ["--job", workspace.job_path, "--consortium", run / "consortium.toml"]
    arguments += ["--identity", run / "identities" / name]
    arguments += ["--state-dir", run / (directory_name or name)]
    if name.startswith("bank"):
        arguments += ["--data", workspace.data_directory / f"{name}.parquet"]
        arguments += ["--allow-gradient-sharing"]
    return arguments


def get_check_failures(invoke, *arguments):
    outcome = invoke("check", "--offline", "--json", *arguments)
    results = map(json.loads, outcome.stdout.splitlines())
    return "\n".join(item["message"] for item in results if item["outcome"] == "failed")


def test_check_compares_a_server_with_its_chain(invoke, workspace):
    workspace.run_cluster()
    arguments, directory = list_arguments(workspace, "helper"), workspace.run_directory / "helper"
    assert not get_check_failures(invoke, *arguments)
    shutil.rmtree(identity_directory := workspace.run_directory / "identities" / "helper")
    generate_identity("helper", identity_directory)
    with pytest.raises(NodeFailedError, match="storage key does not match"):
        workspace.run_cluster()  # It lists the new identity in the consortium file.
    assert "storage key does not match" in get_check_failures(invoke, *arguments)
    with closing(sqlite3.connect(directory / "chain.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 2")
    assert "format version 2" in get_check_failures(invoke, *arguments)
    (directory / "chain.sqlite").write_bytes(b"x" * 4096)  # The server would copy the chain.
    assert not get_check_failures(invoke, *arguments)


def test_check_notices_changed_data_before_the_first_export(invoke, workspace):
    with start_run(workspace) as run:
        run.advance_to(1)
        run.wait_until(lambda: run.get_reported_step("bank-001") == 1, "step 1 at the silo")
    shutil.copy(
        run.nodes["bank-001"].flags["consortium"], workspace.run_directory / "consortium.toml"
    )
    arguments = list_arguments(workspace, "bank-001")
    assert not get_check_failures(invoke, *arguments)
    write_silos(workspace.data_directory, create_table(sum(ROW_COUNTS), seed=9), ROW_COUNTS)
    assert "cannot resume" in get_check_failures(invoke, *arguments)
    path = workspace.run_directory / "consortium.toml"
    invoke("rewind", "--consortium", path, "--to", "00" * 32)  # The run starts again.
    assert not get_check_failures(invoke, *arguments)


def test_check_compares_row_counts_without_a_stored_digest(invoke, workspace):
    """6bd944d read staged part files, and stored no table digest before a release."""
    workspace.run_cluster()
    (workspace.run_directory / "bank-000" / TABLE_DIGEST_FILE_NAME).unlink()
    table_path = workspace.data_directory / "validation" / "bank-000"
    arguments = [*list_arguments(workspace, "bank-000"), "--validation", table_path]
    for name in "_impala_insert_staging/part-1.parquet", "_tmp.part-1.parquet":
        (table_path / name).parent.mkdir(exist_ok=True)
        (table_path / "part-1.parquet").rename(table_path / name)
        assert "cannot resume" in get_check_failures(invoke, *arguments)
        shutil.copy(table_path / name, table_path / "part-1.parquet")
        assert not get_check_failures(invoke, *arguments)


def test_check_ignores_the_row_counts_of_data_that_the_servers_refused(invoke, workspace):
    workspace.run_cluster(stop_step=1)
    (workspace.run_directory / "bank-001" / TABLE_DIGEST_FILE_NAME).unlink()
    path = workspace.data_directory / "bank-001.parquet"
    content = path.read_bytes()
    pyarrow.parquet.write_table(create_table(250), path)
    with pytest.raises(NodeFailedError, match="differs"):
        workspace.run_cluster()
    path.write_bytes(content)
    assert not get_check_failures(invoke, *list_arguments(workspace, "bank-001"))


def test_state_directory_of_another_node_is_refused(invoke, workspace):
    workspace.run_cluster()
    for role, name, directory_name in (
        ("silo", "bank-001", "bank-000"),
        ("helper", "helper", "orchestrator"),
        ("worker", "helper", "helper"),
    ):
        arguments = list_arguments(workspace, name, directory_name)
        outcome = run_cli(role, *arguments)
        assert outcome.returncode == 2
        assert f"is the state directory of {directory_name} " in outcome.stderr
        if role != "worker":
            assert "is the state directory of" in get_check_failures(invoke, *arguments)
    assert not get_check_failures(invoke, *list_arguments(workspace, "helper", "helper/worker-0"))
    assert workspace.run_cluster()["steps"] == 2


def test_verify_fails_without_a_part_of_the_validation_data(invoke, workspace):
    workspace.run_cluster()
    assert invoke("verify", *workspace.get_arguments()).exit_status == 0
    (workspace.data_directory / "validation" / "bank-000" / "part-1.parquet").unlink()
    outcome = invoke("verify", *workspace.get_arguments())
    assert outcome.exit_status == 2
    assert "the inputs of bank-000 " in outcome.stderr


def test_verify_fails_for_a_changed_label_that_no_batch_has_used(workspace):
    workspace.run_cluster()
    paths = workspace.job_path, workspace.data_directory
    used_rows = {int(row) for rows in api.iterate_batches(*paths) for row in rows}
    table = create_table(sum(ROW_COUNTS))
    labels = table["is_fraud"].to_numpy().copy()
    labels[max(set(range(len(labels))) - used_rows)] ^= 1
    table = table.drop_columns("is_fraud").append_column("is_fraud", [labels])
    write_silos(workspace.data_directory, table, ROW_COUNTS)
    verification = api.verify_run(*paths, workspace.run_directory)
    assert verification.run_digest == verification.reference_digest
    assert not verification.is_equal


def test_check_reads_the_data_by_the_rules_of_the_stored_run(invoke, tmp_path):
    """Before setup version 3, a directory `f0=1` did not fill the nulls of the column f0."""
    table = create_table(sum(ROW_COUNTS))
    table = table.drop_columns("f0").append_column("f0", [[1.0] * 699 + [None]])
    workspace = create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 2}}, table)
    workspace.run_cluster()
    path = workspace.data_directory / "bank-001.parquet"
    content = path.read_bytes()
    path.unlink()
    (path / "f0=1").mkdir(parents=True)
    (path / "f0=1" / "part-0.parquet").write_bytes(content)
    assert "cannot resume" in get_check_failures(invoke, *list_arguments(workspace, "bank-001"))


@pytest.mark.parametrize("name", ["bank-000", "helper"])
@pytest.mark.parametrize("is_same_job", [False, True])
def test_restore_in_place_ignores_the_failed_check_of_another_run(
    invoke, tmp_path, name, is_same_job
):
    """The failed run has a feature that is too large, and the restored one has not."""
    job = {"data": {"standardize": False}, "training": {"steps": 20}}
    table = create_table(sum(ROW_COUNTS))
    large_table = table.drop_columns("f0").append_column("f0", [1000 * table["f0"].to_numpy()])
    failed_job = job if is_same_job else job | {"name": "earlier"}
    failed = create_workspace(tmp_path / "failed", ROW_COUNTS[:1], failed_job, large_table)
    with pytest.raises(NodeFailedError):
        failed.run_cluster()
    assert "failed range check" in get_check_failures(invoke, *list_arguments(failed, name))
    workspace = create_workspace(tmp_path, ROW_COUNTS[:1], job, table)
    workspace.run_cluster(stop_step=1)
    shutil.copy(
        failed.run_directory / name / FAILED_CHECK_FILE_NAME, workspace.run_directory / name
    )
    assert not get_check_failures(invoke, *list_arguments(workspace, name))
    assert workspace.run_cluster()["steps"] == 20
    assert not (workspace.run_directory / name / FAILED_CHECK_FILE_NAME).exists()


def test_verify_gives_a_remedy_for_a_log_that_is_older_than_the_model(invoke, tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 2}})
    state_directory = workspace.run_directory / "orchestrator"
    assert run_cli("local", *workspace.get_arguments(), "--steps", "1").returncode == 0
    shutil.copytree(state_directory, tmp_path / "backup")
    workspace.run_cluster()
    shutil.rmtree(state_directory)
    shutil.copytree(tmp_path / "backup", state_directory)
    outcome = invoke("verify", *workspace.get_arguments())
    assert outcome.exit_status == 2
    assert "ends at step 1; run `duotrain local` again" in " ".join(outcome.stderr.split())
    workspace.run_cluster()
    assert invoke("verify", *workspace.get_arguments()).exit_status == 0
