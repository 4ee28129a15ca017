"""The limits of a streamed job, and the attempts that a silo serves before their parents commit.

docs/streaming.md describes the mechanism.
"""

from duotrain.config.job import Job
from duotrain.protocol.messages import Attempt
from duotrain.training.schedule import ChainHead, get_next_kind

MAX_OPEN_ATTEMPT_COUNT = 256
"""Only a streamed job has more than a few."""
MAX_BUFFER_BYTES = 512 * 2**20
"""For the open attempts at one pair of workers, unless two attempts exceed it."""
STREAMED_KINDS = ("step", "checkpoint")
"""The other kinds release a value, so they and their successors wait for the parent's commit."""


def may_precede_parent(job: Job, head: ChainHead, attempt: Attempt) -> bool:
    """Return whether the attempt and all records between head and it have STREAMED_KINDS.

    A silo does not see every open attempt, so it derives them from the job. A validation or an
    export that the job does not schedule would give the attempt a higher index.
    """
    if not 0 < attempt.index - head.record_index <= 2 * MAX_OPEN_ATTEMPT_COUNT:
        return False
    while head.record_index < attempt.index:
        kind = get_next_kind(job, head, job.training.steps, has_validation_rows=True)
        if kind not in STREAMED_KINDS:
            return False
        head = ChainHead(head.record_index + 1, kind, head.step + (kind == "step"))
    return (head.kind, head.step) == (attempt.kind, attempt.step)
