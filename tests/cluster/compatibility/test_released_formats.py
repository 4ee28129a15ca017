"""What each release stored and computed. create_fixtures.py wrote the fixtures with its code."""

import csv
import dataclasses
import json
import re

import numpy as np
import pytest
import tomli_w
from msgspec.structs import replace

from cluster.compatibility.archives import FIXTURE_DIRECTORY, RUNS, extract_archive, extract_run
from duotrain import api
from duotrain.audit.log_audit import audit_directories
from duotrain.config.job import DropoutSpec
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.config.run_rules import RunRules
from duotrain.data.preparation.cache import get_cache_path
from duotrain.launcher.supervisor import NodeFailedError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.reference.fixed_point import run_reference
from duotrain.report.page import write_report_page
from duotrain.training.silo_rows.silo_profile import read_silo_profile
from duotrain.verification.replay import Outputs
from support.cluster_harness import run_cli
from support.data_fixtures import load_rows

# Commit 6bd944d gives the same file.
JOBS = json.loads((FIXTURE_DIRECTORY / "2c5c32f" / "jobs.json").read_text())
# Both releases rounded the first job's learning rate by 1e-4, and computed the second job's loss in
# float64. Only a stored run keeps those results.
NEW_RUN_DIGESTS = {
    "sgd_nesterov_clipping": "ba559ecd66c57f3e76fe4fdd038046887f07ab1bae40249d261aea3a436b39fb",
    "no_silo_layers": "177eb0f3aa312b9b9ff28226b39715c3b409f37a326ee6ce6f08bbdd16309b89",
}
each_run = pytest.mark.parametrize("name", RUNS)
each_run_with_a_model = pytest.mark.parametrize(
    "name", [name for name in RUNS if "stop_digest" in RUNS[name]]
)


def write_stored_job(name, directory):
    path = directory / "job.toml"
    path.write_text(tomli_w.dumps(JOBS[name]["job"]))
    return path


def check_run(workspace, expected_digest):
    verification = api.verify_run(
        workspace.job_path, workspace.data_directory, workspace.run_directory
    )
    assert verification.run_digest == verification.reference_digest == expected_digest
    audit = run_cli("audit", "--run-dir", workspace.run_directory, "--json")
    assert audit.returncode == 0, audit.stdout + audit.stderr
    report = json.loads(audit.stdout)
    assert (report["chain_count"], report["committed_step"]) == (2, verification.step)
    standby_count = len(list(workspace.run_directory.glob("*.1")))  # Audited by their heads.
    silo_count = len(list(workspace.data_directory.iterdir()))
    assert report["silo_head_count"] == silo_count + standby_count
    assert report["fingerprint_count"] > verification.step


def approve_requested_rewind(workspace, expected_cause):
    """Run until the halt with `expected_cause`, and execute the command that it prints."""
    with pytest.raises(NodeFailedError, match=expected_cause) as halt:
        workspace.run_cluster()
    arguments = re.search(r"`duotrain (rewind .*?)`", str(halt.value))[1].split()
    assert run_cli(*arguments, "--run-dir", workspace.run_directory).returncode == 0


@pytest.mark.parametrize("name", JOBS)
def test_job_hash_is_unchanged(name, tmp_path):
    assert get_job_hash(load_job(write_stored_job(name, tmp_path))).hex() == JOBS[name]["job_hash"]


def check_metrics(result, expected_metrics, excluded_names=()):
    for metric, value in expected_metrics.items():
        if metric not in excluded_names:
            assert result["validation"][metric] == pytest.approx(value, rel=1e-12), metric


