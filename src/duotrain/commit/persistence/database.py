"""The chain on disk: an SQLite database in write-ahead-log mode with synchronous=FULL."""

import shutil
import sqlite3
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import islice, pairwise
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from duotrain.commit.chain import Entry, StoredChain
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence import parity, queries
from duotrain.commit.persistence.database_errors import translate_database_errors
from duotrain.commit.persistence.retention import RetainedEntries
from duotrain.errors import StorageError
from duotrain.storage.atomic_file import create_directory, sync_path
from duotrain.storage.state_directory import (
    create_disk_full_error,
    quarantine_files,
    translate_os_errors,
)

DATABASE_FILE_NAME = "chain.sqlite"
REPLACEMENT_DIRECTORY_NAME = "replacement"
COMPLETE_REPLACEMENT_NAME = "complete.sqlite"
# A later format needs an even number, which no single flipped bit can produce from this one.
FORMAT_VERSION = 1
# The header's write and read versions. SQLite treats a file with a higher one as read-only.
FILE_VERSIONS_OFFSET, ROLLBACK_FILE_VERSION, WAL_FILE_VERSION = 18, 1, 2
# A short write-ahead log is overwritten instead of extended, which halves the fsync time.
WAL_CHECKPOINT_PAGE_COUNT = 64
# Appends and sequential reads use few pages twice.
CACHE_PAGE_COUNT = 32
# The log shrinks to this size after a large transaction, such as the copy of a whole chain.
MAX_IDLE_WAL_SIZE_BYTES = 1 << 20
MAX_INTEGRITY_CHECK_SIZE_BYTES = 1 << 20
# A checkpoint of the log rewrites the pages of fewer records, so a read of these goes beyond them.
RECHECKED_RECORD_COUNT = WAL_CHECKPOINT_PAGE_COUNT * 3 // 2

Result = TypeVar("Result")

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
# A database without this table is valid: its content is then recomputed from the records.
_METADATA_SCHEMA = "CREATE TABLE IF NOT EXISTS metadata (name TEXT PRIMARY KEY, content BLOB)"


class _FileState(NamedTuple):
    """Without the ctime, which a reader that runs as root changes."""

    inode: int
    size_bytes: int
    mtime_ns: int


def _has_schema(connection: sqlite3.Connection, path: Path) -> bool:
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version % 2 and version != FORMAT_VERSION:
        raise InvalidChainError(f"{path} has the corrupt user_version {version}")
    if version not in (0, FORMAT_VERSION):
        raise StorageError(
            f"{path} has format version {version}, but this release reads version "
            f"{FORMAT_VERSION}; use the release that wrote it."
        )
    return bool(version)


def _read_file_versions(path: Path) -> bytes:
    """Do not call this in the process that has the database open: it releases SQLite's locks."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(FILE_VERSIONS_OFFSET)
        return file.read(2)
    return b""


def _has_foreign_log(path: Path) -> bool:
    """Return whether a closed database was copied over one whose write-ahead log has remained."""
    has_log = Path(f"{path}-wal").exists()
    return has_log and _read_file_versions(path) == bytes([ROLLBACK_FILE_VERSION] * 2)


def read_chain(state_directory: Path) -> StoredChain:
    """Read and verify a server's whole chain without modifying it. The server may be running."""
    return read_database(state_directory, queries.select_chain) or StoredChain([], 0, 0)


def read_database(
    state_directory: Path, select: Callable[[sqlite3.Connection], Result]
) -> Result | None:
    """Call `select` on one read-only snapshot. Return None if the database has no tables yet."""
    path = state_directory / DATABASE_FILE_NAME
    if not path.is_file():
        raise StorageError(
            f"{state_directory} has no {DATABASE_FILE_NAME}; "
            "name the state directory of the orchestrator or the helper."
        )
    with translate_database_errors(path):
        try:
            return _read_file(path, "ro&immutable=1" if _has_foreign_log(path) else "ro", select)
        except sqlite3.OperationalError as error:
            if getattr(error, "sqlite_errorcode", None) != sqlite3.SQLITE_READONLY_ROLLBACK:
                raise
        # Only a writer can open the file beside a journal, which `load_chain` discards.
        with tempfile.TemporaryDirectory() as directory:
            for suffix in ("",) if _has_foreign_log(path) else ("", "-wal"):
                with suppress(FileNotFoundError):
                    shutil.copyfile(f"{path}{suffix}", Path(directory, f"{path.name}{suffix}"))
            return _read_file(Path(directory, path.name), "rw", select)


