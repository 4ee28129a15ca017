"""Reads the Python state that a module's code can reach, to detect a change between calls."""

import gc
import itertools
import pickle
import random
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

_SCALAR_TYPES = bool, int, float, complex, str, bytes, type(None), np.generic, itertools.count
# The libraries whose objects only hold the values that the user put in them.
_CONTAINER_MODULES = {"builtins", "collections", "functools", "types", "argparse"}


def is_library_module(module_name: str | None) -> bool:
    package_name = (module_name or "").partition(".")[0]
    return package_name in sys.stdlib_module_names or package_name in ("torch", "numpy")


def read_python_state(module: torch.nn.Module) -> list[object]:
    """Return the values in attributes, containers, closures, classes and global variables."""
    state: list[object] = []
    for value in _iterate_reachable_objects(module):
        if isinstance(value, torch.Tensor):
            value = value.detach().to_dense().resolve_conj().reshape(-1).contiguous()
            state.append(value.view(torch.uint8).numpy().tobytes() if value.numel() else b"")
        elif isinstance(value, np.ndarray):
            state.append(value.tobytes())
        elif isinstance(value, _SCALAR_TYPES):
            state.append(repr(value))
        elif hasattr(type(value), "__length_hint__"):  # An iterator over a schedule.
            state.append(value.__length_hint__())
    return state


def read_generator_states(module: torch.nn.Module) -> list[object]:
    """Return the states of the default random generators, and of those that `module` can reach."""
    global_state = np.random.get_state(legacy=False)  # noqa: NPY002
    states: list[object] = [random.getstate(), pickle.dumps(global_state)]
    for value in torch.default_generator, *_iterate_reachable_objects(module):
        if isinstance(value, torch.Generator):
            states.append(value.get_state().numpy().tobytes())
        elif (
            isinstance(value, np.random.Generator | np.random.RandomState)
            or type(value) is random.Random
        ):
            states.append(pickle.dumps(value))
    return states


def _iterate_reachable_objects(module: torch.nn.Module) -> Iterator[Any]:
    pending: list[Any] = [module]
    visited: dict[int, object] = {}
    while pending:
        value = pending.pop()
        if isinstance(value, _SCALAR_TYPES):
            yield value
        elif id(value) not in visited:
            visited[id(value)] = value
            yield value
            pending += _list_references(value)


def _list_references(value: Any) -> Iterable[Any]:
    """Skip the internals of libraries, whose caches and counters do not affect a module."""
    if isinstance(value, types.FunctionType):
        references = [value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
        if is_library_module(value.__globals__.get("__name__")):
            return [vars(value).get("__wrapped__")]
        return [*references, *_list_global_variables(value)]
    if isinstance(value, type):
        is_library = is_library_module(value.__module__)
        return [] if is_library else [*vars(value).values(), *value.__bases__]
    module_name = type(value).__module__
    is_opaque = is_library_module(module_name) and module_name not in _CONTAINER_MODULES
    if isinstance(value, torch.nn.Module):
        return [vars(value), type(value)]
    if is_opaque or isinstance(value, types.ModuleType):
        return []
    return gc.get_referents(value)


def _list_global_variables(function: types.FunctionType) -> list[Any]:
    """Return the variables that `function` names, in its module or in an imported one."""
    names: list[str] = []
    code_objects = [function.__code__]
    for code in code_objects:
        names += code.co_names
        code_objects += [each for each in code.co_consts if isinstance(each, types.CodeType)]
    variables = [function.__globals__.get(name) for name in names]
    modules = [each for each in variables if isinstance(each, types.ModuleType)]
    namespaces = [vars(each) for each in modules if not is_library_module(each.__name__)]
    return variables + [namespace.get(name) for namespace in namespaces for name in names]
