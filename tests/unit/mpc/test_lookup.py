"""Table lookups and concurrent branches on shares equal their definitions, for extreme masks."""

import asyncio

import numpy as np
import pytest

from duotrain.mpc.engine import MANTISSA_BITS, VIEW_SHIFT, MantissaTable, Rounding, round_to_nearest
from duotrain.mpc.lockstep import Lockstep
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.ring.prg import Seed, Stream
from support.mpc_harness import ExtremeStream, Traffic, run_on_shares
from support.mpc_strategies import check_program

sharings = pytest.mark.parametrize(
    "sharing",
    [
        {"stream_type": stream_type, "primary_index": index, "seed": index}
        for stream_type in (Stream, ExtremeStream)
        for index in (0, 1)
    ],
)


def list_integers(bit_count):
    """Return the neighbours of every power of two, and random integers of every length."""
    generator = np.random.default_rng(bit_count)
    integers = []
    for exponent in range(bit_count):
        integers += [2**exponent, 2**exponent + (exponent > 0), 2 ** (exponent + 1) - 1]
        integers += [
            2**exponent + int.from_bytes(generator.bytes(32)) % 2**exponent for _ in range(4)
        ]
    return integers


def create_views(integers, view_count):
    shifted = [[x >> VIEW_SHIFT * index for x in integers] for index in range(view_count)]
    return (np.array(shifted, object) % 2**64).astype(np.uint64).view(np.int64)


@sharings
@pytest.mark.parametrize("view_count", [2, 3, 5])
@pytest.mark.parametrize("is_signed", [False, True])
def test_lookup_selects_by_exponent_and_mantissa(is_signed, view_count, sharing):
    exponent_count = VIEW_SHIFT * (view_count + 1)
    integers = list_integers(exponent_count)
    generator = np.random.default_rng(0)
    shapes = (exponent_count, 4), (64, 2), (128, 1)
    tables = [generator.integers(-(2**63), 2**63, shape) for shape in shapes]
    tables[0][:, -1] &= 1
    bit_indexes = [(10, 9, 8, 7, 6, 5), (0, 1, 2, 3, 4, 9, 10)]
    mantissa_tables = list(map(MantissaTable, bit_indexes, tables[1:]))

    async def program(engine, views):
        views, _ = await engine.decompose(views)
        if not is_signed:
            return engine.concatenate(await engine.look_up(views, tables[0], mantissa_tables))
        factor, flags = await engine.look_up(views, tables[0], mantissa_tables, is_signed=True)
        return engine.concatenate([await engine.multiply_signed(views[0], factor), flags])

    exponents = [x.bit_length() - 1 for x in integers]
    mantissas = [x << MANTISSA_BITS >> e for x, e in zip(integers, exponents, strict=True)]
    indexes = [exponents] + [
        [sum((m >> bit & 1) << position for position, bit in enumerate(bits)) for m in mantissas]
        for bits in bit_indexes
    ]
    row, first, second = (table[rows].T for table, rows in zip(tables, indexes, strict=True))
    function = row[0] + (first[0] + second[0]) * row[1] + first[1] * row[2]
    views = create_views(integers, view_count)
    expected = np.concatenate([function * views[0] if is_signed else function, row[3]])
    np.testing.assert_array_equal(run_immediately(program(PlainEngine(), views)), expected)
    np.testing.assert_array_equal(run_on_shares(program, views, **sharing), expected)


class RunStream(Stream):
    """Draws 0 or words with long runs of equal bits, through which borrows pass."""

    def draw_words(self, shape):
        choices, first, second, third = super().draw_words((4, *np.atleast_1d(shape)))
        runs = (-1 << (first & 63)) ^ (-1 << (second & 63)) ^ (-1 << (third & 63))
        return np.where(choices & 1, 0, runs ^ -(choices >> 1 & 1))