def _read_file(
    path: Path, mode: str, select: Callable[[sqlite3.Connection], Result]
) -> Result | None:
    uri = f"{path.resolve().as_uri()}?mode={mode}"
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as connection:
        connection.execute("BEGIN")
        result = select(connection) if _has_schema(connection, path) else None
    # A killed server's last transaction can be readable but not durable.
    with suppress(OSError):
        sync_path(Path(f"{path}-wal"))
    return result


class ChainDatabase:
    """The writable database of a locked state directory.

    Any thread may call `read_entries`. Use the other methods from one thread at a time.
    """

    _connection: sqlite3.Connection
    _read_connection: sqlite3.Connection

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / DATABASE_FILE_NAME
        self.paths = [Path(f"{self._path}{suffix}") for suffix in ("", "-wal", "-shm", "-journal")]
        self.is_open = False
        self._replacement_directory = state_directory / REPLACEMENT_DIRECTORY_NAME
        self._has_own_replacement = False
        self._file_states: list[_FileState] = []
        self._is_overwritten = False
        self._min_record_count = 0
        self._read_lock = threading.RLock()

    def load_chain(self, is_damaged: bool = False) -> StoredChain:
        """Open or create the database, and return the entries that may have a retained payload.

        If `is_damaged`, return only the newest entries. If this raises, the database is closed.
        """
        with self._read_lock, translate_database_errors(self._path, is_writer=True):
            self._install_replacement()
            # A rollback journal covers only a change of journal_mode, which either state of the
            # header allows to repeat. Its rollback would truncate a file that was restored since.
            self.paths[3].unlink(missing_ok=True)
            # A killed process may have written a transaction that is readable but not durable.
            for path in [*filter(Path.exists, self.paths), self._path.parent]:
                sync_path(path)
            shutil.rmtree(self._replacement_directory, ignore_errors=True)
            if max(_read_file_versions(self._path), default=0) > WAL_FILE_VERSION:
                raise InvalidChainError(f"{self._path} has a corrupt file format version")
            if _has_foreign_log(self._path):
                quarantine_files(self._path.parent, self.paths[1:3])
            self._connection, self._is_overwritten = self._open_connection(self._path), False
            try:
                chain = self._prepare_connection(is_damaged)
                read_uri = f"{self._path.resolve().as_uri()}?mode=ro"
                self._read_connection = self._open_connection(read_uri, uri=True)
                for connection in self._connection, self._read_connection:
                    connection.execute(f"PRAGMA cache_size = {CACHE_PAGE_COUNT}")
                self._file_states = self._list_file_states()
            except BaseException:
                self._connection.close()
                raise
            self.is_open, self._min_record_count = True, chain.confirmed_count
        return chain

    def rewrite_intact_chain(self) -> bool:
        """Rebuild a database that failed to load from its own records, if they are all intact."""
        try:
            chain = read_chain(self._path.parent)
        except InvalidChainError:
            return False
        if chain.entries:
            self.replace_chain(chain.entries, chain.confirmed_count, chain.prune_index)
            self.close()
        return bool(chain.entries)

    def read_entries(self, start_index: int, stop_index: int) -> list[Entry]:
        """Return the entries from `start_index` to `stop_index`, or to the first corrupt one.

        Each matches its own hash and, if that record is readable, the next one's parent_hash.
        """
        entries: list[Entry] = []
        with self._read_lock, suppress(InvalidChainError), translate_database_errors(self._path):
            connection = self._read_connection
            entries.extend(queries.select_unlinked_entries(connection, start_index, stop_index + 1))
        for count, (parent, child) in enumerate(pairwise(entries)):
            if child.header.parent_hash != parent.record_hash:
                return entries[:count]
        return entries[: stop_index - start_index]

    def restore_entry(self, index: int) -> Entry | None:
        """Return a corrupt record before `prune_index`, if its parity restores it."""
        with self._read_lock, suppress(InvalidChainError), translate_database_errors(self._path):
            return parity.restore_entry(self._read_connection, index)
        return None

    def read_durable_files(self) -> queries.DurableFiles:
        """Return what the newest pruning stored, or a value that covers no file."""
        with self._read_lock, suppress(InvalidChainError), translate_database_errors(self._path):
            content = queries.select_metadata(self._read_connection, queries.DURABLE_FILES_NAME)
            if content:
                return msgspec.msgpack.decode(content, type=queries.DurableFiles)
        return queries.DurableFiles()

    def replace_chain(
        self, entries: Iterable[Entry], confirmed_count: int, prune_index: int
    ) -> StoredChain:
        """Write the whole chain to a new database, and only then move this one to damaged/."""
        directory = self._replacement_directory
        with translate_os_errors(directory):
            shutil.rmtree(directory, ignore_errors=True)
            create_directory(directory)
            replacement, remaining_entries = ChainDatabase(directory), iter(entries)
            replacement.load_chain()
            with closing(replacement):
                confirmed_entries = islice(remaining_entries, confirmed_count)
                replacement.write_records(0, confirmed_entries, True, prune_index)
                replacement.write_records(confirmed_count, remaining_entries, False, prune_index)
            if replacement.paths[1].exists():  # Closing failed to move the log into the file.
                raise create_disk_full_error(directory)
            replacement.paths[0].rename(directory / COMPLETE_REPLACEMENT_NAME)
            self._has_own_replacement = True
            with self._read_lock:
                self.close()
                return self.load_chain()

    def write_records(
        self,
        start_index: int,
        entries: Iterable[Entry],
        is_confirmed: bool,
        prune_index: int,
        retained: RetainedEntries | None = None,
    ) -> None:
        """Replace the records from `start_index` on, in one durable transaction.

        `retained`, the snapshot of the resulting chain, saves a scan of the new records.
        """
        self._min_record_count = start_index
        with self._open_transaction("FULL") as connection:
            connection.execute("DELETE FROM records WHERE record_index >= ?", (start_index,))
            self._insert_records(entries, is_confirmed)
            self._update_prune_index(prune_index, retained)

    def write_prune_index(self, prune_index: int, file_fingerprint: int) -> None:
        content = msgspec.msgpack.encode(queries.DurableFiles(prune_index, file_fingerprint))
        with self._open_transaction("FULL") as connection:
            self._update_prune_index(prune_index)
            queries.update_metadata(connection, queries.DURABLE_FILES_NAME, content)

    def mark_confirmed(self, index: int, committed_at: float) -> None:
        """Show a record to readers. Synchronization restores a mark that was not written."""
        with self._open_transaction("FULL") as connection:
            connection.execute(
                "UPDATE records SET is_confirmed = 1, committed_at = ? WHERE record_index = ?",
                (committed_at, index),
            )

    def close(self) -> None:
        if not self.is_open:
            return
        with suppress(OSError, StorageError):
            self._check_files()
        with self._read_lock:
            self.is_open = False
            if self._is_overwritten:  # The last writer to close would merge the log into the file.
                self._connection.close()
            self._read_connection.close()
        # Without a write-ahead log, the database is one file that read-only media can serve.
        with suppress(sqlite3.Error, OSError, StorageError):
            self._check_files()
            self._connection.execute("PRAGMA busy_timeout = 0")
            self._connection.execute("PRAGMA synchronous = FULL")
            self._connection.execute("PRAGMA journal_mode = DELETE")
        self._connection.close()

    def _install_replacement(self) -> None:
        """Finish `replace_chain`, also if a crash or a full disk has interrupted it.

        An earlier process's replacement yields to an existing database, which may be a backup.
        """
        path = self._replacement_directory / COMPLETE_REPLACEMENT_NAME
        if path.exists() and (self._has_own_replacement or not self._path.exists()):
            sync_path(path.parent)
            quarantine_files(self._path.parent, self.paths)
            path.rename(self._path)
            sync_path(self._path.parent)
            sync_path(path.parent)
        self._has_own_replacement = False

    def _list_file_states(self) -> list[_FileState]:
        """Return those of the database and its write-ahead log, or [] if one is missing."""
        with suppress(FileNotFoundError):
            statuses = [path.stat() for path in self.paths[:2]]
            return [_FileState(item.st_ino, item.st_size, item.st_mtime_ns) for item in statuses]
        return []

    def _check_inodes(self) -> list[_FileState]:
        """SQLite keeps writing to a removed file, which no restart would find."""
        states = self._list_file_states()
        if [state.inode for state in states] != [state.inode for state in self._file_states]:
            raise StorageError(
                f"{self._path} or its write-ahead log was removed or replaced while this node ran; "
                "start the node again, and it copies what it lacks from the other server."
            ).mark_transient()
        return states

    def _check_files(self) -> None:
        """Call between transactions. SQLite would add pages to a file that `cp` has overwritten."""
        self._is_overwritten |= self._check_inodes() != self._file_states
        if self._is_overwritten:
            raise InvalidChainError(f"another process overwrote {self._path} while this node ran")

    def _record_own_write(self) -> None:
        """Call after a transaction. If the file has changed, another writer may be the cause."""
        previous_state, self._file_states = self._file_states[0], self._check_inodes()
        if self._file_states[0] == previous_state:
            return
        self._is_overwritten = True
        with self._read_lock, translate_database_errors(self._path):
            connection, stop_index = self._read_connection, self._min_record_count
            start_index = max(0, stop_index - RECHECKED_RECORD_COUNT)
            entries = list(queries.select_entries(connection, start_index, stop_index))
        if len(entries) < stop_index - start_index:
            raise InvalidChainError(f"another process overwrote {self._path} while this node ran")
        self._is_overwritten = False

    def _open_connection(self, name: Path | str, **options: Any) -> sqlite3.Connection:
        connection: sqlite3.Connection = sqlite3.connect(
            name, isolation_level=None, check_same_thread=False, **options
        )
        return connection

    def _prepare_connection(self, is_damaged: bool) -> StoredChain:
        connection = self._connection
        has_schema = _has_schema(connection, self._path)
        # Damage in a larger file appears in the background check, or when a read or write fails.
        is_small = self._path.stat().st_size <= MAX_INTEGRITY_CHECK_SIZE_BYTES
        needs_check = is_small and not is_damaged
        if needs_check and connection.execute("PRAGMA quick_check(1)").fetchone() != ("ok",):
            raise InvalidChainError(f"{self._path} fails SQLite's integrity check")
        connection.execute("PRAGMA synchronous = FULL")
        # SQLite reports a refused change only by its result. In another mode, FULL is not durable.
        if connection.execute("PRAGMA journal_mode = WAL").fetchone() != ("wal",):
            raise StorageError(
                f"SQLite cannot keep a write-ahead log for {self._path}; "
                "use a state directory on a local file system."
            )
        connection.execute(f"PRAGMA wal_autocheckpoint = {WAL_CHECKPOINT_PAGE_COUNT}")
        connection.execute(f"PRAGMA journal_size_limit = {MAX_IDLE_WAL_SIZE_BYTES}")
        if not has_schema:
            connection.executescript(_SCHEMA)
            sync_path(self._path.parent)
        if is_damaged:
            return queries.select_chain_end(connection)
        connection.execute(_METADATA_SCHEMA)
        if uncopied := queries.select_uncopied_indexes(connection):
            raise InvalidChainError(f"records {uncopied[0]} to {uncopied[-1]} were never copied")
        with self._open_transaction("FULL"):
            indexes = self._update_retained_indexes(queries.select_prune_index(connection))
            # This reads records only where parity is corrupt, or an earlier release wrote none.
            parity.advance_parity(connection, 0, indexes.prune_index)
        return queries.select_retained_chain(connection, indexes)

    def _insert_records(self, entries: Iterable[Entry], is_confirmed: bool) -> None:
        rows = (
            (entry.header.index, entry.encoded, entry.record_hash, entry.committed_at, is_confirmed)
            for entry in entries
        )
        self._connection.executemany("INSERT INTO records VALUES (?, ?, ?, ?, ?)", rows)

    @contextmanager
    def _open_transaction(self, synchronous: str) -> Iterator[sqlite3.Connection]:
        with translate_database_errors(self._path, is_writer=True):
            if self.is_open:
                self._check_files()
            try:
                with self._connection as connection:
                    connection.execute(f"PRAGMA synchronous = {synchronous}")
                    connection.execute("BEGIN IMMEDIATE")
                    yield connection
            finally:
                if self.is_open:
                    self._record_own_write()

    def _update_prune_index(
        self, prune_index: int, retained: RetainedEntries | None = None
    ) -> None:
        query = "UPDATE retention SET prune_index = :index WHERE prune_index != :index"
        if self._connection.execute(query, {"index": prune_index}).rowcount:
            self._update_retained_indexes(prune_index, retained)

    def _update_retained_indexes(
        self, prune_index: int, retained: RetainedEntries | None = None
    ) -> queries.RetainedIndexes:
        indexes = queries.select_retained_indexes(self._connection)
        if indexes.prune_index != prune_index:
            start_index = indexes.prune_index
            if retained is None:
                indexes = queries.advance_retained_indexes(self._connection, indexes, prune_index)
            else:
                indexes = queries.list_retained_indexes(retained)
            content = msgspec.msgpack.encode(indexes)
            queries.update_metadata(self._connection, queries.RETAINED_INDEXES_NAME, content)
            parity.advance_parity(self._connection, start_index, prune_index)
        return indexes
