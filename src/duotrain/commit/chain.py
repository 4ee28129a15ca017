"""The rules of the chain: which record may follow which, and which payloads are retained."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from duotrain.commit.errors import InvalidChainError
from duotrain.commit.record import (
    EMPTY_CHAIN_HASH,
    TAGGED_ATTEMPT_BYTES,
    PayloadName,
    RecordHeader,
    compute_position_tag,
    decode_header,
    hash_encoded_record,
)

MAX_COMMIT_TIME_SECONDS = 2**33
"""A Unix time in the year 2242. No hash covers committed_at, so only its range is checked."""


class Entry(NamedTuple):
    """A record in memory. The per-silo fields stay encoded, at about one byte per value."""

    header: RecordHeader
    encoded: bytes
    record_hash: bytes
    committed_at: float


class StoredChain(NamedTuple):
    """The verified content of a server's database.

    Attributes:
        entries: In chain order. Those without a retained payload may be omitted.
        confirmed_count: Length of the prefix of the chain that both servers are known to hold.
            At most one entry follows it: the orchestrator's unacknowledged decision.
        prune_index: Index of the newest verified checkpoint record, or 0.
    """

    entries: list[Entry]
    confirmed_count: int
    prune_index: int


def create_entry(encoded: bytes, committed_at: float) -> Entry:
    header = decode_header(encoded)
    if not (isinstance(committed_at, float) and 0 <= committed_at < MAX_COMMIT_TIME_SECONDS):
        raise InvalidChainError(f"record {header.index} has an invalid committed_at")
    return Entry(header, encoded, hash_encoded_record(encoded), committed_at)


def get_head_hash(head: Entry | None) -> bytes:
    return EMPTY_CHAIN_HASH if head is None else head.record_hash


def check_link(parent: Entry | None, entry: Entry) -> None:
    """Raise InvalidChainError unless `entry` may follow `parent`."""
    header = entry.header
    index = 0 if parent is None else parent.header.index + 1
    step = 0 if parent is None else parent.header.step + (header.kind == "step")
    if header.index != index or header.parent_hash != get_head_hash(parent):
        raise InvalidChainError(f"record {index} is missing or has the wrong parent_hash")
    if header.step != step:
        raise InvalidChainError(f"record {index} has step {header.step}, expected {step}")
    if parent is not None and header.job_hash != parent.header.job_hash:
        raise InvalidChainError(f"record {index} has a different job_hash than its parent")
    tag = compute_position_tag(index, header.kind, step)
    if len(header.attempt) == TAGGED_ATTEMPT_BYTES and not header.attempt.endswith(tag):
        raise InvalidChainError(f"record {index} has the attempt ID of another record")
    if (header.kind == "setup") != (index == 0):
        raise InvalidChainError(f"record {index} cannot have kind {header.kind!r}")
    names = {"released", "state"} if header.kind in ("setup", "step") else {"released"}
    if header.payload_digests.keys() - ({"gradient"} if header.kind == "step" else set()) != names:
        raise InvalidChainError(f"record {index} must have the payloads {sorted(names)}")


def check_links(parent: Entry | None, entries: Iterable[Entry]) -> None:
    """Raise InvalidChainError unless `entries` continue the chain that ends at `parent`."""
    for _ in iterate_linked_entries(parent, entries):
        pass


def iterate_linked_entries(parent: Entry | None, entries: Iterable[Entry]) -> Iterator[Entry]:
    """Yield each of `entries` after its `check_link`."""
    for entry in entries:
        check_link(parent, entry)
        yield entry
        parent = entry


def find_retained_payloads(
    entries: Sequence[Entry], prune_index: int
) -> Iterator[tuple[Entry, PayloadName]]:
    """Yield, newest first, the payloads that a server with these confirmed `entries` must hold.

    A payload that is not retained never becomes retained when the chain or `prune_index` grows,
    so `entries` may omit the records that an earlier call did not yield.
    """
    has_state = has_export = False
    for entry in reversed(entries):
        header = entry.header
        if "state" in header.payload_digests and not has_state:
            has_state = True
            yield entry, "state"
            if "gradient" in header.payload_digests:
                yield entry, "gradient"
        is_newest_export = header.kind == "export" and not has_export
        has_export |= is_newest_export
        if (
            header.index >= prune_index
            or header.kind in ("setup", "validation")
            or is_newest_export
        ):
            yield entry, "released"


def find_retained_digests(entries: Sequence[Entry], prune_index: int) -> dict[bytes, Entry]:
    """Map the digest of each retained payload to a record that names it."""
    return {
        entry.header.payload_digests[name]: entry
        for entry, name in find_retained_payloads(entries, prune_index)
    }
