"""The engine of the silo that owns a task's rows and deals its correlated randomness.

Each server expands its masks from its own seed. To share a value, the dealer subtracts words of
the secondary server's stream and sends the difference to the primary server, so the secondary
receives nothing but its seed. Each method draws in the same order as its twin in server.py.

Material goes out in phases. Phase 0 depends on the seeds alone. Phase i > 0 holds the owner's
i-th inputs and the offsets that the program needs before the inputs after those.
"""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from duotrain.mpc.comparison import deal_comparison
from duotrain.mpc.engine import Branch, MantissaTable, Shape
from duotrain.mpc.gates import DealerGates
from duotrain.mpc.lazy_array import LazyArray, Part, evaluate_part, remove_axis
from duotrain.mpc.lockstep import Lockstep
from duotrain.mpc.lookup import look_up_on_shares
from duotrain.mpc.plain import sum_products
from duotrain.mpc.tensors import Bits, DealerMasked, Owned, Secret, Shared, concatenate_secrets
from duotrain.ring import kernels
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring

_NO_WORDS = np.empty(0, np.int64)


class DealerEngine:
    """Runs a program without suspending, then hands out its material phase by phase."""

    def __init__(
        self, streams: Sequence[Stream], primary_index: int, ring: Ring = FULL_RING
    ) -> None:
        self._ring = ring
        self._streams = streams
        self._pads = streams[1 - primary_index]
        self._lockstep = Lockstep(_skip_exchange)
        self._independent_material: list[Words] = []
        self._inputs: list[Sequence[Words]] = []
        self._pending_phases: list[list[tuple[Part, Words]]] = []
        self._pending_outputs: list[tuple[Shared, Words]] = []

    def take_independent_material(self) -> list[Words]:
        material, self._independent_material = self._independent_material, []
        return material

    def take_input_material(self, inputs: Sequence[Words]) -> list[Words]:
        """Bind the owner's next inputs and return that phase's material. Each pad is used once."""
        self._inputs.append(inputs)
        return [
            self._ring.pack(np.subtract(evaluate_part(value), pad, out=pad))
            for value, pad in self._pending_phases.pop(0)
        ]

    def take_output_decoder(self) -> Callable[[Words], Words]:
        """Compute the next offset now. The function decodes the primary's next message."""
        value, correction = self._pending_outputs.pop(0)
        correction += evaluate_part(value.part)

        def decode_output(message: Words) -> Words:
            words = self._ring.unpack(message, correction.shape)
            return self._ring.extend_sign(np.add(words, correction, out=correction))

        return decode_output

    def deal_bits(self, planes: Words) -> None:
        pad = self._pads.draw_words(planes.shape)
        self._independent_material.append(np.bitwise_xor(planes, pad, out=pad))

    async def draw_bit_masks(self, shape: Shape) -> Words:
        first, second = await self._draw_round(shape)
        return np.bitwise_xor(first, second, out=first)

    def add_constant(self, value: Secret, constant: int | Words) -> Secret:
        return value.to_shared()

    def concatenate(self, values: Sequence[Secret], axis: int = 0) -> Secret:
        return concatenate_secrets(values, axis)

    async def mask(self, value: Secret) -> Secret:
        return value if isinstance(value, Owned) else await self._mask(value)

    async def mask_for_owner(self, value: Secret) -> Secret:
        offset = value.to_shared().part
        first, second = await self._draw_round(value.shape)
        return DealerMasked(LazyArray(value.shape, lambda: first + second - evaluate_part(offset)))

    async def extend(self, value: Secret, bit_count: int) -> Secret:
        self._require_full_ring()
        await self.absorb_offset(value)
        (sign_mask,) = await self._draw_opening_masks(1, value.shape)
        return self._deal_sign_mask(sign_mask, 64 - bit_count)

    def matmul(self, left: Secret, right: Secret) -> Secret:
        return _compute_offset(kernels.matmul, (left.shape[0], right.shape[1]), left, right)

    def multiply(self, left: Secret, right: Secret) -> Secret:
        shape = np.broadcast_shapes(left.shape, right.shape)
        return _compute_offset(operator.mul, shape, left, right)

    def sum_squares(self, value: Secret, axis: int) -> Secret:
        shape = remove_axis(value.shape, axis)
        return _compute_offset(lambda a, b: sum_products(a, b, axis), shape, value, value)

    async def truncate(self, value: Secret, shift: int) -> Secret:
        self._require_full_ring()
        mask = evaluate_part((await self._mask(value)).part)
        await deal_comparison(self, mask, shift)
        carry_mask, sign_mask = await self._draw_opening_masks(2, value.shape)
        self._deal_words(carry_mask ^ ((mask >> shift) & 1))
        return self._deal_sign_mask(sign_mask, shift)

    async def is_positive(self, value: Secret, bit_count: int) -> Secret:
        mask = evaluate_part((await self._mask(value)).part)
        await deal_comparison(self, mask, bit_count)
        (bit_mask,) = await self._draw_opening_masks(1, value.shape)
        bit_mask ^= (mask >> bit_count) & 1
        self._deal_words(bit_mask)
        return Bits(LazyArray.from_zeros(value.shape), bit_mask)

    async def select(self, bits: Secret, value: Secret) -> Secret:
        if not isinstance(bits, Bits):
            raise TypeError(f"select needs the result of is_positive, not {bits!r}")
        self._deal_words(bits.xor_term * evaluate_part((await self._mask(value)).part))
        return Shared(LazyArray.from_zeros(value.shape))

    async def look_up(
        self, views: Secret, exponent_table: Words, mantissa_tables: Sequence[MantissaTable]
    ) -> list[Secret]:
        self._require_full_ring()
        mask = evaluate_part((await self._mask(views)).part)
        gates = DealerGates(self, -(-views.shape[1] // 64))
        return await look_up_on_shares(
            self, gates, self._lockstep, mask, exponent_table, mantissa_tables
        )

    async def gather(self, *branches: Branch) -> list[Any]:
        return await self._lockstep.gather(branches)

    async def absorb_offset(self, value: Secret) -> Secret:
        shared = value.to_shared()
        if shared.has_offset:
            if self._pending_phases:
                self._deal_later(shared.part)
            else:
                self._deal_words(evaluate_part(shared.part))
        return Shared(LazyArray.from_zeros(value.shape))

    async def receive_inputs(self, *shapes: Shape) -> list[Secret]:
        phase_index, inputs = len(self._pending_phases), self._inputs
        self._pending_phases.append([])

        def receive_input(index: int, shape: Shape) -> Owned:
            value = LazyArray(shape, lambda: inputs[phase_index][index].reshape(shape))
            self._deal_later(value)
            return Owned(value)

        return [receive_input(index, shape) for index, shape in enumerate(shapes)]

    async def reveal(self, value: Secret) -> None:
        self._pending_outputs.append((value.to_shared(), self._pads.draw_words(value.shape)))

    async def _mask(self, value: Secret) -> DealerMasked:
        if isinstance(value, DealerMasked):
            return value
        await self.absorb_offset(value)
        first, second = await self._draw_round(value.shape)
        return DealerMasked(LazyArray.from_words(np.add(first, second, out=first)))

    async def _draw_round(self, shape: Shape) -> list[Words]:
        """Return each server's mask for one message, and stop where the servers exchange it."""
        masks = [stream.draw_words(shape) for stream in self._streams]
        await self._lockstep.exchange(_NO_WORDS)
        return masks

    async def _draw_opening_masks(self, plane_count: int, shape: Shape) -> list[Words]:
        """Return the masks under which the servers open bit planes, as zeros and ones."""
        count = math.prod(shape)
        planes = await self.draw_bit_masks((plane_count, -(-count // 64)))
        return [kernels.from_bit_plane(plane, count).reshape(shape) for plane in planes]

    def _deal_sign_mask(self, sign_mask: Words, shift: int) -> Shared:
        self._deal_words(sign_mask, Ring(shift + 1))
        return Shared(LazyArray.from_zeros(sign_mask.shape))

    def _require_full_ring(self) -> None:
        if self._ring != FULL_RING:
            raise TypeError(f"this operation needs 64 bits, not {self._ring.bit_count}")

    def _deal_words(self, value: Words, ring: Ring | None = None) -> None:
        pad = self._pads.draw_words(value.shape)
        np.subtract(value, pad, out=pad)
        self._independent_material.append((ring or self._ring).pack(pad))

    def _deal_later(self, value: Part) -> None:
        self._pending_phases[-1].append((value, self._pads.draw_words(value.shape)))


async def _skip_exchange(words: Words) -> Words:
    return words


def _compute_offset(
    product: Callable[[Words, Words], Words], shape: Shape, left: Secret, right: Secret
) -> Shared:
    """Return the term of a product that the servers cannot compute."""
    forms = {type(left), type(right)}
    if not forms <= {DealerMasked, Owned}:
        raise TypeError(f"a product needs masked operands, not {left!r} and {right!r}")

    def compute() -> Words:
        offset = product(evaluate_part(left.part), evaluate_part(right.part))
        return np.negative(offset, out=offset) if len(forms) == 2 else offset

    return Shared(LazyArray(shape, compute), has_offset=True)
