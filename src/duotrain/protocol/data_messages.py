"""The messages to and from workers that carry an attempt's tensors and seeds.

A docstring names the direction and any payload. Payloads are additive shares or masked values,
except in plaintext mode. Siblings are workers of one server, and peers are workers of different
servers.
"""

import math
from typing import Annotated, Literal

import msgspec

from duotrain.config.run_rules import SETUP_VERSION, SetupVersionNumber
from duotrain.protocol.messages import (
    Attempt,
    BaseMessage,
    CompactPlan,
    ControlMessage,
    Index,
    SeedKey,
)
from duotrain.protocol.standby_messages import StandbyMessage
from duotrain.training.model import Sum
from duotrain.training.programs import Input

Rate = Annotated[float, msgspec.Meta(gt=0)]
ShareName = Literal["state", "gradient", "clip_factor", "export", "check_result"]


class TaskId(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A chunk of a route's rows, or the parameter task `index` if route_index is None."""

    silo_index: Index
    route_index: Index | None
    index: Index

    @property
    def primary_index(self) -> int:
        """The server that receives the task's material. It alternates to balance the links."""
        if self.route_index is None:  # Task i runs at owner i; see `SplitModel._create_part`.
            return self.index.bit_count() % 2
        return (self.silo_index + self.route_index + self.index) % 2


# Between a coordinator and its workers


class Assignment(BaseMessage, frozen=True):
    """Coordinator to worker, which derives its work. The seeds are those of this server's masks
    on the row weights and on the payload "released". cached_owner_workers holds the worker that
    has each owner's values of the attempt cache_id, which a worker that joins cannot know.
    reveal_seed is that of the attempt's Accept."""

    attempt: Attempt
    table_sizes: list[int]
    weight_seed: bytes
    release_seed: bytes
    setup_version: SetupVersionNumber = SETUP_VERSION
    cached_owner_workers: tuple[Index, ...] = ()
    reveal_seed: bytes = b""


class ParentCommitted(BaseMessage, frozen=True):
    """Coordinator to worker, if the job `finalizes_plans`: the step's sums may be finished."""

    attempt_id: bytes


class StoredShare(BaseMessage, frozen=True):
    """To a shard's owner: from the coordinator if the attempt has no cache_id, or from the sibling
    that owned the shard before. Payload: a share of the newest step's value."""

    attempt_id: bytes
    name: Input
    shard_index: Index


class ResultShare(BaseMessage, frozen=True):
    """Worker to coordinator. Payload: a share of a shard's or a task's result."""

    attempt_id: bytes
    name: ShareName
    shard_index: Index


class SeedsReceived(BaseMessage, frozen=True):
    """Worker to coordinator, at the secondary server of the first released part: every participant
    has sent its seed. Otherwise that coordinator would have only the other server's word for it."""

    attempt_id: bytes


# Between siblings


class PartialSum(BaseMessage, frozen=True):
    """To the part's owner. Payload: a share of the sum of the sender's terms."""

    attempt_id: bytes
    name: Sum
    part_index: Index


class Weights(BaseMessage, frozen=True):
    """A shard's owner to the workers that have rows. Payload: the masked weights."""

    attempt_id: bytes
    row_index: Index
    shard_index: Index


class ClipFactor(BaseMessage, frozen=True):
    """To the owners of shards. Payload: a share of the step's clip factor."""

    attempt_id: bytes


# Between a silo and a worker, and between peers


class TaskSeed(BaseMessage, frozen=True):
    """Silo to each worker: its seed for a task. Payload for the primary: phase 0's first words."""

    attempt_id: bytes
    task: TaskId
    seed: bytes
    result_rate: Annotated[int, msgspec.Meta(gt=0)] | None = None
    """The bytes per second at which this worker may send the task's results."""


class Material(BaseMessage, frozen=True):
    """Silo to the primary worker, or to both for masked inputs. Payload: a phase's next words."""

    attempt_id: bytes
    task: TaskId
    phase: Index


class TaskWords(BaseMessage, frozen=True):
    """Worker to peer or to silo. Payload: what the server engine sends, or masked weights.

    From a shard's task to its dealer, it has no payload and requests the task's material.
    """

    attempt_id: bytes
    task: TaskId


class TaskBatch(BaseMessage, frozen=True):
    """Worker to peer. Payload: those of several small TaskWords, in the order of tasks."""

    attempt_id: bytes
    tasks: list[TaskId]
    word_counts: list[Index]


class TermSeed(BaseMessage, frozen=True):
    """Silo to each collector: its share of each part for which its server is not the primary."""

    attempt_id: bytes
    seed: SeedKey
    link_rates: tuple[Rate, Rate] = (math.inf, math.inf)
    """The silo's measured bytes per second, up and down."""


class Contribution(BaseMessage, frozen=True):
    """Silo to the part's collector at the primary server. Payload: a share of the silo's term."""

    attempt_id: bytes
    name: Sum
    part_index: Index


class MaskedShare(BaseMessage, frozen=True):
    """A part's owner to its peer at the primary server. Payload: its share plus its mask."""

    attempt_id: bytes
    part_index: Index


class ReleasedPart(BaseMessage, frozen=True):
    """From a part's owner at the primary server, through its coordinator to the other, and in a
    step through the collectors to the silos. Payload: the masked part of the payload "released".

    With lacks_own_term, it goes to the last silo whose Contribution is missing. That silo adds
    those words itself, and so does not wait for a round trip. Before that, the owner sends it to
    the last collector, which adds its other silos' terms.

    With is_validation, it goes only to the participants, which derive their sub-bins from it.
    """

    attempt_id: bytes
    step: Index
    part_index: Index
    lacks_own_term: bool = False
    is_validation: bool = False


class SumLimit(BaseMessage, frozen=True):
    """Silo to a collector: until the next SumLimit, hold this ReleasedPart and all after it.

    The order is that of `get_sum_priority`. If part_index is None, hold nothing.
    """

    step: int
    part_index: int | None


class SmallWindow(BaseMessage, frozen=True):
    """A collector to a silo, which sets has_small_window in its next Done."""


class ReleaseSeed(BaseMessage, frozen=True):
    """A collector of each server to its silos, only if no retry of the step can have other rows:
    the seed that the server's RecordDelivery will repeat. See ReleasedPart for is_validation."""

    attempt_id: bytes
    step: Index
    seed: SeedKey
    is_validation: bool = False


DataMessage = (
    Assignment | StoredShare | ResultShare | SeedsReceived | PartialSum | Weights | ClipFactor
    | TaskSeed | Material | TaskWords | TaskBatch | TermSeed | Contribution
    | MaskedShare | ReleasedPart | SumLimit | SmallWindow | ReleaseSeed | ParentCommitted
)  # fmt: skip
Message = ControlMessage | CompactPlan | DataMessage | StandbyMessage
