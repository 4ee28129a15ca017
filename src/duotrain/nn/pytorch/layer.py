"""A user's PyTorch module as a silo layer. PyTorch is imported only when the layer is called.

The module runs in float64. Its sums depend on the chunk and the platform, so a model with this
layer matches the reference bit for bit only on the same files and platform. All silos still hold
identical weights, because they apply the same integer sum of gradients.
"""

import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from duotrain.config.job import Job, TorchSpec
from duotrain.errors import ConfigError, RangeError
from duotrain.nn.parameters import Initializer, ParameterLayout
from duotrain.nn.pytorch.function import Backward, Function, raise_resource_error
from duotrain.nn.pytorch.inspection import (
    ModuleSource,
    capture_module,
    create_module_source,
    describe_module,
    expire_descriptions,
)
from duotrain.nn.silo_layers import SiloTape
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS, WEIGHT_FRACTION_BITS, BackwardPlan
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.types import Floats, Words

# A chunk's rows are checked one by one if an estimate is within this factor of one row's limit.
_ROW_CHECK_MARGIN = 16
_previous_thread_counts: list[int] = []


@contextmanager
def isolate_module_state() -> Iterator[None]:
    """Capture the factories' current code, and restore PyTorch's thread count on exit."""
    expire_descriptions()
    try:
        yield
    finally:
        if _previous_thread_counts:
            sys.modules["torch"].set_num_threads(_previous_thread_counts.pop())


def _limit_thread_count() -> None:
    """Chunks already run in parallel, and a thread pool per process would oversubscribe cores."""
    import torch

    if torch.get_num_threads() > 1:
        _previous_thread_counts[:] = [torch.get_num_threads()]
        torch.set_num_threads(1)


def add_module_parameters(layout: ParameterLayout, source: ModuleSource) -> slice:
    """Append the module's parameters to `layout`, and return their indexes."""
    start, description = layout.size, describe_module(source)
    if not description.has_input_gradient:
        layout.unused_indexes += [parameter.indexes for parameter in layout.parameters]
    for name, shape in description.parameter_shapes.items():
        values = description.initial_weights[layout.size - start :]
        indexes = layout.add_parameter(name, shape, _create_initializer(values))
        if name in description.unused_names:
            layout.unused_indexes.append(indexes)
    return slice(start, layout.size)


def load_graph(source: ModuleSource) -> Function:
    captured_module = capture_module(source)  # This imports PyTorch while it waits.
    from duotrain.nn.pytorch.graph import GraphFunction

    _limit_thread_count()
    return GraphFunction(captured_module)


class TorchModule:
    """The module as a function of flat float64 weights.

    Only its first call captures the graph. A node constructs it before it knows whether its run is
    that of an earlier release, and a server never calls it.
    """

    def __init__(
        self, job: Job, name: str, spec: TorchSpec, in_features: int, layout: ParameterLayout
    ) -> None:
        self.name = name
        self.out_features = spec.out_features
        self._job = job
        self._source = create_module_source(name, spec, in_features, job.seed)
        self.indexes = add_module_parameters(layout, self._source)
        if "torch" in sys.modules:
            _limit_thread_count()

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        """Apply the module with `weights`, which is its own slice of the flat vector."""
        function = self._function
        _limit_thread_count()  # OpenMP has a thread count for each calling thread.
        return function.forward(weights, inputs, is_training)

    @cached_property
    def _function(self) -> Function:
        if not self._job.get_rules().captures_modules:
            from duotrain.compatibility.eager_modules import EagerFunction

            _limit_thread_count()
            return EagerFunction(self._job, self._source)
        return load_graph(self._source)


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
        """Limit each row's term of the weight gradient, so that no check depends on the cut."""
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
        except ConfigError:
            raise
        except Exception as error:
            raise_resource_error(error)
            frame = traceback.extract_tb(error.__traceback__)[-1]
            location = getattr(
                error, "module_location", f"{Path(frame.filename).name}:{frame.lineno}"
            )
            raise RangeError(
                f"the PyTorch module {self.module.name} raised {type(error).__name__} at "
                f"{location}; make it accept any finite values"
            ) from None


def _create_initializer(values: Floats) -> Initializer:
    return lambda _key, count: values[:count]
