"""Payloads on disk: one file of raw words per payload, named by its digest.

Removed files are kept as spares and overwritten, because an fsync that allocates no blocks is
several times faster (journal/commit-storage.md).

Paths that are built for every payload are strings. pathlib interns each file name, and that makes
the process grow with the step count (journal/long-chains.md).
"""

# ruff: noqa: PTH104, PTH108, PTH116, PTH118, PTH123, PTH202, PTH208

import os
import re
import threading
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

import numpy as np
from blake3 import blake3

from duotrain.commit.pending_writes import PART_BYTES, iterate_byte_spans
from duotrain.commit.record import HASH_SIZE_BYTES
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.storage.atomic_file import create_directory, sync_path
from duotrain.storage.state_directory import quarantine_files, translate_os_errors

PAYLOAD_DIRECTORY_NAME = "payloads"
# Enough for the files that one prune frees at the largest default checkpoint_interval, 50.
MAX_SPARE_COUNT = 64
_DIGEST_PATTERN = re.compile("[0-9a-f]" * (2 * HASH_SIZE_BYTES))


def get_payload_path(state_directory: Path, digest: bytes) -> Path:
    return Path(_format_path(state_directory, digest.hex()))


def _format_path(state_directory: Path, file_name: str) -> str:
    return os.path.join(state_directory, PAYLOAD_DIRECTORY_NAME, file_name)


def _remove_file(path: str) -> None:
    with suppress(FileNotFoundError):
        os.unlink(path)


def read_payload_file(state_directory: Path, digest: bytes) -> Words | None:
    """Return the file's unverified words, or None if it is missing."""
    path = _format_path(state_directory, digest.hex())
    with translate_os_errors(path), suppress(FileNotFoundError):
        if (size_bytes := os.path.getsize(path)) <= PART_BYTES:
            return np.fromfile(path, dtype=np.int64)
        words = np.empty(size_bytes // WORD_BYTES, np.int64)
        with open(path, "rb") as file:
            content, spans = words.data.cast("B"), iterate_byte_spans(words.nbytes)
            return words[: sum(file.readinto(content[span]) for span in spans) // WORD_BYTES]
    return None


class PayloadFiles:
    """The payloads/ subdirectory of a locked state directory.

    Several threads may use it at once, on different digests.
    """

    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory
        self.directory = state_directory / PAYLOAD_DIRECTORY_NAME
        self._spare_sizes: dict[str, int] = {}
        self._spare_lock = threading.Lock()

    def load_digests(self) -> set[bytes]:
        """Return the digests that name a file, and create the directory if it is missing."""
        with translate_os_errors(self.directory):
            create_directory(self.directory)
            self._spare_sizes = {
                str(path): path.stat().st_size for path in self.directory.glob("spare-*")
            }
        return self.list_digests()

    def list_digests(self) -> set[bytes]:
        with translate_os_errors(self.directory):
            names = filter(_DIGEST_PATTERN.fullmatch, os.listdir(self.directory))
        return set(map(bytes.fromhex, names))

    def read_payload(self, digest: bytes) -> Words | None:
        return read_payload_file(self._state_directory, digest)

    def write_payload(self, digest: bytes, payload: Words) -> None:
        """Durably store a payload that no intact file holds yet."""
        path = _format_path(self._state_directory, digest.hex())
        with translate_os_errors(path):
            try:
                self._recycle_spare(path, payload.nbytes)
                with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                    content = payload.reshape(-1).view(np.uint8)
                    for span in iterate_byte_spans(len(content)):
                        file.write(content[span].data)
                        file.flush()
                        if span.stop >= len(content):
                            file.truncate()
                        os.fsync(file.fileno())
                sync_path(self.directory)
            except OSError:
                _remove_file(path)
                raise

    def sync_payload(self, digest: bytes) -> None:
        """Make durable the content of a file that may have been written without fsync."""
        path = get_payload_path(self._state_directory, digest)
        with translate_os_errors(path):
            sync_path(path)

    def read_file_id(self, digest: bytes) -> int:
        """Return a 64-bit hash of the file's inode, size and ctime, or 0 if it is missing.

        No program can set a ctime, so a file that is copied, restored or rewritten gets another ID.
        """
        path = _format_path(self._state_directory, digest.hex())
        with translate_os_errors(path), suppress(FileNotFoundError):
            status = os.stat(path)
            fields = digest, status.st_ino, status.st_size, status.st_ctime_ns
            return int.from_bytes(blake3(repr(fields).encode()).digest(8), "little")
        return 0

    def sync_directory(self) -> None:
        with translate_os_errors(self.directory):
            sync_path(self.directory)

    def remove_payload(self, digest: bytes) -> None:
        path = _format_path(self._state_directory, digest.hex())
        with translate_os_errors(path), suppress(FileNotFoundError):
            spare = _format_path(self._state_directory, f"spare-{uuid4().hex}")
            size_bytes = os.path.getsize(path)
            os.rename(path, spare)
            with self._spare_lock:
                self._spare_sizes[spare] = size_bytes
            self.remove_spares(MAX_SPARE_COUNT)

    def quarantine_payload(self, digest: bytes) -> None:
        path = get_payload_path(self._state_directory, digest)
        with translate_os_errors(path):
            quarantine_files(self._state_directory, [path])

    def remove_spares(self, kept_count: int = 0) -> None:
        """Remove all but the newest `kept_count` spares."""
        with translate_os_errors(self.directory), self._spare_lock:
            while len(self._spare_sizes) > kept_count:
                spare = next(iter(self._spare_sizes))
                del self._spare_sizes[spare]
                _remove_file(spare)

    def _recycle_spare(self, path: str, size_bytes: int) -> None:
        with self._spare_lock:
            for spare, spare_size_bytes in self._spare_sizes.items():
                if spare_size_bytes == size_bytes:
                    del self._spare_sizes[spare]
                    with suppress(FileNotFoundError):
                        os.rename(spare, path)
                    return
