"""The assignments that a worker has received and not yet started.

A streamed job has seconds of open attempts. Until it starts, an attempt takes no memory but its
messages, and computes nothing that a server could learn.
"""

from collections.abc import Iterable

from duotrain.protocol.data_messages import Assignment
from duotrain.training.model import SplitModel
from duotrain.training.passes import ROW_KINDS

MAX_RUNNING_STEP_COUNT = 3
"""One commits, one computes and one receives its weights. A validation counts as a step."""


class AttemptQueue:
    def __init__(self) -> None:
        self.assignments: dict[bytes, Assignment] = {}

    def add_assignment(self, assignment: Assignment) -> None:
        self.assignments[assignment.attempt.id] = assignment

    def pop_startable(self, model: SplitModel, running_kinds: Iterable[str]) -> Assignment | None:
        """Remove and return an assignment that may start beside the attempts of running_kinds.

        One without a cache_id needs no earlier result, and its StoredShare messages follow at once.
        """
        if not self.assignments:
            return None
        if not next(reversed(self.assignments.values())).attempt.cache_id:
            return self.assignments.popitem()[1]
        if sum(kind in ROW_KINDS for kind in running_kinds) >= get_max_running_count(model):
            return None
        return self.assignments.pop(next(iter(self.assignments)))


def get_max_running_count(model: SplitModel) -> int:
    """Under `defer`, a step has a sum only after its parent's commit, as plan_history.py assumes.

    Unless the job is streamed, sums.py waits for that commit, or the silos send no rows earlier.
    """
    return 1 if model.is_streamed and not model.has_final_plans else MAX_RUNNING_STEP_COUNT
