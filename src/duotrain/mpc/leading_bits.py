"""The circuit that finds the leading 1 of public - mask, and the bits below it, in six rounds.

A view has GROUP_COUNT groups of BLOCK_COUNT blocks of BLOCK_BITS bits. Three rounds compute the
borrows, and beside them which group has the leading 1. Three more select that group, its leading
block and that block's leading bit. See journal/optimizer-rounds.md for the alternatives.

Arrays have the axes [bit, block, group, view, word], or the last few of those.
"""

import functools
import itertools

import numpy as np

from duotrain.mpc.engine import MANTISSA_BITS, VIEW_SHIFT
from duotrain.mpc.gates import Gates, Monomial, Polynomials, flatten_rows
from duotrain.mpc.lockstep import Lockstep
from duotrain.ring.types import Words

BLOCK_BITS = BLOCK_COUNT = GROUP_COUNT = 4
GROUP_BITS = BLOCK_BITS * BLOCK_COUNT
UPPER_GROUP = VIEW_SHIFT // GROUP_BITS
"""Only view 0 can have the leading 1 below this group."""


def _list_borrow_terms(node_count: int) -> tuple[Monomial, ...]:
    """Return `less` of the lowest nodes. Wires 0 to 2 are `less` of nodes 0 to 2, wires 3 to 5 are
    `equal` of nodes 1 to 3, and the term of the highest node's own `less` is left out."""
    return tuple((node, *range(3 + node, 2 + node_count)) for node in range(node_count - 1))


_BLOCK_PREFIXES = (
    *(_list_borrow_terms(count) for count in (2, 3, 4)),
    *(((6, *range(3, 2 + count)),) for count in (2, 3, 4)),
)
"""`less`, then `equal`, of 2, 3 and 4 nodes. Wire 6 is `equal` of node 0."""

_GROUP_BORROWS = (
    *(_list_borrow_terms(count) for count in (2, 3, 4)),
    *(
        tuple((*term, 3 + 3 * group + block) for term in (*_list_borrow_terms(group), (group - 1,)))
        for group in (1, 2, 3)
        for block in range(3)
    ),
)
"""`less` of 2, 3 and 4 groups, then each borrow into a group AND each of its three wires."""


async def find_leading_bits(gates: Gates, lockstep: Lockstep, planes: Words) -> tuple[Words, Words]:
    """Return shares of the exponent's and the mantissa's bits. planes is [bit, view, word]."""
    blocks = planes.reshape(GROUP_COUNT, BLOCK_COUNT, BLOCK_BITS, *planes.shape[1:])
    circuit = _Circuit(gates, lockstep, *await gates.share_leaves(blocks.swapaxes(0, 2).copy()))
    rows, is_leading = await circuit.compute_candidates()
    del circuit
    used_rows, indexes = _index_candidates(planes.shape[1])
    wires = await gates.open_wires(np.concatenate([rows[used_rows], is_leading]))
    window = await gates.multiply(wires[len(used_rows) :, None], wires[indexes], sums_rows=True)
    del rows, wires
    window, block_index = await _select_window(gates, window, BLOCK_BITS)
    mantissa, bit_index = await _select_window(gates, window, 1)
    return np.concatenate([bit_index, block_index, _encode_index(is_leading)]), mantissa


async def _select_window(gates: Gates, bits: Words, stride: int) -> tuple[Words, Words]:
    """Shift bits right by 0 to 3 strides, as the highest 1 among their last three rows says.

    Return the remaining bits and the stride count. For a stride of 1, those rows are the highest
    bits, and otherwise they follow them.
    """
    wires = await gates.open_wires(bits)
    width = len(bits) - 3 - (1 if stride == 1 else 3 * stride)
    counts = np.array([flags.bit_length() for flags in range(8)])
    rows = wires[np.add.outer(stride * counts, np.arange(width))]
    window, one_hot = await gates.select_row(wires[-3:], rows)
    return window, _encode_index(one_hot, counts)


