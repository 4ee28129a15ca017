"""The operations of the loss on shares equal the plain results, for extreme values and masks."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.mpc.engine import KNOT_COUNT, KNOT_SHIFT, MAX_POSITION, POSITION_SHIFT, Interpolation
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.ring.wire import Ring
from support.mpc_harness import Traffic, run_on_shares, yield_inputs
from support.mpc_strategies import check_program, draw_words, sharings

SEGMENT_SIZE = 2 ** (KNOT_SHIFT - POSITION_SHIFT)


@pytest.mark.parametrize("shift", [1, 7, 8, 9, 24, 32, 34, 40])
@given(st.data(), sharings)
def test_truncation_rounds_half_up_in_two_rounds(shift, data, sharing):
    half, traffic = 2 ** (shift - 1), Traffic()
    values = draw_words(data, (70,), 2**62 - 2**shift, (half, half - 1, half + 1))
    actual = check_program(
        lambda engine, x: engine.truncate_by_tables(x, shift),
        [values],
        sharing | {"traffic": traffic},
    )
    assert actual.tolist() == [(value + half) >> shift for value in values.tolist()]
    assert traffic.round_count == 2


def interpolate_integer(knots, value, scale, factor):
    if abs(value * scale) > MAX_POSITION:
        return factor * knots[0 if value * scale < 0 else -1] * SEGMENT_SIZE
    index, distance = divmod((value * scale + 2**63) >> POSITION_SHIFT, SEGMENT_SIZE)
    return factor * (knots[index] * (SEGMENT_SIZE - distance) + knots[index + 1] * distance)


@given(st.integers(0, 2**32), st.sampled_from([1, 63, 64, 300]), sharings)
def test_interpolation_takes_four_rounds(seed, count, sharing):
    generator, traffic = np.random.default_rng(seed), Traffic()
    knots = generator.integers(-(2**24), 2**24, KNOT_COUNT)
    magnitudes = generator.integers(2**40, 2**41, count) >> generator.integers(0, 38, count)
    magnitudes[::3] = 2 ** generator.integers(2, 44, count)[::3]
    scales, bounds = magnitudes * generator.choice([-1, 1], count), MAX_POSITION // magnitudes
    factors = generator.integers(-(2**29), 2**29, count)
    positions = generator.integers(-(2**63), 2**63, count)
    candidates = [
        positions // magnitudes,
        (positions & -(2**POSITION_SHIFT)) // magnitudes,
        (positions & -(2**KNOT_SHIFT)) // magnitudes,
        bounds * np.sign(positions),
        positions >> 2,
        positions * 0,
    ]
    values = np.choose(generator.integers(0, 6, count), candidates) + generator.integers(
        -1, 2, count
    )

    async def program(engine, value):
        constants = await engine.receive_inputs(*[(count,)] * 3)
        return await engine.interpolate(value, Interpolation(knots, *constants))

    rows = zip(values.tolist(), scales.tolist(), factors.tolist(), strict=True)
    expected = [interpolate_integer(knots.tolist(), *row) for row in rows]
    plain_engine = PlainEngine(yield_inputs(scales, bounds, factors))
    assert run_immediately(program(plain_engine, values)).tolist() == expected
    owner = yield_inputs(scales, bounds, factors)
    assert (
        run_on_shares(program, values, owner=owner, traffic=traffic, **sharing).tolist() == expected
    )
    assert traffic.round_count == 4


@given(st.data(), sharings)
def test_widened_engine_sums_selected_products_in_64_bits(data, sharing):
    async def program(engine, narrow):
        wide = engine.select_ring(64)
        low = await engine.mask(narrow)
        value = await wide.mask_high_bits(await wide.extend(low, 43), low, 43)
        squares = await wide.mask_for_owner(wide.multiply(value, value))
        return await wide.sum_selected(await wide.is_positive(narrow, 41), squares)

    async def run_with_owner(engine, narrow):
        await engine.receive_inputs()
        return await program(engine, narrow)

    values = draw_words(data, (9, 60), 2**41 - 1)
    actual = run_on_shares(run_with_owner, values, owner=yield_inputs(), ring=Ring(43), **sharing)
    np.testing.assert_array_equal(actual, (np.maximum(values, 0) ** 2).sum(1))
