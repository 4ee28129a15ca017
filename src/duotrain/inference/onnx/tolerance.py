"""Refuses an ONNX export whose `torch` layers move its scores too far from `predict`."""

import logging

import numpy as np
import onnx

from duotrain.config.job import Job
from duotrain.data.rows import FEATURE_FRACTION_BITS, FEATURE_LIMIT, Rows
from duotrain.errors import ConfigError
from duotrain.inference.onnx.float64 import has_narrowing_node
from duotrain.inference.onnx.module import create_session
from duotrain.model_file import Model
from duotrain.nn.float_model import FloatModel
from duotrain.nn.losses import compute_scores
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.nn.pytorch.values import draw_probe_values
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.types import Floats
from duotrain.system.exit_status import is_transient_error

_ABSOLUTE_TOLERANCE, _RELATIVE_TOLERANCE = 1e-5, 1e-9
_BATCH_COUNT, _BATCH_ROW_COUNT = 8, 128


def check_tolerance(model: Model, layers: onnx.ModelProto) -> None:
    """Compare `layers`, a graph from encoded rows to scores and logits, across the feature range.

    The logits count too, because a saturated score hides a difference that other rows would show.
    For a float32 module of an earlier release, which exported it, they cause only a warning.
    """
    is_captured = model.job.get_rules().captures_modules
    allows_logit_errors, has_warned = not is_captured and has_narrowing_node(layers), False
    float_model, session = FloatModel(model.job), create_session(layers)
    weights = float_model.layout.from_tensors(model.tensors)
    for bound in np.geomspace(1, FEATURE_LIMIT, _BATCH_COUNT):
        rows = _draw_rows(model.job, bound)
        try:
            with np.errstate(all="ignore"):
                logits = float_model.compute_logits(weights, rows)
                expected = np.stack([compute_scores(model.job.model.loss, logits), logits])
        except Exception as error:  # The module fails for these rows in `predict` too.
            if is_transient_error(error):
                raise
            continue
        inputs = float_model.encode_rows(weights, rows)
        actual = np.stack(session.run(None, {layers.graph.input[0].name: inputs}))
        score_error, logit_error = map(_measure_error, actual, expected)
        if score_error or (logit_error and not allows_logit_errors):
            raise ConfigError(
                f"ONNX differs from `predict` by {max(score_error, logit_error):.1e} for "
                f"features up to {bound:.0f}, above the tolerance of {_ABSOLUTE_TOLERANCE:g} plus "
                f"{_RELATIVE_TOLERANCE:g} of the value, because a function of "
                f"{' or '.join(list_factories(model.job))} amplifies rounding errors, as `topk` of "
                "equal values does; score with `predict`, export the model as .safetensors, or "
                "train a module without that function"
            )
        if logit_error and not has_warned:
            has_warned = True
            logging.getLogger(__name__).warning(
                "this model's module computes in float32, so ONNX logits differ from `predict` by "
                "%.1e for features up to %.0f, and by more for larger ones; a warm start from it "
                "computes in float64",
                logit_error,
                bound,
            )


def _measure_error(actual: Floats, expected: Floats) -> float:
    """Return the largest difference outside the tolerance from a finite value, or 0."""
    is_close = np.isclose(actual, expected, _RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE)
    is_error = np.isfinite(expected) & ~is_close
    return float(
        np.nan_to_num(np.abs(actual[is_error] - expected[is_error]), nan=np.inf).max(initial=0)
    )


def _draw_rows(job: Job, bound: float) -> Rows:
    """About half of the numeric features are within `bound`, and the others within 2.

    A quarter of the rows have integers, which tie, and a quarter have nulls, which are 0.
    """

    def draw_values(label: str, width: int) -> Floats:
        return draw_probe_values(f"{label} {bound:.0f}", _BATCH_ROW_COUNT, width)

    width = len(job.data.numeric)
    numeric = draw_values("numeric", width) * np.where(draw_values("mask", width) < 0, bound, 2)
    numeric[::4] = numeric[::4].round()
    numeric[1::4] *= draw_values("nulls", width)[1::4] < 0
    counts = [spec.category_count for _, spec in sorted(job.data.categorical.items())]
    categories = (draw_values("categories", len(counts)) + 1) / 2 * counts
    words = encode_fixed(numeric, FEATURE_FRACTION_BITS)
    return Rows(words, categories.astype(np.int64), np.zeros(_BATCH_ROW_COUNT))
