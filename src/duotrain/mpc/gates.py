"""Gates on XOR-shared bit planes, for circuits that the dealer and the servers both run.

The last axis of every array counts words of 64 elements. The dealer holds no shares, so that axis
is empty in its arrays and the circuit's XOR gates cost it nothing.
"""

import functools
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from duotrain.mpc.comparison import BitDealer, BitServer
from duotrain.ring.types import Words

Monomial = tuple[int, ...]
"""The AND of the wires with these indexes."""
Polynomials = tuple[tuple[Monomial, ...], ...]
"""For each output, the monomials whose XOR it is."""


@dataclass(frozen=True, repr=False)
class Wires:
    """bits = public XOR both servers' masks. The dealer's `mask` is the XOR of the two."""

    public: Words
    mask: Words

    def __getitem__(self, index: Any) -> "Wires":
        return Wires(self.public[index], self.mask[index])


class OneHot(NamedTuple):
    """XOR shares that differ in one row, so their integer difference is +-1 there.

    is_negative is 1 where the primary server's share has the 1. Only the dealer knows it.
    """

    rows: Words
    is_negative: Words


class Gates(Protocol):
    one: int
    """This party's share of the constant 1, in all 64 elements."""

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        """Return shares of the products of all subsets of a mask's bits, and the public bits.

        The first axis of `bits` runs over the subsets' members. The dealer passes the mask's bits,
        and a server the public word's. The subsets are in binary order.
        """

    async def open_wires(self, shares: Words) -> Wires:
        """Make bits into operands, in one round."""

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        """Return left AND right with broadcasting. If sums_rows, deal only the XOR over axis 0."""

    async def evaluate(self, wires: Wires, polynomials: Polynomials) -> Words:
        """Return one row per polynomial in the rows of wires."""

    async def decode_index(self, bits: Wires) -> OneHot:
        """Return the one-hot rows of the number whose bits, lowest first, are the rows of bits."""

    async def select_row(self, bits: Wires, rows: Wires) -> tuple[Words, Words]:
        """Return the row whose index is in bits, and the rows of `decode_index`."""


def compare_leaves(table: Words, inverted_public: Words) -> tuple[Words, Words]:
    """Return shares of [public < mask] and [public == mask] from the table of `share_leaves`."""
    less = np.zeros(table.shape[1:], np.int64)
    for plane in inverted_public[::-1]:
        # Row 0 says that all bits folded so far are equal.
        half = len(table) // 2
        higher_equal, table = table[0], (table[:half] & plane) ^ table[half:]
        less ^= plane & (higher_equal ^ table[0])
    return less, table[0]


class _Expansion(NamedTuple):
    """Polynomials in wire = public XOR mask, as terms (AND of publics) AND (AND of masks).

    Both ANDs are rows of a table that holds the empty product, each wire, and then the rows of
    `factors`: for each degree, the indexes of the two earlier rows whose AND they are.
    """

    factors: list[NDArray[np.intp]]
    terms: list[NDArray[np.intp]]

    def compute_table(self, wires: Words) -> Words:
        start = 1 + len(wires)
        row_count = start + sum(len(left) for left, _ in self.factors)
        table = np.empty((row_count, *wires.shape[1:]), np.int64)
        table[0], table[1:start] = -1, wires
        for left, right in self.factors:
            np.bitwise_and(table[left], table[right], out=table[start : start + len(left)])
            start += len(left)
        return table


@functools.cache
def _expand_polynomials(wire_count: int, polynomials: Polynomials) -> _Expansion:
    polynomials = tuple(tuple(tuple(sorted(term)) for term in terms) for terms in polynomials)
    subsets = {
        subset for monomial in itertools.chain(*polynomials) for subset in _list_subsets(monomial)
    }
    subsets.update((wire,) for wire in range(wire_count))
    rows = {subset: row for row, subset in enumerate(sorted(sorted(subsets), key=len))}
    factors = [
        np.array([(rows[subset[:-1]], rows[subset[-1:]]) for subset in group]).T
        for degree, group in itertools.groupby(rows, len)
        if degree > 1
    ]
    terms = [
        np.array(
            [
                (rows[subset], rows[tuple(wire for wire in monomial if wire not in subset)])
                for monomial in monomials
                for subset in _list_subsets(monomial)
            ]
        ).T
        for monomials in polynomials
    ]
    return _Expansion(factors, terms)


def _list_subsets(monomial: Monomial) -> Iterable[Monomial]:
    sizes = range(len(monomial) + 1)
    return itertools.chain(*(itertools.combinations(monomial, size) for size in sizes))


def _sum_rows(products: Words, sums_rows: bool = True) -> Words:
    return np.bitwise_xor.reduce(products) if sums_rows else products


