"""A silo's record of the inputs of its run, for `check` and a restart without the servers."""

import contextlib
from pathlib import Path

from duotrain.errors import DataError, StorageError
from duotrain.ring.prg import FINGERPRINT_BYTES, Seed
from duotrain.storage.atomic_file import PUBLIC_MODE
from duotrain.storage.state_file import StateFile

TABLE_DIGEST_FILE_NAME = "table-digest.v1"


def compute_table_digest(
    storage_key: bytes, content_digest: bytes, warm_start_digest: bytes
) -> bytes:
    """The first record pins this digest, and with it every input that the job hash omits."""
    return Seed(storage_key).derive("table", content_digest, warm_start_digest).get_fingerprint()


class TableDigestFile:
    """Without a valid file, only the servers can confirm that the inputs are unchanged."""

    def __init__(self, state_directory: Path, table_digest: bytes) -> None:
        self._file = _get_file(state_directory)
        self._table_digest = table_digest
        self._stored_digest, self._stored_version = _read_content(self._file)

    def has_digest(self) -> bool:
        return bool(self._stored_digest)

    def has_other_digest(self) -> bool:
        return self._stored_digest not in (b"", self._table_digest)

    def compare_digest(self) -> bool:
        """Return whether a digest is stored. Raise DataError if it is that of other inputs."""
        if self.has_other_digest():
            raise DataError(
                f"the run in {self._file.path.parent} has finished, and this silo's data differs "
                "from the data that this run began with; to train on the new data, start a new run "
                "with empty state directories, or else restore the data files, warm-start file "
                "and identity"
            )
        return self.has_digest()

    def is_stored(self, setup_version: int = 0) -> bool:
        has_version = setup_version in (0, self._stored_version)
        return has_version and self._stored_digest == self._table_digest

    def store_digest(self, setup_version: int = 0) -> None:
        """Call once a server has compared the digest with the run's first record.

        Pass `setup_version` only if the servers have confirmed it.
        """
        if not self.is_stored(setup_version):
            with contextlib.suppress(StorageError):
                version_suffix = bytes([setup_version]) if setup_version else b""
                self._file.overwrite_value(self._table_digest + version_suffix)
                self._stored_digest, self._stored_version = self._table_digest, setup_version


def read_stored_setup_version(state_directory: Path) -> int:
    """Return the setup version under which the stored digest was computed, or 0 if unknown."""
    return _read_content(_get_file(state_directory))[1]


def _get_file(state_directory: Path) -> StateFile[bytes]:
    return StateFile(state_directory / TABLE_DIGEST_FILE_NAME, bytes, PUBLIC_MODE)


def _read_content(file: StateFile[bytes]) -> tuple[bytes, int]:
    content = file.read_cached_value() or b""
    return content[:FINGERPRINT_BYTES], int.from_bytes(content[FINGERPRINT_BYTES:])
