"""The state that every silo derives from the log, and the model's initial and released weights."""

import dataclasses
import functools
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from duotrain.compatibility.positional_split import Split, resolve_split
from duotrain.compatibility.row_fingerprints import check_fingerprint
from duotrain.config.run_rules import RunRules
from duotrain.data.statistics import Statistics, get_step_statistics
from duotrain.data.weight_totals import WeightTotals
from duotrain.model_file import (
    Model,
    compute_model_digest,
    read_model,
    read_split_history,
    write_outputs,
)
from duotrain.nn.metrics.early_stopping import create_early_stopping_state, update_early_stopping
from duotrain.nn.metrics.summary import compute_metrics
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT
from duotrain.nn.pytorch.inspection import find_module_refusal
from duotrain.ring.lazy_words import LazyWords, iterate_spans
from duotrain.ring.types import Floats, Words
from duotrain.training.best_validation import Candidate, count_best_rows
from duotrain.training.class_minimums import ClassComparison
from duotrain.training.continued_runs.continuation import (
    Continuation,
    encode_training_state,
    find_roster_refusal,
    read_continuation,
)
from duotrain.training.continued_runs.sealed_state import NO_SEAL, Seal
from duotrain.training.continued_runs.warm_start import (
    complete_statistics,
    find_holdout_refusal,
    find_model_difference,
    read_warm_start,
)
from duotrain.training.model import STOPPING_WORDS, SplitModel
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.setup_results import (
    check_notations,
    check_unchanged_keys,
    create_setup_term,
    decode_class_comparison,
    decode_statistics,
    decode_weight_totals,
)
from duotrain.training.silo_rows.silo_data import DataSummary
from duotrain.training.sparse_tables import SparseTables, TableUpdate

WHOLE_TABLES = slice(None)


