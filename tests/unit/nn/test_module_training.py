"""A new run refuses weight constraints and custom backward passes, and a stored run keeps them."""

import numpy as np
import pytest

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest, read_model
from duotrain.reference.fixed_point import CentralRun, run_reference
from duotrain.reference.float64 import FloatRun
from support.cluster_harness import create_workspace
from support.module_examples.gradients import (
    ActivationPenalty,
    CenteredWeight,
    CheckedGradient,
    ClampedCopy,
    ClampedWeight,
    ClippedGradient,
    ConditionalActivation,
    DecayHook,
    DetachedReversal,
    DivergentGradient,
    Float16Activation,
    Float32Saturation,
    IterativeGradient,
    LargeInputGate,
    MaskedWeight,
    MaskedWeightWithClip,
    MaxNormCopy,
    MaxNormEmbedding,
    MaxNormWeight,
    NormalizedGradient,
    PostAccumulateClip,
    PostAccumulateLogger,
    PrunedWeight,
    QuantizedWeight,
    RangePenalty,
    ReversedGradient,
    ScheduledReversal,
    StoredGate,
    StoredSolverState,
    TrainingOnlyMask,
    UnboundedIteration,
    WidelyClampedWeight,
    WidelyClippedGradient,
    WidePostAccumulateClip,
    WideRangePenalty,
    ZeroScaledGate,
    create_compiled_module,
)
from support.module_harness import BATCH_SIZE, create_module
from support.torch_oracle import OracleData, OracleRun, compute_distance

STEP_COUNT = 10


def create_job(directory, factory, **optimizer):
    layer = {"type": "torch", "factory": f"{__name__}:{factory.__name__}", "out_features": 8}
    overrides = {
        "model": {"silo": [{"type": "linear", "out_features": 4}, layer]},
        "training": {
            "batch_size": 50,
            "steps": STEP_COUNT,
            "optimizer": {"type": "sgd", "lr": 0.05} | optimizer,
        },
    }
    return load_job(create_workspace(directory, (70, 30), overrides).job_path)


def train_tensors(directory, job, name="model", **options):
    run_reference(job, directory / "data", directory / name, **options)
    return read_model(directory / name / MODEL_FILE_NAME).tensors


@pytest.mark.parametrize(
    ("factory", "optimizer", "message"),
    [
        (ClampedWeight, {}, "changes a parameter in place"),
        (MaxNormWeight, {}, "changes a parameter in place"),
        (MaxNormEmbedding, {}, "changes a parameter in place"),
        (CenteredWeight, {"type": "adam", "weight_decay": 0.01}, "changes a parameter in place"),
        (PrunedWeight, {}, "changes a parameter in place"),
        (QuantizedWeight, {}, "changes a parameter in place"),
        (TrainingOnlyMask, {}, "changes a parameter in place"),
        (PostAccumulateClip, {}, "register_post_accumulate_grad_hook"),
        (ScheduledReversal, {}, "has a gradient hook"),
        (DecayHook, {}, "has a gradient hook"),
        (NormalizedGradient, {}, "has a gradient hook"),
    ],
)
def test_only_a_new_run_is_refused(tmp_path, factory, optimizer, message):
    job = create_job(tmp_path, factory, **optimizer)
    with pytest.raises(ConfigError, match=message):
        train_tensors(tmp_path, job)
    train_tensors(tmp_path, job.replace_rules(RunRules(setup_version=4)))
    paths = tmp_path / "model", tmp_path / "data/bank-000.parquet", tmp_path / "scores.parquet"
    api.predict_file(*paths, factories=[job.model.silo[1].factory])


def test_constraint_outside_the_probe_range_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="changes a parameter in place"):
        train_tensors(tmp_path, create_job(tmp_path, WidelyClampedWeight))


def test_post_accumulate_hook_outside_the_probe_range_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="register_post_accumulate_grad_hook"):
        train_tensors(tmp_path, create_job(tmp_path, WidePostAccumulateClip))


