"""Central training in NumPy float64, to compare with fixed point where PyTorch is not installed.

It has the fixed-point reference's prepared features, batches, initial weights and schedule.
"""

import functools
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from duotrain.config.job import Job
from duotrain.data.statistics import clear_columns, get_step_statistics
from duotrain.errors import ConfigError, RangeError
from duotrain.model_file import Model, write_outputs
from duotrain.nn.float_model import FloatModel, TrainingBatch
from duotrain.nn.losses import compute_loss_gradient
from duotrain.nn.metrics.sub_bins import refine_summary
from duotrain.nn.metrics.summary import get_summary_size, summarize_scores
from duotrain.nn.optimizers.clipping import NORM_EPSILON
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.reference.fixed_point import CentralRun
from duotrain.ring.types import Floats, Words
from duotrain.training.continued_runs.warm_start import read_warm_start
from duotrain.training.silo_rows.silo_data import SiloData

_VALIDATION_CHUNK_SIZE = 4096


class FloatRun(CentralRun):
    """The `run_type` of `run_reference` that has no rounding and no range limits.

    One optimizer updates all trained weights. `silo_state` keeps the statistics and the metrics.
    """

    is_fixed_point = False

    def __init__(
        self,
        job: Job,
        silos: Mapping[str, SiloData],
        executor: ThreadPoolExecutor,
        *,
        is_replay: bool = False,
    ) -> None:
        if job.training.is_continuation:
            raise ConfigError(
                "training.step_offset continues from an optimizer state in fixed point; use "
                "--arithmetic fixed, or run the whole schedule in float64 without step_offset"
            )
        super().__init__(job, silos, executor, is_replay=is_replay)
        self._job, self._float_model = job, FloatModel(job)
        layout = self._float_model.layout
        tensors = read_warm_start(job, {item.name: item.stored_shape for item in layout.parameters})
        weights = (
            layout.from_tensors(tensors) if tensors else layout.create_initial_weights(job.seed)
        )
        self._frozen_size = self.model.silo.layout.size - self.model.trained_silo_size
        unused_indexes = [] if self._frozen_size else layout.unused_indexes
        self._optimizer = SiloOptimizer(job, 0, unused_indexes=unused_indexes)
        self._frozen_weights, trained_weights = np.split(weights, [self._frozen_size])
        self._state = self._optimizer.create_state(trained_weights)
        self._best_weights = weights
        self._sparse_optimizer = SiloOptimizer(job, gradient_fraction_bits=0, is_sparse=True)

    def _get_weights(self) -> Floats:
        return np.append(self._frozen_weights, self._state[0])

    async def train_step(self, step: int, debts: Sequence[int], counts: Sequence[int]) -> None:
        self.layout.check_counts(step, debts, counts, is_logged=True)
        chunk, training = self._read_batch(step, debts, counts), self._job.training
        with np.errstate(over="ignore", invalid="ignore"):
            gradient_sum = self._float_model.compute_gradient(
                self._get_weights(),
                chunk.rows,
                TrainingBatch(step, chunk.indexes),
                functools.partial(
                    compute_loss_gradient, self._job.model.loss, row_weights=chunk.rows.weights
                ),
            )[self._frozen_size :]
            norm = np.linalg.norm(gradient_sum) / training.batch_size
        if not np.isfinite(norm):
            raise RangeError(f"the gradient of step {step} is not finite; lower lr")
        if training.max_grad_norm is not None:
            gradient_sum *= min(1.0, training.max_grad_norm / (norm + NORM_EPSILON))
        self._update_state(gradient_sum, chunk.rows.categories, step)
        self.silo_state.metrics = {}

    def _update_state(self, gradient_sum: Floats, categories: Words, step: int) -> None:
        """The update of all weights is replaced in each sparse table by that of its batch rows."""
        tables = []
        for index, (name, _, table) in enumerate(self._float_model.columns):
            spec = self._job.data.categorical[name]
            if table is not None and spec.sparse and self.model.has_sketches:
                state = self._state[:, table].copy()
                starts = spec.width * np.unique(categories[:, index])
                indexes = (starts[:, None] + np.arange(spec.width)).ravel()
                rows = state.take(indexes, axis=1)
                self._sparse_optimizer.update(rows, gradient_sum[table][indexes], step)
                state[:, indexes] = rows
                tables.append((table, state))
        self._optimizer.update(self._state, gradient_sum, step)
        for table, state in tables:
            self._state[:, table] = state

    async def validate(self, step: int) -> None:
        summary = np.zeros(get_summary_size(self._job), dtype=np.int64)
        key_arrays: list[Words] | None = [] if self.model.refined_class_count else None
        weights = self._get_weights()
        for silo_index, silo in self._silos.items():
            indexes = silo.get_validation_indexes(self.layout.stream, silo_index)
            for start in range(0, len(indexes), _VALIDATION_CHUNK_SIZE):
                rows = silo.read_chunk(indexes[start : start + _VALIDATION_CHUNK_SIZE], 0).rows
                if step == 0:
                    clear_columns(self._job, silo.activated_columns, rows)
                logits = self._float_model.compute_logits(weights, rows)
                summary += summarize_scores(
                    self._job, logits, rows.labels, key_arrays, rows.weights
                )
        if key_arrays is not None:
            summary = refine_summary(self._job, summary, key_arrays)
        self.silo_state.apply_validation(summary, step)
        if self.silo_state.best.step == step:
            self._best_weights = weights

    def write_outputs(self, directory: Path, step: int) -> dict[str, object]:
        state, job = self.silo_state, self._job
        best_step, metrics, _ = state.select_release(step)
        weights = self._best_weights
        if best_step == step:
            weights, metrics = self._get_weights(), state.metrics
        model = Model(
            job,
            self._float_model.layout.to_tensors(weights),
            get_step_statistics(job, state.statistics, step),
            step,
            split_history=state.split.history,
            best_step=best_step if job.validation.release_best else None,
        )
        return write_outputs(directory, model, metrics)
