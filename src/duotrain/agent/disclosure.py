"""The rules on what a bank's private runs disclose together. Its approvals are the only record.

Two private runs are *related* if a submitter can choose them so that their results differ by a few
rows. That holds for equal initial weights, from one seed or one starting model. It also holds for
any two runs on one dataset, because a model can be nearly independent of its seed at any learning
rate. See journal/bugs/runs-with-different-seeds-subtract.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

from duotrain.agent.statements import Approval

EVALUATION_SEED = -1
"""Any two evaluations can be subtracted, so all count as runs of this seed, which no job has."""


class PrivateRuns:
    """The private runs in a bank's `approvals`.

    `get_dataset` and `read_warm_start` take a run ID, and give None for an unknown run.
    """

    def __init__(
        self,
        approvals: Iterable[Approval],
        get_dataset: Callable[[str], str | None],
        read_warm_start: Callable[[str], str | None],
    ) -> None:
        self._get_dataset, self._read_warm_start = get_dataset, read_warm_start
        self._approvals_by_run = defaultdict[str, list[Approval]](list)
        for approval in sorted(approvals, key=lambda each: each.time):
            if approval.private_seed is not None:
                self._approvals_by_run[approval.run_id].append(approval)
        self._first_approvals = {key: each[0] for key, each in self._approvals_by_run.items()}

    def list_related_runs(self, approval: Approval) -> dict[str, str]:
        """Return, by run ID, what each other run discloses together with that of `approval`."""
        return {
            run_id: disclosure
            for run_id, other in self._first_approvals.items()
            if run_id != approval.run_id and (disclosure := self._describe_pair(approval, other))
        }

    def find_manual_reason(self, approval: Approval, max_run_count: int) -> str:
        """Return why only the operator may sign `approval`, or an empty string."""
        for disclosure in self.list_related_runs(approval).values():
            return disclosure
        other_count = len(self._first_approvals.keys() - {approval.run_id})
        is_excess = approval.private_seed is not None and other_count >= max_run_count
        return _describe_excess(max_run_count) if is_excess else ""

    def find_conflict(self, run_id: str) -> str:
        """Return why the run's approval is void: one was made while a server withheld another."""
        if (first := self._first_approvals.get(run_id)) is None:
            return ""
        for other_id, disclosure in self.list_related_runs(first).items():
            if not (self._was_aware(run_id, other_id) or self._was_aware(other_id, run_id)):
                return disclosure
        if not all(each.is_automatic for each in self._approvals_by_run[run_id]):
            return ""
        automatic = [each for each in self._first_approvals.values() if each.is_automatic]
        for earlier_count, each in enumerate(automatic):
            limit = (first if each.max_private_runs is None else each).max_private_runs
            if each.time >= first.time and limit is not None and earlier_count >= limit:
                return _describe_excess(limit)
        return ""

    def _was_aware(self, run_id: str, other_id: str) -> bool:
        """Return whether an approval of `run_id` counts `other_id` among its related runs."""
        for approval in self._approvals_by_run[run_id]:
            earlier_ids = [
                related_id
                for related_id in self.list_related_runs(approval)
                if self._first_approvals[related_id].time < approval.time
            ]
            if other_id in earlier_ids and approval.repeat_count >= len(earlier_ids):
                return True
        return False

    def _describe_pair(self, approval: Approval, other: Approval) -> str:
        seeds = approval.private_seed, other.private_seed
        warm_starts = [approval.warm_start, other.warm_start]
        if warm_starts.count(None) == 1:  # Two approvals of release 0.3.0 stand as they were made.
            index = warm_starts.index(None)
            warm_starts[index] = self._read_warm_start((approval, other)[index].run_id)
        stated_datasets = approval.dataset, other.dataset
        datasets = {each.dataset or self._get_dataset(each.run_id) for each in (approval, other)}
        if seeds == (EVALUATION_SEED, EVALUATION_SEED):
            return (
                f"this private run follows the evaluation {other.run_id}, and the difference of "
                "their metrics could expose the rows of this bank that only one of them has"
            )
        if None in seeds or EVALUATION_SEED in seeds:
            return ""
        if seeds[0] == seeds[1]:
            relation = f"repeats the seed of run {other.run_id}"
        elif warm_starts[0] and warm_starts[0] == warm_starts[1]:
            relation = f"starts from the same model as run {other.run_id}"
        elif any(stated_datasets) and (len(datasets) == 1 or None in datasets):
            relation = f"has the dataset of run {other.run_id}"
        else:
            return ""
        return (
            f"this private run {relation}, and the difference of their models could expose this "
            "bank's rows"
        )


def _describe_excess(max_run_count: int) -> str:
    return f"this private run exceeds max_private_runs = {max_run_count}"
