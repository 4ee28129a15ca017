"""What the helper, the silos and the workers refuse of an orchestrator's top-up."""

import pytest
from msgspec.structs import replace

from duotrain.protocol.messages import Attempt
from duotrain.protocol.top_ups import can_keep_terms, is_valid_top_up, must_store_plan
from duotrain.training.model import SplitModel
from duotrain.training.placement.plan_history import PlanHistory, SiloReport
from duotrain.training.placement.run_layout import RunLayout
from support.data_fixtures import create_job

JOB = create_job(training={"batch_size": 100, "steps": 200, "straggler_policy": "defer"})
LAYOUT = RunLayout(JOB, list(range(2000, 1000, -100)))
BASE = Attempt(b"base", "step", 3, 2, [b"parent"], list(range(10)), [10] * 10, [], [0])
TOP_UP = replace(
    BASE,
    id=b"top-up",
    participants=list(range(9)),
    row_counts=[14, 13, 13, *[10] * 6, 0],
    base_id=BASE.id,
    kept_silos=list(range(3, 9)),
)


@pytest.mark.parametrize(
    "fields",
    [
        {"kind": "validation"},
        {"base_id": b""},
        {"kept_silos": []},
        {"kept_silos": [2, 3, 4]},  # Only two witnesses would compute.
        {"kept_silos": [8, 9]},
        {"kept_silos": [4, 4]},
        {"dealers": [3]},
    ],
    ids=str,
)
def test_invalid_top_up_is_refused(fields):
    model = SplitModel(JOB)
    assert is_valid_top_up(model, LAYOUT, TOP_UP)
    assert not is_valid_top_up(model, LAYOUT, replace(TOP_UP, **fields))


@pytest.mark.parametrize(
    "fields",
    [
        {"kind": "checkpoint", "row_counts": []},
        {"step": 1},
        {"parent_attempts": [b"other"]},
        {"debts": [1, -1, *[0] * 8]},
        {"row_counts": [*[10] * 8, 9, 11]},
        {"worker_weights": [[1], [4]]},
        {"kept_silos": [3]},
    ],
    ids=str,
)
def test_worker_keeps_no_term_of_a_base_that_differs(fields):
    assert can_keep_terms(TOP_UP, BASE)
    assert not can_keep_terms(TOP_UP, replace(BASE, **fields))


def list_storing_silos(layout, counts):
    model, attempt = SplitModel(layout.job), replace(BASE, row_counts=counts)
    return [i for i, n in enumerate(counts) if n and must_store_plan(model, layout, attempt, i)]


@pytest.mark.parametrize(
    ("late_silos", "end_index"), [([20], 16), ([0, 4], 16), ([0, 1, 4], 24), ([2, 3, 4, 5], 24)]
)
def test_helper_without_plans_needs_the_report_of_a_silo_that_stored_one(late_silos, end_index):
    job = create_job(training={"batch_size": 500, "steps": 200, "straggler_policy": "defer"})
    layout = RunLayout(job, list(range(2400, 2160, -10)))
    counts = PlanHistory().choose_plan(layout, 1, [], late_silos)
    storing_silos = list_storing_silos(layout, counts)
    assert storing_silos == [index for index in range(end_index) if index not in late_silos]
    other_counts = PlanHistory().choose_plan(layout, 1, [], [7])
    all_reports = [SiloReport(index, [], True) for index in range(24)]
    reports = [report for report in all_reports if report.silo_index not in storing_silos]
    assert not PlanHistory().admit_plan(layout, 1, [], other_counts, reports)
    assert PlanHistory().admit_plan(layout, 1, [], other_counts, all_reports)


def test_every_silo_stores_its_plans_in_a_job_without_top_ups():
    job = replace(JOB, mode="plaintext")
    assert list_storing_silos(RunLayout(job, [100] * 20), [5] * 20) == list(range(20))
