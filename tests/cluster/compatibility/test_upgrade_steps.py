"""What an earlier release stored is read as it was, or is refused with the real cause."""

import json
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from torch import nn
from torch.utils.checkpoint import checkpoint

from cluster.compatibility.test_stored_inputs import write_periods
from duotrain import api
from duotrain.audit.evidence import NodeEvidence
from duotrain.audit.log_audit import audit_evidence
from duotrain.config.run_rules import RunRules
from duotrain.data.preparation.table import scan_table
from duotrain.data.readers.reader import read_values
from duotrain.data.sources.files import find_silo_files
from duotrain.errors import ConfigError, DataError
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
from duotrain.runtime.module_record import MODULE_FINGERPRINT_FILE_NAME, check_module_record
from duotrain.storage.state_file import add_checksum
from support.cluster_harness import create_workspace, run_cli, write_job
from support.data_fixtures import create_job


@pytest.mark.parametrize(("setup_version", "expected"), [(1, np.nan), (2, np.nan), (3, 7)])
def test_only_a_new_run_fills_nulls_from_a_partition_name(tmp_path, setup_version, expected):
    (tmp_path / "x=7").mkdir()
    table = pa.table({"x": pa.nulls(1, pa.int64()), "y": [0]})
    pq.write_table(table, tmp_path / "x=7" / "part-0.parquet")
    for category_version in range(1, setup_version + 1):  # A warm start keeps an older one.
        job = create_job().replace_rules(RunRules(setup_version, category_version))
        (batch,) = read_values(job, tmp_path)
        np.testing.assert_array_equal(batch.values[0], [expected])


def test_refusal_of_a_numeric_period_names_its_type(tmp_path):
    write_periods(path := tmp_path / "bank.parquet", pa.table({"x": [640], "y": [0]}), "M")
    with pytest.raises(DataError, match=r"'2023-05' is not a number.*pandas period.*'M'"):
        list(read_values(create_job(), path))


def test_manifest_beside_a_script_marks_no_export(tmp_path):
    (tmp_path / "a.csv").touch()
    (tmp_path / "etl").mkdir()
    for name in "README.md", "manifest.json", "schema.json", "schema.sql":
        (tmp_path / "etl" / name).touch()
    with pytest.raises(DataError, match="no Parquet part file"):
        find_silo_files(tmp_path)
    (tmp_path / "etl" / "export.py").touch()
    assert list(find_silo_files(tmp_path)) == ["a"]
    (tmp_path / "etl" / "_SUCCESS").touch()
    with pytest.raises(DataError, match="no Parquet part file"):
        find_silo_files(tmp_path)


@pytest.mark.cluster
def test_existing_run_ignores_a_validation_subdirectory_without_tables(tmp_path):
    workspace = create_workspace(tmp_path, (60, 40), {})
    workspace.run_cluster(stop_step=2)
    (directory := workspace.data_directory / "validation" / "bank-000-notes").mkdir(parents=True)
    (directory / "columns.xlsx").touch()
    workspace.run_cluster(stop_step=3)
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert api.verify_run(*paths).is_equal


@pytest.mark.cluster
def test_check_compares_the_data_with_that_of_the_stored_run(tmp_path):
    def list_failures(name="bank-000"):
        options = [] if name == "helper" else ["--data", f"data/{name}.parquet"]
        process = run_cli(
            *("check", "--consortium", "run/consortium.toml", *options),
            *("--identity", f"run/identities/{name}", "--state-dir", f"run/{name}"),
            *("--allow-gradient-sharing", "--offline", "--json"),
            cwd=tmp_path,
        )
        results = map(json.loads, process.stdout.splitlines())
        return [each["message"] for each in results if each["outcome"] == "failed"]

    create_workspace(tmp_path, (60, 40), {}).run_cluster(stop_step=2)
    assert list_failures() == []
    path = tmp_path / "data" / "bank-000.parquet"
    pq.write_table(pq.read_table(path).slice(1), path)
    (message,) = list_failures()
    assert "cannot resume" in message
    write_job(tmp_path / "job.toml", {"training": {"steps": 21}})
    for name in "bank-000", "helper":
        (message,) = list_failures(name)
        assert "belongs to job" in message


def test_scans_of_two_setup_versions_are_both_kept(tmp_path):
    pq.write_table(pa.table({"x": [1], "y": [0]}), path := tmp_path / "bank.parquet")
    for setup_version in 3, 2:
        job = create_job().replace_rules(RunRules(setup_version, category_version=2))
        scan_table(job, path, tmp_path / "cache", isolate=False)
    assert len(list(tmp_path.glob("cache/*.scan"))) == 2


@pytest.mark.parametrize(
    ("directory_id", "start", "expected"),
    [("", 0, ["directory"]), ("", 1, 2 * ["randomness"]), ("other", 0, 2 * ["randomness"])],
)
def test_version_1_evidence_that_repeats_a_log_is_reported_as_such(directory_id, start, expected):
    fingerprints = np.arange(8, dtype=np.int64).reshape(4, 2)
    nodes = [
        NodeEvidence("a", fingerprints=fingerprints, directory_id="current"),
        NodeEvidence("b", fingerprints=fingerprints[start : start + 2], directory_id=directory_id),
    ]
    for ordered_nodes in nodes, nodes[::-1]:
        assert [finding.check for finding in audit_evidence(ordered_nodes).findings] == expected


class CheckpointedBlock(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.layers = nn.Sequential(
            nn.Linear(in_features, 4), nn.Tanh(), nn.Linear(4, out_features)
        )

    def forward(self, inputs):
        return checkpoint(self.layers, inputs, use_reentrant=False)


@pytest.mark.parametrize(
    ("factory", "setup_version", "is_refused"),
    [
        (f"{__name__}:CheckpointedBlock", 1, True),
        (f"{__name__}:CheckpointedBlock", 3, False),
        ("torch.nn:Linear", 1, False),
    ],
)
def test_run_without_a_fingerprint_is_refused_if_its_gradients_were_wrong(
    tmp_path, factory, setup_version, is_refused
):
    job = create_job(model={"silo": [{"type": "torch", "factory": factory, "out_features": 1}]})
    setup = SimpleNamespace(setup_version=setup_version)
    ledger = SimpleNamespace(record_count=3, get_latest=lambda kind: setup)
    if is_refused:
        with pytest.raises(ConfigError, match="wrong gradients"):
            check_module_record(tmp_path, job, ledger)
    else:
        check_module_record(tmp_path, job, ledger)
    assert (tmp_path / MODULE_FINGERPRINT_FILE_NAME).exists() != is_refused
    if not is_refused:  # The earlier releases recorded it without the input range.
        earlier_job = job.replace_rules(RunRules.from_setup_version(6))
        content = add_checksum(compute_module_fingerprint(earlier_job).encode())
        (tmp_path / MODULE_FINGERPRINT_FILE_NAME).write_bytes(content)
        check_module_record(tmp_path, job, ledger)
    messages_by_fingerprint = {"that of other code": "restore that code"}
    if is_refused:
        # The fingerprint of a module with parameters in a plain list cannot be computed again.
        messages_by_fingerprint["unknown"] = "restore that code.*unchanged.*wrong gradients"
        messages_by_fingerprint[compute_module_fingerprint(job, is_format_2=True)] = (
            "wrong gradients"
        )
    for fingerprint, message in messages_by_fingerprint.items():
        (tmp_path / MODULE_FINGERPRINT_FILE_NAME).write_bytes(add_checksum(fingerprint.encode()))
        with pytest.raises(ConfigError, match=message):
            check_module_record(tmp_path, job, ledger)
