"""Table lookups by the exponent and the mantissa of a secret integer. See `Engine.look_up`.

A server sums the table rows that its XOR share of a one-hot index selects. The difference of both
sums is the selected row times a sign, which only the dealer knows. The servers open those signed
rows under masks, and the dealer multiplies the signs into the terms of their products. If the
function only enters a product, it keeps the exponent's sign until then, and its constant is not
opened.
"""

from collections.abc import Sequence

import numpy as np

from duotrain.mpc.decomposition import Decomposed, add_offset, decompose
from duotrain.mpc.engine import MANTISSA_BITS, MantissaTable
from duotrain.mpc.lazy_array import evaluate_part
from duotrain.mpc.party import Party
from duotrain.mpc.tensors import Secret, Shared, Signed
from duotrain.ring import kernels
from duotrain.ring.types import Words


async def look_up(
    party: Party,
    views: Secret,
    exponent_table: Words,
    mantissa_tables: Sequence[MantissaTable],
    is_signed: bool = False,
) -> tuple[Secret, Secret]:
    signed, signs, flag_plane = await _select_rows(party, views, exponent_table, mantissa_tables)
    constant, signed[0] = signed[0][0], signed[0][is_signed:]
    flag_bits, (rows, *factors) = await _open_rows(party, signed, flag_plane)
    multiply_rows = _deal_products if party.is_dealer else _multiply_rows
    if is_signed:
        total = constant + (await multiply_rows(party, rows, factors, signs[1:])).sum(0)
        return Signed(total, signs[0]), flag_bits
    factor_signs = [await party.share_words(signs[0] * sign) for sign in signs[1:]]
    total = (await multiply_rows(party, rows[1:], factors, factor_signs)).sum(0)
    total += signs[0] * (-rows[0] if party.is_dealer else rows[0])
    return add_offset(party, total), flag_bits


async def look_up_products(
    party: Party, views: Secret, exponent_table: Words, mantissa_table: MantissaTable
) -> tuple[Secret, Secret]:
    signed, signs, flag_plane = await _select_rows(
        party, views, exponent_table, [mantissa_table], shares_signs=False
    )
    flag_bits, (rows, factors) = await _open_rows(party, signed, flag_plane)
    sign = await party.share_words(signs[0] * signs[1] if party.is_dealer else rows[0])
    multiply_rows = _deal_products if party.is_dealer else _multiply_rows
    return add_offset(party, await multiply_rows(party, rows, [factors], [sign])), flag_bits


async def multiply_signed(party: Party, value: Secret, factor: Secret) -> Secret:
    # The factor is sign * (opened - mask + offset), and the dealer shares its part without opened.
    if not isinstance(factor, Signed):
        raise TypeError(f"multiply_signed needs a signed result of look_up, not {factor!r}")
    part, sign = evaluate_part(factor.part), factor.sign
    opened_value, opened = await party.gather(
        party.open_low_bits(value, 64), party.open_low_bits(Shared(part), 64)
    )
    if party.is_dealer:
        addend = await party.share_words(sign * (part - opened))
        await party.share_words(sign * opened_value)
        return add_offset(party, -opened_value * addend)
    share = (sign * opened + await party.share_words(part)) * opened_value
    return add_offset(party, share - opened * await party.share_words(part))


async def _select_rows(
    party: Party,
    views: Secret,
    exponent_table: Words,
    mantissa_tables: Sequence[MantissaTable],
    shares_signs: bool = True,
) -> tuple[list[Words], list[Words], Words]:
    """Return shares of each table's signed row and of its sign, and XOR shares of the flag.

    The dealer gets zeros, and always the signs themselves.
    """
    if not isinstance(views, Decomposed):
        views, _ = await decompose(party, views)
    tables = [exponent_table[:, :-1], *(table.rows for table in mantissa_tables)]
    indexes = [views.planes[MANTISSA_BITS:]]
    indexes += [views.planes[list(table.bit_indexes)] for table in mantissa_tables]
    count, signed, signs = views.shape[1], list[Words](), list[Words]()
    flag_plane = np.zeros_like(views.planes[0])
    for table, index in zip(tables, indexes, strict=True):
        # The dealt rows select the index's mask, and the public bits move them to the index.
        one_hot = np.empty((2 ** len(index), index.shape[1]), np.int64)
        if party.is_dealer:
            _decode_planes(index, one_hot)
            is_negative = np.bitwise_xor.reduce(await party.share_bits(one_hot) & one_hot)
            signs.append(1 - 2 * kernels.from_bit_plane(is_negative, count))
            signed.append(np.broadcast_to(np.int64(0), (table.shape[1], count)))
            continue
        one_hot = kernels.permute_rows(await party.share_bits(one_hot), index)
        if not signed:
            flag_plane = np.bitwise_xor.reduce(one_hot[np.flatnonzero(exponent_table[:, -1])])
        # The signed sum of a column of ones is a share of the sign.
        columns = np.ones((len(table), table.shape[1] + shares_signs), np.int64)
        columns[:, : table.shape[1]] = table
        sums = kernels.sum_selected_rows(one_hot, -columns if party.is_primary else columns, count)
        signed.append(sums[: table.shape[1]])
        signs.extend(sums[table.shape[1] :])
    return signed, signs, flag_plane


def _decode_planes(planes: Words, rows: Words) -> None:
    """Fill rows with the one-hot rows of the number whose bits, lowest first, are planes."""
    rows[0] = -1
    for index, plane in enumerate(planes):
        low, high = rows[: 2**index], rows[2**index : 2 ** (index + 1)]
        low ^= np.bitwise_and(low, plane, out=high)


async def _open_rows(
    party: Party, signed: Sequence[Words], flag_plane: Words
) -> tuple[Secret, list[Words]]:
    flag_bits, *opened = await party.gather(
        party.convert_plane(flag_plane, signed[0].shape[1:]),
        *(party.open_low_bits(Shared(words), 64) for words in signed),
    )
    return flag_bits, opened


async def _deal_products(
    party: Party, coefficients: Words, factors: Sequence[Words], signs: Sequence[Words]
) -> Words:
    """Return the offset of coefficients * sum(signs * factors), from the operands' masks."""
    factor_sums = np.zeros_like(coefficients)
    for factor, sign in zip(factors, signs, strict=True):
        await party.share_words(sign * coefficients[: len(factor)])
        factor_sums[: len(factor)] += sign * factor
    offsets: Words = await party.share_words(factor_sums) * coefficients
    return offsets


async def _multiply_rows(
    party: Party, coefficients: Words, factors: Sequence[Words], signs: Sequence[Words]
) -> Words:
    """The servers' side of `_deal_products`, on the opened rows and on shares of the signs."""
    shares = np.zeros_like(coefficients)
    for factor, sign in zip(factors, signs, strict=True):
        terms = sign * coefficients[: len(factor)]
        terms -= await party.share_words(terms)
        terms *= factor
        shares[: len(factor)] += terms
    shares -= await party.share_words(coefficients) * coefficients
    return shares
