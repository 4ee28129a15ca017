"""A bank's exact ranking metrics, and their memory."""

import tracemalloc

import numpy as np
import pytest

from duotrain.nn.metrics import exact_ranking
from duotrain.nn.metrics.exact_ranking import ExactRanking
from duotrain.storage import word_spool
from support.generators import run_generator
from support.ranking_oracle import compute_ranking_metrics


def set_buffer_sizes(monkeypatch, score_count):
    monkeypatch.setattr(exact_ranking, "BUFFER_SCORE_COUNT", score_count)
    monkeypatch.setattr(exact_ranking, "MIN_READ_COUNT", 4)
    monkeypatch.setattr(word_spool, "BLOCK_WORD_COUNT", score_count)


def rank_rows(directory, scores, is_positive, chunk_count=70):
    ranking = ExactRanking(scores.shape[1], 0.1, directory)
    for indexes in np.array_split(np.arange(len(scores)), chunk_count):
        ranking.add_rows(scores[indexes], is_positive[indexes])
    return run_generator(ranking.compute_metrics())


@pytest.mark.parametrize("buffer_score_count", [30, 500, 2**19])
@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize("positive_share", [0.01, 0.5, 0.99])
@pytest.mark.parametrize("decimal_count", [0, 2, 12])
def test_metrics_of_chunks_equal_those_of_scikit_learn(
    tmp_path, monkeypatch, buffer_score_count, is_sorted, positive_share, decimal_count
):
    set_buffer_sizes(monkeypatch, buffer_score_count)
    generator = np.random.default_rng(0)
    is_positive = generator.random(3000) < positive_share
    scores = (generator.normal(size=3000) + is_positive).round(decimal_count)  # Has 0.0 and -0.0.
    order = scores.argsort() if is_sorted else np.arange(3000)
    metrics = rank_rows(tmp_path, scores[order, None], is_positive[order, None])
    expected = compute_ranking_metrics(scores[:, None], is_positive, 0.1)
    assert metrics == pytest.approx(expected, rel=1e-12)


def test_metrics_are_means_over_the_classes_with_rows(tmp_path, monkeypatch):
    set_buffer_sizes(monkeypatch, 2000)
    generator = np.random.default_rng(0)
    labels = generator.choice([0, 1, 3], 3000)
    is_positive = labels[:, None] == np.arange(4)
    scores = (generator.normal(size=(3000, 4)) + is_positive).round(2)
    parts = [compute_ranking_metrics(scores[:, [i]], labels == i, 0.1) for i in (0, 1, 3)]
    expected = {name: np.mean([part[name] for part in parts]) for name in parts[0]}
    assert rank_rows(tmp_path, scores, is_positive) == pytest.approx(expected, rel=1e-12)


@pytest.mark.parametrize("is_positive", [False, True])
def test_rows_of_one_class_have_no_metrics(tmp_path, is_positive):
    assert rank_rows(tmp_path, np.arange(5.0)[:, None], np.full((5, 1), is_positive)) == {}


@pytest.mark.parametrize("positive_share", [0.002, 0.5])
def test_ranking_takes_less_than_two_bytes_per_row(tmp_path, monkeypatch, positive_share):
    set_buffer_sizes(monkeypatch, 2**14)
    generator, chunk_count, chunk_row_count = np.random.default_rng(0), 2000, 1000
    rank_rows(tmp_path, np.arange(2.0)[:, None], np.array([[True], [False]]))  # Imports modules.
    tracemalloc.start()
    try:
        ranking = ExactRanking(1, 0.01, tmp_path)
        for _ in range(chunk_count):
            scores, draws = generator.random((2, chunk_row_count, 1))
            ranking.add_rows(scores, draws < positive_share)
        metrics = run_generator(ranking.compute_metrics())
        assert tracemalloc.get_traced_memory()[1] < 2 * chunk_count * chunk_row_count
    finally:
        tracemalloc.stop()
    assert metrics["roc_auc"] == pytest.approx(0.5, abs=0.02)
