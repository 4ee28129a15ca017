"""The programs on parameters and batch sums, and their division into tasks.

Each takes one matrix and returns one. A participating silo deals for each task. It needs no input
for that, so all of this material can be sent before the step starts.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from duotrain.config.job import SgdSpec
from duotrain.mpc.engine import Engine, T
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel
from duotrain.training.setup_sums import MAX_DIGIT_COUNT, count_summed_integers, propagate_carries
from duotrain.training.topology import split_evenly

# A task has a fixed cost of milliseconds, so a worker gets one per program unless that is too big.
MIN_TASK_COLUMN_COUNT = 12_000
MIN_ADAM_TASK_COLUMN_COUNT = 4_200  # Adam costs 7 times as much per parameter as SGD.
MAX_TASK_COLUMN_COUNT = 2**16


class ParameterTask(NamedTuple):
    """The task takes these columns of the program's operands.

    It is the source of the results for the first result_count of them. Another task has the rest.
    """

    program_name: str
    row_count: int
    columns: Words
    result_count: int

    @property
    def result_columns(self) -> Words:
        return self.columns[: self.result_count]

    @property
    def shape(self) -> tuple[int, int]:
        return self.row_count, len(self.columns)


@functools.lru_cache(maxsize=16)
def list_parameter_tasks(model: SplitModel, kind: str) -> list[ParameterTask]:
    tasks: list[ParameterTask] = []
    slot_count, parameter_count = model.server_state_shape

    def add_whole_program(name: str, row_count: int, column_count: int) -> None:
        if column_count:
            tasks.append(ParameterTask(name, row_count, np.arange(column_count), column_count))

    def add_divided_program(name: str, row_count: int, size: int, is_server_part: bool) -> None:
        is_adam = name == "update" and not isinstance(model.job.training.optimizer, SgdSpec)
        column_count = MIN_ADAM_TASK_COLUMN_COUNT if is_adam else MIN_TASK_COLUMN_COUNT
        count = min(model.worker_count, -(-size // column_count))
        count = max(count, -(-size // MAX_TASK_COLUMN_COUNT))
        repeated_count = 0
        if is_server_part and model.fused is not None:
            repeated_count = 1  # Every selection ends with the output bias.
            unit_count = model.fused.hidden.out_features
            spans = split_evenly(unit_count, min(count, unit_count))
            selections = [model.fused.get_parameter_indexes(units) for units in spans]
        else:
            selections = [np.arange(span.start, span.stop) for span in split_evenly(size, count)]
        for index, columns in enumerate(selections):
            result_count = len(columns) - (repeated_count if index else 0)
            tasks.append(ParameterTask(name, row_count, columns, result_count))

    if kind == "setup":
        add_whole_program("propagate_carries", MAX_DIGIT_COUNT, count_summed_integers(model.job))
    if kind in ("step", "validation", "export"):
        row_count = slot_count + 1 + (model.clipper is not None)
        add_divided_program("update", row_count, parameter_count, True)
    if kind == "step" and model.clipper is not None:
        add_divided_program("square_server_gradient", 1, parameter_count, False)
        add_divided_program("square_silo_gradient", 1, model.silo.layout.size, False)
        add_whole_program("compute_clip_factor", model.clipper.summary_size, 1)
        if model.fused is not None:
            add_divided_program("expand_gradient", 2, parameter_count, True)
    if kind in ("step", "validation"):
        add_whole_program("measure_weights", 1, parameter_count)
        if model.get_sum_guards(kind):
            add_divided_program("measure_gradient_sum", 1, parameter_count, False)
        add_whole_program("compare_guards", 1, len(model.get_guards(kind)))
    return tasks


async def run_parameter_program(
    engine: Engine[T], model: SplitModel, kind: str, step: int, name: str, operands: T
) -> T:
    """step is that of the attempt's record."""
    server, clipper = model.server, model.clipper
    if name == "update":
        result = await _update_state(engine, model, step - (kind == "step"), operands)
    elif name == "propagate_carries":
        result = await propagate_carries(engine, operands)
    elif name == "measure_weights":
        result = (await server.measure_weights(engine, operands[0])).reshape((1, -1))
    elif name == "measure_gradient_sum":
        result = (await server.measure_gradient_sum(engine, operands)).reshape((1, 1))
    elif name == "compare_guards":
        limits = np.array([guard.limit for guard in model.get_guards(kind)])
        excesses = engine.add_constant(operands, -limits)
        result = await engine.is_positive(excesses, model.get_ring(kind).bit_count - 1)
    elif name == "expand_gradient" and model.fused is not None:
        gradient = await model.fused.expand_terms(engine, operands[0], operands[1])
        result = gradient.reshape((1, -1))
    elif clipper is None:
        raise ValueError(f"the program {name} needs max_grad_norm")
    elif name == "compute_clip_factor":
        result = (await clipper.compute_factor(engine, operands[:, 0])).reshape((1, 1))
    else:
        part = server.plan if name == "square_server_gradient" else model.silo
        squares = await clipper.sum_squares(engine, operands[0], part.gradient_fraction_bits)
        result = squares.reshape((-1, 1))
    return await engine.absorb_offset(result)


async def _update_state(engine: Engine[T], model: SplitModel, step: int, operands: T) -> T:
    """Apply the gradient of step, if it is not 0. Fused layers add a row of folded weights."""
    optimizer, fused = model.server.optimizer, model.fused
    state: T = operands[: optimizer.slot_count]
    if step:
        gradient = operands[optimizer.slot_count]
        if fused is not None:
            gradient = await fused.expand_terms(engine, state[0], gradient)
        factor = None if model.clipper is None else operands[-1, :1]
        state = await optimizer.update(engine, state, gradient, step, factor)
    if fused is None:
        return state
    folded_weights = await engine.absorb_offset(await fused.fold_weights(engine, state[0]))
    return engine.concatenate([state, folded_weights.reshape((1, -1))])


def find_tasks(model: SplitModel, kind: str, program_name: str) -> dict[int, ParameterTask]:
    """Return one program's tasks by their indexes."""
    tasks = enumerate(list_parameter_tasks(model, kind))
    return {index: task for index, task in tasks if task.program_name == program_name}


def split_update(model: SplitModel, updated: Words) -> tuple[Words, Words]:
    """Split the result of "update" into the state and the rows of weights for the row tasks."""
    slot_count = model.server.optimizer.slot_count
    return updated[:slot_count], np.vstack([updated[:1], updated[slot_count:]])


def join_outputs(tasks: Sequence[ParameterTask], outputs: Sequence[Words], size: int) -> Words:
    """Put elementwise results back into their operands' columns, and join others side by side."""
    if tasks[0].program_name not in ("update", "expand_gradient"):
        return np.hstack(outputs)
    joined = np.empty((len(outputs[0]), size), np.int64)
    for task, output in zip(tasks, outputs, strict=True):
        put_columns(joined, task.result_columns, output[:, : task.result_count])
    return joined


def put_columns(matrix: Words, columns: Words, values: Words) -> None:
    """Equals matrix[:, columns] = values, which NumPy takes six times as long for."""
    for row, row_values in zip(matrix, values, strict=True):
        row[columns] = row_values
