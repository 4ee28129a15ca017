"""A private job's first model needs the minimums or every consent, and every party's table."""

import time

import pytest

from duotrain.training.release_bound import MIN_ROW_COUNT, MIN_STEP_COUNT
from support.cluster_harness import create_table, create_workspace
from support.fault_injection.runner import create_run
from support.release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    REFUSING_NODES,
    create_private_run,
    expect_halt,
    list_steps,
    release_model,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster


def create_minimal_run(directory, row_count, bug=""):
    """The job has exactly the minimums, which the nodes apply unchanged."""
    batch_size = MIN_ROW_COUNT // MIN_STEP_COUNT
    training = {"steps": MIN_STEP_COUNT, "batch_size": batch_size}
    job = {"model": {"silo": []}, "training": training}
    workspace = create_workspace(directory, (row_count - 40_000, 40_000), job)
    return create_run(workspace, planted_bug=bug)


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES[:2])
def test_model_of_step_1_is_not_released_without_consent(tmp_path, bug, node_name):
    """Its difference from the public initial weights is the first step's gradient."""
    with create_minimal_run(tmp_path, MIN_ROW_COUNT, bug) as run:
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        message = expect_halt(run, 1, node_name)
        assert "a model of 1 step(s)" in message
        assert f"rows of {REFUSING_NAME}" in message
        assert list_steps(run, "export") == []
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        assert release_model(run, 1) == run.workspace.run_reference(1)


@pytest.mark.parametrize(("bug", "node_name"), REFUSING_NODES)
def test_job_with_too_few_rows_is_refused_before_the_setup(tmp_path, bug, node_name):
    with create_minimal_run(tmp_path, MIN_ROW_COUNT - 1, bug) as run:
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert "at most 99,999 distinct rows" in expect_halt(run, None, node_name)
        assert list_steps(run, "setup") == []


def test_silo_sends_no_validation_rows_below_the_minimums(tmp_path):
    with create_private_run(tmp_path, "ignore_consent_at_servers") as run:
        run.control.set_release_minimums(step_count=4)
        assert "a model of 3 step(s)" in expect_halt(run, 3, REFUSING_NAME)
        assert list_steps(run, "validation") == list_steps(run, "export") == []


def test_rows_of_weight_0_do_not_count_toward_the_minimum(tmp_path):
    table = create_table(600).append_column("w", [[0, 1] * 300])
    job = {"data": {"weight": "w"}, "model": {"silo": []}}
    with create_run(create_workspace(tmp_path, (400, 200), job, table)) as run:
        run.control.set_release_minimums(row_count=301)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        assert "at most 300 distinct rows" in expect_halt(run, None, REFUSING_NAME)
        assert list_steps(run, "step") == []


def test_held_out_rows_do_not_count_toward_the_minimum(tmp_path):
    with create_private_run(tmp_path) as run:
        run.control.set_release_minimums(row_count=300)
        assert "below the minimum" in expect_halt(run, None, "orchestrator")


@pytest.mark.parametrize("minimums", [{"step_count": 4}, {"row_count": 4 * 32}])
def test_early_release_needs_no_consent_at_step_0_or_at_the_minimums(tmp_path, minimums):
    with create_private_run(tmp_path) as run:
        run.control.set_release_minimums(**minimums)
        assert release_model(run, 0)["steps"] == 0
        assert "below the minimum" in expect_halt(run, 3, "orchestrator")
        assert list_steps(run, "step") == []
        assert release_model(run, 4) == run.workspace.run_reference(4)


def test_absent_bank_has_not_consented_to_a_model_below_the_minimums(tmp_path):
    with create_private_run(tmp_path) as run:
        run.control.set_release_minimums(step_count=4)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        train_until_step(run, 3)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        assert f"rows of {REFUSING_NAME}" in expect_halt(run, 3, "orchestrator", REFUSING_NAME)
        assert list_steps(run, "export") == []
        warning = run.wait_for_output("orchestrator", f"is released without {REFUSING_NAME}")
        assert "unless it needs every bank's consent" in warning


@pytest.mark.parametrize(
    ("bug", "warning"),
    [
        ("", f"waits for {REFUSING_NAME}, whose consortium file has another [run] table"),
        ("omit_required_silos", f"is released without {REFUSING_NAME}"),
    ],
    ids=["orchestrator", "helper"],
)
def test_bank_with_another_table_blocks_the_release(tmp_path, bug, warning):
    with create_private_run(tmp_path, bug) as run:
        train_until_step(run, 3)
        run.set_run_table("orchestrator", "helper", "bank-000", release_step=3)
        run.nodes["orchestrator"].flags["absence-timeout"] = 1
        start_until_step(run, None, "bank-000")
        for name in "orchestrator", "helper":
            run.wait_for_refusal(name, "run.release_step")
        run.start_nodes("bank-000")
        run.wait_for_output("orchestrator", warning)
        time.sleep(2)  # Longer than absence-timeout and an export. Load cannot fail the test.
        assert list_steps(run, "export") == []
        with run.take_offline(REFUSING_NAME):
            run.set_run_table(release_step=3)
        assert run.finish()["model_digest"] == run.workspace.compute_reference_digest(3)
