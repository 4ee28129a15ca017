"""Identifies the code behind a job's `torch` factories by what it computes.

The job hash covers only a factory's name. A hash of its source would miss the code that it imports
and would change with a comment. See journal/torch-modules.md.
"""

import hashlib
import os
import sys
from collections.abc import Mapping

import msgspec
import numpy as np

from duotrain.config.job import Job, TorchSpec
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.pytorch.inspection import describe_module, list_module_sources
from duotrain.nn.pytorch.layer import add_module_parameters, load_graph
from duotrain.nn.pytorch.projections import (
    compute_projections,
    compute_range_projections,
    compute_sentinel_projections,
)
from duotrain.ring.types import Floats


def get_module_environment(job: Job) -> dict[str, str]:
    """Return the variables with which another process imports the factories that this one does."""
    paths = map(os.path.abspath, sys.path)
    return {"PYTHONPATH": os.pathsep.join(paths)} if list_factories(job) else {}


def list_factories(job: Job) -> list[str]:
    """Return the distinct factories that the job's layers name, without importing them."""
    return sorted({spec.factory for spec in job.model.silo if isinstance(spec, TorchSpec)})


def matches_module_fingerprint(job: Job, tensors: Mapping[str, Floats], expected: str) -> bool:
    """Accept the gradients of model format 2 too. The outputs must always be the stored ones."""
    return compute_module_fingerprint(job, tensors) == expected or (
        not job.get_rules().captures_modules
        and compute_module_fingerprint(job, tensors, is_format_2=True) == expected
    )


def compute_module_fingerprint(
    job: Job, tensors: Mapping[str, Floats] | None = None, *, is_format_2: bool = False
) -> str:
    """Return a hash of each module's outputs and gradients on fixed inputs; "" without a module.

    The weights are `tensors`, or by default the initial weights. This calls the factories.
    """
    layers, has_range = [], job.get_rules().fingerprints_input_range
    for source in list_module_sources(job):
        add_module_parameters(layout := ParameterLayout(), source)
        shapes = {parameter.name: parameter.shape for parameter in layout.parameters}
        has_tensors = tensors is not None and all(
            item.name in tensors and np.atleast_1d(tensors[item.name]).shape == item.stored_shape
            for item in layout.parameters
        )
        weights = (
            layout.from_tensors(tensors)
            if tensors is not None and has_tensors
            else layout.create_initial_weights(job.seed)
        )
        if tensors is None and not is_format_2:
            description = describe_module(source)
            projections = list(description.initial_projections)
            if has_range:
                projections += description.initial_range_projections
        elif job.get_rules().captures_modules and not is_format_2:
            arguments = load_graph(source), weights, source.in_features
            projections = compute_projections(*arguments)
            if has_range:
                projections += compute_range_projections(*arguments)
                constants = describe_module(source).constants
                projections += compute_sentinel_projections(*arguments, constants)
        else:
            from duotrain.compatibility.eager_modules import compute_stored_projections

            projections = compute_stored_projections(source, weights, is_format_2)
        layers.append([source.layer_name, shapes, projections])
    return hashlib.sha256(msgspec.json.encode(layers)).hexdigest() if layers else ""


def find_tied_tensors(job: Job) -> dict[str, str]:
    """Map each further name of a shared parameter to its first name. This calls the factories."""
    descriptions = map(describe_module, list_module_sources(job))
    return {alias: name for each in descriptions for alias, name in each.tied_names.items()}
