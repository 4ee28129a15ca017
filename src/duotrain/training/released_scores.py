"""Scores a bank's validation rows with a released model, in float64 like `predict`.

The validation's fixed-point logits are computed again beside them. That measures whether the bank's
rows are within the margin that the bounds of the consortium's metrics allow.
"""

from collections.abc import Generator, Mapping
from pathlib import Path

import numpy as np

from duotrain.config.job import CrossEntropySpec
from duotrain.data.statistics import clear_columns
from duotrain.model_file import Model
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.float_model import FloatModel
from duotrain.nn.layers import Tape, forward_layers
from duotrain.nn.losses import compute_scores
from duotrain.nn.metrics.exact_ranking import ExactRanking
from duotrain.nn.metrics.metric_bounds import (
    compute_logit_margins,
    get_bound_names,
)
from duotrain.nn.metrics.summary import (
    compute_metrics,
    count_histograms,
    get_summary_size,
    list_ranked_columns,
    summarize_scores,
)
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.types import Floats
from duotrain.training.model import SplitModel
from duotrain.training.silo_rows.silo_data import Chunk

LOGIT_ERROR_NAME = "max_logit_error"
EXCESS_COUNT_NAME = "outside_margin_count"


class ReleasedScores:
    """Accumulates chunks of rows. Their scores go to a temporary file in `directory`."""

    def __init__(self, model: SplitModel, released: Model, directory: Path) -> None:
        self._model, self._job, self._float_model = model, model.job, FloatModel(model.job)
        self._weights = self._float_model.layout.from_tensors(released.tensors)
        silo_weights = model.silo.layout.from_tensors(released.tensors)
        server_weights = self._weights[model.silo.layout.size :]
        self._silo_weights = model.silo.encode_weights(silo_weights)
        self._server_weights = model.server.optimizer.create_state(server_weights)[0]
        self._summary = np.zeros(get_summary_size(model.job), np.int64)
        rate = model.job.validation.false_positive_rate
        self._ranking = ExactRanking(count_histograms(model.job), rate, directory)
        self._max_logit_error, self._excess_count = 0.0, 0
        self._untrained_columns = released.statistics.untrained_columns or ()

    def add_chunk(self, chunk: Chunk) -> None:
        job, labels = self._job, chunk.rows.labels
        clear_columns(job, self._untrained_columns, chunk.rows)  # See `activated_columns`.
        logits = self._float_model.compute_logits(self._weights, chunk.rows)
        rounded = self.compute_fixed_point_logits(chunk)
        self._summary += summarize_scores(job, logits, labels, row_weights=chunk.rows.weights)
        self._max_logit_error = max(self._max_logit_error, float(np.abs(logits - rounded).max()))
        exact_odds, rounded_odds = (
            np.array([column for column, _ in list_ranked_columns(job, values, labels)])
            for values in (logits, rounded)
        )
        if exact_odds.size:
            margins = compute_logit_margins(job, rounded_odds)
            is_close = np.isclose(exact_odds, rounded_odds, rtol=0, atol=np.nan_to_num(margins))
            self._excess_count += int((~is_close.all(axis=0)).sum())
            has_classes = isinstance(job.model.loss, CrossEntropySpec)
            classes, column = np.arange(logits.shape[1]), labels[:, None]
            is_positive = column == classes if has_classes else column > 0
            self._ranking.add_rows(compute_scores(job.model.loss, logits), is_positive)

    def compute_fixed_point_logits(self, chunk: Chunk) -> Floats:
        """Return the logits that the validation of these weights had."""
        server = self._model.server
        values, _ = self._model.silo.forward(self._silo_weights, chunk.rows, chunk.indexes, None)
        if not self._model.has_server_layers:
            return decode_fixed(values, ACTIVATION_FRACTION_BITS)
        inputs, unit = server.encode_activations(values)
        tape = Tape(PlainEngine(), self._server_weights, unit)
        outputs = run_immediately(forward_layers(server.plan.layers, tape, inputs))
        return server.decode_logits(outputs, unit)

    def compute_metrics(self) -> Generator[None, None, dict[str, float]]:
        """Return the rows' exact metrics, whose bounds equal them, and the rounding's effect.

        It yields like `ExactRanking.compute_metrics`.
        """
        metrics = compute_metrics(self._job, self._summary)
        for name, value in (yield from self._ranking.compute_metrics()).items():
            metrics |= dict.fromkeys((name, *get_bound_names(name)), value)
        errors = {LOGIT_ERROR_NAME: self._max_logit_error, EXCESS_COUNT_NAME: self._excess_count}
        return metrics | errors


def format_margin_warning(metrics: Mapping[str, float]) -> str | None:
    """Return a warning if a bank's own metrics count rows outside the margin."""
    if not metrics.get(EXCESS_COUNT_NAME):
        return None
    return (
        f"fixed-point rounding moved the logits of {metrics[EXCESS_COUNT_NAME]:,} of this bank's "
        f"{metrics['row_count']:,} validation rows beyond the margin of the metrics' bounds, by up "
        f"to {metrics[LOGIT_ERROR_NAME]:.2g}, so the consortium's bounds may not hold for the "
        "scores of `predict`; use the exact `own` metrics in validation.jsonl, and reduce large "
        "inputs with data.log1p or data.standardize"
    )
