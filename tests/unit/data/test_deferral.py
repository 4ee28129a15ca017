import itertools
from unittest import mock

import numpy as np
import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

from duotrain.data.batching.batches import BatchStream
from duotrain.data.batching.deferral import check_plan, plan_step
from duotrain.data.synthetic.generator import divide_rows
from duotrain.errors import HaltError
from duotrain.ring.kernels import apportion_rows
from support.data_fixtures import create_job

BANK_SIZES = divide_rows(14, 2_000_000)
NO_DEBTS = np.zeros(14, np.int64)
VERSION_1_COUNTS = [3567, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 266, 263]


def create_stream(row_counts=BANK_SIZES, **training):
    defaults = {"batch_size": 4096, "steps": 200, "straggler_policy": "defer"}
    return BatchStream(create_job(training=defaults | training), row_counts)


def run_plans(stream, get_late_silos):
    """Yield (step, debts before, counts, late silos). A step that waits has no late silo."""
    debts = np.zeros_like(stream.row_counts)
    for step in range(1, stream.job.training.steps + 1):
        late_silos = get_late_silos(step)
        if (counts := plan_step(stream, step, debts, late_silos)) is None:
            counts, late_silos = plan_step(stream, step, debts, set()), set()
        yield step, debts, counts, late_silos
        debts = debts + stream.get_wait_counts(step) - counts
    assert not debts.any()


@given(
    row_counts=st.lists(st.sampled_from([1, 3, 40, 100, 500]), min_size=2, max_size=8),
    batch_size=st.sampled_from([1, 5, 32, 200]),
    max_deferred_steps=st.sampled_from([1, 3, 20]),
    minimum=st.integers(1, 3),
    pauses=st.lists(st.tuples(st.integers(0, 7), st.integers(1, 50), st.integers(1, 50))),
)
def test_any_pauses_keep_every_bound(row_counts, batch_size, max_deferred_steps, minimum, pauses):
    settings = {
        "batch_size": batch_size,
        "steps": 50,
        "max_deferred_steps": max_deferred_steps,
        "min_contributing_silos": minimum,
    }
    stream, silo_stream = (create_stream(row_counts, **settings) for _ in range(2))

    def get_late_silos(step):
        return {silo % len(row_counts) for silo, first, n in pauses if first <= step < first + n}

    batches, schedule = [], []
    for step, debts, counts, late_silos in run_plans(stream, get_late_silos):
        check_plan(silo_stream, step, debts, counts)
        wait_counts = stream.get_wait_counts(step)
        schedule.append(wait_counts)
        batches.append(stream.get_batch(step, debts, counts))
        assert len(batches[-1]) == counts.sum() == batch_size
        assert not counts[list(late_silos)].any()
        is_responsive = ~np.isin(np.arange(len(counts)), list(late_silos))
        assert np.all(2 * counts[is_responsive] >= wait_counts[is_responsive])
        if (is_deferred := (counts == 0) & (wait_counts > 0)).any():
            assert np.count_nonzero(counts) >= minimum
            assert np.all((debts + wait_counts <= sum(schedule[-max_deferred_steps:]))[is_deferred])
        if not late_silos and not debts.any():
            np.testing.assert_array_equal(counts, wait_counts)
    expected = np.concatenate([stream.get_stream_rows(step) for step in range(1, 51)])
    np.testing.assert_array_equal(np.sort(np.concatenate(batches)), np.sort(expected))


@pytest.mark.parametrize("silo", [0, 1, 13])
def test_paused_bank_never_blocks_and_repays_at_half_its_rate(silo):
    stream = create_stream()
    extra_limit = np.ceil(4096 * BANK_SIZES[silo] / BANK_SIZES.sum() / 2)
    for step, debts, counts, _ in run_plans(stream, lambda step: {silo} if step <= 40 else set()):
        assert (counts[silo] == 0) == (step <= 40)
        assert counts[silo] <= stream.get_wait_counts(step)[silo] + extra_limit
        assert step <= 125 or not debts.any()


def test_absent_bank_is_deferred_for_max_deferred_steps():
    plans = run_plans(create_stream(max_deferred_steps=10), lambda step: {0})
    assert next(step for step, _, counts, _ in plans if counts[0]) == 11


def test_step_waits_past_each_bound():
    assert plan_step(create_stream(), 1, NO_DEBTS, {0}) is not None
    assert plan_step(create_stream(straggler_policy="wait"), 1, NO_DEBTS, {0}) is None
    assert plan_step(create_stream(min_contributing_silos=14), 1, NO_DEBTS, {0}) is None
    assert plan_step(create_stream(), 200, NO_DEBTS, {0}) is None
    assert plan_step(create_stream(), 1, NO_DEBTS, set(range(11))) is None


def test_late_silo_without_rows_does_not_block_under_wait():
    stream = create_stream([10**6, 1], straggler_policy="wait", batch_size=8)
    assert plan_step(stream, 1, np.zeros(2, np.int64), {1}).tolist() == [8, 0]


