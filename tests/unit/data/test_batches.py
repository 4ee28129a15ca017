import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.run_rules import RunRules
from duotrain.data.batching.batches import BatchStream
from support.data_fixtures import create_job

ROW_COUNTS = st.lists(st.integers(1, 60), min_size=1, max_size=6)
FRACTIONS = st.sampled_from([0.0, 0.2, 0.9])


def create_stream(row_counts, batch_size=8, fraction=0.0, seed=0):
    job = create_job(
        seed=seed, data={"validation_fraction": fraction}, training={"batch_size": batch_size}
    )
    # Only a run before setup version 6 has held-out rows among its stream indexes.
    return BatchStream(job.replace_rules(RunRules(5, 3)) if fraction else job, row_counts)


def get_all_validation_rows(stream):
    offsets = enumerate(stream.offsets[:-1])
    return np.concatenate([stream.list_skipped_rows(index) + offset for index, offset in offsets])


@given(ROW_COUNTS, st.integers(1, 100), FRACTIONS)
def test_each_epoch_visits_each_training_row_once(row_counts, batch_size, fraction):
    stream = create_stream(row_counts, batch_size, fraction)
    size = stream.training_row_count
    rows = np.concatenate(
        [stream.get_stream_rows(s + 1) for s in range(3 * size // batch_size + 1)]
    )
    held_out = get_all_validation_rows(stream)
    assert sum(row_counts) - size == len(held_out)
    for epoch in rows[: 3 * size].reshape(3, size):
        assert sorted([*epoch, *held_out]) == list(range(sum(row_counts)))


@given(ROW_COUNTS, st.integers(1, 10**6), FRACTIONS)
def test_batches_and_validation_rows_do_not_depend_on_the_cut(row_counts, step, fraction):
    stream, central = (
        create_stream(each, 32, fraction) for each in (row_counts, [sum(row_counts)])
    )
    counts = stream.get_wait_counts(step)
    parts = [stream.get_rows(step, index, 0, count) for index, count in enumerate(counts)]
    for index, part in enumerate(parts):
        assert np.all((stream.offsets[index] <= part) & (part < stream.offsets[index + 1]))
    expected = central.get_batch(step, np.array([0]), np.array([32]))
    np.testing.assert_array_equal(np.concatenate(parts), expected)
    np.testing.assert_array_equal(get_all_validation_rows(stream), central.list_skipped_rows(0))


def test_order_differs_between_epochs_and_seeds():
    first, second = (create_stream([100], 100, seed=seed) for seed in (0, 1))
    orders = [first.get_stream_rows(1), first.get_stream_rows(2), second.get_stream_rows(1)]
    assert len({tuple(order) for order in orders}) == 3


@given(ROW_COUNTS, st.data())
def test_rows_at_any_debt_are_a_slice_of_the_silos_queue(row_counts, data):
    stream = create_stream(row_counts)
    silo = data.draw(st.integers(0, len(row_counts) - 1))
    parts = [stream.get_rows(s, silo, 0, stream.get_wait_counts(s)[silo]) for s in range(1, 101)]
    queue = np.concatenate(parts)
    for _ in range(5):
        step = data.draw(st.integers(1, 100))
        start = data.draw(st.integers(0, len(queue) - 1))
        count = data.draw(st.integers(1, min(20, len(queue) - start)))
        debt = sum(map(len, parts[: step - 1])) - start
        actual = stream.get_rows(step, silo, debt, count)
        np.testing.assert_array_equal(actual, queue[start : start + count])


def test_debt_from_before_the_first_step_is_refused():
    with pytest.raises(ValueError, match="cannot owe"):
        create_stream([10]).get_rows(3, 0, 17, 1)
