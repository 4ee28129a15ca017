"""What the helper, the silos and the workers refuse of an orchestrator's top-up."""

import pytest
from msgspec.structs import replace

from duotrain.protocol.messages import Attempt
from duotrain.protocol.top_ups import can_keep_terms, is_valid_top_up
from duotrain.training.model import SplitModel
from duotrain.training.placement.run_layout import RunLayout
from support.data_fixtures import create_job

JOB = create_job(training={"batch_size": 100, "steps": 200, "straggler_policy": "defer"})
LAYOUT = RunLayout(JOB, list(range(2000, 1000, -100)), 1)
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
        {"sum_bit_count": 48},
        {"kept_silos": [3]},
    ],
    ids=str,
)
def test_worker_keeps_no_term_of_a_base_that_differs(fields):
    assert can_keep_terms(TOP_UP, BASE)
    assert not can_keep_terms(TOP_UP, replace(BASE, **fields))


def test_top_up_with_a_narrow_sum_has_no_more_participants_than_its_base():
    base = replace(BASE, participants=list(range(8)))
    assert can_keep_terms(TOP_UP, base)
    assert not can_keep_terms(replace(TOP_UP, sum_bit_count=48), replace(base, sum_bit_count=48))
