"""The two parts of a job's model, and the sums of an attempt, as every party derives them."""

import enum
import functools
from collections.abc import Sequence
from typing import NamedTuple

from duotrain.commit.record import SERVER_NAMES
from duotrain.config.job import Job, SgdSpec
from duotrain.nn.metrics.sub_bins import get_sub_bin_sum_size
from duotrain.nn.metrics.summary import (
    NUMERATOR_COUNT,
    count_refined_classes,
    get_reduced_size,
    get_summary_size,
    get_sums_size,
)
from duotrain.nn.optimizers.clipping import GradientClipper
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.nn.server.fused_layers import fuse_layers
from duotrain.nn.server.server_model import RangeCheck, ServerModel
from duotrain.nn.server.shared_loss import (
    MATERIAL_BYTES_PER_ROW,
    SharedLossSpec,
    create_shared_loss,
)
from duotrain.nn.silo_model import create_silo_model
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.training.best_validation import count_best_rows, count_header_words
from duotrain.training.placement.shards import count_parts, create_shards
from duotrain.training.placement.topology import Pair, Topology, split_evenly
from duotrain.training.setup_results import count_setup_words
from duotrain.training.table_slices import Rotation, TableSlices

MIN_SHARD_SIZE = 8_000
MIN_ADAM_SHARD_SIZE = 4_200  # Adam costs several times as much per parameter as SGD.
MAX_STREAMED_SHARD_COUNT = 3  # Per owner.
MAX_SHARD_SIZE = 2**16
MIN_SILO_PART_SIZE = 2**14
MAX_SILO_PART_SIZE = 2**18
STEP_PART_SIZE, STEP_PART_COUNT = 25_000, 8
"""A slow silo downloads one part of a step's sum while it uploads the next. So that sum has parts
of at most this size, or at least this many."""
MIN_LARGE_SHARD_SIZE = 24_000
MIN_LARGE_PART_SIZE, LARGE_PART_COUNT = 40_000, 4
MAX_LARGE_SUM_SIZE = 2**19
MAX_ROUTED_PARAMETER_COUNT = 2**20
"""A route's pair holds a whole term of each of its silos, so a larger model's go to the owners."""
ROUTED_PART_SIZE, MAX_ROUTED_PART_COUNT = 6_250, 32
"""Each of a silo's two connections has half of its link, so a part takes twice as long."""

STOPPING_WORDS = 3
"""A checkpoint ends with the two words of the early stopping state and its decision."""


class Sum(enum.IntEnum):
    """What an attempt adds up on shares. Silos send terms of the first three and the last."""

    SERVER = 0  # The server gradient; at setup, the initial server state.
    ROW_CHECKS = 1  # The values of the range checks on rows.
    SILO = 2  # What the silos receive.
    WEIGHT_SQUARES = 3  # The server weights' squared norms.
    GRADIENT_SQUARES = 4  # The value of the range check on the server gradient.
    CLIP_SQUARES = 5  # The gradient's squared norm, for clipping.
    SUB_BINS = 6  # A validation's row counts in the sub-bins that follow from its Sum.SILO.


SILO_TERM_SUMS = Sum.SERVER, Sum.ROW_CHECKS, Sum.SILO


class SumPart(NamedTuple):
    """The words of a sum that one owner finishes. `Topology` names the owner's workers.

    primary_index is the server that gets the silos' terms as words. The other gets seeds.
    """

    name: Sum
    part_index: int
    span: slice
    owner_index: int
    primary_index: int

    @property
    def size(self) -> int:
        return int(self.span.stop - self.span.start)


