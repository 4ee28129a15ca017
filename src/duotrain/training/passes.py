"""The functions that each kind of attempt runs on a chunk of rows."""

import functools
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from duotrain.mpc.engine import Engine, Owner
from duotrain.ring.types import Words
from duotrain.training.fused_step import own_fused_rows, train_fused_rows
from duotrain.training.model import SplitModel
from duotrain.training.private_step import own_private_rows, train_private_rows
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.step import RowPort, own_training_rows, train_rows
from duotrain.training.validation import (
    own_private_validation_rows,
    own_validation_rows,
    validate_private_rows,
    validate_rows,
)

ROW_KINDS = ("step", "validation")


class RowPass(NamedTuple):
    """The owner yields input_count times. The first reveal_count inputs are each answered.

    The dealer's offsets of the terms depend only on the first offset_input_count inputs.
    """

    own_rows: Callable[[SplitModel, Words, Chunk, int, Words], Owner]
    run_rows: Callable[[Engine[Any], SplitModel, RowPort[Any], int], Coroutine[Any, Any, None]]
    input_count: int
    reveal_count: int
    offset_input_count: int = 1


def get_row_pass(model: SplitModel, kind: str, key_arrays: list[Words] | None = None) -> RowPass:
    """In a validation with sub-bins, the owner appends its rows' keys to key_arrays."""
    if kind == "validation" and model.hides_logits:
        return RowPass(own_private_validation_rows, validate_private_rows, 1, 1)
    if kind == "validation":
        return RowPass(functools.partial(own_validation_rows, key_arrays), validate_rows, 1, 1)
    if (loss := model.shared_loss) is not None:
        own_rows = functools.partial(own_private_rows, loss)
        return RowPass(own_rows, functools.partial(train_private_rows, loss), 1, 1)
    if model.fused is not None:
        return RowPass(own_fused_rows, functools.partial(train_fused_rows, model.fused), 2, 1)
    return RowPass(own_training_rows, train_rows, 2, 1 + model.server.needs_cut_gradient, 2)
