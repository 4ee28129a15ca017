"""Divides a table's batches among forked processes, and returns their results in row order.

The reader alone decides where a batch ends, so no result depends on the number of processes. Cells
and values travel through shared memory. journal/rows-beyond-memory.md has the alternatives.
"""

import mmap
import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from duotrain.data.readers.cells import CellBatch
from duotrain.data.readers.content_hash import BatchLocation, ContentHasher
from duotrain.data.readers.forked_process import fork_workers
from duotrain.data.readers.ordered_map import map_in_order
from duotrain.ring.memory_file import create_memory_file
from duotrain.ring.types import Floats

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")
# Beside one batch per worker: those that wait for a worker, the caller and the hashes.
_SPARE_SLOT_COUNT = 3
_WORKERS_PER_HASH_PROCESS = 4


class _SharedBuffer:
    """Memory that forked processes share, and that grows with the largest batch."""

    def __init__(self) -> None:
        self.descriptor = create_memory_file("duotrain-batch")
        self._view = memoryview(b"")

    def get_view(self, size_bytes: int) -> memoryview:
        """Only the process that fills the buffer may ask for more than the last one did."""
        if size_bytes > len(self._view):
            if size_bytes > os.fstat(self.descriptor).st_size:
                os.ftruncate(self.descriptor, 2 * size_bytes)  # Unused pages take no memory.
            self._view = memoryview(mmap.mmap(self.descriptor, 0))
        return self._view[:size_bytes]


class _Slot:
    """The cells and the values of one batch."""

    def __init__(self, column_count: int) -> None:
        self._column_count = column_count
        self._cells, self._values = _SharedBuffer(), _SharedBuffer()

    def write_cells(self, cells: CellBatch) -> int:
        """Return the number of bytes."""
        table = pa.table(list(cells.columns), names=list(map(str, range(len(cells.columns)))))

        def write_table(sink: pa.NativeFile) -> None:
            with pa.ipc.new_stream(sink, table.schema) as writer:
                writer.write_table(table)

        write_table(counter := pa.MockOutputStream())
        size_bytes: int = counter.size()
        write_table(pa.FixedSizeBufferWriter(pa.py_buffer(self._cells.get_view(size_bytes))))
        return size_bytes

    def read_columns(self, size_bytes: int) -> list[pa.ChunkedArray]:
        return list(pa.ipc.open_stream(self._cells.get_view(size_bytes)).read_all().columns)

    def get_values(self, row_count: int) -> Floats:
        view = self._values.get_view(8 * self._column_count * row_count)
        return np.frombuffer(view, np.float64).reshape(self._column_count, row_count)

    def close(self) -> None:
        os.close(self._cells.descriptor)
        os.close(self._values.descriptor)


class _Task(NamedTuple):
    """`cells` lacks its columns, which are the first `size_bytes` of the slot."""

    slot_index: int
    size_bytes: int
    cells: CellBatch
    argument: Any


def map_batches(
    function: Callable[[CellBatch, Floats, _Argument], _Result],
    batches: Iterable[tuple[CellBatch, _Argument]],
    hasher: ContentHasher,
    process_count: int,
) -> Iterator[tuple[Floats, _Result]]:
    """Yield `values` and `function(cells, values, argument)` for each item of `batches`.

    `function` fills `values`, which is [column, row] and valid until the next iteration. `hasher`
    gets them too. A `process_count` above 1 forks before the first item is taken, so no other
    thread may hold a lock then.
    """
    if process_count == 1:
        for cells, argument in batches:
            values = np.empty((hasher.column_count, len(cells.row_numbers)))
            result = function(cells, values, argument)
            hasher.add_values(values)
            yield values, result
        return
    slots = [_Slot(hasher.column_count) for _ in range(process_count + _SPARE_SLOT_COUNT)]

    def iterate_tasks() -> Iterator[_Task]:
        for index, (cells, argument) in enumerate(batches):
            size_bytes = slots[index % len(slots)].write_cells(cells)
            yield _Task(index % len(slots), size_bytes, replace(cells, columns=()), argument)

    def get_values(location: BatchLocation) -> Floats:
        return slots[location[0]].get_values(location[1])

    def run_task(task: _Task) -> tuple[BatchLocation, _Result]:
        location = task.slot_index, len(task.cells.row_numbers)
        cells = replace(task.cells, columns=slots[task.slot_index].read_columns(task.size_bytes))
        return location, function(cells, get_values(location), task.argument)

    hash_process_count = -(-process_count // _WORKERS_PER_HASH_PROCESS)
    try:
        with (
            hasher.fork_processes(hash_process_count, get_values) as start_hashing,
            fork_workers(run_task, process_count) as call_worker,
            ThreadPoolExecutor(process_count) as pool,
        ):
            # The slot outside the window is that of the batch which is being hashed.
            window_size = len(slots) - 1
            for location, result in map_in_order(pool, call_worker, iterate_tasks(), window_size):
                start_hashing(location)
                yield get_values(location), result
    finally:
        for slot in slots:
            slot.close()