def test_plans_that_single_out_a_bank_are_refused():
    stream = create_stream()
    wait_counts = stream.get_wait_counts(1)
    moved_row = wait_counts + np.array([1, -1] + [0] * 12)
    plans = [[4096] + [0] * 13, [4094, 1, 1] + [0] * 11, [4083] + [1] * 13, moved_row]
    for counts in [*plans, wait_counts - 1, wait_counts[:-1]]:
        with pytest.raises(HaltError, match="not one that the job allows"):
            check_plan(stream, 1, NO_DEBTS, np.array(counts))
    deferred_counts = plan_step(stream, 1, NO_DEBTS, {3})
    with pytest.raises(HaltError, match="straggler_policy wait"):
        check_plan(create_stream(straggler_policy="wait"), 1, NO_DEBTS, deferred_counts)


def test_neither_the_first_plan_nor_a_later_deferral_computes_many_batches():
    stream = create_stream(steps=2000)
    with mock.patch.object(stream, "get_stream_rows", wraps=stream.get_stream_rows) as compute_rows:
        for step in range(700, 740):
            plan_step(stream, step, NO_DEBTS, {0} if step == 739 else ())
            assert compute_rows.call_count <= 34
            compute_rows.reset_mock()


def count_rows_beside_two_largest(counts, other_counts):
    differences = np.sort(np.abs(counts - other_counts))
    return differences[:-2].sum(), differences[-1]


@pytest.mark.parametrize("seed", range(4))
def test_no_late_set_lets_one_bank_dominate_a_batch_or_a_difference(seed):
    stream, generator = create_stream(steps=120), np.random.default_rng(seed)

    def draw_late_silos(step):
        return set(generator.permutation(14)[: generator.integers(12)].tolist())

    deferred_count = 0
    for step, debts, counts, _ in run_plans(stream, draw_late_silos):
        base_counts = plan_step(stream, step, debts, ())
        if not np.array_equal(counts, base_counts):
            deferred_count += 1
            assert counts.max() <= 0.75 * 4096
            other_row_count, largest_term = count_rows_beside_two_largest(counts, base_counts)
            assert 8 * other_row_count >= largest_term
    assert deferred_count >= 20


@pytest.mark.parametrize("silo", [0, 1, 13])
def test_bank_can_be_deferred_while_any_other_repays(silo):
    stream = create_stream(steps=1000)
    plans = run_plans(stream, lambda step: {silo} if step <= 20 else set())
    for step, debts, _, _ in itertools.islice(plans, 20, 70):
        assert all(plan_step(stream, step, debts, {late}) is not None for late in range(14))


def test_bank_with_one_row_is_deferred_among_rows_of_several_banks():
    stream = create_stream(divide_rows(1000, 2_000_000))
    debts, wait_counts = np.zeros(1000, np.int64), stream.get_wait_counts(1)
    for silo in np.flatnonzero(wait_counts == 1)[::40]:
        counts = plan_step(stream, 1, debts, {silo})
        check_plan(stream, 1, debts, counts)
        assert counts[silo] == 0
        assert count_rows_beside_two_largest(counts, wait_counts)[0] >= 4


def test_dominated_batch_of_protocol_version_1_is_only_replayed():
    stream, counts = create_stream(), np.array(VERSION_1_COUNTS)
    check_plan(stream, 1, NO_DEBTS, counts, is_logged=True)
    with pytest.raises(HaltError, match="not one that the job allows"):
        check_plan(stream, 1, NO_DEBTS, counts)
    with pytest.raises(HaltError, match="not one that the job allows"):
        check_plan(stream, 1, NO_DEBTS, counts[::-1], is_logged=True)


@given(
    capacities=st.lists(st.sampled_from([0, 1, 1, 2, 3, 5, 9, 15, 400]), min_size=1, max_size=40),
    fraction=st.floats(0, 1),
)
def test_rows_are_apportioned_by_priority_and_then_by_silo_index(capacities, fraction):
    assume(any(capacities))
    row_count = max(1, round(fraction * sum(capacities)))
    rows = [((rank + 0.5) / n, index) for index, n in enumerate(capacities) for rank in range(n)]
    indexes = [index for _, index in sorted(rows)[:row_count]]
    expected = np.bincount(indexes, minlength=len(capacities))
    assert apportion_rows(np.array(capacities), row_count).tolist() == expected.tolist()


@pytest.mark.parametrize(
    ("capacities", "row_count"), [([2, -1], 1), ([2**31], 1), ([2, 3], 6), ([2, 3], 0), ([], 1)]
)
def test_apportionment_refuses_invalid_arguments(capacities, row_count):
    with pytest.raises(ValueError, match="must be in"):
        apportion_rows(np.array(capacities, np.int64), row_count)
