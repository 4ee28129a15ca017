"""The report describes only a model that the run's own records released."""

import json
import shutil

import pytest

from cluster.compatibility.archives import RUNS, extract_archive, extract_run
from duotrain.errors import DuotrainError
from duotrain.inspection.status import get_party_status
from duotrain.launcher.status import get_run_status
from duotrain.model_file import read_result
from duotrain.report.page import write_report_page
from support.cluster_harness import create_table, create_workspace, run_cli, write_silos

RUN_NAME, OTHER_RUN_NAME = "d26514a/sgd", "d26514a/rewound"
OUTPUT_NAMES = ("model.safetensors", "result.json", "release.v1")


def extract_silo(name, directory):
    extract_archive(name, directory)
    return directory / "run" / "bank-000"


def create_report(state_directory, other_directories=None):
    path = state_directory.with_name("report.html")
    write_report_page(state_directory, path, other_directories)
    return path.read_text()


@pytest.mark.parametrize("other_directories", [None, []])
def test_own_model_is_shown(other_directories, tmp_path):
    page = create_report(extract_silo(RUN_NAME, tmp_path), other_directories)
    assert RUNS[RUN_NAME]["stop_digest"] in page
    assert other_directories == [] or "The audit passed" in page


@pytest.mark.parametrize("file_count", [1, 2, 3])
def test_model_of_another_run_fails_the_audit(file_count, tmp_path):
    directory = extract_silo(RUN_NAME, tmp_path)
    other_directory = extract_silo(OTHER_RUN_NAME, tmp_path / "other")
    for name in OUTPUT_NAMES[:file_count]:
        shutil.copy(other_directory / name, directory)
    assert "The audit failed" in create_report(directory)
    for other_directories in (None, []):
        page = create_report(directory, other_directories)
        assert RUNS[OTHER_RUN_NAME]["stop_digest"] not in page


def test_model_without_a_release_file_is_unconfirmed(tmp_path):
    page = create_report(extract_silo("6bd944d/sgd", tmp_path))
    assert "unconfirmed" in page
    assert "The audit passed" in page


@pytest.mark.cluster
def test_verification_run_confirms_a_model_without_a_release_file(tmp_path):
    workspace = extract_run("6bd944d/server_only_finished", tmp_path)
    run_cli("verify", *workspace.get_arguments(), "--distributed").check_returncode()
    assert "unconfirmed: nothing ties" not in create_report(workspace.run_directory / "bank-000")


def test_validation_log_of_another_run_fails_the_audit(tmp_path):
    directory = extract_silo(RUN_NAME, tmp_path)
    page = create_report(directory)
    assert "Metric at step" in page
    assert "metrics are unconfirmed" not in page
    shutil.copy(extract_silo("6bd944d/sgd", tmp_path / "other") / "validation.jsonl", directory)
    page = create_report(directory)
    assert "Metric at step" not in page
    assert "The audit failed" in page
    assert "metrics are unconfirmed" in create_report(directory, [])


def test_evidence_of_another_run_does_not_confirm_its_files(tmp_path):
    directory = extract_silo(OTHER_RUN_NAME, tmp_path)
    other_directory = extract_silo(RUN_NAME, tmp_path / "other")
    for name in (*OUTPUT_NAMES, "validation.jsonl"):
        shutil.copy(other_directory / name, directory)
    page = create_report(directory, [other_directory, other_directory.with_name("helper")])
    assert RUNS[RUN_NAME]["stop_digest"] not in page
    assert "metrics are unconfirmed" in page
    assert "The audit failed" in page


@pytest.mark.parametrize("names", [("result.json",), OUTPUT_NAMES[:2], OUTPUT_NAMES])
def test_status_omits_the_metrics_of_another_run(names, tmp_path):
    directory = extract_silo(OTHER_RUN_NAME, tmp_path)
    other_directory = extract_silo(RUN_NAME, tmp_path / "other")
    expected = read_result(directory).get("validation", {})
    other_metrics = read_result(other_directory)["validation"]
    assert get_party_status(other_directory).validation == other_metrics != expected
    assert get_run_status(other_directory.parent).validation == other_metrics
    for name in names:
        shutil.copy(other_directory / name, directory)
        shutil.copy(other_directory / name, directory.parent)
    assert get_party_status(directory).validation == {}
    assert get_run_status(directory.parent).validation == expected


def test_profile_of_an_earlier_release_is_shown_with_a_note(tmp_path):
    page = create_report(extract_silo(RUN_NAME, tmp_path))
    assert "Training file" in page
    assert "No stored digest ties" in page


@pytest.mark.cluster
def test_profile_of_another_run_is_omitted_and_refused_files_do_not_replace_it(tmp_path):
    workspace, other = (create_workspace(tmp_path / name, (300, 100)) for name in ("own", "other"))
    directory = workspace.run_directory / "bank-000"

    def check_own_profile():
        workspace.run_cluster()
        page = create_report(directory)
        assert "Training file, 300 rows" in page
        assert "No stored digest ties" not in page

    def check_omitted_profile():
        page = create_report(directory)
        assert "describes other data files or another run" in page
        assert "Training file" not in page

    check_own_profile()
    profile = (directory / "profile.json").read_bytes()
    write_silos(workspace.data_directory, create_table(300, seed=1), (300,))
    with pytest.raises(DuotrainError, match="data differs"):
        workspace.run_cluster()
    assert (directory / "profile.json").read_bytes() == profile
    shutil.copy(other.data_directory / "bank-000.parquet", workspace.data_directory)
    check_own_profile()
    assert (directory / "profile.json").read_bytes() == profile
    assert "lacks the comparison" not in create_report(directory)
    other.run_cluster()
    shutil.copy(other.run_directory / "bank-000" / "profile.json", directory)
    check_omitted_profile()
    check_own_profile()
    assert (directory / "profile.json").read_bytes() == profile
    for name in ("profile.json", "comparison.v1"):
        shutil.copy(other.run_directory / "bank-000" / name, directory)
    check_own_profile()
    assert "lacks the comparison" in create_report(directory)


def test_curve_with_one_point_is_not_drawn(tmp_path):
    directory = extract_silo(RUN_NAME, tmp_path)
    assert "precision against recall" in create_report(directory)
    path = directory / "validation.jsonl"
    curve = {"curve": {"recall": [1.0], "precision": [0.1]}}
    lines = [json.dumps(json.loads(line) | curve) for line in path.read_text().splitlines()]
    path.write_text("\n".join(lines))
    page = create_report(directory)
    assert ("Metric at step" in page, "precision against recall" in page) == (True, False)
