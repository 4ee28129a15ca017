"""The functions that each kind of attempt runs at the coordinators, the workers and the silos."""

import functools
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from duotrain.mpc.engine import Engine, Owner
from duotrain.ring.types import Words
from duotrain.training.aggregation import Aggregator, update_server_state
from duotrain.training.fused_step import own_fused_rows, train_fused_rows
from duotrain.training.model import SplitModel, Sum
from duotrain.training.setup_sums import normalize_moments
from duotrain.training.silo_data import Chunk
from duotrain.training.step import own_training_rows, run_step, train_rows
from duotrain.training.validation import own_validation_rows, run_validation, validate_rows

ROW_KINDS = ("step", "validation")


class RowPass(NamedTuple):
    """The owner yields input_count times. The first reveal_count inputs are each answered."""

    own_rows: Callable[[SplitModel, Words, Chunk, int, Callable[[Words], None]], Owner]
    run_rows: Callable[[Engine[Any], SplitModel, Any, int], Coroutine[Any, Any, list[Any]]]
    input_count: int
    reveal_count: int


def get_row_pass(model: SplitModel, kind: str) -> RowPass:
    if kind == "validation":
        return RowPass(own_validation_rows, validate_rows, 1, 1)
    if model.fused is not None:
        return RowPass(own_fused_rows, functools.partial(train_fused_rows, model.fused), 2, 1)
    return RowPass(own_training_rows, train_rows, 2, 1 + model.server.needs_cut_gradient)


async def run_setup(aggregator: Aggregator, model: SplitModel) -> None:
    await aggregator.store("state", await aggregator.get_sum(Sum.SERVER))
    summed_moments = await aggregator.get_sum(Sum.SILO)
    await aggregator.store("released", await normalize_moments(aggregator, summed_moments))


async def run_checkpoint(aggregator: Aggregator, model: SplitModel) -> None:
    await aggregator.store("released", await aggregator.get_sum(Sum.SILO))


async def run_export(aggregator: Aggregator, model: SplitModel) -> None:
    state = await update_server_state(aggregator, model)
    await aggregator.store("released", model.server.get_exported_rows(state))


COORDINATOR_PASSES = {
    "setup": run_setup,
    "step": run_step,
    "checkpoint": run_checkpoint,
    "validation": run_validation,
    "export": run_export,
}
