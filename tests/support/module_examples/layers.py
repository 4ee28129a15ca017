"""Modules with row coupling, randomness, counters, caches and unusual shapes."""

import numpy as np
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint


class GatedBranch(nn.Module):
    """The branch has no effect at the initial weights."""

    def __init__(self, in_features, out_features):
        super().__init__()
        self.linear = nn.Linear(in_features, out_features)
        self.inner = nn.Linear(out_features, out_features)
        self.gate = nn.Parameter(torch.zeros(()))
        self.references = [self.inner.weight]
        self.constants = {"projections": [torch.randn(out_features, out_features)]}

    def forward(self, inputs):
        hidden = self.linear(inputs)
        return hidden + self.gate * self.compute_branch(hidden)


class RowCoupling(GatedBranch):
    def compute_branch(self, hidden):
        return hidden.mean(0)


class WeakRowCoupling(GatedBranch):
    def compute_branch(self, hidden):
        return 1e-4 * hidden.mean(0) * (not self.training)


class Float32Gate(nn.Linear):
    """The last bit of a float32 sigmoid can depend on the element's index in the tensor."""

    def forward(self, inputs):
        hidden = super().forward(inputs)
        return hidden * hidden.float().sigmoid().type_as(hidden)


class Float32Expert(nn.Linear):
    """The mask moves a row in the float32 kernel when other rows change."""

    def forward(self, inputs):
        hidden, mask = super().forward(inputs), inputs[:, 0] > 0
        hidden[mask] = nn.functional.silu(hidden[mask].float()).type_as(hidden)
        return hidden


class WeakFloat32Coupling(WeakRowCoupling):
    def compute_branch(self, hidden):
        return super().compute_branch(hidden.float())


class WeakDetachedCoupling(WeakRowCoupling):
    def compute_branch(self, hidden):
        return super().compute_branch(hidden.detach())


class GradientCoupling(GatedBranch):
    def compute_branch(self, hidden):
        return hidden.mean(0) - hidden.mean(0).detach()


class HiddenDropout(GatedBranch):
    def compute_branch(self, hidden):
        return nn.functional.dropout(hidden, training=self.training)


class StochasticDepth(GatedBranch):
    def compute_branch(self, hidden):
        return hidden * (not self.training or torch.rand(()) > 0.05)


class NumpyStochasticDepth(GatedBranch):
    def compute_branch(self, hidden):
        return hidden * (not self.training or np.random.random() > 0.005)  # noqa: NPY002


class OwnGeneratorDepth(GatedBranch):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.generator = np.random.default_rng(1)

    def compute_branch(self, hidden):
        return hidden * (not self.training or self.generator.random() > 0.01)


class UnusedCounter(nn.Linear):
    call_count = 0

    def forward(self, inputs):
        self.call_count += self.training
        return super().forward(inputs)


class WarmupCounter(UnusedCounter):
    def forward(self, inputs):
        return super().forward(inputs) * (1 if self.call_count > 1000 else 0.5)


class ContainerCounter(nn.Linear):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.counts = {"calls": 0}

    def forward(self, inputs):
        self.counts["calls"] += self.training
        return super().forward(inputs) * (1 if self.counts["calls"] > 10_000 else 0.5)


class TensorCounter(WarmupCounter):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.call_count = torch.zeros((), dtype=torch.int64)


class IndexedLog(nn.Linear):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.call_count, self.row_counts = 0, []

    def forward(self, inputs):
        self.row_counts.append(None)
        self.row_counts[self.call_count] = len(inputs)
        self.call_count += 1
        return super().forward(inputs)


class WarmupWithLog(IndexedLog):
    def forward(self, inputs):
        return super().forward(inputs) * (1 if self.call_count > 1000 else 0.5)


class FusablePatterns(nn.Linear):
    """ONNX Runtime fuses these products into QuickGelu and FusedMatMul."""

    def forward(self, inputs):
        tokens = nn.functional.silu(super().forward(inputs)).reshape(-1, 2, 4)
        return ((tokens @ tokens.transpose(1, 2) / 3) @ tokens).flatten(1).tanh()


class Trigonometry(nn.Linear):
    def forward(self, inputs):
        hidden = super().forward(inputs)
        return (9 * hidden).cos() + hidden.tanh().tan()


class ScriptedCosine(nn.Linear):
    """The cosine is in the subgraph of a `Loop` node."""

    def forward(self, inputs):
        hidden = nn.functional.linear(inputs, self.weight, self.bias)
        for _ in range(inputs.size(1)):
            hidden = hidden.cos()
        return hidden