@pytest.mark.parametrize("view_count", [1, 2, 3, 8])
def test_lookup_is_exact_for_long_borrow_chains(view_count):
    """The views are unrelated, and the tables give every exponent and mantissa its own result."""
    views = RunStream(Seed(bytes(32))).draw_words((view_count, 20_000))
    views[0] += views[0] == 0
    exponents = np.arange(VIEW_SHIFT * (view_count + 1))
    table = np.column_stack([exponents << MANTISSA_BITS, np.ones_like(exponents), exponents & 1])
    mantissa_tables = [
        MantissaTable(tuple(range(6)), np.arange(64)[:, None]),
        MantissaTable(tuple(range(6, MANTISSA_BITS)), 64 * np.arange(32)[:, None]),
    ]

    async def program(engine, views):
        views, _ = await engine.decompose(views)
        return engine.concatenate(await engine.look_up(views, table, mantissa_tables))

    check_program(program, [views], {"stream_type": RunStream})


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream, RunStream])
@pytest.mark.parametrize("shifts", [[4], [8, 12], [12, 32, 44], [20, 60]])
def test_truncation_with_parities_of_a_decomposed_value(shifts, stream_type):
    views = RunStream(Seed(bytes(32))).draw_words((2, 5_000)) >> 2
    constant = 0x0AAA_AAAA_AAAA_AAAB % 2 ** shifts[-1]

    async def program(engine, views):
        _, parities = await engine.decompose(views, constant, shifts)
        roundings = [Rounding(shift, constant % 2**shift) for shift in shifts]
        parities = [
            engine.add_constant(parity, constant >> shift)
            for parity, shift in zip(parities, shifts, strict=True)
        ]
        return engine.concatenate(await engine.truncate_each(views[0], roundings, parities))

    views[0] = views[0].clip(1 - 2**62)
    check_program(program, [views], {"stream_type": stream_type, "primary_index": len(shifts) % 2})


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream, RunStream])
@pytest.mark.parametrize("shifts", [(1, 9), (2, 3), (5, 9), (19, 35), (18, 34), (30, 46), (35, 19)])
def test_two_roundings_to_nearest_are_exact_for_long_borrow_chains(shifts, stream_type):
    values = (RunStream(Seed(bytes(32))).draw_words(5_000) >> 2).clip(1 - 2**62)

    async def program(engine, value):
        roundings = list(map(round_to_nearest, shifts))
        return engine.concatenate(await engine.truncate_each(value, roundings))

    check_program(program, [values], {"stream_type": stream_type, "primary_index": shifts[0] % 2})


@sharings
@pytest.mark.parametrize("shift", [1, 14, 15, 16, 30, 31, 32, 48, 61])
def test_truncation_of_shared_masked_and_product_values(shift, sharing):
    """The values fill more than one packed block of a narrow ring."""
    limit, half = 2**62 - 2**shift, 2 ** (shift - 1)
    edges = [sign * x for x in (0, 1, half - 1, half, limit - 1, limit) for sign in (1, -1)]
    values = np.concatenate(
        [np.repeat(edges, 40), np.random.default_rng(shift).integers(-limit, limit, 501)]
    )

    async def program(engine, value, one):
        masked = await engine.mask(value)
        operands = value, masked, engine.multiply(masked, await engine.mask(one))
        results = [await engine.truncate(x, shift) for x in operands]
        return engine.concatenate([*results, await engine.truncate(value, shift, has_slack=True)])

    actual = run_on_shares(program, values, np.ones(1, np.int64), **sharing)
    assert actual.tolist() == [(x + half) >> shift for x in values.tolist()] * 4


@sharings
def test_branches_share_their_rounds(sharing):
    async def run_long_branch(engine, value):
        parts = await engine.gather(engine.truncate(value, 40), engine.is_positive(value, 63))
        return await engine.truncate(parts[0] + parts[1], 3)

    async def run_local_branch(value):
        return value * 3

    async def program(engine, value):
        branches = engine.truncate(value[:7], 5), run_long_branch(engine, value)
        return engine.concatenate(await engine.gather(run_local_branch(value), *branches))

    values = np.random.default_rng(0).integers(-(2**61), 2**61, 131)
    together, alone = Traffic(), Traffic()
    actual = run_on_shares(program, values, traffic=together, **sharing)
    np.testing.assert_array_equal(actual, run_immediately(program(PlainEngine(), values)))
    run_on_shares(run_long_branch, values, traffic=alone, **sharing)
    assert together.round_count == alone.round_count == 4 + 2


def test_cancellation_closes_every_branch():
    closed_indexes = []

    async def wait_forever(words):
        await asyncio.Event().wait()

    async def run_branch(lockstep, index):
        try:
            await lockstep.exchange(np.zeros(1, np.int64))
        finally:
            closed_indexes.append(index)

    async def cancel_branches():
        lockstep = Lockstep(wait_forever)
        task = asyncio.create_task(lockstep.gather([run_branch(lockstep, i) for i in range(2)]))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(cancel_branches())
    assert closed_indexes == [0, 1]


@sharings
def test_products_select_by_exponent_and_by_its_parity_with_the_mantissa(sharing):
    integers, generator = list_integers(96), np.random.default_rng(0)
    table, columns = (generator.integers(-(2**63), 2**63, shape) for shape in ((96, 5), (8, 4)))
    table[:, -1] &= 1

    async def program(engine, views):
        views, _ = await engine.decompose(views)
        mantissa_table = MantissaTable((9, 10, MANTISSA_BITS), columns)
        products, flags = await engine.look_up_products(views, table, mantissa_table)
        return engine.concatenate([products, flags.reshape((1, -1))])

    exponents = [x.bit_length() - 1 for x in integers]
    indexes = [(x << 2 >> e) - 4 + 4 * (e % 2) for x, e in zip(integers, exponents, strict=True)]
    expected = table[exponents]
    expected[:, :-1] *= columns[indexes]
    actual = check_program(program, [create_views(integers, 2)], sharing)
    np.testing.assert_array_equal(actual, expected.T)
