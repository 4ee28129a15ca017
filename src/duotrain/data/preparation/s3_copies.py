"""The copies of S3 tables in a cache, one for each version of a table.

A copy may be the last one of a run's rows, and an agent's runs share a cache. So each state
directory that needs a copy is its *user*, and only a copy without users is removed.
"""

import contextlib
import hashlib
import os
import shutil
from pathlib import Path

from blake3 import blake3

from duotrain.data.sources.files import CHECKSUM_FILE_NAME, list_table_files
from duotrain.errors import DataError
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.storage.output_file import replace_file

_READ_BYTES = 2**22


class CopyStore:
    """A copy is `LOCATION-VERSION/BUCKET/KEY`, and its user `LOCATION-VERSION.USER.user`.

    The capitals before the bucket are hashes. Release 0.3.0 omitted `-VERSION` and the users, so
    its copies stay. A caller that changes the store holds the lock of `directory`.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def get_copy_directory(self, location: str, listing: bytes) -> Path:
        return self.directory / f"{_hash_name(location)}-{_hash_name(listing)}"

    def list_copies(self, location: str, state_directory: Path) -> list[Path]:
        """Return the copies that `state_directory` uses, and then that of release 0.3.0.

        Another run's copy can have the same inputs and other incumbent scores.
        """
        name, user_name = _hash_name(location), _hash_name(self._get_relative_path(state_directory))
        user_paths = sorted(self.directory.glob(f"{name}-*.{user_name}.user"))
        paths = [path.with_suffix("").with_suffix("") for path in user_paths]
        return list(filter(Path.is_dir, [*paths, self.directory / name]))

    def add_user(self, copy_directory: Path, state_directory: Path) -> None:
        """The user's path is relative, so that it stays valid if the directories move."""
        relative_path = self._get_relative_path(state_directory)
        path = copy_directory.with_suffix(f".{_hash_name(relative_path)}.user")
        if not path.exists():
            create_directory(self.directory, PRIVATE_DIRECTORY_MODE)
            replace_file(path, os.fsencode(relative_path))

    def remove_user(self, state_directory: Path, kept_directories: list[Path]) -> None:
        user_name = _hash_name(self._get_relative_path(state_directory))
        for path in self.directory.glob(f"*.{user_name}.user"):
            if path.with_suffix("").with_suffix("") not in kept_directories:
                path.unlink()

    def remove_unused_copies(self, location: str | None = None) -> None:
        """Remove those of `location`, or all, and what an interrupted download has left."""
        for path in self.directory.glob("*.tmp"):
            remove_directory(path)
        for path in self.directory.glob(f"{_hash_name(location) if location else '*'}-*"):
            if not path.suffix and not self._has_user(path):
                # The copy leaves its path first, because its removal is not atomic.
                remove_directory(path.rename(path.with_suffix(".tmp")))

    def _has_user(self, copy_directory: Path) -> bool:
        paths = self.directory.glob(f"{copy_directory.name}.*.user")
        return any(os.path.lexists(self.directory / os.fsdecode(p.read_bytes())) for p in paths)

    def _get_relative_path(self, state_directory: Path) -> str:
        return os.path.relpath(state_directory.resolve(), self.directory.resolve())


def check_copy(table_path: Path) -> None:
    """Raise DataError if the table is in a copy, and one of its files differs from the download."""
    for parent in table_path.parents:
        with contextlib.suppress(OSError):  # A table on a disk has no checksums.
            checksums = (parent / CHECKSUM_FILE_NAME).read_bytes()
            for path in list_table_files(table_path):
                if compute_file_checksum(path).encode() not in checksums:
                    raise DataError(f"{path}: the copy is damaged; remove {parent} and restart")


def compute_file_checksum(path: Path) -> str:
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(_READ_BYTES):
            hasher.update(chunk)
    return hasher.hexdigest()


def remove_directory(directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        shutil.rmtree(directory)


def _hash_name(content: str | bytes) -> str:
    return hashlib.sha256(os.fsencode(content)).hexdigest()[:16]
