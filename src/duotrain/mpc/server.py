"""The engine of one server. This file shows every word that a server sends during a task.

Each of them includes a fresh draw from the sender's stream, which the receiver does not know.
Each word from the dealer includes a fresh draw from the other server's stream. Each method draws
in the same order as its counterpart in dealer.py.
"""

import copy
import functools
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any, Protocol, Self

import numpy as np

from duotrain.mpc.circuit_compiler import CompiledCircuit
from duotrain.mpc.comparison import (
    extract_bit,
    extract_gated_bit,
    extract_shared_mask_bit,
    extract_two_bits,
)
from duotrain.mpc.compound import CompoundOperations
from duotrain.mpc.dealt_tables import truncate_by_tables
from duotrain.mpc.engine import Branch, Shape
from duotrain.mpc.interpolation import interpolate
from duotrain.mpc.lazy_array import broadcast_shapes, evaluate_part, remove_axis
from duotrain.mpc.lockstep import Lockstep
from duotrain.mpc.party import count_primary_rows
from duotrain.mpc.plain import sum_products
from duotrain.mpc.tensors import (
    Bits,
    Doubled,
    Masked,
    Owned,
    OwnerMasked,
    Secret,
    Shared,
    concatenate_secrets,
    require_bits,
)
from duotrain.ring import kernels
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring

_NO_WORDS = np.empty(0, np.int64)


class ServerLink(Protocol):
    """One task's ordered channels. Received arrays are flat and belong to the receiver."""

    def send_to_peer(self, words: Words) -> None: ...
    async def receive_from_peer(self) -> Words: ...
    def send_to_owner(self, words: Words) -> None: ...
    async def receive_material(self, phase: int) -> Words:
        """Return the next words of a phase's material. Phase 0 may have several messages."""


