"""The range checks on the server weights: sums of squares by block, then one comparison."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from duotrain.mpc.engine import Engine, T
from duotrain.nn.layers import Linear, drop_bits
from duotrain.nn.server.blocks import Block, get_row_count
from duotrain.nn.server.scales import (
    WEIGHT_NORM_BITS,
    NormCheck,
    get_outgoing_limit,
    plan_exact_norm_checks,
    plan_norm_check,
)
from duotrain.ring.types import Words


class _Norms(NamedTuple):
    """A check on each column (axis 0) or row (axis 1) of a layer, and its first index."""

    layer: Linear
    axis: int
    check: NormCheck
    start: int


class WeightChecks:
    """The checks on each unit's weights bound every weight, so that on each row needs no rounding.

    All squared norms form one vector of `size` words, to which each block adds terms.
    """

    def __init__(self, linears: Sequence[Linear], weight_bound: float) -> None:
        self.size = 0
        self._norms: list[_Norms] = []
        self._layer_sizes: list[int] = []
        limits: list[int] = []
        for layer in linears:
            limit, row_count, unit_count = (
                2**WEIGHT_NORM_BITS,
                layer.in_features + 1,
                layer.out_features,
            )
            incoming = plan_exact_norm_checks(limit, weight_bound * math.sqrt(row_count), row_count)
            outgoing = plan_norm_check(
                get_outgoing_limit(layer), limit * math.sqrt(unit_count), unit_count
            )
            for axis, check in [*((0, check) for check in incoming), (1, outgoing)]:
                self._norms.append(_Norms(layer, axis, check, len(limits)))
                limits += [check.limit] * (get_row_count(layer) if axis else unit_count)
            self._layer_sizes.append(len(limits) - self.size)
            self.size = len(limits)
        self._limits = np.array(limits, np.int64)

    async def sum_squares(
        self, engine: Engine[T], blocks: Sequence[Block], weights: T
    ) -> tuple[T, Words]:
        """Return the terms of the blocks' masked weights, and the index of each in the vector."""
        branches, indexes, offset = [], [], 0
        for block in blocks:
            matrix = weights[offset : offset + block.size].reshape(block.shape)
            offset += block.size
            for layer, axis, check, start in self._norms:
                if layer is block.layer:
                    span = block.rows if axis else block.columns
                    indexes.append(np.arange(start + span.start, start + span.stop))
                    branches.append(sum_row_squares(engine, matrix if axis else matrix.T, check))
        return engine.concatenate(await engine.gather(*branches)), np.concatenate(indexes)

    async def count_excesses(self, engine: Engine[T], squares: T) -> T:
        """Return each layer's count of norms above their limits."""
        excesses = engine.add_constant(squares, -self._limits)
        return await count_positive(engine, excesses, self._layer_sizes)


async def sum_row_squares(engine: Engine[T], matrix: T, check: NormCheck) -> T:
    return engine.sum_squares(await engine.mask(await drop_bits(engine, matrix, check.shift)), 1)


async def count_positive(engine: Engine[T], values: T, group_sizes: Sequence[int]) -> T:
    """Count the positive elements of each consecutive group, with one comparison for all."""
    bits = await engine.is_positive(values, 63)
    counts, start = [], 0
    for size in group_sizes:
        counts.append(bits[start : start + size].reshape((1, -1)).sum(1))
        start += size
    return engine.concatenate(counts)
