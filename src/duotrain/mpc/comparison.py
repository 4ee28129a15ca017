"""XOR shares of [public < mask] on the low bits, where only the dealer knows mask.

Everything here works on bit planes: one word holds one bit of 64 elements. A product of bits
`public_i XOR mask_i` is linear in the products of subsets of the `mask_i`, which the dealer shares.
So blocks of `LEAF_BITS` bits compare without communication, and each level of the tree above them
merges up to `MAX_ARITY` blocks in one round. See journal/comparison.md for the alternatives.
"""

import functools
import itertools
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from duotrain.mpc.engine import Shape
from duotrain.ring.kernels import to_bit_planes
from duotrain.ring.types import Words

LEAF_BITS = 3
MAX_ARITY = 4


class BitDealer(Protocol):
    def deal_bits(self, planes: Words) -> None: ...
    async def draw_bit_masks(self, shape: Shape) -> Words: ...


class BitServer(Protocol):
    server_index: int

    async def take_bits(self, shape: Shape) -> Words: ...
    async def open_bits(self, shares: Words) -> tuple[Words, Words]: ...


class Product(NamedTuple):
    """An AND of opened wires, and the table row of each subset of them in binary order."""

    wires: tuple[int, ...]
    table_rows: NDArray[np.intp]


class Level(NamedTuple):
    """One round of the tree: each of group_count groups merges arity nodes, lowest bits first.

    The opened wires are `less` of all nodes but the highest, then `equal` from first_equal on.
    The table holds the empty product, each wire's mask, then the dealt products, each of which is
    the AND of two earlier rows.
    """

    group_count: int
    arity: int
    first_equal: int
    wire_count: int
    dealt_factors: tuple[tuple[int, int], ...]
    less_products: tuple[Product, ...]
    equal_product: Product | None


def _create_level(group_count: int, arity: int) -> Level:
    first_equal = int(group_count == 1)  # The root has no `equal` output.
    wire_count = 2 * arity - 1 - first_equal
    equal_wires = {node: arity - 1 + node - first_equal for node in range(first_equal, arity)}
    rows = {wires: row for row, wires in enumerate([(), *((w,) for w in range(wire_count))])}
    dealt_factors: list[tuple[int, int]] = []

    def add_product(wires: tuple[int, ...]) -> Product:
        subsets: list[tuple[int, ...]] = [()]
        for wire in wires:
            subsets += [(*subset, wire) for subset in subsets]
        for subset in subsets:
            if subset not in rows:
                dealt_factors.append((rows[subset[:-1]], rows[subset[-1:]]))
                rows[subset] = len(rows)
        return Product(wires, np.array([rows[subset] for subset in subsets]))

    less_products = tuple(
        add_product((node, *(equal_wires[higher] for higher in range(node + 1, arity))))
        for node in range(arity - 1)
    )
    equal_product = None if first_equal else add_product(tuple(equal_wires.values()))
    return Level(
        group_count,
        arity,
        first_equal,
        wire_count,
        tuple(dealt_factors),
        less_products,
        equal_product,
    )


@functools.cache
def plan_levels(bit_count: int) -> tuple[Level, ...]:
    """Use the fewest levels. A wide group is costly, so the widest are nearest to the root."""
    node_count = -(-bit_count // LEAF_BITS)
    depth = next(depth for depth in itertools.count() if MAX_ARITY**depth >= node_count)
    levels = []
    for remaining in range(depth, 0, -1):
        arity = max(2, -(-node_count // MAX_ARITY ** (remaining - 1)))
        node_count = -(-node_count // arity)
        levels.append(_create_level(node_count, arity))
    return tuple(levels)


def _group_planes(planes: Words, size: int, padding: int) -> Words:
    """Return [index in group, group, word], with padding above the highest plane."""
    missing = -len(planes) % size
    if missing:
        planes = np.concatenate([planes, np.full((missing, planes.shape[1]), padding, np.int64)])
    return planes.reshape(len(planes) // size, size, planes.shape[1]).transpose(1, 0, 2)


def _fold_table(table: Words, public: Words) -> Words:
    """Multiply by the table's last wire, whose bit is public XOR its mask."""
    half = len(table) // 2
    return (table[:half] & public) ^ table[half:]


def deal_leaves(dealer: BitDealer, mask_bits: Words) -> Words:
    """Deal and return the AND of each subset of mask_bits' rows, in binary order."""
    table = np.empty((2 ** len(mask_bits), *mask_bits.shape[1:]), np.int64)
    table[0] = -1
    for index, plane in enumerate(mask_bits):
        np.bitwise_and(table[: 2**index], plane, out=table[2**index : 2 ** (index + 1)])
    dealer.deal_bits(table[1:])
    return table


async def take_leaves(server: BitServer, bits_shape: Shape) -> Words:
    """Return this server's share of the table of `deal_leaves`."""
    bit_count, *shape = bits_shape
    dealt = await server.take_bits((2**bit_count - 1, *shape))
    one = -1 if server.server_index == 0 else 0
    return np.concatenate([np.full((1, *shape), one, np.int64), dealt])


def compare_leaves(table: Words, inverted_public: Words) -> tuple[Words, Words]:
    """Return shares of [public < mask] and [public == mask] for each block."""
    less = np.zeros(table.shape[1:], np.int64)
    for plane in inverted_public[::-1]:
        # Row 0 says that all bits folded so far are equal.
        higher_equal, table = table[0], _fold_table(table, plane)
        less ^= plane & (higher_equal ^ table[0])
    return less, table[0]


async def deal_comparison(dealer: BitDealer, mask: Words, bit_count: int) -> None:
    mask_bits = _group_planes(to_bit_planes(mask, bit_count), LEAF_BITS, 0)
    deal_leaves(dealer, mask_bits)
    for level in plan_levels(bit_count):
        shape = (level.group_count, mask_bits.shape[2])
        first_dealt = 1 + level.wire_count
        table = np.empty((first_dealt + len(level.dealt_factors), *shape), np.int64)
        table[1:first_dealt] = await dealer.draw_bit_masks((level.wire_count, *shape))
        for row, (left, right) in enumerate(level.dealt_factors, first_dealt):
            np.bitwise_and(table[left], table[right], out=table[row])
        dealer.deal_bits(table[first_dealt:])


async def evaluate_comparison(server: BitServer, public: Words, bit_count: int) -> Words:
    """Return this server's XOR share of the result, as one bit plane."""
    one = -1 if server.server_index == 0 else 0
    inverted = ~_group_planes(to_bit_planes(public, bit_count), LEAF_BITS, 0)
    less, equal = compare_leaves(await take_leaves(server, inverted.shape), inverted)
    for level in plan_levels(bit_count):
        less, equal = _group_planes(less, level.arity, 0), _group_planes(equal, level.arity, one)
        shape = less.shape[1:]
        opened, masks = await server.open_bits(
            np.concatenate([less[:-1], equal[level.first_equal :]])
        )
        dealt = await server.take_bits((len(level.dealt_factors), *shape))
        table = np.concatenate([np.full((1, *shape), one, np.int64), masks, dealt])
        less = less[-1]
        for product in level.less_products:
            less = less ^ _evaluate_product(product, table, opened)
        if level.equal_product is not None:
            equal = _evaluate_product(level.equal_product, table, opened)
    result: Words = less[0]
    return result


def _evaluate_product(product: Product, table: Words, opened: Words) -> Words:
    table = table[product.table_rows]
    for wire in reversed(product.wires):
        table = _fold_table(table, opened[wire])
    share: Words = table[0]
    return share
