"""Requests descriptions and captured graphs of modules from a child process, and caches them."""

import importlib
import importlib.util
import pickle
import pkgutil
import sys
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from duotrain.config.job import Job, TorchSpec, get_output_width
from duotrain.errors import ConfigError
from duotrain.nn.pytorch.child_process import call_in_child, stop_fork_server
from duotrain.ring.keyed import derive_key
from duotrain.ring.types import Floats
from duotrain.system.exit_status import is_transient_error

MIN_TORCH_VERSION = (2, 13)


class ModuleSource(NamedTuple):
    """Everything that a child process needs to create the module of one layer."""

    layer_name: str
    factory_name: str
    in_features: int
    out_features: int
    seed: int
    pickled_factory: bytes | None
    """Set for a factory that another process cannot import."""

    def create_refusal(self, problem: str) -> ConfigError:
        return ConfigError(f"{self.layer_name}: the module from {self.factory_name} {problem}")


class ModuleDescription(NamedTuple):
    parameter_shapes: dict[str, tuple[int, ...]]
    initial_weights: Floats
    initial_projections: list[int | None]
    """Of the module and not its graph, so they are the same for a run of any release."""
    tied_names: dict[str, str]
    """Maps each further name of a shared parameter to its name in `parameter_shapes`."""
    torch_version: tuple[int, ...]
    unused_names: tuple[str, ...]
    """The parameters whose gradient is None in training mode, as under `torch.no_grad()`."""
    has_input_gradient: bool
    initial_range_projections: list[int | None]
    constants: list[float]
    """The numbers that a forward pass gives to PyTorch's operators."""


_descriptions: dict[object, Any] = {}
"""Also holds the pickled factories."""
_captures: dict[object, Any] = {}
"""Both expire with each API call, because no digest covers everything that a factory can read."""
_cache_lock = threading.Lock()


def create_module_source(
    layer_name: str, spec: TorchSpec, in_features: int, job_seed: int
) -> ModuleSource:
    if importlib.util.find_spec("torch") is None:
        raise ConfigError(f"{layer_name} is a PyTorch module; install duotrain[torch]")
    seed = derive_key(job_seed, "initial weights", layer_name)
    pickled_factory = _get_cached(
        _descriptions, spec.factory, lambda: _pickle_factory(layer_name, spec.factory)
    )
    return ModuleSource(
        layer_name, spec.factory, in_features, spec.out_features, seed, pickled_factory
    )


def list_module_sources(job: Job) -> list[ModuleSource]:
    layers, width = job.model.silo, job.data.input_width
    return [
        create_module_source(
            f"silo.{index}", spec, get_output_width(layers[:index], width), job.seed
        )
        for index, spec in enumerate(layers)
        if isinstance(spec, TorchSpec)
    ]


def _pickle_factory(layer_name: str, factory_name: str) -> bytes | None:
    """Pickle by value a factory of a script, a notebook or a module that was loaded from a path."""
    module_name = factory_name.partition(":")[0]
    if module_name not in sys.modules or _is_importable(module_name):
        return None
    import cloudpickle

    cloudpickle.register_pickle_by_value(module := sys.modules[module_name])
    try:
        return bytes(cloudpickle.dumps(pkgutil.resolve_name(factory_name)))
    except Exception as error:  # Pickling calls the user's code.
        raise ConfigError(
            f"{layer_name}: {factory_name} cannot be passed to another process ({error}); "
            "define it in a module on PYTHONPATH"
        ) from error
    finally:
        cloudpickle.unregister_pickle_by_value(module)


def _is_importable(module_name: str) -> bool:
    package_name = module_name.partition(".")[0]
    return package_name != "__main__" and any(
        finder.find_spec(package_name, None) for finder in sys.meta_path
    )


def _get_cached(cache: dict[object, Any], key: object, compute_result: Callable[[], object]) -> Any:
    """A refusal is cached too."""
    with _cache_lock:
        if key not in cache:
            try:
                cache[key] = compute_result()
            except ConfigError as error:
                if is_transient_error(error):
                    raise
                cache[key] = error
        result = cache[key]
    if isinstance(result, ConfigError):
        raise ConfigError(*result.args)
    return result


def expire_descriptions() -> None:
    """Call this where the code behind a factory's name may have changed."""
    with _cache_lock:
        _descriptions.clear()
        _captures.clear()


def describe_module(source: ModuleSource) -> ModuleDescription:
    """Raise ConfigError for a module that no release has accepted."""
    describe = partial(call_in_child, "duotrain.nn.pytorch.probes:describe_module", source)
    description: ModuleDescription = _get_cached(_descriptions, source, describe)
    return description


def capture_module(source: ModuleSource) -> bytes:
    """Return the argument of `GraphFunction`. Raise ConfigError unless it equals the module."""
    description = describe_module(source)
    if (version := description.torch_version) < MIN_TORCH_VERSION:
        raise source.create_refusal(
            "needs PyTorch {}.{} or newer, and {}.{} is installed; upgrade it with "
            "`pip install --upgrade torch`".format(*MIN_TORCH_VERSION, *version)
        )
    function_name = "duotrain.nn.pytorch.capture:capture_module"
    capture = partial(call_in_child, function_name, source, while_waiting=_import_pytorch)
    return bytes(_get_cached(_captures, source, capture))


def find_module_refusal(job: Job) -> str | None:
    """Return why `job` cannot train its modules. A run of an earlier release may still resume."""
    try:
        for source in list_module_sources(job) if job.get_rules().captures_modules else ():
            capture_module(source)
    except ConfigError as error:
        if error.is_transient:
            raise
        return str(error)
    return None


def serialize_cache(job: Job) -> bytes:
    """Return the argument of `load_cache`, which saves another process of this node the capture."""
    if not list_module_sources(job):
        return b""
    find_module_refusal(job)
    stop_fork_server()  # A node makes no further request, so this frees the memory at once.
    return pickle.dumps((_descriptions, _captures))


def load_cache(content: bytes) -> None:
    if content:
        descriptions, captures = pickle.loads(content)
        _descriptions.update(descriptions)
        _captures.update(captures)
        _import_pytorch()


def _import_pytorch() -> None:
    """Import it before the first step, which would otherwise stall for seconds."""
    importlib.import_module("duotrain.nn.pytorch.graph")
