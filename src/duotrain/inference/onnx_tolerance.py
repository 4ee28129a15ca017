"""Refuses an ONNX export whose `torch` layers move its scores too far from `predict`."""

from collections.abc import Mapping, Sequence

import numpy as np
import onnx

from duotrain.config.job import Job
from duotrain.data.rows import FEATURE_FRACTION_BITS, FEATURE_LIMIT, Rows
from duotrain.errors import ConfigError
from duotrain.exit_status import is_transient_error
from duotrain.inference.onnx_module import create_session
from duotrain.model_file import Model
from duotrain.nn.float_model import FloatModel
from duotrain.nn.inputs import InputEncoder
from duotrain.nn.losses import compute_scores
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.torch_probe import draw_probe_values
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.types import Floats

_SCORE_TOLERANCE = 1e-5
_WEIGHT_PERTURBATION = 1e-13  # Its effect on the scores estimates the rounding errors of float64.
_BATCH_COUNT, _BATCH_ROW_COUNT = 8, 128


def check_score_tolerance(
    model: Model, layers: onnx.ModelProto, float32_operators: Mapping[str, Sequence[str]]
) -> None:
    """Compare `layers`, a graph from encoded rows to scores, across the whole feature range.

    `float32_operators` maps the names of `torch` layers to their operators, for the error message.
    """
    with np.errstate(all="ignore"):
        score_error = _measure_score_error(model, layers)
    if score_error <= _SCORE_TOLERANCE:
        return
    cause = " and ".join(
        f"{name} computes {', '.join(operators)} in float32"
        for name, operators in float32_operators.items()
        if operators
    ) or (
        f"a function of {' or '.join(float32_operators)} differs in ONNX, as `topk` of equal "
        "values or Softplus with a `threshold` does"
    )
    raise ConfigError(
        f"ONNX scores differ from `predict` by {score_error:.1e}, above the tolerance of "
        f"{_SCORE_TOLERANCE:g}, for features up to {FEATURE_LIMIT}, because "
        f"{cause}; score with `predict`, export the model as .safetensors, or "
        "train a module without those operations"
    )


def _measure_score_error(model: Model, layers: onnx.ModelProto) -> float:
    """Return the largest difference from a finite score of `predict`, less float64 rounding."""
    float_model, session = FloatModel(model.job), create_session(layers)
    encoder = InputEncoder(model.job.data, ParameterLayout())
    weights, score_error = float_model.layout.from_tensors(model.tensors), 0.0
    noise = draw_probe_values("perturbation", 1, weights.size)[0]
    perturbed_weights = weights * (1 + _WEIGHT_PERTURBATION * noise)
    for bound in np.geomspace(1, FEATURE_LIMIT, _BATCH_COUNT):
        rows = _draw_rows(model.job, bound)
        try:
            expected, perturbed = (
                compute_scores(model.job.model.loss, float_model.compute_logits(each, rows))
                for each in (weights, perturbed_weights)
            )
        except Exception as error:  # The module is the user's code, and `predict` fails too.
            if is_transient_error(error):
                raise
            continue
        parts = [decode_fixed(rows.numeric, FEATURE_FRACTION_BITS)]
        if encoder.columns:
            parts.append(encoder.encode_categories(weights, rows.categories, 1))
        (actual,) = session.run(["scores"], {layers.graph.input[0].name: np.hstack(parts)})
        errors = np.where(np.isnan(actual), np.inf, np.abs(actual - expected))
        rounding_errors = np.abs(perturbed - expected)
        errors -= rounding_errors.max(initial=0.0, where=np.isfinite(rounding_errors))
        score_error = errors.max(initial=score_error, where=np.isfinite(expected))
    return score_error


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
