"""Modules with weight constraints and gradient hooks, and their replacements."""

import torch
from torch import nn


class ClampedWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data.clamp_(min=0)
        return super().forward(inputs)


class WidelyClampedWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data.clamp_(-20, 20)
        return super().forward(inputs)


class ClampedCopy(nn.Linear):
    def forward(self, inputs):
        return nn.functional.linear(inputs, self.weight.clamp(min=0), self.bias)


class MaxNormWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data = self.weight.data.renorm(2, 0, 10.0)
        return super().forward(inputs)


class MaxNormEmbedding(nn.Embedding):
    def __init__(self, in_features, out_features):
        super().__init__(2, out_features, max_norm=1.0)

    def forward(self, inputs):
        return super().forward((inputs > 0).long()).mean(1)


class MaxNormCopy(nn.Embedding):
    def forward(self, inputs):
        return self.weight.renorm(2, 0, 1.0)[(inputs > 0).long()].mean(1)


class MaskedWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data.tril_()
        return super().forward(inputs)


class CenteredWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data -= self.weight.data.mean(1, keepdim=True)
        return super().forward(inputs)


class PrunedWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data *= self.weight.data.abs() > 0.01
        return super().forward(inputs)


class QuantizedWeight(nn.Linear):
    def forward(self, inputs):
        self.weight.data.mul_(127).round_().div_(127)
        return super().forward(inputs)


class TrainingOnlyMask(nn.Linear):
    def forward(self, inputs):
        if self.training:
            self.weight.data.tril_()
        return super().forward(inputs)


class PostAccumulateClip(nn.Linear):
    bound = 0.01

    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.weight.register_post_accumulate_grad_hook(self.process_gradient)

    def process_gradient(self, parameter):
        parameter.grad.clamp_(-self.bound, self.bound)


class WidePostAccumulateClip(PostAccumulateClip):
    bound = 5


class PostAccumulateLogger(PostAccumulateClip):
    def process_gradient(self, parameter):
        self.gradient_norm = parameter.grad.norm()


class DecayHook(nn.Linear):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.weight.register_hook(lambda gradient: gradient + 1e-5 * self.weight.detach())


class ActivationHook(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        signs = outputs.detach().sign()
        outputs.register_hook(lambda gradient: self.transform_gradient(gradient, signs))
        return outputs


class ClippedGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        return gradient.clamp(-1e-3, 1e-3)


class NormalizedGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        return 1e-3 * nn.functional.normalize(gradient)


class StoredGate(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        self.gate = outputs.detach().sigmoid()
        outputs.register_hook(lambda gradient: gradient * self.gate if gradient.any() else None)
        return outputs


class ZeroScaledGate(StoredGate):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features, bias=False)
        self.scale = nn.Parameter(torch.zeros(out_features))

    def forward(self, inputs):
        return self.scale * super().forward(inputs)


class LargeInputGate(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        self.has_large_inputs = (inputs > 1000).any()
        outputs.register_hook(lambda gradient: gradient / (1 + self.has_large_inputs))
        return outputs


class StoredSolverState(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        self.state = state = outputs.detach()

        def iterate_until_equal(gradient):
            while self.state is not state:
                gradient = gradient / 2
            return gradient

        outputs.register_hook(iterate_until_equal)
        return outputs


class MaskedWeightWithClip(ClippedGradient):
    def forward(self, inputs):
        with torch.no_grad():
            self.weight.tril_()
        return super().forward(inputs)


class ActivationPenalty(ActivationHook):
    def transform_gradient(self, gradient, signs):
        return gradient + 1e-3 * signs


class ReversedGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        return -0.3 * gradient


class DetachedReversal(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        return 1.3 * outputs.detach() - 0.3 * outputs


class ScheduledReversal(ActivationHook):
    call_count = 0

    def transform_gradient(self, gradient, signs):
        self.call_count += 1
        return -gradient if self.call_count > 1000 else gradient


class CheckedGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        assert max(gradient.abs().max(), self.weight.abs().max()) < 10


class WidelyClippedGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        return gradient.clamp(-5, 5)


class IterativeGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        return solve_fixed_point(lambda value: 0.3 * value + gradient, gradient)


class DivergentGradient(ActivationHook):
    def transform_gradient(self, gradient, signs):
        """The iteration converges only for gradients below 100."""
        solve_fixed_point(lambda value: (gradient * (1 - value) / 100).sin(), gradient)


class UnboundedIteration(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        gain = self.weight.square().mean()
        return solve_fixed_point(lambda value: (outputs - gain * value).tanh(), outputs)


class RangePenalty(nn.Linear):
    threshold = 3.0

    def forward(self, inputs):
        outputs = super().forward(inputs)
        penalty = 0.01 * nn.functional.softshrink(outputs.detach(), self.threshold)
        outputs.register_hook(lambda gradient: gradient + penalty)
        return outputs


class WideRangePenalty(RangePenalty):
    threshold = 500.0


class ConditionalActivation(nn.Linear):
    def forward(self, inputs):
        branches = (lambda values: values.tanh()), (lambda values: values.sin())
        return torch.cond(self.bias.sum() > 0, *branches, (super().forward(inputs),))


def create_compiled_module(in_features, out_features):
    module = nn.Linear(in_features, out_features)
    return torch.compile(module, backend="eager", fullgraph=True, dynamic=True)


class Float32Saturation(nn.Linear):
    def forward(self, inputs):
        return (30 * super().forward(inputs).float()).sigmoid().double()


class Float16Activation(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs).half().tanh().double()


def solve_fixed_point(function, value):
    while ((next_value := function(value)) - value).norm() > 1e-10:
        value = next_value
    return next_value
