"""Compares ranking metrics with scikit-learn's, within their bounds or their tolerance."""

import numpy as np
import pytest
from sklearn import metrics as sklearn_metrics

TOLERANCES = {"average_precision": 1e-3, "roc_auc": 1e-4, "recall": 3e-3}


def compute_ranking_metrics(scores, labels, false_positive_rate=0.01):
    """scores has one column per class, or one for label 1."""
    values = []
    for class_index, column in enumerate(scores.T, start=int(scores.shape[1] == 1)):
        is_positive = labels == class_index
        rates, recalls, _ = sklearn_metrics.roc_curve(is_positive, column, drop_intermediate=False)
        precision = sklearn_metrics.average_precision_score(is_positive, column)
        recall = recalls[rates <= false_positive_rate][-1]
        values.append((precision, sklearn_metrics.auc(rates, recalls), recall))
    return dict(zip(TOLERANCES, np.mean(values, 0), strict=True))


def check_ranking_tolerance(metrics, scores, labels):
    for name, expected in compute_ranking_metrics(scores, labels).items():
        assert metrics[name] == pytest.approx(expected, rel=0, abs=TOLERANCES[name]), name


def check_ranking_bounds(metrics, scores, labels, false_positive_rate=0.01):
    """The slack of 1e-12 covers the rounding of float64 sums."""
    for name, expected in compute_ranking_metrics(scores, labels, false_positive_rate).items():
        lower, upper = metrics[f"{name}_lower"], metrics[f"{name}_upper"]
        assert lower - 1e-12 <= expected <= upper + 1e-12, name
        assert 0 <= lower <= metrics[name] <= upper <= 1 + 1e-12, name
