"""Finds the untrained columns of a model from a run of setup version 1 or 2, which stored none.

The weights of such a column never received a gradient, so they are still the job's initial
weights, times one factor if the optimizer has weight decay.
"""

import logging
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import DropoutSpec, Job, LinearSpec, ReluSpec
from duotrain.data.input_summary import get_null_values
from duotrain.nn.float_model import FloatModel, iterate_layers
from duotrain.nn.inputs import InputEncoder, get_embedding_name
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.server.scales import get_weight_fraction_bits
from duotrain.ring.types import Floats

_EXACT_TOLERANCE = 1e-9
# Fewer trained weights could be proportional or close to their initial values by chance.
_MIN_PROPORTIONAL_COUNT = 4
# Some other weight must have moved by this many tolerances, or the run was too short to tell.
_MIN_TRAINED_RATIO = 100


def warn_about_undetected_columns(job: Job) -> None:
    """The file does not show a warm start, after which `find_unchanged_columns` can miss any."""
    if job.data.categorical or not job.data.standardize:
        logging.getLogger(__name__).warning(
            "this model's run began with release 0.1.0, which did not record columns without "
            "training values; if a categorical or unstandardized column had none, its values can "
            "move the scores, so set them to null or train a new model without a warm start"
        )


def find_unchanged_columns(job: Job, tensors: Mapping[str, Floats]) -> tuple[str, ...]:
    """Return the categorical and unstandardized columns that have their initial weights."""
    layout = FloatModel(job).layout
    initial = layout.to_tensors(layout.create_initial_weights(job.seed))
    input_name = _find_input_matrix(job)

    def are_rows_unchanged(name: str, rows: NDArray[np.intp], null: int | None) -> bool:
        """A row holds the weights of one input. `null` is the row of a null cell, if it has one."""
        weights, start = (
            each[name].T if name == input_name else each[name] for each in (tensors, initial)
        )
        tolerance = _get_tolerance(job, name)
        row_tolerance = (
            _EXACT_TOLERANCE if weights[rows].size < _MIN_PROPORTIONAL_COUNT else tolerance
        )
        others = slice(None) if null is None else null
        return (
            _measure_change(weights[rows], start[rows]) <= row_tolerance
            and _measure_change(weights[others], start[others]) > _MIN_TRAINED_RATIO * tolerance
        )

    column_names = [
        column_name
        for index, column_name in enumerate(() if job.data.standardize else job.data.numeric)
        if input_name and are_rows_unchanged(input_name, np.array([index]), None)
    ]
    null_values = get_null_values(job)
    for column in InputEncoder(job.data, ParameterLayout()).columns:
        null_index = null_values[column.name]
        rows = np.delete(np.arange(job.data.categorical[column.name].category_count), null_index)
        name = get_embedding_name(column.name) if column.table else input_name
        offset = 0 if column.table else column.positions.start
        if name and are_rows_unchanged(name, rows + offset, null_index + offset):
            column_names.append(column.name)
    return tuple(column_names)


def _find_input_matrix(job: Job) -> str | None:
    """Return the name of the first linear weights, if an input of 0 reaches them as 0."""
    for name, spec, _ in iterate_layers(job):
        if not isinstance(spec, ReluSpec | DropoutSpec):
            return f"{name}.weight" if isinstance(spec, LinearSpec) else None
    return None


def _get_tolerance(job: Job, tensor_name: str) -> float:
    """The servers compute the decay from a rounded copy of the weights."""
    if tensor_name.startswith("server.") and job.training.optimizer.weight_decay:
        return 2.0 ** -get_weight_fraction_bits(job)
    return _EXACT_TOLERANCE


def _measure_change(weights: Floats, initial: Floats) -> float:
    """Return the largest change of a weight that a common decay factor does not explain."""
    if weights.size >= _MIN_PROPORTIONAL_COUNT:
        initial = initial * ((weights * initial).sum() / (initial * initial).sum())
    return float(np.abs(weights - initial).max())
