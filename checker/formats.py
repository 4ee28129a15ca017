"""The binary formats of storage.md, as strict types: a file has no room for other content."""

import re
import shutil
import sqlite3
import tempfile
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Annotated, Literal

import blake3
import msgspec

Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Fingerprint = Annotated[bytes, msgspec.Meta(max_length=32)]
AttemptId = Annotated[bytes, msgspec.Meta(max_length=40)]
Name = Annotated[str, msgspec.Meta(pattern=r"^[\w./-]{1,80}$")]

# The checksum, the job hash, the record hash, the keys and a 64-bit step.
MAX_RUN_END_BYTES = 160
FIXED_SIZES_BYTES = {"state.lock": (0,), "standby.v1": (0,)}
DATABASE_COLUMNS = {
    "records": ["record_index", "record", "record_hash", "committed_at", "is_confirmed"],
    "retention": ["prune_index"],
    "metadata": ["name", "content"],
}
METADATA_TYPES = {
    "retained_indexes": tuple[int, list[int], list[int]],
    "parity_N": tuple[int, list[bytes]],
    "uncopied_indexes": tuple[int, int],
    "durable_files": tuple[int, int],
}


class DeferredPlan(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """An entry of release 0.3.0 has no `setup_hash`."""

    step: int
    debts: list[int]
    counts: list[int]
    setup_hash: Annotated[bytes, msgspec.Meta(max_length=32)] | None = None


CHECKED_FILE_TYPES = {
    "deferred-plans.v1": list[DeferredPlan],
    "pending-nodes.v1": list[tuple[Name, int]],
    "owner.v1": dict[
        Literal[
            "party",
            "role",
            "replica_index",
            "consortium_path",
            "identity_path",
            "synchronized_rewind_count",
        ],
        Annotated[str, msgspec.Meta(max_length=1024)] | int,
    ],
}
# A power loss can leave zeros, or a partial line to which the next one is appended.
FINGERPRINT_LINE = re.compile(rb"[0-9a-f]{0,64}")


class RosterEntry(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    name: str
    table_digest: Fingerprint
    held_out_count: int = 0


class Record(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    job_hash: Digest
    index: int
    kind: Literal["setup", "step", "validation", "checkpoint", "export"]
    step: int
    attempt: AttemptId
    parent_hash: Digest
    payload_digests: dict[Literal["released", "state", "gradient"], Digest]
    seed_hashes: tuple[Fingerprint, Fingerprint]
    row_counts: list[int]
    debts: list[int]
    roster: list[RosterEntry]
    setup_version: Literal[0, 3, 4, 5, 6, 7] = 0
    tags: tuple[Fingerprint, Fingerprint] | None = None
    rewind_count: int = 0
    run_id: Name | None = None
    sum_bit_count: Literal[0, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59, 60] = 0
    """Only release 0.3.0 wrote another value than 0."""


class Term(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    number: int
    is_candidate: bool
    was_elected: bool
    min_current_record_count: int = 0
    required_record_count: int = 0
    ballot_number: int = 0
    lost_ballot_number: int | None = None


class RunEnd(msgspec.Struct, tag="RunEnded", forbid_unknown_fields=True):
    record_hash: Digest
    step: int
    is_final: bool
    may_reopen: bool = False


def decode_run_end(content):
    if len(content) > MAX_RUN_END_BYTES:
        raise msgspec.DecodeError(f"{len(content)} bytes; expected at most {MAX_RUN_END_BYTES}")
    return decode_checked(content, tuple[Digest, RunEnd])[1]


def remove_checksum(content):
    checksum, body = content[:32], content[32:]
    if blake3.blake3(body).digest() != checksum:
        raise msgspec.DecodeError("the checksum does not match")
    return body


def decode_checked(content, content_type):
    return msgspec.msgpack.decode(remove_checksum(content), type=content_type)


@contextmanager
def open_database_copy(state_directory):
    """Opens a copy, so that the node itself has to recover the original's write-ahead log."""
    with tempfile.TemporaryDirectory() as directory:
        for path in state_directory.glob("chain.sqlite*"):
            shutil.copy(path, directory)
        with closing(sqlite3.connect(Path(directory) / "chain.sqlite")) as database:
            yield database


def read_encodings(database):
    rows = database.execute("SELECT record FROM records ORDER BY record_index")
    return [encoding for (encoding,) in rows]


def decode_records(database):
    return [msgspec.msgpack.decode(encoding, type=Record) for encoding in read_encodings(database)]


def find_database_errors(state_directory):
    with open_database_copy(state_directory) as database:
        tables = database.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall()
        query = "SELECT name FROM pragma_table_info(?)"
        columns = {t[0]: [name for (name,) in database.execute(query, t)] for t in tables}
        if columns != DATABASE_COLUMNS:
            yield f"has the columns {columns}"
        records = decode_records(database)
        for name, content in database.execute("SELECT name, content FROM metadata"):
            if (kind := re.sub(r"\d+$", "N", name)) in METADATA_TYPES:
                decode_checked(content, METADATA_TYPES[kind])
            else:
                yield f"has the undocumented metadata {name!r}"
    for record in records:
        if {len(record.row_counts), len(record.debts)} - {0, len(records[0].roster)}:
            yield f"record {record.index} has a list without one entry per silo"


def find_format_errors(path, content):
    """Yields each deviation of a file in a state directory from its documented format."""
    try:
        if path.name == "finished.v1":
            decode_run_end(content)
        elif path.name in CHECKED_FILE_TYPES:
            decode_checked(content, CHECKED_FILE_TYPES[path.name])
        elif path.name == "term.v1":
            _, term = decode_checked(content, tuple[Digest, bytes])
            msgspec.msgpack.decode(term, type=Term)
        elif path.name == "module-fingerprint":
            if not FINGERPRINT_LINE.fullmatch(remove_checksum(content)):
                yield "does not hold a fingerprint"
        elif path.name == "chain.sqlite":
            yield from find_database_errors(path.parent)
    except (msgspec.DecodeError, sqlite3.DatabaseError) as error:
        yield f"does not have the documented format: {error}"
    if len(content) not in (expected_sizes := FIXED_SIZES_BYTES.get(path.name, [len(content)])):
        yield f"has {len(content)} bytes; expected {' or '.join(map(str, expected_sizes))}"
    if path.name == "fingerprints.v1.log":
        lines = content.replace(b"\0", b"\n").split(b"\n")
        if not all(map(FINGERPRINT_LINE.fullmatch, lines)):
            yield "has a line that is not a fingerprint"


def summarize_records(state_directory):
    """Returns what a stopped server's records show about P6 and P7."""
    try:
        with open_database_copy(state_directory) as database:
            records = decode_records(database)
    except (msgspec.DecodeError, sqlite3.DatabaseError):
        records = []  # `attempts` then reports that the job's hash is missing.
    released_paths = [
        state_directory / "payloads" / record.payload_digests["released"].hex()
        for record in records
        if record.kind == "step"
    ]
    sizes = [path.stat().st_size for path in released_paths if path.exists()]
    return {
        "job_hashes": sorted({record.job_hash.hex() for record in records}),
        "misplaced_attempts": [r.index for r in records if r.attempt[32:] != hash_position(r)],
        "max_released_step_bytes": max(sizes, default=0),
    }


def hash_position(record):
    return blake3.blake3(msgspec.msgpack.encode([record.index, record.kind, record.step])).digest(8)


def iterate_retained_payloads(records, prune_index):
    """Yields (record, payload name) for each payload that storage.md says is kept."""
    updates = [record for record in records if record.kind in ("setup", "step")]
    exports = [record for record in records if record.kind == "export"]
    for record in updates[-1:]:
        yield from ((record, name) for name in record.payload_digests if name != "released")
    for record in records:
        is_permanent = record.kind in ("setup", "validation") or record in exports[-1:]
        if is_permanent or record.index >= prune_index:
            yield record, "released"


def find_missing_payloads(state_directory):
    """Returns the retained payloads that a stopped server lacks or holds with other content."""
    try:
        with open_database_copy(state_directory) as database:
            records = decode_records(database)
            prune_index = database.execute("SELECT max(prune_index) FROM retention").fetchone()[0]
    except (msgspec.DecodeError, sqlite3.DatabaseError):
        return []  # `durability` reports a lost database, and `plaintext` a malformed one.
    missing_names = []
    for record, name in iterate_retained_payloads(records, prune_index or 0):
        digest = record.payload_digests[name]
        path = state_directory / "payloads" / digest.hex()
        if not path.exists() or blake3.blake3(path.read_bytes()).digest() != digest:
            missing_names.append(f"`{name}` of record {record.index}")
    return missing_names
