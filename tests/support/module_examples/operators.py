"""Modules whose operators need a rewrite for ONNX Runtime, or have none."""

import os

import torch
from torch import nn


class ParallelLayers(nn.Module):
    """Applies each of `layers` to 48 hidden units of the given `shape`."""

    def __init__(self, in_features, out_features, shape, layers):
        super().__init__()
        self.shape, self.layers = shape, layers
        self.submodules = nn.ModuleList(each for each in layers if isinstance(each, nn.Module))
        self.first = nn.Linear(in_features, 48)
        width = self.compute_features(torch.ones(2, in_features)).shape[1]
        self.last = nn.Linear(width, out_features)

    def compute_features(self, inputs):
        hidden = self.first(inputs).view(inputs.size(0), *self.shape)
        outputs = []
        for layer in self.layers:
            output = layer(hidden)
            if isinstance(layer, nn.RNNBase):
                output, states = output
                outputs.append(
                    (states[1] if isinstance(layer, nn.LSTM) else states).transpose(0, 1)
                )
            outputs.append(output)
        return torch.cat([each.flatten(1) for each in outputs], dim=1)

    def forward(self, inputs):
        return self.last(self.compute_features(inputs)) / 16


def create_1d_convolutions(*widths):
    layers = [
        nn.Conv1d(4, 6, 3, stride=2, padding=2, dilation=2, groups=2, bias=False),
        nn.Conv1d(4, 4, 3, padding="same", dilation=2, groups=4),
        nn.Conv1d(4, 1, 12, padding="valid"),
        nn.ConvTranspose1d(4, 6, 3, stride=3, padding=5, output_padding=1, groups=2, dilation=2),
    ]
    return ParallelLayers(*widths, (4, 12), layers)


def create_2d_layers(*widths):
    layers = [
        nn.Conv2d(2, 4, (2, 3), stride=(2, 1), padding=(1, 2)),
        nn.ConvTranspose2d(2, 1, (2, 3), stride=(2, 3), padding=(1, 0), output_padding=(1, 2)),
        nn.AvgPool2d((2, 3), stride=(1, 2), padding=1, ceil_mode=True),
        nn.AdaptiveMaxPool2d(1),
        nn.Upsample(scale_factor=1.5, mode="bilinear"),
    ]
    return ParallelLayers(*widths, (2, 4, 6), layers)


def create_pooling_layers(*widths):
    layers = [
        nn.AvgPool1d(4, stride=3, padding=2, ceil_mode=True, count_include_pad=False),
        nn.AvgPool1d(2, stride=5, padding=1, ceil_mode=True),
        nn.AdaptiveAvgPool1d(1),
        nn.LPPool1d(2, 3),
        nn.Upsample(size=17),
        nn.Upsample(scale_factor=1.7, mode="linear"),
        nn.Upsample(size=7, mode="linear"),
        nn.Upsample(size=17, mode="linear", align_corners=True),
    ]
    return ParallelLayers(*widths, (4, 12), layers)


def create_normalization_layers(*widths):
    layers = [nn.GroupNorm(2, 4), nn.InstanceNorm1d(4, affine=True), nn.LayerNorm([4, 12], eps=0.3)]
    return ParallelLayers(*widths, (4, 12), layers)


def create_recurrent_layers(*widths):
    layers = [
        nn.LSTM(12, 3, num_layers=2, batch_first=True, bidirectional=True),
        nn.GRU(12, 3, batch_first=True, bidirectional=True),
        nn.RNN(12, 3, nonlinearity="relu", bias=False, batch_first=True),
    ]
    return ParallelLayers(*widths, (4, 12), layers)


def create_elementwise_layers(*widths):
    layers = [nn.CELU(0.3), nn.Softsign(), torch.atan, lambda x: (x.sin() / 2).asin().acos()]
    return ParallelLayers(*widths, (48,), layers)


def create_inexactly_converted_layers(*widths):
    layers = [
        nn.LogSigmoid(),
        lambda x: nn.functional.softplus(x.clamp(min=-100)).log(),
        lambda x: (x.abs() + 1).log2() + (x.abs() + 2).log10(),
        lambda x: torch.atan2(x, x.flip(1)),
        lambda x: torch.cdist(x, x + 1),
    ]
    return ParallelLayers(*widths, (4, 12), layers)


def create_rare_layers(*widths):
    layers = [
        lambda x: x[..., :3, :3].tanh().det(),
        lambda x: x.clamp(-3, 3).diagonal(0, 2, 3),
        lambda x: nn.functional.fold(x.flatten(1, 2), (3, 4), 2),
        lambda x: x.asinh() + (x.abs() + 2).acosh() + (x.sin() / 2).atanh(),
        lambda x: x.sin().sinh() + 2 * x.sin().cosh(),
        lambda x: nn.functional.scaled_dot_product_attention(
            x, x[:, :1], x[:, :1], enable_gqa=True
        ),
        nn.Upsample(scale_factor=2, mode="bicubic"),
        nn.Softplus(threshold=12),
    ]
    return ParallelLayers(*widths, (2, 4, 6), layers)


def create_adaptive_pooling(*widths):
    layers = [
        nn.AdaptiveAvgPool1d(5),
        nn.AdaptiveAvgPool1d(17),
        nn.AdaptiveAvgPool2d((3, None)),
        nn.AdaptiveMaxPool1d(5),
        nn.AdaptiveMaxPool2d((3, 4)),
    ]
    return ParallelLayers(*widths, (4, 12), layers)


