"""The silo model against PyTorch, its independence of the cut, and its range checks."""

import hashlib
import subprocess
import sys

import numpy as np
import pytest
import torch
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.data.rows import Rows
from duotrain.errors import ConfigError, RangeError
from duotrain.nn.silo_model import create_silo_model
from duotrain.ring.fixed import decode_fixed, encode_fixed
from support.torch_oracle import TorchModel, compute_distance

ROW_COUNT = 48
LINEAR = '{ type = "linear", out_features = 12 }'
UNBIASED = '{ type = "linear", out_features = 7, bias = false }'
RELU, LAYER_NORM = '{ type = "relu" }', '{ type = "layer_norm" }'
GELU = '{ type = "gelu" }'
DROPOUT = '{ type = "dropout", p = 0.3 }'
ONE_HOT = 'channel = { values = ["pos", "web"] }'
EMBEDDED = f"{ONE_HOT}\nbank = {{ buckets = 9, embedding_dim = 3 }}"


def format_residual(*layers):
    return f'{{ type = "residual", layers = [{", ".join(layers)}] }}'


MODELS = {
    "linear": ([LINEAR, RELU, UNBIASED, LINEAR, RELU], ""),
    "gelu": ([GELU, LINEAR, GELU, UNBIASED, GELU], EMBEDDED),
    "residual": ([LINEAR, format_residual(LAYER_NORM, UNBIASED, GELU, DROPOUT, LINEAR), RELU], ""),
    "leading_residual": (
        [
            format_residual(RELU),
            format_residual(DROPOUT, LINEAR, RELU, LINEAR.replace("12", "5")),
            format_residual(GELU),
        ],
        "",
    ),
    "one_hot": ([LINEAR], ONE_HOT),
    "embeddings": ([RELU, LINEAR, RELU], EMBEDDED),
    "embeddings_only": ([DROPOUT], EMBEDDED),
    "dropout": ([DROPOUT, LINEAR, DROPOUT, RELU, DROPOUT, UNBIASED], ""),
    "layer_norm": ([LAYER_NORM, LINEAR, LAYER_NORM, RELU, LINEAR, RELU, LAYER_NORM], EMBEDDED),
}


def format_torch_layer(factory, out_features=6):
    return f'{{ type = "torch", factory = "{factory}", out_features = {out_features} }}'


TORCH_MODELS = {
    "module": (
        [format_torch_layer("support.torch_modules:ResidualBlock"), DROPOUT, LINEAR],
        EMBEDDED,
    ),
    "in_place": (
        [LINEAR, format_torch_layer("support.torch_modules:create_in_place_activation", 12)],
        "",
    ),
}


def create_job(layers, categorical="", batch_size=ROW_COUNT, gradient_scale=1, has_headroom=False):
    headroom_lines = (
        'training.optimizer.type = "adam"\nmodel.loss = { type = "bce", pos_weight = 256 }'
    )
    return parse_job(f"""
        seed = 3
        model.silo = [{", ".join(layers)}]
        model.server = [{{ type = "linear", out_features = 1 }}]
        training.batch_size = {batch_size}
        training.steps = 10
        {headroom_lines if has_headroom else ""}
        precision.gradient_scale = {gradient_scale}
        [data]
        label = "y"
        numeric = ["a", "b", "c", "d", "e"]
        [data.categorical]
        {categorical}
    """)


def draw_rows(job, scale=1.0):
    generator = np.random.default_rng(0)
    counts = [spec.category_count for _, spec in sorted(job.data.categorical.items())]
    return Rows(
        numeric=encode_fixed(generator.normal(scale=scale, size=(ROW_COUNT, 5)), 16),
        categories=generator.integers(counts or 1, size=(ROW_COUNT, len(counts))),
        labels=np.zeros(ROW_COUNT),
    )


def run_passes(model, weights, rows, row_indexes, cut_gradient, step=5):
    activations, tape = model.forward(weights, rows[row_indexes], row_indexes, step)
    return activations, model.backward(weights, tape, cut_gradient[row_indexes])


