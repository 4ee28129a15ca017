"""Operations that share the rounds and the openings of several truncations. See `Engine`.

Each server shifts its own share. That estimate is ready after one round, and lacks only the carry
out of the shares' low bits, which takes a comparison. So whatever follows a truncation can start
on the estimate, and add the carry's effect at the end. See journal/optimizer-rounds.md.
"""

from collections.abc import Sequence

import numpy as np

from duotrain.mpc.comparison_tree import plan_tree
from duotrain.mpc.engine import Rounding, round_to_nearest
from duotrain.mpc.lazy_array import LazyArray, evaluate_part
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import Bits, Secret, Shared
from duotrain.ring.kernels import get_bit_plane
from duotrain.ring.types import Words


async def estimate_shift(party: Party, value: Secret, shift: int) -> Secret:
    return (await party.shift_shares(await party.absorb_offset(value), [shift]))[0]


async def truncate_each(
    party: Party, value: Secret, roundings: Sequence[Rounding], parities: Sequence[Secret] = ()
) -> list[Secret]:
    value = await party.absorb_offset(value)
    planes = [get_bit_plane(evaluate_part(parity.to_shared().part), 0) for parity in parities]
    estimates, carries = await party.gather(
        _estimate_results(party, value, roundings),
        _convert_carries(party, value, roundings, planes)
        if planes
        else _compute_carries(party, value, roundings),
    )
    return [estimate + carry for estimate, carry in zip(estimates, carries, strict=True)]


async def square_truncations(party: Party, value: Secret, shifts: Sequence[int]) -> list[Secret]:
    value, roundings = await party.absorb_offset(value), [round_to_nearest(n) for n in shifts]

    async def mask_estimates() -> list[Secret]:
        estimates = await _estimate_results(party, value, roundings)
        return await party.gather(*map(party.mask, estimates))

    estimates, carries = await party.gather(
        mask_estimates(), _compute_carries(party, value, roundings)
    )
    return [
        party.multiply(estimate, estimate) + await party.select(carry, estimate) * 2 + carry
        for estimate, carry in zip(estimates, carries, strict=True)
    ]


async def truncate_twice(
    party: Party, value: Secret, shift: int, base: Secret, factor: int, second_shift: int
) -> tuple[Secret, Secret]:
    value, base = await party.absorb_offset(value), await party.absorb_offset(base)
    first, second = round_to_nearest(shift), round_to_nearest(second_shift)
    high_factor, low_factor = divmod(factor, 2**second_shift)

    async def estimate_operand() -> tuple[Secret, Secret]:
        (estimate,) = await _estimate_results(party, value, [first])
        return estimate, base + estimate * factor

    async def compute_second_carries(operand: Secret) -> list[Bits]:
        """Return the carry of the operand's truncation, and whether low_factor adds another."""
        opened = await party.open_low_bits(operand, second_shift + 1)
        constants = second.offset, second.offset + low_factor
        without, with_factor = await party.extract_bits(opened, constants, second_shift)
        planes = without ^ _get_share_bits(party, operand, second), without ^ with_factor
        return await party.gather(*(party.convert_plane(plane, value.shape) for plane in planes))

    async def finish_second() -> tuple[Secret, Secret, list[Bits]]:
        async def estimate_both() -> tuple[Secret, Secret]:
            estimate, operand = await estimate_operand()
            return estimate, (await _estimate_results(party, operand, [second]))[0]

        if shift + second_shift < 63:
            # The first estimate's correction of the wrap changes no bit that the comparison reads.
            operand: Secret = base + _shift_locally(party, value, first) * factor
            estimates, carries = await party.gather(
                estimate_both(), compute_second_carries(operand)
            )
            return *estimates, carries
        estimate, operand = await estimate_operand()
        (second_estimate,), carries = await party.gather(
            _estimate_results(party, operand, [second]), compute_second_carries(operand)
        )
        return estimate, second_estimate, carries

    (carry,), (estimate, second_estimate, (second_carry, factor_carry)) = await party.gather(
        _compute_carries(party, value, [first]), finish_second()
    )
    correction = carry * high_factor + await _multiply_bits(party, carry, factor_carry)
    return estimate + carry, second_estimate + second_carry + correction


