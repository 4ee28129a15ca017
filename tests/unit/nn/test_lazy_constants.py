"""A module may create its constants in its first call."""

import numpy as np
import pytest
import torch
from torch import nn

from duotrain.errors import ConfigError
from support.module_harness import create_module


class LazyFrequencies(nn.Module):
    frequencies = None

    def forward(self, inputs):
        if self.frequencies is None:
            self.frequencies = torch.logspace(0, 2.5, 4)
        return (inputs * self.frequencies).sin()


class LazyMatrix(nn.Module):
    matrix = None

    def forward(self, inputs):
        if self.matrix is None:
            self.matrix = torch.logspace(0, 2.5, 4).diag()
        return (inputs @ self.matrix).sin()


class FirstBatchInitialization(nn.Linear):
    is_initialized = False

    def forward(self, inputs):
        if not self.is_initialized:
            self.bias.data, self.is_initialized = -super().forward(inputs).mean(0).detach(), True
        return super().forward(inputs)


def create_lazy_frequencies(in_features, out_features):
    return LazyFrequencies()


def create_lazy_matrix(in_features, out_features):
    return LazyMatrix()


@pytest.mark.parametrize("factory", [create_lazy_frequencies, create_lazy_matrix])
def test_constant_from_the_first_call_is_float64(factory):
    inputs = np.random.default_rng(0).normal(size=(5, 4))
    outputs, _ = create_module(factory, 4, 4).forward(np.zeros(0), inputs, is_training=False)
    np.testing.assert_allclose(outputs, np.sin(inputs * np.logspace(0, 2.5, 4)), atol=1e-11)


def test_initialization_from_the_first_batch_is_refused():
    with pytest.raises(ConfigError, match="changes a parameter in place"):
        create_module(FirstBatchInitialization)
