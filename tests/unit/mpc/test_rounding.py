"""The operations that merge truncations and extensions equal their definitions on integers."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.mpc.engine import Rounding
from support.mpc_harness import Traffic, run_on_shares
from support.mpc_strategies import check_program, draw_words, sharings

COUNT = 131
shifts = st.integers(1, 61)


def draw_near_boundaries(data, limit, roundings):
    edges = [2**shift - offset + delta for shift, offset in roundings for delta in (-1, 0, 1)]
    return draw_words(data, COUNT, limit, edges)


def draw_rounding(data, shift):
    offsets = st.sampled_from([0, 2 ** (shift - 1), 2**shift - 1]) | st.integers(0, 2**shift - 1)
    return Rounding(shift, data.draw(offsets))


def round_half_up(value, shift):
    return (value + 2 ** (shift - 1)) >> shift


def to_words(integers):
    return (np.array(integers, object) % 2**64).astype(np.uint64).view(np.int64)


@pytest.mark.parametrize("has_one_sum", [False, True])
@given(st.data(), st.lists(shifts, min_size=1, max_size=3), sharings)
def test_each_truncation_has_its_own_shift_and_offset(has_one_sum, data, shift_list, sharing):
    roundings = [draw_rounding(data, shift) for shift in sorted(shift_list)]
    if has_one_sum:
        high = roundings[-1]
        low = Rounding(roundings[0].shift, high.offset % 2 ** roundings[0].shift)
        roundings = [low, Rounding(high.shift, high.offset & ~(2**low.shift))]
    values = draw_near_boundaries(data, 2**62 - 1, roundings)

    async def program(engine, value):
        return engine.concatenate(await engine.truncate_each(value, roundings))

    expected = [(x + offset) >> shift for shift, offset in roundings for x in values.tolist()]
    assert check_program(program, [values], sharing).tolist() == expected


@pytest.mark.parametrize("primary_index", [0, 1])
@pytest.mark.parametrize("shift", [1, 2, 16, 61])
def test_equal_shifts_keep_their_own_offsets(shift, primary_index):
    roundings = [Rounding(shift, offset) for offset in (0, 2 ** (shift - 1), 2**shift - 1)]

    async def program(engine, value):
        return engine.concatenate(await engine.truncate_each(value, roundings))

    check_program(program, [np.arange(COUNT) - COUNT // 2], {"primary_index": primary_index})


@given(st.data(), st.lists(shifts, min_size=1, max_size=2), sharings)
def test_squares_of_truncations_wrap_around(data, shift_list, sharing):
    roundings = [(shift, 2 ** (shift - 1)) for shift in shift_list]
    values = draw_near_boundaries(data, 2**62 - 2 ** max(shift_list), roundings)

    async def program(engine, value):
        return engine.concatenate(await engine.square_truncations(value, shift_list))

    expected = [round_half_up(x, shift) ** 2 for shift in shift_list for x in values.tolist()]
    np.testing.assert_array_equal(check_program(program, [values], sharing), to_words(expected))


@pytest.mark.parametrize("shift_sum", [20, 62, 63, 64, 90])
@given(st.data(), sharings)
def test_second_truncation_sees_the_exact_first_result(shift_sum, data, sharing):
    """The base cancels the product, which may wrap around, so every operand can be at an edge."""
    shift = data.draw(st.integers(max(1, shift_sum - 60), min(60, shift_sum - 1)))
    second_shift = shift_sum - shift
    unit = 2**second_shift
    factor = data.draw(
        st.sampled_from([0, 1, -1, unit, -unit, unit - 1]) | st.integers(-unit, unit)
    )
    values = draw_near_boundaries(data, 2**62 - 2**shift, [(shift, 2 ** (shift - 1))])
    limit = 2**62 - max(unit, abs(factor) + 1)
    operands = draw_near_boundaries(
        data, limit, [(second_shift, unit // 2 + d) for d in (0, factor)]
    )
    firsts = [round_half_up(x, shift) for x in values.tolist()]

    async def program(engine, value, base):
        return engine.concatenate(
            await engine.truncate_twice(value, shift, base, factor, second_shift)
        )

    actual = check_program(program, [values, operands - np.array(firsts) * factor], sharing)
    assert actual.tolist() == firsts + [round_half_up(x, second_shift) for x in operands.tolist()]


@given(st.data(), shifts, sharings)
def test_product_saturates_exactly_beyond_its_limit(data, shift, sharing):
    values = draw_near_boundaries(data, 2**62 - 2**shift, [(shift, 2 ** (shift - 1))])
    limits = (np.abs(values) + draw_words(data, COUNT, 2**61)).clip(0, 2**62 - 1)
    factors, saturated = draw_words(data, COUNT), data.draw(st.integers(0, 2**62))

    async def program(engine, value, factor, limit):
        factor = await engine.mask(factor)
        return await engine.multiply_saturated(value, shift, factor, limit, saturated)

    expected = [
        round_half_up(x, shift) * factor if abs(x) <= limit else saturated * (x // abs(x))
        for x, factor, limit in np.array([values, factors, limits]).T.tolist()
    ]
    actual = check_program(program, [values, factors, limits], sharing)
    np.testing.assert_array_equal(actual, to_words(expected))


@pytest.mark.parametrize("bit_count", [3, 31, 43, 62, 63])
@given(st.data(), sharings)
def test_extended_product_ignores_the_high_bits(bit_count, data, sharing):
    """The values fill more than one packed block of a narrow ring."""
    values = np.tile(draw_words(data, COUNT, 2 ** (bit_count - 2) - 1), 4)
    high_bits = np.tile(draw_words(data, COUNT), 4) << bit_count
    factors = np.repeat(draw_words(data, (2, COUNT)), 4, axis=1)

    async def program(engine, value, factor):
        return await engine.multiply_extended(value, bit_count, await engine.mask(factor))

    actual = check_program(program, [values + high_bits, factors], sharing)
    np.testing.assert_array_equal(actual, values * factors)


def test_extended_product_needs_masked_factors():
    with pytest.raises(TypeError, match="needs masked factors"):
        run_on_shares(lambda engine, x: engine.multiply_extended(x, 43, x), np.ones(1, np.int64))


@pytest.mark.parametrize(
    ("operation", "round_count"),
    [
        (lambda engine, x: engine.truncate_each(x, [Rounding(12, 0), Rounding(32, 2**31)]), 3),
        (lambda engine, x: engine.square_truncations(x, [17, 33]), 3),
        (lambda engine, x: engine.truncate_twice(x, 22, x, 3, 38), 3),
        (lambda engine, x: engine.truncate_twice(x, 22, x, 3, 48), 4),
    ],
)
def test_round_count(operation, round_count):
    async def program(engine, value):
        return engine.concatenate(await operation(engine, value))

    traffic = Traffic()
    run_on_shares(program, np.zeros(COUNT, np.int64), traffic=traffic)
    assert traffic.round_count == round_count
