"""A party's approval to abandon committed records after both servers lost them."""

import struct
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from duotrain.atomic_file import sync_path
from duotrain.commit.database import DATABASE_FILE_NAME, read_chain
from duotrain.commit.files import LOCK_FILE_NAME, add_checksum, remove_checksum, translate_os_errors
from duotrain.commit.messages import ApprovalContext
from duotrain.commit.record import EMPTY_CHAIN_HASH, HASH_SIZE_BYTES
from duotrain.commit.rewind_history import read_rewind_events
from duotrain.errors import ConfigError

REWIND_FILE_NAME = "rewind.v1"
HEAD_FILE_NAME = "head.v1"
_SERVER_APPROVAL = struct.Struct(f"<{HASH_SIZE_BYTES}sd")
"""The approved hash and the Unix time. Earlier releases wrote only the hash.

An ApprovalContext with a checksum follows, unless it is empty.
"""


def approve_rewind(state_directory: Path, record_hash: str) -> None:
    """Approve continuing from the record whose hash, in hexadecimal, the halt message names.

    The approval deletes nothing. It takes effect when the node next starts.
    """
    write_rewind_hash(state_directory, parse_rewind_hash(state_directory, record_hash))


def parse_rewind_hash(state_directory: Path, record_hash: str) -> bytes:
    """Raise ConfigError unless the node can approve `record_hash`."""
    try:
        approved_hash = bytes.fromhex(record_hash)
    except ValueError:
        approved_hash = b""
    if len(approved_hash) != HASH_SIZE_BYTES:
        raise ConfigError(
            f"{record_hash!r} is not a record hash of {2 * HASH_SIZE_BYTES} hexadecimal digits; "
            "copy it from the halt message."
        )
    if not (state_directory / LOCK_FILE_NAME).is_file():
        raise ConfigError(f"{state_directory} is not a node's state directory; check the path.")
    if (state_directory / DATABASE_FILE_NAME).exists():
        known_hashes = {entry.record_hash for entry in read_chain(state_directory).entries}
        if approved_hash not in (known_hashes or {EMPTY_CHAIN_HASH}):
            raise ConfigError(
                f"The chain in {state_directory} has no record {record_hash}; "
                "copy the hash from the halt message."
            )
    return approved_hash


def is_worker_directory(state_directory: Path) -> bool:
    """A coordinator creates its database, and a silo its head file, when it first starts."""
    names = DATABASE_FILE_NAME, HEAD_FILE_NAME
    return not any((state_directory / name).exists() for name in names)


def write_rewind_hash(state_directory: Path, approved_hash: bytes) -> None:
    """A silo's approval abandons its current head, and no later one."""
    path = state_directory / REWIND_FILE_NAME
    with translate_os_errors(path):
        if head_digest := _compute_head_digest(state_directory):
            path.write_bytes(approved_hash + head_digest)
        else:
            content = _SERVER_APPROVAL.pack(approved_hash, time.time())
            if (context := read_rewind_events(state_directory).context) != ApprovalContext():
                content += add_checksum(msgspec.msgpack.encode(context))
            path.write_bytes(content)
        sync_path(path)
        sync_path(state_directory)


def read_rewind_hash(state_directory: Path) -> bytes | None:
    """Return the approved hash, if any. A torn file equals no record's hash."""
    if approval := read_server_approval(state_directory):
        return approval[0]
    path = state_directory / REWIND_FILE_NAME
    with translate_os_errors(path), suppress(FileNotFoundError):
        content = path.read_bytes()
        if content[HASH_SIZE_BYTES:] in (b"", _compute_head_digest(state_directory)):
            return content[:HASH_SIZE_BYTES]
    return None


def read_server_approval(state_directory: Path) -> tuple[bytes, float, ApprovalContext] | None:
    """Return the approval's hash, Unix time and context, if the file has a time."""
    path = state_directory / REWIND_FILE_NAME
    with translate_os_errors(path), suppress(FileNotFoundError, struct.error, msgspec.DecodeError):
        content, context = path.read_bytes(), ApprovalContext()
        approved_hash, approved_at = _SERVER_APPROVAL.unpack_from(content)
        if suffix := content[_SERVER_APPROVAL.size :]:
            context = msgspec.msgpack.decode(remove_checksum(suffix), type=ApprovalContext)
        return approved_hash, approved_at, context
    return None


def _compute_head_digest(state_directory: Path) -> bytes:
    """A server has no head file. Its approval stays valid, for a replica that returns late."""
    path = state_directory / HEAD_FILE_NAME
    return blake3(path.read_bytes()).digest() if path.exists() else b""


def remove_rewind_hash(state_directory: Path) -> None:
    with translate_os_errors(state_directory):
        (state_directory / REWIND_FILE_NAME).unlink(missing_ok=True)
        sync_path(state_directory)
