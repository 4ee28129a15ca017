"""Reads the rows of a silo's next steps into the page cache, while the current step runs."""

import queue
import threading
import weakref

from duotrain.data.batching.batches import BatchStream
from duotrain.data.preparation.holdout import Holdout
from duotrain.data.preparation.table import Table
from duotrain.ring.types import Words

PREFETCH_STEP_COUNT = 4
"""`BatchStream` keeps the last 8 batches, so no batch is computed twice."""
_MAX_ADDED_STEP_COUNT = 2  # After a start, more would delay the current step's own reads.


class RowPrefetcher:
    """It changes no result: a row that it has missed is read when a step needs it."""

    def __init__(self, table: Table, holdout: Holdout) -> None:
        self._holdout = holdout
        self._requested_steps = range(0)
        self._batches: queue.SimpleQueue[Words | None] = queue.SimpleQueue()
        # A blocked disk must not delay the process's exit.
        threading.Thread(target=_request_batches, args=(table, self._batches), daemon=True).start()
        weakref.finalize(self, self._batches.put, None)

    def prefetch_steps(self, stream: BatchStream, silo_index: int, step: int, debt: int) -> None:
        """Request the rows that follow those of `step`. `debt` is as in `BatchStream.get_rows`."""
        share = int(stream.row_counts[silo_index]) / stream.row_count
        first_step = step + 1
        if share:  # The step of the "wait" schedule that has the silo's next rows.
            first_step = max(1, first_step - int(debt / (share * stream.job.training.batch_size)))
        start = self._requested_steps.stop if first_step in self._requested_steps else first_step
        stop = min(first_step + PREFETCH_STEP_COUNT, start + _MAX_ADDED_STEP_COUNT)
        for next_step in range(start, stop):
            count = int(stream.get_wait_counts(next_step)[silo_index])
            ranks = stream.get_rows(next_step, silo_index, 0, count) - stream.offsets[silo_index]
            self._batches.put(self._holdout.find_training_rows(ranks))
        self._requested_steps = range(first_step, max(start, stop))


def _request_batches(table: Table, batches: queue.SimpleQueue[Words | None]) -> None:
    while (indexes := batches.get()) is not None:
        table.prefetch_rows(indexes)
