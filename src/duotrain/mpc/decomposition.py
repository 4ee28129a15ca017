"""One opening and one circuit for all that reads the bits of a value. See `Engine.decompose`."""

import functools
from collections.abc import Sequence

from duotrain.mpc.borrow_circuits import LEAF_BITS
from duotrain.mpc.circuit import Circuit
from duotrain.mpc.circuit_compiler import CompiledCircuit, compile_circuit
from duotrain.mpc.lazy_array import LazyArray
from duotrain.mpc.leading_bits import Difference, open_leading_bits
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import Secret, Shared
from duotrain.ring import kernels
from duotrain.ring.types import Words


class Decomposed(Shared):
    """planes has the outputs of `open_leading_bits`."""

    __slots__ = ("planes",)

    def __init__(self, value: Shared, planes: Words) -> None:
        super().__init__(value.part, value.has_offset)
        self.planes = planes


async def decompose(
    party: Party, views: Secret, constant: int = 0, shifts: Sequence[int] = ()
) -> tuple[Decomposed, list[Secret]]:
    low_view, *high_views = await party.open_low_bits(views, 64)
    inputs = party.split_word(low_view, 64, [0, constant])
    for view in high_views:
        inputs += party.split_word(view, 64, [0])
    planes = await party.run_circuit(_compile_circuit(views.shape[0], tuple(shifts)), inputs)
    stop = len(planes) - len(shifts)
    parities = [kernels.from_bit_plane(plane, views.shape[1]) for plane in planes[stop:]]
    decomposed = Decomposed(views.to_shared(), planes[:stop])
    return decomposed, [add_offset(party, parity) for parity in parities]


def add_offset(party: Party, part: Words) -> Shared:
    """part is a server's share, or the offset at the dealer."""
    return Shared(LazyArray.from_words(part) if party.is_dealer else part, has_offset=True)


@functools.cache
def _compile_circuit(view_count: int, shifts: tuple[int, ...]) -> CompiledCircuit:
    if any(shift % LEAF_BITS for shift in shifts):
        raise ValueError(f"shifts must be multiples of {LEAF_BITS}, not {shifts}")
    circuit = Circuit()
    low_view, operand = circuit.add_word(64, constant_count=2)
    views = [low_view, *(circuit.add_word(64)[0] for _ in range(1, view_count))]
    difference = Difference(circuit, operand)
    parities = [
        difference.compute_borrow(shift // LEAF_BITS) ^ ~operand.get_equal_bit(shift)
        for shift in shifts
    ]
    return compile_circuit(circuit, open_leading_bits(circuit, views), parities)
