"""The chain on disk: an SQLite database in write-ahead-log mode with synchronous=FULL."""

import shutil
import sqlite3
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from duotrain.atomic_file import sync_path
from duotrain.commit.chain import Entry, StoredChain, check_links, create_entry
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.files import (
    add_checksum,
    create_disk_full_error,
    remove_checksum,
    translate_os_errors,
)
from duotrain.errors import StorageError

DATABASE_FILE_NAME = "chain.sqlite"
FORMAT_VERSION = 1
# A short write-ahead log is overwritten instead of extended, which halves the fsync time.
WAL_CHECKPOINT_PAGE_COUNT = 64

_SCHEMA = f"""
BEGIN;
CREATE TABLE records (
    record_index INTEGER PRIMARY KEY,
    record BLOB NOT NULL,
    record_hash BLOB NOT NULL,
    committed_at REAL NOT NULL,
    is_confirmed INTEGER NOT NULL
);
CREATE TABLE retention (prune_index INTEGER NOT NULL);
INSERT INTO retention VALUES (0);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
# A database without this table is valid: its content is recomputed, or copied from the peer.
_METADATA_SCHEMA = "CREATE TABLE IF NOT EXISTS metadata (name TEXT PRIMARY KEY, content BLOB)"
# SQLITE_ERROR means that a table or column of the fixed statements below does not exist.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        with translate_os_errors(path):
            yield
    except UnicodeDecodeError as error:
        raise InvalidChainError(f"{path} has a corrupt schema") from error
    except sqlite3.Error as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE):
            raise create_disk_full_error(path) from error
        if code & 0xFF in _CORRUPTION_CODES:
            raise InvalidChainError(f"{path} is corrupt ({error})") from error
        raise StorageError(
            f"Cannot access {path} ({error}); check its permissions and its disk."
        ) from error


def _has_schema(connection: sqlite3.Connection, path: Path) -> bool:
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version not in (0, FORMAT_VERSION):
        raise StorageError(
            f"{path} has format version {version}, but this release reads version "
            f"{FORMAT_VERSION}; use the release that wrote it."
        )
    return bool(version)


def _select_metadata(connection: sqlite3.Connection, name: str) -> bytes:
    """Return the content, or nothing if it is missing or corrupt."""
    row = connection.execute("SELECT content FROM metadata WHERE name = ?", (name,)).fetchone()
    return bytes(remove_checksum(row[0])) if row and isinstance(row[0], bytes) else b""


def _select_chain(connection: sqlite3.Connection) -> StoredChain:
    """Read one snapshot of the database and verify every record."""
    with connection:
        connection.execute("BEGIN")
        rows = connection.execute("SELECT * FROM records ORDER BY record_index").fetchall()
        retention_rows = connection.execute("SELECT prune_index FROM retention").fetchall()
    entries: list[Entry] = []
    for index, encoded, record_hash, committed_at, _ in rows:
        entry = create_entry(encoded, committed_at)
        if (index, record_hash) != (len(entries), entry.record_hash):
            raise InvalidChainError(f"record {len(entries)} is missing or does not match its hash")
        if not isinstance(committed_at, float):
            raise InvalidChainError(f"record {index} has an invalid committed_at")
        entries.append(entry)
    check_links(None, entries)
    # A record is written only after its parent is confirmed, so only the last flag matters.
    confirmed_count = len(rows) - 1 if rows and not rows[-1][-1] else len(rows)
    checkpoints = [entry.header.index for entry in entries if entry.header.kind == "checkpoint"]
    if retention_rows not in [[(index,)] for index in (0, *checkpoints)]:
        raise InvalidChainError("prune_index is not the index of a checkpoint record")
    return StoredChain(entries, confirmed_count, int(retention_rows[0][0]))


def read_chain(state_directory: Path) -> StoredChain:
    """Read and verify a server's chain without modifying it. The server may be running."""
    path = state_directory / DATABASE_FILE_NAME
    if not path.is_file():
        raise StorageError(
            f"{state_directory} has no {DATABASE_FILE_NAME}; "
            "name the state directory of the orchestrator or the helper."
        )
    with _translate_errors(path):
        try:
            return _read_file(path, "ro")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_READONLY_ROLLBACK:
                raise
        # A kill during a change of journal_mode leaves a journal that only a writer can roll back.
        with tempfile.TemporaryDirectory() as directory:
            for suffix in ("", "-journal"):
                shutil.copyfile(f"{path}{suffix}", Path(directory, f"{path.name}{suffix}"))
            return _read_file(Path(directory, path.name), "rw")


