"""Several processes must build the same cache files, and report the same error, as one does."""

import contextlib
import multiprocessing
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.data.preparation import builder
from duotrain.data.preparation.table import open_table, scan_table
from duotrain.data.profiling import repeated_rows
from duotrain.data.readers import csv_rows, reader
from duotrain.data.readers.batch_pool import map_batches
from duotrain.data.readers.cells import CellBatch
from duotrain.data.readers.content_hash import ContentHasher
from duotrain.data.readers.csv_rows import Header, RowParser
from duotrain.data.readers.forked_process import ProcessEndedError
from duotrain.data.readers.ordered_map import map_in_order
from duotrain.data.statistics import compute_statistics
from duotrain.errors import DataError
from duotrain.system.resources import MemoryLimits
from support.data_fixtures import create_job, load_rows

ROW_COUNT = 3000
JOB = create_job(
    data={
        "numeric": ["x", "code"],
        "log1p": ["x"],
        "categorical": {"c": {"buckets": 64}, "k": {"values": ["a", "b"]}},
        "weight": "w",
        "split_key": "card",
        "validation_fraction": 0.1,
    }
)
pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def create_table():
    """Return a table with nulls, a code for "missing" and repeated rows."""
    generator, count = np.random.default_rng(0), ROW_COUNT - 1000
    table = pa.table(
        {
            "x": pa.array(generator.lognormal(size=count), mask=generator.random(count) < 0.1),
            "code": np.where(np.arange(count) % 200 == 7, -9999, generator.normal(size=count)),
            "c": [f"shop {index}" for index in generator.zipf(1.3, count)],
            "k": pa.array(generator.choice(["a", "b", "z"], count)).dictionary_encode(),
            "w": generator.random(count),
            "card": generator.integers(1, 500, count),
            "y": generator.integers(2, size=count),
        }
    )
    others = table[800:1000].set_column(0, "x", [generator.lognormal(size=200)])
    return pa.concat_tables([table, table[:800], others])


def write_table(table, path):
    if path.suffix == ".csv":
        arrow_csv.write_csv(table, path)
    elif path.suffix == ".parquet":
        pq.write_table(table, path, row_group_size=700)
    else:
        path.mkdir()
        for start in range(0, len(table), 1000):
            pq.write_table(table[start : start + 1000], path / f"part-{start}.parquet")


@pytest.fixture
def set_process_count(monkeypatch):
    monkeypatch.setattr(builder, "SMALL_TABLE_VALUE_COUNT", 0)
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", 130)
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 4096)
    monkeypatch.setattr(repeated_rows, "_MAX_SAMPLE_SIZE", 256)
    build = builder.build_cache_file
    return lambda count: monkeypatch.setattr(
        builder, "build_cache_file", lambda request: build(request, count)
    )


@pytest.mark.parametrize("name", ["bank.parquet", "bank.csv", "bank"])
def test_cache_files_do_not_depend_on_the_process_count(tmp_path, set_process_count, name):
    write_table(create_table(), path := tmp_path / name)
    contents = []
    for count in 1, 2, 5:
        set_process_count(count)
        directory = tmp_path / f"cache-{count}"
        summary = scan_table(JOB, path, directory, isolate=False, samples_rows=True)
        open_table(JOB, path, compute_statistics(JOB, summary.moments), directory, isolate=False)
        contents.append({each.name: each.read_bytes() for each in directory.iterdir()})
    assert contents[0] == contents[1] == contents[2]
    assert summary.suspects.extremes["code"].row_count == 15
    assert summary.suspects.repetition is not None
    assert path.is_dir() or summary.suspects.repetition.distance == ROW_COUNT - 1000
    assert 0 < summary.holdout.held_out_count < ROW_COUNT == summary.row_count


def test_summary_of_many_batches_equals_that_of_one(tmp_path, set_process_count, monkeypatch):
    write_table(create_table(), path := tmp_path / "bank.parquet")
    set_process_count(3)
    actual = scan_table(JOB, path, tmp_path / "many", isolate=False, samples_rows=True)
    monkeypatch.undo()
    expected = scan_table(JOB, path, tmp_path / "one", isolate=False, samples_rows=True)
    for name in "content_digest", "inputs", "row_sample", "holdout_profile":
        assert getattr(actual, name) == getattr(expected, name)
    assert actual.moments.tolist() == expected.moments.tolist()
    assert actual.holdout.bitmap == expected.holdout.bitmap
    assert actual.suspects.extremes == expected.suspects.extremes
    assert actual.profile.categorical["k"] == expected.profile.categorical["k"]


@pytest.mark.parametrize("process_count", [1, 4])
@pytest.mark.parametrize(
    ("line_by_row", "message"),
    [
        ({900: "1,a,7", 1100: "x,a,0", 1300: "1"}, "row 900, column 'y': the label is 7"),
        ({1300: "1", 1900: "x,a,0"}, "row 1300, column 'c': the row has 1 cells"),
        ({10: "1,F,0", 1500: "1,N,0"}, "row 1500, column 'c': 'N' and 'f' are one category"),
    ],
)
def test_first_error_is_reported(
    tmp_path, set_process_count, monkeypatch, process_count, line_by_row, message
):
    lines = [line_by_row.get(row, "1,a,0") for row in range(2, 2000)]
    (path := tmp_path / "bank.csv").write_text("\n".join(["x,c,y", *lines]))
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 256)
    set_process_count(process_count)
    with pytest.raises(DataError, match=message):
        load_rows(create_job(data={"categorical": {"c": {"buckets": 8}}}), path)
    assert [each.suffix for each in (tmp_path / "cache").iterdir()] == [".lock"]


