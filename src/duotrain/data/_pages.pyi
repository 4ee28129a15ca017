"""Only record_mapping.py calls this."""

import numpy as np
from numpy.typing import NDArray

from duotrain.ring.types import Words

def request_records(records: NDArray[np.int32], record_bytes: int, indexes: Words, /) -> int:
    """Start reading these records of a mapped file, and return the number of requests.

    Ascending records that are at most 32 KiB apart share a request. indexes must be C-contiguous.
    This releases the GIL, and blocks only while the disk's queue is full.
    """
