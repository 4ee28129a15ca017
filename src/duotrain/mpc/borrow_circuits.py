"""The borrows of public - mask, as parts of a circuit. See circuit.py."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

from duotrain.mpc.circuit import ONE, ZERO, Bit, Circuit, Word

LEAF_BITS = 4
MAX_GROUP_LEAF_COUNT = 4


class Node(NamedTuple):
    """[public < mask] and [public == mask] on a range of bits."""

    less: Bit
    equal: Bit

    def get_borrow(self, incoming: Bit) -> Bit:
        return self.less ^ (self.equal & incoming)


def join_nodes(nodes: Sequence[Node]) -> Node:
    """Return the node of adjacent ranges, lowest first."""
    return functools.reduce(
        lambda low, high: Node(high.get_borrow(low.less), high.equal & low.equal),
        nodes,
        Node(ZERO, ONE),
    )


def compare_bits(word: Word, start: int, stop: int) -> Node:
    """This takes no round, and 2**(stop - start) - 1 dealt bits."""
    return join_nodes(
        [Node(word.inverted[i] & word.mask[i], word.get_equal_bit(i)) for i in range(start, stop)]
    )


def list_leaves(word: Word, bit_count: int) -> list[Node]:
    starts = range(0, bit_count, LEAF_BITS)
    return [compare_bits(word, start, min(start + LEAF_BITS, bit_count)) for start in starts]


def open_node(circuit: Circuit, node: Node) -> Node:
    return Node(*map(circuit.open_bit, node))


def merge_nodes(circuit: Circuit, nodes: Sequence[Node]) -> Node:
    """Like `join_nodes`, after one round that opens every factor."""
    if len(nodes) <= 1:
        return join_nodes(nodes)
    lower = [open_node(circuit, node) for node in nodes[:-1]]
    return join_nodes([*lower, Node(nodes[-1].less, circuit.open_bit(nodes[-1].equal))])


def open_borrow(circuit: Circuit, nodes: Sequence[Node]) -> Bit:
    """Merge nodes and open the borrow out of them, both in the same round.

    For the wires x = X + a and y = Y + b, x * y = X * Y + (x * b + a * y + a * b). The term in
    parentheses needs no public part of either wire, so the servers open it together with them.
    If y is the borrow out of the lower nodes, a * y is a product of the same kind.
    """
    borrows: list[Bit] = []
    for node in nodes:
        less, equal, total = *node, ZERO
        for lower, borrow in reversed(list(zip(nodes, borrows, strict=False))):
            equal_public, equal_mask = circuit.split_mask(circuit.open_bit(equal))
            borrow_public, borrow_mask = circuit.split_mask(borrow)
            total ^= equal_public & borrow_public
            less ^= ((equal ^ equal_mask) & borrow_mask) ^ (equal_mask & lower.less)
            equal = equal_mask & lower.equal
        borrows.append(total ^ circuit.open_bit(less))
    return borrows[-1]


def open_word_bit(circuit: Circuit, word: Word, index: int, addend: Bit = ZERO) -> Bit:
    """Open bit `index` of public - mask, XOR addend, in at most two rounds."""
    nodes = list_leaves(word, index)
    if len(nodes) > 2:
        group_count = -(-len(nodes) // MAX_GROUP_LEAF_COUNT)
        edges = [-(-len(nodes) * i // group_count) for i in range(group_count + 1)]
        opened = [open_node(circuit, node) for node in nodes]
        nodes = [join_nodes(opened[edges[i] : edges[i + 1]]) for i in range(group_count)]
    nodes[-1] = Node(nodes[-1].less ^ addend, nodes[-1].equal)
    return open_borrow(circuit, nodes) ^ ~word.get_equal_bit(index)
