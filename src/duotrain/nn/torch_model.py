"""A user's PyTorch module as a silo layer. PyTorch is imported only when a job has such a layer.

The module runs in float64. Its sums depend on the chunk and the platform, so a model with this
layer matches the reference bit for bit only on the same files and platform. All silos still hold
identical weights, because they apply the same integer sum of gradients.
"""

from __future__ import annotations

import pkgutil
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from duotrain.config.job import MAX_PARAMETER_COUNT, Job, TorchSpec
from duotrain.errors import ConfigError, RangeError
from duotrain.exit_status import is_transient_error
from duotrain.nn.parameters import Initializer, ParameterLayout
from duotrain.nn.silo_layers import SiloTape
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS, WEIGHT_FRACTION_BITS, BackwardPlan
from duotrain.nn.torch_calls import Backward as Backward
from duotrain.nn.torch_calls import (
    ModuleFunction,
    apply_torch_settings,
    flatten_tensors,
    is_allocation_error,
    scale_backward,
)
from duotrain.nn.torch_probe import find_output_problem, select_default_dtype
from duotrain.nn.torch_training_probe import TrainingProbe
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats, Words

if TYPE_CHECKING:
    import torch

_ROUNDING_TOLERANCE = 1e-5  # A module may compute in float32.
_PROBE_ROW_COUNT = 16
# A chunk's rows are checked one by one if an estimate is within this factor of one row's limit.
_ROW_CHECK_MARGIN = 16
_previous_thread_counts: list[int] = []


@contextmanager
def restore_thread_count() -> Iterator[None]:
    """On exit, undo the limit of one PyTorch thread that constructing a `TorchModule` sets."""
    try:
        yield
    finally:
        if _previous_thread_counts:
            import torch

            torch.set_num_threads(_previous_thread_counts.pop())


def _limit_thread_count() -> None:
    """Chunks already run in parallel, and a thread pool per process would oversubscribe cores."""
    import torch

    if torch.get_num_threads() > 1:
        _previous_thread_counts[:] = [torch.get_num_threads()]
        torch.set_num_threads(1)


def get_gradient_divisor(job: Job) -> int:
    """Layers pass on the gradient of the summed loss, whereas PyTorch passes that of the mean."""
    return job.training.batch_size if job.setup_version >= 5 else 1


class TorchModule:
    """The module as a function of flat float64 weights. Construction refuses an unsuitable one."""

    def __init__(
        self,
        name: str,
        spec: TorchSpec,
        in_features: int,
        job_seed: int,
        layout: ParameterLayout,
        gradient_divisor: int = 1,
    ) -> None:
        """Call `spec.factory(in_features, out_features)` and append its parameters to `layout`.

        A backward pass that is not linear gets its gradient divided by `gradient_divisor`.
        """
        self.name = name
        self.out_features = spec.out_features
        key = derive_key(job_seed, "initial weights", name)
        probe = 4 * draw_row_uniforms(key, np.arange(_PROBE_ROW_COUNT), in_features) - 2
        self._function = _create_checked_module(name, spec, key, probe)
        self.module = self._function.module
        self.default_dtype = self._function.default_dtype
        self.has_gradient = self._function.has_gradient
        self._initial_weights = flatten_tensors(self.module.parameters())
        self.training_probe = TrainingProbe(self._function, self._initial_weights, probe)
        self._gradient_divisor = gradient_divisor
        start = layout.size
        for parameter_name, parameter in self.module.named_parameters():
            initializer = _create_initializer(parameter.detach().numpy().ravel())
            layout.add_parameter(f"{name}.{parameter_name}", tuple(parameter.shape), initializer)
        self.indexes = slice(start, layout.size)

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        """Apply the module with `weights`, which is its own slice of the flat vector."""
        is_scaled = is_training and self._needs_gradient_divisor
        repeats_forward = is_training and not self._allows_interleaved_calls
        outputs, backward = self._function.forward(weights, inputs, is_training)
        repeat_passes = partial(self._function.run_passes_atomically, weights, inputs)
        if repeats_forward:
            backward = repeat_passes

        def run_both_passes(gradient: Floats) -> tuple[Floats, Floats]:
            """An inactive nonlinearity, such as a wide clamp, must not change the rounding."""
            scaled = scale_backward(repeat_passes, self._gradient_divisor)(gradient)
            unscaled = backward(gradient)
            return unscaled if all(map(_differs_only_by_rounding, unscaled, scaled)) else scaled

        return outputs, run_both_passes if is_scaled else backward

    @cached_property
    def _allows_interleaved_calls(self) -> bool:
        """A silo runs the forward passes of several chunks before their backward passes."""
        return self.training_probe.allows_interleaved_calls()

    @cached_property
    def _needs_gradient_divisor(self) -> bool:
        """For a linear backward pass, the second pass would only cost time."""
        return self._gradient_divisor != 1 and self.training_probe.depends_on_gradient_scale()

    def compute_format_2_gradients(
        self, weights: Floats, inputs: Floats, gradient: Floats
    ) -> tuple[Floats, Floats]:
        return self._function.compute_format_2_gradients(
            self._initial_weights, weights, inputs, gradient
        )


