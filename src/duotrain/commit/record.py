"""One record of the hash chain. Both servers build and store the same bytes."""

import hmac
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from blake3 import blake3

from duotrain.commit.errors import InvalidChainError
from duotrain.commit.pending_writes import iterate_byte_spans
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.errors import HaltError, StorageError
from duotrain.ring.lazy_words import LazyWords, iterate_parts
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words

RecordKind = Literal["setup", "step", "validation", "checkpoint", "export"]
PayloadName = Literal["released", "state", "gradient"]

SERVER_NAMES = ("orchestrator", "helper")
HASH_SIZE_BYTES = 32
# The parent_hash of record 0, and the head hash of an empty chain.
EMPTY_CHAIN_HASH = bytes(HASH_SIZE_BYTES)
POSITION_TAG_BYTES = 8
RECORD_TAG_BYTES = 16
TAGGED_ATTEMPT_BYTES = 40
"""The size of an attempt ID with a position tag. Stored IDs of 32 bytes have none."""
_HASH_CONTEXT = "duotrain record hash version 1"
_ROSTER_CONTEXT = "duotrain roster entry"


class RosterEntry(msgspec.Struct, frozen=True, array_like=True):
    """A silo's name and the digest of its table, keyed by that silo and by the setup's attempt.

    Every silo receives the roster, so no entry may repeat in another run.
    """

    name: str
    table_digest: bytes
    held_out_count: int = 0
    """Rows that the silo holds out by their hash. `encode_record` omits a 0."""


def bind_table_digest(table_digest: bytes, setup_attempt: bytes) -> bytes:
    """Return the digest of a roster entry, given the one that the silo sends to the servers."""
    return blake3(table_digest + setup_attempt, derive_key_context=_ROSTER_CONTEXT).digest(16)


class RecordHeader(msgspec.Struct, frozen=True, array_like=True):
    """The leading fields of a record, whose size does not depend on the silo count.

    Attributes:
        index: Position in the chain, from 0.
        step: Number of training steps in the chain up to and including this record.
        attempt: ID of the attempt that produced the record.
        payload_digests: "released", and also "state" for the kinds "setup" and "step". A step
            may add "gradient", the part of the server state that is not applied yet.
        seed_hashes: Fingerprint of each server's release seed, the orchestrator's first.
    """

    job_hash: bytes
    index: int
    kind: RecordKind
    step: int
    attempt: bytes
    parent_hash: bytes
    payload_digests: dict[PayloadName, bytes]
    seed_hashes: tuple[bytes, bytes]


class Record(RecordHeader, frozen=True, array_like=True):
    """A header followed by the per-silo fields, each in order of silo name.

    Attributes:
        row_counts: Rows that each silo contributed. For "setup", the table sizes.
        debts: Rows that each silo is behind after this record. Empty when all are zero.
        roster: Empty except for "setup".
        setup_version: 0 except for a "setup" of version 3 or later; see `get_setup_version`.
        tags: Each server's `compute_record_tag`, the orchestrator's first. Empty before version 3.
        rewind_count: That of the `[run]` table under which the record was built.
        run_id: None except for a "setup" whose `[run]` table has an ID.
        sum_bit_count: 0, except in a "step" of release 0.3.0 whose dense gradient in "released" is
            masked modulo 2**sum_bit_count.
    """

    row_counts: tuple[int, ...] = ()
    debts: tuple[int, ...] = ()
    roster: tuple[RosterEntry, ...] = ()
    setup_version: int = 0
    tags: tuple[bytes, ...] = ()
    rewind_count: int = 0
    run_id: str | None = None
    sum_bit_count: int = 0


_REQUIRED_FIELD_COUNT = Record.__struct_fields__.index("setup_version")
_encoder = msgspec.msgpack.Encoder(order="deterministic")
_record_decoder = msgspec.msgpack.Decoder(Record)
_header_decoder = msgspec.msgpack.Decoder(RecordHeader)


def is_in_roster(setup: Record, name: str, table_digest: bytes) -> bool:
    """Return whether the run began with this table. Older runs stored the digest unchanged."""
    digests = bind_table_digest(table_digest, setup.attempt), table_digest
    return any(entry.name == name and entry.table_digest in digests for entry in setup.roster)


def encode_record(record: Record) -> bytes:
    """Return the canonical encoding, which is what is stored and hashed.

    Trailing defaults are omitted, so a record of an earlier format keeps its hash.
    """
    roster = [
        entry if entry.held_out_count else (entry.name, entry.table_digest)
        for entry in record.roster
    ]
    fields = msgspec.structs.astuple(msgspec.structs.replace(record, roster=roster))
    while len(fields) > _REQUIRED_FIELD_COUNT and not fields[-1]:
        fields = fields[:-1]
    return _encoder.encode(fields)


def decode_record(encoded: bytes) -> Record:
    return _record_decoder.decode(encoded)