@pytest.mark.parametrize("has_headroom", [False, True])
@pytest.mark.parametrize("step", [5, None])
@pytest.mark.parametrize("name", [*MODELS, *TORCH_MODELS])
def test_both_passes_equal_pytorch(name, step, has_headroom):
    job = create_job(*(MODELS | TORCH_MODELS)[name], has_headroom=has_headroom)
    model, rows, row_indexes = create_silo_model(job), draw_rows(job), np.arange(ROW_COUNT)
    generator = np.random.default_rng(1)
    master = model.create_initial_weights() + generator.normal(scale=0.1, size=model.layout.size)
    cut_gradient = generator.normal(scale=0.1, size=(ROW_COUNT, model.output_width))
    weights = model.encode_weights(master)
    activations, gradient = run_passes(model, weights, rows, row_indexes, cut_gradient, step)

    oracle = TorchModel(job, TorchModel(job).get_tensors() | model.layout.to_tensors(master))
    numeric = decode_fixed(rows.numeric, 16)
    expected = oracle.compute_activations(numeric, rows.categories, step, row_indexes)
    np.testing.assert_allclose(decode_fixed(activations, 16), expected.detach(), atol=2e-4)
    gradients = model.layout.to_tensors(decode_fixed(gradient, model.gradient_fraction_bits))
    parameters = [oracle.get_parameter(name) for name in gradients]
    expected_gradients = torch.autograd.grad(
        expected, parameters, torch.tensor(cut_gradient), materialize_grads=True
    )
    expected_gradients = [values.detach().numpy() for values in expected_gradients]
    distance = compute_distance(gradients, dict(zip(gradients, expected_gradients, strict=True)))
    assert distance < (2e-4 if has_headroom else 5e-5)


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("has_headroom", [False, True])
@given(owners=st.lists(st.integers(0, 3), min_size=ROW_COUNT, max_size=ROW_COUNT))
def test_results_do_not_depend_on_the_cut(name, has_headroom, owners):
    job = create_job(*MODELS[name], has_headroom=has_headroom)
    model, rows = create_silo_model(job), draw_rows(job, scale=20.0)
    weights = model.encode_weights(model.create_initial_weights())
    cut_gradient = np.random.default_rng(2).normal(size=(ROW_COUNT, model.output_width))
    expected, remainder = run_passes(model, weights, rows, np.arange(ROW_COUNT), cut_gradient)
    for owner in range(4):
        row_indexes = np.flatnonzero(np.equal(owners, owner))
        activations, gradient = run_passes(model, weights, rows, row_indexes, cut_gradient)
        np.testing.assert_array_equal(activations, expected[row_indexes])
        remainder -= gradient
    assert not remainder.any()


def test_gelu_is_within_one_rounding_of_pytorch_and_equal_on_every_platform():
    words = np.append(np.arange(-(2**19), 2**19), [-(2**30), 2**30, 2**20, 0]).reshape(-1, 5)
    rows = Rows(words, np.zeros((len(words), 0), int), np.zeros(len(words)))
    model = create_silo_model(create_job([GELU]))
    outputs, _ = model.forward(np.zeros(0, int), rows, np.arange(len(words)), None)
    expected = torch.nn.functional.gelu(torch.tensor(decode_fixed(words, 16))).numpy()
    assert np.abs(outputs - expected * 2**16).max() < 0.500001
    assert hashlib.sha256(outputs).hexdigest()[:16] == "b4ea9a3974d130c4"


def test_gelu_keeps_gradients_below_half_a_unit():
    """Each row's gradient is 1 unit, and GELU's slope at -0.5 is 0.1325."""
    row_count = 65536
    model = create_silo_model(create_job([LINEAR, GELU], batch_size=row_count))
    tensors = {"silo.0.weight": np.zeros((12, 5)), "silo.0.bias": np.full(12, -0.5)}
    weights = model.encode_weights(model.layout.from_tensors(tensors))
    rows = Rows(np.zeros((row_count, 5), int), np.zeros((row_count, 0), int), np.zeros(row_count))
    cut_gradient = np.full((row_count, 12), 1 / row_count)
    _, gradient = run_passes(model, weights, rows, np.arange(row_count), cut_gradient)
    gradients = model.layout.to_tensors(decode_fixed(gradient, model.gradient_fraction_bits))
    np.testing.assert_allclose(gradients["silo.0.bias"], 0.1325, rtol=0.04)


def test_a_chain_of_residual_sums_is_refused_before_it_wraps():
    job = create_job([format_residual(RELU)] * 64)
    with pytest.raises(RangeError, match=r"input to silo\.1\d exceeds"):
        create_silo_model(job).forward(np.zeros(0, int), draw_rows(job), np.arange(ROW_COUNT), 1)


def test_empty_model_returns_the_encoded_features():
    job = create_job([], ONE_HOT)
    model, rows = create_silo_model(job), draw_rows(job)
    weights = model.encode_weights(model.create_initial_weights())
    activations, gradient = run_passes(
        model, weights, rows, np.arange(ROW_COUNT), np.zeros((ROW_COUNT, 8))
    )
    one_hot = np.eye(3, dtype=np.int64)[rows.categories[:, 0]] << 16
    np.testing.assert_array_equal(activations, np.hstack([rows.numeric, one_hot]))
    assert (model.output_width, gradient.size) == (8, 0)