def _create_empty_shares(planes: Words) -> Words:
    return np.empty((*planes.shape[:-1], 0), np.int64)


def _decode_planes(planes: Words) -> Words:
    """Return the one-hot rows of the number whose bits, lowest first, are planes."""
    rows = np.empty((2 ** len(planes), *planes.shape[1:]), np.int64)
    rows[0] = -1
    for index, plane in enumerate(planes):
        low, high = rows[: 2**index], rows[2**index : 2 ** (index + 1)]
        low ^= np.bitwise_and(low, plane, out=high)
    return rows


def _permute_rows(rows: Words, planes: Words) -> Words:
    """Swap, in place, row i with row i XOR the number whose bits are planes."""
    for index, plane in enumerate(planes):
        pairs = rows.reshape(-1, 2, 2**index, *rows.shape[1:])
        pairs ^= ((pairs[:, 0] ^ pairs[:, 1]) & plane)[:, None]
    return rows


class DealerGates:
    one = 0

    def __init__(self, dealer: BitDealer, word_count: int) -> None:
        self._dealer = dealer
        self._word_count = word_count

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        table = np.empty((2 ** len(bits), *bits.shape[1:]), np.int64)
        table[0] = -1
        for index, plane in enumerate(bits):
            np.bitwise_and(table[: 2**index], plane, out=table[2**index : 2 ** (index + 1)])
        self._dealer.deal_bits(table[1:])
        return _create_empty_shares(table), _create_empty_shares(bits)

    async def open_wires(self, shares: Words) -> Wires:
        shape = (*shares.shape[:-1], self._word_count)
        return Wires(shares, await self._dealer.draw_bit_masks(shape))

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        return self._deal(_sum_rows(left.mask & right.mask, sums_rows))

    async def evaluate(self, wires: Wires, polynomials: Polynomials) -> Words:
        table = _expand_polynomials(len(wires.mask), polynomials).compute_table(wires.mask)
        self._dealer.deal_bits(table[1 + len(wires.mask) :])
        return np.empty((len(polynomials), *wires.public.shape[1:]), np.int64)

    async def decode_index(self, bits: Wires) -> OneHot:
        rows = _decode_planes(bits.mask)
        is_negative = _sum_rows(self._dealer.deal_bits(rows) & rows)
        return OneHot(_create_empty_shares(rows), is_negative)

    async def select_row(self, bits: Wires, rows: Wires) -> tuple[Words, Words]:
        one_hot = (await self.decode_index(bits)).rows
        return self._deal(_permute_rows(rows.mask.copy(), bits.mask))[0], one_hot

    def _deal(self, planes: Words) -> Words:
        self._dealer.deal_bits(planes)
        return _create_empty_shares(planes)


class ServerGates:
    def __init__(self, server: BitServer) -> None:
        self._server = server
        self.one = -1 if server.server_index == 0 else 0

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        dealt = await self._server.take_bits((2 ** len(bits) - 1, *bits.shape[1:]))
        return np.concatenate([np.full_like(dealt[:1], self.one), dealt]), bits

    async def open_wires(self, shares: Words) -> Wires:
        return Wires(*await self._server.open_bits(shares))

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        products = (left.public ^ left.mask if self.one else left.mask) & right.public
        products ^= left.public & right.mask
        products = _sum_rows(products, sums_rows)
        products ^= await self._server.take_bits(products.shape)
        return products

    async def evaluate(self, wires: Wires, polynomials: Polynomials) -> Words:
        expansion = _expand_polynomials(len(wires.mask), polynomials)
        publics = expansion.compute_table(wires.public)
        dealt = await self._server.take_bits(publics[1 + len(wires.mask) :].shape)
        masks = np.concatenate([np.full_like(publics[:1], self.one), wires.mask, dealt])
        return np.array([_sum_rows(publics[i] & masks[j]) for i, j in expansion.terms])

    async def decode_index(self, bits: Wires) -> OneHot:
        # The dealt rows select the mask, so the public bits move them to the index.
        rows = await self._server.take_bits((2 ** len(bits.public), bits.public.shape[1]))
        return OneHot(_permute_rows(rows, bits.public), _create_empty_shares(rows[0]))

    async def select_row(self, bits: Wires, rows: Wires) -> tuple[Words, Words]:
        # Dealt row i is the mask of the selected row if the public bits of the index are i.
        one_hot = (await self.decode_index(bits)).rows
        masks = await self._server.take_bits(rows.public.shape)
        terms = (one_hot[:, None] & rows.public) ^ (_decode_planes(bits.public)[:, None] & masks)
        return _sum_rows(terms), one_hot