@pytest.mark.parametrize("factory", [WideRangePenalty, LargeInputGate])
def test_activation_hook_outside_the_probe_range_is_refused(tmp_path, factory):
    with pytest.raises(ConfigError, match="has a gradient hook"):
        train_tensors(tmp_path, create_job(tmp_path, factory))


def test_penalty_on_large_activations_is_scaled():
    module = create_module(RangePenalty, 1, setup_version=5)
    outputs, backward = module.forward(np.ones(16), np.array([[RangePenalty.threshold]]), True)
    bias_gradient = backward(np.zeros_like(outputs))[1][8:]
    assert bias_gradient == pytest.approx(BATCH_SIZE * 0.01)


@pytest.mark.parametrize("sign", [1, -1])
def test_conditional_module_takes_the_branch_of_its_current_weights(sign):
    outputs, backward = create_module(ConditionalActivation, 1).forward(
        np.full(16, 0.25 * sign), np.ones((2, 1)), is_training=True
    )
    value, slope = (np.tanh(0.5), np.cosh(0.5) ** -2) if sign > 0 else (np.sin(-0.5), np.cos(0.5))
    assert outputs == pytest.approx(value)
    assert backward(np.ones((2, 8)))[1] == pytest.approx(2 * slope)


def test_conditional_module_trains(tmp_path):
    assert "silo.1.weight" in train_tensors(tmp_path, create_job(tmp_path, ConditionalActivation))


@pytest.mark.parametrize(
    "factory", [StoredGate, ZeroScaledGate, StoredSolverState, MaskedWeightWithClip]
)
def test_backward_pass_is_independent_of_a_later_chunk(factory):
    module = create_module(factory, 1, setup_version=5)
    weights, inputs, gradient = np.ones(16), np.full((2, 1), 2000.0), np.ones((2, 8))
    expected = module.forward(weights, inputs, True)[1](gradient)
    _, backward = module.forward(weights, inputs, True)
    module.forward(weights, -inputs, True)
    np.testing.assert_equal(backward(gradient), expected)


@pytest.mark.parametrize("run_type", [CentralRun, FloatRun])
@pytest.mark.parametrize(
    ("factory", "setup_version"),
    [
        (ClippedGradient, 5),
        (ActivationPenalty, 5),
        (ClampedCopy, SETUP_VERSION),
        (MaxNormCopy, SETUP_VERSION),
        (DetachedReversal, SETUP_VERSION),
    ],
)
def test_training_matches_pytorch(tmp_path, factory, setup_version, run_type):
    job = create_job(tmp_path, factory).replace_rules(RunRules(setup_version))
    initial = train_tensors(tmp_path, job, "initial", steps=0)
    oracle = OracleRun(job, OracleData(job, tmp_path / "data"), tensors=initial)
    expected = oracle.train_until(STEP_COUNT)
    actual = train_tensors(tmp_path, job, run_type=run_type)
    assert compute_distance(actual, expected) < 0.002 * compute_distance(initial, expected)


@pytest.mark.parametrize(
    ("factory", "optimizer", "has_same_digest"),
    [
        (MaskedWeight, {"type": "adam", "weight_decay": 0.01}, True),
        (CenteredWeight, {}, True),
        (ReversedGradient, {}, True),
        (CheckedGradient, {}, True),
        (Float32Saturation, {}, True),
        (Float16Activation, {}, True),
        (WidelyClippedGradient, {}, True),
        (IterativeGradient, {}, True),
        (DivergentGradient, {}, True),
        (UnboundedIteration, {}, True),
        (PostAccumulateLogger, {}, True),
        (ConditionalActivation, {}, True),
        (create_compiled_module, {}, True),
        (ClippedGradient, {}, False),
    ],
)
def test_setup_version_5_changes_only_a_nonlinear_backward_pass(
    tmp_path, factory, optimizer, has_same_digest
):
    job = create_job(tmp_path, factory, **optimizer)
    previous_digest, digest = (
        compute_model_digest(train_tensors(tmp_path, job.replace_rules(RunRules(each)), str(each)))
        for each in (4, 5)
    )
    assert (digest == previous_digest) == has_same_digest