@dataclass(frozen=True)
class TorchLayer:
    """Converts between the silo model's words and the module's floats."""

    module: TorchModule
    checks_single_rows: bool = True
    """Runs of setup versions 1 and 2 limit only the sum of a chunk's weight gradients."""

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        weights = decode_fixed(tape.weights[self.module.indexes], WEIGHT_FRACTION_BITS)
        values = decode_fixed(inputs, ACTIVATION_FRACTION_BITS)
        with self._convert_errors():
            outputs, backward = self.module.forward(
                weights, values, is_training=tape.step is not None
            )
            outputs = outputs.reshape(len(inputs), self.module.out_features)
        tape.saved.append((backward, weights, values))
        return encode_fixed(outputs, ACTIVATION_FRACTION_BITS)

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        backward, weights, inputs = tape.saved.pop()
        output_gradient = decode_fixed(gradient, tape.plan.row_bits)
        with self._convert_errors():
            input_gradient, weight_gradient = backward(output_gradient)
        scaled = np.ldexp(weight_gradient, tape.plan.sum_bits)
        magnitude = np.abs(scaled).max(initial=0.0)
        tape.plan.check_sum(self.module.name, magnitude, len(gradient))
        if self.checks_single_rows and weights.size:
            self._check_rows(tape.plan, weights, inputs, output_gradient, magnitude)
        tape.gradient[self.module.indexes] += encode_fixed(scaled, 0)
        return tape.encode_gradient(self.module.name, input_gradient, tape.plan.row_bits)

    def _check_rows(
        self,
        plan: BackwardPlan,
        weights: Floats,
        inputs: Floats,
        gradient: Floats,
        sum_magnitude: float,
    ) -> None:
        """Limit each row's term of the weight gradient, so that no verdict depends on the cut."""
        # Large terms can cancel in the sum, so the terms of a linear layer are a second estimate.
        products = np.abs(inputs).max(axis=1, initial=1.0) * np.abs(gradient).max(axis=1)
        estimate = max(sum_magnitude, np.ldexp(products.max(initial=0.0), plan.sum_bits))
        try:
            plan.check_sum(self.module.name, _ROW_CHECK_MARGIN * estimate, 1)
        except RangeError:
            for row, row_gradient in zip(inputs[:, None], gradient[:, None], strict=True):
                with self._convert_errors():
                    _, backward = self.module.forward(weights, row, is_training=True)
                    magnitude = np.abs(backward(row_gradient)[1]).max()
                plan.check_sum(self.module.name, np.ldexp(magnitude, plan.sum_bits), 1)

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        """Turn the module's exception into a RangeError, without its text, which may hold a value.

        A server can choose the values that the module gets, so a retry would let it repeat a guess.
        Only a lack of a resource, such as memory, is retried.
        """
        try:
            yield
        except Exception as error:
            if is_transient_error(error):
                raise
            if is_allocation_error(error):
                raise MemoryError from None
            frame = traceback.extract_tb(error.__traceback__)[-1]
            raise RangeError(
                f"the PyTorch module {self.module.name} raised {type(error).__name__} at "
                f"{Path(frame.filename).name}:{frame.lineno}; make it accept any finite values"
            ) from None


def _differs_only_by_rounding(actual: Floats, expected: Floats) -> bool:
    limit = _ROUNDING_TOLERANCE * np.abs(expected).max(initial=0.0)
    return bool(np.isfinite(limit)) and np.allclose(actual, expected, rtol=0, atol=limit)


def _create_initializer(values: Floats) -> Initializer:
    """Round the initial weights, because PyTorch's samplers differ in the last bits by platform."""
    rounded = decode_fixed(encode_fixed(values, WEIGHT_FRACTION_BITS), WEIGHT_FRACTION_BITS)
    return lambda _key, _count: rounded


def _create_checked_module(name: str, spec: TorchSpec, key: int, probe: Floats) -> ModuleFunction:
    try:
        import torch
    except ImportError as error:
        raise ConfigError(f"{name} is a PyTorch module; install duotrain[torch]") from error

    _limit_thread_count()
    in_features = probe.shape[1]
    try:
        factory = pkgutil.resolve_name(spec.factory)
        with apply_torch_settings(torch.float32), torch.random.fork_rng(devices=[]):
            modules: list[torch.nn.Module] = []
            with apply_torch_settings(torch.float64):
                for _ in range(2):
                    torch.default_generator.manual_seed(
                        key
                    )  # Unlike `torch.manual_seed`, not CUDA.
                    modules.append(factory(in_features, spec.out_features).double())
            module, second_module = modules
            if (problem := _find_state_problem(module, second_module)) is None:
                weights = flatten_tensors(module.parameters())
                function = ModuleFunction(module, select_default_dtype(module, weights, probe))
                problem = find_output_problem(
                    function, second_module, weights, probe, spec.out_features
                )
                function.forward(weights, probe, is_training=False)  # Restores the weights.
                module.train(True)  # Evaluation mode may have merged some of them.
    except Exception as error:  # The factory and the module are the user's code.
        reason = " ".join(f"{type(error).__name__}: {error}".split())
        raise ConfigError(
            f"{name}: {spec.factory} failed ({reason}); it must be importable, take "
            "(in_features, out_features) and return a torch.nn.Module"
        ) from error
    if problem is not None:
        raise ConfigError(f"{name}: the module from {spec.factory} {problem}")
    return function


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
