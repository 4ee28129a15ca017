"""Runs a module on fixed values, to find row coupling and randomness. Every release refuses them.

Only a child process imports this file.
"""

import numpy as np
import torch

from duotrain.config.job import MAX_PARAMETER_COUNT
from duotrain.nn.pytorch.eager import (
    ConstantObserver,
    ModuleFunction,
    OperatorObserver,
    apply_torch_settings,
    create_function,
    create_seeded_module,
    draw_probe_inputs,
    translate_factory_errors,
)
from duotrain.nn.pytorch.inspection import ModuleDescription, ModuleSource
from duotrain.nn.pytorch.projections import compute_range_projections, compute_sentinel_projections
from duotrain.nn.pytorch.python_state import (
    read_generator_states,
)
from duotrain.nn.pytorch.tensors import flatten_tensors
from duotrain.nn.pytorch.values import add_weight_noise, are_values_close, draw_probe_values
from duotrain.nn.silo_limits import WEIGHT_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.types import Floats

RANDOMNESS_PROBLEM = (
    "is random, so its result would depend on which silo holds a row; "
    'replace torch.nn.Dropout with a layer { type = "dropout" }'
)
_ROW_SPANS = (slice(0, 5), slice(5, 6), slice(6, None))
_OUTPUT_TOLERANCE = 1e-9
_SPAN_TOLERANCE = 2e-6  # A float32 kernel's last bit depends on the element's index.
_GRADIENT_TOLERANCE = 1e-5  # A module may sum over rows in float32.
# Stochastic depth changes only a few calls.
_RANDOM_CALL_COUNT = 1024
_OPERATOR_LIMIT_FACTOR = 32  # The range has about 10 times as many calls.
COUPLING_PROBLEM = (
    "couples the rows of a batch, which no single silo holds; "
    "replace BatchNorm or attention across rows with a per-row layer"
)
_CACHE_PROBLEM = (
    "keeps values of earlier weights in evaluation mode; "
    "remove that cache, or clear it in train(True)"
)


class _InPlaceFunction(ModuleFunction):
    """Changes the weights as a PyTorch optimizer does."""

    def _load_parameter(self, parameter: torch.Tensor, values: torch.Tensor) -> None:
        parameter.data.copy_(values)


def describe_module(source: ModuleSource) -> ModuleDescription:
    with translate_factory_errors(source):
        with create_seeded_module(source) as module, create_seeded_module(source) as second_module:
            problem = _find_state_problem(module, second_module)
        if problem is None:
            function = create_function(source)
            problem = _find_call_problem(source, function)
    if problem is not None:
        raise source.create_refusal(problem)
    inputs = draw_probe_inputs(source)
    function.forward(function.initial_weights, inputs, is_training=False)
    module = function.module
    module.train(True)  # Evaluation mode may have merged some weights.
    names = {parameter: name for name, parameter in module.named_parameters(source.layer_name)}
    all_names = module.named_parameters(source.layer_name, remove_duplicate=False)
    # PyTorch's samplers differ in the last bits by platform.
    words = encode_fixed(flatten_tensors(names), WEIGHT_FRACTION_BITS)
    weights = decode_fixed(words, WEIGHT_FRACTION_BITS)
    projections = function.compute_projections(weights, source.in_features)
    has_input_gradient, used_parameters = function.find_gradient_paths(weights, inputs)
    constants = _list_constants(function, weights, inputs)
    return ModuleDescription(
        {name: tuple(parameter.shape) for parameter, name in names.items()},
        weights,
        projections,
        {name: names[parameter] for name, parameter in all_names if name != names[parameter]},
        tuple(map(int, torch.__version__.split(".")[:2])),
        tuple(name for parameter, name in names.items() if parameter not in used_parameters),
        has_input_gradient,
        _compute_limited_projections(function, weights, source.in_features, constants),
        constants,
    )


def _list_constants(function: ModuleFunction, weights: Floats, inputs: Floats) -> list[float]:
    with apply_torch_settings(function.default_dtype), ConstantObserver() as observer:
        for is_training in (False, True):
            function.forward(weights, inputs, is_training)
    return list(observer.constants)


def _compute_limited_projections(
    function: ModuleFunction, weights: Floats, width: int, constants: list[float]
) -> list[int | None]:
    """A module of an earlier release may have a loop that never ends for large inputs."""
    with apply_torch_settings(function.default_dtype):
        with OperatorObserver() as observer:
            function.compute_projections(weights, width)
        operator_limit = _OPERATOR_LIMIT_FACTOR * observer.operator_count
        with OperatorObserver(operator_limit):
            projections = compute_range_projections(function, weights, width)
        with OperatorObserver(operator_limit):
            return projections + compute_sentinel_projections(function, weights, width, constants)


