"""A piecewise-linear function of one word per row, in four rounds. See `Engine.interpolate`.

1. The servers mask the value, and so get shares of its product with the scale.
2. They open that product under a mask. Its highest bits, less the mask's, are the index of one of
   the two knots beside the position. The next bits, less the mask's, are the signed distance from
   that knot. It lacks only the borrow out of the remaining bits.
3. Each server sums the knots that its XOR share of a one-hot index selects, and their slopes. The
   difference of both sums is the selected knot times a sign that only the dealer knows. They open
   it under a mask, and merge the digits of the borrow.
4. They open the borrow, the side of the knot and whether the value is out of range, all masked.
   For each combination of these bits, the dealer has shared the result's coefficients in the
   opened words.
"""

from collections.abc import Coroutine
from typing import Any, NamedTuple

import numpy as np

from duotrain.mpc.dealt_tables import (
    TableDealer,
    TableServer,
    deal_leaves,
    evaluate_leaves,
    index_terms,
    list_digit_edges,
    pack_leaves,
    split_digits,
)
from duotrain.mpc.engine import KNOT_COUNT, KNOT_SHIFT, POSITION_SHIFT, Interpolation
from duotrain.mpc.lazy_array import LazyArray, evaluate_part
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import Secret, Shared, require_bits
from duotrain.ring import kernels
from duotrain.ring.types import Words

_EDGES = (*list_digit_edges(POSITION_SHIFT), KNOT_SHIFT)
"""The digits of the borrow, and then the distance."""
_BORROW_DIGIT_COUNT = len(_EDGES) - 2
_BORROW_TABLE_SIZE = 2 << _BORROW_DIGIT_COUNT
_SEGMENT_SIZE = 2 ** (KNOT_SHIFT - POSITION_SHIFT)
_COMBINATION_COUNT, _TERM_COUNT = 8, 6


class _Opened(NamedTuple):
    """A server has the opened words, and the dealer their masks and the knot's sign.

    knot has the value, the slope to the right, and what the slope to the left adds to that. Bit 0
    of bits is the borrow, and bit 1 is whether the position is not to the right of the knot.
    """

    knot: Words
    distance: Words
    bits: Words
    sign: Words | int = 0


