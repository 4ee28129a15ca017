"""Decides how the pages of a table's mapped records come from the disk.

A page fault reads the pages around it too, which fills the page cache quickly if the table fits.
Otherwise it evicts as many as it reads. A large table therefore gets only the pages of the rows in
use, and requests them all before it waits for one. See journal/rows-beyond-memory.md.
"""

import mmap
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from duotrain.data._pages import request_records
from duotrain.ring.types import Words
from duotrain.system.resources import read_memory_limits

# Of the available memory. The rest is for the silo's processes and other files.
_MAX_RESIDENT_SHARE = 0.5
# A cached page can be evicted before its step. Its read then waits behind this many others.
_PREFETCH_QUEUE_DEPTH = 16


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class RecordMapping:
    """`records` has one row per record."""

    records: NDArray[np.int32]
    exceeds_memory: bool = False

    def request_rows(self, indexes: Words, is_urgent: bool) -> None:
        """Start the disk's reads of these rows, unless the table fits in memory."""
        if self.exceeds_memory:
            pending_count = len(indexes) if is_urgent else _PREFETCH_QUEUE_DEPTH
            record_bytes, indexes = self.records.strides[0], np.ascontiguousarray(indexes)
            request_records(self.records, record_bytes, indexes, pending_count)


def create_record_mapping(mapping: mmap.mmap, offset: int, width: int) -> RecordMapping:
    """Return the records of `width` int32 that follow the first `offset` bytes."""
    limits = read_memory_limits()
    exceeds_memory = bool(limits and len(mapping) > _MAX_RESIDENT_SHARE * limits.available_bytes)
    if exceeds_memory:
        mapping.madvise(mmap.MADV_RANDOM)
    records = np.frombuffer(mapping, np.int32, offset=offset).reshape(-1, width)
    return RecordMapping(records, exceeds_memory)