def decode_header(encoded: bytes) -> RecordHeader:
    """Decode the leading fields of an encoded record and skip the per-silo ones."""
    try:
        return _header_decoder.decode(encoded)
    except (ValueError, TypeError, msgspec.DecodeError) as error:
        raise InvalidChainError(f"a record cannot be decoded ({error})") from error


def hash_encoded_record(encoded: bytes) -> bytes:
    return blake3(encoded, derive_key_context=_HASH_CONTEXT).digest()


def compute_record_hash(record: Record) -> bytes:
    return hash_encoded_record(encode_record(record))


def compute_payload_digest(payload: Words | LazyWords) -> bytes:
    """Return the BLAKE3 hash of the payload's words in row-major order."""
    digest = blake3()
    for part in iterate_parts(payload) if isinstance(payload, LazyWords) else [payload]:
        content = np.ascontiguousarray(part).reshape(-1).view(np.uint8)
        for span in iterate_byte_spans(len(content)):
            digest.update(content[span].data)
    return digest.digest()


def compute_position_tag(index: int, kind: RecordKind, step: int) -> bytes:
    """Return the end of an attempt ID, which is valid for one record only.

    The mask seeds derive from the ID, so a copied record that moves or relabels an attempt cannot
    make a server release that attempt's seeds.
    """
    return blake3(_encoder.encode((index, kind, step))).digest(POSITION_TAG_BYTES)


def get_setup_version(setup: Record) -> int:
    """Versions 1 and 2 store no number, and differ in the length of the attempt ID."""
    if not 0 <= setup.setup_version <= SETUP_VERSION:
        raise HaltError(
            f"the run has setup version {setup.setup_version}, and this release supports 1 to "
            f"{SETUP_VERSION}; use the duotrain release that started the run"
        )
    return setup.setup_version or 1 + (len(setup.attempt) == TAGGED_ATTEMPT_BYTES)


def derive_mask_seed(storage_key: bytes, attempt: bytes) -> Seed:
    """Return the seed of one server's masks for "state" and "gradient". No silo receives it."""
    return Seed(storage_key).derive("mask", attempt)


def derive_release_seed(storage_key: bytes, attempt: bytes) -> Seed:
    """Return the seed of one server's mask for "released", which the silos receive."""
    return Seed(storage_key).derive("release mask of a tagged record", attempt)


def derive_untagged_release_seed(storage_key: bytes, attempt: bytes) -> Seed:
    """Return the release seed of a record of version 2."""
    return Seed(storage_key).derive("release mask", attempt)


def compute_record_tag(storage_key: bytes, record: Record) -> bytes:
    """Return a server's MAC of the other fields. Through parent_hash, it covers the whole chain."""
    content = encode_record(msgspec.structs.replace(record, tags=()))
    return blake3(content, key=Seed(storage_key).derive("record tag").key).digest(RECORD_TAG_BYTES)


def is_forged_record(storage_key: bytes, record: Record, server_index: int) -> bool:
    """Return whether the record names an attempt of this server, which built no such record.

    The release seed shows that the attempt needs a tag, so removing the tags does not help.
    """
    if compute_seed_hash(storage_key, record.attempt) != record.seed_hashes[server_index]:
        return False
    return not has_valid_tag(storage_key, record, server_index)


def has_valid_tag(storage_key: bytes, record: Record, server_index: int) -> bool:
    tag = record.tags[server_index] if len(record.tags) == len(SERVER_NAMES) else b""
    return hmac.compare_digest(tag, compute_record_tag(storage_key, record))


def compute_seed_hash(storage_key: bytes, attempt: bytes) -> bytes:
    """Return one server's element of `Record.seed_hashes`."""
    return derive_release_seed(storage_key, attempt).get_fingerprint()


def find_release_seed(storage_key: bytes, record: RecordHeader, server_index: int) -> Seed | None:
    """Return the seed that the record names, or None if it belongs to another storage key.

    In a record of version 1, the mask seed is also the release seed.
    """
    for derive_seed in derive_release_seed, derive_untagged_release_seed, derive_mask_seed:
        seed = derive_seed(storage_key, record.attempt)
        if seed.get_fingerprint() == record.seed_hashes[server_index]:
            return seed
    return None


def check_storage_key(
    storage_key: bytes, record: RecordHeader, server_index: int, state_directory: Path
) -> None:
    """Raise StorageError unless the server built `record` with `storage_key`."""
    if find_release_seed(storage_key, record, server_index) is None:
        raise StorageError(
            f"The {SERVER_NAMES[server_index]}'s storage key does not match record "
            f"{record.index} of the chain for {state_directory}; use the identity "
            "that started this run, or empty state directories for a new run."
        )


def check_mask_seeds(record: RecordHeader, seeds: Sequence[Seed]) -> None:
    """Raise HaltError unless `seeds`, the orchestrator's first, masked the record's payloads."""
    for name, seed, seed_hash in zip(SERVER_NAMES, seeds, record.seed_hashes, strict=True):
        if seed.get_fingerprint() != seed_hash:
            raise HaltError(
                f"The {name}'s mask seed does not match record {record.index}; "
                f"restart the {name} with the identity that started this run."
            )
