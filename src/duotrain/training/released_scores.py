"""Scores a bank's validation rows with a released model, in float64 like `predict`.

The validation's fixed-point logits are computed again beside them. That measures whether the bank's
rows are within the margin that the bounds of the consortium's metrics allow.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import CrossEntropySpec
from duotrain.model_file import Model
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.float_model import FloatModel
from duotrain.nn.layers import Tape, forward_layers
from duotrain.nn.losses import compute_scores
from duotrain.nn.metrics.histograms import RankingCurve, build_ranking_curve
from duotrain.nn.metrics.metric_bounds import (
    RANKING_METRIC_NAMES,
    compute_logit_margins,
    get_bound_names,
)
from duotrain.nn.metrics.summary import (
    average_classes,
    compute_metrics,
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
    """Accumulates chunks of rows. It keeps 9 bytes per row and ranked class."""

    def __init__(self, model: SplitModel, released: Model) -> None:
        self._model, self._job, self._float_model = model, model.job, FloatModel(model.job)
        self._weights = self._float_model.layout.from_tensors(released.tensors)
        silo_weights = model.silo.layout.from_tensors(released.tensors)
        server_weights = self._weights[model.silo.layout.size :]
        self._silo_weights = model.silo.encode_weights(silo_weights)
        self._server_weights = model.server.optimizer.create_state(server_weights)[0]
        self._summary = np.zeros(get_summary_size(model.job), np.int64)
        self._score_arrays: list[Floats] = []
        self._positive_masks: list[NDArray[np.bool_]] = []
        self._max_logit_error, self._excess_count = 0.0, 0

    def add_chunk(self, chunk: Chunk) -> None:
        job, labels = self._job, chunk.rows.labels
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
            self._score_arrays.append(compute_scores(job.model.loss, logits))
            has_classes = isinstance(job.model.loss, CrossEntropySpec)
            classes, column = np.arange(logits.shape[1]), labels[:, None]
            self._positive_masks.append(column == classes if has_classes else column > 0)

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

    def compute_metrics(self) -> dict[str, float]:
        """Return the rows' exact metrics, whose bounds equal them, and the rounding's effect."""
        metrics = compute_metrics(self._job, self._summary)
        for name, value in self._compute_ranking_metrics().items():
            metrics |= dict.fromkeys((name, *get_bound_names(name)), value)
        errors = {LOGIT_ERROR_NAME: self._max_logit_error, EXCESS_COUNT_NAME: self._excess_count}
        return metrics | errors

    def _compute_ranking_metrics(self) -> dict[str, float]:
        if not self._score_arrays:
            return {}
        class_values = []
        for index in range(self._job.get_output_width()):
            curve = build_exact_curve(
                [array[:, index] for array in self._score_arrays],
                [mask[:, index] for mask in self._positive_masks],
            )
            if curve.has_both_classes:
                class_values.append(curve.compute_metrics(self._job.validation.false_positive_rate))
        return average_classes(RANKING_METRIC_NAMES, class_values)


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


def build_exact_curve(
    score_arrays: Sequence[Floats], positive_masks: Sequence[NDArray[np.bool_]]
) -> RankingCurve:
    """Return the curve of a histogram with one bin per distinct score of a positive row.

    The negative rows between two such scores share a bin, because their order changes no metric.
    So the memory follows the number of positive rows.
    """
    chunks = list(zip(score_arrays, positive_masks, strict=True))
    thresholds = np.unique(np.concatenate([scores[mask] for scores, mask in chunks]))
    histogram = np.zeros((2, 2 * len(thresholds) + 1), np.int64)
    for scores, mask in chunks:
        bins = thresholds.searchsorted(scores, "left") + thresholds.searchsorted(scores, "right")
        np.add.at(histogram, (mask.view(np.uint8), bins), 1)
    return build_ranking_curve(histogram)