async def _estimate_results(
    party: Party, value: Secret, roundings: Sequence[Rounding]
) -> list[Secret]:
    shifted = await party.shift_shares(value, [rounding.shift for rounding in roundings])
    if party.is_dealer:
        return shifted
    share = evaluate_part(value.part)
    return [
        result + _shift_locally(party, Shared(share & (2**rounding.shift - 1)), rounding)
        for result, rounding in zip(shifted, roundings, strict=True)
    ]


def _shift_locally(party: Party, value: Secret, rounding: Rounding) -> Secret:
    if party.is_dealer:
        return value
    return Shared(evaluate_part(party.add_constant(value, rounding.offset).part) >> rounding.shift)


def _get_share_bits(party: Party, value: Secret, rounding: Rounding) -> Words | int:
    """Return the lowest bits of this party's share of the estimate."""
    if party.is_dealer:
        return 0
    share = evaluate_part(party.add_constant(value, rounding.offset).part)
    return get_bit_plane(share, rounding.shift)


async def _convert_carries(
    party: Party, value: Secret, roundings: Sequence[Rounding], planes: Sequence[Words]
) -> list[Bits]:
    """A carry is the XOR of the lowest bits of the result (planes) and of the estimate's shares."""
    return await party.gather(
        *(
            party.convert_plane(plane ^ _get_share_bits(party, value, rounding), value.shape)
            for rounding, plane in zip(roundings, planes, strict=True)
        )
    )


async def _compute_carries(
    party: Party, value: Secret, roundings: Sequence[Rounding]
) -> list[Bits]:
    opened = await party.open_low_bits(value, max(rounding.shift for rounding in roundings) + 1)

    async def compute_carry(rounding: Rounding) -> Bits:
        planes = await party.extract_bits(opened, [rounding.offset], rounding.shift)
        return (await _convert_carries(party, value, [rounding], list(planes)))[0]

    if len(roundings) != 2 or not (low_index := _find_shared_index(*roundings)):
        return await party.gather(*map(compute_carry, roundings))
    low, high = roundings
    plane, pending = await party.extract_two_bits(opened, high.offset, low_index, high.shift)
    if low_index == low.shift:
        planes = [plane, await pending]
    else:
        planes = await party.gather(_add_next_bit(party, opened, low_index, plane), pending)
    return await _convert_carries(party, value, roundings, planes)


def _find_shared_index(low: Rounding, high: Rounding) -> int:
    """Return the bit of the high rounding's sum from which the low result's lowest bit follows.

    Return 0 if there is none, or if one tree for both would take a further round.
    """
    high_offset = high.offset % 2 ** (low.shift + 1)
    is_half_below = low == round_to_nearest(low.shift) and high_offset == 0
    index = low.shift if low.offset == high_offset else is_half_below * (low.shift - 1)
    if not index or low.shift >= high.shift:
        return 0
    return index * (len(plan_tree(high.shift, index).levels) <= len(plan_tree(high.shift).levels))


async def _add_next_bit(party: Party, opened: Words, bit_index: int, plane: Words) -> Words:
    """Return plane, which is a bit of the opened value, XOR the next bit, in one round.

    With p and m the public and the mask's bit, that bit XOR its outgoing borrow is
    (m AND NOT p) XOR (plane AND (p XOR m)).
    """
    lower, upper = (get_bit_plane(opened, bit_index + step) for step in (0, 1))
    gates = party.create_gates(opened.size)
    mask_share, difference = await gates.share_leaves(lower[None])
    wire = await gates.open_wires(mask_share if party.is_dealer else mask_share ^ plane)
    product = await gates.multiply(wire, difference)
    return upper if party.is_dealer else product[0] ^ mask_share[0] & ~lower ^ upper & gates.one


async def _multiply_bits(party: Party, left: Bits, right: Bits) -> Secret:
    """With a bit = opened + sign * mask, where sign = 1 - 2 * opened, no round is needed."""
    mask_product = await party.share_words(left.xor_term * right.xor_term)
    if party.is_dealer:
        return Shared(LazyArray.from_zeros(left.shape))
    signs = (1 - 2 * left.xor_term) * (1 - 2 * right.xor_term)
    terms = left * right.xor_term + right * left.xor_term + Shared(signs * mask_product)
    return party.add_constant(terms, np.negative(left.xor_term * right.xor_term))
