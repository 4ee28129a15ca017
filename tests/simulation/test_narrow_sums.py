"""Narrow sums and their overflow. mutants.py has two further schedules."""

from unittest import mock

import pytest

from duotrain.coordinator.orchestration.proposals import ProposalBuilder
from simulation import standby_runs
from simulation.mutant_schedules import NARROW_BIT_COUNT, list_sum_bit_counts, overflow_once
from simulation.scripted import start_run


@pytest.mark.parametrize(
    ("fields", "expected_bit_count"),
    [
        ({}, NARROW_BIT_COUNT),
        ({"has_clipping": True}, NARROW_BIT_COUNT),
        ({"straggler_policy": "defer"}, NARROW_BIT_COUNT),
        (
            {"worker_count": 3, "has_collector_groups": True, "has_small_limits": True},
            NARROW_BIT_COUNT,
        ),
        ({"straggler_policy": "defer", "has_clipping": True}, 0),
        ({"mode": "plaintext"}, 0),
        ({"model": "private"}, 0),
    ],
)
def test_sums_are_narrow_where_the_job_allows_it(fields, expected_bit_count):
    with start_run(step_count=3, has_several_hosts=True, **fields) as run:
        run.check_end()
        assert list_sum_bit_counts(run) == [expected_bit_count] * 3


@pytest.mark.parametrize("policy", ["wait", "defer"])
def test_overflow_costs_one_abort_and_is_logged(policy):
    fields = {"step_count": 6, "has_several_hosts": True, "straggler_policy": policy}
    with overflow_once(call_count=7), start_run(**fields) as run:
        run.check_end()
        assert list_sum_bit_counts(run) == [NARROW_BIT_COUNT] * 2 + [0] * 4
        (abort,) = run.list_aborts()
        assert "exceeds its share of the narrow sum" in abort
        warnings = [line for line in run.world.trace if "continues with 64 bits" in line]
        assert sum(" warning: " in line for line in warnings) == 2  # Bank and orchestrator.


def test_standby_keeps_full_words_after_a_takeover():
    with (
        overflow_once(call_count=7) as check,
        standby_runs.start_run(step_count=30, has_several_hosts=True) as run,
    ):
        run.wait_until(lambda: run.step >= 15)
        check_count = check.call_count
        run.lose_node("orchestrator")
        run.check_models()
        assert list_sum_bit_counts(run) == [NARROW_BIT_COUNT] * 2 + [0] * 28
        assert check.call_count == check_count


def test_helper_refuses_a_narrow_sum_after_full_words():
    def choose_bit_count(builder, kind):
        head = builder._context.ledger.head
        return NARROW_BIT_COUNT * (kind == "step" and head is not None and head.step > 0)

    with (
        mock.patch.object(ProposalBuilder, "_choose_sum_bit_count", choose_bit_count),
        start_run(has_several_hosts=True) as run,
    ):
        with pytest.raises(AssertionError, match=r"refused the step attempt.*with full words"):
            run.advance_by(10)
        assert not any(list_sum_bit_counts(run))
