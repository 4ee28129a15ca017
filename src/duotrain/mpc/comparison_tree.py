"""Chooses the leaves and groups of a comparison from its bit count. See comparison.py.

A leaf of n bits costs 2**n - 1 dealt bits per element and no round. A level of groups costs a
round, and a group's dealt bits double with each node. journal/comparison.md has the figures.
"""

import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

MAX_LEAF_BITS = 5
MAX_ARITY = 5
MAX_DEPTH = 3
ROUND_COST = 48
"""A tree takes one more round if that saves more than this many transferred bits per element."""

_Subtree: TypeAlias = int | tuple["_Subtree", ...]
"""A leaf's bit count, or a group's nodes with the lowest bits first."""
_Candidate = tuple[int, _Subtree]
"""The transferred bits per element, and the subtree."""


class Level(NamedTuple):
    """One round. Node i has the planes 2 * i (`less`) and 2 * i + 1 (`equal`)."""

    group_sizes: bytes
    opened_planes: NDArray[np.intp]
    dealt_count: int


class Tree(NamedTuple):
    leaf_sizes: bytes
    leaf_dealt_count: int
    levels: tuple[Level, ...]


@functools.cache
def plan_tree(
    bit_count: int, low_bit_count: int = 0, has_gate: bool = False, has_slack: bool = False
) -> Tree:
    """Return the cheapest tree whose groups divide their bits evenly.

    If low_bit_count is set, the root's lowest node covers exactly that many bits. If has_gate is
    true, the root has one more node above all bits, which the caller supplies. If has_slack is
    true, rounds cost nothing.
    """
    candidates = [
        (cost + (0 if has_slack else ROUND_COST * depth), depth, root)
        for depth in range(1 if low_bit_count or has_gate else 0, MAX_DEPTH + 1)
        for cost, root in _list_subtrees(bit_count, depth, False, low_bit_count, has_gate)
    ]
    _, depth, root = min(candidates, key=lambda candidate: candidate[0])
    nodes, levels = [root], []
    for index in range(depth):
        groups = [node for node in nodes if isinstance(node, tuple)]
        levels.append(_create_level([len(group) + (has_gate and not index) for group in groups]))
        nodes = list(itertools.chain(*groups))
    leaf_sizes = bytes(node for node in nodes if isinstance(node, int))
    return Tree(leaf_sizes, sum(2**size - 1 for size in leaf_sizes), tuple(reversed(levels)))


@functools.cache
def split_leaf_rows(leaf_sizes: bytes) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the rows of the leaves' tables that hold one bit of the mask, and the other rows."""
    is_single = np.array([n.bit_count() == 1 for size in leaf_sizes for n in range(1, 2**size)])
    return np.flatnonzero(is_single), np.flatnonzero(~is_single)


@functools.cache
def _choose_subtree(bit_count: int, depth: int, has_equal: bool) -> _Candidate | None:
    candidates = _list_subtrees(bit_count, depth, has_equal)
    return min(candidates, key=lambda candidate: candidate[0], default=None)


def _list_subtrees(
    bit_count: int, depth: int, has_equal: bool, low_bit_count: int = 0, has_gate: bool = False
) -> Iterator[_Candidate]:
    """Nothing reads the `equal` output of a subtree that starts at bit 0, so it has none."""
    if depth == 0:
        if bit_count <= MAX_LEAF_BITS:
            yield 2**bit_count - 1, bit_count
        return
    low_sizes = [low_bit_count] if low_bit_count else []
    for count in range(1, min(MAX_ARITY - len(low_sizes), bit_count - low_bit_count) + 1):
        size, remainder = divmod(bit_count - low_bit_count, count)
        sizes = low_sizes + [size + (index < remainder) for index in range(count)]
        choices = [
            _choose_subtree(size, depth - 1, has_equal or index > 0)
            for index, size in enumerate(sizes)
        ]
        if len(children := [choice for choice in choices if choice]) == len(choices):
            arity = len(children) + has_gate
            cost = _count_dealt(arity, has_equal) + 2 * len(_list_opened(arity, has_equal))
            yield cost + sum(child[0] for child in children), tuple(child[1] for child in children)


def _count_dealt(arity: int, has_equal: bool) -> int:
    subset_count: int = 2 ** (arity - 1) - 1
    return (2 + has_equal) * subset_count - (arity - 1)


def _list_opened(arity: int, has_equal: bool) -> list[int]:
    """Return a group's opened planes in the order of native/comparison.h."""
    lowest_equal = [1] if has_equal and arity > 1 else []
    return [*range(0, 2 * arity - 2, 2), *range(3, 2 * arity, 2), *lowest_equal]


def _create_level(group_sizes: Sequence[int]) -> Level:
    opened_planes, dealt_count, start = [], 0, 0
    for arity in group_sizes:
        opened_planes += [start + plane for plane in _list_opened(arity, start > 0)]
        dealt_count += _count_dealt(arity, start > 0)
        start += 2 * arity
    return Level(bytes(group_sizes), np.array(opened_planes, np.intp), dealt_count)
