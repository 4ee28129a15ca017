"""Parity over old records, from which a server rebuilds one that the other server lacks too.

Each block of BLOCK_RECORD_COUNT records has STRIPE_COUNT stripes. A stripe is the XOR of the
records whose indexes are congruent, so it restores any one of them. A database page holds fewer
records than there are stripes.
"""

import sqlite3
from contextlib import suppress
from typing import NamedTuple

import msgspec

from duotrain.commit.chain import Entry, create_entry
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence import queries

BLOCK_RECORD_COUNT = 512
STRIPE_COUNT = 16
_decoder = msgspec.msgpack.Decoder(tuple[bytes, float, bytes, int])


class Parity(NamedTuple):
    """The stripes of one block's records before `stop_index`, as little-endian integers."""

    stop_index: int
    stripes: list[bytes]


def advance_parity(connection: sqlite3.Connection, start_index: int, stop_index: int) -> None:
    """Include the records before `stop_index`, in each block from that of `start_index` on."""
    for block_index in range(
        start_index // BLOCK_RECORD_COUNT, -(-stop_index // BLOCK_RECORD_COUNT)
    ):
        parity = _select_parity(connection, block_index)
        block_stop = min(stop_index, (block_index + 1) * BLOCK_RECORD_COUNT)
        if parity.stop_index >= block_stop:
            continue
        stripes = [int.from_bytes(stripe, "little") for stripe in parity.stripes]
        entry_count = 0
        for entry in queries.select_unlinked_entries(connection, parity.stop_index, block_stop):
            stripes[entry.header.index % STRIPE_COUNT] ^= _encode_entry(entry)
            entry_count += 1
        parity = Parity(parity.stop_index + entry_count, list(map(_to_bytes, stripes)))
        queries.update_metadata(connection, _get_name(block_index), msgspec.msgpack.encode(parity))


def restore_entry(connection: sqlite3.Connection, index: int) -> Entry:
    """Raise InvalidChainError unless the stripe of `index` and its other records are intact."""
    block_index, stripe_index = index // BLOCK_RECORD_COUNT, index % STRIPE_COUNT
    parity = _select_parity(connection, block_index)
    indexes = range(
        block_index * BLOCK_RECORD_COUNT + stripe_index, parity.stop_index, STRIPE_COUNT
    )
    if index in indexes:
        value = int.from_bytes(parity.stripes[stripe_index], "little")
        for other_index in indexes:
            if other_index != index:
                value ^= _encode_entry(queries.select_entry(connection, other_index))
        with suppress(msgspec.DecodeError):
            encoded, committed_at, record_hash, _ = _decoder.decode(_to_bytes(value))
            entry = create_entry(encoded, committed_at)
            if (entry.header.index, entry.record_hash) == (index, record_hash):
                return entry
    raise InvalidChainError(f"record {index} cannot be restored from its parity")


def _select_parity(connection: sqlite3.Connection, block_index: int) -> Parity:
    """A missing or corrupt row covers no record."""
    if content := queries.select_metadata(connection, _get_name(block_index)):
        return msgspec.msgpack.decode(content, type=Parity)
    return Parity(block_index * BLOCK_RECORD_COUNT, [b""] * STRIPE_COUNT)


def _get_name(block_index: int) -> str:
    return f"parity_{block_index}"


def _encode_entry(entry: Entry) -> int:
    """The final 1 makes the last byte nonzero, so that `_to_bytes` restores the length."""
    fields = entry.encoded, entry.committed_at, entry.record_hash, 1
    return int.from_bytes(msgspec.msgpack.encode(fields), "little")


def _to_bytes(value: int) -> bytes:
    return value.to_bytes(-(-value.bit_length() // 8), "little")
