"""The programs on parameters and batch sums, and their division into tasks.

Each takes one matrix and returns one. A contributing silo deals for each task. It needs no input
for that, so all of this material can be sent before the step starts.
"""

from typing import NamedTuple

import numpy as np

from duotrain.mpc.engine import Engine, T
from duotrain.training.model import SplitModel
from duotrain.training.topology import split_evenly

TASK_COLUMN_COUNT = 12_000
MAX_TASKS_PER_PROGRAM = 16


class ParameterTask(NamedTuple):
    program_name: str
    row_count: int
    columns: slice

    @property
    def shape(self) -> tuple[int, int]:
        return self.row_count, self.columns.stop - self.columns.start


def list_parameter_tasks(model: SplitModel, kind: str) -> list[ParameterTask]:
    tasks: list[ParameterTask] = []

    def add_program(name: str, row_count: int, column_count: int, is_divisible: bool) -> None:
        limit = MAX_TASKS_PER_PROGRAM if is_divisible else 1
        count = min(limit, -(-column_count // TASK_COLUMN_COUNT))
        for columns in split_evenly(column_count, count):
            tasks.append(ParameterTask(name, row_count, columns))

    slot_count, parameter_count = model.server_state_shape
    if kind == "step":
        add_program("update", slot_count + 1 + (model.clipper is not None), parameter_count, True)
    if kind == "step" and model.clipper is not None:
        add_program("square_server_gradient", 1, parameter_count, True)
        add_program("square_silo_gradient", 1, model.silo.layout.size, True)
        add_program("compute_clip_factor", model.clipper.summary_size, 1, False)
    if kind in ("step", "validation"):
        guard_count = len(model.server.weight_guards + model.get_row_guards(kind))
        add_program("measure_weights", 1, parameter_count, False)
        add_program("compare_guards", 1, guard_count, False)
    return tasks


async def run_parameter_program(
    engine: Engine[T], model: SplitModel, kind: str, step: int, name: str, operands: T
) -> T:
    server, clipper = model.server, model.clipper
    if name == "update":
        slot_count = server.optimizer.slot_count
        factor = None if clipper is None else operands[slot_count + 1, :1]
        state, gradient = operands[:slot_count], operands[slot_count]
        result = await server.optimizer.update(engine, state, gradient, step, factor)
    elif name == "measure_weights":
        result = (await server.measure_weights(engine, operands[0])).reshape((1, -1))
    elif name == "compare_guards":
        guards = server.weight_guards + model.get_row_guards(kind)
        limits = np.array([guard.limit for guard in guards], np.int64)
        result = await engine.is_positive(engine.add_constant(operands, -limits), 63)
    elif clipper is None:
        raise ValueError(f"the program {name} needs max_grad_norm")
    elif name == "compute_clip_factor":
        result = (await clipper.compute_factor(engine, operands[:, 0])).reshape((1, 1))
    else:
        part = server.plan if name == "square_server_gradient" else model.silo
        squares = await clipper.sum_squares(engine, operands[0], part.gradient_fraction_bits)
        result = squares.reshape((-1, 1))
    return await engine.absorb_offset(result)