def _encode_index(one_hot: Words, values: Words | None = None) -> Words:
    """Return the bits of the selected row's value, which is its index by default."""
    values = np.arange(len(one_hot)) if values is None else values
    bit_indexes = range(int(values.max()).bit_length())
    return np.array([np.bitwise_xor.reduce(one_hot[values >> bit & 1 == 1]) for bit in bit_indexes])


@functools.cache
def _list_candidates(view_count: int) -> Words:
    """Return the group and the view of each candidate, lowest first."""
    pairs = itertools.product(range(view_count), range(GROUP_COUNT))
    return np.array([(group, view) for view, group in pairs if not view or group >= UPPER_GROUP]).T


@functools.cache
def _index_candidates(view_count: int) -> tuple[Words, Words]:
    """Return the rows of `compute_candidates` that `_select_window` needs, and their indexes.

    A candidate has the MANTISSA_BITS below it, its own bits, and the flags of its upper blocks.
    """
    groups, views = _list_candidates(view_count)[:, :, None]
    bits = GROUP_BITS * groups + np.arange(-MANTISSA_BITS, GROUP_BITS)
    flags = 64 + GROUP_COUNT * np.arange(BLOCK_COUNT - 1) + groups
    rows = np.hstack([bits, flags]) * view_count + views
    used_rows, indexes = np.unique(np.maximum(rows, -1), return_inverse=True)
    return used_rows, indexes.reshape(rows.shape)


@functools.cache
def _list_enabled_products(view_count: int) -> Polynomials:
    """AND each boundary's wire with that of the lowest boundary of every higher view."""
    starts = range(GROUP_COUNT - 1, GROUP_COUNT - 1 + 2 * (view_count - 1), 2)
    return tuple(
        ((wire, *(start for start in starts if start > wire)),) for wire in range(starts.stop)
    )


