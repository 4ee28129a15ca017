"""A silo's own memory of the final plan, which outlasts the loss of both servers' copies."""

from duotrain.protocol.messages import Attempt, FinalPlan
from duotrain.silo.sums.released_sums import MAX_SUM_COUNT


class UnmaskedPlan:
    """The plan of the newest step for whose sum this silo has both seeds, under `defer`.

    Another plan of that step would give the silos a second sum at the same weights.
    """

    def __init__(self) -> None:
        self._plan: FinalPlan | None = None
        self._plans_by_attempt: dict[bytes, FinalPlan] = {}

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

    def find_conflict(self, attempt: Attempt) -> FinalPlan | None:
        """Return the plan if the attempt has another one for the same step."""
        plan = self._plan
        if plan is None or (plan.step, plan.debts) != (attempt.step, attempt.debts):
            return None
        return None if plan.row_counts == attempt.row_counts else plan