def create_scalar_arithmetic(*widths):
    layers = [
        lambda x: 0.1 * x + 0.3,
        lambda x: (0.7 - x / 0.7).clamp(-0.9, 1 - 1e-9),
        lambda x: torch.where(x > 0.1, x.abs() ** 0.3, 0.3).masked_fill(x < -0.7, 0.7),
        lambda x: x.add(torch.full_like(x, 0.1), alpha=0.3) + torch.linspace(0.1, 0.7, 48),
        lambda x: x.sqrt().nan_to_num(0.3).addcmul(x, x.sinc(), value=0.3),
        nn.Hardtanh(-0.3, 0.7),
        nn.Softshrink(0.3),
    ]
    return ParallelLayers(*widths, (48,), layers)


def create_large_determinant(*widths):
    return ParallelLayers(*widths, (6, 8), [lambda x: x[:, :5, :5].tanh().det()[:, None]])


def create_float16_layer(*widths):
    return ParallelLayers(*widths, (48,), [lambda x: x.tanh().half().double()])


class SaturatedTopUnit(nn.Linear):
    """Units tie only where `tanh` is 1, and the score of nearly every such row is saturated."""

    def forward(self, inputs):
        indexes = (inputs[:, :1] * torch.arange(1, 6) / 5 + torch.arange(5)).tanh().topk(1).indices
        return 1000 * super().forward(inputs) + indexes * (inputs[:, :1] > 100)


class MaskedAttention(nn.Module):
    """Each feature is a token, and a null is masked, so a row of nulls has no key."""

    def __init__(self, in_features, out_features):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(in_features, 6))
        self.encoder = nn.TransformerEncoderLayer(6, 2, 8, 0.0, batch_first=True)
        self.last = nn.Linear(6, out_features)

    def forward(self, inputs):
        attend = nn.functional.scaled_dot_product_attention
        x = self.encoder((inputs[..., None] + 1) * self.weight, src_key_padding_mask=inputs == 0)
        x = x + attend(x, x, x, is_causal=True, scale=0.3)
        x = x + attend(x, x, x, attn_mask=inputs[:, None] != 0)
        return self.last(x.mean(1))


class Float32Output(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs).tanh().float()


class InputAngle(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs.atan2(inputs.roll(1, 1)) + torch.atan2(-inputs, inputs - 1))


class TopInput(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs + inputs.repeat(1, 2)[:, :5].topk(1).indices % 3)


def create_size_arithmetic(*widths):
    layers = [
        lambda x: x / x.size(1) ** 0.5,
        lambda x: x * x.shape[-1] ** -0.5,
        lambda x: x * (1 / x.size(1) + 0.1 * x.size(1)),
    ]
    return ParallelLayers(*widths, (48,), layers)


def create_diagonal_layer(*widths):
    return ParallelLayers(*widths, (4, 12), [lambda x: x.clamp(-3, 3).diagonal(0, 1, 2)])


def create_float32_softmax(*widths):
    layers = [lambda x: 64 * x * x.tanh().softmax(1, dtype=torch.float32)]
    return ParallelLayers(*widths, (2, 24), layers)


def create_ceil_mode_max_pool(*widths):
    layers = [
        nn.MaxPool2d(2, padding=1, ceil_mode=True),
        nn.MaxPool2d(2, stride=3, dilation=2, ceil_mode=True),
    ]
    return ParallelLayers(*widths, (2, 3, 8), layers)


def create_feature_pooling(in_features, out_features):
    return nn.Sequential(nn.Linear(in_features, 8), nn.MaxPool1d(2), nn.Linear(4, out_features))


def create_2d_feature_pooling(*widths):
    layers = [nn.MaxPool2d(3, ceil_mode=True), nn.AvgPool2d(2), nn.AdaptiveAvgPool2d(1)]
    return ParallelLayers(*widths, (4, 12), layers)


def create_digamma_layer(*widths):
    return ParallelLayers(*widths, (48,), [lambda x: (x.abs() + 1).digamma()])


class SignBag(nn.EmbeddingBag):
    def forward(self, inputs):
        weights = inputs.tanh() if self.mode == "sum" else None
        return super().forward((inputs > 0).long() + (inputs > 1).long(), None, weights)


def create_embedding_bags(*widths):
    modes = "sum", "mean", "max"
    layers = [SignBag(3, 2, mode=mode, padding_idx=index) for mode in modes for index in (None, 0)]
    return ParallelLayers(*widths, (48,), layers)


class ItemScale(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) * self.bias[0].item()


def create_distribution_layers(*widths):
    layers = [
        lambda x: torch.distributions.Normal(0.0, 1.0).cdf(x),
        lambda x: torch.distributions.Categorical(logits=x).entropy()[:, None],
        lambda x: torch.mul(*torch.cat([x, 1 - x]).tanh().chunk(2)),
        lambda x: nn.functional.rrelu(x, training=False),
        ItemScale(48, 2),
    ]
    return ParallelLayers(*widths, (48,), layers)


class ConstantBranches(nn.Linear):
    def forward(self, inputs):
        assert inputs.isfinite().all()
        if inputs.isnan().any() or len(inputs) > 10**6:
            inputs = inputs.nan_to_num()
        self.last_mean = inputs.mean().item()
        return super().forward(inputs) * float(self.bias[0]) * self.weight.detach().numpy().max()


def create_constant_branches(*widths):
    return nn.Sequential(ConstantBranches(*widths), ConstantBranches(widths[1], widths[1]))


def create_traced_layers(in_features, out_features):
    layers = nn.Sequential(nn.Linear(in_features, 4), nn.GELU(), nn.Linear(4, out_features))
    return torch.jit.trace(layers, torch.randn(2, in_features))


def create_loaded_script(*_):
    return torch.jit.load(os.environ["SCRIPT_PATH"])


class RoundedInput(nn.Linear):
    def forward(self, inputs):
        return super().forward((inputs / 64).exp().log().mul(64).round())


class RareTopInput(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs + inputs.topk(1).indices * (inputs[:, :1] == 77.25))
