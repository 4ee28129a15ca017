"""Gates on XOR-shared bit planes, for circuits that the dealer and the servers both run.

The last axis of every array counts words of 64 elements. The dealer holds no shares, so that axis
is empty in its arrays and the circuit's XOR gates cost it nothing.
"""

from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np

from duotrain.mpc.comparison import BitDealer, BitServer, deal_leaves, take_leaves
from duotrain.mpc.lazy_array import LazyArray
from duotrain.mpc.tensors import Shared
from duotrain.ring import kernels
from duotrain.ring.types import Words

LOOKUP_BLOCK_WORDS = 8
"""A block's one-hot rows, expanded to words, stay in the L2 cache."""


@dataclass(frozen=True, repr=False)
class Wires:
    """bits = public XOR both servers' masks. The dealer's `mask` is the XOR of the two."""

    public: Words
    mask: Words

    def __getitem__(self, index: Any) -> "Wires":
        return Wires(self.public[index], self.mask[index])


class Gates(Protocol):
    one: int
    """This party's share of the constant 1, in all 64 elements."""

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        """Return shares of the products of all subsets of a mask's bits, and the public bits.

        The first axis of `bits` runs over the subsets' members. The dealer passes the mask's bits,
        and a server the public word's.
        """

    async def open_wires(self, shares: Words) -> Wires:
        """Make bits into operands, in one round."""

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        """Return left AND right with broadcasting. If sums_rows, deal only the XOR over axis 0."""

    async def decode_index(self, bits: Wires) -> Words:
        """Return the one-hot rows of the number whose bits, lowest first, are the rows of bits."""

    def sum_table_rows(self, one_hot: Words, table: Words, count: int) -> Shared:
        """Return the selected row of table as a column per element, times a secret sign.

        The XOR shares differ only in the selected row, so their integer difference is +-1 there.
        """


def _sum_rows(products: Words, sums_rows: bool) -> Words:
    return np.bitwise_xor.reduce(products) if sums_rows else products


def _create_empty_shares(planes: Words) -> Words:
    return np.empty((*planes.shape[:-1], 0), np.int64)


class DealerGates:
    one = 0

    def __init__(self, dealer: BitDealer, word_count: int) -> None:
        self._dealer = dealer
        self._word_count = word_count

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        return _create_empty_shares(deal_leaves(self._dealer, bits)), _create_empty_shares(bits)

    async def open_wires(self, shares: Words) -> Wires:
        shape = (*shares.shape[:-1], self._word_count)
        return Wires(shares, await self._dealer.draw_bit_masks(shape))

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        return self._deal(_sum_rows(left.mask & right.mask, sums_rows))

    async def decode_index(self, bits: Wires) -> Words:
        one_hot = np.full((1, self._word_count), -1, np.int64)
        for plane in bits.mask:
            one_hot = np.concatenate([one_hot & ~plane, one_hot & plane])
        return self._deal(one_hot)

    def sum_table_rows(self, one_hot: Words, table: Words, count: int) -> Shared:
        return Shared(LazyArray.from_zeros((table.shape[1], count)))

    def _deal(self, planes: Words) -> Words:
        self._dealer.deal_bits(planes)
        return _create_empty_shares(planes)


class ServerGates:
    def __init__(self, server: BitServer) -> None:
        self._server = server
        self.one = -1 if server.server_index == 0 else 0

    async def share_leaves(self, bits: Words) -> tuple[Words, Words]:
        return await take_leaves(self._server, bits.shape), bits

    async def open_wires(self, shares: Words) -> Wires:
        return Wires(*await self._server.open_bits(shares))

    async def multiply(self, left: Wires, right: Wires, sums_rows: bool = False) -> Words:
        products = (left.public ^ left.mask if self.one else left.mask) & right.public
        products ^= left.public & right.mask
        products = _sum_rows(products, sums_rows)
        products ^= await self._server.take_bits(products.shape)
        return products

    async def decode_index(self, bits: Wires) -> Words:
        bit_count, word_count = bits.public.shape
        one_hot = await self._server.take_bits((2**bit_count, word_count))
        # The dealt rows select the mask. Each public 1 swaps the rows that differ in its bit.
        for index, plane in enumerate(bits.public):
            pairs = one_hot.reshape(-1, 2, 2**index, word_count)
            pairs ^= ((pairs[:, 0] ^ pairs[:, 1]) & plane)[:, None]
        return one_hot

    def sum_table_rows(self, one_hot: Words, table: Words, count: int) -> Shared:
        columns = np.ascontiguousarray(table.T if self.one else -table.T)
        sums = np.empty((len(columns), 64 * one_hot.shape[1]), np.int64)
        for start in range(0, one_hot.shape[1], LOOKUP_BLOCK_WORDS):
            block = one_hot[:, start : start + LOOKUP_BLOCK_WORDS].ravel()
            rows = kernels.from_bit_plane(block, 64 * block.size).reshape(len(one_hot), -1)
            sums[:, 64 * start : 64 * start + rows.shape[1]] = kernels.matmul(columns, rows)
        return Shared(sums[:, :count])
