"""A `torch` layer computes what PyTorch does, in training, `predict` and ONNX, or is refused."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onnx
import onnxruntime
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.torch
import torch
from torch import nn

from duotrain import api
from duotrain.config.job import TorchSpec
from duotrain.config.job_file import load_job, parse_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError, RangeError
from duotrain.model_file import (
    MODEL_FILE_NAME,
    Model,
    compute_model_digest,
    read_model,
    read_runnable_model,
    save_model,
)
from duotrain.nn.pytorch.inspection import create_module_source, describe_module
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
from duotrain.reference.fixed_point import run_reference
from support.cluster_harness import create_table, create_workspace
from support.module_examples.layers import (
    Activations,
    BareSqueeze,
    Checkpointing,
    ClampedWeight,
    ContainerCounter,
    Convolution,
    CreatedTensor,
    EvaluationCache,
    Float32Expert,
    Float32Gate,
    FoldedWeight,
    FusablePatterns,
    GradientCoupling,
    HiddenDropout,
    IndexedLog,
    ListedParameter,
    MergedWeight,
    NumpyStochasticDepth,
    OwnGeneratorDepth,
    PeriodicFeatures,
    PermanentCache,
    PythonBranch,
    PythonRowCount,
    RandomConstant,
    ReplacedWeight,
    RowCoupling,
    RowTransformer,
    SoftplusThreshold,
    SqueezedOutputs,
    SqueezedRowAxis,
    StepFunction,
    StochasticDepth,
    TensorCounter,
    Trigonometry,
    UnseededConstant,
    UnusedCounter,
    WarmupCounter,
    WarmupWithLog,
    WeakDetachedCoupling,
    WeakFloat32Coupling,
    WeakRowCoupling,
    create_scripted_cosine,
    create_tied_layers,
)
from support.module_harness import create_module, get_factory_name


def train_model(directory, factory, setup_version=SETUP_VERSION, **model):
    layer = {"type": "torch", "factory": get_factory_name(factory), "out_features": 8}
    job = {
        "model": {"silo": [layer], **model},
        "training": {"optimizer": {"type": "adam", "lr": 0.05}},
    }
    workspace = create_workspace(directory, (100,), job)
    job = load_job(workspace.job_path).replace_rules(RunRules(setup_version))
    return run_reference(job, workspace.data_directory, directory, steps=3)


def predict_scores(directory, factory, output_name="scores"):
    paths = directory / "data/bank-000.parquet", directory / f"{output_name}.parquet"
    api.predict_file(directory, *paths, factories=[get_factory_name(factory)])
    return pq.read_table(paths[1])["score"].to_pylist()


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (RowCoupling, "couples the rows"),
        (WeakRowCoupling, "couples the rows"),
        (WeakFloat32Coupling, "couples the rows"),
        (WeakDetachedCoupling, "couples the rows"),
        (GradientCoupling, "couples the rows"),
        (HiddenDropout, "is random"),
        (StochasticDepth, "is random"),
        (NumpyStochasticDepth, "is random"),
        (OwnGeneratorDepth, "is random"),
        (WarmupCounter, "depends on its call count"),
        (TensorCounter, "depends on its call count"),
        (WarmupWithLog, "depends on its call count"),
        (UnseededConstant, "default generator only"),
        (PermanentCache, "keeps values of earlier weights"),
    ],
)
def test_problem_that_the_initial_outputs_hide_is_refused(factory, message):
    np.random.seed(0)  # noqa: NPY002
    with pytest.raises(ConfigError, match=message):
        create_module(factory)


def test_call_counter_in_a_container_is_refused():
    with pytest.raises(ConfigError, match="depends on its call count"):
        create_module(ContainerCounter)


@pytest.mark.parametrize(
    ("factory", "setup_version"),
    [
        *itertools.product([Checkpointing, CreatedTensor, StepFunction], [5, SETUP_VERSION]),
        *itertools.product([ReplacedWeight, ClampedWeight, ListedParameter], [5]),
    ],
)
def test_both_passes_use_the_given_weights(factory, setup_version):
    module = create_module(factory, setup_version=setup_version)
    generator = np.random.default_rng(0)
    weights, inputs, gradient = (
        generator.normal(size=shape) for shape in (module.indexes.stop, (5, 4), (5, 8))
    )
    outputs, backward = module.forward(weights, inputs, is_training=True)
    module.forward(2 * weights, inputs, is_training=False)
    _, weight_gradient = backward(gradient)

    torch.set_default_dtype(torch.float64)
    try:
        oracle = factory(4, 8)
        nn.utils.vector_to_parameters(torch.tensor(weights), oracle.parameters())
        expected = oracle(torch.tensor(inputs))
        zero = 0 * nn.utils.parameters_to_vector(oracle.parameters()).sum()
        (expected + zero).backward(torch.tensor(gradient))
    finally:
        torch.set_default_dtype(torch.float32)
    np.testing.assert_allclose(outputs, expected.detach(), atol=1e-12)
    expected_gradient = torch.cat([each.grad.ravel() for each in oracle.parameters()])
    np.testing.assert_allclose(weight_gradient, expected_gradient, atol=1e-12)


@pytest.mark.parametrize(
    ("factory", "fingerprint"),
    [
        (Checkpointing, "2da7dc3247113fcd3c4b258d7d29568726ee0f21114c9791835b0349fe764968"),
        (ListedParameter, "7f959299aae906366ef5793e8dce08415dd667382b99dc96c15bac379cd15aa8"),
    ],
    ids=["checkpointing", "listed_parameter"],
)
def test_fingerprint_of_format_2_is_accepted_if_the_outputs_are_unchanged(
    tmp_path, factory, fingerprint
):
    """6bd944d computed these fingerprints. It scored a listed parameter at its initial value."""
    name = get_factory_name(factory)
    job = parse_job(f"""
        model.silo = [{{ type = "torch", factory = "{name}", out_features = 1 }}]
        model.server = []
        training = {{ batch_size = 8, steps = 1 }}
        data = {{ label = "y", numeric = ["x"] }}
    """).replace_rules(RunRules(2, 2))
    path, factories = tmp_path / MODEL_FILE_NAME, [name]
    save_model(path, Model(job, {}, Statistics(np.zeros(1), np.ones(1)), 0, fingerprint))
    if factory is Checkpointing:
        assert read_runnable_model(path, factories).module_fingerprint == fingerprint
    else:
        with pytest.raises(ConfigError, match="computes other values"):
            read_runnable_model(path, factories)


EVALUATION_STATE_CASES = [
    *itertools.product([EvaluationCache, FoldedWeight], [5, SETUP_VERSION]),
    (MergedWeight, 5),
]


@pytest.mark.parametrize(("factory", "setup_version"), EVALUATION_STATE_CASES)
def test_evaluation_uses_the_given_weights(factory, setup_version):
    module = create_module(factory, setup_version=setup_version)
    generator = np.random.default_rng(0)
    inputs = generator.normal(size=(5, 4))
    for weights in generator.normal(size=(2, module.indexes.stop)):
        oracle = factory(4, 8).double()
        nn.utils.vector_to_parameters(torch.tensor(weights), oracle.parameters())
        outputs, _ = module.forward(weights, inputs, is_training=False)
        np.testing.assert_allclose(outputs, oracle(torch.tensor(inputs)).detach(), atol=1e-12)


@pytest.mark.parametrize("out_features", [1, 8])
def test_single_row_may_lose_its_row_axis(out_features):
    generator, results = np.random.default_rng(0), []
    weights, inputs, gradient = (
        generator.normal(size=shape) for shape in (5 * out_features, (1, 4), (1, out_features))
    )
    for factory in BareSqueeze, nn.Linear:
        module = create_module(factory, 4, out_features)
        outputs, backward = module.forward(weights, inputs, is_training=True)
        results.append((outputs, *backward(gradient)))
    for actual, expected in zip(*results, strict=True):
        np.testing.assert_allclose(actual, expected, atol=1e-12, strict=True)


@pytest.mark.parametrize("factory", [BareSqueeze, SqueezedOutputs, SqueezedRowAxis, RowTransformer])
def test_onnx_export_scores_any_row_count(tmp_path, factory):
    train_model(tmp_path, factory)
    check_exported_scores(tmp_path, factory)


@pytest.mark.parametrize("factory", [Float32Gate, Float32Expert])
def test_module_with_a_float32_function_is_accepted_with_any_seed(factory):
    spec = TorchSpec(get_factory_name(factory), 6)
    for seed in range(30):
        description = describe_module(create_module_source("silo.0", spec, 4, seed))
        assert None not in description.initial_projections
    create_module(factory)


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (UnusedCounter, "changes Python state in every call.*remove the counter"),
        (IndexedLog, "changes Python state in every call.*remove the counter"),
        (MergedWeight, "changes a parameter in place"),
        (ListedParameter, "read each parameter as an attribute"),
        (PythonBranch, r"on tensor values at layers.py:\d+.*use torch.where"),
        (create_scripted_cosine, "without torch.jit.script"),
    ],
)
@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_module_without_an_equal_graph_runs_only_in_a_stored_run(tmp_path, factory, message):
    with pytest.raises(ConfigError, match=message):
        train_model(tmp_path, factory)
    train_model(tmp_path, factory, setup_version=5)
    assert np.isfinite(predict_scores(tmp_path, factory)).all()


def test_onnx_scores_of_large_inputs_are_within_the_tolerance(tmp_path):
    train_model(tmp_path, PeriodicFeatures)
    columns = pq.read_table(path := tmp_path / "data/bank-000.parquet").to_pydict()
    for name in "f0", "f1":
        columns[name] = 7000 * np.std(columns[name]) * np.cos(np.arange(100))
    pq.write_table(pa.table(columns), path)
    check_exported_scores(tmp_path, PeriodicFeatures)


def test_initial_weights_are_those_of_training_mode():
    specs = (TorchSpec(get_factory_name(factory), 8) for factory in (nn.Linear, MergedWeight))
    expected, actual = (
        describe_module(create_module_source("silo.0", spec, 4, 0)).initial_weights
        for spec in specs
    )
    np.testing.assert_array_equal(actual[: len(expected)], expected)


@pytest.mark.parametrize(
    ("factory", "setup_version"),
    [
        *EVALUATION_STATE_CASES,
        *itertools.product([ReplacedWeight, ClampedWeight, ListedParameter, CreatedTensor], [5]),
    ],
)
def test_onnx_export_of_a_module_with_evaluation_state(tmp_path, factory, setup_version):
    train_model(tmp_path, factory, setup_version, loss={"type": "mse"})
    check_exported_scores(tmp_path, factory)


def test_predict_works_in_inference_mode(tmp_path):
    train_model(tmp_path, RandomConstant)
    expected = predict_scores(tmp_path, RandomConstant)
    with torch.inference_mode():
        assert predict_scores(tmp_path, RandomConstant) == expected


def test_concurrent_calls_give_equal_scores_and_restore_the_settings(tmp_path):
    train_model(tmp_path, RandomConstant)
    expected, generator_state = predict_scores(tmp_path, RandomConstant), torch.get_rng_state()
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(predict_scores, tmp_path, RandomConstant, i) for i in range(24)]
    assert [future.result() for future in futures] == [expected] * len(futures)
    assert torch.get_default_dtype() == torch.float32
    assert torch.get_rng_state().equal(generator_state)


@pytest.mark.parametrize("row_counts", [(2048, 2048), (4092, 4)])
@pytest.mark.parametrize(("magnitude", "is_refused"), [(8000.0, True), (300.0, False)])
def test_range_error_does_not_depend_on_the_cut(tmp_path, row_counts, magnitude, is_refused):
    columns = create_table(4096).to_pydict()
    columns["f0"][-2:], columns["is_fraud"][-2:] = [-magnitude, magnitude], [1, 1]
    layer = {"type": "torch", "factory": "torch.nn:Linear", "out_features": 1}
    job = {
        "data": {"standardize": False},
        "model": {"silo": [layer], "server": [], "loss": {"type": "bce", "pos_weight": 10.0}},
        "training": {"batch_size": 4096, "steps": 1},
    }
    workspace = create_workspace(tmp_path, row_counts, job, pa.table(columns))
    if is_refused:
        with pytest.raises(RangeError, match=r"the weight gradient of silo\.0"):
            workspace.run_reference()
    else:
        assert workspace.run_reference()["steps"] == 1


@pytest.mark.parametrize(
    "factory", [create_tied_layers, PythonRowCount, SoftplusThreshold, Float32Expert]
)
def test_onnx_export_gives_the_scores_of_predict(tmp_path, factory):
    train_model(tmp_path, factory)
    check_exported_scores(tmp_path, factory)


@pytest.mark.parametrize(
    "factory",
    [nn.Linear, create_tied_layers, RandomConstant, CreatedTensor, RowTransformer, Activations],
)
def test_onnx_scores_of_a_regression_are_within_the_absolute_tolerance(tmp_path, factory):
    train_model(tmp_path, factory, loss={"type": "mse", "target_std": 1e4})
    check_exported_scores(tmp_path, factory)


@pytest.mark.parametrize("target_std", [1.0, 1e4])
def test_onnx_scores_of_a_regression_with_a_convolution_are_within_the_tolerance(
    tmp_path, target_std
):
    train_model(tmp_path, Convolution, loss={"type": "mse", "target_std": target_std})
    check_exported_scores(tmp_path, Convolution)


@pytest.mark.parametrize("factory", [FusablePatterns, RowTransformer, Trigonometry])
def test_optimized_float64_graph_has_no_operator_that_needs_a_new_runtime(tmp_path, factory):
    train_model(tmp_path, factory, loss={"type": "mse", "target_std": 1e4})
    check_exported_scores(tmp_path, factory)
    options = onnxruntime.SessionOptions()
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_ENABLE_EXTENDED
    options.optimized_model_filepath = str(tmp_path / "optimized.onnx")
    onnxruntime.InferenceSession(tmp_path / "model.onnx", options)
    nodes = onnx.load(tmp_path / "optimized.onnx").graph.node
    assert not [node.op_type for node in nodes if node.domain or node.op_type in ("Cos", "Tan")]


def check_exported_scores(tmp_path, factory):
    api.export_model(tmp_path, tmp_path / "model.onnx", factories=[get_factory_name(factory)])
    numeric = np.column_stack(pq.read_table(tmp_path / "data/bank-000.parquet").columns[:4])
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx")
    expected = np.array(predict_scores(tmp_path, factory))
    for row_count in 0, 1, 2, 100:
        (scores,) = session.run(["scores"], {"numeric": numeric[:row_count]})
        np.testing.assert_allclose(
            scores[:, 0], expected[:row_count], rtol=0, atol=1e-5, strict=True
        )


@pytest.mark.parametrize(
    ("factory", "message"), [(PythonBranch, "data-dependent"), (Float32Gate, "above the tolerance")]
)
def test_stored_model_without_an_equal_onnx_graph_is_refused(tmp_path, factory, message):
    train_model(tmp_path, factory, setup_version=5, loss={"type": "mse", "target_std": 1e4})
    with pytest.raises(ConfigError, match=f"ONNX .*{message}"):
        api.export_model(tmp_path, tmp_path / "model.onnx", factories=[get_factory_name(factory)])
    assert not (tmp_path / "model.onnx").exists()


def test_file_with_tied_weights_loads_in_pytorch(tmp_path):
    result, path = train_model(tmp_path, create_tied_layers), tmp_path / MODEL_FILE_NAME
    server = nn.Sequential(nn.Linear(8, 4), nn.ReLU(), nn.Linear(4, 1))
    model = nn.ModuleDict({"silo": nn.Sequential(create_tied_layers(4, 8)), "server": server})
    model.double().load_state_dict(safetensors.torch.load_file(path))
    tensors = {name: each.detach().numpy() for name, each in model.named_parameters()}
    assert compute_model_digest(tensors) == result["model_digest"]
    assert read_model(path).tensors.keys() == tensors.keys()
    before, bias, after = path.read_bytes().rpartition(tensors["silo.0.1.bias"].tobytes())
    path.write_bytes(before + bytes(len(bias)) + after)
    with pytest.raises(ConfigError, match="do not match its digest"):
        read_model(path)


class ClampedLinear(nn.Linear):
    limit = 100.0

    def forward(self, inputs):
        return super().forward(inputs.clamp(max=self.limit))


class LooselyClampedLinear(ClampedLinear):
    limit = 1000.0


class BarelyClampedLinear(ClampedLinear):
    limit = 30000.0


class UnclampedLinear(ClampedLinear):
    limit = 1e9


class NullReplacingLinear(nn.Linear):
    null_value = 0.0

    def forward(self, inputs):
        return super().forward(torch.where(inputs == self.null_value, 1.0, inputs))


class SentinelReplacingLinear(NullReplacingLinear):
    null_value = -999.0


class OneReplacingLinear(nn.Linear):
    def forward(self, inputs):
        is_sentinel = torch.isin(inputs.detach(), torch.tensor([1.0, 7.0], dtype=inputs.dtype))
        return super().forward(inputs.masked_fill(is_sentinel, 0.0))


class RefactoredSentinelLinear(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs.masked_fill(inputs + 999 == 0, 1.0) * 4 / 4)


class IntervalReplacingLinear(nn.Linear):
    def forward(self, inputs):
        return super().forward(torch.where((inputs > 998) & (inputs < 1000), 1.0, inputs))


class EndlessLinear(nn.Linear):
    def forward(self, inputs):
        while inputs.abs().max() > 10000:
            inputs = inputs + 0
        return super().forward(inputs)


def compute_factory_fingerprint(factory, tensors=None, setup_version=SETUP_VERSION):
    name = f"{factory.__module__}:{factory.__name__}"
    job = parse_job(f"""
        model.silo = [{{ type = "torch", factory = "{name}", out_features = 1 }}]
        model.server = []
        training = {{ batch_size = 8, steps = 1 }}
        data = {{ label = "y", numeric = ["x"] }}
    """)
    job = job.replace_rules(RunRules.from_setup_version(setup_version))
    return compute_module_fingerprint(job, tensors)


@pytest.mark.parametrize("tensors", [None, {}], ids=["handshake", "model_file"])
def test_fingerprint_differs_for_code_that_differs_only_on_large_inputs(tensors):
    factories = [ClampedLinear, LooselyClampedLinear, BarelyClampedLinear, UnclampedLinear]
    factories.append(NullReplacingLinear)
    assert len({compute_factory_fingerprint(x, tensors) for x in factories}) == len(factories)
    assert len({compute_factory_fingerprint(x, tensors, 6) for x in factories}) == 1


def test_fingerprint_of_a_loop_that_never_ends_for_large_inputs_is_computed():
    assert compute_factory_fingerprint(EndlessLinear) != compute_factory_fingerprint(nn.Linear)


@pytest.mark.parametrize("tensors", [None, {}], ids=["handshake", "model_file"])
def test_fingerprint_differs_for_code_that_differs_only_on_one_value(tensors):
    factories = [nn.Linear, OneReplacingLinear, SentinelReplacingLinear, RefactoredSentinelLinear]
    fingerprints = [compute_factory_fingerprint(factory, tensors) for factory in factories]
    assert len(set(fingerprints[:3])) == 3
    assert fingerprints[3] == fingerprints[2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no probe is between 998 and 1,000")
def test_fingerprint_differs_for_code_that_differs_only_in_a_narrow_interval():
    assert len(set(map(compute_factory_fingerprint, [IntervalReplacingLinear, nn.Linear]))) == 2
