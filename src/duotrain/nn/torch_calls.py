"""Calls a PyTorch module with given weights, whatever the caller's PyTorch settings and threads."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

import numpy as np

from duotrain.ring.types import Floats

if TYPE_CHECKING:
    import torch

Backward = Callable[[Floats], tuple[Floats, Floats]]
"""Maps an output gradient to the input gradient and the flat parameter gradient."""

# The default dtype and the default generator belong to the process.
_settings_lock = threading.RLock()


@contextmanager
def apply_torch_settings(default_dtype: torch.dtype) -> Iterator[None]:
    """Enable gradients and set `default_dtype`. One thread at a time is inside this context."""
    import torch

    with _settings_lock, torch.inference_mode(False), torch.enable_grad():
        previous_dtype = torch.get_default_dtype()
        torch.set_default_dtype(default_dtype)
        try:
            yield
        finally:
            torch.set_default_dtype(previous_dtype)


@contextmanager
def observe_operators(callback: Callable[[object], object]) -> Iterator[None]:
    """Call `callback` with the result of each PyTorch operator that this thread runs."""
    from torch.utils._python_dispatch import TorchDispatchMode

    class OperatorObserver(TorchDispatchMode):  # type: ignore[no-untyped-call]
        supports_higher_order_operators = True  # Such as `torch.cond`.

        @classmethod
        def ignore_compile_internals(cls) -> bool:
            """Otherwise, `torch.compile` raises or falls back to eager execution."""
            return True

        def __torch_dispatch__(
            self, operator: Any, types: Any, args: Any = (), kwargs: Any = None
        ) -> Any:
            result = operator(*args, **(kwargs or {}))
            callback(result)
            return result

    # PyTorch saves and restores process-wide flags around a dispatch mode.
    with _settings_lock, OperatorObserver():  # type: ignore[no-untyped-call]
        yield


class ModuleFunction:
    """A float64 module as a function of its flat weights.

    `default_dtype` is that of the tensors which the module creates without naming one.
    """

    def __init__(self, module: torch.nn.Module, default_dtype: torch.dtype) -> None:
        self.module = module
        self.default_dtype = default_dtype
        self.has_gradient = False
        """Whether the outputs of any call so far were differentiable."""
        self._parameters = list(module.parameters())

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        import torch

        with apply_torch_settings(self.default_dtype):
            leaf = torch.tensor(inputs, requires_grad=True)
            self._load_state(self._split_weights(torch.tensor(weights)), is_training)
            # The copy allows in-place operations on the input, such as ReLU(inplace=True).
            outputs = self.module(leaf.clone())
            if len(inputs) == 1:  # A `squeeze()` without an axis removes the row axis too.
                outputs = outputs.reshape(1, -1)
            self.has_gradient |= outputs.requires_grad
            # The forward pass may have constrained a parameter through `.data`.
            used_weights = [parameter.data for parameter in self._parameters]

        def backward(gradient: Floats) -> tuple[Floats, Floats]:
            if not outputs.requires_grad:
                return np.zeros_like(inputs), np.zeros_like(weights)
            with apply_torch_settings(self.default_dtype):
                # Activation checkpointing repeats the forward pass, after other calls.
                self._load_state(used_weights, is_training)
                input_gradient, *gradients = torch.autograd.grad(
                    outputs,
                    [leaf, *self._parameters],
                    torch.from_numpy(gradient),
                    materialize_grads=True,
                )
            return input_gradient.detach().numpy(), flatten_tensors(gradients)

        return outputs.detach().numpy().copy(), backward

    def run_passes_atomically(
        self, weights: Floats, inputs: Floats, gradient: Floats
    ) -> tuple[Floats, Floats]:
        """Return the gradients of a training call, with no other call between its two passes."""
        with _settings_lock:
            return self.forward(weights, inputs, is_training=True)[1](gradient)

    def read_weights(self) -> Floats:
        """Return the weights of the last call, with any change that the module made to them."""
        return flatten_tensors(self._parameters)

    def compute_format_2_gradients(
        self, initial_weights: Floats, weights: Floats, inputs: Floats, gradient: Floats
    ) -> tuple[Floats, Floats]:
        """Return the gradients in the fingerprints of model format 2. Never train with them.

        Activation checkpointing repeats the forward pass with `initial_weights` here.
        """
        import torch

        with apply_torch_settings(self.default_dtype):
            self._load_state(self._split_weights(torch.tensor(initial_weights)), is_training=True)
            leaves = [torch.tensor(values, requires_grad=True) for values in (inputs, weights)]
            names = (name for name, _ in self.module.named_parameters())
            views = dict(zip(names, self._split_weights(leaves[1]), strict=True))
            outputs = torch.func.functional_call(self.module, views, (leaves[0].clone(),))
            input_gradient, weight_gradient = torch.autograd.grad(
                outputs, leaves, torch.from_numpy(gradient), materialize_grads=True
            )
        return input_gradient.detach().numpy(), weight_gradient.detach().numpy()

    def _split_weights(self, flat_weights: torch.Tensor) -> list[torch.Tensor]:
        sizes = [parameter.numel() for parameter in self._parameters]
        parts = flat_weights.split_with_sizes(sizes) if sizes else ()
        return [part.view(each.shape) for each, part in zip(self._parameters, parts, strict=True)]

    def _load_state(self, weights: Iterable[torch.Tensor], is_training: bool) -> None:
        """Change the weights in training mode, as PyTorch's training loop does.

        A module may derive values from its weights for evaluation, and keep them until `train()`.
        """
        if not self.module.training:
            self.module.train(True)
        for parameter, values in zip(self._parameters, weights, strict=True):
            self._load_parameter(parameter, values)
        self.module.train(is_training)

    def _load_parameter(self, parameter: torch.Tensor, values: torch.Tensor) -> None:
        """Replace the storage, because the graph of an earlier call may still have views of it."""
        parameter.data = values


def scale_backward(backward: Backward, divisor: float) -> Backward:
    """Call `backward` with the gradient divided by `divisor`, and multiply its results by that."""

    def run_backward(gradient: Floats) -> tuple[Floats, Floats]:
        input_gradient, weight_gradient = backward(gradient / divisor)
        return input_gradient * divisor, weight_gradient * divisor

    return run_backward


def is_allocation_error(error: Exception) -> bool:
    """PyTorch reports a failed allocation on the CPU as a plain RuntimeError."""
    markers = "DefaultCPUAllocator", "std::bad_alloc"
    return isinstance(error, RuntimeError) and any(marker in str(error) for marker in markers)


def flatten_tensors(tensors: Iterable[torch.Tensor]) -> Floats:
    parts = (tensor.detach().to_dense().numpy().ravel() for tensor in tensors)
    return np.concatenate([np.zeros(0), *parts])
