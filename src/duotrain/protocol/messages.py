"""The control messages between nodes. A docstring names the direction and any payload.

No field holds a value that promise P3 protects. Payloads are masked values. data_messages.py has
the messages that carry an attempt's tensors to and from the workers.
"""

import enum
from typing import Annotated, Literal, NamedTuple

import msgspec

from duotrain.commit.record import Record
from duotrain.commit.replication.messages import LedgerMessage, PrintableText, escape_reason
from duotrain.commit.silo_head import SiloHead
from duotrain.compatibility.positional_split import SplitHistory
from duotrain.config.run_rules import SETUP_VERSION, SetupVersionNumber
from duotrain.nn.optimizers.rescaling import SlotConversion
from duotrain.protocol.nodes import NodeId
from duotrain.ring.prg import FINGERPRINT_BYTES, SEED_BYTES
from duotrain.training.continued_runs.sealed_state import StateOrigin
from duotrain.training.placement.plan_history import PlanReport, StepRange
from duotrain.training.placement.topology import CHUNK_ROW_COUNT
from duotrain.training.schedule import Kind

NONCE_BYTES = 16
"""An attempt ID starts with the orchestrator's nonce. attempts.py derives the rest."""
ALL_ATTEMPTS = b""
"""As the attempt_id of a Failure, it matches every open attempt."""
ENCRYPTED_METRICS_BYTES = 288

OpeningName = Literal["released", "state", "gradient"]

WaitCause = Literal["", "validation", "approval", "failures"]
"""Why no step commits. The receiver has the text, so a server cannot choose it."""

Index = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
"""An index or a count from another party."""

FailedAttemptId = Annotated[bytes, msgspec.Meta(max_length=64)]
"""Distinguishes the failed checks at one record index. It is empty if it is unknown."""

SeedKey = Annotated[bytes, msgspec.Meta(min_length=SEED_BYTES, max_length=SEED_BYTES)]


class BaseMessage(msgspec.Struct, frozen=True, tag=True):
    def __repr__(self) -> str:
        return type(self).__name__  # Some messages hold a seed.


class Attempt(msgspec.Struct, frozen=True):
    """One try at the record `index`. It is valid only on top of the last of parent_attempts.

    It may start once the first of them has committed. There are two if its parent is a checkpoint
    that has not committed yet, because a checkpoint changes no state.

    step counts the training steps up to and including this record. row_counts and debts are in
    order of silo name; debts are those before this attempt, and empty if all are zero. dealers
    holds a silo index for each parameter task. cache_id is the earlier attempt whose results the
    workers start from. If it is empty, they load the newest step from the log. worker_weights is
    empty, or each server's share of the work for each of its workers. worker_machines is empty, or
    each worker's machine index, which spreads the pairs over the paths between the machines.
    is_step_cached is whether cache_id names a step, whose intermediate values the update reuses.
    chunk_row_count is the most rows of one row task. slow_silos get shorter ones. With
    has_narrow_upload, most bytes of the activations travel with the material. state_origin is
    that of a continued run, up to step 1.
    In a top-up, kept_silos compute nothing, and the workers take their terms from base_id.
    With has_direct_reveals, a silo that is not slow gets each result as one share per server.
    has_every_consent is set only in a private job's release, which then needs no minimum.
    With has_owner_collectors, the owners collect the silos' terms although there are many silos.
    """

    id: bytes
    kind: Kind
    index: int
    step: int
    parent_attempts: list[bytes]
    participants: list[int]
    row_counts: list[int]
    debts: list[int]
    dealers: list[int]
    cache_id: bytes = b""
    worker_weights: list[list[int]] = []
    worker_machines: list[list[int]] = []
    is_step_cached: bool = False
    chunk_row_count: int = CHUNK_ROW_COUNT
    slow_silos: list[int] = []
    has_narrow_upload: bool = False
    state_origin: StateOrigin | None = None
    base_id: bytes = b""
    kept_silos: list[int] = []
    has_direct_reveals: bool = False
    has_every_consent: bool = False
    has_owner_collectors: bool = False

    def reveals_directly(self, silo_index: int) -> bool:
        """That saves the servers a round and its bytes, and doubles the silo's download."""
        return self.has_direct_reveals and silo_index not in self.slow_silos

    @property
    def slot_conversion(self) -> SlotConversion | None:
        return None if self.state_origin is None else self.state_origin.slot_conversion


