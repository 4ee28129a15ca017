"""Every operation on shares equals the plain result, for extreme values and extreme masks."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.ring.prg import Stream
from support.mpc_harness import ExtremeStream, Traffic, run_on_shares
from support.mpc_strategies import check_program, draw_words, sharings

sizes = st.integers(1, 9)


@pytest.mark.parametrize("shift", [1, 2, 3, 4, 12, 16, 24, 37, 49, 61])
@given(st.data(), sharings)
def test_truncation_rounds_half_up(shift, data, sharing):
    half = 2 ** (shift - 1)
    values = draw_words(data, (3, 43), 2**62 - 2**shift, (half, half - 1, half + 1))
    actual = check_program(lambda engine, x: engine.truncate(x, shift), [values], sharing)
    assert actual.ravel().tolist() == [(int(v) + half) >> shift for v in values.flat]


@pytest.mark.parametrize("bit_count", range(1, 64))
@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
def test_sign_at_every_width(bit_count, stream_type):
    limit = 2**bit_count - 1
    generator = np.random.default_rng(bit_count)
    random_values = generator.integers(-limit, limit, 500) >> generator.integers(0, bit_count, 500)
    values = np.concatenate([random_values, np.repeat([0, 1, -1, limit, -limit], 60)])
    sharing = {"stream_type": stream_type, "primary_index": bit_count % 2}

    async def program(engine, value, one):
        product = engine.multiply(await engine.mask(value), await engine.mask(one))
        branches = (engine.is_positive(operand, bit_count) for operand in (product, value))
        return engine.concatenate(await engine.gather(*branches))

    check_program(program, [values, np.ones(1, np.int64)], sharing)


@given(st.data(), sizes, sizes, sharings)
def test_select(data, row_count, width, sharing):
    async def program(engine, condition, value):
        return await engine.select((await engine.is_positive(condition, 63)).T, value.T)

    check_program(program, [draw_words(data, (row_count, width)) for _ in range(2)], sharing)


@pytest.mark.parametrize(
    ("shift", "bit_count"),
    [(1, 1), (1, 62), (3, 2), (15, 19), (16, 19), (16, 28), (20, 43), (61, 1)],
)
@given(st.data(), sharings)
def test_truncation_with_sign(shift, bit_count, data, sharing):
    async def program(engine, value):
        rounded, bits = await engine.truncate_with_sign(value, shift, bit_count)
        selected = await engine.select(bits, rounded)
        return engine.concatenate([rounded, bits, selected, engine.multiply(rounded, rounded)])

    half = 2 ** (shift - 1)
    limit = min((2**bit_count - 1 << shift) + half - 1, 2**62 - 2**shift)
    check_program(program, [draw_words(data, (3, 43), limit, (half, half - 1, half + 1))], sharing)


@pytest.mark.parametrize("shift", [1, 2, 5, 15, 16, 17, 20, 37, 61])
@given(st.data(), sharings)
def test_truncation_of_a_selection(shift, data, sharing):
    async def program(engine, condition, value):
        bits = await engine.is_positive(condition, 2)
        return await engine.truncate_selected(bits.T, value.T, shift)

    half = 2 ** (shift - 1)
    values = draw_words(data, (3, 43), 2**62 - 2**shift, (half, half - 1, half + 1))
    check_program(program, [draw_words(data, (3, 43), 3), values], sharing)


@pytest.mark.parametrize("shift", range(1, 62))
def test_truncations_of_a_product_at_every_shift(shift):
    async def program(engine, value):
        masked = await engine.mask(value)
        product = engine.multiply(masked[0], masked[1])
        rounded, bits = await engine.truncate_with_sign(product, shift, 63 - shift)
        others = await engine.gather(
            engine.truncate(product, shift),
            engine.truncate_selected(bits, -product, shift),
            engine.is_positive(product, 61),
        )
        return engine.concatenate([rounded, bits, *others])

    generator = np.random.default_rng(shift)
    values = generator.integers(-(2**30), 2**30, (2, 700)) >> generator.integers(0, 31, 700)
    check_program(program, [values], {"seed": shift, "primary_index": shift % 2})


@pytest.mark.parametrize(
    ("operation", "expected_round_count"),
    [
        (lambda engine, bits, x: engine.truncate(x, 16), 3),
        (lambda engine, bits, x: engine.truncate_selected(bits, x, 16), 3),
        (lambda engine, bits, x: engine.is_positive(x, 36), 4),
        (lambda engine, bits, x: engine.truncate_with_sign(x, 16, 28), 4),
    ],
)
def test_round_counts(operation, expected_round_count):
    async def program(engine, value):
        await operation(engine, await engine.is_positive(value, 1), value)

    traffic = Traffic()
    run_on_shares(program, np.zeros(3, np.int64), traffic=traffic)
    assert traffic.round_count == 2 + expected_round_count


@given(st.data(), sizes, sizes, sizes, sharings)
def test_products_and_linear_operations(data, row_count, depth, width, sharing):
    async def program(engine, left, right, bias):
        left, right, bias = [await engine.mask(value) for value in (left, right, bias)]
        product = await engine.mask(engine.matmul(left, right) - bias * 3)
        scaled = engine.add_constant(-engine.multiply(product, bias), 7)
        squares = await engine.absorb_offset(engine.sum_squares(right.T, 1))
        return engine.concatenate([scaled, (squares + product.sum(0)).reshape((1, width))])

    shapes = [(row_count, depth), (depth, width), (1, width)]
    check_program(program, [draw_words(data, shape) for shape in shapes], sharing)


@given(st.data(), sizes, sizes, sharings)
def test_owned_inputs_and_reveal(data, row_count, width, sharing):
    rows, weights = draw_words(data, (row_count, width)), draw_words(data, (width, 2))
    revealed = []

    def run_owner():
        revealed.append((yield [rows]))
        revealed.append((yield [revealed[0] >> 3]))

    async def program(engine, weights):
        weights = await engine.mask(weights)
        (inputs,) = await engine.receive_inputs(rows.shape)
        outputs = await engine.mask(engine.matmul(inputs, weights))
        await engine.reveal(outputs)
        (gradient,) = await engine.receive_inputs(outputs.shape)
        await engine.reveal(engine.matmul(gradient, weights.T))
        return engine.matmul(outputs.T, gradient) + engine.sum_squares(gradient, 0)

    actual = run_on_shares(program, weights, owner=run_owner(), **sharing)
    outputs = rows @ weights
    np.testing.assert_array_equal(revealed[0], outputs)
    np.testing.assert_array_equal(revealed[1], (outputs >> 3) @ weights.T)
    np.testing.assert_array_equal(actual, outputs.T @ (outputs >> 3) + ((outputs >> 3) ** 2).sum(0))


def test_mean_rounding_error_is_near_zero():
    values = np.random.default_rng(0).integers(-(2**40), 2**40, 1_000_000)
    rounded = run_on_shares(lambda engine, x: engine.truncate(x, 16), values)
    assert abs(np.mean(rounded - values / 2**16)) < 1e-3


def test_product_of_unmasked_operands_is_a_type_error():
    async def program(engine, value):
        return engine.multiply(value, value)

    with pytest.raises(TypeError, match=r"masked operands, not Shared\(shape=\(1,\)\)"):
        run_on_shares(program, np.array([12345]))