class SiloState:
    def __init__(self, model: SplitModel, is_fixed_point: bool = True) -> None:
        self._model = model
        job, layouts = model.job, (model.silo.layout, model.server.layout)
        shapes = {item.name: item.stored_shape for layout in layouts for item in layout.parameters}
        tensors = read_warm_start(job, shapes)
        self.warm_start_digest = compute_model_digest(tensors).encode()
        self._warm_statistics: Statistics | None = None
        continuation: Continuation | None = None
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
            if job.get_rules().inherits_from_warm_start:
                self.warm_start_digest += msgspec.msgpack.encode(
                    (job.category_version, statistics.untrained_columns, statistics.row_fingerprint)
                )
            if reader_version := job.get_rules().reader_version:
                self.warm_start_digest += msgspec.msgpack.encode(reader_version)
            if statistics.earlier_fingerprints:
                self.warm_start_digest += msgspec.msgpack.encode(statistics.earlier_fingerprints)
            if statistics.column_forms:
                self.warm_start_digest += msgspec.msgpack.encode(statistics.column_forms)
            if statistics.key_format_hash:
                self.warm_start_digest += msgspec.msgpack.encode(statistics.key_format_hash)
            silo_weights, server_weights = (layout.from_tensors(tensors) for layout in layouts)
            if job.training.is_continuation:
                continuation = read_continuation(model, earlier_model, server_weights)
                self.warm_start_digest += continuation.digest.encode()
                if is_fixed_point:
                    self.model_refusal = self.model_refusal or continuation.refusal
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
        trained_weights, frozen_weights = np.split(silo_weights, [model.trained_silo_size])
        self._frozen_weights = frozen_weights if frozen_weights.size else np.empty(0)
        dense_size = model.silo.dense_size
        self._optimizer_state = model.silo_optimizer.create_state(trained_weights[:dense_size])
        """Of the trained weights outside the sparse tables."""
        self._tables = SparseTables(model, silo_weights[dense_size:])
        self._continued_server_state = continuation.server_state if continuation else None
        self.origin = continuation.origin if continuation else None
        if continuation:
            self._load_trained_state(np.vstack([trained_weights, continuation.silo_slots]))
        self.best = Candidate(0, {}, np.zeros(trained_weights.size * bool(count_best_rows(job))))
        """With `release_best`, the best validation at the job's interval."""
        self._exported_candidate: Candidate | None = None
        self._is_export_validated = False
        self.step = 0
        """The last step that the weights include."""
        self.is_partial = False
        """Whether a replay has yet to load a slice of the sparse tables. The caller sets it."""
        self._next_state = np.empty_like(self._optimizer_state)
        self._prepared: tuple[Words, TableUpdate] | None = None
        """The array from which `_next_state` was computed, and the tables' part of that step."""
        self._stopping_state = create_early_stopping_state()
        self.has_stopped = False
        self.statistics: Statistics
        self.weight_totals: WeightTotals | None = None
        """Of all banks. None before the setup, and without `data.weight`."""
        self.class_comparison: ClassComparison | None = None
        """None before the setup, and if that compares no class counts."""
        self.metrics: dict[str, float] = {}

    def create_layout(
        self, row_counts: Mapping[str, int], held_out_counts: Sequence[int]
    ) -> RunLayout:
        """Set `split`, which the model file records. row_counts is in order of silo name."""
        job = self._model.job
        self.split = resolve_split(job, row_counts, self.earlier_history)
        self._row_counts = row_counts
        if self.origin is not None and not self.model_refusal:
            self.model_refusal = find_roster_refusal(job, self.origin.seal, row_counts)
        table_sizes = list(row_counts.values())
        layout = RunLayout(job, table_sizes, self.split.segments, held_out_counts)
        self._training_row_count = layout.stream.training_row_count
        return layout

    def create_setup_term(self, silo_name: str, summary: DataSummary) -> Words:
        """Call after `create_layout`."""
        counts = self._row_counts, self._training_row_count
        return create_setup_term(self._model.job, silo_name, summary, *counts)

    def create_server_state(self) -> Words:
        """A silo shares the initial server state, so a warm start stays hidden from the servers."""
        state = self._continued_server_state
        if state is None:
            state = self._model.server.create_state(self._initial_server_weights)
        return np.pad(state, ((0, count_best_rows(self._model.job)), (0, 0)))

    def check_step(self, expected_step: int, allows_partial: bool = False) -> None:
        """Call before each use of the weights. A position in the log does not imply their step."""
        if self.step != expected_step:
            raise RuntimeError(f"the weights have step {self.step}, expected {expected_step}")
        if self.is_partial and not allows_partial:
            raise RuntimeError(f"the replay up to step {self.step} lacks a slice of the tables")

    def encode_weights(self) -> Words:
        """Return a new array. With sparse tables, `write_weights` is much faster."""
        self.write_weights(weights := np.empty(self._model.silo.layout.size, np.int64))
        return weights

    def write_weights(self, weights: Words) -> None:
        """Set weights to the encoded weights. Pass the same array in each step."""
        weights[: self._model.silo.dense_size] = self._encode_dense_weights()
        self._tables.write_weights(weights)

    def summarize_weights(self, written: Words | None = None) -> tuple[Words, bytes]:
        """Return the encoded weights outside the sparse tables, and a checksum of those tables.

        Pass the array of the last `write_weights` or `prepare_step` to get those of that call.
        """
        if written is None:
            return self._encode_dense_weights(), self._tables.checksum.to_bytes(8)
        return written[: self._model.silo.dense_size], self._tables.written_checksum.to_bytes(8)

    def decode_sparse_values(self, silo_sum: Words, step: int) -> Words:
        """Return the gradient of the batch's table rows. Raise RangeError unless it decodes."""
        return self._tables.decode_gradient(silo_sum, step).values

    def _encode_dense_weights(self) -> Words:
        if not self._model.trains_silo_weights:
            return self._encoded_frozen_weights
        return self._model.silo.encode_weights(self._optimizer_state[0])

    @functools.cached_property
    def _encoded_frozen_weights(self) -> Words:
        return self._model.silo.encode_weights(self._frozen_weights[: self._model.silo.dense_size])

    def prepare_step(self, released: Words, step: int, weights: Words) -> None:
        """Set weights to the encoded weights after a step that has not committed.

        No state changes. `apply_step` reuses the result if it gets the same array.
        """
        dense_weights = weights[: self._model.silo.dense_size]
        update, is_encoded = self._update_state(released, step, self._next_state, dense_weights)
        self._prepared = released, update
        if not is_encoded:
            dense_weights[:] = self._model.silo.encode_weights(self._next_state[0])
        self._tables.write_weights(weights, update)

    def apply_setup(self, released: Words, is_replay: bool = False) -> None:
        """Raise ConfigError if the row weights are too small, a column has conflicting forms, or
        the held-out rows are not those of the warm-start file.

        With `is_replay`, `released` is recomputed from files that may have been converted.
        """
        job = self._model.job
        self.class_comparison = decode_class_comparison(job, released)
        self.weight_totals = decode_weight_totals(job, released)
        if self.weight_totals is not None:
            self.weight_totals.check_mean(job)
        if self._warm_statistics is not None:
            check_fingerprint(job, released, self._warm_statistics.row_fingerprint)
            if not self.model_refusal:  # Its remedy comes first.
                check_unchanged_keys(job, released, self._warm_statistics)
        statistics = decode_statistics(job, released, self._warm_statistics)
        if not is_replay:
            check_notations(job, released, None if self.model_refusal else self._warm_statistics)
        self.statistics = statistics

    def apply_step(self, released: Words, step: int) -> TableUpdate:
        if self._prepared is not None and self._prepared[0] is released:
            update = self._prepared[1]
            self._optimizer_state, self._next_state = self._next_state, self._optimizer_state
        else:
            update, _ = self._update_state(released, step, self._optimizer_state, None)
        self._tables.apply_update(update)
        self.step, self._prepared, self.metrics = step, None, {}
        self._exported_candidate = None
        return update

    def _update_state(
        self, released: Words, step: int, next_state: Floats, weights: Words | None
    ) -> tuple[TableUpdate, bool]:
        """Return the update of the sparse tables, and the result of `SiloOptimizer.update`."""
        model, state = self._model, self._optimizer_state
        clip_factor = released[model.silo_sum_size :] if model.releases_clip_factor else None
        update = self._tables.compute_update(released, step, clip_factor)
        gradient_sum = released[: state.shape[1]]
        return update, model.silo_optimizer.update(
            state, gradient_sum, step, clip_factor, next_state, weights
        )

    def _list_trained_states(self, span: slice = WHOLE_TABLES) -> list[Floats]:
        """Return the optimizer's state of the trained weights, in consecutive ranges of columns."""
        return [self._optimizer_state, *[self._tables.state[:, span]] * self._model.has_sketches]

    def _copy_trained_weights(self) -> Floats:
        return np.concatenate([state[0] for state in self._list_trained_states()])

    def _load_trained_state(self, state: Floats, span: slice = WHOLE_TABLES) -> None:
        self._optimizer_state[:], table_state = np.hsplit(state, [self._optimizer_state.shape[1]])
        if self._model.has_sketches:
            self._tables.load_span(span, table_state)

    def apply_validation(self, summary: Words, step: int) -> None:
        """Only validations at the job's interval count, so where a run pauses changes nothing."""
        job = self._model.job
        self.metrics = compute_metrics(job, summary)
        if job.validation.is_interval_step(step):
            if self.best.is_exceeded_by(job, self.metrics):
                self.best = Candidate(step, self.metrics, self._copy_trained_weights())
            self._stopping_state, self.has_stopped = update_early_stopping(
                job, self._stopping_state, self.metrics
            )

    def apply_export(self) -> None:
        """The first export of a step decides the weights of every further one."""
        job = self._model.job
        is_pinned = job.validation.release_best and job.get_rules().pins_best_weights
        if is_pinned or self._model.repeats_exports:
            self._is_export_validated = self.is_release_validated
            self._exported_candidate = self.select_release(self.step)

    @property
    def is_release_validated(self) -> bool:
        """Whether the validation of the current step competes in `select_release`."""
        return bool(self.metrics) if self._exported_candidate is None else self._is_export_validated

    def replay_exports(self, kinds: Sequence[str]) -> None:
        """Call before a replay's last validation, with the kinds of that step's logged records.

        A release without a bank omits that validation, which then cannot be the best one.
        """
        if "export" not in kinds:
            return
        if "validation" not in kinds:
            self._exported_candidate = self.select_release(self.step)
        elif kinds.index("export") < kinds.index("validation"):
            self.apply_export()

    def select_release(self, step: int) -> Candidate:
        """Return what an export at the current step has. The last validation competes too."""
        if self._exported_candidate is not None:
            return self._exported_candidate
        if self.best.step in (0, step) or self.best.is_exceeded_by(self._model.job, self.metrics):
            return Candidate(step, {}, self._copy_trained_weights())
        return self.best

    def get_dealer_bit(self, kind: str, step: int) -> bool:
        """Return the input of `finish_summary` or `select_best_rows` in this record's attempt."""
        if kind == "validation":
            return bool(self.class_comparison and self.class_comparison.has_validation_rows)
        if kind == "export":
            return self.select_release(step).step == step
        return self.best.step == step - 1

    def create_checkpoint(self, span: slice = WHOLE_TABLES) -> Words:
        """span selects elements of the sparse tables. The rest of the state is always included."""
        parts = [
            *(row for rows in zip(*self._list_trained_states(span), strict=True) for row in rows),
            self._stopping_state,
            np.array([self.has_stopped], float),
        ]
        if self._model.job.validation.release_best:
            dense, tables = np.split(self.best.silo_weights, [self._optimizer_state.shape[1]])
            best = self.best._replace(silo_weights=np.append(dense, tables[span]))
            parts.insert(-2, best.encode_words())
        return np.concatenate([part.view(np.int64) for part in parts])

    def load_checkpoint(
        self,
        checkpoint: Words,
        step: int,
        span: slice = WHOLE_TABLES,
        changes: Sequence[tuple[Words, Floats]] = (),
    ) -> None:
        """changes has the indexes and state of the `TableUpdate` of each step up to this one.

        They advance the elements outside span.
        """
        values: Floats = checkpoint.view(np.float64)
        row_count, dense_size = self._optimizer_state.shape
        size = row_count * sum(state.shape[1] for state in self._list_trained_states(span))
        best, has_best = self.best, bool(self._model.job.validation.release_best)
        if has_best:
            best = Candidate.decode_words(checkpoint[size:-STOPPING_WORDS])
        best_dense, best_tables = np.split(self.best.silo_weights, [dense_size])
        for change_step, change in enumerate(changes, step - len(changes) + 1):
            self._tables.load_elements(*change)
            if change_step == best.step:
                best_tables[:] = self._tables.state[0]
        if has_best:
            best_dense[:], best_tables[span] = np.split(best.silo_weights, [dense_size])
            self.best = best._replace(silo_weights=self.best.silo_weights)
        self._load_trained_state(values[:size].reshape(row_count, -1 if size else 0), span)
        self._stopping_state = values[-STOPPING_WORDS:-1].copy()
        self.has_stopped = bool(values[-1])
        self.step, self._prepared, self.metrics = step, None, {}
        self._exported_candidate = None

    def export_weights(self) -> Words:
        """Return the silo weights and any `Candidate` header, which begin an export's payload."""
        candidate = self.select_release(self.step)
        weights = np.append(candidate.silo_weights, self._frozen_weights)
        if self._model.job.validation.release_best:
            return candidate._replace(silo_weights=weights).encode_words()
        return weights.view(np.int64)

    def write_outputs(self, directory: Path, exported: Words, step: int) -> dict[str, object]:
        """Write the current silo weights and metrics, with an unsealed exported server state."""
        self.check_step(step)
        weights = self.export_weights()
        return self.write_export(directory, weights, exported, step, self.metrics, None, NO_SEAL)

    def write_export(
        self,
        directory: Path,
        weights: Words,
        exported: Words | LazyWords,
        step: int,
        metrics: dict[str, float],
        rules: RunRules | None = None,
        seal: Seal | None = None,
    ) -> dict[str, object]:
        """Write the output files, and return the result. metrics are those of `step`.

        Pass the export's seal if this state is that of the export, for the continuation file.
        """
        model, state = self.decode_export(weights, exported, step, rules), None
        job = self._model.job
        is_exported = job.get_rules().exports_optimizer_state and not job.training.is_evaluation
        if seal and is_exported and model.best_step in (None, step):
            silo_state = np.hstack(self._list_trained_states())
            state = encode_training_state(self._model, silo_state, exported, seal)
        model = dataclasses.replace(model, split_history=self.split.history)
        metrics = self.get_released_metrics(weights, step, metrics)
        return write_outputs(directory, model, metrics, state)

    def get_released_metrics(
        self, weights: Words, step: int, metrics: dict[str, float]
    ) -> dict[str, float]:
        """Return those of an export's best validation. metrics are those of its own step."""
        if not self._model.job.validation.release_best:
            return metrics
        best = Candidate.decode_words(weights)
        return metrics if best.step == step else best.metrics

    def decode_export(
        self, weights: Words, exported: Words | LazyWords, step: int, rules: RunRules | None
    ) -> Model:
        job = self._model.job if rules is None else self._model.job.replace_rules(rules)
        best_step, silo_weights = None, weights.view(np.float64)
        if job.validation.release_best:
            best_step, _, silo_weights = Candidate.decode_words(weights)
        tensors = self._model.silo.layout.to_tensors(silo_weights)
        tensors |= self._model.server.layout.get_views(self._decode_server_weights(exported))
        statistics = get_step_statistics(job, self.statistics, step)
        return Model(job, tensors, statistics, step, best_step=best_step)

    def _decode_server_weights(self, exported: Words | LazyWords) -> Floats:
        if self._model.job.training.is_evaluation:  # It reports the digest of its input.
            return self._initial_server_weights
        weights = np.empty(size := self._model.server.layout.size)
        for span in iterate_spans(size):
            starts = range(0, WEIGHT_ROW_COUNT * size, size)
            rows = [exported[start + span.start : start + span.stop] for start in starts]
            weights[span] = self._model.server.optimizer.decode_weights(np.array(rows))
        return weights
