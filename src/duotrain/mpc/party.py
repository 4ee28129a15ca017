"""The steps from which compound operations are written once, for the dealer and both servers.

Where a server holds a share or a public value, the dealer holds the term that the servers lack.
"""

import math
from collections.abc import Sequence
from typing import Protocol

from duotrain.mpc.circuit_compiler import CompiledCircuit
from duotrain.mpc.engine import Engine, Shape
from duotrain.mpc.tensors import Bits, DealerMasked, Masked, Secret
from duotrain.ring.types import Words
from duotrain.ring.wire import Ring

MIN_SPLIT_REVEAL_SIZE = 2**14


def count_primary_rows(shape: Shape) -> int:
    """Return how many rows of a revealed tensor the primary combines. The secondary has the others.

    A half crosses each of the two hops in half the time (journal/fixed-chain.md).
    """
    return shape[0] if math.prod(shape) < MIN_SPLIT_REVEAL_SIZE else -(-shape[0] // 2)


class Party(Engine[Secret], Protocol):
    @property
    def is_dealer(self) -> bool: ...

    @property
    def is_primary(self) -> bool: ...

    @property
    def adds_constants(self) -> bool:
        """Whether this party's share contains the public terms of a value."""

    async def mask_low_bits(self, value: Secret, bit_count: int) -> Masked | DealerMasked: ...

    async def open_low_bits(self, value: Secret, bit_count: int) -> Words:
        """Return the public part of `mask_low_bits`, or its mask at the dealer."""

    def split_word(self, opened: Words, bit_count: int, constants: Sequence[int]) -> list[Words]:
        """Return the inputs for `Circuit.add_word`, from a result of `open_low_bits`."""

    async def run_circuit(self, circuit: CompiledCircuit, inputs: Sequence[Words]) -> Words:
        """Return one plane per output."""

    async def convert_opened(self, plane: Words, shape: Shape) -> Bits:
        """Turn an opened output of a circuit into additive shares, without a round."""

    async def convert_plane(self, plane: Words, shape: Shape) -> Bits:
        """Turn XOR shares into additive shares, in one round."""

    async def shift_shares(self, value: Secret, shifts: Sequence[int]) -> list[Secret]:
        """Return, in one round, value >> shift without the carry out of the shares' low bits.

        value has no offset, and abs(value) < 2**62.
        """

    async def share_bits(self, planes: Words) -> Words:
        """Like `share_words` for XOR shares, but the dealer gets the primary server's share."""

    async def share_words(self, secret: Words, ring: Ring = ...) -> Words:
        """Return a share of the dealer's secret, or that secret. A server passes only its shape."""
