"""Gates on XOR-shared bit planes, for circuits that the dealer and the servers both run.

The last axis of every array counts words of 64 elements. The dealer holds no shares, so that axis
is empty in its arrays and the circuit's XOR gates cost it nothing.
"""

import functools
import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np

from duotrain.mpc.comparison import BitDealer, BitServer
from duotrain.ring import kernels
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
        and a server the public word's. The subsets are in binary order, without the empty one.
        """

    def compare_leaves(self, leaves: Words, public: Words) -> Words:
        """Return shares of [public < mask] and [public == mask], on as many bits as public has."""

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


class _Program(NamedTuple):
    """The arguments of `kernels.run_gates`."""

    gates: Words
    result_count: int
    scratch_count: int

    def run(self, *operands: Words) -> Words:
        result = kernels.run_gates(*self, *map(flatten_rows, operands))
        return result.reshape(self.result_count, *operands[0].shape[1:])


@functools.cache
def _list_products(polynomials: Polynomials) -> list[Monomial]:
    """Return every subset of a monomial that has several wires, after its own subsets."""
    subsets = itertools.chain(*map(_list_subsets, itertools.chain(*polynomials)))
    return sorted({subset for subset in subsets if len(subset) > 1}, key=lambda s: (len(s), s))


def _number_rows(monomials: Iterable[Monomial], start: int) -> dict[Monomial, int]:
    return {monomial: row for row, monomial in enumerate(monomials, start)}


def _list_product_gates(rows: dict[Monomial, int]) -> list[tuple[int, int, int, int]]:
    return [(row, 0, rows[s[:-1]], rows[s[-1:]]) for s, row in rows.items() if len(s) > 1]


@functools.cache
def _compile_for_dealer(wire_count: int, polynomials: Polynomials) -> _Program:
    """Compute the products of the masks."""
    products = _list_products(polynomials)
    rows = _number_rows([*((wire,) for wire in range(wire_count)), *products], 2)
    return _Program(np.array(_list_product_gates(rows), np.int64).reshape(-1, 4), len(products), 0)


@functools.cache
def _compile_for_server(wire_count: int, polynomials: Polynomials, has_one: bool) -> _Program:
    """Expand each monomial in public XOR mask. The operands are publics, masks and dealt rows."""
    wires, products = [(wire,) for wire in range(wire_count)], _list_products(polynomials)
    masks = {(): int(has_one)} | _number_rows([*wires, *products], 2 + wire_count)
    first_result = 2 + 2 * wire_count + len(products)
    publics = {(): 1} | _number_rows(wires, 2)
    publics |= _number_rows(products, first_result + len(polynomials))
    terms = [
        (row, row, publics[subset], masks[tuple(sorted(set(monomial) - set(subset)))])
        for row, monomials in enumerate(polynomials, first_result)
        for monomial in monomials
        for subset in _list_subsets(monomial)
    ]
    return _Program(np.array(_list_product_gates(publics) + terms), len(polynomials), len(products))


def flatten_rows(planes: Words, split_axis: int = 1) -> Words:
    """Return a matrix whose columns run over the axes from split_axis on, which may be empty."""
    return planes.reshape(
        math.prod(planes.shape[:split_axis]), math.prod(planes.shape[split_axis:])
    )


def _list_subsets(monomial: Monomial) -> Iterable[Monomial]:
    sizes = range(len(monomial) + 1)
    return itertools.chain(*(itertools.combinations(sorted(monomial), size) for size in sizes))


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


class DealerGates:
    one = 0

    def __init__(self, dealer: BitDealer, word_count: int) -> None:
        self._dealer = dealer
        self._word_count = word_count

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        leaves = kernels.compute_leaf_tables(bytes([len(bits)]), flatten_rows(bits))
        return self._deal(leaves.reshape(len(leaves), *bits.shape[1:])), _create_empty_shares(bits)

    def compare_leaves(self, leaves: Words, public: Words) -> Words:
        return leaves[:2]

    async def open_wires(self, shares: Words) -> Wires:
        shape = (*shares.shape[:-1], self._word_count)
        return Wires(shares, await self._dealer.draw_bit_masks(shape))

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        return self._deal(_sum_rows(left.mask & right.mask, sums_rows))

    async def evaluate(self, wires: Wires, polynomials: Polynomials) -> Words:
        self._dealer.deal_bits(_compile_for_dealer(len(wires.mask), polynomials).run(wires.mask))
        return np.empty((len(polynomials), *wires.public.shape[1:]), np.int64)

    async def decode_index(self, bits: Wires) -> OneHot:
        rows = _decode_planes(bits.mask)
        is_negative = _sum_rows(self._dealer.deal_bits(rows) & rows)
        return OneHot(_create_empty_shares(rows), is_negative)

    async def select_row(self, bits: Wires, rows: Wires) -> tuple[Words, Words]:
        one_hot = (await self.decode_index(bits)).rows
        return self._deal(kernels.permute_rows(rows.mask, bits.mask))[0], one_hot

    def _deal(self, planes: Words) -> Words:
        self._dealer.deal_bits(planes)
        return _create_empty_shares(planes)


class ServerGates:
    def __init__(self, server: BitServer) -> None:
        self._server = server
        self.one = -1 if server.server_index == 0 else 0

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        return await self._server.take_bits((2 ** len(bits) - 1, *bits.shape[1:])), bits

    def compare_leaves(self, leaves: Words, public: Words) -> Words:
        operands = flatten_rows(public), flatten_rows(leaves[: 2 ** len(public) - 1])
        nodes = kernels.evaluate_leaves(bytes([len(public)]), *operands, self._server.server_index)
        return nodes.reshape(2, *public.shape[1:])

    async def open_wires(self, shares: Words) -> Wires:
        return Wires(*await self._server.open_bits(shares))

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        products = (left.public ^ left.mask if self.one else left.mask) & right.public
        products ^= left.public & right.mask
        products = _sum_rows(products, sums_rows)
        products ^= await self._server.take_bits(products.shape)
        return products

    async def evaluate(self, wires: Wires, polynomials: Polynomials) -> Words:
        shape = (len(_list_products(polynomials)), *wires.mask.shape[1:])
        program = _compile_for_server(len(wires.mask), polynomials, self.one != 0)
        return program.run(wires.public, wires.mask, await self._server.take_bits(shape))

    async def decode_index(self, bits: Wires) -> OneHot:
        # The dealt rows select the mask, so the public bits move them to the index.
        rows = await self._server.take_bits((2 ** len(bits.public), bits.public.shape[1]))
        return OneHot(kernels.permute_rows(rows, bits.public), _create_empty_shares(rows[0]))

    async def select_row(self, bits: Wires, rows: Wires) -> tuple[Words, Words]:
        # Dealt row i is the mask of the selected row if the public bits of the index are i.
        one_hot = (await self.decode_index(bits)).rows
        masks = await self._server.take_bits(rows.public.shape)
        terms = (one_hot[:, None] & rows.public) ^ (_decode_planes(bits.public)[:, None] & masks)
        return _sum_rows(terms), one_hot
