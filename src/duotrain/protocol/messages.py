"""Every message between nodes. A docstring names the direction and any payload.

No field holds a value that promise P3 protects. Payloads are additive shares or masked values,
except in plaintext mode.
"""

from typing import Annotated, Literal

import msgspec

from duotrain.commit.messages import LedgerMessage
from duotrain.commit.record import Record
from duotrain.commit.silo_head import SiloHead
from duotrain.data.validation_split import SplitHistory
from duotrain.training.model import Sum
from duotrain.training.schedule import Kind

NONCE_BYTES = 16
"""An attempt ID starts with the orchestrator's nonce. attempts.py derives the rest."""

OpeningName = Literal["released", "state", "gradient", "verdict"]

PrintableText = Annotated[str, msgspec.Meta(pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")]
"""Text that the receiver prints. A control character could forge a log line."""


class _Message(msgspec.Struct, frozen=True, tag=True):
    def __repr__(self) -> str:
        return type(self).__name__  # Some messages hold a seed.


class Attempt(msgspec.Struct, frozen=True):
    """One try at the record `index`. It is valid only on top of the last of parent_attempts.

    It may start once the first of them has committed. There are two if its parent is a checkpoint
    that has not committed yet, because a checkpoint changes no state.

    step counts the training steps up to and including this record. row_counts and debts are in
    order of silo name; debts are those before this attempt, and empty if all are zero. dealers
    holds a (silo index, route index) for each parameter task.
    """

    id: bytes
    kind: Kind
    index: int
    step: int
    parent_attempts: list[bytes]
    participants: list[int]
    row_counts: list[int]
    debts: list[int]
    dealers: list[tuple[int, int]]


class TaskId(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A chunk of a route's rows, or the parameter task `index` if route_index is None."""

    silo_index: int
    route_index: int | None
    index: int

    @property
    def primary_index(self) -> int:
        """The server that receives the task's material. It alternates to balance the links."""
        if self.route_index is None:  # Consecutive tasks often have consecutive silo indexes.
            return self.index % 2
        return (self.silo_index + self.route_index + self.index) % 2


# The first message of each connection


class PeerHello(_Message, frozen=True):
    """Orchestrator to helper."""


class CopyHello(_Message, frozen=True):
    """Orchestrator to helper, on an additional connection for the copy of payloads."""


class WorkerHello(_Message, frozen=True):
    """A worker to its coordinator, and an orchestrator's worker to its twin at the helper."""

    worker_index: int


class SiloHello(_Message, frozen=True):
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
    allows_gradient_sharing: bool = False
    """From the warm-start file, if the job holds out rows. It determines the batches."""


class RouteHello(_Message, frozen=True):
    """A silo to each worker of a route."""


# Any link


class Ping(_Message, frozen=True):
    """Asks for a Pong."""


class Pong(_Message, frozen=True):
    """Shows that the sender's event loop runs. A silo answers once all of its processes have, and
    is ready if they have their tables and their connections to the workers. It is stalled if a
    worker or the helper has not answered the silo's own Ping."""

    is_ready: bool = True
    has_tables: bool = True
    is_stalled: bool = False


class Announce(_Message, frozen=True):
    """Orchestrator to the participating silos, often while the parent attempt still runs.

    helper_nonce and approval are those of the helper's Accept.
    """

    attempt: Attempt
    helper_nonce: bytes
    approval: bytes


class Close(_Message, frozen=True):
    """The attempt is over: destroy its seeds and material. Away from the orchestrator."""

    attempt_id: bytes


class Failure(_Message, frozen=True):
    """The attempt cannot finish. Toward the orchestrator, which retries it unless is_final."""

    attempt_id: bytes
    reason: PrintableText
    is_final: bool = False


class Finish(_Message, frozen=True):
    """Exit, with an error if reason is set. Away from the orchestrator."""

    reason: PrintableText | None = None


class Finished(_Message, frozen=True):
    """Silo to orchestrator: it has received Finish, so the servers may exit."""


class RunEnded(_Message, frozen=True):
    """Every silo has the export with record_hash. Unless is_final, a later --steps may resume the
    run. Between the coordinators and to workers, which send it back as an acknowledgement."""

    record_hash: bytes
    step: int
    is_final: bool


# Between the coordinators


class Propose(_Message, frozen=True):
    """Orchestrator to helper. The attempt's id is still the orchestrator's nonce."""

    attempt: Attempt


class Accept(_Message, frozen=True):
    """Helper to orchestrator: its own nonce for the proposal, and its approval for the silos."""

    proposal_id: bytes
    nonce: bytes
    approval: bytes


class Begin(_Message, frozen=True):
    """Orchestrator to helper: run the attempt on top of the record with head_hash."""

    attempt_id: bytes
    head_hash: bytes


class Opening(_Message, frozen=True):
    """Either way. Payload: a share plus the sender's mask, or a share of the verdict."""

    attempt_id: bytes
    name: OpeningName
    part_index: int
    seed_hash: bytes


class Waiting(_Message, frozen=True):
    """Helper to orchestrator: its workers that are down, and the silos that have not connected.
    Orchestrator to helper, and either to silos: the parties that training waits for."""

    names: list[PrintableText]


# Between a coordinator and its workers


class WorkerState(_Message, frozen=True):
    """Worker to coordinator: whether it is connected to its twin."""

    is_paired: bool


class Progress(_Message, frozen=True):
    """Coordinator to worker, for its status: the last step that both servers hold."""

    committed_step: int


class Assignment(_Message, frozen=True):
    """Coordinator to worker: its routes as (silo index, route index, row count), and the silos
    that send it their terms of the sums."""

    attempt_id: bytes
    kind: Kind
    step: int
    routes: list[tuple[int, int, int]]
    contributors: dict[Sum, list[int]]


class TaskInput(_Message, frozen=True):
    """Coordinator to worker. Payload: a share of a parameter task's operands, from first_row on.

    With a weight_seed, the task also opens its part of the row weights under that seed's mask.
    """

    attempt_id: bytes
    task: TaskId
    first_row: int
    weight_seed: bytes


class Weights(_Message, frozen=True):
    """Worker to coordinator, and on to the workers that have rows. Payload: these tasks' parts of
    the masked row weights, each packed by itself."""

    attempt_id: bytes
    task_indexes: list[int]
    weight_seed: bytes


class TaskOutput(_Message, frozen=True):
    """Worker to coordinator. Payload: a share of the result, which has row_count rows."""

    attempt_id: bytes
    task_index: int
    row_count: int


class PartialSum(_Message, frozen=True):
    """Worker to coordinator. Payload: half of a share of the sum of this worker's terms."""

    attempt_id: bytes
    name: Sum
    half_index: int


class Traffic(_Message, frozen=True):
    """Worker to coordinator: bytes since its last report, and its longest task's rounds."""

    bytes_by_link: dict[str, int]
    row_round_count: int
    parameter_round_count: int


# Between a silo and a worker, and between twin workers


class TaskSeed(_Message, frozen=True):
    """Silo to each worker: its seed for a task. Payload for the primary: phase 0's first words."""

    attempt_id: bytes
    task: TaskId
    seed: bytes


class Material(_Message, frozen=True):
    """Silo to the primary worker. Payload: the next words of a phase's material."""

    attempt_id: bytes
    task: TaskId
    phase: int


class TaskWords(_Message, frozen=True):
    """Worker to twin or to silo. Payload: what the server engine sends."""

    attempt_id: bytes
    task: TaskId


class Contribution(_Message, frozen=True):
    """Silo to each worker of its first route. Half of a share, as a seed or as the payload."""

    attempt_id: bytes
    silo_index: int
    name: Sum
    half_index: int
    seed: bytes


# Between a silo and a coordinator


class SessionConfig(_Message, frozen=True):
    """Coordinator to silo, once every silo has connected or the run has ended.

    silo_key is the key that this server shares with all silos; see `derive_silo_key`.
    """

    table_sizes: list[int]
    worker_count: int
    checkpoint_index: int
    silo_key: bytes


class Applied(_Message, frozen=True):
    """Silo to coordinator: it has applied the record `index`."""

    index: int
    verified_checkpoint_index: int
    has_stopped: bool


class Subscribe(_Message, frozen=True):
    """Silo to coordinator: send the records after the applied one, but of those before
    checkpoint_index only setup and validation."""

    applied: Applied
    checkpoint_index: int


class ReleasedHalf(_Message, frozen=True):
    """Coordinator to silo, possibly before the commit. Payload: half of the masked silo sum, or
    nothing for a checkpoint that the silo can compute."""

    attempt_id: bytes


class Release(_Message, frozen=True):
    """Coordinator to silo, after the commit: the seed that unmasks the released payload."""

    record: Record
    mask_seed: bytes


class Done(_Message, frozen=True):
    """Silo to orchestrator: it has computed its part. state_digest has a key that no server has."""

    attempt_id: bytes
    state_digest: bytes


Message = (
    PeerHello | CopyHello | WorkerHello | SiloHello | RouteHello
    | Ping | Pong | Announce | Close | Failure | Finish | Finished | RunEnded
    | Propose | Accept | Begin | Opening | Waiting | LedgerMessage
    | WorkerState | Progress | Assignment | Weights | TaskInput | TaskOutput | PartialSum | Traffic
    | TaskSeed | Material | TaskWords | Contribution
    | SessionConfig | Subscribe | ReleasedHalf | Release | Applied | Done
)  # fmt: skip
