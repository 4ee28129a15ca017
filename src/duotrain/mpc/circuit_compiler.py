"""Compiles a circuit of circuit.py to one call of `kernels.run_gates` per party and round.

A bit is a sum of products of public variables, each times a coefficient that is a polynomial in the
masks. The dealer shares a basis of those coefficients, without the wires' own masks, of which the
servers draw their shares.

Each party keeps a list of arrays of bit planes that starts with its inputs, of which a server's
last is its share of 1. In each round, the dealer appends the wires' masks. A server appends its
shares of those masks, its shares of the dealt rows, and the wires' public bits.
Before the outputs, it appends one more array of dealt rows.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from duotrain.mpc.circuit import Bit, Circuit, Wire
from duotrain.ring import kernels
from duotrain.ring.types import Words

_Monomial = tuple[int, ...]
"""Variables in ascending order."""
_Polynomial = frozenset[_Monomial]
_Row = tuple[int, int]
"""The index of an array in a party's list, and of a row in that array."""
_Term = tuple[_Monomial, _Row | None]
"""Variables that the party knows, times a row or times 1."""

_ZERO_INDEX, _ONE_INDEX = 0, 1


class GateProgram(NamedTuple):
    gates: Words
    result_count: int
    scratch_count: int
    array_indexes: tuple[int, ...]

    def run(self, arrays: Sequence[Words]) -> Words:
        operands = tuple(map(arrays.__getitem__, self.array_indexes))
        return kernels.run_gates(self.gates, self.result_count, self.scratch_count, operands)


class Stage(NamedTuple):
    """The dealer computes the dealt rows, and a server its shares of the wires or the outputs."""

    dealer: GateProgram
    server: GateProgram


class CompiledCircuit(NamedTuple):
    """An output is the XOR of `output_masks` at the dealer and of the servers' `outputs`."""

    rounds: list[Stage]
    outputs: Stage
    output_masks: GateProgram


def compile_circuit(
    circuit: Circuit, opened: Sequence[Bit], shared: Sequence[Bit] = ()
) -> CompiledCircuit:
    """Both servers get the same planes for the outputs `opened`, and XOR shares for `shared`."""
    parts = [circuit.split_mask(bit) for bit in (*opened, *shared)]
    compiler = _Compiler(circuit)
    rounds = [compiler.add_round(wires) for wires in _list_rounds(circuit, [*opened, *shared])]
    terms = [bit for bit, _ in parts]
    outputs = compiler.add_stage(terms[len(opened) :], terms[: len(opened)])
    masks = compiler.dealer.compile_sums([_list_terms(mask.monomials) for _, mask in parts])
    return CompiledCircuit(rounds, outputs, masks)


def _list_rounds(circuit: Circuit, outputs: Sequence[Bit]) -> list[list[Wire]]:
    """Return the wires of each round, without those on which no output depends."""
    needed = set[int]().union(*(bit.get_variables() for bit in outputs))
    rounds = defaultdict(list)
    for wire in reversed(circuit.wires):
        if wire.public in needed or wire.mask in needed:
            needed |= wire.value.get_variables()
            rounds[wire.round_number].append(wire)
    return [rounds[number][::-1] for number in sorted(rounds)]


def _list_terms(monomials: Iterable[Iterable[int]]) -> list[_Term]:
    return [(tuple(sorted(monomial)), None) for monomial in monomials]


