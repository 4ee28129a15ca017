"""The rules on what a bank's private runs disclose together. Its approvals are the only record."""

from collections.abc import Iterable

from duotrain.agent.statements import Approval

EVALUATION_SEED = -1
"""Any two evaluations can be subtracted, so all count as runs of this seed, which no job has."""


def describe_repetition(seed: int | None, earlier_id: str) -> str:
    """Return what a private run with `seed` discloses together with the run `earlier_id`."""
    if seed == EVALUATION_SEED:
        return (
            f"follows the evaluation {earlier_id}, and the difference of their metrics could "
            "expose the rows of this bank that only one of them has"
        )
    return (
        f"repeats the seed of run {earlier_id}, and the difference of their models could expose "
        "this bank's rows"
    )


class PrivateRuns:
    """The private runs in a bank's `approvals`, apart from `run_id`, whose seed is `seed`."""

    def __init__(self, approvals: Iterable[Approval], run_id: str, seed: int | None) -> None:
        private = [a for a in approvals if a.private_seed is not None and seed is not None]
        self._seed = seed
        self._others = [each for each in private if each.run_id != run_id]
        same_seed = [each for each in private if each.private_seed == seed]
        self._accepted_repeat_count = max((each.repeat_count for each in same_seed), default=0)
        self.repeated_ids = list(dict.fromkeys(a.run_id for a in same_seed if a.run_id != run_id))
        """The other runs that have `seed`."""

    def find_manual_reason(self, max_run_count: int) -> str:
        """Return why only the operator may approve the run, or an empty string."""
        if self.repeated_ids:
            return f"this private run {describe_repetition(self._seed, self.repeated_ids[0])}"
        return self._describe_excess(self._others, max_run_count)

    def find_conflict(self, is_automatic: bool, max_run_count: int) -> str:
        """Return why the run's approval is void: it was made while a server withheld another."""
        if len(self.repeated_ids) > self._accepted_repeat_count:
            return self.find_manual_reason(max_run_count)
        automatic = [each for each in self._others if each.is_automatic]
        return self._describe_excess(automatic, max_run_count) if is_automatic else ""

    def _describe_excess(self, others: list[Approval], max_run_count: int) -> str:
        if self._seed is not None and len({each.run_id for each in others}) >= max_run_count:
            return f"this private run exceeds max_private_runs = {max_run_count}"
        return ""