class FailedCheck(BaseMessage, frozen=True):
    """A range check failed in an attempt at the record `index`. Whoever learns this stores it.

    A silo sends it to both coordinators. Each sends it to the other, and back as a confirmation.
    """

    index: Index
    reason: PrintableText
    failed_attempt: FailedAttemptId = b""

    def __post_init__(self) -> None:
        escape_reason(self)


class Epoch(NamedTuple):
    """Increases whenever a server's two coordinators part or link, also after a lost disk."""

    rewind_count: Index = 0
    term_number: Index = 0
    is_elected: bool = False


class FailureReport(NamedTuple):
    """A party's FailedCheck, which a node received in `epoch`, after clearing_count clearings."""

    epoch: Epoch
    clearing_count: Index
    reporter_name: str
    failed_attempt: FailedAttemptId
    record_index: Index


ReportedFailure = tuple[FailedCheck, frozenset[FailureReport]]


class ModelExport(msgspec.Struct, frozen=True):
    """The export record of a trained model. If only its step is known, the rest are defaults.

    setup_attempt is the attempt of that chain's first record, or empty if it is not known. If
    record_hash equals parent_hash, the record is the validation that the export will follow.
    Only then, step_hash is the hash of the step record whose weights it validated.
    inputs_hash is from `compute_inputs_hash`. is_validated is whether the step's validation
    precedes its first export, or None if that is not known.
    """

    step: int
    index: int = -1
    record_hash: bytes = b""
    parent_hash: bytes = b""
    setup_attempt: bytes = b""
    step_hash: bytes = b""
    inputs_hash: bytes = b""
    is_validated: bool | None = None

    @property
    def is_validation(self) -> bool:
        return bool(self.record_hash) and self.record_hash == self.parent_hash


# The first message of each connection


class PeerHello(BaseMessage, frozen=True):
    """Orchestrator to helper."""


class CopyHello(BaseMessage, frozen=True):
    """Orchestrator to helper, on an additional connection for the copy of payloads."""


class WorkerHello(BaseMessage, frozen=True):
    """A worker to its coordinator, to each sibling with a lower index, and to its peers."""

    worker_index: int


class UnclearedCheck(BaseMessage, frozen=True):
    """Coordinator to a silo: its bank reported a FailedCheck at `index`, and has not cleared it."""

    index: Index
    failed_attempt: FailedAttemptId = b""


class SiloHello(BaseMessage, frozen=True):
    """A silo to each coordinator. table_digest is keyed with a secret of the silo. export_hash is
    the hash of the record whose model the silo's files are known to hold, or empty. applied_index
    is the record after which its replay would start."""

    replica_index: int
    row_count: int
    validation_row_count: int
    table_digest: bytes
    head: SiloHead | None
    export_hash: bytes = b""
    applied_index: int = -1
    split_history: SplitHistory | None = None
    """From the warm-start file, if a run before setup version 6 holds out rows."""
    held_out_count: int = 0
    """The part of row_count that the silo holds out by their hash."""
    allows_gradient_sharing: bool = False
    release: ModelExport | None = None
    """The release that the silo remembers, which a rewind may have removed from the chain."""
    setup_version: int = SETUP_VERSION
    """The version with whose rules the silo computed table_digest."""
    failed_check: FailedCheck | None = None
    state_origin: StateOrigin | None = None
    deferred_plans: PlanReport = None
    validation_attempt: bytes = b""
    """The attempt ID of the newest entry of validation.jsonl, or empty."""
    setup_hash: bytes = b""
    """The hash of the first record of the chain of head, or empty if unknown."""
    cleared_check_index: int = 0
    """The record index of the failed check that this replica's operator cleared last, or 0."""
    cleared_attempts: tuple[FailedAttemptId, ...] = ()
    """The attempts whose failed checks it has cleared at that index."""
    served_steps: StepRange | None = None
    """The first and the last step for which this process got an attempt, under `defer`."""