class _Arrays:
    """The layout of one party's list of arrays."""

    def __init__(self, inputs: Iterable[Sequence[int]]) -> None:
        self.row_counts: list[int] = []
        self.rows: dict[_Monomial, _Row] = {}
        for variables in inputs:
            self.append_variables(variables)

    def append_variables(self, variables: Sequence[int]) -> None:
        self.rows |= {(item,): (len(self.row_counts), i) for i, item in enumerate(variables)}
        self.row_counts.append(len(variables))

    def compile_sums(self, sums: Sequence[Sequence[_Term]]) -> GateProgram:
        """Evaluate each sum by Horner's rule, which takes about one gate per term."""
        all_terms = list(itertools.chain(*sums))
        used_rows = {row for _, row in all_terms if row} | {(0, 0)}  # It gives the planes' size.
        used_rows.update(self.rows[item,] for item in set().union(*dict(all_terms)))
        array_indexes = tuple(sorted({array_index for array_index, _ in used_rows}))
        sizes = map(self.row_counts.__getitem__, array_indexes)
        *starts, first_result = itertools.accumulate(sizes, initial=2)
        offsets = dict(zip(array_indexes, starts, strict=True))
        indexes = {None: _ONE_INDEX} | {row: offsets[row[0]] + row[1] for row in used_rows}
        first_scratch, gates = first_result + len(sums), list[tuple[int, int, int, int]]()

        def add_gates(terms: Iterable[_Term], target: int, scratch: int) -> int:
            """Return the index of the row with the sum, which is target if it takes a gate."""
            total, groups = _ZERO_INDEX, defaultdict(list)
            for monomial, row in terms:
                if monomial:
                    groups[monomial[:1]].append((monomial[1:], row))
                elif total == _ZERO_INDEX:
                    total = indexes[row]
                else:
                    gates.append((target, total, _ONE_INDEX, indexes[row]))
                    total = target
            for variable, group in groups.items():
                factors = indexes[self.rows[variable]], add_gates(group, scratch, scratch + 1)
                if (total, factors[1]) == (_ZERO_INDEX, _ONE_INDEX):
                    total = factors[0]
                else:
                    gates.append((target, total, *factors))
                    total = target
            return total

        for target, terms in enumerate(sums, first_result):
            if (total := add_gates(terms, target, first_scratch)) != target:
                gates.append((target, total, _ZERO_INDEX, _ZERO_INDEX))
        table = np.array(gates, np.int64).reshape(-1, 4)
        scratch_count = max(0, int(table.max(initial=0)) + 1 - first_scratch)
        return GateProgram(table, len(sums), scratch_count, array_indexes)


class _Compiler:
    def __init__(self, circuit: Circuit) -> None:
        self.dealer = _Arrays(circuit.dealer_inputs)
        self._server = _Arrays([*circuit.server_inputs, [-1]])
        self._server.rows[()] = self._server.rows[-1,]
        self._public_variables = circuit.public_variables
        self._pivots: dict[_Monomial, tuple[_Polynomial, frozenset[_Row]]] = {}
        """For Gaussian elimination: a polynomial by its largest monomial, and its dealt rows."""

    def add_round(self, wires: Sequence[Wire]) -> Stage:
        for arrays in self.dealer, self._server:
            arrays.append_variables([wire.mask for wire in wires])
        stage = self.add_stage([wire.value for wire in wires])
        self._server.append_variables([wire.public for wire in wires])
        return stage

    def add_stage(self, shared: Sequence[Bit], public: Sequence[Bit] = ()) -> Stage:
        coefficients = list(map(self._list_coefficients, shared))
        polynomials = {polynomial for items in coefficients for _, polynomial in items}
        dealt: list[_Polynomial] = []
        rows = {  # Every party must choose the same basis, so the order is total.
            polynomial: self._find_rows(polynomial, dealt)
            for polynomial in sorted(polynomials, key=lambda item: (len(item), sorted(item)))
        }
        self._server.row_counts.append(len(dealt))
        sums = [_list_terms(bit.monomials) for bit in public]
        for items in coefficients:
            sums.append([(factor, row) for factor, polynomial in items for row in rows[polynomial]])
        return Stage(
            self.dealer.compile_sums(list(map(_list_terms, dealt))), self._server.compile_sums(sums)
        )

    def _list_coefficients(self, bit: Bit) -> list[tuple[_Monomial, _Polynomial]]:
        """Return each product of public variables, with the polynomial that it multiplies."""
        groups = defaultdict(list)
        for monomial in bit.monomials:
            factor = monomial & self._public_variables
            groups[factor].append(tuple(sorted(monomial - factor)))
        return [(tuple(sorted(factor)), frozenset(group)) for factor, group in groups.items()]

    def _find_rows(self, polynomial: _Polynomial, dealt: list[_Polynomial]) -> list[_Row]:
        """Return the rows whose XOR is a server's share of polynomial. This may extend dealt."""
        drawn = [monomial for monomial in polynomial if monomial in self._server.rows]
        needed = remainder = polynomial.difference(drawn)
        rows: frozenset[_Row] = frozenset()
        while remainder and (pivot := self._pivots.get(max(remainder))):
            remainder, rows = remainder ^ pivot[0], rows ^ pivot[1]
        if remainder:
            row = len(self._server.row_counts), len(dealt)
            self._pivots[max(remainder)] = remainder, rows | {row}
            rows = frozenset([row])
            dealt.append(needed)
        return [*map(self._server.rows.__getitem__, drawn), *rows]
