"""The state that every silo derives from the log, and the model's initial and released weights."""

import functools
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from duotrain.compatibility.positional_split import Split, resolve_split
from duotrain.compatibility.row_fingerprints import check_fingerprint
from duotrain.config.run_rules import RunRules
from duotrain.data.statistics import Statistics
from duotrain.data.weight_totals import WeightTotals
from duotrain.model_file import (
    Model,
    compute_model_digest,
    read_model,
    read_split_history,
    write_outputs,
)
from duotrain.nn.early_stopping import create_early_stopping_state, update_early_stopping
from duotrain.nn.metrics import compute_metrics
from duotrain.nn.pytorch.inspection import find_module_refusal
from duotrain.ring.types import Floats, Words
from duotrain.training.model import STOPPING_WORDS, SplitModel
from duotrain.training.run_layout import RunLayout
from duotrain.training.setup_results import (
    create_setup_term,
    decode_statistics,
    decode_weight_totals,
)
from duotrain.training.silo_data import DataSummary
from duotrain.training.warm_start import (
    complete_statistics,
    find_holdout_refusal,
    find_model_difference,
    read_warm_start,
)


class SiloState:
    def __init__(self, model: SplitModel, is_fixed_point: bool = True) -> None:
        self._model = model
        job, layouts = model.job, (model.silo.layout, model.server.layout)
        shapes = {item.name: item.stored_shape for layout in layouts for item in layout.parameters}
        tensors = read_warm_start(job, shapes)
        self.warm_start_digest = compute_model_digest(tensors).encode()
        self._warm_statistics: Statistics | None = None
        self.model_refusal = model.server.resolution_refusal if is_fixed_point else None
        """Why no run may start with this job and warm start. One that has begun still resumes."""
        self.module_refusal = find_module_refusal(job)
        """Why this silo cannot run the job's PyTorch modules, in a run that has begun too."""
        self.model_refusal = self.model_refusal or self.module_refusal
        if job.model.warm_start is not None:
            earlier_model = read_model(Path(job.model.warm_start))
            self.model_refusal = self.model_refusal or find_model_difference(job, earlier_model)
            self.model_refusal = self.model_refusal or find_holdout_refusal(job, earlier_model)
            self._warm_statistics = statistics = complete_statistics(job, earlier_model)
            self.warm_start_digest += statistics.mean.tobytes() + statistics.std.tobytes()
            if job.setup_version >= 3:
                self.warm_start_digest += msgspec.msgpack.encode(
                    (job.category_version, statistics.untrained_columns, statistics.row_fingerprint)
                )
            silo_weights, server_weights = (layout.from_tensors(tensors) for layout in layouts)
        else:
            silo_weights = model.silo.create_initial_weights()
            server_weights = model.server.layout.create_initial_weights(job.seed)
        self.earlier_history = read_split_history(job)
        if self.earlier_history is not None:
            self.warm_start_digest += msgspec.msgpack.encode(self.earlier_history)
        self.split: Split
        model.server.check_initial_weights(server_weights)
        if job.model.warm_start is not None and is_fixed_point and not self.model_refusal:
            self.model_refusal = model.server.find_warm_start_refusal(server_weights)
        self._initial_server_weights = server_weights
        trained_weights, self._frozen_weights = np.split(silo_weights, [model.trained_silo_size])
        self._optimizer_state = model.silo_optimizer.create_state(trained_weights)
        self.step = 0
        """The last step that the weights include."""
        self._next_state = np.empty_like(self._optimizer_state)
        self._prepared_sum: Words | None = None
        """The array from which `_next_state` was computed."""
        self._stopping_state = create_early_stopping_state()
        self.has_stopped = False
        self.statistics: Statistics
        self.weight_totals: WeightTotals | None = None
        """Of all banks. None before the setup, and without `data.weight`."""
        self.metrics: dict[str, float] = {}

    def create_layout(
        self, row_counts: Mapping[str, int], held_out_counts: Sequence[int], worker_count: int
    ) -> RunLayout:
        """Set `split`, which the model file records. row_counts is in order of silo name."""
        job = self._model.job
        self.split = resolve_split(job, row_counts, self.earlier_history)
        self._row_counts = row_counts
        table_sizes = list(row_counts.values())
        return RunLayout(job, table_sizes, worker_count, self.split.segments, held_out_counts)

    def create_setup_term(self, silo_name: str, summary: DataSummary) -> Words:
        """Call after `create_layout`."""
        return create_setup_term(self._model.job, silo_name, summary, self._row_counts)

    def create_server_state(self) -> Words:
        """A silo shares the initial server state, so a warm start stays hidden from the servers."""
        return self._model.server.create_state(self._initial_server_weights)

    def check_step(self, expected_step: int) -> None:
        """Call before each use of the weights. A position in the log does not imply their step."""
        if self.step != expected_step:
            raise RuntimeError(f"the weights have step {self.step}, expected {expected_step}")

    def encode_weights(self) -> Words:
        if not self._model.trains_silo_weights:
            return self._encoded_frozen_weights
        return self._model.silo.encode_weights(self._optimizer_state[0])

    @functools.cached_property
    def _encoded_frozen_weights(self) -> Words:
        return self._model.silo.encode_weights(self._frozen_weights)

    def prepare_step(self, released: Words, step: int, weights: Words) -> None:
        """Set weights to the encoded weights after a step that has not committed.

        No state changes. `apply_step` reuses the result if it gets the same array.
        """
        is_encoded = self._update_state(released, step, self._next_state, weights)
        self._prepared_sum = released
        if not is_encoded:
            weights[:] = self._model.silo.encode_weights(self._next_state[0])

    def apply_setup(self, released: Words) -> None:
        """Raise ConfigError if the row weights are too small, or the held-out rows are not those
        of the warm-start file."""
        job = self._model.job
        self.weight_totals = decode_weight_totals(job, released)
        if self.weight_totals is not None:
            self.weight_totals.check_mean(job)
        if self._warm_statistics is not None:
            check_fingerprint(job, released, self._warm_statistics.row_fingerprint)
        self.statistics = decode_statistics(job, released, self._warm_statistics)

    def apply_step(self, released: Words, step: int) -> None:
        if self._prepared_sum is released:
            self._optimizer_state, self._next_state = self._next_state, self._optimizer_state
        else:
            self._update_state(released, step, self._optimizer_state, None)
        self.step, self._prepared_sum, self.metrics = step, None, {}

    def _update_state(
        self, released: Words, step: int, next_state: Floats, weights: Words | None
    ) -> bool:
        size = self._model.trained_silo_size
        clip_factor = released[size:] if self._model.releases_clip_factor else None
        return self._model.silo_optimizer.update(
            self._optimizer_state, released[:size], step, clip_factor, next_state, weights
        )

    def apply_validation(self, summary: Words, step: int) -> None:
        """Only validations at the job's interval count, so where a run pauses changes nothing."""
        job = self._model.job
        self.metrics = compute_metrics(job, summary)
        if job.validation.interval and step and step % job.validation.interval == 0:
            self._stopping_state, self.has_stopped = update_early_stopping(
                job, self._stopping_state, self.metrics
            )

    def create_checkpoint(self) -> Words:
        parts = self._optimizer_state.ravel(), self._stopping_state, [float(self.has_stopped)]
        return np.concatenate(parts).view(np.int64)

    def load_checkpoint(self, checkpoint: Words, step: int) -> None:
        values: Floats = checkpoint.view(np.float64)
        self._optimizer_state[:] = values[:-STOPPING_WORDS].reshape(self._optimizer_state.shape)
        self._stopping_state = values[-STOPPING_WORDS:-1].copy()
        self.has_stopped = bool(values[-1])
        self.step, self._prepared_sum, self.metrics = step, None, {}

    def export_weights(self) -> Words:
        """Return the silo weights, with which an export's payload begins."""
        return np.append(self._optimizer_state[0], self._frozen_weights).view(np.int64)

    def write_outputs(self, directory: Path, exported: Words, step: int) -> dict[str, object]:
        """Write the current silo weights and metrics, with the exported server weights."""
        self.check_step(step)
        return self.write_export(directory, self.export_weights(), exported, step, self.metrics)

    def write_export(
        self,
        directory: Path,
        weights: Words,
        exported: Words,
        step: int,
        metrics: dict[str, float],
        rules: RunRules | None = None,
    ) -> dict[str, object]:
        """Write the model and the result file, and return the result."""
        model = self.decode_export(weights, exported, step, rules)
        return write_outputs(
            directory, model.job, model.tensors, model.statistics, step, metrics, self.split.history
        )

    def decode_export(
        self, weights: Words, exported: Words, step: int, rules: RunRules | None
    ) -> Model:
        silo, server = self._model.silo, self._model.server
        server_weights = server.decode_exported(exported)
        tensors = silo.layout.to_tensors(weights.view(np.float64))
        tensors |= server.layout.to_tensors(server_weights)
        job = self._model.job if rules is None else self._model.job.replace_rules(rules)
        return Model(job, tensors, self.statistics, step)
