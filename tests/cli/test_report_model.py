"""The report describes only a model that the run's own records released."""

import shutil

import pytest

from compatibility.archives import RUNS, extract_archive
from duotrain.report.page import write_report_page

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
