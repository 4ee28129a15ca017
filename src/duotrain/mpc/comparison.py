"""XOR shares of one bit of public - mask, where only the dealer knows mask.

That bit is the XOR of both operands' bits and of the borrow, [public < mask] on the lower bits. The
servers' shares lack the mask's bit, which the dealer adds to the mask under which they open it.

Everything here works on bit planes: one word holds one bit of 64 elements. A product of bits
`public_i XOR mask_i` is linear in the products of subsets of the `mask_i`, which the dealer shares.
So a leaf of a few bits compares without communication, and each level of the tree above the leaves
merges groups of nodes in one round. Each dealer function precedes the servers' counterpart.
"""

from collections.abc import Coroutine, Sequence
from typing import Any, Protocol

import numpy as np

from duotrain.mpc.comparison_tree import Level, Tree, plan_tree, split_leaf_rows
from duotrain.mpc.engine import Shape
from duotrain.ring import kernels
from duotrain.ring.types import Words

PendingPlane = Coroutine[Any, Any, Words]


class BitDealer(Protocol):
    def deal_bits(self, planes: Words) -> Words:
        """Share planes, and return the primary server's share."""

    async def draw_bit_masks(self, shape: Shape) -> Words: ...


class BitServer(Protocol):
    server_index: int

    async def take_bits(self, shape: Shape) -> Words: ...
    async def open_bits(self, shares: Words) -> tuple[Words, Words]: ...


async def deal_bit(
    dealer: BitDealer, mask: Words, bit_index: int, has_slack: bool = False
) -> Words:
    """Return the plane that the shares of `extract_bit` lack."""
    tree = plan_tree(bit_index, has_slack=has_slack)
    planes = _deal_leaves(dealer, mask, bit_index, tree)
    return await _deal_levels(dealer, tree.levels, planes[-1])


async def extract_bit(
    server: BitServer, public: Words, bit_index: int, has_slack: bool = False
) -> Words:
    tree = plan_tree(bit_index, has_slack=has_slack)
    planes, nodes = await _evaluate_leaves(server, public, bit_index, tree)
    return _add_public(server, await _merge_levels(server, tree.levels, nodes), planes[-1])


async def deal_shared_mask_bit(dealer: BitDealer, mask: Words, bit_index: int) -> Words:
    """Like `deal_bit` for a mask of which the servers hold XOR shares, so only its products."""
    tree, planes = plan_tree(bit_index), kernels.to_bit_planes(mask, bit_index + 1)
    tables = kernels.compute_leaf_tables(tree.leaf_sizes, planes[:-1])
    dealer.deal_bits(tables[split_leaf_rows(tree.leaf_sizes)[1]])
    return await _deal_levels(dealer, tree.levels, planes[-1])


async def extract_shared_mask_bit(
    server: BitServer, public: Words, mask_share: Words, bit_index: int
) -> Words:
    tree, planes = plan_tree(bit_index), kernels.to_bit_planes(public, bit_index + 1)
    single_rows, product_rows = split_leaf_rows(tree.leaf_sizes)
    tables = np.empty((tree.leaf_dealt_count, planes.shape[1]), np.int64)
    tables[single_rows] = kernels.to_bit_planes(mask_share, bit_index + 1)[:-1]
    tables[product_rows] = await server.take_bits((len(product_rows), planes.shape[1]))
    nodes = kernels.evaluate_leaves(tree.leaf_sizes, planes[:-1], tables, server.server_index)
    return _add_public(server, await _merge_levels(server, tree.levels, nodes), planes[-1])


async def deal_two_bits(
    dealer: BitDealer, mask: Words, low_index: int, high_index: int
) -> tuple[Words, PendingPlane]:
    tree = plan_tree(high_index, low_index)
    planes = _deal_leaves(dealer, mask, high_index, tree)
    low_plane = await _deal_levels(dealer, tree.levels[:-1], planes[low_index])
    return low_plane, _deal_levels(dealer, tree.levels[-1:], planes[-1])


async def extract_two_bits(
    server: BitServer, public: Words, low_index: int, high_index: int
) -> tuple[Words, PendingPlane]:
    """Like `extract_bit` twice, with one tree. The high bit takes one more round."""
    tree = plan_tree(high_index, low_index)
    planes, nodes = await _evaluate_leaves(server, public, high_index, tree)
    nodes = await _merge_levels(server, tree.levels[:-1], nodes)

    async def merge_root() -> Words:
        return _add_public(server, await _merge_levels(server, tree.levels[-1:], nodes), planes[-1])

    return _add_public(server, nodes, planes[low_index]), merge_root()


async def deal_gated_bit(dealer: BitDealer, mask: Words, bit_index: int) -> Words:
    tree = plan_tree(bit_index, has_gate=True)
    plane = _deal_leaves(dealer, mask, bit_index, tree)[-1]
    dealer.deal_bits(plane)
    return await _deal_levels(dealer, tree.levels, np.zeros_like(plane))


async def extract_gated_bit(server: BitServer, public: Words, bit_index: int, gate: Words) -> Words:
    """Return the bit AND the XOR-shared plane gate, which is the `equal` of an extra top node."""
    tree = plan_tree(bit_index, has_gate=True)
    planes, nodes = await _evaluate_leaves(server, public, bit_index, tree)
    operand_bits = _add_public(server, await server.take_bits((1, len(gate))), planes[-1])
    nodes = await _merge_levels(server, tree.levels[:-1], nodes)
    nodes[-2] ^= operand_bits
    nodes = np.vstack([nodes, np.zeros_like(gate), gate])
    plane: Words = (await _merge_levels(server, tree.levels[-1:], nodes))[0]
    return plane


def _deal_leaves(dealer: BitDealer, mask: Words, bit_index: int, tree: Tree) -> Words:
    planes = kernels.to_bit_planes(mask, bit_index + 1)
    dealer.deal_bits(kernels.compute_leaf_tables(tree.leaf_sizes, planes[:-1]))
    return planes


async def _evaluate_leaves(
    server: BitServer, public: Words, bit_index: int, tree: Tree
) -> tuple[Words, Words]:
    """Return the planes of public up to bit_index, and the leaves' nodes."""
    planes = kernels.to_bit_planes(public, bit_index + 1)
    dealt = await server.take_bits((tree.leaf_dealt_count, planes.shape[1]))
    return planes, kernels.evaluate_leaves(tree.leaf_sizes, planes[:-1], dealt, server.server_index)


async def _deal_levels(dealer: BitDealer, levels: Sequence[Level], result: Words) -> Words:
    for level in levels:
        masks = await dealer.draw_bit_masks((len(level.opened_planes), len(result)))
        dealer.deal_bits(kernels.compute_group_tables(level.group_sizes, masks))
    return result


async def _merge_levels(server: BitServer, levels: Sequence[Level], nodes: Words) -> Words:
    for group_sizes, opened_planes, dealt_count in levels:
        opened, masks = await server.open_bits(nodes.take(opened_planes, 0))
        dealt = await server.take_bits((dealt_count, nodes.shape[1]))
        nodes = kernels.merge_groups(group_sizes, nodes, opened, masks, dealt, server.server_index)
    return nodes


def _add_public(server: BitServer, shares: Words, public_plane: Words) -> Words:
    """Return a share of the first plane of shares XOR public_plane."""
    share: Words = shares[0] if server.server_index else shares[0] ^ public_plane
    return share
