"""A table that exceeds the memory: its rows are requested ahead, and stay the same."""

import queue

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.data._pages import request_records
from duotrain.data.batching.batches import BatchStream
from duotrain.data.preparation import builder, holdout, record_mapping
from duotrain.data.statistics import compute_statistics
from duotrain.system.resources import MemoryLimits
from duotrain.training.silo_rows.row_prefetcher import PREFETCH_STEP_COUNT
from duotrain.training.silo_rows.silo_data import SiloData
from support.data_fixtures import assert_rows_equal, create_job

JOB = create_job(data={"validation_fraction": 0.2}, training={"batch_size": 64})
ROW_COUNT = 1000


@pytest.fixture
def open_data(tmp_path, monkeypatch):
    monkeypatch.setattr(builder, "SMALL_TABLE_VALUE_COUNT", 0)
    path = tmp_path / "bank.parquet"
    pq.write_table(pa.table({"x": np.arange(ROW_COUNT), "y": np.arange(ROW_COUNT) % 2}), path)

    def open_with_memory(size_bytes):
        limits = MemoryLimits(size_bytes, size_bytes)
        monkeypatch.setattr(record_mapping, "read_memory_limits", lambda: limits)
        data = SiloData(JOB, path, None, tmp_path / "cache", isolate=False)
        summary = data.scan_files()
        data.open_tables(compute_statistics(JOB, summary.moments))
        return data, BatchStream(JOB, [500, ROW_COUNT - summary.held_out_count])

    return open_with_memory


def record_requests(monkeypatch):
    requests = queue.SimpleQueue()
    monkeypatch.setattr(record_mapping, "request_records", lambda *a: requests.put(a[2].tolist()))
    return requests


def list_step_rows(data, stream, step, debt=0):
    ranks = stream.get_rows(step, 1, debt, stream.get_wait_counts(step)[1]) - stream.offsets[1]
    return data.holdout.find_training_rows(ranks).tolist()


def test_rows_do_not_depend_on_the_memory(open_data):
    indexes = np.arange(ROW_COUNT)[::-3]
    expected = open_data(2**30)[0].read_chunk(indexes, 0).rows
    assert_rows_equal(open_data(1000)[0].read_chunk(indexes, 0).rows, expected)


def test_only_a_large_table_requests_its_rows(open_data, monkeypatch):
    (small, stream), (large, _) = open_data(2**30), open_data(1000)
    requests = record_requests(monkeypatch)
    small.prefetch_steps(stream, 1, 1, 0)
    small.read_chunk(np.array([1, 2]), 0)
    large.read_chunk(np.array([3, 9]), 0)
    assert (requests.get_nowait(), requests.empty()) == ([3, 9], True)


def test_each_later_step_is_requested_once(open_data, monkeypatch):
    data, stream = open_data(1000)
    requests = record_requests(monkeypatch)
    for step in 1, 2, 2, 3, 30:  # A retry, and a jump across an epoch's end.
        data.prefetch_steps(stream, 1, step, 0)
    for step in *range(2, 4 + PREFETCH_STEP_COUNT), 31, 32:
        assert requests.get(timeout=120) == list_step_rows(data, stream, step)


def test_silo_that_is_ahead_of_the_schedule_requests_its_own_next_rows(open_data, monkeypatch):
    data, stream = open_data(1000)
    requests = record_requests(monkeypatch)
    data.prefetch_steps(stream, 1, 1, -400)
    requested = {row for _ in range(2) for row in requests.get(timeout=120)}
    assert requested.issuperset(list_step_rows(data, stream, 2, -400))


@pytest.mark.parametrize("debt", [1, 300, 2000])
def test_silo_that_repays_a_debt_requests_its_own_next_rows(open_data, monkeypatch, debt):
    data, stream = open_data(1000)
    requests, requested = record_requests(monkeypatch), set()
    for step in range(60, 64):
        data.prefetch_steps(stream, 1, step, debt)
        debt = max(0, debt - stream.get_wait_counts(step)[1] // 2)
    data.prefetch_steps(stream, 1, 1000, 0)  # Its first request marks the end.
    while (rows := requests.get(timeout=120)) != list_step_rows(data, stream, 1001):
        requested.update(rows)
    assert requested.issuperset(list_step_rows(data, stream, 64, debt))


@pytest.mark.parametrize(
    ("indexes", "expected_count"),
    [([], 0), ([0, 1, 30], 1), ([0, 40, 80], 3), ([9, 3], 2), (range(300), 3)],
)
@pytest.mark.parametrize("pending_count", [0, 2, 300])
def test_close_records_share_a_request(indexes, expected_count, pending_count):
    records = np.zeros((300, 256), np.int32)
    assert (
        request_records(records, 1024, np.array(indexes, np.int64), pending_count) == expected_count
    )


@pytest.mark.parametrize("index", [-1, 2])
def test_request_refuses_an_index_out_of_range(index):
    with pytest.raises(IndexError, match=rf"row index {index} is not in range\(2\)"):
        request_records(np.zeros((2, 3), np.int32), 12, np.array([0, index]), 1)


def test_held_out_rows_are_listed_across_blocks(monkeypatch):
    monkeypatch.setattr(holdout, "_BLOCK_WORD_COUNT", 2)
    flags = np.random.default_rng(0).random(1000) < 0.3
    rows = holdout.Holdout(np.packbits(flags, bitorder="little").tobytes()).list_held_out_rows()
    assert rows.tolist() == np.flatnonzero(flags).tolist()
