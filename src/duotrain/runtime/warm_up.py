"""What a process that runs or deals for tasks does before its first attempt."""

import functools

import numpy as np

from duotrain.mpc.dealer import DealerEngine
from duotrain.mpc.engine import Shape
from duotrain.mpc.lazy_array import LazyArray
from duotrain.mpc.plain import run_immediately
from duotrain.mpc.tensors import Secret, Shared
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel


class _ZeroStream(Stream):
    """Only for a dry run, whose material goes to nobody."""

    def __init__(self) -> None:
        pass

    def draw_words(self, shape: int | Shape) -> Words:
        return np.zeros(shape, np.int64)


def compile_circuits(model: SplitModel) -> None:
    """Deal for the update of one parameter, which caches its compiled circuits.

    Otherwise a step would wait for up to 0.5 s whenever a task moves to another process.
    """
    if model.job.mode == "secure":
        run_immediately(_deal_update(model, DealerEngine([_ZeroStream()] * 2, 0)))


async def _load_zeros(shape: Shape) -> Secret:
    return Shared(LazyArray.from_zeros(shape))


async def _deal_update(model: SplitModel, dealer: DealerEngine) -> None:
    optimizer, clipper = model.server.optimizer, model.clipper
    load_word = functools.partial(_load_zeros, (1,))
    if model.shards:
        state = await _load_zeros((optimizer.slot_count, 1))
        load_factor = load_word if clipper else None
        update = await optimizer.start_update(dealer, state, await load_word(), 1, load_factor)
        await update.compute_state()
    if clipper is not None:
        await clipper.sum_squares(
            dealer, await load_word(), model.server.plan.gradient_fraction_bits
        )
        await clipper.compute_factor(dealer, await _load_zeros((clipper.summary_size,)))