async def deal_interpolation(
    dealer: TableDealer, value: Secret, function: Interpolation[Secret]
) -> Secret:
    async def deal_position(value: Secret) -> _Opened:
        mask = await _open_product(dealer, value, function.scales)
        digits, columns = split_digits(mask, _EDGES), np.arange(len(mask))
        deal_leaves(dealer, digits)
        index = (KNOT_COUNT // 2 - (mask >> KNOT_SHIFT)) % KNOT_COUNT
        one_hot = np.zeros((KNOT_COUNT // 64, len(mask)), np.int64)
        one_hot[index >> 6, columns] = 1 << (index & 63)
        sign = 1 - 2 * (dealer.deal_bits(one_hot)[index >> 6, columns] >> (index & 63) & 1)
        knot, leaves = await dealer.gather(
            dealer.open_low_bits(Shared(LazyArray.from_zeros((3, len(mask)))), 64),
            dealer.draw_bit_masks(mask.shape),
        )
        tables = np.zeros((len(mask), _BORROW_TABLE_SIZE), bool)
        tables[columns, index_terms(~leaves, _BORROW_DIGIT_COUNT)] = True
        dealer.deal_bits(np.packbits(tables, 1, "little").view(np.int64))
        return _Opened(knot, digits[-1], await dealer.draw_bit_masks(mask.shape), sign)

    value = await dealer.absorb_offset(value)
    masks, (is_above, is_below) = await _compare_bounds(
        dealer, value, function.bounds, deal_position(value)
    )
    shape = _COMBINATION_COUNT * _TERM_COUNT + 2, *value.shape
    dealer.deal_with_inputs(
        LazyArray(shape, lambda: _compute_coefficients(function, masks, is_above, is_below))
    )
    return Shared(LazyArray.from_zeros(value.shape))


async def interpolate(
    server: TableServer, value: Secret, function: Interpolation[Secret]
) -> Secret:
    columns = np.arange(value.shape[0])

    async def open_position(value: Secret) -> _Opened:
        public = await _open_product(server, value, function.scales)
        digits = split_digits(public, _EDGES)
        is_less, is_at_most = await evaluate_leaves(server, digits)
        one_hot = await server.take_bits((KNOT_COUNT // 64, len(public)))
        sums = _sum_knots(function.knots, one_hot, public >> KNOT_SHIFT)
        knot, (leaves, _) = await server.gather(
            server.open_low_bits(Shared(-sums if server.is_primary else sums), 64),
            server.open_bits(pack_leaves(is_less[:-1], is_at_most[:-1])),
        )
        tables = await server.take_bits((len(public), _BORROW_TABLE_SIZE // 64))
        indexes = index_terms(leaves, _BORROW_DIGIT_COUNT)
        borrow = np.bitwise_xor.reduce(tables[columns, indexes >> 6] >> (indexes & 63)) & 1
        bits, _ = await server.open_bits(borrow | is_at_most[-1] << 1)
        return _Opened(knot, digits[-1], bits)

    value = await server.absorb_offset(value)
    opened, (is_above, is_below) = await _compare_bounds(
        server, value, function.bounds, open_position(value)
    )
    (knot, slope, bend), distance = opened.knot, opened.distance
    table = await server.take_with_inputs((_COMBINATION_COUNT * _TERM_COUNT + 2, len(columns)))
    combination = opened.bits & 3 | (is_above ^ is_below) << 2
    constant, *coefficients = table[2:].reshape(_TERM_COUNT, _COMBINATION_COUNT, -1)[
        :, combination, columns
    ]
    terms = knot * _SEGMENT_SIZE + slope * distance, slope, bend * distance, bend, distance
    share = constant + table[is_above, columns]
    for coefficient, term in zip(coefficients, terms, strict=True):
        share += coefficient * term
    return Shared(share)


async def _open_product(party: Party, value: Secret, scales: Secret) -> Words:
    return await party.open_low_bits(party.multiply(scales, await party.mask(value)), 64)


async def _compare_bounds(
    party: Party, value: Secret, bounds: Secret, position: Coroutine[Any, Any, _Opened]
) -> tuple[_Opened, Words]:
    """Run position, and in the same rounds open whether value is above and below its bounds."""
    excesses = party.concatenate([value - bounds, -(value + bounds)])
    opened, bits = await party.gather(position, party.is_positive(excesses, 63))
    return opened, require_bits(bits).xor_term.reshape(2, -1)


def _sum_knots(knots: Words, one_hot: Words, rotations: Words) -> Words:
    """Rotate each column of one_hot upward, and sum the rows of `_Opened.knot` at its 1 bits."""
    word_count, count = one_hot.shape
    word_indexes = np.arange(-1, word_count)[:, None] - (rotations >> 6) & word_count - 1
    words = one_hot[word_indexes, np.arange(count)].view(np.uint64)
    bit_counts = (rotations & 63).view(np.uint64)
    rotated = np.zeros((word_count, -(-count // 64) * 64), np.uint64)
    rotated[:, :count] = words[1:] << bit_counts | words[:-1] >> 1 >> 63 - bit_counts
    planes = kernels.to_bit_planes(rotated.view(np.int64), 64).reshape(64, word_count, -1)
    table = np.zeros((KNOT_COUNT, 3), np.int64)
    table[:, 0] = knots
    table[:-1, 1] = knots[1:] - knots[:-1]
    table[1:, 2] = table[:-1, 1] - table[1:, 1]
    return kernels.sum_selected_rows(planes.swapaxes(0, 1).reshape(KNOT_COUNT, -1), table, count)


def _compute_coefficients(
    function: Interpolation[Secret], masks: _Opened, is_above: Words, is_below: Words
) -> Words:
    """Return the table that `interpolate` reads. is_above and is_below are those bits' masks."""
    factors, is_reversed = (
        evaluate_part(function.factors.part),
        evaluate_part(function.scales.part) < 0,
    )
    first, last = function.knots[[0, -1], None] * _SEGMENT_SIZE * factors
    lower, upper = np.where(is_reversed, last, first), np.where(is_reversed, first, last)
    bits = np.arange(_COMBINATION_COUNT)[:, None] ^ (masks.bits & 3 | (is_above ^ is_below) << 2)
    is_outside, distance = bits >> 2, masks.distance + (bits & 1)
    inside = (1 - is_outside) * (factors * masks.sign)
    left = inside * (bits >> 1 & 1)
    knot, slope, bend = masks.knot
    slope = inside * slope + left * bend
    constant = slope * distance - inside * (knot * _SEGMENT_SIZE) + is_outside * lower
    ends = (np.arange(2)[:, None] ^ is_above) * (upper - lower)
    terms = inside, -inside * distance, left, -left * distance, -slope
    return np.concatenate([ends, constant, *terms])
