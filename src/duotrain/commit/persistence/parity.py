"""Parity over old records, from which a server rebuilds those that the other server lacks too.

Each block of BLOCK_RECORD_COUNT records has STRIPE_COUNT stripes, each of the records whose indexes
are congruent. A database page holds fewer records than there are stripes.

Syndrome k of a stripe is the XOR of its records, with the one at position p shifted left by k * p
bits. That is a Vandermonde system over GF(2)[x], so n syndromes restore any n records.
"""

import sqlite3
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import msgspec

from duotrain.commit.chain import Entry, create_entry
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence import queries

BLOCK_RECORD_COUNT = 512
STRIPE_COUNT = 16
SYNDROME_COUNT = 3
_decoder = msgspec.msgpack.Decoder(tuple[bytes, float, bytes, int])


class Parity(NamedTuple):
    """The syndromes of one block's records before `stop_index`, as little-endian integers.

    Syndrome k of stripe s has the index k * STRIPE_COUNT + s. Release 0.3.0 stored only k = 0.
    """

    stop_index: int
    syndromes: list[bytes]


def advance_parity(connection: sqlite3.Connection, start_index: int, stop_index: int) -> None:
    """Include the records before `stop_index`, in each block from that of `start_index` on."""
    for block_index in range(
        start_index // BLOCK_RECORD_COUNT, -(-stop_index // BLOCK_RECORD_COUNT)
    ):
        parity = stored_parity = _select_parity(connection, block_index)
        if len(parity.syndromes) != SYNDROME_COUNT * STRIPE_COUNT:
            parity = _create_empty_parity(block_index)
        block_stop = min(stop_index, (block_index + 1) * BLOCK_RECORD_COUNT)
        if parity.stop_index >= block_stop:
            continue
        syndromes = [int.from_bytes(syndrome, "little") for syndrome in parity.syndromes]
        entry_count = 0
        for entry in queries.select_unlinked_entries(connection, parity.stop_index, block_stop):
            _toggle_entry(syndromes, entry)
            entry_count += 1
        parity = Parity(parity.stop_index + entry_count, list(map(_to_bytes, syndromes)))
        if parity.stop_index < stored_parity.stop_index:
            continue  # The block's last records are missing, and only stored_parity restores them.
        queries.update_metadata(connection, _get_name(block_index), msgspec.msgpack.encode(parity))


def restore_entry(connection: sqlite3.Connection, index: int) -> Entry:
    """Raise InvalidChainError if the stripe of `index` has more lost records than syndromes."""
    block_index, stripe_index = index // BLOCK_RECORD_COUNT, index % STRIPE_COUNT
    parity = _select_parity(connection, block_index)
    syndromes = [int.from_bytes(syndrome, "little") for syndrome in parity.syndromes]
    first_index = block_index * BLOCK_RECORD_COUNT + stripe_index
    lost_positions = []
    for position, other_index in enumerate(range(first_index, parity.stop_index, STRIPE_COUNT)):
        if other_index != index:
            try:
                _toggle_entry(syndromes, queries.select_entry(connection, other_index))
            except (InvalidChainError, sqlite3.DatabaseError):
                lost_positions.append(position)
    syndromes = syndromes[stripe_index::STRIPE_COUNT]
    if index < parity.stop_index and len(lost_positions) < len(syndromes):
        value = _solve_syndromes(syndromes, _get_position(index), lost_positions)
        with suppress(msgspec.DecodeError):
            encoded, committed_at, record_hash, _ = _decoder.decode(_to_bytes(value))
            entry = create_entry(encoded, committed_at)
            if (entry.header.index, entry.record_hash) == (index, record_hash):
                return entry
    raise InvalidChainError(f"record {index} cannot be restored from its parity")


def _solve_syndromes(syndromes: list[int], position: int, other_positions: list[int]) -> int:
    """Return the value at `position`, from syndromes of only it and those at other_positions."""
    for other_position in other_positions:
        # This cancels the other value, and multiplies this one by x^position + x^other_position.
        syndromes = [high ^ (low << other_position) for low, high in pairwise(syndromes)]
    value = syndromes[0]
    for other_position in other_positions:
        value >>= min(position, other_position)
        shift, bit_count = abs(position - other_position), value.bit_length()
        while shift < bit_count:  # 1 / (1 + y) = (1 + y)(1 + y^2)(1 + y^4)...
            value = (value ^ (value << shift)) & ((1 << bit_count) - 1)
            shift *= 2
    return value


def _toggle_entry(syndromes: list[int], entry: Entry) -> None:
    """Add `entry` to a block's syndromes, or remove it from them."""
    value, position = _encode_entry(entry), _get_position(entry.header.index)
    for syndrome_index in range(entry.header.index % STRIPE_COUNT, len(syndromes), STRIPE_COUNT):
        syndromes[syndrome_index] ^= value
        value <<= position


def _get_position(index: int) -> int:
    return index % BLOCK_RECORD_COUNT // STRIPE_COUNT


def _select_parity(connection: sqlite3.Connection, block_index: int) -> Parity:
    """A missing or corrupt row covers no record."""
    if content := queries.select_metadata(connection, _get_name(block_index)):
        return msgspec.msgpack.decode(content, type=Parity)
    return _create_empty_parity(block_index)


def _create_empty_parity(block_index: int) -> Parity:
    return Parity(block_index * BLOCK_RECORD_COUNT, [b""] * (SYNDROME_COUNT * STRIPE_COUNT))


def _get_name(block_index: int) -> str:
    return f"parity_{block_index}"


def _encode_entry(entry: Entry) -> int:
    """The final 1 makes the last byte nonzero, so that `_to_bytes` restores the length."""
    fields = entry.encoded, entry.committed_at, entry.record_hash, 1
    return int.from_bytes(msgspec.msgpack.encode(fields), "little")


def _to_bytes(value: int) -> bytes:
    return value.to_bytes(-(-value.bit_length() // 8), "little")