@pytest.mark.parametrize("name", [name for name in JOBS if "result" in JOBS[name]])
def test_reference_result_is_unchanged(name, tmp_path):
    extract_archive("2c5c32f/reference_data", tmp_path / "data")
    job_path, directories = write_stored_job(name, tmp_path), (tmp_path / "data", tmp_path / "out")
    job, expected = load_job(job_path), JOBS[name]["result"]
    if job.data.validation_fraction:  # From setup version 6, other rows are held out.
        result = run_reference(job.replace_rules(RunRules(5)), *directories)
    else:
        result = api.train_reference(job_path, *directories)
    assert result["steps"] == expected["steps"]
    assert result["model_digest"] == NEW_RUN_DIGESTS.get(name, expected["model_digest"])
    expected_metrics = expected.get("validation") or {}
    if name not in NEW_RUN_DIGESTS:  # Sub-bins change only the ranking metrics of a new run.
        check_metrics(result, expected_metrics, ("average_precision", "roc_auc", "recall"))
    if name in NEW_RUN_DIGESTS or expected_metrics:
        stored_job = load_job(job_path).replace_rules(RunRules(2 if name in NEW_RUN_DIGESTS else 3))
        result = run_reference(stored_job, tmp_path / "data", tmp_path / "stored")
    assert (result["steps"], result["model_digest"]) == (
        expected["steps"],
        expected["model_digest"],
    )
    check_metrics(result, expected_metrics)


@each_run_with_a_model
def test_stored_run_verifies_and_passes_the_audit(name, tmp_path):
    workspace = extract_run(name, tmp_path)
    check_run(workspace, RUNS[name]["stop_digest"])
    for step, expected in zip(workspace.read_log(), RUNS[name]["log"], strict=True):
        assert step.items() >= expected.items()


@each_run_with_a_model
def test_stored_model_predicts_and_exports(name, tmp_path):
    workspace = extract_run(name, tmp_path)
    factories = list_factories(load_job(workspace.job_path))
    for file_name in ("exported.safetensors", "exported.onnx"):
        api.export_model(workspace.run_directory, tmp_path / file_name, factories=factories)
    for model_path in (workspace.run_directory, tmp_path / "exported.safetensors"):
        scores_path = tmp_path / "scores.csv"
        api.predict_file(
            model_path,
            workspace.data_directory / "bank-002.parquet",
            scores_path,
            factories=factories,
        )
        with scores_path.open() as scores_file:
            header, *rows = csv.reader(scores_file)
        assert header == RUNS[name]["scores"]["header"]
        np.testing.assert_allclose(np.array(rows, float), RUNS[name]["scores"]["rows"], rtol=1e-12)


@pytest.mark.cluster
@each_run
def test_stored_run_resumes(name, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(FIXTURE_DIRECTORY.parents[1]))  # For stored_modules.py.
    workspace, expected = extract_run(name, tmp_path), RUNS[name]
    if name == "d26514a/server_only_rewound":
        approve_requested_rewind(workspace, "rewind of this private run")
    result = workspace.run_cluster()
    log = workspace.read_log()
    assert result["steps"] == len(log) == load_job(workspace.job_path).training.steps
    assert [step["record_hash"] for step in log[: expected["stop_step"]]] == [
        step["record_hash"] for step in expected["log"]
    ]
    # Under "defer", a bank that is late in the resumed run changes the batches and the digest.
    has_new_deferral = name.endswith("/adam_deferred") and any(
        0 in step["row_counts"].values() for step in log[expected["stop_step"] :]
    )
    check_run(workspace, result["model_digest"] if has_new_deferral else expected["final_digest"])
    total_rows = [sum(step["row_counts"].values()) for step in log]
    assert set(total_rows) == {load_job(workspace.job_path).training.batch_size}


@pytest.mark.parametrize(
    ("name", "min_share"), [("2c5c32f/adam_deferred", 0.8), ("6bd944d/adam_deferred", 0.5)]
)
def test_log_with_a_dominant_bank_in_deferred_steps_replays(name, min_share, tmp_path):
    workspace, expected = extract_run(name, tmp_path), RUNS[name]
    plans = [list(step["row_counts"].values()) for step in expected["log"]]
    assert any(0 in plan and max(plan) > min_share * sum(plan) for plan in plans)
    assert any(expected["debts"])
    paths = workspace.job_path, workspace.data_directory
    replay_directory = tmp_path / "finished-orchestrator"
    result = api.train_reference(*paths, tmp_path / "output", replay_directory=replay_directory)
    assert result["model_digest"] == expected["final_digest"]
    replayed_rows = np.concatenate(
        list(api.iterate_batches(*paths, replay_directory=replay_directory))
    )
    scheduled_rows = np.concatenate(list(api.iterate_batches(*paths)))
    assert sorted(replayed_rows) == sorted(scheduled_rows)


