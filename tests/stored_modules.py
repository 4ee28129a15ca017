"""The `torch` factories of stored runs. Their computation must never change."""

import torch
from torch import nn


class GatedLinear(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.projection = nn.Linear(in_features, out_features)
        self.gate = nn.Linear(in_features, out_features)

    def forward(self, inputs):
        return self.projection(inputs) * torch.relu(self.gate(inputs))


class ClippedLinear(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        if outputs.requires_grad:
            outputs.register_hook(lambda gradient: gradient.clamp(-1e-3, 1e-3))
        return outputs
