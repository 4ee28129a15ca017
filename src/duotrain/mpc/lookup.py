"""Table lookups by the exponent and the mantissa of a secret integer. See `Engine.look_up`.

The circuit takes the bits of public - mask, finds the leading 1 and selects the bits below it.
Bit arrays have the axes [bit, segment, word]. The segments, of VIEW_SHIFT bits each, are the lower
half of view 0 and then the upper half of every view.
"""

from collections.abc import Sequence

import numpy as np

from duotrain.mpc.comparison import compare_leaves
from duotrain.mpc.engine import MANTISSA_BITS, VIEW_SHIFT, Engine, MantissaTable
from duotrain.mpc.gates import Gates
from duotrain.mpc.lockstep import Lockstep
from duotrain.mpc.tensors import Secret
from duotrain.ring.kernels import to_bit_planes
from duotrain.ring.types import Words

BLOCK_BITS = 4
"""Borrows inside a block of this many bits need no round, for 2**BLOCK_BITS - 1 dealt bits."""


async def look_up_on_shares(
    engine: Engine[Secret],
    gates: Gates,
    lockstep: Lockstep,
    words: Words,
    exponent_table: Words,
    mantissa_tables: Sequence[MantissaTable],
) -> list[Secret]:
    """`words` is the masked views' public part at a server, and their mask at the dealer."""
    planes = np.stack([to_bit_planes(view, 64) for view in words], axis=1)
    exponent, mantissa = await _find_leading_bits(gates, lockstep, planes)

    async def read_row(one_hot: Words, table: Words) -> Secret:
        ones = np.ones((len(table), 1), np.int64)
        signed = gates.sum_table_rows(one_hot, np.hstack([table, ones]), words.shape[1])
        operands = await engine.mask(signed)
        return engine.multiply(operands[:-1], operands[-1:])

    wires = await gates.open_wires(mantissa)
    rows = [read_row(exponent, exponent_table)]
    for bit_indexes, table in mantissa_tables:
        rows.append(read_row(await gates.decode_index(wires[list(bit_indexes)]), table))
    return await lockstep.gather(rows)


async def _find_leading_bits(
    gates: Gates, lockstep: Lockstep, planes: Words
) -> tuple[Words, Words]:
    """Return shares of the exponent's one-hot rows and of the mantissa's bits."""
    blocks = planes.reshape(64 // BLOCK_BITS, BLOCK_BITS, *planes.shape[1:]).swapaxes(0, 1)
    leaves, public = await gates.share_leaves(blocks)
    mask = leaves[2 ** np.arange(BLOCK_BITS)]
    # A bit of public - mask that is 0 passes on a borrow exactly if public < mask in that bit. So
    # with bit i at 0, bit i + 1 is a linear function, and no zero test waits for the borrows.
    unborrowed = mask ^ (public & gates.one)
    local_borrows = _cut_segments(_join_blocks(mask & ~public), 0)
    stays_zero = _cut_segments(_join_blocks(unborrowed), 0)[1:] ^ local_borrows[:-1] ^ gates.one
    borrows, is_zero_above = await lockstep.gather(
        [_compute_borrows(gates, leaves, public), _multiply_higher(gates, stays_zero)]
    )

    bits = _cut_segments(_join_blocks(unborrowed ^ borrows), MANTISSA_BITS)
    bit_wires, zero_above = await lockstep.gather(
        [gates.open_wires(bits), gates.open_wires(is_zero_above)]
    )
    is_zero = is_zero_above ^ await gates.multiply(zero_above, bit_wires[MANTISSA_BITS:])
    is_leading = is_zero ^ np.concatenate([is_zero[1:], np.full_like(is_zero[:1], gates.one)])

    async def select_mantissas() -> Words:
        """Return [leading 1, then mantissa bits; segment; word]."""
        windows = np.add.outer(np.arange(VIEW_SHIFT), np.arange(MANTISSA_BITS))
        selector = await gates.open_wires(is_leading)
        mantissas = await gates.multiply(selector[:, None], bit_wires[windows], sums_rows=True)
        return np.concatenate([is_leading, mantissas])

    candidates, is_enabled = await lockstep.gather(
        [select_mantissas(), _multiply_higher(gates, is_zero[0, 1:])]
    )
    wires = await gates.open_wires(np.concatenate([candidates[:, :-1], is_enabled[None, :-1]]))
    candidates[:, :-1] = await gates.multiply(wires[:-1], wires[-1:])
    exponent = np.concatenate(list(candidates[:VIEW_SHIFT].swapaxes(0, 1)))
    return exponent, np.bitwise_xor.reduce(candidates[VIEW_SHIFT:], axis=1)


def _join_blocks(blocks: Words) -> Words:
    """Turn [bit in block, block, view, word] into [bit, view, word]."""
    return blocks.swapaxes(0, 1).reshape(64, *blocks.shape[2:])


def _cut_segments(bits: Words, lower_bit_count: int) -> Words:
    """Return each segment's bits, preceded by the lower_bit_count bits below it."""
    zeros = np.zeros_like(bits[:lower_bit_count, :1])
    lowest = np.concatenate([zeros, bits[:VIEW_SHIFT, :1]])
    return np.concatenate([lowest, bits[VIEW_SHIFT - lower_bit_count :]], axis=1)


async def _compute_borrows(gates: Gates, leaves: Words, public: Words) -> Words:
    """Return the borrow into each bit of public - mask, in the shape of public."""
    inverted = ~public
    prefixes = [
        compare_leaves(leaves[: 2**count], inverted[:count]) for count in range(1, BLOCK_BITS + 1)
    ]
    less, equal = (np.stack(field) for field in zip(*prefixes, strict=True))
    outgoing = (await _scan(gates, np.stack([less[-1], equal[-1]])))[0]
    wires = await gates.open_wires(np.concatenate([equal[:-1, 1:], outgoing[None, :-1]]))
    borrows = np.concatenate([np.zeros_like(less[:1]), less[:-1]])
    borrows[0, 1:] = outgoing[:-1]
    borrows[1:, 1:] ^= await gates.multiply(wires[:-1], wires[-1:])
    return borrows


async def _multiply_higher(gates: Gates, factors: Words) -> Words:
    """Return one row more than factors: row i is the AND of factors[i:]."""
    count = len(factors)
    nodes = np.full((1, 1 << (count - 1).bit_length(), *factors.shape[1:]), gates.one, np.int64)
    nodes[0, :count] = factors[::-1]
    products = (await _scan(gates, nodes))[0, :count]
    return np.concatenate([products[::-1], np.full_like(products[:1], gates.one)])


async def _scan(gates: Gates, nodes: Words) -> Words:
    """Replace nodes[field, i] by the combination of nodes 0 to i, by Sklansky's network.

    The last field is multiplied. The others take a lower node's value where the last field is 1.
    The node count is a power of two.
    """
    field_count, node_count, *shape = nodes.shape
    for level in range(node_count.bit_length() - 1):
        groups = nodes.reshape(field_count, node_count >> (level + 1), 2, 2**level, *shape)
        upper, lower_totals = groups[:, :, 1], groups[:, :, 0, -1]
        wires = await gates.open_wires(np.concatenate([upper[-1].swapaxes(0, 1), lower_totals]))
        factors, totals = wires[None, : 2**level], wires[2**level :, None]
        products = (await gates.multiply(factors, totals)).swapaxes(1, 2)
        upper[:-1] ^= products[:-1]
        upper[-1] = products[-1]
    return nodes
