"""Carries a model's tensors over to a job whose listed columns have gained values.

The earlier model treated an added value as unlisted. So the value starts with a copy of that
category's weights, and no row's score changes.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import asdict

from duotrain.config.job import CategoricalSpec, DropoutSpec, GeluSpec, Job, LinearSpec, ReluSpec
from duotrain.errors import ConfigError
from duotrain.nn.inputs import InputEncoder, get_embedding_name
from duotrain.nn.parameters import ParameterLayout
from duotrain.ring.types import Floats, Words


def extend_tensors(earlier: Job, job: Job, tensors: Mapping[str, Floats]) -> dict[str, Floats]:
    """Add the categories of `job` to tensors that have its names and the shapes of `earlier`."""
    extended = dict(tensors)
    encoder = InputEncoder(earlier.data, ParameterLayout())
    input_indexes = list(range(encoder.width))
    for name, positions, table in reversed(encoder.columns):
        sources = _match_categories(
            name, earlier.data.categorical[name], job.data.categorical[name]
        )
        if sources is None:
            continue
        if table is None:
            input_indexes[positions] = [positions.start + index for index in sources]
        else:
            extended[get_embedding_name(name)] = tensors[get_embedding_name(name)][sources]
    if input_indexes != list(range(encoder.width)):
        name = _find_input_weight_name(job)
        extended[name] = tensors[name][:, input_indexes]
    return extended


def list_source_indexes(
    earlier: Job, job: Job, tensors: Mapping[str, Floats], layout: ParameterLayout
) -> Words:
    """For each element of `layout`, return its index in the same part's vector in `earlier`."""
    earlier_layout = ParameterLayout()
    for item in layout.parameters:
        shape = tensors[item.name].shape
        earlier_layout.add_parameter(item.name, shape, item.initializer, item.is_transposed)
    indexes = earlier_layout.to_tensors(np.arange(earlier_layout.size, dtype=np.float64))
    return layout.from_tensors(extend_tensors(earlier, job, {**tensors, **indexes})).astype(
        np.int64
    )


def _match_categories(
    name: str, earlier: CategoricalSpec, spec: CategoricalSpec
) -> list[int] | None:
    """Return each category's earlier index, or None if the column is unchanged."""
    if spec == earlier:
        return None
    prefix = f"model.warm_start: the file was trained with a different data.categorical.{name}"
    if not (spec.values and earlier.values) or _get_other_keys(earlier) != _get_other_keys(spec):
        raise ConfigError(f"{prefix}; declare it as before, since only values may be added")
    indexes = {str(value): index for index, value in enumerate(earlier.values)}
    unlisted_index = len(earlier.values)
    sources = [indexes.pop(str(value), unlisted_index) for value in spec.values]
    if indexes:
        raise ConfigError(f"{prefix}; keep {next(iter(indexes))!r} among its values")
    return [*sources, unlisted_index]


def _get_other_keys(spec: CategoricalSpec) -> dict[str, object]:
    return asdict(spec) | {"values": None}


def _find_input_weight_name(job: Job) -> str:
    name, layer = next(
        (f"{part}.{index}", layer)
        for part, layers in (("silo", job.model.silo), ("server", job.model.server))
        for index, layer in enumerate(layers)
        if not isinstance(layer, DropoutSpec | GeluSpec | ReluSpec)
    )
    if not isinstance(layer, LinearSpec):
        raise ConfigError(
            f"model.warm_start: the inputs of the {layer.__struct_config__.tag} layer {name} "
            "cannot change; declare the values of each one-hot column as before"
        )
    return f"{name}.weight"
