"""Compares ranking metrics with scikit-learn's, at the tolerance of docs/models.md."""

import numpy as np
import pytest
from sklearn import metrics as sklearn_metrics

TOLERANCES = {"average_precision": 1e-3, "roc_auc": 1e-4, "recall": 3e-3}


def check_ranking_tolerance(metrics, scores, labels):
    """scores has one column per class, or one for label 1. false_positive_rate must be 0.01."""
    values = []
    for class_index, column in enumerate(scores.T, start=int(scores.shape[1] == 1)):
        is_positive = labels == class_index
        rates, recalls, _ = sklearn_metrics.roc_curve(is_positive, column, drop_intermediate=False)
        precision = sklearn_metrics.average_precision_score(is_positive, column)
        values.append((precision, sklearn_metrics.auc(rates, recalls), recalls[rates <= 0.01][-1]))
    for (name, tolerance), expected in zip(TOLERANCES.items(), np.mean(values, 0), strict=True):
        assert metrics[name] == pytest.approx(expected, rel=0, abs=tolerance), name
