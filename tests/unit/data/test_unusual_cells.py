"""Rare cells and listed values are read, or refused with their location."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.errors import ConfigError, DataError
from support.data_fixtures import create_job, load_rows


@pytest.mark.parametrize("name", ["c", "x"])
@pytest.mark.parametrize("storage", ["string", "large_string", "dictionary"])
def test_invalid_utf_8_in_a_parquet_string_is_located(tmp_path, name, storage):
    cells = pa.array([b"1", None, b"caf\xe9"]).view(pa.string())
    cells = cells.dictionary_encode() if storage == "dictionary" else cells.cast(storage)
    columns = {"x": [1, 2, 3], "c": [1, 2, 3], "y": [0, 1, 0]} | {name: cells}
    pq.write_table(pa.table(columns), path := tmp_path / "bank.parquet")
    with pytest.raises(DataError, match=f"row 3, column '{name}': the text is not UTF-8"):
        load_rows(create_job(data={"categorical": {"c": {"buckets": 8}}}), path)


@pytest.mark.parametrize("name", ["y ", "\xa0y", " x"])
def test_column_cannot_be_declared_twice_with_other_spaces(name):
    with pytest.raises(ConfigError, match=f"the column '{name.strip()}' is listed 2 times"):
        create_job(data={"numeric": ["x", name]})


def test_listed_integer_may_exceed_64_bits(tmp_path):
    job = create_job(data={"categorical": {"c": {"values": [10**20, 10**20 + 1, -(10**20)]}}})
    (path := tmp_path / "bank.csv").write_text(f"x,c,y\n1,{10**20 + 1},0\n2,-{10**20},1\n3,1,0\n")
    assert load_rows(job, path, isolate=True)[1].categories[:, 0].tolist() == [1, 2, 3]
