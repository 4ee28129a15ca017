"""The plan of the open step whose sum the silos may have unmasked, under `defer`.

Each server stores it before its workers send their seed, and then allows no other plan for that
step. So a silo gets one sum per step, although it unmasks that sum before the commit.
"""

import asyncio
import contextlib
import functools
import os
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import numpy as np

from duotrain.commit.pending_writes import PendingWrites
from duotrain.errors import DiskFullError, HaltError
from duotrain.protocol.messages import FinalPlan
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.state_directory import add_checksum, remove_checksum, translate_os_errors
from duotrain.system.concurrency import create_thread_pool
from duotrain.training.placement.run_layout import RunLayout

FINAL_PLAN_FILE_NAME = "final-plan.v1"


class FinalPlanStore:
    """A write overwrites the file in place. The plan that it replaces has committed."""

    def __init__(self, state_directory: Path, silo_count: int, writes: PendingWrites) -> None:
        self.plan: FinalPlan | None = None
        self.replicate_plan: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        """Returns once no standby could take over without `stored_plan`."""
        self._path = state_directory / FINAL_PLAN_FILE_NAME
        self._silo_count = silo_count
        self._writes = writes
        self._pool = create_thread_pool(1, "final-plan")
        self._has_durable_entry = False
        size_bytes = len(self._encode_plan(FinalPlan(0, [], [0] * silo_count)))
        with translate_os_errors(self._path), contextlib.suppress(FileNotFoundError):
            if content := remove_checksum(self._path.read_bytes()[:size_bytes]):
                step, *words = np.frombuffer(content, "<i8").tolist()
                debts, row_counts = words[:silo_count], words[silo_count:]
                self.plan = FinalPlan(step, debts if any(debts) else [], row_counts)
        self.stored_plan = self.plan
        """Unlike `plan`, this is never one that only the other server has named."""

    def find_counts(self, layout: RunLayout, step: int, debts: Sequence[int]) -> list[int] | None:
        """Return the step's final row counts. Those that the job forbids are another run's."""
        if self.plan is None or (self.plan.step, self.plan.debts) != (step, list(debts)):
            return None
        try:
            layout.check_counts(step, debts, self.plan.row_counts)
        except HaltError:
            return None
        return self.plan.row_counts

    def store_plan(self, plan: FinalPlan) -> asyncio.Future[bool]:
        """The plan is final from this call on. The result is False if the disk is full."""
        self.plan = self.stored_plan = plan
        return self._writes.submit(self._pool, functools.partial(self._write_plan, plan))

    def _encode_plan(self, plan: FinalPlan) -> bytes:
        words = [plan.step, *(plan.debts or [0] * self._silo_count), *plan.row_counts]
        return add_checksum(np.array(words, "<i8").tobytes())

    def _write_plan(self, plan: FinalPlan) -> bool:
        content = self._encode_plan(plan)
        with contextlib.suppress(DiskFullError), translate_os_errors(self._path):
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                is_complete = os.pwrite(descriptor, content, 0) == len(content)
                os.fdatasync(descriptor)
            finally:
                os.close(descriptor)
            if not self._has_durable_entry:
                sync_path(self._path.parent)
                self._has_durable_entry = True
            return is_complete
        return False
