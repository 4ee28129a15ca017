"""No change of the banks between warm starts moves a row into or out of the holdout."""

from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.data.preparation.table import scan_table
from support.data_fixtures import create_job


def create_rows(random):
    return [random.random() for _ in range(random.randint(500, 4000))]


def change_banks(random, banks, absent_banks, index):
    """Apply one change in place. A row keeps its identity under any bank name."""
    new_name, name = f"{random.choice('acz')}{index}", random.choice(sorted(banks))
    change = random.choice(["join", "leave", "return", "rename", "merge", "split", "shuffle"])
    if change == "join":
        banks[new_name] = create_rows(random)
    elif change == "leave" and len(banks) > 1:
        absent_banks[name] = banks.pop(name)
    elif change == "return" and absent_banks:
        name = random.choice(sorted(absent_banks))
        rows = absent_banks.pop(name)
        for other_name in [other for other in banks if not set(rows).isdisjoint(banks[other])]:
            absent_banks[other_name] = banks.pop(other_name)
        banks[random.choice([name, new_name])] = rows
    elif change == "shuffle":
        random.shuffle(banks[name])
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


@pytest.mark.parametrize("seed", range(20))
def test_no_regrouping_of_banks_validates_on_a_trained_row(tmp_path, seed):
    random, absent_banks, trained_rows, held_out_rows = Random(seed), {}, set(), set()
    banks = {name: create_rows(random) for name in "abcd"}
    data = {"label": "y", "numeric": ["x"], "log1p": [], "categorical": {}}
    for index in range(5):
        job = create_job(seed=index, data=data | {"validation_fraction": 0.3})
        for name, rows in banks.items():
            path = tmp_path / f"{index}-{name}.parquet"
            pq.write_table(pa.table({"x": rows, "y": np.arange(len(rows)) % 2}), path)
            indexes = scan_table(job, path, tmp_path, isolate=False).holdout.list_held_out_rows()
            assert len(indexes) / len(rows) == pytest.approx(0.3, abs=0.15)
            held_out_rows.update(np.take(rows, indexes))
            trained_rows.update(np.delete(rows, indexes))
        for change_index in range(random.randint(1, 2)):
            change_banks(random, banks, absent_banks, f"{index}{change_index}")
    assert held_out_rows.isdisjoint(trained_rows)
