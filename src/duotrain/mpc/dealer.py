"""The engine of the silo that owns a task's rows and deals its correlated randomness.

Each server expands its masks from its own seed. To share a value, the dealer subtracts words of
the secondary server's stream and sends the difference to the primary server, so the secondary
receives nothing but its seed and any masked inputs. Each method draws in the order of its
counterpart in server.py.

Material goes out in phases. Phase 0 depends on the seeds alone. Phase i > 0 holds the owner's
i-th inputs and the offsets that the program needs before the inputs after those.
"""

import copy
import math
import operator
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, Self

import numpy as np

from duotrain.mpc.circuit_compiler import CompiledCircuit
from duotrain.mpc.comparison import (
    deal_bit,
    deal_gated_bit,
    deal_shared_mask_bit,
    deal_two_bits,
)
from duotrain.mpc.compound import CompoundOperations
from duotrain.mpc.dealt_tables import deal_truncation
from duotrain.mpc.engine import Branch, Shape
from duotrain.mpc.interpolation import deal_interpolation
from duotrain.mpc.lazy_array import LazyArray, Part, broadcast_shapes, evaluate_part, remove_axis
from duotrain.mpc.lockstep import Lockstep
from duotrain.mpc.party import count_primary_rows
from duotrain.mpc.plain import sum_products
from duotrain.mpc.tensors import (
    Bits,
    DealerMasked,
    Owned,
    Secret,
    Shared,
    concatenate_secrets,
    require_bits,
)
from duotrain.ring import kernels
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring


