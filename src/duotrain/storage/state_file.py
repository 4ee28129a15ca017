"""A file with one value: the 32-byte BLAKE3 hash of the content, then the content.

Every method has the same error policy. A missing file has the value None. Any other failure raises
a StorageError that names the path: CorruptFileError for invalid content, and DiskFullError for a
lack of space. The owner of a file suppresses exactly those that it can continue without.
"""

import contextlib
import os
from pathlib import Path
from typing import Generic, TypeVar, cast

import msgspec
from blake3 import blake3

from duotrain.errors import CorruptFileError, StorageError
from duotrain.storage.atomic_file import PRIVATE_MODE, create_directory, open_replacement, sync_path
from duotrain.storage.state_directory import translate_os_errors

Value = TypeVar("Value")
_CHECKSUM_BYTES = blake3.digest_size
_NAME_PATTERNS = "*.v1", "*.v1.[0-9]*", "module-fingerprint", "validation*.jsonl"


def _compute_checksum(content: bytes | memoryview, key: bytes | None) -> bytes:
    return (blake3(content) if key is None else blake3(content, key=key)).digest()


def add_checksum(content: bytes, key: bytes | None = None) -> bytes:
    return _compute_checksum(content, key) + content


def remove_checksum(checked_content: bytes, key: bytes | None = None) -> memoryview:
    """Return the content that `add_checksum` was given with `key`, or nothing if it is corrupt."""
    data = memoryview(checked_content)
    checksum, content = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
    return content if _compute_checksum(content, key) == checksum else data[:0]


def sync_state_files(state_directory: Path) -> None:
    """Call before a node reads its files: a killed writer may have left one only in memory.

    The names exclude the lock file, because closing it would release the lock.
    """
    paths = [path for pattern in _NAME_PATTERNS for path in sorted(state_directory.glob(pattern))]
    for path in [*filter(Path.is_file, paths), state_directory] if paths else ():
        # A read of such a file fails too, and its owner decides whether to continue.
        with translate_os_errors(path), contextlib.suppress(PermissionError, FileNotFoundError):
            sync_path(path)


class StateFile(Generic[Value]):
    """A `bytes` value is the content itself, and is never empty. Any other is MessagePack."""

    def __init__(self, path: Path, value_type: type[Value], mode: int = PRIVATE_MODE) -> None:
        self.path = path
        self.checksum_key: bytes | None = None
        """The 32-byte key of the hash. A file that was written with another key is corrupt."""
        self._value_type = value_type
        self._mode = mode
        self._has_durable_entry = False

    def read_value(self) -> Value | None:
        """Return the value, which `sync_state_files` has made durable. This calls no fsync."""
        with translate_os_errors(self.path):
            try:
                content = remove_checksum(self.path.read_bytes(), self.checksum_key)
            except (FileNotFoundError, NotADirectoryError):
                return None
        if content and self._value_type is bytes:
            return cast("Value", bytes(content))
        try:
            return msgspec.msgpack.decode(content, type=self._value_type)
        except msgspec.DecodeError:
            raise CorruptFileError(f"{self.path} is corrupt; check its disk") from None

    def read_cached_value(self) -> Value | None:
        """Return None after any failure, for a value whose loss only costs time."""
        with contextlib.suppress(StorageError):
            return self.read_value()
        return None

    def replace_value(self, value: Value) -> None:
        """Write durably through a temporary file, so that a crash leaves one of the two values."""
        with translate_os_errors(self.path):
            create_directory(self.path.parent)
            with open_replacement(self.path, mode=self._mode) as file:
                file.write(self._encode_value(value))

    def overwrite_value(self, value: Value) -> None:
        """Write durably in place, without space for a copy. A crash may leave a corrupt file."""
        content = memoryview(self._encode_value(value))
        with translate_os_errors(self.path):
            descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, self._mode)
            try:
                old_size_bytes, offset = os.fstat(descriptor).st_size, 0
                self._has_durable_entry &= old_size_bytes > 0
                while offset < len(content):
                    offset += os.pwrite(descriptor, content[offset:], offset)
                if old_size_bytes > len(content):
                    os.ftruncate(descriptor, len(content))
                os.fdatasync(descriptor)
            finally:
                os.close(descriptor)
            if not self._has_durable_entry:
                sync_path(self.path.parent)
                self._has_durable_entry = True

    def invalidate_value(self) -> None:
        """Durably empty the file, which is then corrupt. This succeeds on a full disk."""
        with translate_os_errors(self.path):
            self.path.write_bytes(b"")
            sync_path(self.path)
            sync_path(self.path.parent)

    def remove_file(self) -> bool:
        """Durably remove the file, and return whether it existed."""
        with translate_os_errors(self.path):
            if not self.path.exists():
                return False
            self.path.unlink()
            sync_path(self.path.parent)
        return True

    def _encode_value(self, value: Value) -> bytes | bytearray:
        if isinstance(value, bytes):
            return add_checksum(value, self.checksum_key)
        encoded = bytearray(_CHECKSUM_BYTES)  # `add_checksum` would copy a large snapshot.
        msgspec.msgpack.Encoder().encode_into(value, encoded, _CHECKSUM_BYTES)
        checksum = _compute_checksum(memoryview(encoded)[_CHECKSUM_BYTES:], self.checksum_key)
        encoded[:_CHECKSUM_BYTES] = checksum
        return encoded
