"""Only record_mapping.py calls this."""

import numpy as np
from numpy.typing import NDArray

from duotrain.ring.types import Words

def request_records(
    records: NDArray[np.int32], record_bytes: int, indexes: Words, max_pending_count: int, /
) -> int:
    """Start reading these records of a mapped file, and return the number of requests.

    Ascending records that are at most 32 KiB apart share a request. indexes must be C-contiguous.
    This releases the GIL, and waits while max_pending_count records have not arrived.
    """