def _find_state_problem(module: torch.nn.Module, second_module: torch.nn.Module) -> str | None:
    if buffer_names := [name for name, _ in module.named_buffers()]:
        return (
            f"has the buffer {buffer_names[0]}, but only parameters are synchronized between "
            "silos; replace BatchNorm with LayerNorm, and keep constants as plain attributes"
        )
    if sum(parameter.numel() for parameter in module.parameters()) > MAX_PARAMETER_COUNT:
        return f"has more than {MAX_PARAMETER_COUNT} parameters; use a smaller one"
    pairs = zip(module.named_parameters(), second_module.parameters(), strict=True)
    for (name, parameter), second_parameter in pairs:
        if not parameter.requires_grad:
            return f"freezes {name}, but the optimizer updates every parameter; make it a constant"
        if not parameter.equal(second_parameter):
            return (
                f"has a different {name} each time, so silos would disagree; "
                "draw initial weights from PyTorch's default generator only"
            )
    return None


def _find_call_problem(source: ModuleSource, function: ModuleFunction) -> str | None:
    inputs, out_features = draw_probe_inputs(source), source.out_features
    weights = function.initial_weights
    noisy_weights = add_weight_noise(weights)
    with create_seeded_module(source) as second_module:
        reference = _InPlaceFunction(second_module)
        reference.select_default_dtype(noisy_weights, inputs)
    for is_training in (True, False):
        outputs, _ = function.forward(weights, inputs, is_training)
        if outputs.shape != (len(inputs), out_features):
            return (
                f"maps {list(inputs.shape)} inputs to {list(outputs.shape)}; "
                f"return [rows, {out_features}] or change out_features"
            )
        if not np.isfinite(outputs).all():
            return "returns NaN or infinity for inputs between -2 and 2; accept any real input"
        for probed_weights in (weights, noisy_weights):
            if problem := _find_forward_problem(function, probed_weights, inputs, is_training):
                return problem
    gradient = draw_probe_values("gradient", len(inputs), out_features)
    if problem := _find_backward_problem(function, reference, noisy_weights, inputs, gradient):
        return problem
    # `reference` has had only these weights, whereas `function` was evaluated with others.
    actual, expected = (
        each.forward(noisy_weights, inputs, is_training=False)[0] for each in (function, reference)
    )
    return None if are_values_close(actual, expected, _OUTPUT_TOLERANCE) else _CACHE_PROBLEM


def _find_forward_problem(
    function: ModuleFunction, weights: Floats, inputs: Floats, is_training: bool
) -> str | None:
    generator_states = read_generator_states(function.module)
    outputs, _ = function.forward(weights, inputs, is_training)
    has_drawn = read_generator_states(function.module) != generator_states
    call_count = _RANDOM_CALL_COUNT if has_drawn else 1

    def has_same_outputs(rows: slice, tolerance: float = _OUTPUT_TOLERANCE) -> bool:
        actual, _ = function.forward(weights, inputs[rows], is_training)
        return are_values_close(actual, outputs[rows], tolerance)

    def ignores_other_rows(rows: slice) -> bool:
        """The rows keep their indexes, so only a mask can move them in a float32 kernel."""
        changed_inputs = np.resize(inputs[rows], inputs.shape)
        changed_inputs[rows] = inputs[rows]
        actual, backward = function.forward(weights, changed_inputs, is_training)
        if are_values_close(actual[rows], outputs[rows], _OUTPUT_TOLERANCE):
            return True
        gradient = np.zeros(actual.shape)
        gradient[rows] = draw_probe_values("gradient", *actual.shape)[rows]
        return (
            are_values_close(actual[rows], outputs[rows], _SPAN_TOLERANCE)
            and not (np.abs(np.delete(backward(gradient)[0], rows, axis=0)) > 0).any()
            and function.computes_in_dtype(weights, inputs, is_training, torch.float32)
        )

    if not all(map(has_same_outputs, [slice(None)] * call_count)):
        return RANDOMNESS_PROBLEM
    is_per_row = all(
        has_same_outputs(rows, _SPAN_TOLERANCE) and ignores_other_rows(rows) for rows in _ROW_SPANS
    )
    return None if is_per_row else COUPLING_PROBLEM


def _find_backward_problem(
    function: ModuleFunction,
    reference: ModuleFunction,
    weights: Floats,
    inputs: Floats,
    gradient: Floats,
) -> str | None:
    def run_passes(each: ModuleFunction, rows: slice) -> tuple[Floats, ...]:
        outputs, backward = each.forward(weights, inputs[rows], is_training=True)
        return outputs, *backward(gradient[rows])

    def has_same_results(others: tuple[Floats, ...]) -> bool:
        pairs = zip(others, results, strict=True)
        return all(are_values_close(*pair, _GRADIENT_TOLERANCE) for pair in pairs)

    results = run_passes(function, slice(None))
    if not has_same_results(run_passes(reference, slice(None))):
        return (
            "computes other values than a second module with the same weights; draw constants "
            "from PyTorch's default generator only, and store no view of a parameter"
        )
    outputs, input_gradients, weight_gradients = zip(
        *(run_passes(function, rows) for rows in _ROW_SPANS), strict=True
    )
    joined = (
        np.concatenate(outputs),
        np.concatenate(input_gradients),
        np.sum(weight_gradients, axis=0),
    )
    return None if has_same_results(joined) else COUPLING_PROBLEM
