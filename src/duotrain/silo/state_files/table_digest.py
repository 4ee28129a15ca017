"""A silo's record of the inputs of its run, for `check` and a restart without the servers."""

import contextlib
from pathlib import Path

from duotrain.errors import DataError
from duotrain.ring.prg import FINGERPRINT_BYTES, Seed
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.state_directory import add_checksum, read_checked_file

TABLE_DIGEST_FILE_NAME = "table-digest.v1"


def compute_table_digest(
    storage_key: bytes, content_digest: bytes, warm_start_digest: bytes
) -> bytes:
    """The first record pins this digest, and with it every input that the job hash omits."""
    return Seed(storage_key).derive("table", content_digest, warm_start_digest).get_fingerprint()


class TableDigestFile:
    """Without a valid file, only the servers can confirm that the inputs are unchanged."""

    def __init__(self, state_directory: Path, table_digest: bytes) -> None:
        self._path = state_directory / TABLE_DIGEST_FILE_NAME
        self._table_digest = table_digest
        self._stored_digest, self._stored_version = _read_content(self._path)

    def has_digest(self) -> bool:
        return bool(self._stored_digest)

    def has_other_digest(self) -> bool:
        return self._stored_digest not in (b"", self._table_digest)

    def compare_digest(self) -> bool:
        """Return whether a digest is stored. Raise DataError if it is that of other inputs."""
        if self.has_other_digest():
            raise DataError(
                f"the run in {self._path.parent} has finished, and this silo's data differs from "
                "the data that this run began with; to train on the new data, start a new run "
                "with empty state directories, or else restore the data files, warm-start file "
                "and identity"
            )
        return self.has_digest()

    def store_digest(self, setup_version: int = 0) -> None:
        """Call once a server has compared the digest with the run's first record.

        Pass `setup_version` only if the servers have confirmed it.
        """
        has_version = setup_version in (0, self._stored_version)
        if self._stored_digest != self._table_digest or not has_version:
            with contextlib.suppress(OSError):
                version_suffix = bytes([setup_version]) if setup_version else b""
                self._path.write_bytes(add_checksum(self._table_digest + version_suffix))
                sync_path(self._path)
                sync_path(self._path.parent)
                self._stored_digest, self._stored_version = self._table_digest, setup_version


def read_stored_setup_version(state_directory: Path) -> int:
    """Return the setup version under which the stored digest was computed, or 0 if unknown."""
    return _read_content(state_directory / TABLE_DIGEST_FILE_NAME)[1]


def _read_content(path: Path) -> tuple[bytes, int]:
    content = b""
    with contextlib.suppress(OSError):
        content = bytes(read_checked_file(path))
    return content[:FINGERPRINT_BYTES], int.from_bytes(content[FINGERPRINT_BYTES:])
