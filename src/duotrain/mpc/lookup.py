"""Table lookups by the exponent and the mantissa of a secret integer. See `Engine.look_up`.

A server sums the table rows that its XOR share of a one-hot index selects. The difference of both
sums is the selected row times a sign, which only the dealer knows. The servers open those signed
rows under masks, and the dealer multiplies the signs into the terms of their products.
"""

from collections.abc import Sequence

import numpy as np

from duotrain.mpc.engine import MantissaTable
from duotrain.mpc.gates import Gates
from duotrain.mpc.lazy_array import LazyArray
from duotrain.mpc.leading_bits import find_leading_bits
from duotrain.mpc.lockstep import Lockstep
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import Secret, Shared
from duotrain.ring import kernels
from duotrain.ring.types import Words


async def look_up_on_shares(
    party: Party,
    gates: Gates,
    lockstep: Lockstep,
    views: Secret,
    exponent_table: Words,
    mantissa_tables: Sequence[MantissaTable],
    is_primary: bool = False,
) -> tuple[Secret, Secret]:
    count = views.shape[1]
    planes = [kernels.to_bit_planes(view, 64) for view in await party.open_low_bits(views, 64)]
    exponent, mantissa = await find_leading_bits(gates, lockstep, np.stack(planes, axis=1))
    wires = await gates.open_wires(np.concatenate([mantissa, exponent]))
    one_hots = [await gates.decode_index(wires[len(mantissa) :])]
    for bit_indexes, _ in mantissa_tables:
        one_hots.append(await gates.decode_index(wires[list(bit_indexes)]))

    # The flags' column becomes ones, whose signed sum is a share of the exponent's sign.
    flags, coefficients = exponent_table[:, -1] != 0, exponent_table.copy()
    coefficients[:, -1] = 1
    tables = [coefficients, *(table.rows for table in mantissa_tables)]
    if party.is_dealer:
        signs = [1 - 2 * kernels.from_bit_plane(rows.is_negative, count) for rows in one_hots]
        flag_plane = np.zeros_like(one_hots[0].is_negative)
        signed = [np.broadcast_to(np.int64(0), (table.shape[1], count)) for table in tables]
    else:
        flag_plane = np.bitwise_xor.reduce(one_hots[0].rows[: len(flags)][flags])
        signed = [
            kernels.sum_selected_rows(one_hot.rows, -table if is_primary else table, count)
            for one_hot, table in zip(one_hots, tables, strict=True)
        ]
    del one_hots
    exponent_sign, signed[0] = signed[0][-1].copy(), signed[0][:-1]
    flag_bits, rows, *factors = await party.gather(
        party.convert_plane(flag_plane, (count,)),
        *(party.open_low_bits(Shared(words), 64) for words in signed),
    )
    if party.is_dealer:
        return await _deal_products(party, rows, factors, signs), flag_bits
    return await _sum_products(party, rows, factors, exponent_sign), flag_bits


async def _deal_products(
    party: Party, rows: Words, factors: Sequence[Words], signs: Sequence[Words]
) -> Secret:
    """rows and factors are the masks of the exponent's and of the mantissa tables' signed rows."""
    factor_sums = np.zeros_like(rows[1:])
    for factor, table_sign in zip(factors, signs[1:], strict=True):
        sign = signs[0] * table_sign
        await party.share_words(sign)
        await party.share_words(sign * rows[1 : 1 + len(factor)])
        factor_sums[: len(factor)] += sign * factor
    await party.share_words(factor_sums)
    offset = (factor_sums * rows[1:]).sum(0) - signs[0] * rows[0]
    return Shared(LazyArray.from_words(offset), has_offset=True)


async def _sum_products(
    party: Party, rows: Words, factors: Sequence[Words], exponent_sign: Words
) -> Secret:
    """The servers' twin of `_deal_products`, on the opened rows."""
    share = exponent_sign * rows[0]
    for factor in factors:
        coefficients = rows[1 : 1 + len(factor)]
        terms = await party.share_words(share) * coefficients
        terms -= await party.share_words(coefficients)
        share += (terms * factor).sum(0)
    share -= (await party.share_words(rows[1:]) * rows[1:]).sum(0)
    return Shared(share, has_offset=True)
