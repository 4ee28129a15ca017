"""The engine on plaintext integers: silo layers and the central reference run."""

import contextlib
import functools
from collections.abc import Coroutine, Sequence
from typing import Any, Self, TypeVar

import numpy as np

from duotrain.mpc.engine import (
    KNOT_COUNT,
    KNOT_SHIFT,
    MANTISSA_BITS,
    POSITION_SHIFT,
    VIEW_SHIFT,
    Branch,
    Interpolation,
    MantissaTable,
    Owner,
    Rounding,
    Shape,
)
from duotrain.ring import kernels
from duotrain.ring.types import Words
from duotrain.ring.wire import Ring

Result = TypeVar("Result")


def run_immediately(program: Coroutine[Any, Any, Result]) -> Result:
    """Run a program that never suspends, as on the plain and dealer engines."""
    try:
        program.send(None)
    except StopIteration as stop:
        result: Result = stop.value
        return result
    program.close()
    raise RuntimeError("the program suspended, so it needs an event loop")


class PlainEngine:
    """Defines the result of every operation. See `Engine` for the contracts."""

    def __init__(self, owner: Owner | None = None) -> None:
        self._owner = owner
        self._inputs = () if owner is None else next(owner)

    def select_ring(self, bit_count: int) -> Self:
        return self

    def add_constant(self, value: Words, constant: int | Words) -> Words:
        return value + constant

    def concatenate(self, values: Sequence[Words], axis: int = 0) -> Words:
        return np.concatenate(values, axis)

    async def mask(self, value: Words) -> Words:
        return value

    async def mask_low_bits(self, value: Words, bit_count: int) -> Words:
        return value

    async def mask_high_bits(self, value: Words, low: Words, bit_count: int) -> Words:
        return value

    async def mask_for_owner(self, value: Words) -> Words:
        return value

    async def extend(self, value: Words, bit_count: int) -> Words:
        return Ring(bit_count).extend_sign(value.copy())

    async def multiply_extended(self, value: Words, bit_count: int, factors: Words) -> Words:
        return await self.extend(value, bit_count) * factors

    def matmul(self, left: Words, right: Words) -> Words:
        return kernels.matmul(left, right)

    def multiply(self, left: Words, right: Words) -> Words:
        return left * right

    def sum_squares(self, value: Words, axis: int) -> Words:
        return sum_products(value, value, axis)

    async def truncate(self, value: Words, shift: int, has_slack: bool = False) -> Words:
        return kernels.round_shift(value, shift)

    async def is_positive(self, value: Words, bit_count: int) -> Words:
        return (value > 0).astype(np.int64)

    async def select(self, bits: Words, value: Words) -> Words:
        return bits * value

    async def sum_selected(self, bits: Words, value: Words) -> Words:
        return sum_products(bits, value, 1)

    async def truncate_by_tables(self, value: Words, shift: int) -> Words:
        return await self.truncate(value, shift)

    async def interpolate(self, value: Words, function: Interpolation[Words]) -> Words:
        knots, scales, bounds, factors = function
        fraction_bits = KNOT_SHIFT - POSITION_SHIFT
        positions = np.minimum(np.maximum(value, -bounds), bounds) * scales >> POSITION_SHIFT
        indexes, distances = np.divmod(positions, 2**fraction_bits)
        left, right = knots[indexes + KNOT_COUNT // 2], knots[indexes + (KNOT_COUNT // 2 + 1)]
        inside = (left << fraction_bits) + (right - left) * distances
        ends = np.where(positions < 0, knots[0], knots[-1]) << fraction_bits
        return self.multiply(factors, np.where(np.abs(value) > bounds, ends, inside))

    async def truncate_with_sign(
        self, value: Words, shift: int, bit_count: int
    ) -> tuple[Words, Words]:
        rounded = await self.truncate(value, shift)
        return rounded, await self.is_positive(rounded, bit_count)

    async def truncate_selected(self, bits: Words, value: Words, shift: int) -> Words:
        return await self.truncate(await self.select(bits, value), shift)

    async def truncate_each(
        self, value: Words, roundings: Sequence[Rounding], parities: Sequence[Words] = ()
    ) -> list[Words]:
        return [(value + offset) >> shift for shift, offset in roundings]

    async def square_truncations(self, value: Words, shifts: Sequence[int]) -> list[Words]:
        return [np.square(await self.truncate(value, shift)) for shift in shifts]

    async def truncate_twice(
        self, value: Words, shift: int, base: Words, factor: int, second_shift: int
    ) -> tuple[Words, Words]:
        first = await self.truncate(value, shift)
        return first, await self.truncate(base + first * factor, second_shift)

    async def multiply_saturated(
        self, value: Words, shift: int, factor: Words, limit: Words, saturated: int
    ) -> Words:
        product = await self.truncate(value, shift) * factor
        return np.where(np.abs(value) > limit, np.sign(value) * saturated, product)

    async def decompose(
        self, views: Words, constant: int = 0, shifts: Sequence[int] = ()
    ) -> tuple[Words, list[Words]]:
        operand = views[0] + constant
        return views, [operand >> shift for shift in shifts]

    async def multiply_signed(self, value: Words, factor: Words) -> Words:
        return self.multiply(value, factor)

    async def look_up(
        self,
        views: Words,
        exponent_table: Words,
        mantissa_tables: Sequence[MantissaTable],
        is_signed: bool = False,
    ) -> tuple[Words, Words]:
        fields = _split_float(views)
        result, *coefficients, flags = exponent_table.T.take(fields >> MANTISSA_BITS, axis=1)
        for table in mantissa_tables:
            for factor, coefficient in zip(_take_rows(table, fields), coefficients, strict=False):
                result += factor * coefficient
        return result, flags

    async def look_up_products(
        self, views: Words, exponent_table: Words, mantissa_table: MantissaTable
    ) -> tuple[Words, Words]:
        fields = _split_float(views)
        rows = exponent_table.T.take(fields >> MANTISSA_BITS, axis=1)
        return rows[:-1] * _take_rows(mantissa_table, fields), rows[-1]

    async def gather(self, *branches: Branch) -> list[Any]:
        return [await branch for branch in branches]

    async def absorb_offset(self, value: Words, bit_count: int | None = None) -> Words:
        return value

    async def receive_inputs(
        self, *shapes: Shape, wide_shapes: Sequence[Shape] = ()
    ) -> list[Words]:
        shapes += tuple(wide_shapes)
        return [words.reshape(shape) for words, shape in zip(self._inputs, shapes, strict=True)]

    async def receive_masked_inputs(self, *shapes: Shape) -> list[Words]:
        return await self.receive_inputs(*shapes)

    async def reveal(self, value: Words) -> None:
        if self._owner is None:
            raise RuntimeError("reveal needs an engine with an owner")
        with contextlib.suppress(StopIteration):
            self._inputs = self._owner.send(value)

    async def reveal_product(self, left: Words, right: Words, addend: Words) -> None:
        await self.reveal(self.matmul(left, right) + addend)


def _take_rows(table: MantissaTable, fields: Words) -> Words:
    """Return the table's row for each result of `_split_float`, as a column."""
    indexes = _list_table_indexes(table.bit_indexes)
    return table.rows.T.take(indexes.take(fields & (len(indexes) - 1)), axis=1)


@functools.cache
def _list_table_indexes(bit_indexes: tuple[int, ...]) -> Words:
    """Return the row of a `MantissaTable` for each mantissa and lowest exponent bit."""
    bits = np.arange(2 << MANTISSA_BITS)[:, None] >> bit_indexes & 1
    indexes: Words = bits @ 2 ** np.arange(len(bit_indexes))
    return indexes


def _split_float(views: Words) -> Words:
    """Return exponent * 2**MANTISSA_BITS + mantissa, as `Engine.decompose` defines them."""
    value, view_index = views[0], np.zeros_like(views[0])
    for index in range(1, len(views)):
        is_read = views[index] >> VIEW_SHIFT != 0
        value = np.where(is_read, views[index], value)
        view_index[is_read] = index
    # Without its low bits, a large word converts to float64 exactly.
    value = np.where(value >> VIEW_SHIFT != 0, value & -(2**11), value)
    fields = value.view(np.uint64).astype(np.float64).view(np.int64)
    result: Words = fields >> (52 - MANTISSA_BITS)
    result += (VIEW_SHIFT * view_index - 1023) << MANTISSA_BITS
    return result


def sum_products(left: Words, right: Words, axis: int) -> Words:
    return np.asarray((left * right).sum(axis))
