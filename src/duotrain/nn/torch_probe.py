"""Runs a PyTorch module as training does, to find what makes it unsuitable for a silo."""

from __future__ import annotations

import pickle
import random
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from duotrain.nn.torch_calls import ModuleFunction, observe_operators
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats

if TYPE_CHECKING:
    import torch

ROW_SPANS = (slice(0, 5), slice(5, 6), slice(6, None))
# Without this noise, a branch whose last weights start at zero would have no effect.
_WEIGHT_NOISE_BOUND = 2.0**-6
_OUTPUT_TOLERANCE = 1e-9
_SPAN_TOLERANCE = 2e-6  # A float32 kernel's last bit depends on the element's index.
_GRADIENT_TOLERANCE = 1e-5  # A module may sum over rows in float32.
# Stochastic depth changes only a few calls.
_RANDOM_CALL_COUNT = 1024
_SKIPPED_CALL_COUNT = 2**30
_COUPLING_PROBLEM = (
    "couples the rows of a batch, which no single silo holds; "
    "replace BatchNorm or attention across rows with a per-row layer"
)
COUNTER_PROBLEM = (
    "depends on its call count, which differs between silos and after a restart; "
    "remove the counter, and use training.schedule for a warm-up"
)
_CACHE_PROBLEM = (
    "keeps values of earlier weights in evaluation mode; "
    "remove that cache, or clear it in train(True)"
)


class _InPlaceFunction(ModuleFunction):
    """Changes the weights as a PyTorch optimizer does."""

    def _load_parameter(self, parameter: torch.Tensor, values: torch.Tensor) -> None:
        parameter.data.copy_(values)


def select_default_dtype(module: torch.nn.Module, weights: Floats, inputs: Floats) -> torch.dtype:
    """Return float64 only if the module needs it, because the setting affects other threads."""
    import torch

    _create_lazy_constants(ModuleFunction(module, torch.float64), weights, inputs)
    try:
        for is_training in (True, False):
            ModuleFunction(module, torch.float32).forward(weights, inputs, is_training)
    except RuntimeError:
        return torch.float64
    return torch.float32


def _create_lazy_constants(function: ModuleFunction, weights: Floats, inputs: Floats) -> bool:
    """Make the module's first calls, and return whether the very first had other outputs.

    A constant that the module caches in them gets the default dtype of `function`.
    """
    try:
        first, second, _ = (
            function.forward(weights, inputs, is_training)[0] for is_training in (True, True, False)
        )
    except RuntimeError:  # The module needs another default dtype.
        return False
    return not are_values_close(first, second, _GRADIENT_TOLERANCE)


def find_output_problem(
    function: ModuleFunction,
    second_module: torch.nn.Module,
    weights: Floats,
    inputs: Floats,
    out_features: int,
) -> str | None:
    """`second_module` is from another call of the factory, and `weights` are the initial ones."""
    import torch

    noisy_weights = add_weight_noise(weights)
    first_call_differs = _create_lazy_constants(
        _InPlaceFunction(second_module, torch.float64), noisy_weights, inputs
    )
    reference = _InPlaceFunction(second_module, function.default_dtype)
    problem = _find_call_problem(function, reference, weights, noisy_weights, inputs, out_features)

    def compute_outputs(each: ModuleFunction) -> list[Floats]:
        return [each.forward(noisy_weights, inputs, mode)[0] for mode in (True, False)]

    # This comes last, because it leaves the counters of `reference` advanced.
    has_counter = depends_on_counter(function, reference, compute_outputs)
    return COUNTER_PROBLEM if has_counter or (first_call_differs and not problem) else problem


def _find_call_problem(
    function: ModuleFunction,
    reference: ModuleFunction,
    weights: Floats,
    noisy_weights: Floats,
    inputs: Floats,
    out_features: int,
) -> str | None:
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
    # This is the first evaluation of `reference`, whereas `function` had one with other weights.
    actual, expected = (
        each.forward(noisy_weights, inputs, is_training=False)[0] for each in (function, reference)
    )
    return None if are_values_close(actual, expected, _OUTPUT_TOLERANCE) else _CACHE_PROBLEM


def draw_probe_values(label: str, row_count: int, width: int) -> Floats:
    """Return fixed uniform values in [-1, 1). Stored fingerprints depend on them."""
    key = derive_key(0, "module fingerprint", label)
    values = draw_row_uniforms(key, np.arange(row_count * width), 1)
    return 2 * values.reshape(row_count, width) - 1