class DealerEngine(CompoundOperations):
    """Runs a program without suspending, then hands out its material phase by phase."""

    is_dealer = True
    is_primary = adds_constants = False
    interpolate = deal_interpolation
    truncate_by_tables = deal_truncation

    def __init__(
        self,
        streams: Sequence[Stream],
        primary_index: int,
        ring: Ring = FULL_RING,
        narrow_bit_count: int = 0,
        has_direct_reveals: bool = False,
    ) -> None:
        """Unless narrow_bit_count is 0, the first input fits that many bits with its sign."""
        self._has_direct_reveals = has_direct_reveals
        self.broadcast_counts: Counter[int] = Counter()
        """For each phase, how many of its first arrays go to the secondary too."""
        self._narrow_bit_count = narrow_bit_count
        self._ring = ring
        self._streams = streams
        self._primary_stream = streams[primary_index]
        self._pads = streams[1 - primary_index]
        self._lockstep = Lockstep(_skip_exchange)
        self._independent_material: list[Words] = []
        self._inputs: list[Sequence[Words]] = []
        self._pending_phases: list[list[tuple[Part, Words, Ring]]] = []
        self._pending_outputs: list[tuple[Part, list[Words], int]] = []

    def take_independent_material(self) -> list[Words]:
        material, self._independent_material = self._independent_material, []
        return material

    def take_input_material(self, inputs: Sequence[Words]) -> list[Words]:
        """Bind the owner's next inputs and return that phase's material. Each pad is used once."""
        self._inputs.append(inputs)
        return [
            ring.pack_difference(evaluate_part(value), pad)
            for value, pad, ring in self._pending_phases.pop(0)
        ]

    def count_output_messages(self) -> int:
        """Return how many servers send the next output."""
        return 2 if self._has_direct_reveals else len(self._pending_outputs[0][1])

    def take_output_decoder(self) -> Callable[..., Words]:
        """Compute the next offset now. The function takes the messages, the primary's first."""
        offset, corrections, shift = self._pending_outputs.pop(0)
        rows = evaluate_part(offset)
        if self._has_direct_reveals:
            add_share = self._ring.unpack_sum
            return lambda first, second: self._ring.extend_sign(
                add_share(first, add_share(second, rows)), shift
            )
        for correction in corrections:
            correction += rows[: len(correction)]
            rows = rows[len(correction) :]

        def decode_output(*messages: Words) -> Words:
            totals = list(map(self._ring.unpack_sum, messages, corrections))
            return self._ring.extend_sign(
                np.concatenate(totals) if totals[1:] else totals[0], shift
            )

        return decode_output

    def select_ring(self, bit_count: int) -> Self:
        engine = copy.copy(self)
        engine._ring = Ring(bit_count)
        return engine

    def deal_with_inputs(self, value: LazyArray) -> None:
        self._deal_later(value, self._ring)

    def deal_bits(self, planes: Words) -> Words:
        pad = self._pads.draw_words(planes.shape)
        self._independent_material.append(np.bitwise_xor(planes, pad, out=pad))
        return pad

    async def draw_bit_masks(self, shape: Shape) -> Words:
        first, second = await self._draw_round(shape)
        return np.bitwise_xor(first, second, out=first)

    async def mask_low_bits(self, value: Secret, bit_count: int) -> DealerMasked:
        if isinstance(value, DealerMasked):
            return value
        self._deal_offset(value, Ring(bit_count))
        first, second = await self._draw_round(value.shape)
        mask = np.add(first, second, out=first)
        return DealerMasked(LazyArray.from_words(mask), lambda: mask - 2 * second)

    async def open_low_bits(self, value: Secret, bit_count: int) -> Words:
        return evaluate_part((await self.mask_low_bits(value, bit_count)).part)

    def split_word(self, opened: Words, bit_count: int, constants: Sequence[int]) -> list[Words]:
        return [kernels.to_bit_planes(opened, bit_count)]

    async def run_circuit(self, circuit: CompiledCircuit, inputs: Sequence[Words]) -> Words:
        arrays, plane_size = list(inputs), inputs[0].shape[1]
        for dealer, server in circuit.rounds:
            shape = server.result_count, plane_size
            first, second = (stream.draw_words(shape) for stream in self._streams)
            arrays.append(np.bitwise_xor(first, second, out=first))
            self.deal_bits(dealer.run(arrays))
            await self._lockstep.skip_exchange()
        self.deal_bits(circuit.outputs.dealer.run(arrays))
        return circuit.output_masks.run(arrays)

    async def convert_opened(self, plane: Words, shape: Shape) -> Bits:
        return Bits(LazyArray.from_zeros(shape), self._deal_plane(plane, shape, self._ring))

    async def convert_plane(self, plane: Words, shape: Shape) -> Bits:
        return await self.convert_opened(await self.draw_bit_masks(plane.shape) ^ plane, shape)

    async def shift_shares(self, value: Secret, shifts: Sequence[int]) -> list[Secret]:
        self._require_full_ring()
        plane = await self.draw_bit_masks((-(-math.prod(value.shape) // 64),))
        self._deal_plane(plane, value.shape, Ring(max(shifts) + 1))
        return [Shared(LazyArray.from_zeros(value.shape)) for _ in shifts]

    async def share_bits(self, planes: Words) -> Words:
        return self.deal_bits(planes)

    async def share_words(self, secret: Words, ring: Ring = FULL_RING) -> Words:
        self._require_full_ring()
        self._deal_words(secret, ring)
        return secret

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
        return (await self.shift_shares(await self.absorb_offset(value), [64 - bit_count]))[0]

    def matmul(self, left: Secret, right: Secret) -> Secret:
        return _compute_offset(self._ring.matmul, (left.shape[0], right.shape[1]), left, right)

    def multiply(self, left: Secret, right: Secret) -> Secret:
        shape = broadcast_shapes(left.shape, right.shape)
        return _compute_offset(operator.mul, shape, left, right)

    def sum_squares(self, value: Secret, axis: int) -> Secret:
        shape = remove_axis(value.shape, axis)
        return _compute_offset(lambda a, b: sum_products(a, b, axis), shape, value, value)

    async def truncate(self, value: Secret, shift: int, has_slack: bool = False) -> Secret:
        self._require_full_ring()
        mask = evaluate_part((await self._mask(value)).part)
        plane = await deal_bit(self, mask, shift, has_slack=has_slack)
        return await self._deal_rounding(value.shape, shift, plane)

    async def is_positive(self, value: Secret, bit_count: int) -> Secret:
        if isinstance(value, Shared) and value.has_offset:
            mask, second = (stream.draw_words(value.shape) for stream in self._streams)
            mask ^= second
            self._deal_offset(value + Shared(LazyArray.from_words(mask)), Ring(bit_count + 1))
            await self._lockstep.skip_exchange()
            plane = await deal_shared_mask_bit(self, mask, bit_count)
        else:
            plane = await deal_bit(self, await self.open_low_bits(value, bit_count + 1), bit_count)
        return await self.convert_plane(plane, value.shape)

    async def select(self, bits: Secret, value: Secret) -> Secret:
        bit_mask = require_bits(bits).xor_term
        self._deal_words(bit_mask * evaluate_part((await self._mask(value)).part))
        return Shared(LazyArray.from_zeros(value.shape))

    async def sum_selected(self, bits: Secret, value: Secret) -> Secret:
        bit_mask, mask = require_bits(bits).xor_term, value.part
        self.deal_with_inputs(
            LazyArray(mask.shape, lambda: (1 - 2 * bit_mask) * evaluate_part(mask))
        )
        offset = LazyArray(mask.shape[:1], lambda: -sum_products(bit_mask, evaluate_part(mask), 1))
        return Shared(offset, has_offset=True)

    async def truncate_with_sign(
        self, value: Secret, shift: int, bit_count: int
    ) -> tuple[Secret, Secret]:
        self._require_full_ring()
        mask = evaluate_part((await self._mask(value.to_shared())).part)
        low_plane, sign_plane = await deal_two_bits(self, mask, shift, shift + bit_count)

        async def mask_rounded() -> Secret:
            return await self._mask(await self._deal_rounding(value.shape, shift, low_plane))

        async def convert_sign() -> Secret:
            return await self.convert_plane(await sign_plane, value.shape)

        rounded, bits = await self.gather(mask_rounded(), convert_sign())
        return rounded, bits

    async def truncate_selected(self, bits: Secret, value: Secret, shift: int) -> Secret:
        self._require_full_ring()
        masked = await self._mask(value)
        await self.select(bits, masked)
        plane = await deal_gated_bit(self, evaluate_part(masked.part), shift)
        return await self._deal_rounding(value.shape, shift, plane)

    async def gather(self, *branches: Branch) -> list[Any]:
        return await self._lockstep.gather(branches)

    async def absorb_offset(self, value: Secret, bit_count: int | None = None) -> Secret:
        self._deal_offset(value, Ring(bit_count or self._ring.bit_count))
        return Shared(LazyArray.from_zeros(value.shape))

    async def receive_inputs(
        self, *shapes: Shape, wide_shapes: Sequence[Shape] = ()
    ) -> list[Secret]:
        values = self._start_phase([*shapes, *wide_shapes])
        for index, value in enumerate(values):
            if self._narrow_bit_count and (len(self._pending_phases), index) == (1, 0):
                self._deal_narrow(value)
            else:
                self._deal_later(value, self._ring if index < len(shapes) else FULL_RING)
        return list(map(Owned, values))

    def _deal_narrow(self, value: LazyArray) -> None:
        """Share the input's low bits, and move the other bits' bytes to phase 0.

        The two short shares add up to the value plus carry * 2**bit_count. Both servers get the
        carry XOR a mask bit, which has a term from each server's stream and is dealt ahead.
        """
        bit_count, plane_shape = self._narrow_bit_count, (-(-math.prod(value.shape) // 64),)
        first, second = (stream.draw_words(plane_shape) for stream in self._streams)
        carry_mask = first ^ second
        self._deal_plane(carry_mask, value.shape, Ring(self._ring.bit_count - bit_count))
        pad = self._pads.draw_words(value.shape)
        pad -= 2 ** (bit_count - 1)

        def open_carries() -> Words:
            return kernels.get_carry_plane(value.evaluate(), pad, bit_count) ^ carry_mask

        opened = LazyArray(plane_shape, open_carries), np.zeros(plane_shape, np.int64), FULL_RING
        self._pending_phases[0] += opened, (value, pad, Ring(bit_count))
        self.broadcast_counts[1] = 1

    async def receive_masked_inputs(self, *shapes: Shape) -> list[Secret]:
        values: list[Secret] = []
        for value in self._start_phase(shapes):
            mask = np.add(*(stream.draw_words(value.shape) for stream in self._streams))
            self._pending_phases[-1].append((value, -mask, self._ring))
            values.append(DealerMasked(LazyArray.from_words(mask)))
        self.broadcast_counts[len(self._pending_phases)] = len(values)
        return values

    async def reveal(self, value: Secret) -> None:
        self._add_output(value.to_shared().part, 0)

    async def reveal_product(self, left: Secret, right: Secret, addend: Secret) -> None:
        get_left, get_right = _require_difference(left), _require_difference(right)
        doubled = addend * 2

        def compute_offset() -> Words:
            offset = self._ring.matmul(get_left() * -2, get_right())
            return offset + evaluate_part(doubled.part) if doubled.has_offset else offset

        self._add_output(LazyArray((left.shape[0], right.shape[1]), compute_offset), 1)

    def _start_phase(self, shapes: Sequence[Shape]) -> list[LazyArray]:
        """Return the owner's inputs of a new phase."""
        phase_index, inputs = len(self._pending_phases), self._inputs
        self._pending_phases.append([])

        def create_input(index: int, shape: Shape) -> LazyArray:
            return LazyArray(shape, lambda: inputs[phase_index][index].reshape(shape))

        return [create_input(*item) for item in enumerate(shapes)]

    def _add_output(self, offset: Part, shift: int) -> None:
        if self._has_direct_reveals:
            self._pending_outputs.append((offset, [], shift))
            return
        row_count, *row_shape = offset.shape
        count = count_primary_rows(offset.shape)
        pads = [self._pads.draw_words((count, *row_shape))]
        if count < row_count:
            pads.append(self._primary_stream.draw_words((row_count - count, *row_shape)))
        self._pending_outputs.append((offset, pads, shift))

    async def _mask(self, value: Secret) -> DealerMasked:
        return await self.mask_low_bits(value, self._ring.bit_count)

    async def _draw_round(self, shape: Shape) -> list[Words]:
        """Return each server's mask for one message, and stop where the servers exchange it."""
        masks = [stream.draw_words(shape) for stream in self._streams]
        await self._lockstep.skip_exchange()
        return masks

    async def _deal_rounding(self, shape: Shape, shift: int, plane: Words) -> Shared:
        """plane is what the servers' shares of the result's lowest bit lack."""
        carry_mask, sign_mask = await self.draw_bit_masks((2, len(plane)))
        self._deal_plane(carry_mask ^ plane, shape, self._ring)
        self._deal_plane(sign_mask, shape, Ring(shift + 1))
        return Shared(LazyArray.from_zeros(shape))

    def _deal_plane(self, plane: Words, shape: Shape, ring: Ring) -> Words:
        """Deal and return the bits of plane as zeros and ones."""
        bits = kernels.from_bit_plane(plane, math.prod(shape)).reshape(shape)
        self._deal_words(bits, ring)
        return bits

    def _deal_offset(self, value: Secret, ring: Ring) -> None:
        shared = value.to_shared()
        if shared.has_offset and self._pending_phases:
            self._deal_later(shared.part, ring)
        elif shared.has_offset:
            self._deal_words(evaluate_part(shared.part), ring)

    def _require_full_ring(self) -> None:
        if self._ring != FULL_RING:
            raise TypeError(f"this operation needs 64 bits, not {self._ring.bit_count}")

    def _deal_words(self, value: Words, ring: Ring | None = None) -> None:
        pad = self._pads.draw_words(value.shape)
        self._independent_material.append((ring or self._ring).pack_difference(value, pad))

    def _deal_later(self, value: Part, ring: Ring) -> None:
        self._pending_phases[-1].append((value, self._pads.draw_words(value.shape), ring))


async def _skip_exchange(words: Words) -> Words:
    return words


def _require_difference(value: Secret) -> Callable[[], Words]:
    if not isinstance(value, DealerMasked) or value.get_difference is None:
        raise TypeError(f"reveal_product needs operands that both servers masked, not {value!r}")
    return value.get_difference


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
