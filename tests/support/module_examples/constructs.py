"""Modules with constructs that no probe activates, and unusual ones that a graph can hold."""

import contextlib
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


def count_outliers_without_gradient(inputs):
    with torch.no_grad():
        return (inputs > 1e6).long().cumsum(0)


RARE_TERMS = {
    "running_sum": lambda x: (x - 1e6).relu().cumsum(0),
    "running_count": count_outliers_without_gradient,
    "forward_fill": lambda x: torch.where(x == -999, x.roll(1, 0), 0),
    "previous_row": lambda x: nn.functional.pad((x - 1e6).relu(), (0, 0, 1, 0))[:-1],
    "softmax": lambda x: (x > 1e6) * x.softmax(0),
    "rank": lambda x: (x > 1e6) * x.argsort(0),
    "row_count": lambda x: (x - 1e6).relu() / len(x),
    "large_row_count": lambda x: x * (len(x) // 128),
    "row_index": lambda x: x * (torch.arange(len(x)) > 100)[:, None],
    "merged_axes": lambda x: (x.flatten() - 1e6).relu().cumsum(0).view_as(x),
    "merged_shift": lambda x: nn.functional.pad((x.flatten() - 5).relu(), (4, -4)).view_as(x),
    "masked_rows": lambda x: x.index_put((mask := x[:, 0] > 1e6,), x[mask].cumsum(0)),
}
PER_ROW_TERMS = {
    "row_index": lambda x: x[torch.arange(len(x)), x.argmax(1)][:, None],
    "flat_index": lambda x: x.flatten()[torch.arange(len(x)) * 4 + x.argmax(1)][:, None],
    "mask": lambda x: torch.zeros_like(x).index_put((x[:, 0] > 0,), x[x[:, 0] > 0].sin()),
    "diagonal": lambda x: (x @ x.tanh().T).diag()[:, None],
    "cholesky": lambda x: torch.linalg.cholesky(x[:, None] * x[..., None] + torch.eye(4)).sum(1),
    "stacked_rows": lambda x: torch.mul(*torch.cat([x, -x]).tanh().chunk(2)),
    "uninitialized": lambda x: torch.empty_like(x).copy_(x),
    "feature_axis": lambda x: x.T.sort(0).values.cumsum(0).T,
}


class RareTerm(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs + RARE_TERMS[os.environ["RARE_TERM_NAME"]](inputs))


class PerRowTerms(nn.Linear):
    def forward(self, inputs):
        return super().forward(sum(compute_term(inputs) for compute_term in PER_ROW_TERMS.values()))


class FirstBatchMean(nn.Linear):
    def forward(self, inputs):
        if not hasattr(self, "mean"):
            self.mean = inputs.detach().mean(0)
        return super().forward(inputs - self.mean)


class RunningMaximum(nn.Linear):
    maximum = torch.tensor(5.0)

    def forward(self, inputs):
        outputs = super().forward(inputs / self.maximum)
        self.maximum = self.maximum.maximum(inputs.detach().abs().max())
        return outputs


class BranchInTryBlock(nn.Linear):
    def forward(self, inputs):
        with contextlib.suppress(Exception):
            if inputs.abs().max() > 5:
                inputs = inputs.clamp(-5, 5)
        return super().forward(inputs)


class SingleRowClamp(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs.clamp(-5, 5) if len(inputs) == 1 else inputs)


class LoggedOutput(nn.Linear):
    def forward(self, inputs):
        with torch.no_grad():
            scale = self.weight.norm()
        outputs = super().forward(inputs) / scale
        self.last_outputs = outputs.detach()
        return outputs


class ClampedView(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        with torch.no_grad():
            outputs[:, :1].clamp_(max=1e6)
        return outputs
