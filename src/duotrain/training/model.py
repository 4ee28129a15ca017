"""The two parts of a job's model, as every party derives them from the job."""

import enum

from duotrain.config.job import Job
from duotrain.data.statistics import get_released_moment_count
from duotrain.nn.fused_layers import fuse_layers
from duotrain.nn.metrics import get_summary_size
from duotrain.nn.optimizers.clipping import GradientClipper
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.nn.server_model import RangeCheck, ServerModel
from duotrain.nn.silo_model import create_silo_model
from duotrain.ring.wire import FULL_RING, Ring


class Sum(enum.IntEnum):
    """The sums over all contributing silos that an attempt forms on shares."""

    SERVER = 0  # Server gradient and guard values; at setup, the initial server state.
    SILO = 1  # What the silos receive after the commit.


class SplitModel:
    """Neither option changes a result.

    worker_count sets how parameter programs divide into tasks. Without prefers_fusing, the
    server layers run one by one if their plan allows it, as in the reference.
    """

    def __init__(self, job: Job, worker_count: int = 1, prefers_fusing: bool = True) -> None:
        self.worker_count = worker_count
        self.job = job
        self.silo = create_silo_model(job)
        self.silo_optimizer = SiloOptimizer(job, self.silo.gradient_fraction_bits)
        self.server = ServerModel(job, self.silo.output_width, self.silo.layout.size > 0)
        self.has_server_layers = bool(job.model.server)
        self.server_state_shape = (self.server.optimizer.slot_count, self.server.layout.size)
        uses_fusing = self.server.plan.requires_fusing or (prefers_fusing and job.mode == "secure")
        self.fused = fuse_layers(self.server.plan) if uses_fusing else None
        self.row_weight_count = self.server.layout.size * (1 if self.fused is None else 2)
        self.clipper = None
        if job.training.max_grad_norm is not None:
            self.clipper = GradientClipper(job, self.silo.layout.size + self.server.layout.size)

    def get_ring(self, kind: str, name: Sum = Sum.SERVER) -> Ring:
        """Return the ring of a sum. The row tasks and their weights use that of the server sum."""
        is_narrow = kind == "step" and name is Sum.SERVER and self.job.mode == "secure"
        return Ring(self.fused.ring_bits) if is_narrow and self.fused is not None else FULL_RING

    def get_row_guards(self, kind: str) -> list[RangeCheck]:
        """Return the guards whose values end the server sum of an attempt of this kind."""
        if not self.server.layout.size:
            return []
        return self.server.forward_guards + (self.server.backward_guards if kind == "step" else [])

    def get_sum_guards(self, kind: str) -> list[RangeCheck]:
        """Return the guards whose values are computed from the server sum's gradient."""
        return self.server.sum_guards if kind == "step" else []

    def get_guards(self, kind: str) -> list[RangeCheck]:
        return self.server.weight_guards + self.get_row_guards(kind) + self.get_sum_guards(kind)

    def get_sum_sizes(self, kind: str) -> dict[Sum, int]:
        """Return the word count of each sum that is not empty."""
        slot_count, parameter_count = self.server_state_shape
        guard_count = len(self.get_row_guards(kind))
        match kind:
            case "step":
                sizes = parameter_count + guard_count, self.silo.layout.size
            case "validation":
                sizes = guard_count, get_summary_size(self.job)
            case "setup":
                sizes = slot_count * parameter_count, get_released_moment_count(self.job)
            case "checkpoint":
                sizes = 0, self.silo_optimizer.slot_count * self.silo.layout.size + STOPPING_WORDS
            case _:
                sizes = 0, 0
        return {name: size for name, size in zip(Sum, sizes, strict=True) if size}


STOPPING_WORDS = 3
"""A checkpoint ends with the two words of the early stopping state and its decision."""
