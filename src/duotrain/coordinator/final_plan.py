"""The plan of the open step whose sum the silos may have unmasked, under `defer`.

Each server stores it before its workers send their seed, and then allows no other plan for that
step. So a silo gets one sum per step, although it unmasks that sum before the commit.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import numpy as np

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import get_setup_version
from duotrain.config.run_rules import RunRules
from duotrain.errors import CorruptFileError, DiskFullError, HaltError
from duotrain.protocol.messages import Attempt, FinalPlan
from duotrain.ring.types import WORD_BYTES
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.state_directory import translate_os_errors
from duotrain.storage.state_file import StateFile
from duotrain.system.concurrency import create_thread_pool
from duotrain.training.placement.plan_history import PlanHistory
from duotrain.training.placement.run_layout import RunLayout

FINAL_PLAN_FILE_NAME = "final-plan.v1"


class FinalPlanStore:
    """A write overwrites the file in place. The plan that it replaces has committed.

    The setup record's hash is the key of the file's checksum, so another run's file is ignored.
    """

    def __init__(self, state_directory: Path, silo_count: int, ledger: Ledger) -> None:
        self.replicate_plan: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        """Returns once no standby could take over without `stored_plan`."""
        self._file = StateFile(state_directory / FINAL_PLAN_FILE_NAME, bytes)
        self._silo_count = silo_count
        self._ledger = ledger
        self._writes = ledger.writes
        self._has_failed_write = False  # Of deferred plans. Only the pool's thread uses it.
        self._get_setup_hash = ledger.create_reader().get_setup_hash
        self._pool = create_thread_pool(1, "final-plan")
        self.plan: FinalPlan | None = None
        self.stored_plan: FinalPlan | None = None
        """Unlike `plan`, this is never one that only another party has named."""
        self.load_plan()

    def load_plan(self) -> None:
        """Call after each synchronization too. Until then, a damaged chain has no setup record."""
        if self.stored_plan is None and (setup := self._ledger.get_latest("setup")) is not None:
            plan = self._read_plan(self._get_setup_hash())
            if not RunRules(get_setup_version(setup)).has_tagged_plans:
                plan = plan or self._read_plan(None)  # Release 0.3.0 used no key.
            self.plan, self.stored_plan = plan or self.plan, plan

    def find_counts(self, layout: RunLayout, step: int, debts: Sequence[int]) -> list[int] | None:
        """Return the step's final row counts, unless the job forbids them."""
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
        self._file.checksum_key = self._get_setup_hash() or None
        return self._writes.submit(self._pool, functools.partial(self._write_plan, plan))

    async def store_deferred_plan(self, plans: PlanHistory, attempt: Attempt) -> None:
        """Write the admitted plan of `attempt`, if it is new. One thread orders all sessions."""
        if plans.needs_write(attempt.step, attempt.debts, attempt.row_counts):
            await self._writes.submit(self._pool, functools.partial(self._write_entries, plans))

    async def wait_for_writes(self) -> None:
        """A session must not read deferred plans that the previous one is still making durable."""
        await self._writes.submit(self._pool, self._sync_failed_write)

    def _write_entries(self, plans: PlanHistory) -> None:
        self._has_failed_write = True
        plans.store_entries()
        self._has_failed_write = False

    def _sync_failed_write(self) -> None:
        """A write that failed in the directory's fsync has left a rename that is not durable."""
        if self._has_failed_write:
            with translate_os_errors(directory := self._file.path.parent):
                sync_path(directory)
            self._has_failed_write = False

    def _read_plan(self, checksum_key: bytes | None) -> FinalPlan | None:
        self._file.checksum_key, silo_count = checksum_key, self._silo_count
        with contextlib.suppress(CorruptFileError):
            content = self._file.read_value() or b""
            if len(content) == WORD_BYTES * (1 + 2 * silo_count):
                step, *words = np.frombuffer(content, "<i8").tolist()
                debts, row_counts = words[:silo_count], words[silo_count:]
                return FinalPlan(step, debts if any(debts) else [], row_counts)
        return None

    def _write_plan(self, plan: FinalPlan) -> bool:
        words = [plan.step, *(plan.debts or [0] * self._silo_count), *plan.row_counts]
        with contextlib.suppress(DiskFullError):
            self._file.overwrite_value(np.array(words, "<i8").tobytes())
            return True
        return False
