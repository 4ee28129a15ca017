"""The kernels of a comparison and a truncation, for both servers and every instruction set."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.ring import kernels
from support.mpc_harness import EXTREME_WORDS

pytestmark = pytest.mark.usefixtures("instruction_set")

generators = st.integers(0, 2**32).map(np.random.default_rng)
node_sizes = st.lists(st.integers(1, 6), min_size=1, max_size=4).map(bytes)
plane_sizes = st.integers(0, 19)
element_counts = st.integers(0, 200)


def draw_words(generator, *shape):
    words = generator.integers(-(2**63), 2**63, shape)
    return np.where(generator.random(shape) < 0.3, generator.choice(EXTREME_WORDS, shape), words)


def share_planes(generator, planes):
    pad = draw_words(generator, *planes.shape)
    return planes ^ pad, pad


def merge_nodes(nodes, sizes):
    """Return [less or equal, group, word] for [node, less or equal, word], lowest bits first."""
    merged = []
    for group in np.split(nodes, np.cumsum(list(sizes))[:-1]):
        less, equal = group[0]
        for higher_less, higher_equal in group[1:]:
            less, equal = higher_less ^ (higher_equal & less), higher_equal & equal
        merged.append((less, equal))
    return np.array(merged).swapaxes(0, 1)


@given(generators, node_sizes, plane_sizes)
def test_leaves_compare_their_bits(generator, sizes, plane_size):
    public, mask = draw_words(generator, 2, sum(sizes), plane_size)
    dealt = share_planes(generator, kernels.compute_leaf_tables(sizes, mask))
    shares = [kernels.evaluate_leaves(sizes, public, dealt[index], index) for index in (0, 1)]
    less, equal = merge_nodes(np.stack([~public & mask, ~(public ^ mask)], 1), sizes)
    np.testing.assert_array_equal((shares[0] ^ shares[1])[0::2], less)
    np.testing.assert_array_equal((shares[0] ^ shares[1])[1::2], equal)


@given(generators, node_sizes, plane_sizes)
def test_groups_merge_their_nodes(generator, sizes, plane_size):
    nodes, wires = draw_words(generator, sum(sizes), 2, plane_size), []
    for index, group in enumerate(np.split(nodes, np.cumsum(list(sizes))[:-1])):
        wires += [group[:-1, 0], group[1:, 1], group[: index > 0 and len(group) > 1, 1]]
    wires = np.concatenate(wires)
    mask = draw_words(generator, *wires.shape)
    node_shares = share_planes(generator, nodes.reshape(2 * sum(sizes), plane_size))
    masks = share_planes(generator, mask)
    dealt = share_planes(generator, kernels.compute_group_tables(sizes, mask))
    first, second = (
        kernels.merge_groups(sizes, node_shares[j], wires ^ mask, masks[j], dealt[j], j)
        for j in (0, 1)
    )
    less, equal = merge_nodes(nodes, sizes)
    np.testing.assert_array_equal((first ^ second)[0::2], less)
    np.testing.assert_array_equal((first ^ second)[3::2], equal[1:])


@given(generators, element_counts, st.integers(0, 63))
def test_one_plane_equals_its_row_of_all_planes(generator, count, bit_index):
    words = draw_words(generator, count)
    expected = kernels.to_bit_planes(words, 64)[bit_index]
    np.testing.assert_array_equal(kernels.get_bit_plane(words, bit_index), expected)


def mask_bits(generator, bits):
    """Return the opened plane of bits, and additive shares of its mask."""
    mask, pad = generator.integers(0, 2, bits.shape), draw_words(generator, *bits.shape)
    return kernels.to_bit_planes(bits ^ mask, 1)[0], [mask - pad, pad]


@given(generators, element_counts)
def test_converted_shares_add_up_to_the_bits(generator, count):
    bits = generator.integers(0, 2, (count, 1))
    plane, masks = mask_bits(generator, bits)
    np.testing.assert_array_equal(
        sum(kernels.convert_bits(plane, masks[j], j) for j in (0, 1)), bits
    )


@given(generators, element_counts, st.integers(1, 62))
def test_widened_shares_add_up_to_the_value(generator, count, bit_count):
    bias = 2 ** (bit_count - 1)
    value, draw = generator.integers(-bias, bias, count), draw_words(generator, count)
    pad = draw - bias
    carries = (value < (draw & 2**bit_count - 1) - bias).astype(np.int64)
    np.testing.assert_array_equal(
        kernels.get_carry_plane(value, pad, bit_count), kernels.get_bit_plane(carries, 0)
    )
    shares, (plane, masks) = [value - pad, draw], mask_bits(generator, carries)
    for j in 0, 1:
        kernels.widen_share(shares[j], bit_count, bias * j, plane, masks[j], j)
    np.testing.assert_array_equal(sum(shares), value)


@given(generators, element_counts, st.integers(0, 62))
def test_shifted_shares_lack_only_the_carry(generator, count, shift):
    value, pad = draw_words(generator, count) & (2**63 - 1), draw_words(generator, count)
    shares, low_mask = [value - pad, pad], 2**shift - 1
    plane, masks = mask_bits(generator, ((shares[0] ^ shares[1]) >> 63) & 1)
    masks[0] += draw_words(generator, count) << (shift + 1)
    actual = sum(kernels.shift_share(shares[j], shift, plane, masks[j], j) for j in (0, 1))
    carry = ((shares[0] & low_mask) + (shares[1] & low_mask)) >> shift
    np.testing.assert_array_equal(actual + carry, (value >> shift) - 2 ** (62 - shift))


def create_zeros(*shape):
    return np.zeros(shape, np.int64)


@pytest.mark.parametrize(
    ("kernel", "arguments", "message"),
    [
        (kernels.compute_leaf_tables, (b"\7", create_zeros(7, 1)), "each size must be in 1..6"),
        (kernels.compute_group_tables, (b"\2", create_zeros(3, 1)), "masks must have the shape"),
        (kernels.evaluate_leaves, (b"\1", create_zeros(1, 1), create_zeros(1, 2), 0), "dealt must"),
        (kernels.merge_groups, (b"\2", *[create_zeros(4, 1)] * 4, 0), "opened must"),
        (kernels.get_carry_plane, (create_zeros(2), create_zeros(1), 5), "pad must have 2"),
        (kernels.widen_share, (create_zeros(2), 5, 0, *[create_zeros(1)] * 2, 0), "share must"),
        (kernels.get_bit_plane, (create_zeros(1), 64), "bit_index must"),
        (kernels.convert_bits, (create_zeros(1), create_zeros(65), 0), "size of mask_share"),
        (kernels.convert_bits, (create_zeros(1), create_zeros(1), 2), "server_index must"),
        (
            kernels.shift_share,
            (create_zeros(2), 1, *[create_zeros(1)] * 2, 0),
            "size of mask_share",
        ),
    ],
)
def test_invalid_operands_are_refused(kernel, arguments, message):
    with pytest.raises(ValueError, match=message):
        kernel(*arguments)