def test_embeddings_start_standard_normal():
    model = create_silo_model(create_job([RELU], "bank = { buckets = 5000, embedding_dim = 8 }"))
    weights = model.create_initial_weights()
    moments = [np.mean(weights**power) for power in (1, 2, 4)]
    assert moments == pytest.approx([0, 1, 3], rel=0.05, abs=0.02)


def test_dropout_masks_differ_by_step_and_layer_and_keep_the_mean():
    job = create_job([DROPOUT, DROPOUT])
    model, row_count = create_silo_model(job), 4000
    rows = Rows(np.full((row_count, 5), 2**16), np.zeros((row_count, 0), int), np.zeros(row_count))
    weights, row_indexes = np.zeros(0, np.int64), np.arange(row_count)
    first, second = (model.forward(weights, rows, row_indexes, step)[0] for step in (1, 2))
    assert np.mean(first > 0) == pytest.approx(0.7**2, abs=0.015)
    assert np.mean((first > 0) & (second > 0)) == pytest.approx(0.7**4, abs=0.015)
    assert first.mean() == pytest.approx(2**16, rel=0.03)


def test_layer_norm_of_a_constant_row_with_a_large_mean_is_zero():
    model = create_silo_model(create_job(['{ type = "layer_norm", eps = 1e-12 }']))
    rows = Rows(np.full((1, 5), 8000 * 2**16 + 1), np.zeros((1, 0), int), np.zeros(1))
    weights = model.encode_weights(model.create_initial_weights())
    assert not model.forward(weights, rows, np.arange(1), 1)[0].any()


@pytest.mark.parametrize("layers", [[LINEAR, UNBIASED, LINEAR], [LINEAR, LAYER_NORM, DROPOUT]])
@pytest.mark.parametrize("has_headroom", [False, True])
@given(exponents=st.tuples(st.floats(0, 9), st.floats(0, 11), st.floats(-4, 16)))
def test_large_values_are_refused_or_correct(layers, has_headroom, exponents):
    weight_scale, input_scale, gradient_scale = np.exp2(exponents)
    job = create_job(layers, has_headroom=has_headroom)
    model, rows, row_indexes = create_silo_model(job), draw_rows(job, input_scale), np.arange(48)
    master = model.create_initial_weights() * weight_scale
    cut_gradient = np.full((ROW_COUNT, 12), gradient_scale)
    try:
        weights = model.encode_weights(master)
        activations, gradient = run_passes(model, weights, rows, row_indexes, cut_gradient)
    except RangeError:
        return
    oracle = TorchModel(job, TorchModel(job).get_tensors() | model.layout.to_tensors(master))
    numeric = decode_fixed(rows.numeric, 16)
    expected = oracle.compute_activations(numeric, rows.categories, 5, row_indexes)
    expected.backward(torch.tensor(cut_gradient))
    np.testing.assert_allclose(decode_fixed(activations, 16), expected.detach(), atol=1.0)
    gradients = model.layout.to_tensors(decode_fixed(gradient, model.gradient_fraction_bits))
    expected_gradients = {name: oracle.get_parameter(name).grad.numpy() for name in gradients}
    assert compute_distance(gradients, expected_gradients) < 1e-3


@pytest.mark.parametrize(
    ("weight_scale", "input_scale", "gradient", "message"),
    [
        (2000, 1, 0, "silo.0.weight exceeds the norm limit 1024; lower lr"),
        (500, 200, 0, "input to silo.2 exceeds the norm limit 32768; .*log1p"),
        (20, 200, 0, "input to the server layers exceeds"),
        (1, 1, 2000, "gradient at silo.2 exceeds its limit; raise precision.gradient_scale"),
        (
            1,
            200,
            200,
            "weight gradient of silo.2 exceeds its limit; raise precision.gradient_scale",
        ),
    ],
)
def test_refusal_names_the_layer_and_the_remedy(weight_scale, input_scale, gradient, message):
    job = create_job([LINEAR, RELU, LINEAR], batch_size=4096)
    model, rows = create_silo_model(job), draw_rows(job, input_scale)
    master, cut_gradient = model.create_initial_weights(), np.full((ROW_COUNT, 12), gradient)
    with pytest.raises(RangeError, match=message):
        run_passes(
            model, model.encode_weights(master * weight_scale), rows, np.arange(48), cut_gradient
        )


