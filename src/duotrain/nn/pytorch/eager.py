"""Creates a user's module and calls it with given weights.

This changes PyTorch's default dtype and generator, which belong to the process. So only a child
process does it, except for the runs and models of earlier releases.
"""

import pickle
import pkgutil
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from duotrain.errors import ConfigError
from duotrain.nn.pytorch.function import Backward, raise_resource_error
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.nn.pytorch.projections import compute_projections
from duotrain.nn.pytorch.tensors import (
    compute_gradients,
    enable_gradients,
    flatten_tensors,
    restore_row_axis,
    split_weights,
)
from duotrain.ring.keyed import draw_row_uniforms
from duotrain.ring.types import Floats

_PROBE_ROW_COUNT = 16
_MAX_CONSTANT_SIZE = 8  # Below the row count, which excludes tensors of per-row values.
_settings_lock = threading.RLock()


@contextmanager
def apply_torch_settings(default_dtype: torch.dtype) -> Iterator[None]:
    """Enable gradients and set `default_dtype`. One thread at a time is inside this context."""
    with _settings_lock, enable_gradients():
        previous_dtype = torch.get_default_dtype()
        torch.set_default_dtype(default_dtype)
        try:
            yield
        finally:
            torch.set_default_dtype(previous_dtype)


class OperatorObserver(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Counts this thread's PyTorch operators, and raises RuntimeError past `operator_limit`.

    Enter it inside `apply_torch_settings`, because PyTorch saves and restores process-wide flags.
    """

    supports_higher_order_operators = True  # Such as `torch.cond`.

    def __init__(self, operator_limit: float = np.inf) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.operator_count = 0
        self.result_dtypes: set[object] = set()
        self._operator_limit = operator_limit

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Otherwise, `torch.compile` raises or falls back to eager execution."""
        return True

    def __torch_dispatch__(
        self, operator: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = operator(*args, **(kwargs or {}))
        self.result_dtypes.add(getattr(result, "dtype", None))
        self.operator_count += 1
        if self.operator_count > self._operator_limit:
            raise RuntimeError(f"the module ran more than {self._operator_limit} operators")
        return result


class ConstantObserver(OperatorObserver):  # type: ignore[no-untyped-call]
    """Collects the operators' numeric arguments, and the values of small constant tensors."""

    def __init__(self) -> None:
        super().__init__()
        self.constants: set[float] = set()

    def __torch_dispatch__(
        self, operator: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        for item in args:
            values = [] if getattr(operator, "is_view", False) else [item]  # A view has indexes.
            if type(item) is torch.Tensor and item.layout == torch.strided:
                is_constant = not item.requires_grad and item.numel() <= _MAX_CONSTANT_SIZE
                with suppress(RuntimeError):  # A meta tensor or a zero tangent has no storage.
                    values = item.flatten().tolist() if is_constant else []
            self.constants.update(each for each in values if isinstance(each, int | float))
        return super().__torch_dispatch__(operator, types, args, kwargs)


class ModuleFunction:
    """A float64 module as a function of its flat weights."""

    def __init__(self, module: torch.nn.Module) -> None:
        self.module = module
        self.default_dtype = torch.float64
        """The dtype of the tensors that the module creates without naming one."""
        self.has_gradient = False
        """Whether the outputs of any call so far were differentiable."""
        self.parameters = list(module.parameters())
        self.initial_weights = flatten_tensors(self.parameters)

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        with apply_torch_settings(self.default_dtype):
            leaf = torch.tensor(inputs, requires_grad=True)
            self.load_weights(weights, is_training)
            # The copy allows in-place operations on the input, such as ReLU(inplace=True).
            outputs = restore_row_axis(self.module(leaf.clone()), len(inputs))
            self.has_gradient |= outputs.requires_grad
            # The forward pass may have constrained a parameter through `.data`.
            used_weights = [parameter.data for parameter in self.parameters]

        def backward(gradient: Floats) -> tuple[Floats, Floats]:
            with apply_torch_settings(self.default_dtype):
                # Activation checkpointing repeats the forward pass, after other calls.
                self._load_state(used_weights, is_training)
                return compute_gradients(outputs, gradient, leaf, self.parameters)

        return outputs.detach().numpy().copy(), backward

    def load_weights(self, weights: Floats, is_training: bool) -> None:
        shapes = [parameter.shape for parameter in self.parameters]
        self._load_state(split_weights(torch.tensor(weights), shapes), is_training)

    def compute_projections(self, weights: Floats, in_features: int) -> list[int | None]:
        return compute_projections(self, weights, in_features, lambda: self.has_gradient)

    def find_gradient_paths(
        self, weights: Floats, inputs: Floats
    ) -> tuple[bool, set[torch.Tensor]]:
        """Return whether a backward pass reaches the inputs, and the parameters that it reaches."""
        with apply_torch_settings(self.default_dtype):
            leaves = [torch.tensor(inputs, requires_grad=True), *self.parameters]
            self.load_weights(weights, is_training=True)
            total = self.module(leaves[0].clone()).sum()
            if not total.requires_grad:
                return False, set()
            gradients = torch.autograd.grad(total, leaves, allow_unused=True)
        reached = {leaf for leaf, each in zip(leaves, gradients, strict=True) if each is not None}
        return leaves[0] in reached, reached - {leaves[0]}

    def computes_in_dtype(
        self, weights: Floats, inputs: Floats, is_training: bool, dtype: torch.dtype
    ) -> bool:
        with apply_torch_settings(self.default_dtype), OperatorObserver() as observer:
            self.forward(weights, inputs, is_training)
        return dtype in observer.result_dtypes

    def select_default_dtype(self, weights: Floats, inputs: Floats) -> None:
        """Make the first calls, so that the constants which the module caches are float64.

        Later calls have PyTorch's default of float32, unless the module fails with it.
        """
        with suppress(RuntimeError):  # The module needs the other default dtype.
            for is_training in (True, True, False):
                self.forward(weights, inputs, is_training)
        self.default_dtype = torch.float32
        try:
            for is_training in (True, False):
                self.forward(weights, inputs, is_training)
        except RuntimeError:
            self.default_dtype = torch.float64

    def _load_state(self, weights: Iterable[torch.Tensor], is_training: bool) -> None:
        """Change the weights in training mode, as PyTorch's training loop does.

        A module may derive values from its weights for evaluation, and keep them until `train()`.
        """
        if not self.module.training:
            self.module.train(True)
        for parameter, values in zip(self.parameters, weights, strict=True):
            self._load_parameter(parameter, values)
        self.module.train(is_training)

    def _load_parameter(self, parameter: torch.Tensor, values: torch.Tensor) -> None:
        """Replace the storage, because the graph of an earlier call may still have views of it."""
        parameter.data = values


def draw_probe_inputs(source: ModuleSource) -> Floats:
    return 4 * draw_row_uniforms(source.seed, np.arange(_PROBE_ROW_COUNT), source.in_features) - 2


@contextmanager
def create_seeded_module(source: ModuleSource) -> Iterator[torch.nn.Module]:
    """Call the factory. PyTorch's generator stays seeded in the context, for lazy constants."""
    if source.pickled_factory is None:
        factory = pkgutil.resolve_name(source.factory_name)
    else:
        factory = pickle.loads(source.pickled_factory)
    with apply_torch_settings(torch.float64), torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(source.seed)  # Unlike `torch.manual_seed`, not CUDA.
        yield factory(source.in_features, source.out_features).double()


def create_function(
    source: ModuleSource,
    function_type: type[ModuleFunction] = ModuleFunction,
    first_inputs: Floats | None = None,
) -> ModuleFunction:
    with create_seeded_module(source) as module:
        function = function_type(module)
        try:
            if first_inputs is not None:
                function.forward(function.initial_weights, first_inputs, is_training=True)
        except Exception as error:  # The module may accept only a narrower range.
            raise_resource_error(error)
        function.select_default_dtype(function.initial_weights, draw_probe_inputs(source))
    return function


@contextmanager
def translate_factory_errors(source: ModuleSource) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # The factory and the module are the user's code.
        reason = " ".join(f"{type(error).__name__}: {error}".split())
        raise ConfigError(
            f"{source.layer_name}: {source.factory_name} failed ({reason}); it must be "
            "importable, take (in_features, out_features) and return a torch.nn.Module"
        ) from error
