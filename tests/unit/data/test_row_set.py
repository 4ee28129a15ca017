"""A RowSet acts like the array of its rows."""

import tracemalloc

import msgspec
import numpy as np
import pytest

from duotrain.data.preparation.row_set import RowSet, create_row_set
from duotrain.training.placement.topology import split_chunks, split_evenly

NO_ROWS = np.empty(0, np.int64)


@pytest.mark.parametrize("share", [0, 0.0002, 0.3, 1])
@pytest.mark.parametrize("table_size", [1, 8, 4096, 30_001])
@pytest.mark.parametrize("file_size", [0, 3, 5000])
def test_row_set_equals_its_array(share, table_size, file_size):
    generator = np.random.default_rng(0)
    flags, is_listed = generator.random((2, table_size)) < [[share], [0.5]]
    bitmap = np.packbits(flags & ~is_listed, bitorder="little").tobytes() + bytes(7)
    file_rows = range(table_size, table_size + file_size)
    rows = create_row_set(bitmap, np.flatnonzero(flags & is_listed), file_rows)
    expected = np.concatenate([np.flatnonzero(flags), np.array(file_rows, np.int64)])
    assert len(rows) == len(expected)
    for start, stop in np.sort(generator.integers(0, file_rows.stop + 2, (30, 2))).tolist():
        assert np.array_equal(rows[start:stop], expected[start:stop])
        is_between = (expected >= start) & (expected < stop)
        assert np.array_equal(rows.list_rows_between(start, stop), expected[is_between])
    for span in split_evenly(len(rows), min(7, len(rows))):
        message = msgspec.msgpack.encode(rows.select_ranks(span))
        part = msgspec.msgpack.decode(message, type=bytes | RowSet)
        chunks = [part[chunk] for chunk in split_chunks(len(part))]
        assert np.array_equal(np.concatenate(chunks), expected[span])
        assert np.array_equal(part.list_rows_between(0, file_rows.stop), expected[span])


def test_routes_and_chunks_of_a_validation_take_less_than_a_byte_per_row():
    row_count = 10**7
    tracemalloc.start()
    try:
        rows = create_row_set(b"", NO_ROWS, range(row_count))
        routes = [rows.select_ranks(span) for span in split_evenly(len(rows), 16)]
        chunks = [split_chunks(len(route), 8) for route in routes]
        assert routes[-1][chunks[-1][-1]][-1] == row_count - 1
        assert tracemalloc.get_traced_memory()[1] < row_count / 2
    finally:
        tracemalloc.stop()