class SetupVersion(BaseMessage, frozen=True):
    """Coordinator to a silo whose hello has another setup_version than the run."""

    setup_version: SetupVersionNumber


class RouteHello(BaseMessage, frozen=True):
    """A silo's executor to each worker that it uses. Its main process receives the sums."""

    receives_sums: bool = False


# Any link


class Ping(BaseMessage, frozen=True):
    """Asks for a Pong."""


class Pong(BaseMessage, frozen=True):
    """Shows that the sender's event loop runs. A silo answers once all of its processes have, and
    is ready if they have their tables and no plan write is overdue. It is stalled if the helper has
    not answered its own Ping. closed holds its usual workers to which it has no connection, and
    silent any others that it awaits. The orchestrator adds the members among them to the flags.
    A silo's or a worker's progress_count changes whenever its attempts advance."""

    is_ready: bool = True
    has_tables: bool = True
    is_stalled: bool = False
    progress_count: int = 0
    closed: list[NodeId] = []
    silent: list[NodeId] = []


class Announce(BaseMessage, frozen=True):
    """Orchestrator to the participating silos, often while the parent attempt still runs.

    helper_nonce and approval are those of the helper's Accept.
    """

    attempt: Attempt
    helper_nonce: bytes
    approval: bytes


class Close(BaseMessage, frozen=True):
    """The attempt is over: destroy its seeds and material. Away from the orchestrator.

    With is_retained, a top-up needs its terms: the workers retain it, and a silo's uploads go on.
    """

    attempt_id: bytes
    is_retained: bool = False


class FailureKind(enum.IntEnum):
    """Decides the orchestrator's response to a Failure. The reason is only for operators."""

    FAULT = 0
    """A party or a link was lost. Retried without limit."""
    UNEXPECTED = 1
    """An internal error. The run halts if it repeats."""
    TRANSIENT = 2
    """A lack of memory or file descriptors. The orchestrator exits if it lasts."""
    PLAN_REFUSAL = 3
    """Not final: an orchestrator that has restarted does not know the step's earlier attempts."""


class Failure(BaseMessage, frozen=True):
    """The attempt cannot finish. Toward the orchestrator, which retries it."""

    attempt_id: bytes
    reason: PrintableText
    kind: FailureKind = FailureKind.FAULT

    def __post_init__(self) -> None:
        escape_reason(self)


class Finish(BaseMessage, frozen=True):
    """Exit, with an error if reason is set. Away from the orchestrator."""

    reason: PrintableText | None = None

    def __post_init__(self) -> None:
        escape_reason(self)


class Finished(BaseMessage, frozen=True):
    """Silo to orchestrator: it has received Finish, so the servers may exit."""


class MinimumsRefusal(BaseMessage, frozen=True):
    """Silo to both coordinators: it exits, because a model would be below the minimums.

    The silo's error can have counts that no server may learn, so it is not sent.
    """


class RunEnded(BaseMessage, frozen=True, omit_defaults=True):
    """Every silo has the export with record_hash. Unless is_final, a later --steps may resume the
    run. Between the coordinators and to workers, which send it back as an acknowledgement."""

    record_hash: bytes
    step: int
    is_final: bool
    may_reopen: bool = False
    """A bank was absent or a check failed, so a restart can add the omitted validation."""


# Between the coordinators


class KnownReplicas(BaseMessage, frozen=True):
    """Helper to orchestrator, when a session begins: the name and replica index of each replica of
    the silos that have several. The orchestrator may have lost them with its disk."""

    replicas: list[tuple[PrintableText, int]]


class Propose(BaseMessage, frozen=True):
    """Orchestrator to helper. The attempt's id is still the orchestrator's nonce."""

    attempt: Attempt
    is_plan_final: bool = False
    """Whether the step may have no other plan, because the silos may have unmasked its sum."""


