"""The messages of a server that has a standby coordinator.

coordinator/standby/terms.py has the rules.
"""

import math
from typing import Annotated

import msgspec

from duotrain.commit.replication.messages import PrintableText, escape_reason
from duotrain.protocol.messages import (
    BaseMessage,
    FinalPlan,
    Index,
    PeerHello,
    ReportedFailure,
    RunEnded,
)

ReplicaIndex = Annotated[int, msgspec.Meta(ge=0, le=1)]


# Between each of a server's coordinators and each of its clients


class RoleHello(BaseMessage, frozen=True):
    """A silo, a worker or the orchestrator asks for each CoordinatorRole on this connection."""


class CoordinatorRole(BaseMessage, frozen=True):
    """Coordinator to client, on each change of a field other than record_count.

    Attributes:
        term_number: The newest term in which it is a candidate, or None if it has no standby.
        is_active: It accepts clients.
        is_elected: The banks have elected it in that term.
        candidate_record_count: The length of its chain while it asks for votes, or else None.
        is_taking_over: It was elected after losing the other coordinator, and no step has followed.
        record_count: The length of its chain while it is linked or has no standby, or else None.
        link_term_number: The term that it shares with the other while they are linked, or else 0.
        setup_hash: That of its chain's first record, or empty.
        is_current: It is linked or has no standby, and has committed since any possible restore.
        ballot_number: It has not won its term with a lower one, and never will.
    """

    replica_index: ReplicaIndex = 0
    term_number: Index | None = None
    is_active: bool = True
    is_elected: bool = False
    candidate_record_count: Index | None = None
    is_taking_over: bool = False
    record_count: Index | None = None
    link_term_number: Index = 0
    setup_hash: bytes = b""
    is_current: bool = False
    ballot_number: Index = 0

    def get_rank(self) -> tuple[float, bool]:
        """A replaced coordinator that has not noticed ranks below its successor."""
        return math.inf if self.term_number is None else self.term_number, self.is_elected


class RankedPeerHello(PeerHello, frozen=True):
    """An orchestrator with a standby to the helper. It replaces a connection of a lower rank."""

    role: CoordinatorRole


class Vote(BaseMessage, frozen=True):
    """A silo's replica 0 to both coordinators: the newest term that it knows, and its choice.

    It is sent on each change, and in answer to each CoordinatorRole.

    Attributes:
        required_record_count: The chosen one may continue only a chain of at least this length.
        ballot_numbers: The highest ballot_number of each replica that the silo knows in the term.
    """

    term_number: Index = 0
    replica_index: ReplicaIndex | None = None
    required_record_count: Index = 0
    ballot_numbers: tuple[Index, Index] = (0, 0)


# Between the two coordinators of one server


class ReplicaHello(BaseMessage, frozen=True):
    """Replica 1 to replica 0. process_id is random, and tells a reconnection from a second copy.

    If replica 0 dials the standby's address with it, the process there answers with its own.
    """

    process_id: bytes = b""


class ChainPosition(msgspec.Struct, frozen=True):
    """A coordinator's confirmed records. setup_hash is empty if it is unknown."""

    rewind_count: Index
    record_count: Index
    head_hash: bytes
    setup_hash: bytes
    has_pending_record: bool = False


class ReplicaState(BaseMessage, frozen=True):
    """Each one's first message. The fields from chain to is_active rank the two, in order.

    was_linked: This process has been linked before, so its disk has not been restored since.
        Otherwise a pending record that only the other has ranks before is_alone.
    is_handing_over: It prefers to follow. This ranks between was_elected and is_active.
    lacks_required_record: Its chain is shorter than the required_record_count of its votes. The
        other's pending record then ranks before is_alone.
    """

    term_number: Index
    chain: ChainPosition
    is_alone: bool
    is_candidate: bool
    was_elected: bool
    is_active: bool
    min_current_record_count: Index = 0
    was_linked: bool = False
    is_handing_over: bool = False
    lacks_required_record: bool = False


class ChainComparison(BaseMessage, frozen=True):
    """The higher-ranked one: whether the other's chain is a prefix of its own."""

    is_prefix: bool


class RunOutcome(msgspec.Struct, frozen=True):
    """The state beside the chain that a server's next active coordinator needs."""

    failed_check: ReportedFailure | None = None
    run_end: RunEnded | None = None
    cleared_check: ReportedFailure | None = None


class FollowRequest(BaseMessage, frozen=True):
    """The lower-ranked one: it has durably left every earlier term, and has this state."""

    head_hash: bytes
    outcome: RunOutcome
    final_plan: FinalPlan | None


class StagedPayload(BaseMessage, frozen=True):
    """Active to standby. Payload: one that a later record may name.

    No record will name those of the earlier messages with abandoned_numbers.
    """

    number: Index
    abandoned_numbers: list[Index]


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
    outcome: RunOutcome


class BatchResult(BaseMessage, frozen=True):
    """Standby to active: whether it durably holds every batch, with the retained payloads."""

    is_stored: bool
    free_bytes: int
    """Of the standby's disk, which limits the payloads retained for a lagging replica."""


class PlanStored(BaseMessage, frozen=True):
    """Standby to active: it durably holds the FinalPlan that the active one has sent."""


class StandbyAdmitted(BaseMessage, frozen=True):
    """Active to standby: it has every confirmed record, and each further one will wait for it.

    is_synchronized: The chain has had all of the other server's records since this process started.
    Otherwise the message is repeated once that is true.
    """

    is_synchronized: bool


class ReachableParties(BaseMessage, frozen=True):
    """Standby to active, on each change: the parties with which it exchanges roles."""

    names: frozenset[str]


class ReplicaFinish(BaseMessage, frozen=True):
    """Active to standby: exit, with an error if reason is set. Without one, it has every record."""

    reason: PrintableText | None
    outcome: RunOutcome = RunOutcome()

    def __post_init__(self) -> None:
        escape_reason(self)


StandbyMessage = (
    RoleHello | CoordinatorRole | RankedPeerHello | Vote | ReplicaHello | ReplicaState
    | ChainComparison | FollowRequest | StagedPayload | MetricsFile | RecordBatch | BatchResult
    | PlanStored | StandbyAdmitted | ReachableParties | ReplicaFinish
)  # fmt: skip
