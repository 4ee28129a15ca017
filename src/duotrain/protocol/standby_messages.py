"""The messages of a server that has a standby coordinator.

coordinator/standby/terms.py has the rules.
"""

import math
from typing import Annotated

import msgspec

from duotrain.protocol.messages import BaseMessage, FailedCheck, Index, PeerHello, RunEnded

ReplicaIndex = Annotated[int, msgspec.Meta(ge=0, le=1)]


# Between each of a server's coordinators and each of its clients


class RoleHello(BaseMessage, frozen=True):
    """A silo, a worker or the orchestrator asks for each CoordinatorRole on this connection."""


class CoordinatorRole(BaseMessage, frozen=True):
    """Coordinator to client, on each change of a field other than record_count.

    Attributes:
        term_number: The newest term in which it is a candidate, or None if it has no standby.
        is_elected: The banks have elected it in that term.
        candidate_record_count: The length of its chain while it asks for votes, or else None.
        is_taking_over: It was elected after losing the other coordinator, and no step has followed.
        record_count: The length of its chain while it is alone or has a replica link, or else None.
        is_alone: Its server's other coordinator cannot become active.
    """

    replica_index: ReplicaIndex = 0
    term_number: Index | None = None
    is_active: bool = True
    is_elected: bool = False
    candidate_record_count: Index | None = None
    is_taking_over: bool = False
    record_count: Index | None = None
    is_alone: bool = False

    def get_rank(self) -> tuple[float, bool]:
        """A replaced coordinator that has not noticed ranks below its successor."""
        return math.inf if self.term_number is None else self.term_number, self.is_elected


class RankedPeerHello(PeerHello, frozen=True):
    """An orchestrator with a standby to the helper. It replaces a connection of a lower rank."""

    role: CoordinatorRole


class Vote(BaseMessage, frozen=True):
    """A silo's replica 0 to both coordinators: the newest term that it knows, and its choice."""

    term_number: Index = 0
    replica_index: ReplicaIndex | None = None


# Between the two coordinators of one server


class ReplicaHello(BaseMessage, frozen=True):
    """Replica 1 to replica 0."""


class ReplicaState(BaseMessage, frozen=True):
    """Each one's first message. The fields after term_number rank the two, in this order."""

    term_number: Index
    rewind_count: Index
    record_count: Index
    is_alone: bool
    is_candidate: bool
    was_elected: bool
    is_active: bool


class FollowRequest(BaseMessage, frozen=True):
    """The lower-ranked one: it has durably left every earlier term, and has this chain."""

    record_count: Index
    head_hash: bytes


class ChainDiverged(BaseMessage, frozen=True):
    """Active to standby: the chain of the FollowRequest is no prefix of its own."""


class StagedPayload(BaseMessage, frozen=True):
    """Active to standby. Payload: one that a later record may name."""


class MetricsFile(BaseMessage, frozen=True):
    """Active to standby. Payload: the banks' encrypted metrics of the validation `index`."""

    index: Index


class RecordBatch(BaseMessage, frozen=True):
    """Active to standby. Payload: size_bytes of encoded records, which both servers hold.

    With is_last, the standby requests the payloads that it lacks, and stores all batches.
    """

    size_bytes: Index
    is_last: bool
    prune_index: Index
    failed_check: tuple[FailedCheck, str] | None
    run_end: RunEnded | None


class BatchResult(BaseMessage, frozen=True):
    """Standby to active: whether it durably holds every batch, with the retained payloads."""

    is_stored: bool


class PlanStored(BaseMessage, frozen=True):
    """Standby to active: it durably holds the FinalPlan that the active one has sent."""


class StandbyAdmitted(BaseMessage, frozen=True):
    """Active to standby: it has every confirmed record, and each further one will wait for it."""


StandbyMessage = (
    RoleHello | CoordinatorRole | RankedPeerHello | Vote | ReplicaHello | ReplicaState
    | FollowRequest | ChainDiverged | StagedPayload | MetricsFile | RecordBatch | BatchResult
    | PlanStored | StandbyAdmitted
)  # fmt: skip
