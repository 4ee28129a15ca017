"""Runs before setup version 6 hold out rows by their indexes."""

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from duotrain.compatibility.positional_split import resolve_split
from duotrain.config.run_rules import RunRules
from duotrain.data.batching.batches import BatchStream
from support.data_fixtures import create_job

ROW_COUNTS = {"a": 400, "b": 100, "c": 100, "d": 100, "e": 37}


def create_split_job(fraction=0.2, seed=1, is_warm=True):
    model = {"warm_start": "start.safetensors"} if is_warm else {}
    job = create_job(seed=seed, data={"validation_fraction": fraction}, model=model)
    return job.replace_rules(RunRules(5, 3))


def create_history(row_counts, fraction=0.2):
    return resolve_split(create_split_job(fraction, is_warm=False), row_counts, None).history


def list_rows(job, row_counts, segments=()):
    """Return one epoch's global indexes in order, and the held-out ones."""
    sizes = list(row_counts.values())
    row_count = BatchStream(job, sizes, segments).training_row_count
    training = msgspec.structs.replace(job.training, batch_size=row_count)
    stream = BatchStream(msgspec.structs.replace(job, training=training), sizes, segments)
    held_out = np.concatenate(
        [stream.list_skipped_rows(i) + stream.offsets[i] for i in range(len(sizes))]
    )
    return stream.get_stream_rows(1).tolist(), held_out.tolist()


@given(st.lists(st.sets(st.sampled_from("abcde"), min_size=1), min_size=2, max_size=5), st.data())
def test_no_run_validates_on_a_row_that_an_earlier_run_trained_on(rosters, data):
    history, trained_rows, fraction = None, set(), 0.3
    for index, roster in enumerate(rosters):
        has_permanent_bank = bool(set.intersection(*rosters[: index + 1]))
        has_joined_bank = set.union(*rosters[: index + 1]) != rosters[0]
        fraction -= data.draw(st.sampled_from([0, 0.05]))
        job = create_split_job(fraction, data.draw(st.integers(1, 2)), is_warm=index > 0)
        row_counts = {name: ROW_COUNTS[name] + ord(name) for name in sorted(roster)}
        segments, history = resolve_split(job, row_counts, history)
        rows = [(name, row) for name, count in row_counts.items() for row in range(count)]
        training, held_out = list_rows(job, row_counts, segments)
        assert held_out or (has_joined_bank and not has_permanent_bank)
        assert sorted(training + held_out) == list(range(len(rows)))
        assert trained_rows.isdisjoint(rows[row] for row in held_out)
        trained_rows.update(rows[row] for row in training)


def test_returning_bank_has_no_held_out_rows_after_a_new_name_may_have_trained_on_them():
    job, row_counts = create_split_job(), {"a": 400, "b": 100, "c": 50}
    merged = resolve_split(job, {"a": 400, "bc": 149}, create_history(row_counts))
    split = resolve_split(job, row_counts, merged.history)
    expected_rows = [row for row in list_rows(job, row_counts)[1] if row < 400]
    assert list_rows(job, row_counts, split.segments)[1] == expected_rows


def test_joining_bank_has_held_out_rows_if_no_bank_has_left():
    job, row_counts = create_split_job(), ROW_COUNTS | {"x": 200}
    split = resolve_split(job, row_counts, create_history(ROW_COUNTS))
    assert sum(row >= 737 for row in list_rows(job, row_counts, split.segments)[1]) == 40


@pytest.mark.parametrize(
    "row_counts",
    [ROW_COUNTS, {"all": 737}, {"a": 400, "x": 337}, {"a": 50, "b": 100, "c": 587}],
)
def test_the_same_table_has_the_batches_of_a_first_run_under_any_cut(row_counts):
    job = create_split_job()
    split = resolve_split(job, row_counts, create_history(ROW_COUNTS))
    assert list_rows(job, row_counts, split.segments) == list_rows(job, ROW_COUNTS)


def test_batches_do_not_depend_on_the_cut_of_joining_rows():
    job, history = create_split_job(), create_history(ROW_COUNTS)
    cuts = [{"b": 100, "x": 300}, {"b": 100, "x": 120, "y": 180}]
    first, second = (list_rows(job, cut, resolve_split(job, cut, history).segments) for cut in cuts)
    assert first == second


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.lists(st.sets(st.sampled_from("abcde"), min_size=1), min_size=2, max_size=5))
def test_each_bank_has_exactly_the_documented_holdout(rosters):
    """Distinct row counts exclude pairings, so the documented rule gives the exact result."""
    sizes, history, expected = {"a": 400, "b": 100, "c": 113, "d": 171, "e": 37}, None, {}
    for index, roster in enumerate(rosters):
        row_counts = {name: sizes[name] for name in sorted(roster)}
        split = resolve_split(create_split_job(0.3, index, index > 0), row_counts, history)
        rows = [(name, row) for name, count in row_counts.items() for row in range(count)]
        held_out = {
            rows[i] for i in list_rows(create_split_job(0.3), row_counts, split.segments)[1]
        }
        new_names, absent_names = roster - expected.keys(), expected.keys() - roster
        if new_names and absent_names:
            expected |= {name: set() for name in new_names | absent_names}
        elif new_names:
            expected |= {name: {row for row in held_out if row[0] == name} for name in new_names}
            held_out_count = sum(len(expected[name]) for name in new_names)
            assert held_out_count == round(0.3 * sum(sizes[name] for name in new_names))
        assert held_out == set().union(*(expected[name] for name in roster))
        if not held_out:
            return
        history = split.history