class ServerEngine(CompoundOperations):
    """See `Engine` for the contracts and dealer.py for the phases of the material."""

    is_dealer = False
    interpolate = interpolate
    truncate_by_tables = truncate_by_tables

    def __init__(
        self,
        server_index: int,
        primary_index: int,
        stream: Stream,
        link: ServerLink,
        ring: Ring = FULL_RING,
        narrow_bit_count: int = 0,
        reveal_pads: Stream | None = None,
    ) -> None:
        """narrow_bit_count is that of the task's `DealerEngine`.

        With reveal_pads, a stream of both servers and of no silo, each server reveals directly.
        """
        self._reveal_pads = reveal_pads
        self._narrow_bit_count = narrow_bit_count
        self._ring = ring
        self.server_index = server_index
        self.is_primary = server_index == primary_index
        self.adds_constants = server_index == 0
        self._stream = stream
        self._link = link
        # A bound method would form a cycle, which keeps the material until a garbage collection.
        self._lockstep = Lockstep(functools.partial(_exchange_words, link))
        self._material = [_NO_WORDS]
        """The unused words of each phase so far."""

    def select_ring(self, bit_count: int) -> Self:
        engine = copy.copy(self)
        engine._ring = Ring(bit_count)
        return engine

    async def take_with_inputs(self, shape: Shape, ring: Ring | None = None) -> Words:
        return await self._take_words(shape, len(self._material) - 1, ring)

    async def take_bits(self, shape: Shape) -> Words:
        return await self._take_dealt(shape, 0)

    async def open_bits(self, shares: Words) -> tuple[Words, Words]:
        """Return the bits XOR both servers' fresh masks, and this server's mask."""
        mask = self._stream.draw_words(shares.shape)
        own = shares ^ mask
        own ^= await self._lockstep.exchange(own)
        return own, mask

    async def mask_low_bits(self, value: Secret, bit_count: int) -> Masked:
        if isinstance(value, Masked):
            return value
        ring = Ring(bit_count)
        share = evaluate_part((await self._absorb_offset(value, ring)).part)
        return Masked(*await self._open_words(share, ring), self.server_index)

    async def open_low_bits(self, value: Secret, bit_count: int) -> Words:
        return (await self.mask_low_bits(value, bit_count)).public

    def split_word(self, opened: Words, bit_count: int, constants: Sequence[int]) -> list[Words]:
        return [kernels.to_bit_planes(~constant - opened, bit_count) for constant in constants]

    async def run_circuit(self, circuit: CompiledCircuit, inputs: Sequence[Words]) -> Words:
        plane_size = inputs[0].shape[1]
        arrays = [*inputs, np.full((1, plane_size), self.server_index - 1)]
        for dealer, server in circuit.rounds:
            mask = self._stream.draw_words((server.result_count, plane_size))
            arrays += mask, await self._take_dealt((dealer.result_count, plane_size), 0)
            own = server.run(arrays)
            own ^= mask
            own ^= await self._lockstep.exchange(own)
            arrays.append(own)
        dealer, server = circuit.outputs
        return server.run([*arrays, await self._take_dealt((dealer.result_count, plane_size), 0)])

    async def convert_opened(self, plane: Words, shape: Shape) -> Bits:
        share = kernels.convert_bits(plane, await self._take_words(shape, 0), self.server_index)
        return Bits(share, kernels.from_bit_plane(plane, share.size).reshape(shape))

    async def convert_plane(self, plane: Words, shape: Shape) -> Bits:
        return await self.convert_opened((await self.open_bits(plane))[0], shape)

    async def shift_shares(self, value: Secret, shifts: Sequence[int]) -> list[Secret]:
        share = evaluate_part(self.add_constant(value, 2**62).part)
        plane, _ = await self.open_bits(kernels.get_bit_plane(share, 63))
        mask = await self._take_words(share.shape, 0, Ring(max(shifts) + 1))
        return [
            Shared(kernels.shift_share(share, n, plane, mask, self.server_index)) for n in shifts
        ]

    async def share_bits(self, planes: Words) -> Words:
        return await self._take_dealt(planes.shape, 0)

    async def share_words(self, secret: Words, ring: Ring = FULL_RING) -> Words:
        return await self._take_words(secret.shape, 0, ring)

    def add_constant(self, value: Secret, constant: int | Words) -> Secret:
        shared = value.to_shared()
        if self.server_index != 0:
            return shared
        return Shared(evaluate_part(shared.part) + constant, shared.has_offset)

    def concatenate(self, values: Sequence[Secret], axis: int = 0) -> Secret:
        return concatenate_secrets(values, axis)

    async def mask(self, value: Secret) -> Secret:
        return value if isinstance(value, Owned) else await self._mask(value)

    async def mask_for_owner(self, value: Secret) -> Secret:
        # The offset becomes part of the mask, which the servers' own draws keep uniform.
        public, _ = await self._open_words(evaluate_part(value.to_shared().part))
        return OwnerMasked(public)

    async def extend(self, value: Secret, bit_count: int) -> Secret:
        # This truncates value * 2**shift, whose shares have no carry out of their low bits.
        share = evaluate_part((await self.absorb_offset(value)).part) << (64 - bit_count)
        return (await self.shift_shares(Shared(share), [64 - bit_count]))[0]

    def matmul(self, left: Secret, right: Secret) -> Secret:
        return _compute_product(self._ring.matmul, (left.shape[0], right.shape[1]), left, right)

    def multiply(self, left: Secret, right: Secret) -> Secret:
        shape = broadcast_shapes(left.shape, right.shape)
        return _compute_product(operator.mul, shape, left, right)

    def sum_squares(self, value: Secret, axis: int) -> Secret:
        shape = remove_axis(value.shape, axis)
        return _compute_product(lambda a, b: sum_products(a, b, axis), shape, value, value)

    async def truncate(self, value: Secret, shift: int, has_slack: bool = False) -> Secret:
        shared = await self.absorb_offset(value)
        public = await self.open_low_bits(value if isinstance(value, Masked) else shared, shift + 1)
        plane = await extract_bit(self, public + 2 ** (shift - 1), shift, has_slack)
        return await self._round_share(shared, shift, plane)

    async def is_positive(self, value: Secret, bit_count: int) -> Secret:
        # value > 0 exactly if bit `bit_count` of value + 2**bit_count - 1 is set.
        ring, constant = Ring(bit_count + 1), 2**bit_count - 1
        if isinstance(value, Shared) and value.has_offset:
            # The dealer adds the mask to the offset. It is the XOR of one fresh draw per server,
            # so its bits need no dealing. The secondary's message contains the offset's pad too.
            mask_share = self._stream.draw_words(value.shape)
            share = evaluate_part((await self._absorb_offset(value, ring)).part)
            public = await self._add_peer_share(share, ring) + constant
            plane = await extract_shared_mask_bit(self, public, mask_share, bit_count)
        else:
            public = await self.open_low_bits(value, ring.bit_count) + constant
            plane = await extract_bit(self, public, bit_count)
        return await self.convert_plane(plane, value.shape)

    async def select(self, bits: Secret, value: Secret) -> Secret:
        opened = require_bits(bits).xor_term
        masked = await self._mask(value)
        product = await self._take_words(value.shape, 0)
        bit_share = evaluate_part(bits.part)
        return Shared(kernels.select_share(opened, bit_share, masked.public, masked.part, product))

    async def sum_selected(self, bits: Secret, value: Secret) -> Secret:
        # A bit is its mask plus opened * (1 - 2 * mask), and the dealer sums the first term.
        if not isinstance(value, OwnerMasked):
            raise TypeError(f"sum_selected needs a result of mask_for_owner, not {value!r}")
        opened, products = require_bits(bits).xor_term, await self.take_with_inputs(value.shape)
        share = sum_products(evaluate_part(bits.part), value.public, 1)
        return Shared(share - sum_products(opened, products, 1), has_offset=True)

    async def truncate_with_sign(
        self, value: Secret, shift: int, bit_count: int
    ) -> tuple[Secret, Secret]:
        # The constant of `is_positive` is odd, so it only inverts the rounded value's lowest bit.
        shared = await self.absorb_offset(value)
        constant = 2 ** (shift - 1) + ((2**bit_count - 1) << shift)
        public = await self.open_low_bits(shared, shift + bit_count + 1) + constant
        low_plane, sign_plane = await extract_two_bits(self, public, shift, shift + bit_count)

        async def mask_rounded() -> Secret:
            plane = low_plane if self.server_index else ~low_plane
            return await self._mask(await self._round_share(shared, shift, plane))

        async def convert_sign() -> Secret:
            return await self.convert_plane(await sign_plane, value.shape)

        rounded, bits = await self.gather(mask_rounded(), convert_sign())
        return rounded, bits

    async def truncate_selected(self, bits: Secret, value: Secret, shift: int) -> Secret:
        # The lowest bits of additive shares are XOR shares.
        masked = await self._mask(value)
        selected = await self.select(bits, masked)
        gate = kernels.get_bit_plane(evaluate_part(bits.part), 0)
        plane = await extract_gated_bit(self, masked.public + 2 ** (shift - 1), shift, gate)
        return await self._round_share(selected, shift, plane)

    async def gather(self, *branches: Branch) -> list[Any]:
        return await self._lockstep.gather(branches)

    async def absorb_offset(self, value: Secret, bit_count: int | None = None) -> Secret:
        return await self._absorb_offset(value, Ring(bit_count or self._ring.bit_count))

    async def receive_inputs(
        self, *shapes: Shape, wide_shapes: Sequence[Shape] = ()
    ) -> list[Secret]:
        self._material.append(_NO_WORDS)
        is_narrow = self._narrow_bit_count and len(self._material) == 2
        shares = [await self._receive_narrow(shapes[0])] if is_narrow else []
        shares += [await self.take_with_inputs(shape) for shape in shapes[len(shares) :]]
        shares += [await self.take_with_inputs(shape, FULL_RING) for shape in wide_shapes]
        return list(map(Owned, shares))

    async def _receive_narrow(self, shape: Shape) -> Words:
        """See `DealerEngine._deal_narrow`. The first draw is this server's term of the mask."""
        bit_count = self._narrow_bit_count
        plane_shape = self._stream.draw_words(-(-math.prod(shape) // 64)).shape
        carry_mask = await self._take_words(shape, 0, Ring(self._ring.bit_count - bit_count))
        opened = await self._take_material(plane_shape, 1)
        share = await self.take_with_inputs(shape, Ring(bit_count))
        bias = 0 if self.is_primary else 2 ** (bit_count - 1)
        kernels.widen_share(share, bit_count, bias, opened, carry_mask, self.server_index)
        return share

    async def receive_masked_inputs(self, *shapes: Shape) -> list[Secret]:
        self._material.append(_NO_WORDS)
        phase, ring = len(self._material) - 1, self._ring
        values: list[Secret] = []
        for shape in shapes:
            mask = self._stream.draw_words(shape)
            packed = await self._take_material((ring.count_packed_words(shape),), phase)
            values.append(Masked(ring.unpack(packed, shape), mask, self.server_index))
        return values

    async def reveal(self, value: Secret) -> None:
        # One server combines each row's shares, so that the owner downloads one tensor. Its peer's
        # pad, which the owner knows, hides the sum from it. The owner knows every mask, so
        # bits above the ring would give it further functions of the operands.
        share = evaluate_part(value.to_shared().part)
        if self._reveal_pads is not None:  # The pads cancel, so the owner learns only the sum.
            pad = self._reveal_pads.draw_words(value.shape)
            padded = share - pad if self.server_index else share + pad
            self._link.send_to_owner(self._ring.pack_exactly(padded))
            return
        self._lockstep.round_count += 1
        row_count = count_primary_rows(value.shape)
        own_rows, peer_rows = share[:row_count], share[row_count:]
        if not self.is_primary:
            own_rows, peer_rows = peer_rows, own_rows
        if len(peer_rows):
            pad = self._stream.draw_words(peer_rows.shape)
            self._link.send_to_peer(self._ring.pack_difference(peer_rows, pad))
        if len(own_rows):
            padded = self._ring.unpack_sum(await self._link.receive_from_peer(), own_rows)
            self._link.send_to_owner(self._ring.pack_exactly(padded))

    async def reveal_product(self, left: Secret, right: Secret, addend: Secret) -> None:
        if not (isinstance(left, Masked) and isinstance(right, Masked | Doubled)):
            raise TypeError(f"a product needs masked operands, not {left!r} and {right!r}")
        # The servers' factors are x - d and x + d, where d is the difference of x's two masks. So
        # their products add up to twice the sum of left @ right and the product of the differences.
        share = self._ring.matmul(left.get_doubled_share(), right.get_doubled_share())
        share += evaluate_part((addend * 2).part)
        await self.reveal(Shared(share))

    async def _absorb_offset(self, value: Secret, ring: Ring) -> Shared:
        shared = value.to_shared()
        if not shared.has_offset:
            return shared
        share = await self.take_with_inputs(value.shape, ring)
        share += evaluate_part(shared.part)
        return Shared(share)

    async def _round_share(self, value: Secret, shift: int, plane: Words) -> Shared:
        """Finish a truncation. plane is an XOR share of the lowest bit of its result."""
        # Each server shifts its own share. The sum lacks the carry out of the shares' low bits,
        # which is the XOR of bit `shift` of both shares and of the value. Adding 2**62 makes the
        # value a 63-bit unsigned number.
        share = evaluate_part(value.part)
        if self.server_index == 0:
            share = share + (2**62 + 2 ** (shift - 1))
        carries, signs = kernels.get_bit_plane(share, shift), kernels.get_bit_plane(share, 63)
        planes, _ = await self.open_bits(np.array([carries ^ plane, signs]))
        carry_mask = await self._take_words(value.shape, 0)
        sign_mask = await self._take_words(value.shape, 0, Ring(shift + 1))
        result = kernels.shift_share(share, shift, planes[1], sign_mask, self.server_index)
        result += kernels.convert_bits(planes[0], carry_mask, self.server_index)
        return Shared(result)

    async def _take_words(self, shape: Shape, phase: int, ring: Ring | None = None) -> Words:
        """Return this server's share of dealt ring elements."""
        if not self.is_primary:
            return self._stream.draw_words(shape)
        ring = ring or self._ring
        return ring.unpack(await self._take_dealt((ring.count_packed_words(shape),), phase), shape)

    async def _open_words(self, share: Words, ring: Ring | None = None) -> tuple[Words, Words]:
        """Return the sum of both shares and both servers' fresh masks, and this server's mask."""
        mask = self._stream.draw_words(share.shape)
        return await self._add_peer_share(np.add(share, mask, order="C"), ring or self._ring), mask

    async def _add_peer_share(self, masked_share: Words, ring: Ring) -> Words:
        return ring.unpack_sum(await self._lockstep.exchange(ring.pack(masked_share)), masked_share)

    @property
    def round_count(self) -> int:
        return self._lockstep.round_count

    async def _take_dealt(self, shape: Shape, phase: int) -> Words:
        if not self.is_primary:
            return self._stream.draw_words(shape)
        return await self._take_material(shape, phase)

    async def _take_material(self, shape: Shape, phase: int) -> Words:
        count, material = math.prod(shape), self._material[phase]
        while len(material) < count:
            words = await self._lockstep.wait_for(lambda: self._link.receive_material(phase))
            material = np.concatenate([material, words]) if len(material) else words
        self._material[phase] = material[count:]
        return material[:count].reshape(shape)

    async def _mask(self, value: Secret) -> Masked:
        return await self.mask_low_bits(value, self._ring.bit_count)


async def _exchange_words(link: ServerLink, words: Words) -> Words:
    link.send_to_peer(words)
    return await link.receive_from_peer()


def _compute_product(
    product: Callable[[Words, Words], Words], shape: Shape, left: Secret, right: Secret
) -> Shared:
    """Return this server's share of a bilinear product, which lacks the dealer's offset."""
    if isinstance(left, Owned) and isinstance(right, Owned):
        share = np.zeros(shape, np.int64)
    elif isinstance(left, Owned) and isinstance(right, Masked | OwnerMasked):
        share = product(evaluate_part(left.part), right.public)
    elif isinstance(left, Masked | OwnerMasked) and isinstance(right, Owned):
        share = product(left.public, evaluate_part(right.part))
    elif isinstance(left, Masked) and isinstance(right, Masked):
        share = product(left.get_share(), right.public)
        share -= product(left.public, right.part)
    else:
        raise TypeError(f"a product needs masked operands, not {left!r} and {right!r}")
    return Shared(share, has_offset=True)
