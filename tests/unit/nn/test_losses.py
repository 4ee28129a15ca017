"""Losses against PyTorch float64, and their independence of the other rows."""

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from duotrain.config.job import BceSpec, CrossEntropySpec, FocalSpec, MseSpec
from duotrain.nn.losses import compute_loss_gradient, compute_losses, compute_scores
from support.torch_oracle import compute_torch_losses

CLASS_COUNT = 11
SPECS = [
    BceSpec(),
    BceSpec(pos_weight=1000.0),
    FocalSpec(),
    FocalSpec(alpha=0.9, gamma=0.5),
    FocalSpec(alpha=0.5, gamma=0.0),
    CrossEntropySpec(),
    CrossEntropySpec(weight=tuple(float(weight) for weight in range(1, CLASS_COUNT + 1))),
    MseSpec(),
]


def draw_rows(spec, row_count, scale):
    generator = np.random.default_rng(0)
    width = CLASS_COUNT if isinstance(spec, CrossEntropySpec) else 1
    logits = generator.normal(scale=scale, size=(row_count, width))
    logits[0] = 0.0
    if isinstance(spec, MseSpec):
        return logits, generator.normal(size=row_count)
    return logits, generator.integers(max(width, 2), size=row_count).astype(np.float64)


@pytest.mark.parametrize("scale", [0.01, 4.0, 60.0])
@pytest.mark.parametrize("spec", SPECS, ids=repr)
def test_loss_and_gradient_equal_pytorch(spec, scale):
    logits, labels = draw_rows(spec, 300, scale)
    inputs = torch.tensor(logits, requires_grad=True)
    expected = compute_torch_losses(spec, inputs, torch.tensor(labels))
    expected.sum().backward()
    losses = compute_losses(spec, logits, labels)
    np.testing.assert_allclose(losses, expected.detach(), rtol=1e-11, atol=1e-12)
    gradient = compute_loss_gradient(spec, logits, labels)
    np.testing.assert_allclose(gradient, inputs.grad, rtol=1e-11, atol=1e-12)


@pytest.mark.parametrize("spec", SPECS, ids=repr)
@pytest.mark.parametrize("function", [compute_losses, compute_loss_gradient])
def test_each_row_has_the_same_bits_alone_and_in_a_chunk(spec, function):
    logits, labels = draw_rows(spec, 37, 5.0)
    single_rows = [function(spec, logits[[index]], labels[[index]]) for index in range(37)]
    expected = function(spec, np.asfortranarray(logits), labels)
    np.testing.assert_array_equal(np.concatenate(single_rows), expected)
    assert len(function(spec, logits[:0], labels[:0])) == 0


@settings(max_examples=50, deadline=None)
@given(magnitude=st.floats(800, 1e300))
def test_extreme_logits_give_the_asymptotic_loss_and_gradient(magnitude):
    logits = np.array([[magnitude], [magnitude], [-magnitude], [-magnitude]])
    labels = np.array([0.0, 1.0, 0.0, 1.0])
    for spec, positive_weight, negative_weight in [(BceSpec(8.0), 8, 1), (FocalSpec(), 0.25, 0.75)]:
        slopes = np.array([negative_weight, 0, 0, -positive_weight])
        assert compute_loss_gradient(spec, logits, labels)[:, 0].tolist() == slopes.tolist()
        assert compute_losses(spec, logits, labels).tolist() == (abs(slopes) * magnitude).tolist()
    two_class_logits = np.hstack([np.zeros((4, 1)), logits])
    losses = compute_losses(CrossEntropySpec(), two_class_logits, labels)
    assert losses.tolist() == [magnitude, 0, 0, magnitude]


def test_scores_are_probabilities_or_predictions():
    logits, _ = draw_rows(CrossEntropySpec(), 50, 10.0)
    expected = torch.tensor(logits).softmax(dim=1)
    np.testing.assert_allclose(compute_scores(CrossEntropySpec(), logits), expected, rtol=1e-13)
    expected = torch.tensor(logits[:, :1]).sigmoid()
    np.testing.assert_allclose(compute_scores(FocalSpec(), logits[:, :1]), expected, rtol=1e-13)
    np.testing.assert_array_equal(compute_scores(MseSpec(), logits[:, :1]), logits[:, :1])
