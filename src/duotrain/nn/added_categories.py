"""Carries a model's tensors over to a job whose listed columns have gained values.

An added value starts with a copy of the category that the earlier model gave it, which is usually
the unlisted one. So no row's score changes.
"""

from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import asdict, replace

from duotrain.config.category_values import DIGIT_BY_BOOLEAN_CATEGORY, CategoryError
from duotrain.config.job import CategoricalSpec, DropoutSpec, GeluSpec, Job, LinearSpec, ReluSpec
from duotrain.data.categories import CategoryEncoder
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
        sources = _match_categories(name, earlier, job)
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


def find_category_refusal(earlier: Job, job: Job) -> str | None:
    """Return a refusal if the added values also move other cells to a category of other weights.

    A list decides whether "t" is its "1", and whether a backslash begins an escape.
    """
    for name, spec in earlier.data.categorical.items():
        if (sources := _match_categories(name, earlier, job)) is None:
            continue
        encode_old, encode_new = (_create_encoder(name, each) for each in (earlier, job))
        for text in *DIGIT_BY_BOOLEAN_CATEGORY, *(rf"{value}\n" for value in spec.values or ()):
            old_index, new_index = encode_old(text), encode_new(text)
            if old_index is not None and new_index is not None and sources[new_index] != old_index:
                return (
                    f"model.warm_start: with the added values of data.categorical.{name}, a cell "
                    f'{text!r} would get another score; set type = "integer" if every cell is '
                    "a number, or keep the earlier values"
                )
    return None


def _create_encoder(name: str, job: Job) -> Callable[[str], int | None]:
    """The function returns None for a text that the column refuses."""
    spec, rules = job.data.categorical[name], job.get_rules()
    if rules.folds_categories:
        encode_cells = CategoryEncoder(spec).encode_cells
    else:  # It imports PyArrow, which would double a small silo's memory.
        from duotrain.compatibility.categories import LegacyEncoder

        encode_cells = LegacyEncoder(spec, rules).encode_cells

    def encode_text(text: str) -> int | None:
        try:
            return encode_cells([text])[0]
        except CategoryError:
            return None

    return encode_text


def _match_categories(name: str, earlier_job: Job, job: Job) -> list[int] | None:
    """Return each category's earlier index, or None if the column is unchanged."""
    earlier, spec = earlier_job.data.categorical[name], job.data.categorical[name]
    if spec == earlier:
        return None
    prefix = f"model.warm_start: the file was trained with a different data.categorical.{name}"
    if spec.type == "integer" and not earlier.type:  # This type only refuses further cells.
        spec = replace(spec, type=earlier.type)
    if not (spec.values and earlier.values) or _get_other_keys(earlier) != _get_other_keys(spec):
        raise ConfigError(f"{prefix}; declare it as before, since only values may be added")
    indexes = {str(value): index for index, value in enumerate(earlier.values)}
    unlisted_index = len(earlier.values)
    encode_text, sources = _create_encoder(name, earlier_job), []
    for text in map(str, spec.values):
        index = encode_text(text) if job.get_rules().matches_added_values else None
        sources.append(indexes.pop(text, unlisted_index if index is None else index))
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