def _read_file(path: Path, mode: str) -> StoredChain:
    uri = f"{path.resolve().as_uri()}?mode={mode}"
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as connection:
        return _select_chain(connection) if _has_schema(connection, path) else StoredChain([], 0, 0)


class ChainDatabase:
    """The writable database of a locked state directory. Use it from one thread at a time."""

    _connection: sqlite3.Connection

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / DATABASE_FILE_NAME
        self.paths = [Path(f"{self._path}{suffix}") for suffix in ("", "-wal", "-shm", "-journal")]

    def load_chain(self) -> StoredChain:
        """Open or create the database. If this raises, the database is closed."""
        with _translate_errors(self._path):
            # A killed process may have written a transaction that is readable but not durable.
            for path in [*filter(Path.exists, self.paths), self._path.parent]:
                sync_path(path)
            self._connection = sqlite3.connect(
                self._path, isolation_level=None, check_same_thread=False
            )
            try:
                return self._prepare_connection()
            except BaseException:
                self._connection.close()
                raise

    def write_records(
        self, start_index: int, entries: Sequence[Entry], is_confirmed: bool, prune_index: int
    ) -> None:
        """Replace the records from `start_index` on, in one durable transaction."""
        rows = (
            (entry.header.index, entry.encoded, entry.record_hash, entry.committed_at, is_confirmed)
            for entry in entries
        )
        with self._open_transaction("FULL") as connection:
            connection.execute("DELETE FROM records WHERE record_index >= ?", (start_index,))
            connection.executemany("INSERT INTO records VALUES (?, ?, ?, ?, ?)", rows)
            self._update_prune_index(prune_index)

    def write_prune_index(self, prune_index: int) -> None:
        with self._open_transaction("FULL"):
            self._update_prune_index(prune_index)

    def read_pins(self) -> bytes:
        with suppress(InvalidChainError), _translate_errors(self._path):
            return _select_metadata(self._connection, "pins")
        return b""

    def write_pins(self, content: bytes) -> None:
        with self._open_transaction("FULL"):
            self._update_metadata("pins", content)

    def mark_confirmed(self, index: int, committed_at: float) -> None:
        """Show a record to readers, without fsync: synchronization restores a lost mark."""
        with self._open_transaction("NORMAL") as connection:
            connection.execute(
                "UPDATE records SET is_confirmed = 1, committed_at = ? WHERE record_index = ?",
                (committed_at, index),
            )

    def close(self) -> None:
        # Without a write-ahead log, the database is one file that read-only media can serve.
        with suppress(sqlite3.Error):
            self._connection.execute("PRAGMA busy_timeout = 0")
            self._connection.execute("PRAGMA synchronous = FULL")
            self._connection.execute("PRAGMA journal_mode = DELETE")
        self._connection.close()

    def _prepare_connection(self) -> StoredChain:
        connection = self._connection
        has_schema = _has_schema(connection, self._path)
        if connection.execute("PRAGMA quick_check(1)").fetchone() != ("ok",):
            raise InvalidChainError(f"{self._path} fails SQLite's integrity check")
        connection.execute("PRAGMA synchronous = FULL")
        # SQLite reports a refused change only by its result. In another mode, FULL is not durable.
        if connection.execute("PRAGMA journal_mode = WAL").fetchone() != ("wal",):
            raise StorageError(
                f"SQLite cannot keep a write-ahead log for {self._path}; "
                "use a state directory on a local file system."
            )
        connection.execute(f"PRAGMA wal_autocheckpoint = {WAL_CHECKPOINT_PAGE_COUNT}")
        if not has_schema:
            connection.executescript(_SCHEMA)
            sync_path(self._path.parent)
        connection.execute(_METADATA_SCHEMA)
        _select_metadata(connection, "pins")
        return _select_chain(connection)

    @contextmanager
    def _open_transaction(self, synchronous: str) -> Iterator[sqlite3.Connection]:
        with _translate_errors(self._path), self._connection as connection:
            connection.execute(f"PRAGMA synchronous = {synchronous}")
            connection.execute("BEGIN IMMEDIATE")
            yield connection

    def _update_metadata(self, name: str, content: bytes) -> None:
        row = name, add_checksum(content)
        self._connection.execute("INSERT OR REPLACE INTO metadata VALUES (?, ?)", row)

    def _update_prune_index(self, prune_index: int) -> None:
        self._connection.execute(
            "UPDATE retention SET prune_index = :index WHERE prune_index != :index",
            {"index": prune_index},
        )
