"""Operations that take a value from a narrow ring to 64 bits, in one round. See `Engine`."""

from duotrain.mpc.lazy_array import LazyArray, evaluate_part
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import DealerMasked, Masked, Secret, Shared
from duotrain.ring.wire import Ring


async def mask_high_bits(party: Party, value: Secret, low: Secret, bit_count: int) -> Secret:
    if isinstance(low, Masked):  # The servers' higher bits differ.
        low = Masked(low.public & 2**bit_count - 1, low.part, low.server_index)
    # The difference is a multiple of 2**bit_count, so one share rounds up and the other down.
    difference = party.add_constant(await party.absorb_offset(value) - low, 2**bit_count - 1)
    if not party.is_dealer:
        difference = Shared(evaluate_part(difference.part) >> bit_count)
    high = await party.mask_low_bits(difference, 64 - bit_count)
    mask = evaluate_part(low.part) + (evaluate_part(high.part) << bit_count)
    if isinstance(low, Masked) and isinstance(high, Masked):
        return Masked(low.public + (high.public << bit_count), mask, low.server_index)
    return DealerMasked(LazyArray.from_words(mask))


async def multiply_extended(party: Party, value: Secret, bit_count: int, factors: Secret) -> Secret:
    # With the bias, the value is below 2**(bit_count - 1). So the low bits of public minus those of
    # the mask wrap around exactly if only the mask has its highest bit set.
    if not isinstance(factors, Masked | DealerMasked):
        raise TypeError(f"multiply_extended needs masked factors, not {factors!r}")
    bias, high_ring, low_bits = 2 ** (bit_count - 2), Ring(64 - bit_count), 2**bit_count - 1
    masked = await party.mask_low_bits(party.add_constant(value, bias), bit_count)
    mask, factor_masks = evaluate_part(masked.part), evaluate_part(factors.part)
    top_bits = mask >> (bit_count - 1) & 1
    high_bits = await party.share_words(mask >> bit_count, high_ring)
    top_products = await party.share_words(top_bits * factor_masks, high_ring)
    top_bits = await party.share_words(top_bits, high_ring)
    if not (isinstance(masked, Masked) and isinstance(factors, Masked)):
        return Shared(LazyArray.from_words((mask & low_bits) * factor_masks), has_offset=True)
    public = masked.public & low_bits
    wrap = (1 - (public >> (bit_count - 1))) << bit_count
    share = (public - bias) * factors.get_share() - wrap * top_products
    share += (wrap * top_bits + (high_bits << bit_count) - mask) * factors.public
    return Shared(share, has_offset=True)
