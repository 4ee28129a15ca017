"""A module's ONNX scores are within 1e-5 of `predict` with any operator, or it is refused."""

import functools
import io
import itertools

import numpy as np
import pytest
import torch
from torch import nn

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.data.rows import FEATURE_FRACTION_BITS, Rows
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError
from duotrain.inference.onnx.float64 import iterate_graphs
from duotrain.inference.onnx.graph import build_onnx_model
from duotrain.inference.onnx.module import create_session
from duotrain.inference.onnx.nodes import get_attribute
from duotrain.model_file import Model
from duotrain.nn.float_model import FloatModel
from duotrain.nn.losses import compute_scores
from duotrain.ring.fixed import encode_fixed
from support.module_examples.layers import Float32Gate, create_scripted_cosine
from support.module_examples.operators import (
    Float32Output,
    InputAngle,
    MaskedAttention,
    RareTopInput,
    RoundedInput,
    SaturatedTopUnit,
    TopInput,
    create_1d_convolutions,
    create_2d_feature_pooling,
    create_2d_layers,
    create_adaptive_pooling,
    create_ceil_mode_max_pool,
    create_constant_branches,
    create_digamma_layer,
    create_distribution_layers,
    create_elementwise_layers,
    create_embedding_bags,
    create_feature_pooling,
    create_float16_layer,
    create_float32_softmax,
    create_inexactly_converted_layers,
    create_large_determinant,
    create_loaded_script,
    create_normalization_layers,
    create_pooling_layers,
    create_rare_layers,
    create_recurrent_layers,
    create_scalar_arithmetic,
    create_size_arithmetic,
    create_traced_layers,
)
from support.module_harness import get_factory_name
from support.onnx_fixtures import create_job

LARGE_TARGET_LOSS = 'type = "mse", target_std = 1e6'


@functools.cache
def export_module(factory, loss, setup_version=SETUP_VERSION):
    """Export the module with its initial weights. Also return a function for `predict` scores."""
    name = get_factory_name(factory)
    job = parse_job(f"""
        model.silo = [{{ type = "torch", factory = "{name}", out_features = 1 }}]
        model.server = []
        model.loss = {{ {loss} }}
        training = {{ batch_size = 8, steps = 1 }}
        data = {{ label = "y", numeric = ["a", "b", "c"] }}
    """).replace_rules(RunRules(setup_version))
    float_model = FloatModel(job)
    weights = float_model.layout.create_initial_weights(0)
    statistics = Statistics(np.zeros(3), np.ones(3))
    exported = build_onnx_model(Model(job, float_model.layout.to_tensors(weights), statistics, 0))

    def predict_scores(values):
        words, row_count = encode_fixed(values, FEATURE_FRACTION_BITS), len(values)
        rows = Rows(words, np.zeros((row_count, 0), np.int64), np.zeros(row_count))
        return compute_scores(job.model.loss, float_model.compute_logits(weights, rows))

    return exported, predict_scores


def check_scores(factory, loss, values=None, relative_tolerance=0, setup_version=SETUP_VERSION):
    """Compare the scores of the exported module with `predict`, and return the graph."""
    exported, predict_scores = export_module(factory, loss, setup_version)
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
        create_embedding_bags,
        create_distribution_layers,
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


def test_recurrent_layers_run_after_categorical_columns():
    name = get_factory_name(create_recurrent_layers)
    job = create_job(
        'numeric = ["a"], categorical.b = { values = ["web", "pos"] }, '
        "categorical.c = { buckets = 8, embedding_dim = 2 }",
        f'{{ type = "torch", factory = "{name}", out_features = 1 }}',
    )
    float_model = FloatModel(job)
    weights = float_model.layout.create_initial_weights(0)
    tensors, statistics = (
        float_model.layout.to_tensors(weights),
        Statistics(np.zeros(1), np.ones(1)),
    )
    session = create_session(build_onnx_model(Model(job, tensors, statistics, 0)))
    values, texts = np.array([[0.5], [-2.0]]), np.array([["pos", ""], ["web", ""]], object)
    (logits,) = session.run(["logits"], {"numeric": values, "categorical": texts})
    rows = Rows(
        encode_fixed(values, FEATURE_FRACTION_BITS), np.array([[1, 0], [0, 0]]), np.zeros(2)
    )
    np.testing.assert_allclose(logits, float_model.compute_logits(weights, rows), 0, atol=1e-9)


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
    [(create_large_determinant, "rounds values to float32"), (create_float16_layer, "or float16")],
)
def test_operator_below_float64_is_refused(factory, cause):
    with pytest.raises(ConfigError, match=f"{cause}.*; score with `predict`"):
        export_module(factory, 'type = "bce"')


@pytest.mark.parametrize("factory", [create_feature_pooling, create_2d_feature_pooling])
def test_pooling_without_a_channel_axis_is_exported(factory):
    check_scores(factory, 'type = "bce"')


@pytest.mark.parametrize(
    "factory",
    [
        create_constant_branches,
        create_scripted_cosine,
        create_traced_layers,
        create_large_determinant,
        create_float16_layer,
        Float32Output,
    ],
)
@pytest.mark.filterwarnings("ignore:.*torch.jit", "ignore:Converting a tensor")
def test_stored_model_that_its_release_exported_is_exported(factory, caplog):
    check_scores(factory, 'type = "bce"', setup_version=5)
    assert not caplog.text


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_stored_model_with_a_torchscript_file_is_exported(tmp_path, monkeypatch):
    monkeypatch.setenv("SCRIPT_PATH", path := str(tmp_path / "module.pt"))
    torch.manual_seed(0)
    create_traced_layers(3, 1).save(path)
    check_scores(create_loaded_script, 'type = "bce"', setup_version=5)


def test_stored_float32_model_whose_logits_differ_is_exported_with_a_warning(caplog):
    check_scores(create_float32_softmax, 'type = "bce"', setup_version=5)
    assert caplog.text.count("computes in float32, so ONNX logits differ") == 1


def test_only_values_within_rounding_error_of_a_jump_can_miss_the_tolerance():
    jumps = np.repeat(np.arange(-50, 50)[:, None] + 0.5, 3, axis=1)
    offset = 2.0**-FEATURE_FRACTION_BITS
    check_scores(RoundedInput, LARGE_TARGET_LOSS, np.vstack([jumps - offset, jumps + offset]))


def test_tie_outside_the_checked_sample_changes_only_its_own_row():
    exported, predict_scores = export_module(RareTopInput, LARGE_TARGET_LOSS)
    values = np.array([[77.25, 77.25, 77.25], [77.25, 1, 2], [1, 1, 1]])
    (scores,) = create_session(exported).run(["scores"], {"numeric": values})
    np.testing.assert_allclose(scores[1:], predict_scores(values)[1:], rtol=0, atol=1e-5)
    assert np.isfinite(scores[0]).all()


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