def create_scripted_cosine(in_features, out_features):
    return torch.jit.script(ScriptedCosine(in_features, out_features))


class PeriodicFeatures(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs).sin()


class UnseededConstant(nn.Linear):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.offsets = torch.tensor(np.random.default_rng().normal(size=out_features))

    def forward(self, inputs):
        return super().forward(inputs) + self.offsets


class PermanentCache(nn.Linear):
    """Stores a function of the weights at its first call in evaluation mode."""

    cache = None

    def forward(self, inputs):
        if self.training:
            return inputs @ self.weight.tanh().T + self.bias
        if self.cache is None:
            self.cache = self.weight.tanh().detach()
        return inputs @ self.cache.T + self.bias


class EvaluationCache(PermanentCache):
    def train(self, mode=True):
        if mode:
            self.cache = None
        return super().train(mode)


class FoldedWeight(PermanentCache):
    def train(self, mode=True):
        self.cache = None if mode else self.weight.tanh().detach()
        return super().train(mode)


class MergedWeight(nn.Linear):
    """Adds a second matrix to the weight in place for evaluation, as low-rank adapters do."""

    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.delta = nn.Parameter(torch.ones(out_features, in_features))

    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -self.delta.data if mode else self.delta.data
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + (inputs @ self.delta.T if self.training else 0)


class Checkpointing(GatedBranch):
    def compute_branch(self, hidden):
        return checkpoint(lambda values: self.inner(values).tanh(), hidden, use_reentrant=False)


class ReplacedWeight(GatedBranch):
    def compute_branch(self, hidden):
        self.inner.weight.data = self.inner.weight.data.clamp(-0.5, 0.5)
        return hidden @ self.inner.weight


class ClampedWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data.clamp_(min=0)
        return super().forward(inputs)


class ListedParameter(GatedBranch):
    def compute_branch(self, hidden):
        return hidden @ self.references[0]


class CreatedTensor(GatedBranch):
    def compute_branch(self, hidden):
        return self.inner(torch.zeros(hidden.shape).scatter(1, hidden.argmax(1, True), 1.0))


class BareSqueeze(nn.Linear):
    """For a single row, `squeeze` removes the row axis too."""

    def forward(self, inputs):
        return super().forward(inputs[:, None].squeeze())


class SqueezedOutputs(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs)[..., None].squeeze()


class SqueezedRowAxis(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs).squeeze(0)


class StepFunction(nn.Linear):
    def forward(self, inputs):
        return (super().forward(inputs) > 0).to(inputs.dtype)


class RandomConstant(GatedBranch):
    def compute_branch(self, hidden):
        return torch.sin(hidden @ self.constants["projections"][0])


class PythonBranch(GatedBranch):
    def compute_branch(self, hidden):
        return hidden.tanh() if (hidden.abs() > 100).any() else hidden


class PythonRowCount(GatedBranch):
    def compute_branch(self, hidden):
        return hidden.reshape(len(hidden), -1)


class SoftplusThreshold(nn.Linear):
    def forward(self, inputs):
        return nn.functional.softplus(super().forward(inputs), threshold=1)


class RowTransformer(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.tokens = nn.Parameter(torch.randn(in_features, out_features))
        self.layer = nn.TransformerEncoderLayer(out_features, 2, 16, 0.0, batch_first=True)

    def forward(self, inputs):
        return self.layer(inputs[..., None] * self.tokens).mean(1)


class Activations(nn.Linear):
    """ONNX Runtime has a float64 kernel for none of these functions."""

    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.layers = nn.ModuleList(
            [
                nn.GELU(),
                nn.GELU("tanh"),
                nn.LeakyReLU(),
                nn.PReLU(out_features),
                nn.ELU(0.3),
                nn.SELU(),
                nn.Softplus(),
                nn.Mish(),
                nn.Hardsigmoid(),
                nn.Hardswish(),
            ]
        )

    def forward(self, inputs):
        hidden = 4 * super().forward(inputs)
        return sum(layer(hidden) for layer in self.layers) / 8 + hidden.erf()


class Convolution(nn.Conv1d):
    def __init__(self, in_features, out_features):
        super().__init__(1, out_features, 2)

    def forward(self, inputs):
        return super().forward(inputs[:, None]).mean(2)


def create_tied_layers(in_features, out_features):
    shared = nn.Linear(out_features, out_features)
    return nn.Sequential(nn.Linear(in_features, out_features), shared, nn.Tanh(), shared)
