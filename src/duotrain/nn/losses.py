"""Losses, their gradients and scores, evaluated by the silo that owns each row.

Every result is a function of its own row only, computed with IEEE-exact operations, so it has
the same bits on every platform and in every chunk. No form here exponentiates a positive number,
so all of them hold for any finite logit.

The training objective is the sum of the row losses divided by `batch_size`, also with class and
row weights. PyTorch's weighted cross-entropy divides by the sum of the batch's class weights
instead, which no silo may learn.
"""

import numpy as np

from duotrain.config.job import BceSpec, CrossEntropySpec, FocalSpec, LossSpec, MseSpec
from duotrain.ring import exact_math
from duotrain.ring.types import Floats


def standardize_targets(spec: MseSpec, labels: Floats) -> Floats:
    """Return the values that the model's output fits. At the defaults they equal `labels`."""
    return (labels - spec.target_mean) / spec.target_std


def combine_weights(spec: LossSpec, labels: Floats, row_weights: Floats | None = None) -> Floats:
    """Return each row's class weight times its row weight."""
    if isinstance(spec, BceSpec):
        weights = np.where(labels > 0, spec.pos_weight, 1.0)
    elif isinstance(spec, FocalSpec):
        weights = np.where(labels > 0, spec.alpha, 1.0 - spec.alpha)
    elif isinstance(spec, CrossEntropySpec) and spec.weight is not None:
        weights = np.take(spec.weight, labels.astype(np.intp))
    else:
        weights = np.ones(len(labels))
    return weights if row_weights is None else weights * row_weights


def compute_losses(spec: LossSpec, logits: Floats, labels: Floats) -> Floats:
    """Return the loss of each row. `logits` is [n, k] and `labels` is [n]."""
    if isinstance(spec, CrossEntropySpec):
        shifted = _subtract_row_maxima(logits)
        log_totals = exact_math.log(_sum_columns(exact_math.exp(shifted)))
        classes = labels.astype(np.intp)
        losses = log_totals[:, 0] - shifted[np.arange(len(classes)), classes]
        return losses if spec.weight is None else losses * np.take(spec.weight, classes)
    outputs = logits[:, 0]
    if isinstance(spec, MseSpec):
        return np.square(outputs - standardize_targets(spec, labels))
    if isinstance(spec, BceSpec):
        positive_losses, negative_losses = _compute_softplus_pair(outputs)
        return spec.pos_weight * labels * positive_losses + (1.0 - labels) * negative_losses
    cross_entropies, factors = _compute_focal_terms(spec, outputs, labels)
    return combine_weights(spec, labels) * factors * cross_entropies


def compute_loss_gradient(
    spec: LossSpec, logits: Floats, labels: Floats, row_weights: Floats | None = None
) -> Floats:
    """Return the [n, k] gradient of the summed loss with respect to `logits`."""
    weights = combine_weights(spec, labels, row_weights)[:, None]
    if isinstance(spec, CrossEntropySpec):
        gradient = compute_scores(spec, logits)
        classes = labels.astype(np.intp)
        gradient[np.arange(len(classes)), classes] -= 1.0
        gradient *= weights
        return gradient
    targets = labels[:, None]
    if isinstance(spec, MseSpec):
        return 2.0 * (logits - standardize_targets(spec, targets)) * weights
    complements, probabilities = _compute_sigmoid_pair(logits)
    if isinstance(spec, BceSpec):
        return weights * np.where(targets > 0, -complements, probabilities)
    cross_entropies, factors = _compute_focal_terms(spec, logits, targets)
    positive_slopes = -(complements + spec.gamma * probabilities * cross_entropies)
    negative_slopes = probabilities + spec.gamma * complements * cross_entropies
    return weights * factors * np.where(targets > 0, positive_slopes, negative_slopes)


def compute_scores(spec: LossSpec, logits: Floats) -> Floats:
    """Return [n, k] probabilities, or predictions in the label's unit for mean squared error."""
    if isinstance(spec, CrossEntropySpec):
        exponentials = exact_math.exp(_subtract_row_maxima(logits))
        return exponentials / _sum_columns(exponentials)
    if isinstance(spec, MseSpec):
        return logits * spec.target_std + spec.target_mean
    return _compute_sigmoid_pair(logits)[1]


def compute_class_log_odds(logits: Floats) -> Floats:
    """Return each class's log odds against the rest, also where its probability rounds to 1."""
    margins = _subtract_row_maxima(logits)
    exponentials = exact_math.exp(margins)
    is_largest = np.arange(logits.shape[1]) == logits.argmax(axis=1)[:, None]
    smaller_sum = _sum_columns(np.where(is_largest, 0.0, exponentials))
    rest = np.where(is_largest, smaller_sum, 1.0 + smaller_sum - exponentials)
    return margins - exact_math.log(rest)


def _compute_sigmoid_pair(logits: Floats) -> tuple[Floats, Floats]:
    """Return sigmoid(-logits) and sigmoid(logits), each without cancellation."""
    odds = exact_math.exp(-np.abs(logits))
    larger = 1.0 / (1.0 + odds)
    smaller = odds * larger
    is_negative = logits < 0
    return np.where(is_negative, larger, smaller), np.where(is_negative, smaller, larger)


def _compute_softplus_pair(logits: Floats) -> tuple[Floats, Floats]:
    """Return -log(sigmoid(logits)) and -log(sigmoid(-logits))."""
    common_term = exact_math.log1p(exact_math.exp(-np.abs(logits)))
    return np.maximum(-logits, 0.0) + common_term, np.maximum(logits, 0.0) + common_term


def _compute_focal_terms(spec: FocalSpec, logits: Floats, labels: Floats) -> tuple[Floats, Floats]:
    """Return -log(p) and (1 - p)**gamma, where p is the probability of the label."""
    is_positive = labels > 0
    margins = np.where(is_positive, logits, -logits)
    cross_entropies, complement_entropies = _compute_softplus_pair(margins)
    return cross_entropies, exact_math.exp(-spec.gamma * complement_entropies)


def _subtract_row_maxima(logits: Floats) -> Floats:
    maxima: Floats = logits.max(axis=1, keepdims=True)
    return logits - maxima


def _sum_columns(values: Floats) -> Floats:
    """Return [n, 1] sums from left to right. The order of `np.sum` depends on the array's shape."""
    return np.cumsum(values, axis=1)[:, -1:]
