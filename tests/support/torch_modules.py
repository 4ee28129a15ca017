"""Factories for layers of type "torch": suitable modules, and one for each reason to refuse."""

import os

import numpy as np
import torch
from torch import nn


class ResidualBlock(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.projection = nn.Linear(in_features, out_features)
        self.body = nn.Sequential(
            nn.LayerNorm(out_features), nn.Linear(out_features, out_features), nn.GELU()
        )
        self.gain = nn.Parameter(torch.randn(()))
        self.unused = nn.Parameter(torch.randn(2))

    def forward(self, inputs):
        hidden = self.projection(inputs)
        return hidden + self.gain * self.body(hidden)


class BatchCentering(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs - inputs.mean(dim=0))


class SelectiveLinear(nn.Linear):
    """Fails for an input above 500 or a gradient above 50, and omits rows with one below -500."""

    def forward(self, inputs):
        def check_values(values, limit):
            if values.max() > limit:
                raise ValueError(f"{values.max():.0f} is too large")

        check_values(inputs, 500)
        outputs = super().forward(inputs[inputs.amin(dim=1) > -500])
        outputs.register_hook(lambda gradient: check_values(gradient, 50))
        return outputs


class IndexedLinear(nn.Linear):
    """Fails with an index error for an input of magnitude 500 or more."""

    def forward(self, inputs):
        return super().forward(inputs) * torch.ones(1)[(inputs[:, :1].abs() / 500).long()]


def create_in_place_activation(in_features, out_features):
    return nn.ELU(inplace=True)


def create_from_environment(in_features, out_features):
    activation = getattr(nn, os.environ["TEST_ACTIVATION"])
    return nn.Sequential(nn.Linear(in_features, out_features), activation())


def create_batch_norm(in_features, out_features):
    return nn.Sequential(nn.Linear(in_features, out_features), nn.BatchNorm1d(out_features))


def create_dropout(in_features, out_features):
    return nn.Sequential(nn.Linear(in_features, out_features), nn.Dropout())


def create_frozen(in_features, out_features):
    return nn.Linear(in_features, out_features).requires_grad_(False)


def create_unseeded(in_features, out_features):
    module = nn.Linear(in_features, out_features)
    nn.init.constant_(module.bias, np.random.default_rng().random())
    return module


def create_too_wide(in_features, out_features):
    return nn.Linear(in_features, out_features + 1)
