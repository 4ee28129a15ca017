"""Chains of warm starts have the documented holdout, and never validate on a trained row."""

from itertools import product
from random import Random

from hypothesis import given, settings
from hypothesis import strategies as st

from data_fixtures import create_split_job
from duotrain.compatibility.positional_split import iterate_held_out_rows, resolve_split


def list_held_out_rows(split, rows, fraction):
    chunks = iterate_held_out_rows(split.segments, fraction)
    return {rows[index] for chunk in chunks for index in chunk}


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.lists(st.sets(st.sampled_from("abcde"), min_size=1), min_size=2, max_size=5))
def test_each_bank_has_exactly_the_documented_holdout(rosters):
    """Distinct row counts exclude pairings, so the documented rule gives the exact result."""
    sizes, history, expected = {"a": 400, "b": 100, "c": 113, "d": 171, "e": 37}, None, {}
    for index, roster in enumerate(rosters):
        row_counts = {name: sizes[name] for name in sorted(roster)}
        split = resolve_split(create_split_job(0.3, index, index > 0), row_counts, history)
        rows = [(name, row) for name, count in row_counts.items() for row in range(count)]
        held_out = list_held_out_rows(split, rows, 0.3)
        new_names, absent_names = roster - expected.keys(), expected.keys() - roster
        if new_names and absent_names:
            expected |= {name: set() for name in new_names | absent_names}
        elif new_names:
            expected |= {name: {row for row in held_out if row[0] == name} for name in new_names}
            held_out_count = sum(len(expected[name]) for name in new_names)
            assert held_out_count == round(0.3 * sum(sizes[name] for name in new_names))
        assert held_out == set().union(*(expected[name] for name in roster))
        assert (split.refusal is None) == bool(held_out)
        if split.refusal:
            return
        history = split.history


def change_banks(random, banks, absent_banks, index):
    """Apply one change in place. A row keeps its identity under any bank name."""
    new_name, name = f"{random.choice('acz')}{index}", random.choice(sorted(banks))
    change = random.choice(["join", "leave", "return", "rename", "merge", "split"])
    if change == "join":
        banks[new_name] = list(product([new_name], range(random.randint(500, 4000))))
    elif change == "leave" and len(banks) > 1:
        absent_banks[name] = banks.pop(name)
    elif change == "return" and absent_banks:
        name = random.choice(sorted(absent_banks))
        rows = absent_banks.pop(name)
        for other_name in [other for other in banks if not set(rows).isdisjoint(banks[other])]:
            absent_banks[other_name] = banks.pop(other_name)
        banks[random.choice([name, new_name])] = rows
    elif change == "rename":
        absent_banks[name] = banks[new_name] = banks.pop(name)
    elif change == "merge" and len(banks) > 1:
        parts = {part: banks.pop(part) for part in sorted(random.sample(sorted(banks), 2))}
        absent_banks |= parts
        banks[new_name] = [row for rows in parts.values() for row in rows][random.randint(0, 1) :]
    elif change == "split" and len(banks[name]) > 400:
        rows = absent_banks[name] = banks.pop(name)
        offset = random.randint(100, len(rows) - 100)
        banks[f"{new_name}x"], banks[f"{new_name}y"] = rows[:offset], rows[offset:]


def find_trained_validation_rows(seed):
    """Return the row counts of a chain that validates on a trained row, or None."""
    random, absent_banks, trained_rows, history, earlier_rows, chain = (
        Random(seed),
        {},
        set(),
        None,
        [],
        [],
    )
    banks = {name: list(product([name], range(random.randint(500, 4000)))) for name in "abcd"}
    for index in range(5):
        row_counts = {name: len(banks[name]) for name in sorted(banks)}
        chain.append(row_counts)
        job = create_split_job(0.3, index, index > 0)
        split = resolve_split(job, row_counts, history)
        compared_rows = [row for name in split.compared_names for row in banks[name]]
        if split.refusal or (split.compared_names and compared_rows != earlier_rows):
            return None
        history, earlier_rows = split.history, [row for name in row_counts for row in banks[name]]
        held_out = list_held_out_rows(split, earlier_rows, 0.3)
        if held_out & trained_rows:
            return chain
        trained_rows |= set(earlier_rows) - held_out
        for change_index in range(random.randint(1, 2)):
            change_banks(random, banks, absent_banks, f"{index}{change_index}")
    return None


def test_no_regrouping_of_banks_validates_on_a_trained_row():
    assert [chain for seed in range(150) if (chain := find_trained_validation_rows(seed))] == []
