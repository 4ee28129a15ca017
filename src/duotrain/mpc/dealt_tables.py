"""Operations on one word per row that trade dealt bytes for rounds.

Once the servers have opened a few masked bits, any function of them is a table that the dealer can
share, and each server reads its share at the opened index. A comparison has one such table per
byte, and one round that merges all bytes. Each dealer function precedes the servers' counterpart.
Clipping and the loss use them; see journal/compiled-circuits.md and journal/integer-loss.md.
"""

from itertools import pairwise
from typing import Protocol

import numpy as np

from duotrain.mpc.comparison import BitDealer, BitServer
from duotrain.mpc.engine import Shape
from duotrain.mpc.lazy_array import LazyArray
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import Secret, Shared
from duotrain.ring.types import Words

MAX_SHIFT = 40
DIGIT_BITS = 8

_LEAF_TABLES = np.packbits(np.tri(2**DIGIT_BITS, k=-1, dtype=bool), 1, "little").view(np.int64)
"""Bit i of row r is [i < r]."""


class TableDealer(Party, BitDealer, Protocol):
    def deal_with_inputs(self, value: LazyArray) -> None:
        """Share a value that depends on the owner's inputs."""


class TableServer(Party, BitServer, Protocol):
    async def take_with_inputs(self, shape: Shape) -> Words: ...


def split_digits(words: Words, edges: tuple[int, ...]) -> Words:
    """Return one row for the bits between each two consecutive edges."""
    masks = np.array([[2 ** (stop - start) - 1] for start, stop in pairwise(edges)])
    digits: Words = words >> np.array(edges[:-1])[:, None] & masks
    return digits


def list_digit_edges(bit_count: int) -> tuple[int, ...]:
    return (*range(0, bit_count, DIGIT_BITS), bit_count)


def deal_leaves(dealer: BitDealer, mask_digits: Words) -> None:
    dealer.deal_bits(_LEAF_TABLES[mask_digits])


async def evaluate_leaves(server: BitServer, digits: Words) -> tuple[Words, Words]:
    """Return XOR shares of [digit < the mask's digit] and of [digit <= the mask's digit]."""
    word_count = _LEAF_TABLES.shape[1]
    tables = await server.take_bits((digits.size * word_count,))
    starts = np.arange(0, len(tables), word_count).reshape(digits.shape)
    indexes = np.array([digits, digits - 1 & 2**DIGIT_BITS - 1])
    is_less, is_at_most = tables[starts + (indexes >> 6)] >> (indexes & 63) & 1
    return is_less, is_at_most if server.server_index else is_at_most ^ (digits == 0)


def pack_leaves(is_less: Words, is_at_most: Words) -> Words:
    """Return a word with `equal` of each digit, and above those `less`, highest digit first."""
    bits = np.concatenate([(is_less ^ is_at_most)[::-1], is_less[::-1]])
    words: Words = (bits << np.arange(len(bits))[:, None]).sum(0)
    return words


def index_terms(words: Words, digit_count: int) -> Words:
    """Return, for each digit, the index of a word of `pack_leaves` in that digit's table.

    A digit's term of the borrow is its `less` AND each higher digit's `equal`. At most one term is
    1. The tables fill the indexes from 2 to 2**(digit_count + 1), and each has its 1 where all
    opened bits differ from their masks.
    """
    ordinals = np.arange(digit_count)[:, None]
    indexes: Words = words & (1 << ordinals) - 1
    indexes |= (words >> digit_count + ordinals & 1 | 2) << ordinals
    return indexes


async def deal_truncation(dealer: TableDealer, value: Secret, shift: int) -> Secret:
    if not 0 < shift <= MAX_SHIFT:
        raise ValueError(f"shift must be from 1 to {MAX_SHIFT}, not {shift}")
    mask = await dealer.open_low_bits(value, 64)
    digits = split_digits(mask, list_digit_edges(shift))
    deal_leaves(dealer, digits)
    indexes = index_terms(~await dealer.draw_bit_masks(mask.shape), len(digits))
    tables = np.zeros((2 << len(digits), len(mask)), np.int64)
    tables[indexes, np.arange(len(mask))] = 1
    tables[0], tables[1] = mask >> shift, _shift_unsigned(mask, shift)
    await dealer.share_words(tables)
    return Shared(LazyArray.from_zeros(value.shape))


async def truncate_by_tables(server: TableServer, value: Secret, shift: int) -> Secret:
    # With 2**62, the value has 63 bits. So the public word has wrapped exactly if only the mask has
    # its highest bit set, and the first two entries hold the mask's upper bits for either case.
    public = await server.open_low_bits(value, 64) + (2**62 + 2 ** (shift - 1))
    digits = split_digits(public, list_digit_edges(shift))
    opened, _ = await server.open_bits(pack_leaves(*await evaluate_leaves(server, digits)))
    indexes = np.vstack([index_terms(opened, len(digits)), public < 0])
    tables = await server.share_words(np.empty((2 << len(digits), len(public)), np.int64))
    share = Shared(-tables[indexes, np.arange(len(public))].sum(0))
    return server.add_constant(share, _shift_unsigned(public, shift) - 2 ** (62 - shift))


def _shift_unsigned(words: Words, shift: int) -> Words:
    return words >> shift & (1 << 64 - shift) - 1
