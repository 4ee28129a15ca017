"""Finds the constructs that `torch.export` would drop or freeze without an error.

No result depends on values: a hook counts whether or not it changes a gradient. The calls here
take the only path through the module's code, because the export refuses a branch on values.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any
from unittest import mock

import torch
from torch.autograd.function import BackwardCFunction
from torch.overrides import TorchFunctionMode

from duotrain.nn.pytorch.eager import apply_torch_settings, create_seeded_module, draw_probe_inputs
from duotrain.nn.pytorch.graph import run_both_branches
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.nn.pytorch.probes import RANDOMNESS_PROBLEM
from duotrain.nn.pytorch.python_state import read_generator_states, read_python_state

CUSTOM_BACKWARD_PROBLEM = (
    "has a custom autograd.Function or a backward hook, which a captured graph would drop; use "
    "tensor operations, such as x + (x.round() - x).detach() for a straight-through estimator, "
    "or (1 + c) * x.detach() - c * x for gradient reversal"
)
_HOOK_PROBLEM = (
    "has a gradient hook (register_hook, register_post_accumulate_grad_hook, .grad or .grad_fn), "
    "which a captured graph would drop; use training.max_grad_norm, "
    "training.optimizer.weight_decay, or c * x + (1 - c) * x.detach() to scale a gradient"
)
_IN_PLACE_PROBLEM = (
    "changes a parameter in place or uses .data, but only the optimizer's updates persist; use "
    ".detach(), and compute with a constrained copy, such as weight.clamp(min=0), or "
    "weight.renorm(2, 0, max_norm)[indexes] instead of an Embedding's max_norm"
)
_STATE_PROBLEM = (
    "depends on its call count or changes Python state in every call, which differs between silos "
    "and after a restart; remove the counter, log or running average, and use training.schedule "
    "for a warm-up"
)
_SCRIPT_PROBLEM = (
    "has a TorchScript module, which torch.export cannot capture; "
    "return the module without torch.jit.script or torch.jit.trace"
)
_PROBLEMS_BY_NAME = {
    "register_hook": _HOOK_PROBLEM,
    "register_post_accumulate_grad_hook": _HOOK_PROBLEM,
    "grad": _HOOK_PROBLEM,
    "grad_fn": _HOOK_PROBLEM,
    "data": _IN_PLACE_PROBLEM,
}


class _AccessRecorder(TorchFunctionMode):
    """Records the first use of a tensor's method or attribute in `_PROBLEMS_BY_NAME`."""

    problem: str | None = None

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_attribute = (name := getattr(func, "__name__", "")) in ("__get__", "__set__")
        name = getattr(func.__self__, "__name__", "") if is_attribute else name
        self.problem = self.problem or _PROBLEMS_BY_NAME.get(name)
        return func(*args, **(kwargs or {}))


def find_structure_problem(source: ModuleSource, default_dtype: torch.dtype) -> str | None:
    """Check a new module from its first call, in both modes, with several rows and with one."""
    inputs = torch.tensor(draw_probe_inputs(source), requires_grad=True)
    with _disable_compilation(), create_seeded_module(source) as module:
        if any(isinstance(each, torch.jit.ScriptModule) for each in module.modules()):
            return _SCRIPT_PROBLEM
        with suppress(RuntimeError):  # As in `select_default_dtype`, for lazy constants.
            if problem := _find_call_problem(module, inputs):
                return problem
        with apply_torch_settings(default_dtype):
            if problem := _find_call_problem(module, inputs):
                return problem
            generator_states, state = read_generator_states(module), read_python_state(module)
            if problem := _find_call_problem(module, inputs):
                return problem
        if read_generator_states(module) != generator_states:
            return RANDOMNESS_PROBLEM
    return None if read_python_state(module) == state else _STATE_PROBLEM


@contextmanager
def _disable_compilation() -> Iterator[None]:
    """Run compiled code and both branches of `torch.cond` as plain Python, which is observable."""
    cond_module = sys.modules["torch._higher_order_ops.cond"]
    with (
        mock.patch.object(cond_module, "cond_op", run_both_branches),
        torch.compiler.set_stance("force_eager"),
    ):
        yield


def _find_call_problem(module: torch.nn.Module, inputs: torch.Tensor) -> str | None:
    def list_versions() -> list[tuple[int, int]]:
        return [(id(parameter), parameter._version) for parameter in module.parameters()]

    versions = list_versions()
    for is_training in True, False:
        for rows in inputs, inputs[:1]:
            with _AccessRecorder() as recorder:
                module.train(is_training)
                outputs = module(rows.clone())
            if _has_custom_backward(outputs):
                return CUSTOM_BACKWARD_PROBLEM
            if recorder.problem:
                return str(recorder.problem)
    if any(
        each._backward_hooks or each._post_accumulate_grad_hooks for each in module.parameters()
    ):
        return _HOOK_PROBLEM
    return None if list_versions() == versions else _IN_PLACE_PROBLEM


def _has_custom_backward(outputs: torch.Tensor) -> bool:
    pending: list[Any] = [outputs.grad_fn]
    visited = {None}
    while pending:
        if (node := pending.pop()) not in visited:
            visited.add(node)
            if isinstance(node, BackwardCFunction):
                return True
            pending += [following for following, _ in node.next_functions]
    return False