class Accept(BaseMessage, frozen=True):
    """Helper to orchestrator: its own nonce for the proposal, and its approval for the silos.

    reveal_seed is empty unless the attempt has direct reveals. No silo gets it.
    """

    proposal_id: bytes
    nonce: bytes
    approval: bytes
    seed_hash: bytes
    reveal_seed: bytes = b""


class Begin(BaseMessage, frozen=True):
    """Orchestrator to helper: run the attempt on top of the record with head_hash."""

    attempt_id: bytes
    head_hash: bytes
    seed_hash: bytes


class FinalizePlan(BaseMessage, frozen=True):
    """Orchestrator to helper: every retry of this step must have the attempt's plan.
    Coordinator to worker, once it has stored that: send the ReleaseSeed."""

    attempt_id: bytes


class FinalPlan(BaseMessage, frozen=True):
    """Helper or silo to orchestrator, before it refuses another plan of the step, and a coordinator
    to its standby. Fields as in Attempt."""

    step: int
    debts: list[int]
    row_counts: list[int]


class Opening(BaseMessage, frozen=True):
    """Either way. Payload: a share plus the sender's mask."""

    attempt_id: bytes
    name: OpeningName


class Waiting(BaseMessage, frozen=True):
    """Helper to orchestrator: the silos that have not connected.
    Orchestrator to helper, and either to silos and workers: the parties that training waits for."""

    names: list[PrintableText]
    cause: WaitCause = ""


class DiskFault(BaseMessage, frozen=True):
    """Coordinator to every connected node, repeatedly: its disk is full, or else blocked.

    The other coordinator passes it to its workers, the only receivers that read is_forwarded.
    """

    is_full: bool
    is_forwarded: bool = False


class WorkerWeights(BaseMessage, frozen=True):
    """Helper to orchestrator: the weights that it asks for its own workers."""

    weights: list[int]


# Between a coordinator and its workers, and between the two servers' workers


class Echo(BaseMessage, frozen=True):
    """Worker to peer and back. send_time is on the first sender's clock."""

    send_time: float
    is_reply: bool = False


class RoundTrip(BaseMessage, frozen=True):
    """Worker to coordinator: the mean time of its recent Echo messages."""

    seconds: float


class ProbeLinks(BaseMessage, frozen=True):
    """Orchestrator to its workers, and through the helper to the others: Ping each idle link."""


class LinkReport(BaseMessage, frozen=True):
    """Toward the orchestrator, on each change: the workers to which node has no connection, and
    those that leave its Ping unanswered."""

    node: NodeId
    closed: list[NodeId]
    silent: list[NodeId]


class Progress(BaseMessage, frozen=True):
    """Coordinator to worker, for its status: the last step and record that both servers hold."""

    committed_step: int
    head_index: int


class Traffic(BaseMessage, frozen=True):
    """Worker to coordinator: a closed attempt's bytes, and its longest tasks' rounds."""

    attempt_id: bytes
    bytes_by_link: dict[str, int]
    row_round_count: int
    parameter_round_count: int


# Between a silo and a coordinator


class SessionConfig(BaseMessage, frozen=True):
    """Coordinator to silo, once every silo has connected or the run has ended.

    silo_key is the key that this server shares with all silos; see `derive_silo_key`.
    export_index and export_hash name the newest export, if there is one.
    """

    table_sizes: list[int]
    worker_count: int
    checkpoint_index: int
    silo_key: SeedKey
    export_index: int = 0
    export_hash: bytes = b""
    lacks_validation: bool = False
    """The validation_attempt of the silo's hello is not in the chain."""
    has_release: bool = False
    """The record of the release in the silo's hello is in the chain."""
    held_out_counts: list[int] = []


class Members(BaseMessage, frozen=True):
    """Orchestrator to every silo, on each change of the membership. worker_weights is as in an
    Attempt, with one weight for all members."""

    worker_weights: list[list[int]]


class Applied(BaseMessage, frozen=True):
    """Silo to coordinator: it has applied the record `index`."""

    index: int
    verified_checkpoint_index: int
    has_stopped: bool


