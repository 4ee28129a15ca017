"""Engines in a narrower ring, and the way back to 64 bits. Tensors exceed one packed block."""

import numpy as np
import pytest

from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.ring.prg import Stream
from duotrain.ring.wire import Ring
from support.mpc_harness import ExtremeStream, MemoryLink, run_on_shares

SHARINGS = [
    {"stream_type": stream_type, "primary_index": primary_index}
    for stream_type in (Stream, ExtremeStream)
    for primary_index in (0, 1)
]


def draw_values(generator, limit):
    edges = np.repeat([0, 1, -1, limit, -limit], 60)
    return generator.permutation(np.append(edges, generator.integers(-limit, limit + 1, 800)))


def add_high_bits(generator, values, bit_count):
    """Change only the bits that a ring of bit_count bits ignores."""
    return values + (generator.integers(-(2**63), 2**63, values.shape) << (bit_count - 1) << 1)


@pytest.mark.parametrize("bit_count", range(3, 64))
def test_extend_recovers_a_value_from_its_low_bits(bit_count):
    generator = np.random.default_rng(bit_count)
    expected = draw_values(generator, 2 ** (bit_count - 2) - 1)
    values = add_high_bits(generator, expected, bit_count)

    async def program(engine, value):
        return await engine.extend(value, bit_count)

    np.testing.assert_array_equal(run_immediately(program(PlainEngine(), values)), expected)
    for sharing in SHARINGS:
        np.testing.assert_array_equal(run_on_shares(program, values, **sharing), expected)


@pytest.mark.parametrize("sharing", SHARINGS)
def test_extend_absorbs_the_offset_of_a_product(sharing):
    values = draw_values(np.random.default_rng(0), 2**20)

    async def program(engine, value):
        masked = await engine.mask(value)
        return await engine.extend(engine.multiply(masked, masked), 43)

    np.testing.assert_array_equal(run_on_shares(program, values, **sharing), values**2)


@pytest.mark.parametrize("sharing", SHARINGS)
@pytest.mark.parametrize("bit_count", [2, 9, 32, 43, 63])
def test_relu_uses_the_whole_ring(bit_count, sharing):
    generator, ring = np.random.default_rng(bit_count), Ring(bit_count)
    values = draw_values(generator, 2 ** (bit_count - 1) - 1)

    async def program(engine, value):
        return await engine.select(await engine.is_positive(value, bit_count - 1), value)

    inputs = add_high_bits(generator, values, bit_count)
    actual = ring.extend_sign(run_on_shares(program, inputs, ring=ring, **sharing))
    np.testing.assert_array_equal(actual, np.maximum(values, 0))


@pytest.mark.parametrize("sharing", SHARINGS)
@pytest.mark.parametrize("bit_count", [9, 43, 63, 64])
def test_owner_masked_products_and_reveal(bit_count, sharing):
    generator, ring, revealed = np.random.default_rng(bit_count), Ring(bit_count), []
    rows, weights = (generator.integers(-(2**63), 2**63, (30, 30)) for _ in range(2))

    def run_owner():
        revealed.append((yield [rows]))

    async def program(engine, weights):
        (inputs,) = await engine.receive_inputs(rows.shape)
        outputs = await engine.mask_for_owner(engine.matmul(inputs, await engine.mask(weights)))
        await engine.reveal(engine.matmul(outputs.T, inputs))
        return engine.multiply(inputs[:1], outputs)

    actual = run_on_shares(program, weights, owner=run_owner(), ring=ring, **sharing)
    outputs = rows @ weights
    np.testing.assert_array_equal(revealed[0], ring.extend_sign(outputs.T @ rows))
    np.testing.assert_array_equal(ring.extend_sign(actual), ring.extend_sign(rows[:1] * outputs))


@pytest.mark.parametrize("sharing", SHARINGS)
@pytest.mark.parametrize("ring_bits", [9, 43, 50, 64])
def test_revealed_product_uses_all_but_one_bit(ring_bits, sharing):
    generator, bit_count, revealed = np.random.default_rng(0), ring_bits - 1, []
    left, right = (generator.integers(-(2**63), 2**63, (28, 40)) for _ in range(2))
    expected = draw_values(generator, 2 ** (bit_count - 1) - 1)[: 28 * 28].reshape(28, 28)
    expected[0, 0] = -(2 ** (bit_count - 1))
    addend = expected - left @ right.T - left[:, 0] ** 2

    def run_owner():
        revealed.append((yield []))

    async def program(engine, left, right, addend):
        await engine.receive_inputs()
        left, right = await engine.mask(left), await engine.mask(right)
        addend += engine.multiply(left[:, 0], left[:, 0])  # It has an offset.
        await engine.reveal_product(left, right.T, addend)

    run_immediately(program(PlainEngine(run_owner()), left, right, addend.copy()))
    run_on_shares(program, left, right, addend, owner=run_owner(), ring=Ring(ring_bits), **sharing)
    np.testing.assert_array_equal(revealed, [expected] * 2)


@pytest.mark.parametrize("is_doubled", [False, True])
@pytest.mark.parametrize("primary_index", [0, 1])
@pytest.mark.parametrize("row_count", [3, 30])
def test_owner_learns_only_the_revealed_value(monkeypatch, row_count, primary_index, is_doubled):
    """The owner knows every mask, so its message must not depend on anything but that value."""
    generator, messages = np.random.default_rng(0), []
    signs = np.tile(np.arange(400) % 2, (row_count, 1))
    weights = generator.integers(-(2**30), 2**30, (400, 30))
    send_to_owner = MemoryLink.send_to_owner

    def record_message(link, words):
        messages.append(words.copy())
        send_to_owner(link, words)

    def run_owner():
        yield [np.zeros(1, np.int64)]

    async def program(engine, signs, weights):
        await engine.receive_inputs((1,))
        signs, weights = await engine.mask(signs), await engine.mask(weights)
        if is_doubled:
            await engine.reveal_product(signs, weights, weights[:1] * 0)
        else:
            await engine.reveal(engine.matmul(signs, weights))

    monkeypatch.setattr(MemoryLink, "send_to_owner", record_message)
    options = {"ring": Ring(43), "primary_index": primary_index}
    for other_weights in weights, weights * signs[:1].T:  # Only the inactive units differ.
        run_on_shares(program, signs, other_weights, owner=run_owner(), **options)
    np.testing.assert_array_equal(*messages)


@pytest.mark.parametrize(
    "use_value",
    [lambda engine, value: value + value, lambda engine, value: engine.multiply(value, value)],
    ids=["sum", "product"],
)
def test_owner_masked_value_has_no_other_use(use_value):
    async def program(engine, value):
        return use_value(engine, await engine.mask_for_owner(value))

    with pytest.raises(TypeError, match="OwnerMasked"):
        run_on_shares(program, np.arange(3))