class SplitModel:
    """No option changes a result.

    worker_count sets the division into shards and parts; 0 means no division. Without
    prefers_fusing, the server layers run one by one if their plan allows it, as in the reference.
    With has_large_parts, a job may have fewer shards and parts, on different owners. With
    has_many_silos, a silo's terms and sums may pass through the pair of its first route.
    """

    def __init__(
        self,
        job: Job,
        worker_count: int = 1,
        prefers_fusing: bool = True,
        has_large_parts: bool = False,
        has_many_silos: bool = False,
    ) -> None:
        self.worker_count = worker_count
        self.job = job
        self.silo = create_silo_model(job)
        self.silo_optimizer = SiloOptimizer(
            job, self.silo.gradient_fraction_bits, unused_indexes=self.silo.layout.unused_indexes
        )
        self.sparse_optimizer = SiloOptimizer(job, self.silo.gradient_fraction_bits, is_sparse=True)
        is_frozen = job.model.freeze_silo or job.training.is_evaluation
        self.trained_silo_size = 0 if is_frozen else self.silo.layout.size
        """The number of silo weights that training updates."""
        self.silo_sum_size = 0 if is_frozen else self.silo.term_size
        """The words of a step's silo sum."""
        self.has_sketches = not is_frozen and job.data.sparse_parameter_count > 0
        """Whether that sum ends with sketches, whose words are uniform in the whole ring."""
        self.checkpoint_row_count = self.silo_optimizer.slot_count + bool(count_best_rows(job))
        self.checkpoint_slices = TableSlices.divide(
            job.data.sparse_parameter_count * self.has_sketches,
            self.checkpoint_row_count,
            job.get_checkpoint_interval() * self.silo_sum_size,
        )
        self.trains_silo_weights = self.trained_silo_size > 0
        """If false, no silo gets a cut gradient, a summed gradient or a clip factor."""
        self.server = ServerModel(job, self.silo.output_width, self.trains_silo_weights)
        self.has_server_layers = bool(job.model.server)
        self.shared_loss = None
        """If set, the loss of a step runs on shares, so that no silo receives a logit."""
        self.is_private = False
        """Whether a new run of the job gives the silos no gradient, logit or intermediate model."""
        loss, has_integer_loss = job.model.loss, job.get_rules().has_integer_loss
        can_hide = self.has_server_layers and not self.trains_silo_weights
        self.repeats_exports = can_hide and isinstance(loss, SharedLossSpec)
        """Whether a step's further exports have the weights of its first, also in a stored run."""
        if can_hide and isinstance(loss, SharedLossSpec):
            self.shared_loss = create_shared_loss(self.server, loss) if has_integer_loss else None
            self.is_private = job.training.export_interval is None or job.training.is_evaluation
        self.hides_logits = self.is_private and (has_integer_loss or not job.validation.interval)
        """Whether a validation runs on shares."""
        self.refined_class_count = 0 if self.hides_logits else count_refined_classes(job)
        slot_count = self.server.optimizer.slot_count
        self.server_state_shape = (slot_count + count_best_rows(job), self.server.layout.size)
        has_new_model = not (job.training.is_evaluation or job.training.trial)
        exports_state = job.get_rules().exports_optimizer_state and has_new_model
        self.export_row_count = slot_count if exports_state else WEIGHT_ROW_COUNT
        """The rows of the server state in an export. Those after the weights are sealed."""
        can_fuse = job.mode == "secure" and (self.trains_silo_weights or self.shared_loss)
        uses_fusing = self.server.plan.requires_fusing or (prefers_fusing and can_fuse)
        self.fused = fuse_layers(self.server.plan) if uses_fusing else None
        self.clipper = None
        if job.training.max_grad_norm is not None:
            silo_size = 0 if is_frozen else self.silo.gradient_size
            self.clipper = GradientClipper(job, silo_size + self.server.layout.size)
        self.releases_clip_factor = self.clipper is not None and self.trains_silo_weights
        """The factor reveals the gradient's norm, so only silos with weights to update get it."""
        self.has_final_plans = job.training.straggler_policy == "wait"
        """Whether every attempt at a step has the same rows, and therefore the same sums."""
        may_run_ahead = self.trains_silo_weights and job.mode == "secure"
        self.finalizes_plans = may_run_ahead and not self.has_final_plans
        """Whether the servers make a plan final once its sum is complete, and then send seeds."""
        is_sgd = isinstance(job.training.optimizer, SgdSpec)
        min_size = MIN_SHARD_SIZE if is_sgd else MIN_ADAM_SHARD_SIZE
        # With clipping, the update waits for the silo sum, so they do not compete for a worker.
        has_large_parts &= 0 < self.silo_sum_size <= MAX_LARGE_SUM_SIZE and self.clipper is None
        self._has_large_parts = has_large_parts
        parameter_count = self.silo.layout.size + self.server.layout.size
        self.collects_on_routes = has_many_silos and parameter_count <= MAX_ROUTED_PARAMETER_COUNT
        min_size = MIN_LARGE_SHARD_SIZE if has_large_parts else min_size
        shard_count = self._count_parts(self.server.layout.size, min_size, MAX_SHARD_SIZE)
        self.shards = create_shards(self.server.plan.linears, self.fused, shard_count)
        silo_part_count = self._count_silo_parts(self.silo_sum_size)
        self._first_part_owner = len(self.shards) if has_large_parts and silo_part_count > 1 else 0
        part_count = max(1, len(self.shards), self._first_part_owner + silo_part_count)
        self.owner_count = min(part_count, max(1, worker_count))
        """The number of owners of shards or parts, at most one per worker. The last runs checks."""
        max_shard_count = 1 if self.shared_loss is None else MAX_STREAMED_SHARD_COUNT
        self.has_shard_window = len(self.shards) > max_shard_count * self.owner_count
        """Whether a worker runs a few shards at a time, and requests their material as it goes."""
        self.is_streamed = self.shared_loss is not None and not self.has_shard_window
        """Whether a silo uploads all of a step as soon as it is announced, seconds ahead."""
        self._create_topology = functools.lru_cache(maxsize=4)(Topology)
        self._parts: dict[tuple[str, Sum], list[SumPart]] = {}

    def get_ring(self, kind: str, name: Sum = Sum.SERVER) -> Ring:
        """Return the ring of a sum. The row tasks and their weights use that of the server sum."""
        is_narrow = kind == "step" and name <= Sum.ROW_CHECKS and self.job.mode == "secure"
        return Ring(self.fused.ring_bits) if is_narrow and self.fused is not None else FULL_RING

    def may_narrow_upload(self, kind: str) -> bool:
        """Return whether the activations' upload is secret-shared, and later than the material."""
        return kind == "step" and self.job.mode == "secure" and self.shared_loss is None

    def may_reveal_directly(self, kind: str) -> bool:
        """Return whether the silos get a cut gradient, or `u`, from shares."""
        return self.may_narrow_upload(kind) and self.trains_silo_weights

    def count_weight_rows(self, kind: str) -> int:
        """Row tasks get the server weights and, for a fused cut gradient, the folded weights."""
        return 1 + (kind == "step" and self.fused is not None and self.trains_silo_weights)

    def get_loss_material_bytes(self) -> int:
        """Return about how much a silo deals for one row's loss."""
        if self.shared_loss is None or self.job.mode != "secure":
            return 0
        return MATERIAL_BYTES_PER_ROW

    def get_row_checks(self, kind: str) -> list[RangeCheck]:
        """Return the range checks whose values are Sum.ROW_CHECKS."""
        server = self.server
        if not server.layout.size:
            return []
        if kind != "step":
            return server.forward_checks
        loss_checks = [] if self.shared_loss is None else self.shared_loss.range_checks
        return server.forward_checks + loss_checks + server.backward_checks

    def get_sum_checks(self, kind: str) -> list[RangeCheck]:
        """Return the range checks whose values are Sum.GRADIENT_SQUARES."""
        return self.server.sum_checks if kind == "step" else []

    def get_range_checks(self, kind: str) -> list[RangeCheck]:
        return (
            self.server.weight_range_checks + self.get_row_checks(kind) + self.get_sum_checks(kind)
        )

    def get_sum_sizes(self, kind: str) -> dict[Sum, int]:
        """Return the word count of each sum that is not empty."""
        slot_count, parameter_count = self.server_state_shape
        sizes: dict[Sum, int] = {}
        if kind in ("step", "validation"):
            sizes[Sum.ROW_CHECKS] = len(self.get_row_checks(kind))
            sizes[Sum.WEIGHT_SQUARES] = self.server.weight_checks.size
            sizes[Sum.GRADIENT_SQUARES] = len(self.get_sum_checks(kind))
        match kind:
            case "step":
                sizes[Sum.SERVER], sizes[Sum.SILO] = parameter_count, self.silo_sum_size
                if self.clipper is not None and (self.shards or not self.has_final_plans):
                    sizes[Sum.CLIP_SQUARES] = self.clipper.summary_size
            case "validation":
                sizes[Sum.SILO] = get_summary_size(self.job)
                if self.refined_class_count:
                    sizes[Sum.SUB_BINS] = get_sub_bin_sum_size(self.job)
            case "setup":
                sizes[Sum.SERVER] = slot_count * parameter_count
                sizes[Sum.SILO] = count_setup_words(self.job)
            case "checkpoint":
                sizes[Sum.SILO] = self.count_checkpoint_words(self.checkpoint_slices)
            case "export":  # A silo that skips this step can still build the model.
                sizes[Sum.SILO] = self.silo.layout.size + count_header_words(self.job)
        return {name: size for name, size in sorted(sizes.items()) if size}

    def count_checkpoint_words(self, slices: TableSlices) -> int:
        column_count = self.trained_silo_size - slices.element_count + slices.size
        trailer_size = count_header_words(self.job) + STOPPING_WORDS
        return self.checkpoint_row_count * column_count + trailer_size

    def get_checkpoint_span(self, step: int) -> slice:
        """Return the elements of the sparse tables that the checkpoint after this step has."""
        return self.checkpoint_slices.get_span(step // self.job.get_checkpoint_interval())

    def create_rotation(self) -> Rotation:
        return Rotation(self.checkpoint_slices, self.job.get_checkpoint_interval())

    def list_parts(self, kind: str, name: Sum) -> list[SumPart]:
        """The spans of Sum.SERVER are in order of shard; see `take_part`."""
        if (kind, name) not in self._parts:
            size = self.get_sum_sizes(kind).get(name, 0)
            if name is Sum.SERVER and size:
                factor = size // self.server.layout.size
                spans = [
                    slice(factor * s.offset, factor * (s.offset + s.size)) for s in self.shards
                ]
                owners = list(map(self.get_owner_index, range(len(spans))))
            elif name is Sum.SILO and kind != "setup":
                step_part_size = max(STEP_PART_SIZE, -(-size // STEP_PART_COUNT))
                count = self._count_silo_parts(size, step_part_size if kind == "step" else size)
                if kind == "step" and self.collects_on_routes:
                    count = min(-(-size // ROUTED_PART_SIZE), MAX_ROUTED_PART_COUNT)
                if kind == "validation":  # One task needs all limbs, so the first part has them.
                    count = 1 if self.hides_logits else min(count, size // get_sums_size(self.job))
                spans = split_evenly(size, count)
                first_owner = self._first_part_owner if kind == "step" else 0
                owners = [self.get_owner_index(first_owner + index) for index in range(len(spans))]
            else:
                spans, owners = [slice(0, size)] * bool(size), [self.owner_count - 1] * bool(size)
            self._parts[kind, name] = [
                self._create_part(name, index, *item)
                for index, item in enumerate(zip(spans, owners, strict=True))
            ]
        return self._parts[kind, name]

    def list_released_parts(self, kind: str) -> list[SumPart]:
        """Return the parts of the payload "released": Sum.SILO, then clip factor or numerators."""
        parts = self.list_parts(kind, Sum.SILO)
        if kind == "validation" and self.hides_logits:
            return [parts[0]._replace(span=slice(0, get_reduced_size(self.job)))]
        size = int(kind == "step" and self.releases_clip_factor)
        if kind == "validation":
            size = NUMERATOR_COUNT * self.refined_class_count
        if not size:
            return parts
        span = slice(parts[-1].span.stop, parts[-1].span.stop + size)
        return [*parts, self._create_part(Sum.SILO, len(parts), span, self.owner_count - 1)]

    def get_link_share(self, server_index: int) -> float:
        """Return the fraction of a step's silo sum for which a server is the primary."""
        parts = self.list_parts("step", Sum.SILO)
        size = sum(part.size for part in parts if part.primary_index == server_index)
        return size / max(1, self.silo_sum_size)

    def get_routed_bytes(self, kind: str) -> int:
        """Return a term's bytes on each connection of a route, or 0 unless the owners have more.

        Otherwise, an attempt of this kind has no choice of collectors.
        """
        parts = (
            self.list_parts(kind, Sum.SILO) if self.collects_on_routes and kind == "step" else []
        )
        has_more_owners = len({part.owner_index for part in parts}) > len(SERVER_NAMES)
        return WORD_BYTES * self.silo_sum_size // len(SERVER_NAMES) if has_more_owners else 0

    def count_released_words(self, kind: str) -> int:
        return max((part.span.stop for part in self.list_released_parts(kind)), default=0)

    def take_part(self, part: SumPart, term: Words) -> Words:
        if part.name is not Sum.SERVER:
            return term[part.span]
        rows = term.reshape(-1, self.server.layout.size)
        return self.shards[part.part_index].take(rows).reshape(-1)

    def get_topology(
        self,
        table_sizes: Sequence[int],
        worker_weights: Sequence[Sequence[int]] = (),
        worker_machines: Sequence[Sequence[int]] = (),
    ) -> Topology:
        counts = self.job.training.batch_size, self.worker_count, self.owner_count
        tables = (tuple(map(tuple, table)) for table in (worker_weights, worker_machines))
        return self._create_topology(tuple(table_sizes), *counts, *tables, self.collects_on_routes)

    def list_possible_collectors(self, topology: Topology, silo_index: int) -> list[Pair]:
        """Return the pairs that may send the silo a sum, also in a step without its rows."""
        owners = topology.owners if self.get_routed_bytes("step") else []
        return topology.get_collectors(silo_index) + owners

    def get_owner_index(self, part_index: int) -> int:
        return part_index % self.owner_count

    def _create_part(self, name: Sum, index: int, span: slice, owner_index: int) -> SumPart:
        """The parity of the index's bits balances the servers on any stride of 2**n workers."""
        parity = (owner_index.bit_count() + (name is Sum.SILO)) % 2
        return SumPart(name, index, span, owner_index, parity if self.job.mode == "secure" else 0)

    def _count_silo_parts(self, size: int, max_size: int = MAX_SILO_PART_SIZE) -> int:
        if self._has_large_parts:
            return count_parts(size, LARGE_PART_COUNT, MIN_LARGE_PART_SIZE, MAX_SILO_PART_SIZE)
        return self._count_parts(size, MIN_SILO_PART_SIZE, min(max_size, MAX_SILO_PART_SIZE))

    def _count_parts(self, size: int, min_size: int, max_size: int) -> int:
        if not self.worker_count:
            return min(size, 1)
        return count_parts(size, self.worker_count, min_size, max_size)
