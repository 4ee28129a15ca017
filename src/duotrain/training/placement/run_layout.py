"""What every party derives from the job and the silos' table sizes."""

import functools
from collections import Counter
from collections.abc import Sequence

import numpy as np

from duotrain.compatibility.positional_split import Segment
from duotrain.config.job import Job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.batching.deferral import check_plan, plan_repayment
from duotrain.errors import HaltError
from duotrain.ring.types import Words
from duotrain.training.placement.topology import list_routes


class RunLayout:
    def __init__(
        self,
        job: Job,
        table_sizes: Sequence[int],
        segments: Sequence[Segment] = (),
        held_out_counts: Sequence[int] = (),
    ) -> None:
        self.job = job
        self.table_sizes = list(table_sizes)
        self.table_offsets: Words = np.cumsum([0, *table_sizes])
        """The global index of each silo's first row."""
        self.held_out_counts = list(held_out_counts) or [0] * len(table_sizes)
        """The size of each silo's `Holdout`."""
        self.stream = BatchStream(job, np.subtract(table_sizes, self.held_out_counts), segments)
        counts = Counter(index for index, _ in list_routes(table_sizes, job.training.batch_size))
        self.route_counts = list(counts.values())

    @functools.cached_property
    def silos_by_size(self) -> list[int]:
        """The silos' indexes, the largest table first."""
        sizes = self.table_sizes
        return sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True)

    def count_validation_rows(self, file_row_counts: Sequence[int]) -> list[int]:
        """Return each silo's count of held-out rows plus that of its validation file."""
        return [
            count + self.held_out_counts[index] + len(self.stream.list_skipped_rows(index))
            for index, count in enumerate(file_row_counts)
        ]

    def expand_debts(self, debts: Sequence[int]) -> Words:
        """Records and attempts leave debts empty when all are zero. The result is read-only."""
        return _convert_debts(tuple(debts) or (0,) * len(self.table_sizes))

    def get_base_counts(self, step: int, debts: Sequence[int]) -> list[int]:
        """Return the step's plan for when no silo is late."""
        counts: list[int] = plan_repayment(self.stream, step, self.expand_debts(debts)).tolist()
        return counts

    def get_next_debts(
        self, step: int, debts: Sequence[int], counts: Sequence[int] | Words
    ) -> list[int]:
        if self.job.training.straggler_policy == "wait":
            return []
        next_debts = self.expand_debts(debts) + self.stream.get_wait_counts(step) - counts
        return next_debts.tolist() if next_debts.any() else []

    def check_counts(
        self, step: int, debts: Sequence[int], counts: Sequence[int], is_logged: bool = False
    ) -> None:
        """Raise HaltError unless the job allows these row counts for the step; see `check_plan`."""
        policy, batch_size = self.job.training.straggler_policy, self.job.training.batch_size
        if policy == "defer" and counts and 0 <= min(counts) <= max(counts) <= batch_size:
            plan = np.array(counts, np.int64)
            check_plan(self.stream, step, self.expand_debts(debts), plan, is_logged)
        elif debts or self.stream.get_wait_counts(step).tolist() != list(counts):
            raise HaltError(
                f"the plan of step {step} differs from the job's batch order; "
                "check that every party has the same duotrain release and warm-start file"
            )


@functools.lru_cache(maxsize=4)
def _convert_debts(debts: tuple[int, ...]) -> Words:
    """A silo derives, checks and admits each plan, all with the same debts."""
    array = np.array(debts, np.int64)
    array.flags.writeable = False
    return array
