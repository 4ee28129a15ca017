"""A module's ONNX scores are within 1e-5 of `predict` with any operator, or it is refused."""

import functools
import io
import itertools

import numpy as np
import pytest
import torch
from torch import nn

from duotrain.config.job_file import parse_job
from duotrain.data.rows import FEATURE_FRACTION_BITS, Rows
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError
from duotrain.inference.onnx_float64 import iterate_graphs
from duotrain.inference.onnx_graph import build_onnx_model
from duotrain.inference.onnx_module import create_session
from duotrain.inference.onnx_nodes import get_attribute
from duotrain.model_file import Model
from duotrain.nn.float_model import FloatModel
from duotrain.nn.losses import compute_scores
from duotrain.ring.fixed import encode_fixed
from module_harness import get_factory_name
from nn.test_torch_modules import Float32Gate

LARGE_TARGET_LOSS = 'type = "mse", target_std = 1e6'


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
        nn.Hardtanh(-0.3, 0.7),
        nn.Softshrink(0.3),
    ]
    return ParallelLayers(*widths, (48,), layers)


def create_large_determinant(*widths):
    return ParallelLayers(*widths, (6, 8), [lambda x: x[:, :5, :5].tanh().det()])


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


@functools.cache
def export_module(factory, loss):
    """Export the module with its initial weights. Also return a function for `predict` scores."""
    name = get_factory_name(factory)
    job = parse_job(f"""
        model.silo = [{{ type = "torch", factory = "{name}", out_features = 1 }}]
        model.server = []
        model.loss = {{ {loss} }}
        training = {{ batch_size = 8, steps = 1 }}
        data = {{ label = "y", numeric = ["a", "b", "c"] }}
    """)
    float_model = FloatModel(job)
    weights = float_model.layout.create_initial_weights(0)
    statistics = Statistics(np.zeros(3), np.ones(3))
    exported = build_onnx_model(Model(job, float_model.layout.to_tensors(weights), statistics, 0))

    def predict_scores(values):
        words, row_count = encode_fixed(values, FEATURE_FRACTION_BITS), len(values)
        rows = Rows(words, np.zeros((row_count, 0), np.int64), np.zeros(row_count))
        return compute_scores(job.model.loss, float_model.compute_logits(weights, rows))

    return exported, predict_scores


def check_scores(factory, loss, values=None, relative_tolerance=0):
    """Compare the scores of the exported module with `predict`, and return the graph."""
    exported, predict_scores = export_module(factory, loss)
    if values is None:
        generator = np.random.default_rng(0)
        values = generator.uniform(-1, 1, (100, 3)) * np.geomspace(1, 500, 100)[:, None]
    expected = predict_scores(values).astype(np.float64)
    session = create_session(exported)
    for row_count in 0, 1, len(values):
        (scores,) = session.run(["scores"], {"numeric": values[:row_count]})
        np.testing.assert_allclose(
            scores, expected[:row_count], relative_tolerance, atol=1e-5, strict=True
        )
    return exported.graph


@pytest.mark.parametrize(
    "factory",
    [
        create_1d_convolutions,
        create_2d_layers,
        create_pooling_layers,
        create_normalization_layers,
        create_elementwise_layers,
        create_inexactly_converted_layers,
        create_size_arithmetic,
        create_scalar_arithmetic,
        create_adaptive_pooling,
        create_rare_layers,
        Float32Gate,
        Float32Output,
    ],
)
def test_rewritten_operators_are_within_the_tolerance(factory):
    check_scores(factory, LARGE_TARGET_LOSS)


def test_recurrent_layers_are_within_the_tolerance_and_have_named_nodes():
    """ONNX Runtime 1.20 rejects its own fusions of unnamed `Slice` nodes."""
    *step_graphs, _ = iterate_graphs(check_scores(create_recurrent_layers, LARGE_TARGET_LOSS))
    assert step_graphs
    assert all(node.name for graph in step_graphs for node in graph.node)


@pytest.mark.parametrize("factory", [MaskedAttention, InputAngle])
def test_rows_with_nulls_and_ties_are_within_the_tolerance(factory):
    values = np.array(list(itertools.product([-1.0, 0.0, 2.0], repeat=3)))
    check_scores(factory, LARGE_TARGET_LOSS, values)


@pytest.mark.parametrize("factory", [TopInput, SaturatedTopUnit])
def test_module_that_differs_only_on_ties_is_refused(factory):
    with pytest.raises(ConfigError, match="`topk` of equal values"):
        export_module(factory, 'type = "bce"')


def test_max_pool_is_exported_without_ceil_mode():
    """With `ceil_mode`, ONNX Runtime 1.20 returns a window more than PyTorch."""
    graph = check_scores(create_ceil_mode_max_pool, LARGE_TARGET_LOSS)
    assert not any(get_attribute(node, "ceil_mode") for node in graph.node)


def test_classifier_whose_logits_differ_where_scores_saturate_is_exported():
    check_scores(create_float32_softmax, 'type = "bce"')


def test_float32_classifier_with_large_features_near_the_decision_boundary():
    _, predict_scores = export_module(create_float32_softmax, 'type = "bce"')
    values = np.random.default_rng(0).uniform(-8000, 8000, (100_000, 3))
    is_near_boundary = abs(predict_scores(values)[:, 0] - 0.5) < 0.3
    check_scores(create_float32_softmax, 'type = "bce"', values[is_near_boundary])


@pytest.mark.parametrize(
    ("factory", "cause"),
    [(create_large_determinant, "Det only in float32"), (create_float16_layer, "or float16")],
)
def test_operator_below_float64_is_refused(factory, cause):
    with pytest.raises(ConfigError, match=f"{cause}.*; score with `predict`"):
        export_module(factory, 'type = "bce"')


def create_feature_pooling(in_features, out_features):
    return nn.Sequential(nn.Linear(in_features, 8), nn.MaxPool1d(2), nn.Linear(4, out_features))


def create_2d_feature_pooling(*widths):
    layers = [nn.MaxPool2d(3, ceil_mode=True), nn.AvgPool2d(2), nn.AdaptiveAvgPool2d(1)]
    return ParallelLayers(*widths, (4, 12), layers)


@pytest.mark.parametrize("factory", [create_feature_pooling, create_2d_feature_pooling])
def test_pooling_without_a_channel_axis_is_exported(factory):
    check_scores(factory, 'type = "bce"')


def create_digamma_layer(*widths):
    return ParallelLayers(*widths, (48,), [lambda x: (x.abs() + 1).digamma()])


def test_failed_conversion_prints_nothing(capfd):
    with pytest.raises(ConfigError, match=r"to ONNX \(.*digamma"):
        export_module(create_digamma_layer, 'type = "bce"')
    assert capfd.readouterr() == ("", "")


def test_export_keeps_the_callers_attention_symbolic():
    class Attention(nn.Module):
        def forward(self, inputs):
            return nn.functional.scaled_dot_product_attention(inputs, inputs, inputs)

    def export_attention():
        arguments, file = (torch.ones(1, 2, 2),), io.BytesIO()
        torch.onnx.export(Attention(), arguments, file, opset_version=20, dynamo=False)
        return file.getvalue()

    name = "aten::scaled_dot_product_attention"
    torch.onnx.register_custom_op_symbolic(
        name, lambda graph, query, *_: graph.op("Neg", query), 20
    )
    try:
        expected = export_attention()
        export_module(Float32Gate, 'type = "bce"')
        assert export_attention() == expected
    finally:
        torch.onnx.unregister_custom_op_symbolic(name, 20)
