"""Tables that common tools write are read, or refused with a remedy that works."""

import base64

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.data.readers.reader import read_values
from duotrain.data.sources.files import find_silo_files
from duotrain.errors import DataError
from support.data_fixtures import create_job

TABLE = pa.table({"x": [1.5, 2.5], "y": [0, 1]})
WEIGHTED_JOB = create_job(data={"weight": "w", "max_weight": 2})


@pytest.mark.parametrize("codec", ["gzip", "snappy", "zstd"])
def test_parquet_file_may_have_the_suffix_of_its_codec(tmp_path, codec):
    pq.write_table(TABLE, path := tmp_path / f"bank.parquet.{codec}", compression=codec)
    assert find_silo_files(tmp_path) == {"bank": path}
    assert next(read_values(create_job(), path)).values[0].tolist() == [1.5, 2.5]


def test_directory_keeps_the_suffix_of_its_codec_in_its_silo_name(tmp_path):
    pq.write_to_dataset(TABLE, path := tmp_path / "bank.parquet.gzip", ["y"])
    assert find_silo_files(tmp_path) == {path.name: path}


@pytest.mark.parametrize("delimiter", [";", ","])
def test_scoring_takes_the_decimal_mark_from_the_weight_column(tmp_path, delimiter):
    path, row = tmp_path / "bank.csv", delimiter.join(['"12,345"', '"0,5"', "0"])
    path.write_text(f"{delimiter.join('xwy')}\n{row}\n")
    for has_labels in True, False:
        assert next(read_values(WEIGHTED_JOB, path, has_labels=has_labels)).values[0] == [12.345]
    path.write_text(path.read_text().replace("0,5", "1,500"))
    with pytest.raises(DataError, match=r"column 'x'.*thousands separator"):
        next(read_values(WEIGHTED_JOB, path, has_labels=False))


def test_weight_column_does_not_override_the_decimal_mark_of_the_inputs(tmp_path):
    (path := tmp_path / "bank.csv").write_text("x;w\n12,345;0.5\n1,5;1\n")
    values = next(read_values(WEIGHTED_JOB, path, has_labels=False)).values
    assert values[0].tolist() == [12.345, 1.5]


def test_refusal_of_an_int128_column_has_its_remedy(tmp_path):
    """Polars stores 16 bytes per cell, and an Arrow schema whose bitWidth is 128."""
    table = TABLE.append_column("z", pa.array([bytes(16)] * 2, pa.binary(16)))
    first, second = (
        pa.schema({"x": "float64", "y": "int64", "z": name}).serialize().to_pybytes()
        for name in ("int16", "int8")
    )
    schema = bytes(a if a == b else 128 for a, b in zip(first, second, strict=True))
    with pq.ParquetWriter(path := tmp_path / "a.parquet", table.schema, store_schema=False) as file:
        file.write_table(table)
        file.add_key_value_metadata({"ARROW:schema": base64.b64encode(schema)})
    with pytest.raises(DataError, match="drop each Int128 or UInt128 column"):
        next(read_values(create_job(), path))
