"""Inputs and outputs of an earlier release's run keep their meaning."""

import dataclasses
import json
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster.compatibility.archives import RUNS, extract_run
from duotrain import api
from duotrain.config.run_rules import RunRules
from duotrain.data.readers.reader import read_values
from duotrain.data.statistics import ALL_NULL_STD
from duotrain.errors import DataError, HaltError
from duotrain.model_file import MODEL_FILE_NAME, read_model, resolve_run_rules, save_model
from duotrain.silo.state_files.release_store import RELEASE_FILE_NAME
from support.cluster_harness import create_table, create_workspace, run_cli
from support.data_fixtures import create_job


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("name", "version"), [("2c5c32f/categorical", 1), ("6bd944d/continued", 2)]
)
def test_rebuilt_model_has_the_category_version_of_the_released_one(tmp_path, name, version):
    workspace = extract_run(name, tmp_path)
    released = read_model(workspace.run_directory / MODEL_FILE_NAME)
    shutil.rmtree(workspace.run_directory / "bank-000")
    workspace.run_cluster(stop_step=released.step)
    rebuilt = read_model(workspace.run_directory / "bank-000" / MODEL_FILE_NAME)
    assert rebuilt.job.category_version == released.job.category_version == version


@pytest.fixture
def wrong_rules_workspace(tmp_path):
    """A finished 2c5c32f run with the files that 6bd944d wrote in a release without a bank."""
    workspace = extract_run("2c5c32f/noncanonical", tmp_path)
    workspace.run_cluster()
    for path in list(workspace.run_directory.rglob(MODEL_FILE_NAME)):
        model = read_model(path)
        save_model(path, dataclasses.replace(model, job=model.job.replace_rules(RunRules(2, 2))))
        path.with_name(RELEASE_FILE_NAME).unlink(missing_ok=True)
    return workspace


@pytest.mark.cluster
def test_finished_silo_rebuilds_a_model_with_wrong_category_rules(wrong_rules_workspace, tmp_path):
    workspace = wrong_rules_workspace
    content = (path := workspace.run_directory / "bank-000" / MODEL_FILE_NAME).read_bytes()
    data_path = next(workspace.data_directory.glob("bank-000.*"))
    process = run_cli(  # No server is reachable.
        *("silo", "--consortium", "run/consortium.toml", "--data", data_path),
        *("--identity", "run/identities/bank-000", "--state-dir", "run/bank-000"),
        "--allow-gradient-sharing",
        cwd=tmp_path,
    )
    assert (process.returncode, path.read_bytes()) == (0, content)
    workspace.run_cluster()
    for path in workspace.run_directory.rglob(MODEL_FILE_NAME):
        assert read_model(path).job.category_version == 1


@pytest.mark.cluster
def test_verify_refuses_a_model_with_wrong_category_rules(wrong_rules_workspace):
    workspace = wrong_rules_workspace
    with pytest.raises(HaltError, match="category version 2"):
        api.verify_run(workspace.job_path, workspace.data_directory, workspace.run_directory)


@pytest.mark.cluster
def test_verify_accepts_the_std_that_format_1_stores_for_a_null_column(tmp_path):
    table = create_table(100)
    table = table.set_column(0, table.column_names[0], pa.nulls(100, pa.float64()))
    workspace = create_workspace(tmp_path, (60, 40), {}, table)
    workspace.run_cluster(stop_step=2)
    model = read_model(path := workspace.run_directory / MODEL_FILE_NAME)
    assert model.statistics.std[0] == ALL_NULL_STD
    for version, std, expected in (1, 1, True), (1, 2, False), (2, 1, False):
        model.statistics.std[0] = std
        job = model.job.replace_rules(RunRules(version, version))
        save_model(path, dataclasses.replace(model, job=job))
        result = api.verify_run(workspace.job_path, workspace.data_directory, path.parent)
        assert result.is_equal == expected


def write_periods(path, table, frequency):
    """Declare the first column, which holds integers, as pandas periods."""
    metadata = {
        "ARROW:extension:name": "pandas.period",
        "ARROW:extension:metadata": json.dumps({"freq": frequency}),
    }
    field = table.field(0).with_metadata(metadata)
    pq.write_table(table.set_column(0, field, table[0]), path)


@pytest.mark.parametrize(("setup_version", "expected"), [(1, 54), (2, 54), (3, 2024)])
def test_only_an_earlier_run_reads_a_numeric_period_as_its_ordinal(
    tmp_path, setup_version, expected
):
    write_periods(path := tmp_path / "bank.parquet", pa.table({"x": [54], "y": [0]}), "Y-DEC")
    (batch,) = read_values(resolve_run_rules(create_job(), setup_version), path)
    assert batch.values[0].tolist() == [expected]


@pytest.mark.cluster
def test_data_that_a_new_run_refuses_passes_the_check_and_resumes(tmp_path):
    workspace = extract_run("6bd944d/numeric_period", tmp_path)
    with pytest.raises(DataError, match="'1970-01' is not a number"):
        workspace.run_reference()
    digest = workspace.run_cluster()["model_digest"]  # This also lists the new certificates.
    assert digest == RUNS["6bd944d/numeric_period"]["final_digest"]
    for state_directory, expected in ("run/bank-000", {"ok", "warning"}), ("empty", {"failed"}):
        process = run_cli(
            *("check", "--consortium", "run/consortium.toml", "--data", "data/bank-000.parquet"),
            *("--identity", "run/identities/bank-000", "--state-dir", state_directory),
            *("--allow-gradient-sharing", "--offline", "--json"),
            cwd=tmp_path,
        )
        results = map(json.loads, process.stdout.splitlines())
        assert {each["outcome"] for each in results if each["name"] == "data"} == expected


@pytest.mark.parametrize("rules", [RunRules(1, 1), RunRules().inherit_cell_rules(RunRules(1, 1))])
def test_formula_text_stays_unlisted_for_a_model_of_the_first_release(tmp_path, rules):
    (path := tmp_path / "bank.csv").write_text('x,c\n1,="007"\n2,007\n')
    job = create_job(data={"categorical": {"c": {"values": [5, 7]}}}).replace_rules(rules)
    assert next(read_values(job, path, has_labels=False)).values[1].tolist() == [2, 1]
