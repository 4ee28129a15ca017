"""Modules with constructs that no probe activates, and unusual ones that a graph can hold."""

import itertools
import os
import signal
import sys
import types

import numpy as np
import torch
from torch import cond, nn

CALL_STATISTICS = types.SimpleNamespace(count=0)


class WideClip(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient.clamp(-1e6, 1e6)


class CustomBackward(nn.Linear):
    def forward(self, inputs):
        return WideClip.apply(super().forward(inputs))


class CustomBackwardInInactiveBranch(nn.Linear):
    def forward(self, inputs):
        branches = (lambda values: WideClip.apply(values)), (lambda values: values.sin())
        return torch.cond(self.bias.sum() > 100, *branches, (super().forward(inputs),))


class NodeHook(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        outputs.grad_fn.register_prehook(lambda gradients: (gradients[0].clamp(-1e6, 1e6),))
        return outputs


class SingleRowHook(nn.Linear):
    def forward(self, inputs):
        if inputs.size(0) == 1:
            inputs.register_hook(lambda gradient: gradient.clamp(-1e6, 1e6))
        return super().forward(inputs)


def create_module_hook(in_features, out_features):
    module = nn.Linear(in_features, out_features)
    module.register_full_backward_hook(lambda _, gradients, __: (gradients[0].clamp(-1e6, 1e6),))
    return module


class WideConstraint(nn.Linear):
    def forward(self, inputs):
        with torch.no_grad():
            self.weight[0].clamp_(-1e6, 1e6)
        return super().forward(inputs)


class LargeBatchBranch(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) * (2 if len(inputs) > 100 else 1)


class NumpyFunction(nn.Linear):
    def forward(self, inputs):
        return super().forward(torch.from_numpy(np.sin(inputs.detach().numpy())))


class RareRandomEvent(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) * (torch.rand((), dtype=inputs.dtype) > 1e-300)


class RareRowCoupling(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs / inputs.abs().max().clamp(min=100))


class BatchCondition(nn.Linear):
    def forward(self, inputs):
        branches = (lambda values: values.tanh()), (lambda values: values.sin())
        return cond((inputs > 100).any(), *branches, (super().forward(inputs),))


class GlobalCounter(nn.Linear):
    def forward(self, inputs):
        CALL_STATISTICS.count += 1
        return super().forward(inputs) * (1 if CALL_STATISTICS.count > 10**6 else 0.5)


class ClassCounter(nn.Linear):
    call_count = 0

    def forward(self, inputs):
        type(self).call_count += 1
        return super().forward(inputs) * (1 if self.call_count > 10**6 else 0.5)


def create_closure_counter(in_features, out_features):
    module, counter = nn.Linear(in_features, out_features), itertools.count()
    module.register_forward_hook(lambda _, __, outputs: outputs * (1 + (next(counter) > 10**6)))
    return module


class Recurrent(nn.GRU):
    def __init__(self, in_features, out_features):
        super().__init__(1, out_features, batch_first=True)

    def forward(self, inputs):
        return super().forward(inputs[..., None])[1][0]


class GradientModes(nn.Linear):
    def forward(self, inputs):
        hidden = super().forward(inputs)
        with torch.no_grad():
            self.scale = hidden.abs().amax(1, keepdim=True)
        with torch.autocast("cpu", enabled=False):
            return (hidden / self.scale).view(len(inputs), -1)


class CenterDistances(nn.Linear):
    """Reads the dtype and the mean of all rows, but neither couples them."""

    def forward(self, inputs):
        self.input_mean = inputs.detach().mean().double()
        return torch.cdist(inputs, self.weight.type_as(inputs)) + self.bias * inputs.new_ones(1)


def create_parametrized_layer(in_features, out_features):
    return nn.utils.parametrizations.weight_norm(nn.Linear(in_features, out_features))


class DefaultDtypeOperators(nn.Linear):
    def forward(self, inputs):
        offsets = (inputs > 0) * 0.1 + torch.where(inputs > 0, 0.3, 0.7) + torch.arange(4) / 3
        return (inputs + offsets + torch.linspace(0, 1, 4)).float().sin()


def kill_process(in_features, out_features):
    os.kill(os.getpid(), signal.SIGKILL)


def exit_process(in_features, out_features):
    sys.exit()
