"""The minimums that follow from the setup's results, which only the banks have."""

import json

import pytest

from cluster.compatibility.archives import RUNS, extract_run
from duotrain.config.consortium import load_consortium
from duotrain.net.identities.identity import load_identity
from support.cluster_harness import create_table, create_workspace
from support.fault_injection import runner
from support.fault_injection.runner import create_run
from support.release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    create_private_run,
    expect_halt,
    interrupt_release,
    list_steps,
    release_model,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster

OTHER_NAME = "bank-000"
STORED_NAME = "0c1e8b0/server_only_interrupted"


def test_too_few_rows_of_a_class_need_every_consent(tmp_path):
    with create_private_run(tmp_path, steps=12) as run:
        run.control.set_release_minimums(class_row_count=50)
        assert "training rows of each class" in expect_halt(run, None, REFUSING_NAME)
        assert list_steps(run, "step") == []
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        assert release_model(run, None)["model_digest"] == run.workspace.compute_reference_digest()


@pytest.mark.parametrize("refusing_count", [1, 4])
def test_every_node_reports_the_class_minimum(tmp_path, refusing_count):
    job = {"model": {"silo": []}, "training": {"steps": 12}}
    with create_run(create_workspace(tmp_path, (200,) * 4, job)) as run:
        run.control.set_release_minimums(class_row_count=1000)
        for index in range(refusing_count):
            run.nodes[f"bank-{index:03}"].flags[CONSENT_FLAG] = None
        start_until_step(run, None)
        lines = run.expect_failures(*run.nodes)
    assert all("training rows of each class" in line for line in lines)
    assert any(line.startswith("error: a model of 12 step(s) is below") for line in lines)


def test_servers_wait_for_a_bank_that_restarts_without_its_consent(tmp_path):
    with create_private_run(tmp_path, steps=12) as run:
        run.control.set_release_minimums(class_row_count=50)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        train_until_step(run, 3)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        start_until_step(run, None)
        assert "training rows of each class" in run.expect_failures(REFUSING_NAME)[0]
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        run.start_nodes(REFUSING_NAME)
        assert run.finish()["model_digest"] == run.workspace.compute_reference_digest()


def test_bank_that_restarts_without_its_consent_before_a_release_step_halts_no_server(tmp_path):
    with create_private_run(tmp_path, steps=40) as run:
        run.control.set_release_minimums(class_row_count=50)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        run.set_run_table(release_step=30)
        run.start_nodes(*run.nodes)
        run.advance_to(3)
        with run.take_offline(REFUSING_NAME):
            run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
            run.control.set_step_limit(None)
        assert "training rows of each class" in run.expect_failures(REFUSING_NAME)[0]
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        run.start_nodes(REFUSING_NAME)
        assert run.finish()["model_digest"] == run.workspace.compute_reference_digest(30)


def test_every_node_reports_the_refusal_of_the_last_release(tmp_path):
    with create_private_run(tmp_path, steps=12) as run:
        run.control.set_release_minimums(class_row_count=50)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        interrupt_release(run, None, "validation")
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        start_until_step(run, None)
        lines = run.expect_failures(*run.nodes)
        assert all("training rows of each class" in line for line in lines)
        assert list_steps(run, "export") == []


def test_every_node_reports_a_later_release_step_below_the_class_minimum(tmp_path):
    with create_private_run(tmp_path, row_counts=(600, 600), steps=40) as run:
        run.control.set_release_minimums(class_row_count=10)
        train_until_step(run, 1)
        run.set_run_table(release_step=3)
        start_until_step(run, None)
        lines = run.expect_failures(*run.nodes)
        assert all("training rows of each class" in line for line in lines)


@pytest.mark.parametrize(
    ("minimums", "reason"),
    [({"row_count": 90}, "at most 48 distinct rows"), ({"class_row_count": 10}, "of each class")],
)
def test_consenting_bank_applies_the_minimums_for_an_absent_one(tmp_path, minimums, reason):
    table = create_table(1200).append_column("w", [[0, 1] * 600])
    job = {"data": {"weight": "w"}, "model": {"silo": []}, "training": {"steps": 40}}
    with create_run(create_workspace(tmp_path, (600, 600), job, table)) as run:
        run.control.set_release_minimums(**minimums)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        train_until_step(run, 3)
        run.set_run_table(release_step=3)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        start_until_step(run, None, REFUSING_NAME)
        for node in run.nodes.values():
            node.is_supervised = False
        bank_line, server_line = run.expect_failures(OTHER_NAME, "orchestrator")
        assert reason in bank_line
        assert f"{OTHER_NAME} refuses a model below the minimums" in server_line
        assert "48" not in server_line  # Only the banks know the count of significant rows.
        run.stop_nodes(*run.nodes)
        assert list_steps(run, "export") == []
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        assert release_model(run, None)["steps"] == 3


@pytest.mark.parametrize(("class_row_count", "has_curve"), [(10, True), (40, False)])
def test_histogram_needs_the_minimum_of_positive_rows(tmp_path, class_row_count, has_curve):
    job = {"model": {"silo": []}, "data": {"validation_fraction": 0.5}, "training": {"steps": 3}}
    workspace = create_workspace(tmp_path, (600, 200), job)
    with create_run(workspace) as run:
        run.control.set_release_minimums(class_row_count=class_row_count)
        assert release_model(run, None) == workspace.run_reference()
        entry = json.loads((run.get_state_directory(OTHER_NAME) / "validation.jsonl").read_text())
    assert (len(entry["curve"]["recall"]) > 1) == has_curve


def test_stored_run_without_class_counts_has_no_histogram(tmp_path):
    workspace = extract_run(STORED_NAME, tmp_path)
    assert "roc_auc" in workspace.run_cluster()["validation"]
    entry = json.loads((workspace.run_directory / OTHER_NAME / "validation.jsonl").read_text())
    assert len(entry["curve"]["recall"]) == 1


@pytest.fixture
def stored_run(tmp_path, monkeypatch):
    """The banks have 24, 7 and 6 fraud rows among 96, 41 and 24 training rows."""
    monkeypatch.setattr(runner, "generate_identity", lambda _, directory: load_identity(directory))
    workspace = extract_run(STORED_NAME, tmp_path)
    run_id = load_consortium(workspace.run_directory / "consortium.toml").run.id
    with create_run(workspace) as run:
        run.set_run_table(id=run_id)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        yield run


def test_stored_run_with_uneven_fraud_rates_resumes_without_consent(stored_run):
    """The minimum is 12 rows, and the banks beside the largest have 13."""
    stored_run.control.set_release_minimums(class_row_count=1, rows_per_input=3)
    assert release_model(stored_run, None)["model_digest"] == RUNS[STORED_NAME]["final_digest"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its setup record has no counts")
def test_stored_private_run_compares_its_class_counts(stored_run):
    stored_run.control.set_release_minimums(class_row_count=100)
    assert "training rows of each class" in expect_halt(stored_run, None, REFUSING_NAME)
    assert list_steps(stored_run, "step")[-1] == RUNS[STORED_NAME]["stop_step"]
    stored_run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
    assert release_model(stored_run, None)["model_digest"] == RUNS[STORED_NAME]["final_digest"]
