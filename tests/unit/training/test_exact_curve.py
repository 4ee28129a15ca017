"""A bank's exact ranking metrics, and their memory."""

import tracemalloc

import numpy as np
import pytest

from duotrain.training.released_scores import build_exact_curve
from support.ranking_oracle import compute_ranking_metrics


@pytest.mark.parametrize("positive_share", [0.01, 0.5, 0.99])
@pytest.mark.parametrize("decimal_count", [0, 2, 12])
def test_metrics_of_chunks_equal_those_of_scikit_learn(positive_share, decimal_count):
    generator = np.random.default_rng(0)
    is_positive = generator.random(3000) < positive_share
    scores = (generator.normal(size=3000) + is_positive).round(decimal_count)
    curve = build_exact_curve(np.array_split(scores, 70), np.array_split(is_positive, 70))
    expected = compute_ranking_metrics(scores[:, None], is_positive, 0.1)
    assert curve.compute_metrics(0.1) == pytest.approx(list(expected.values()), rel=1e-12)


@pytest.mark.parametrize("is_positive", [False, True])
def test_rows_of_one_class_have_no_metrics(is_positive):
    assert not build_exact_curve([np.arange(5.0)], [np.full(5, is_positive)]).has_both_classes


def test_curve_of_rare_positive_rows_takes_less_than_a_byte_per_row():
    scores, is_positive = np.random.default_rng(0).random((2, 100, 5000))
    arguments = list(scores), list(is_positive < 0.002)
    build_exact_curve(*arguments)  # The first call imports modules.
    tracemalloc.start()
    try:
        build_exact_curve(*arguments).compute_metrics(0.01)
        assert tracemalloc.get_traced_memory()[1] < scores.size
    finally:
        tracemalloc.stop()