class _Circuit:
    """A candidate is a group that may have the leading 1, and a boundary is its lowest bit."""

    def __init__(self, gates: Gates, lockstep: Lockstep, leaves: Words, public: Words) -> None:
        self._gates, self._gather = gates, lockstep.gather
        self._view_count = public.shape[3]
        self._groups, self._views = _list_candidates(self._view_count)
        prefixes = [gates.compare_leaves(leaves, public[:n]) for n in range(1, BLOCK_BITS + 1)]
        self._less, self._equal = np.stack(prefixes, axis=1)
        self._unborrowed = leaves[2 ** np.arange(BLOCK_BITS) - 1] ^ (public & gates.one)
        # Subtracting 1 from the public bits of a block inverts them up to the lowest 1.
        is_zero, lowered = np.full_like(public[0], -1), np.empty_like(public)
        for bit, plane in enumerate(public):
            np.bitwise_xor(plane, is_zero, out=lowered[bit])
            is_zero &= lowered[bit]
        self._is_near = self._equal[-1] ^ gates.compare_leaves(leaves, lowered)[1]
        """Whether a block of public - mask is 0 or 1 without its borrow."""
        for block in range(1, BLOCK_COUNT):
            is_zero[block] &= is_zero[block - 1]
        self._is_public_zero = is_zero
        """Whether the public bits of a group are 0 up to and including each block."""

    async def compute_candidates(self) -> tuple[Words, Words]:
        """Return the rows of `_apply_borrows`, and whether each candidate has the leading 1."""
        (less, equal), is_one = await self._gather([self._merge_blocks(), self._test_for_one()])
        (borrows, total), lowered = await self._gather(
            [self._compute_borrows(less, equal), self._compare_lowered(less[-1], equal[-1], is_one)]
        )
        is_below = lowered ^ total[self._views[1:]]
        candidates, is_below = await self._gather(
            [
                self._apply_borrows(borrows),
                self._evaluate(is_below, _list_enabled_products(self._view_count)),
            ]
        )
        is_leading = np.concatenate([is_below, np.full_like(is_below[:1], self._gates.one)])
        is_leading[1:] ^= is_below
        return candidates, is_leading

    async def _evaluate(self, shares: Words, polynomials: Polynomials) -> Words:
        return await self._gates.evaluate(await self._gates.open_wires(shares), polynomials)

    async def _merge_blocks(self) -> tuple[Words, Words]:
        """Return `less` and `equal` of the lowest 1 to 4 blocks of each group."""
        less, equal = self._less[-1].copy(), self._equal[-1].copy()
        wires = np.concatenate([less[:-1], equal[1:], equal[:1]])
        products = await self._evaluate(wires, _BLOCK_PREFIXES)
        less[1:] ^= products[:3]
        equal[1:] = products[3:]
        return less, equal

    async def _test_for_one(self) -> Words:
        """Return whether public - mask is 1 without its borrow, in the group at each boundary."""
        wires = self._is_near.copy()
        wires[1:] &= self._is_public_zero[:-1]
        wires = (wires ^ self._equal[-1])[:, self._groups[1:], self._views[1:]]
        is_one: Words = np.zeros_like(self._is_near[0])
        (is_one[self._groups[1:], self._views[1:]],) = await self._evaluate(
            wires, (((0, 1, 2, 3),),)
        )
        return is_one

    async def _compute_borrows(self, less: Words, equal: Words) -> tuple[Words, Words]:
        """Return the borrow into each block, and out of each view."""
        passes = equal[:-1, 1:].swapaxes(0, 1)
        wires = np.concatenate([less[-1, :-1], equal[-1, 1:], *passes])
        products = await self._evaluate(wires, _GROUP_BORROWS)
        outgoing = less[-1].copy()
        outgoing[1:] ^= products[:3]
        borrows = np.concatenate([np.zeros_like(less[:1]), less[:-1]])
        borrows[0, 1:] = outgoing[:-1]
        borrows[1:, 1:] ^= products[3:].reshape(passes.shape).swapaxes(0, 1)
        return borrows, outgoing[-1]

    async def _compare_lowered(self, less: Words, equal: Words, is_one: Words) -> Words:
        """Return [public - K < mask] XOR [public < K] for the value K of each boundary.

        XOR [public < mask], that is whether the view is below K, modulo 2**64.
        """
        views, starts = self._views[1:], self._groups[1:, None]
        is_zero = self._is_public_zero[-1][:, views]
        less, equal, is_one = less[:, views], equal[:, views], is_one[:, views]
        borrow = np.zeros_like(is_zero[0])  # Of the public subtraction.
        for group in range(1, GROUP_COUNT):
            borrow |= np.where(starts == group, -1, 0)
            lowered_less = (less[group] ^ equal[group]) & ~is_zero[group]
            less[group] ^= (less[group] ^ lowered_less) & borrow
            equal[group] ^= (equal[group] ^ is_one[group]) & borrow
            borrow &= is_zero[group]
        wires = np.concatenate([less[:-1], equal[1:]])
        (product,) = await self._evaluate(wires, (_list_borrow_terms(GROUP_COUNT),))
        result: Words = product ^ less[-1] ^ (borrow & self._gates.one)
        return result

    async def _apply_borrows(self, borrows: Words) -> Words:
        """Return the views' bits, then whether each upper block is not 0, and then a row of 0s."""
        is_used = np.zeros(borrows.shape[:-1], bool)
        is_used[:, UPPER_GROUP:] = is_used[:, :, 0] = True
        is_used[-MANTISSA_BITS // BLOCK_BITS :, UPPER_GROUP - 1] = True
        factors = np.concatenate([self._equal[:-1], self._is_near[None]])
        wires = await self._gates.open_wires(np.concatenate([borrows[None], factors])[:, is_used])
        factors[:, is_used] = await self._gates.multiply(wires[:1], wires[1:])
        bits = self._unborrowed ^ np.concatenate([borrows[None], self._less[:-1] ^ factors[:-1]])
        is_nonzero = (self._equal[-1] ^ factors[-1] ^ self._gates.one)[1:]
        rows = [flatten_rows(planes, -1) for planes in (bits.swapaxes(0, 2), is_nonzero)]
        return np.concatenate([*rows, np.zeros_like(rows[0][:1])])