@pytest.mark.parametrize(
    "name", [name for name in RUNS if not name.startswith("2c5c32f/") and "backfill" not in name]
)
def test_stored_evidence_passes_the_audit(name, tmp_path):
    extract_archive(name, tmp_path)
    result = audit_directories([tmp_path / "evidence.json"])
    assert result.is_passing
    # The stored log is that of replica 0, which was the standby and lacked the newest step.
    expected_step = RUNS[name]["stop_step"] + (name == "0c1e8b0/standbys_interrupted")
    assert (result.chain_count, result.committed_step) == (2, expected_step)
    assert result.fingerprint_count > result.committed_step


@pytest.mark.cluster
def test_verification_run_confirms_a_private_model_that_banks_validated_from_logits(tmp_path):
    workspace = extract_run("6bd944d/server_only_finished", tmp_path)
    run_directory = workspace.run_directory
    audit_arguments = (
        "audit",
        "--run-dir",
        run_directory,
        "--model",
        run_directory / MODEL_FILE_NAME,
    )
    audit = run_cli(*audit_arguments)
    assert audit.returncode == 2
    assert "confirm the model with a verification run" in audit.stdout
    verification = run_cli("verify", *workspace.get_arguments(), "--distributed")
    assert verification.returncode == 0, verification.stderr
    audit = run_cli(*audit_arguments, "--require-verification")
    assert audit.returncode == 0, audit.stdout


@pytest.mark.parametrize(
    ("release", "error", "is_accepted"),
    [("6bd944d", 1e-7, True), ("6bd944d", 1e-5, False), ("d26514a", 1e-12, False)],
)
def test_only_metrics_of_the_first_release_may_differ_from_a_replay(
    release, error, is_accepted, tmp_path
):
    directory = extract_run(f"{release}/server_only_finished", tmp_path).run_directory
    validation = json.loads((directory / "result.json").read_text())["validation"]
    replayed = Outputs(read_model(directory / "model.safetensors"), validation, False)
    job = replayed.model.job  # A job with silo layers is private too if they have no weights.
    job = replace(job, model=replace(job.model, silo=(DropoutSpec(),)))
    replayed = replayed._replace(model=dataclasses.replace(replayed.model, job=job))
    stored = replayed._replace(validation={"loss": replayed.validation["loss"] + error})
    expected = None if is_accepted else "the validation's loss differ from the replay's"
    assert stored.describe_difference(replayed) == expected


def test_stored_profile_opens_and_appears_in_the_report(tmp_path):
    extract_archive("6bd944d/categorical", tmp_path)
    state_directory = tmp_path / "run" / "bank-000"
    stored = json.loads((state_directory / "profile.json").read_text())
    profile = read_silo_profile(state_directory)
    assert profile.training.row_count == 120
    assert profile.warnings == stored["warnings"]
    assert profile.baseline["amount"].mean == stored["baseline"]["amount"]["mean"]
    write_report_page(state_directory, tmp_path / "report.html", [tmp_path / "evidence.json"])
    assert f"{profile.baseline['amount'].mean:.5g}" in (tmp_path / "report.html").read_text()


def test_stored_row_cache_gives_the_same_rows_and_leaves_no_stale_copy(tmp_path):
    extract_archive("6bd944d/row_cache", tmp_path)
    data_path, cache_directory = tmp_path / "data" / "bank-000.parquet", tmp_path / "data" / "cache"
    for path in list(cache_directory.iterdir()):  # The names depend on the absolute data_path.
        path.rename(get_cache_path(data_path, cache_directory, path.name.partition(".")[2]))
    stored_paths = sorted(cache_directory.iterdir())
    assert {path.suffix for path in stored_paths} == {".scan", ".rows", ".lock"}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("duotrain.data.preparation.builder.SMALL_TABLE_VALUE_COUNT", 0)
        _, rows = load_rows(load_job(tmp_path / "job.toml"), data_path)
    for name, expected in json.loads((tmp_path / "rows.json").read_text()).items():
        assert getattr(rows, name).tolist() == expected
    assert sorted(cache_directory.iterdir()) == stored_paths