class Subscribe(BaseMessage, frozen=True):
    """Silo to coordinator: send the records after the applied one, from checkpoint_index on.

    Of the earlier ones, first send those that the silo lacks: the setup, the export export_index
    unless that is 0, and validations. It has validation_count of these, up to validation_attempt.
    """

    applied: Applied
    checkpoint_index: int
    export_index: int = 0
    validation_count: int = 0
    validation_attempt: bytes = b""
    warm_start_tag: bytes = b""
    """A digest of the warm-start file, if the job has one, with a key that no server has."""


class RecordDelivery(BaseMessage, frozen=True):
    """Coordinator to silo, after the commit: the seed that unmasks the released payload.

    Payload: this server's half of that, unless the silo can compute it or gets it from the workers.
    encrypted_metrics is this server's copy, if any, of the bank's OwnMetrics for a validation.
    seal_fingerprint is that of the seed with which this server sealed an export's optimizer state.
    """

    record: Record
    mask_seed: SeedKey
    has_payload: bool
    encrypted_metrics: bytes = b""
    seal_fingerprint: Annotated[bytes, msgspec.Meta(max_length=FINGERPRINT_BYTES)] = b""


class CompactPlan(BaseMessage, frozen=True, omit_defaults=True):
    """Coordinator to silo: a step's message without its per-silo lists; see plan_compression.py.

    late_silos has an element for each step up to the message's. debts are those before the first
    of them, or None if this connection has implied them. slow_changes holds the silos that enter
    or leave slow_silos. digest is that of the step's debts and row counts.
    """

    message: Announce | RecordDelivery
    digest: bytes
    late_silos: list[tuple[Index, ...]]
    debts: tuple[int, ...] | None = ()
    slow_changes: list[Index] = []


class OwnMetrics(BaseMessage, frozen=True):
    """Silo to both coordinators, before its term of a validation: the bank's own metrics, for its
    other replicas. No server has the key of ciphertext."""

    attempt_id: bytes
    ciphertext: Annotated[
        bytes, msgspec.Meta(min_length=ENCRYPTED_METRICS_BYTES, max_length=ENCRYPTED_METRICS_BYTES)
    ]


class PayloadRequest(BaseMessage, frozen=True):
    """Silo to coordinator: send the half that the RecordDelivery of the record `index` omitted.

    The RecordDelivery of an export has the half of part 0, and the silo requests each further part.
    """

    index: int
    part_index: Index = 0


class ReleasedHalf(BaseMessage, frozen=True):
    """Coordinator to silo. Payload: the answer to a PayloadRequest."""


class CheckShare(BaseMessage, frozen=True):
    """Coordinator to any silo. Payload: its share of one bit per range check, 1 for a failure."""

    attempt_id: bytes
    index: Index
    kind: Literal["step", "validation"]


class ChecksPassed(BaseMessage, frozen=True):
    """Silo to both coordinators: their CheckShare payloads add up to zeros."""

    attempt_id: bytes


class Done(BaseMessage, frozen=True):
    """Silo to orchestrator: it has computed its part. state_digest has a key that no server has.

    upload_mbit is the rate of the silo's uplink in Mbit/s, or 0 if it has no known limit.
    has_small_window is whether packet loss would slow a term or a sum on a route's two connections.
    """

    attempt_id: bytes
    state_digest: bytes
    upload_mbit: Annotated[int, msgspec.Meta(ge=0)] = 0
    has_small_window: bool = False


ControlMessage = (
    PeerHello | CopyHello | WorkerHello | SiloHello | RouteHello
    | Ping | Pong | Announce | Close | Failure | Finish | Finished | RunEnded
    | KnownReplicas | Propose | Accept | Begin | Opening | Waiting | DiskFault | LedgerMessage
    | WorkerWeights | Echo | RoundTrip | ProbeLinks | LinkReport | Members | Progress | Traffic
    | SessionConfig | Subscribe | RecordDelivery | PayloadRequest | ReleasedHalf | Applied | Done
    | SetupVersion | OwnMetrics | FinalizePlan | FinalPlan | MinimumsRefusal
    | CheckShare | ChecksPassed | FailedCheck | UnclearedCheck
)  # fmt: skip
