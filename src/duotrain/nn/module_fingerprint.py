"""Identifies the code behind a job's `torch` factories by what it computes.

The job hash covers only a factory's name. A hash of its source would miss the code that it imports
and would change with a comment. See journal/torch-modules.md.
"""

import hashlib
from collections.abc import Iterator, Mapping

import msgspec
import numpy as np

from duotrain.config.job import Job, TorchSpec
from duotrain.nn.float_model import iterate_layers
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.torch_model import TorchModule
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats

_ROW_COUNT = 8
_INPUT_BOUNDS = (2.0, 32.0)
# Without this noise, a branch whose last weights start at zero would have no effect.
_WEIGHT_NOISE_BOUND = 0.125
# Far above float64's differences between platforms, and as fine as the activations.
_FRACTION_BITS = 16


def list_factories(job: Job) -> list[str]:
    """Return the distinct factories that the job's layers name, without importing them."""
    return sorted({spec.factory for spec in job.model.silo if isinstance(spec, TorchSpec)})


def compute_module_fingerprint(job: Job, tensors: Mapping[str, Floats] | None = None) -> str:
    """Return a hash of each module's outputs and gradients on fixed inputs; "" without a module.

    The weights are `tensors`, or by default the initial weights. This calls the factories.
    """
    layers = []
    for name, spec, width in iterate_layers(job):
        if isinstance(spec, TorchSpec):
            layout = ParameterLayout()
            module = TorchModule(name, spec, width, job.seed, layout)
            shapes = {parameter.name: parameter.shape for parameter in layout.parameters}
            has_tensors = tensors is not None and all(
                item.name in tensors
                and np.atleast_1d(tensors[item.name]).shape == item.stored_shape
                for item in layout.parameters
            )
            weights = (
                layout.from_tensors(tensors)
                if tensors is not None and has_tensors
                else layout.create_initial_weights(job.seed)
            )
            layers.append([name, shapes, list(_probe_module(module, weights, width))])
    return hashlib.sha256(msgspec.json.encode(layers)).hexdigest() if layers else ""


def _probe_module(module: TorchModule, weights: Floats, width: int) -> Iterator[float | None]:
    """Yield a rounded random projection of each result, or None for an input that is refused."""
    weights = weights + _WEIGHT_NOISE_BOUND * _draw_values("weights", 1, weights.size)[0]
    for bound in _INPUT_BOUNDS:
        inputs = bound * _draw_values("inputs", _ROW_COUNT, width)
        try:
            outputs, backward = module.forward(weights, inputs, is_training=True)
            gradients = backward(_draw_values("gradient", *outputs.shape))
            scores, _ = module.forward(weights, inputs, is_training=False)
        except Exception:  # The user's module may accept only a narrower range.
            yield None
            continue
        for result in (outputs, scores, *gradients):
            values = np.arcsinh(np.nan_to_num(result.ravel()))
            projection = np.sum(values * _draw_values("projection", 1, values.size)[0])
            yield round(float(projection) * 2**_FRACTION_BITS)


def _draw_values(label: str, row_count: int, width: int) -> Floats:
    """Return fixed uniform values in [-1, 1)."""
    key = derive_key(0, "module fingerprint", label)
    values = draw_row_uniforms(key, np.arange(row_count * width), 1)
    return 2 * values.reshape(row_count, width) - 1
