"""The circuit that opens the leading 1 of public - mask, and the bits below it, in six rounds.

A view has 16 leaves in four groups. Three rounds compute the borrow into each leaf, and beside them
which leaf has the leading 1. One selects that leaf with the bits below it, one shifts those by the
leaf's leading bit, and one opens the result. See journal/compiled-circuits.md.

A zero test need not wait for the borrows. A bit of the difference is 0 if its incoming borrow is
public XOR mask, and its outgoing borrow is then mask AND NOT public. So all bits from some index
upward are 0 if that bit is, and each further bit is *linked*: it gets the borrow that makes it 0.
"""

from collections.abc import Iterable, Sequence

from duotrain.mpc.borrow_circuits import (
    LEAF_BITS,
    MAX_GROUP_LEAF_COUNT,
    compare_bits,
    list_leaves,
    merge_nodes,
)
from duotrain.mpc.circuit import ONE, ZERO, Bit, Circuit, Word, and_all
from duotrain.mpc.engine import MANTISSA_BITS, VIEW_SHIFT

LEAF_COUNT = 64 // LEAF_BITS


class Difference:
    """The bits of public - mask for one word."""

    def __init__(self, circuit: Circuit, word: Word) -> None:
        self._circuit, self._word = circuit, word
        self._leaves = list_leaves(word, len(word.mask))
        self._borrows: dict[int, Bit] = {}
        self._bits: dict[int, Bit] = {}

    def compute_borrow(self, leaf_index: int) -> Bit:
        """Return the borrow into a leaf, after two rounds."""
        if leaf_index not in self._borrows:
            leaves, size = self._leaves[:leaf_index], MAX_GROUP_LEAF_COUNT
            groups = [leaves[start : start + size] for start in range(0, leaf_index, size)]
            nodes = [merge_nodes(self._circuit, group) for group in groups]
            self._borrows[leaf_index] = merge_nodes(self._circuit, nodes).less
        return self._borrows[leaf_index]

    def open_bit(self, index: int) -> Bit:
        """This takes three rounds for a leaf's lowest bit, and four for the others."""
        if index >= 0 and index not in self._bits:
            borrow = self._circuit.open_bit(self.compute_borrow(index // LEAF_BITS))
            borrow = compare_bits(self._word, index - index % LEAF_BITS, index).get_borrow(borrow)
            self._bits[index] = self._circuit.open_bit(~self._word.get_equal_bit(index) ^ borrow)
        return self._bits.get(index, ZERO)

    def list_zero_tests(self, first_leaf_index: int) -> list[Bit]:
        """Return whether all bits are 0 from each leaf upward, and from bit 64, after 3 rounds."""
        open_bit, tests, upper_factors = self._circuit.open_bit, [ONE], list[Bit]()
        for stop in range(LEAF_COUNT, first_leaf_index, -MAX_GROUP_LEAF_COUNT):
            upper_links, group_links = open_bit(and_all(upper_factors)), ONE
            leaf_links: list[tuple[Bit, Bit]] = []
            for leaf_index in reversed(range(stop - MAX_GROUP_LEAF_COUNT, stop)):
                leaf_links.append(self._open_links(leaf_index))
                group_links &= open_bit(and_all(leaf_links[-1]))
                lowest_bit = self.open_bit(LEAF_BITS * leaf_index)
                tests.append(upper_links & open_bit(group_links) & ~lowest_bit)
            upper_factors += [open_bit(and_all(links)) for links in zip(*leaf_links, strict=True)]
        return tests[::-1]

    def _open_links(self, leaf_index: int) -> tuple[Bit, Bit]:
        """Return whether a leaf's upper bits are linked, and if so, whether the next bit is."""
        word, stop = self._word, LEAF_BITS * (leaf_index + 1)
        inner = and_all(
            word.get_equal_bit(index) ^ compare_bits(word, index - 1, index).less
            for index in range(stop - LEAF_BITS + 1, stop)
        )
        less = self._circuit.open_bit(self._leaves[leaf_index].less)
        return self._circuit.open_bit(inner), word.get_equal_bit(stop) ^ less if stop < 64 else ONE


def open_leading_bits(circuit: Circuit, views: Sequence[Word]) -> list[Bit]:
    """Return the bits of the mantissa and then of the exponent that `Engine.decompose` defines."""
    exponent_bits = (VIEW_SHIFT * (len(views) + 1) - 1).bit_length()
    bits, is_read = [ZERO] * (MANTISSA_BITS + exponent_bits), ONE
    for stop in range(len(views), 0, -2):  # Each further view would double the dealt bits.
        indexes = range(max(0, stop - 2), stop)
        window, exponent, is_zero = _select_window(circuit, views, indexes, exponent_bits)
        is_leaf_read = has_no_higher_bit = circuit.open_bit(is_read)
        for shift in reversed(range(LEAF_BITS)):
            is_leading = has_no_higher_bit & (window[MANTISSA_BITS + shift] if shift else ONE)
            has_no_higher_bit ^= is_leading
            shifted = window[shift : shift + MANTISSA_BITS] + _encode_number(shift, exponent_bits)
            bits = _add_if(is_leading, bits, shifted)
        bits = _add_if(is_leaf_read, bits, [ZERO] * MANTISSA_BITS + exponent)
        is_read &= is_zero
    return list(map(circuit.open_bit, bits))


def _select_window(
    circuit: Circuit, views: Sequence[Word], view_indexes: range, exponent_bits: int
) -> tuple[list[Bit], list[Bit], Bit]:
    """Return the leading leaf with the bits below it, its exponent, and whether there is none."""
    window, exponent, is_zero = [ZERO] * (MANTISSA_BITS + LEAF_BITS), [ZERO] * exponent_bits, ONE
    for view_index in reversed(view_indexes):
        view, first_start = Difference(circuit, views[view_index]), VIEW_SHIFT * (view_index > 0)
        tests = view.list_zero_tests(first_start // LEAF_BITS)
        for index, start in enumerate(range(first_start, 64, LEAF_BITS)):
            is_leading = is_zero & circuit.open_bit(tests[index] ^ tests[index + 1])
            bits = map(view.open_bit, range(start - MANTISSA_BITS, start + LEAF_BITS))
            window = _add_if(is_leading, window, bits)
            leaf_exponent = _encode_number(VIEW_SHIFT * view_index + start, exponent_bits)
            exponent = _add_if(is_leading, exponent, leaf_exponent)
        is_zero &= circuit.open_bit(tests[0])
    return list(map(circuit.open_bit, window)), list(map(circuit.open_bit, exponent)), is_zero


def _add_if(condition: Bit, bits: Sequence[Bit], addends: Iterable[Bit]) -> list[Bit]:
    return [bit ^ (condition & addend) for bit, addend in zip(bits, addends, strict=True)]


def _encode_number(number: int, bit_count: int) -> list[Bit]:
    return [ONE if number >> index & 1 else ZERO for index in range(bit_count)]