@pytest.mark.parametrize("process_count", [1, 3])
@pytest.mark.parametrize("name", ["bank.parquet", "bank.csv", "bank"])
def test_distinct_codes_are_counted_over_all_batches(
    tmp_path, set_process_count, process_count, name
):
    def scan_codes(code_count):
        codes = ["T", "Y", *(f"shop {index}" for index in range(code_count - 2))] * 2
        (directory := tmp_path / str(code_count)).mkdir()
        table = pa.table({"x": range(len(codes)), "c": codes, "y": [0] * len(codes)})
        write_table(table, directory / name)
        return scan_table(job, directory / name, directory / "cache", isolate=False)

    job = create_job(data={"categorical": {"c": {"buckets": 8}}})
    set_process_count(process_count)
    assert scan_codes(1001).row_count == 2002
    with pytest.raises(DataError, match="'Y' and 't' are one category"):
        scan_codes(1000)


CELLS = st.sampled_from(["", "1", "ab", '"a,b"', '"a\nb"', '"a""\n\nb"', 'a"b', "\ufeffa", '"'])
LINES = st.tuples(CELLS, CELLS).map(",".join) | st.sampled_from(["", " ", "a", "a,b,c"])


@given(
    st.lists(LINES, min_size=1, max_size=30), st.sampled_from(["\n", "\r\n", "\r"]), st.booleans()
)
def test_concurrent_csv_parser_equals_the_sequential_one(
    tmp_path_factory, lines, ending, has_final_ending
):
    path = tmp_path_factory.getbasetemp() / "concurrent.csv"
    path.write_bytes((ending.join(["a,b", *lines, "z,z"]) + ending * has_final_ending).encode())

    def read_rows():
        with contextlib.suppress(DataError):
            tables = RowParser(path, Header(",", ["a", "b"], 1, 1), []).read_tables(1000)
            return [
                pair
                for table, numbers, _ in tables
                for pair in zip(table.to_pylist(), numbers.tolist(), strict=True)
            ]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(csv_rows, "_BLOCK_BYTES", 32)
        actual = read_rows()
        patch.setattr(RowParser, "_split_lines", lambda _: [None])
        expected = read_rows()
    # Only the sequential parser refuses some rows that are longer than a block.
    assert actual == expected or (expected is None and '"' in "".join(lines))


def test_error_of_the_items_follows_the_earlier_results():
    def iterate_items():
        yield from range(5)
        raise OSError("item 5")

    with ThreadPoolExecutor(2) as pool:
        results = map_in_order(pool, str, iterate_items(), 3)
        assert [next(results) for _ in range(5)] == list("01234")
        with pytest.raises(OSError, match="item 5"):
            next(results)


def create_batches(count):
    return [(CellBatch([pa.array([index])], np.array([index])), None) for index in range(count)]


def test_killed_worker_fails_the_pass():
    with pytest.raises(ProcessEndedError):
        list(
            map_batches(
                lambda *_: os.kill(os.getpid(), signal.SIGKILL),
                create_batches(3),
                ContentHasher(1),
                2,
            )
        )


def test_worker_that_is_killed_inside_its_result_fails_the_pass():
    def send_half(connection, content):
        os.write(connection.fileno(), content[: len(content) // 2])
        os.kill(os.getpid(), signal.SIGKILL)

    def create_result(*_):
        Connection._send = send_half  # Only in the worker.
        return bytes(1000)

    with pytest.raises(ProcessEndedError):
        list(map_batches(create_result, create_batches(1), ContentHasher(1), 2))


def test_killed_hash_process_fails_the_pass(monkeypatch):
    monkeypatch.setattr(
        ContentHasher, "add_values", lambda *_: os.kill(os.getpid(), signal.SIGKILL)
    )
    with pytest.raises(ProcessEndedError):
        list(map_batches(lambda *_: None, create_batches(3), ContentHasher(1), 2))


def test_workers_exit_after_their_parent_is_killed():
    def run_pool():
        next(batches := map_batches(lambda *_: None, create_batches(9), ContentHasher(1), 3))
        has_started.set()
        time.sleep(600)
        batches.close()

    context = multiprocessing.get_context("fork")
    has_started = context.Event()
    (parent := context.Process(target=run_pool)).start()
    try:
        assert has_started.wait(120)
        workers = psutil.Process(parent.pid).children()
    finally:
        parent.kill()
    parent.join()
    assert len(workers) == 4  # One of them hashes.
    deadline = time.monotonic() + 120
    for worker in workers:
        with contextlib.suppress(psutil.NoSuchProcess):
            while worker.status() != psutil.STATUS_ZOMBIE:
                assert time.monotonic() < deadline
                time.sleep(0.01)


@pytest.mark.parametrize(
    ("core_count", "file_mebibytes", "available_mebibytes", "expected"),
    [(8, 1, 9999, 1), (8, 99, 9999, 3), (8, 999, 9999, 8), (64, 999, 9999, 8), (8, 999, 300, 2)],
)
def test_process_count_follows_the_cores_the_file_and_the_memory(
    tmp_path, monkeypatch, core_count, file_mebibytes, available_mebibytes, expected
):
    limits = MemoryLimits(2**40, available_mebibytes << 20)
    monkeypatch.setattr(builder, "get_core_count", lambda: core_count)
    monkeypatch.setattr(builder, "get_table_size", lambda _: file_mebibytes << 20)
    monkeypatch.setattr(builder, "read_memory_limits", lambda: limits)
    assert builder.choose_process_count(tmp_path) == expected
