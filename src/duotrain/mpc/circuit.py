"""Boolean circuits on the bits of masked words, as polynomials. See journal/compiled-circuits.md.

A bit is a polynomial over GF(2) in public variables, which both servers know, and masks, which the
dealer knows. It is linear in the products of masks, so the servers compute XOR shares of any bit
without a round, from dealt shares of those products. Their number doubles with each factor. A
*wire* resets it: the servers exchange their shares under a fresh mask, and the bit becomes one
public variable plus that mask. circuit_compiler.py turns a circuit into one program per round.
"""

import functools
import operator
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

Monomial = frozenset[int]
"""The AND of the variables with these numbers."""


@dataclass(frozen=True, slots=True)
class Bit:
    """The XOR of monomials."""

    monomials: frozenset[Monomial]

    def __xor__(self, other: "Bit") -> "Bit":
        return Bit(self.monomials ^ other.monomials)

    def __and__(self, other: "Bit") -> "Bit":
        products = [left | right for left in self.monomials for right in other.monomials]
        if len(distinct := frozenset(products)) == len(products):
            return Bit(distinct)
        return Bit(frozenset(term for term, count in Counter(products).items() if count % 2))

    def __invert__(self) -> "Bit":
        return self ^ ONE

    def get_variables(self) -> Monomial:
        return frozenset().union(*self.monomials)


ZERO, ONE = Bit(frozenset()), Bit(frozenset([frozenset()]))


def and_all(bits: Iterable[Bit]) -> Bit:
    return functools.reduce(operator.and_, bits, ONE)


class Word(NamedTuple):
    """The operands of public - mask, lowest bit first. `inverted` has the bits of NOT public."""

    inverted: list[Bit]
    mask: list[Bit]

    def get_equal_bit(self, index: int) -> Bit:
        return self.inverted[index] ^ self.mask[index]


class Wire(NamedTuple):
    """value = public XOR mask. The servers exchange it in round round_number, from 1."""

    value: Bit
    public: int
    mask: int
    round_number: int


class Circuit:
    """Each input is a list of variables, which a party passes as an array of bit planes."""

    def __init__(self) -> None:
        self.dealer_inputs: list[range] = []
        self.server_inputs: list[range] = []
        self.wires: list[Wire] = []
        self.public_variables: set[int] = set()
        self._share_variables: set[int] = set()
        self._opened_bits: dict[Bit, Bit] = {}
        self._round_counts: list[int] = []
        """The number of rounds before the servers have each variable."""

    def add_word(self, bit_count: int, constant_count: int = 1) -> list[Word]:
        """Add an opened word. Each result has its mask, and another constant in its public part."""
        self.dealer_inputs.append(mask := self._create_variables(bit_count))
        publics = [self._create_variables(bit_count) for _ in range(constant_count)]
        self.server_inputs += publics
        self.public_variables.update(*publics)
        return [Word(_create_bits(public), _create_bits(mask)) for public in publics]

    def add_shares(self, bit_count: int) -> list[Bit]:
        """Add XOR-shared bits. Only their wires can enter a product."""
        self.server_inputs.append(shares := self._create_variables(bit_count))
        self._share_variables.update(shares)
        return _create_bits(shares)

    def open_bit(self, value: Bit) -> Bit:
        """Return value as a wire, in the first round in which the servers can compute it."""
        if value not in self._opened_bits:
            self._opened_bits[value] = self._create_wire(value)
        return self._opened_bits[value]

    def split_mask(self, value: Bit) -> tuple[Bit, Bit]:
        """Return the terms of value that the dealer cannot compute, and those that it can."""
        terms = (term for term in value.monomials if term and not term & self.public_variables)
        mask = Bit(frozenset(term for term in terms if not term & self._share_variables))
        return value ^ mask, mask

    def _create_wire(self, value: Bit) -> Bit:
        variables = value.get_variables()
        is_linear = all(len(monomial) <= 1 for monomial in value.monomials)
        if is_linear and not variables & self._share_variables:
            return value
        round_count = max(map(self._round_counts.__getitem__, variables))
        (mask,), (public,) = (self._create_variables(1, round_count + i) for i in range(2))
        self.wires.append(Wire(value, public, mask, round_count + 1))
        self.public_variables.add(public)
        return Bit(frozenset([frozenset([public]), frozenset([mask])]))

    def _create_variables(self, count: int, round_count: int = 0) -> range:
        self._round_counts += [round_count] * count
        return range(len(self._round_counts) - count, len(self._round_counts))


def _create_bits(variables: Iterable[int]) -> list[Bit]:
    return [Bit(frozenset([frozenset([variable])])) for variable in variables]