def add_weight_noise(weights: Floats) -> Floats:
    return weights + _WEIGHT_NOISE_BOUND * draw_probe_values("noise", 1, weights.size).ravel()


def are_values_close(actual: Floats, expected: Floats, tolerance: float) -> bool:
    """`tolerance` is relative to 1 plus the largest finite magnitude in `expected`."""
    scale = 1 + np.abs(expected[np.isfinite(expected)]).max(initial=0.0)
    return actual.shape == expected.shape and np.allclose(
        actual, expected, rtol=0, atol=tolerance * scale, equal_nan=True
    )


def depends_on_counter(
    function: ModuleFunction,
    reference: ModuleFunction,
    compute_outputs: Callable[[ModuleFunction], Sequence[Floats]],
) -> bool:
    """Advance each scalar of `reference` that changes between equal calls, and compare outputs."""
    import torch

    def read_scalars() -> dict[tuple[torch.nn.Module, str], Any]:
        scalars: dict[tuple[torch.nn.Module, str], Any] = {}
        for submodule in reference.module.modules():
            for name, value in vars(submodule).items():
                if isinstance(value, torch.Tensor) and value.numel() == 1:
                    if value.dtype != torch.bool:
                        scalars[submodule, name] = value.detach().clone()
                elif type(value) in (int, float):
                    scalars[submodule, name] = value
        return scalars

    expected, previous = compute_outputs(reference), read_scalars()
    compute_outputs(reference)
    counters = {
        key: value
        for key, value in read_scalars().items()
        if abs(value - previous.get(key, value)) > 0
    }
    if not counters:
        return False
    for key, value in counters.items():
        setattr(*key, value + (value - previous[key]) * _SKIPPED_CALL_COUNT)
    try:
        actual = compute_outputs(reference)
    except Exception:  # A counter may be the index into a log, so only real calls can advance it.
        actual = expected = compute_outputs(function)
        for _ in range(_RANDOM_CALL_COUNT):
            actual = compute_outputs(function)
    pairs = zip(actual, expected, strict=True)
    return not all(are_values_close(*pair, _OUTPUT_TOLERANCE) for pair in pairs)


def _find_forward_problem(
    function: ModuleFunction, weights: Floats, inputs: Floats, is_training: bool
) -> str | None:
    import torch

    generator_states = _get_generator_states(function.module)
    outputs, _ = function.forward(weights, inputs, is_training)
    has_drawn = _get_generator_states(function.module) != generator_states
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
            and computes_in_dtype(function, weights, inputs, is_training, torch.float32)
        )

    if not all(map(has_same_outputs, [slice(None)] * call_count)):
        return (
            "is random, so its result would depend on which silo holds a row; "
            'replace torch.nn.Dropout with a layer { type = "dropout" }'
        )
    is_per_row = all(
        has_same_outputs(rows, _SPAN_TOLERANCE) and ignores_other_rows(rows) for rows in ROW_SPANS
    )
    return None if is_per_row else _COUPLING_PROBLEM


def computes_in_dtype(
    function: ModuleFunction, weights: Floats, inputs: Floats, is_training: bool, dtype: torch.dtype
) -> bool:
    result_dtypes: set[object] = set()
    with observe_operators(lambda result: result_dtypes.add(getattr(result, "dtype", None))):
        function.forward(weights, inputs, is_training)
    return dtype in result_dtypes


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
        *(run_passes(function, rows) for rows in ROW_SPANS), strict=True
    )
    joined = (
        np.concatenate(outputs),
        np.concatenate(input_gradients),
        np.sum(weight_gradients, axis=0),
    )
    return None if has_same_results(joined) else _COUPLING_PROBLEM


def _get_generator_states(module: torch.nn.Module) -> list[object]:
    """Return the states of the default generators, and of those in the module's attributes."""
    import torch

    global_state = np.random.get_state(legacy=False)  # noqa: NPY002
    states: list[object] = [random.getstate(), pickle.dumps(global_state)]
    attributes = [value for each in module.modules() for value in vars(each).values()]
    for value in torch.default_generator, *attributes:
        if isinstance(value, torch.Generator):
            states.append(value.get_state().numpy().tobytes())
        elif (
            isinstance(value, np.random.Generator | np.random.RandomState)
            or type(value) is random.Random
        ):
            states.append(pickle.dumps(value))
    return states