@pytest.mark.parametrize(("has_headroom", "limit"), [(False, 4096), (True, 65536)])
def test_headroom_multiplies_the_limit_on_a_gradient_row(has_headroom, limit):
    model = create_silo_model(create_job([LINEAR], batch_size=4096, has_headroom=has_headroom))
    weights, row_indexes = model.encode_weights(model.create_initial_weights()), np.arange(1)
    rows = Rows(np.full((1, 5), 2**16), np.zeros((1, 0), int), np.zeros(1))
    _, gradient = run_passes(model, weights, rows, row_indexes, np.eye(1, 12) * limit)
    assert decode_fixed(gradient, model.gradient_fraction_bits).max() == limit
    with pytest.raises(RangeError, match=r"gradient at silo\.0"):
        run_passes(model, weights, rows, row_indexes, np.eye(1, 12) * (limit + 1))


def test_product_check_does_not_wrap_when_an_activation_rounds_up_to_its_limit():
    model = create_silo_model(create_job([LINEAR], batch_size=4096, has_headroom=True))
    rows = Rows(np.eye(1, 5, dtype=np.int64) * (2**31 - 1), np.zeros((1, 0), int), np.zeros(1))
    weights = np.zeros(model.layout.size, np.int64)
    with pytest.raises(RangeError, match=r"weight gradient of silo\.0"):
        run_passes(model, weights, rows, np.arange(1), np.eye(1, 12) * 65536)


def test_gradient_scale_removes_a_gradient_refusal():
    job = create_job([LINEAR, RELU, LINEAR], batch_size=4096, gradient_scale=64)
    model, rows = create_silo_model(job), draw_rows(job, 200)
    weights = model.encode_weights(model.create_initial_weights())
    run_passes(model, weights, rows, np.arange(ROW_COUNT), np.full((ROW_COUNT, 12), 200.0))


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        ("support.torch_modules:create_batch_norm", "has the buffer 1.running_mean.*LayerNorm"),
        ("support.torch_modules:BatchCentering", "couples the rows"),
        ("support.torch_modules:create_dropout", "is random"),
        ("support.torch_modules:create_frozen", "freezes weight"),
        ("support.torch_modules:create_unseeded", "different bias each time"),
        ("support.torch_modules:create_too_wide", "change out_features"),
        ("support.torch_modules:create_missing", "AttributeError.*must be importable"),
        ("builtins:max", "return a torch.nn.Module"),
    ],
)
def test_unsuitable_module_is_refused_with_the_reason(factory, message):
    with pytest.raises(ConfigError, match=f"silo.0: .*{message}"):
        create_silo_model(create_job([format_torch_layer(factory)]))


@pytest.mark.parametrize(
    ("factory", "setup_version", "feature", "gradient", "cause"),
    [
        ("IndexedLinear", SETUP_VERSION, 777, 0, "IndexError at torch_modules"),
        ("SelectiveLinear", 5, 777, 0, "ValueError at torch_modules"),
        ("SelectiveLinear", 5, -777, 0, "ValueError at layer"),
        ("SelectiveLinear", 5, 1, 77, "ValueError at torch_modules"),
    ],
)
def test_module_that_fails_for_some_values_fails_a_range_check(
    factory, setup_version, feature, gradient, cause
):
    """Any other exception is retried, so a server could provoke it again and again."""
    job = create_job([format_torch_layer(f"support.torch_modules:{factory}")])
    model = create_silo_model(job.replace_rules(RunRules(setup_version)))
    weights = model.encode_weights(model.create_initial_weights())

    def run_passes(feature, gradient):
        rows = Rows(np.full((2, 5), feature << 16), np.zeros((2, 0), np.int64), np.zeros(2))
        _, tape = model.forward(weights, rows, np.arange(2), 1)
        return model.backward(weights, tape, np.full((2, 6), float(gradient)))

    assert run_passes(1, 1).any()
    with pytest.raises(RangeError, match=rf"silo.0 raised {cause}.py:\d+; make") as info:
        run_passes(feature, gradient)
    assert info.value.__suppress_context__


def test_module_weights_depend_on_the_job_only_and_pytorch_state_is_preserved():
    job, initial_weights = create_job(*TORCH_MODELS["module"]), []
    for global_seed in (1, 2):
        state = torch.manual_seed(global_seed).get_state()
        initial_weights.append(create_silo_model(job).create_initial_weights())
        assert torch.get_rng_state().equal(state)
        assert torch.get_default_dtype() == torch.float32
    np.testing.assert_array_equal(*initial_weights)


def test_silo_model_does_not_import_pytorch():
    code = "import sys, duotrain.nn.silo_model; sys.exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
