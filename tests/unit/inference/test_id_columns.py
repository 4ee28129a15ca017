"""`predict --id-column` copies input columns unchanged, and changes no score."""

import csv

import pyarrow as pa
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.errors import DuotrainError
from support.cluster_harness import create_table, create_workspace, run_cli

JOB = {"data": {"categorical": {"merchant": {"buckets": 8}}}, "training": {"steps": 2}}
TABLE = create_table(3)


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    workspace = create_workspace(tmp_path_factory.mktemp("model"), job=JOB)
    api.train_reference(workspace.job_path, workspace.data_directory, workspace.run_directory)
    return workspace.run_directory


def predict_table(model_directory, directory, table, id_columns, suffix="parquet"):
    pyarrow.parquet.write_table(table, directory / "in.parquet")
    output_path = directory / f"out.{suffix}"
    api.predict_file(model_directory, directory / "in.parquet", output_path, id_columns=id_columns)
    if suffix == "csv":
        return list(csv.DictReader(output_path.read_text().splitlines(keepends=True)))
    return pyarrow.parquet.read_table(output_path)


@pytest.mark.parametrize(
    "ids",
    [
        pa.array([2**63 - 1, None, -1]),
        pa.array(["007", "NA", "=1+1"]),
        pa.array(["a", "b", "a"]).dictionary_encode(),
        pa.array(["a", "b", None], pa.string_view()),
        pa.array([bytes([byte] * 16) for byte in (0, 128, 255)], pa.uuid()),
    ],
    ids=lambda ids: str(ids.type),
)
def test_parquet_keeps_the_values(model_directory, tmp_path, ids):
    table = TABLE.append_column("id", ids)
    output = predict_table(model_directory, tmp_path, table, ["id", "merchant"])
    assert output.column_names == ["row", "id", "merchant", "score"]
    assert output["id"].to_pylist() == ids.to_pylist()
    assert output["merchant"] == TABLE["merchant"]
    assert output["score"] == predict_table(model_directory, tmp_path, table, [])["score"]


def test_command_keeps_the_text_of_a_csv_file(model_directory, tmp_path):
    ids = ["007", "12345678901234567890123", "NA", "1.000", "a;b", "é"]
    lines = [f'"{text}";1,5;0;0;0;m1\n\n' for text in ids]
    (tmp_path / "in.csv").write_text("".join(["Export\nID;amount;f0;f1;f2;merchant\n", *lines]))
    arguments = model_directory, tmp_path / "in.csv", "-o", tmp_path / "out.parquet"
    assert run_cli("predict", *arguments, "--id-column", "id").returncode == 0
    output = pyarrow.parquet.read_table(tmp_path / "out.parquet")
    assert output["id"].to_pylist() == ids
    assert output["row"].to_pylist() == [3, 5, 7, 9, 11, 13]


@pytest.mark.parametrize(
    ("ids", "prefix"),
    [
        (["=1+1", "@SUM(A1)", " =A1"], "'"),
        (["+SUM(A1)", "-2+3+cmd|x!A0", "\t=A1"], "'"),
        (["-17", "+ab/c9==", "a=b"], ""),
    ],
)
def test_csv_output_holds_no_formula(model_directory, tmp_path, ids, prefix):
    rows = predict_table(model_directory, tmp_path, TABLE.append_column("id", [ids]), "id", "csv")
    assert [row["id"] for row in rows] == [prefix + text for text in ids]


@pytest.mark.parametrize(
    ("id_columns", "message"),
    [
        (["absent"], "no column 'absent'"),
        (["score"], "two columns named 'score'"),
        (["f0", "f0"], "two columns named 'f0'"),
        (["list"], r"write \.parquet"),
    ],
)
def test_invalid_id_column_writes_no_file(model_directory, tmp_path, id_columns, message):
    table = TABLE.append_column("list", [[[1], [2], []]])
    with pytest.raises(DuotrainError, match=message):
        predict_table(model_directory, tmp_path, table, id_columns, "csv")
    assert [path.name for path in tmp_path.iterdir()] == ["in.parquet"]


def write_parts(directory, *id_arrays):
    directory.mkdir()
    for index, ids in enumerate(id_arrays):
        pyarrow.parquet.write_table(TABLE.append_column("id", ids), directory / f"{index}.parquet")
    return directory


@pytest.mark.parametrize(
    ("first_ids", "ids", "expected"),
    [
        (pa.array([1, 2, 3]), pa.array(["007"] * 3), "007"),
        (pa.array([1, 2, 3], pa.float32()), pa.array([123456789.0] * 3), "123456789"),
        (pa.nulls(3), pa.array([12345678901.0, None, 12345678901.0]), "12345678901"),
        (pa.array([1, 2, 3]), pa.array([b"=A1"] * 3, pa.binary(3)), "'=A1"),
    ],
)
def test_part_file_with_another_type_changes_no_id(
    model_directory, tmp_path, first_ids, ids, expected
):
    data_path = write_parts(tmp_path / "parts", first_ids, ids)
    api.predict_file(model_directory, data_path, tmp_path / "out.csv", id_columns="id")
    rows = list(csv.DictReader((tmp_path / "out.csv").read_text().splitlines()))
    assert (len(rows), rows[-1]["id"]) == (6, expected)
    with pytest.raises(DuotrainError, match="one type in all part files"):
        api.predict_file(model_directory, data_path, tmp_path / "out.parquet", id_columns="id")


def test_parquet_output_accepts_parts_whose_values_fit_the_first_type(model_directory, tmp_path):
    id_arrays = pa.array([1, 2, 3]), pa.array([4, 5, 6], pa.int8()), pa.nulls(3)
    data_path = write_parts(tmp_path / "parts", *id_arrays)
    api.predict_file(model_directory, data_path, tmp_path / "out.parquet", id_columns="id")
    ids = pyarrow.parquet.read_table(tmp_path / "out.parquet")["id"]
    assert ids.to_pylist() == [1, 2, 3, 4, 5, 6, None, None, None]
