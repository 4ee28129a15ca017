"""A silo's own copy of the final plan, which outlasts the loss of both servers' copies."""

import asyncio
import contextlib
from collections.abc import Callable
from concurrent.futures import Executor
from pathlib import Path

from duotrain.errors import DiskFullError
from duotrain.protocol.messages import Attempt, FinalPlan
from duotrain.silo.sums.released_sums import MAX_SUM_COUNT
from duotrain.storage.state_file import StateFile
from duotrain.training.placement.plan_history import PlanHistory

UNMASKED_PLAN_FILE_NAME = "unmasked-plan.v1"

ChainId = tuple[bytes, int]
"""The hash of the setup record, and the rewind count."""


class UnmaskedPlan:
    """The plan of the newest step for whose sum this silo has both seeds, under `defer`.

    Another plan of that step would give the silos a second sum at the same weights. The plan is
    written only if `plans` has stored a deferred one of its step. Otherwise any other plan is a new
    deferred one, which the helper does not admit on the reports of restarted silos.
    """

    def __init__(
        self, state_directory: Path, plans: PlanHistory, get_chain_id: Callable[[], ChainId]
    ) -> None:
        self._plans = plans
        self._get_chain_id = get_chain_id
        self._file = StateFile(state_directory / UNMASKED_PLAN_FILE_NAME, tuple[ChainId, FinalPlan])
        self._needs_write = asyncio.Event()
        self._plan: FinalPlan | None = None
        self._plans_by_attempt: dict[bytes, FinalPlan] = {}
        if (stored := self._file.read_cached_value()) and stored[0] == get_chain_id():
            self._plan = stored[1]

    def add_attempt(self, attempt: Attempt) -> None:
        """The seeds can arrive after the attempt has closed with its session."""
        plans = self._plans_by_attempt
        plans[attempt.id] = FinalPlan(attempt.step, attempt.debts, attempt.row_counts)
        if len(plans) > MAX_SUM_COUNT:
            del plans[next(iter(plans))]

    def record_seeds(self, attempt_id: bytes) -> None:
        plan = self._plans_by_attempt.get(attempt_id)
        if plan is not None and (self._plan is None or plan.step > self._plan.step):
            self._plan = plan
            if self._plans.has_written_step(plan.step):
                self._needs_write.set()

    def find_conflict(self, attempt: Attempt) -> FinalPlan | None:
        """Return the plan if the attempt has another one for the same step."""
        plan = self._plan
        if plan is None or (plan.step, plan.debts) != (attempt.step, attempt.debts):
            return None
        return None if plan.row_counts == attempt.row_counts else plan

    async def write_plans(self, pool: Executor) -> None:
        """Run until cancelled. No step waits for a write, because the servers have the plan."""
        while True:
            await self._needs_write.wait()
            self._needs_write.clear()
            if plan := self._plan:
                with contextlib.suppress(DiskFullError):
                    await asyncio.get_running_loop().run_in_executor(
                        pool, self._file.overwrite_value, (self._get_chain_id(), plan)
                    )
