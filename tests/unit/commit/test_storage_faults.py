"""A server confirms only what its state directory durably holds, and survives a lack of space."""

import asyncio
import errno
import os
import shutil
import sqlite3
import subprocess
import threading
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.history import read_history
from duotrain.commit.persistence import database
from duotrain.commit.persistence.payload_files import PayloadFiles
from duotrain.commit.persistence.payload_store import PayloadStore
from duotrain.commit.replication import session
from duotrain.commit.replication.messages import ChainCommit
from duotrain.errors import DiskFullError, StorageError
from duotrain.storage.atomic_file import sync_path
from duotrain.system.exit_status import is_transient_error
from support.fsync_recorder import FsyncRecorder
from support.ledger_pair import execute_sql, run_with_pair

CORRUPT_RECORD = "UPDATE records SET record = x'00' WHERE record_index = ?"


async def commit_and_prune(pair, *kinds):
    records = await pair.commit_kinds(*kinds, "step", "checkpoint", "step")
    await asyncio.gather(*(ledger.prune(records[-2].index) for ledger in pair.ledgers))
    return records


async def collect_commit_errors(pair, record):
    commits = (ledger.commit(record) for ledger in pair.ledgers)
    return await asyncio.gather(*commits, return_exceptions=True)


async def find_corrupt_record(pair, server_index, record_index):
    execute_sql(pair.directories[server_index], CORRUPT_RECORD, record_index)
    with pytest.raises(SessionError):
        pair.ledgers[server_index].get_record(record_index)


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("pattern", ["chain.sqlite*", "chain.sqlite", "chain.sqlite-wal"])
@run_with_pair
async def test_a_removed_database_confirms_no_record(pair, server_index, pattern):
    for path in pair.directories[server_index].glob(pattern):
        path.unlink()
    errors = await collect_commit_errors(pair, await pair.stage_record("step"))
    assert [ledger.record_count for ledger in pair.ledgers] == [1, 1]
    assert "was removed or replaced" in str(errors[server_index])
    assert is_transient_error(errors[server_index])
    await pair.restart()
    await pair.commit_kinds("step")
    assert audit_directories(pair.directories).findings == []


async def back_up_and_advance(pair, server_index):
    """Return a backup that lacks several checkpoints of the write-ahead log."""
    await pair.commit_kinds(*["step"] * 5)
    pair.close()
    directory = pair.directories[server_index]
    backup = shutil.copytree(directory, directory.with_name("backup"))
    await pair.restart()
    await pair.commit_kinds(*["step"] * 60)
    return backup


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_during_transaction", [False, True])
@run_with_pair
async def test_an_overwritten_database_confirms_no_record_until_it_is_repaired(
    pair, monkeypatch, server_index, is_restarted, is_during_transaction
):
    backup = await back_up_and_advance(pair, server_index)
    database = pair.ledgers[server_index]._store._disk.database
    insert_records, record_count = database._insert_records, pair.ledgers[0].record_count

    def restore_backup():  # Closing the file in this process would release SQLite's locks.
        subprocess.run(["cp", "-a", f"{backup}/.", pair.directories[server_index]], check=True)

    def insert_and_restore(*arguments):
        monkeypatch.undo()
        insert_records(*arguments)
        restore_backup()

    if is_during_transaction:
        monkeypatch.setattr(database, "_insert_records", insert_and_restore)
    else:
        restore_backup()
    errors = await collect_commit_errors(pair, await pair.stage_record("step"))
    assert isinstance(errors[server_index], SessionError)
    assert [ledger.record_count for ledger in pair.ledgers] == [record_count] * 2
    if is_restarted:
        pair.close()
        database_paths = (
            path / "chain.sqlite" for path in (backup, pair.directories[server_index])
        )
        assert is_during_transaction or len({path.read_bytes() for path in database_paths}) == 1
        pair.open()
    await pair.connect()
    (record,) = await pair.commit_kinds("step")
    pair.close()
    shutil.rmtree(pair.directories[1 - server_index])
    await pair.restart()
    assert [ledger.head for ledger in pair.ledgers] == [record, record]
    assert audit_directories(pair.directories).findings == []


@pytest.mark.parametrize("server_index", [0, 1])
@run_with_pair
async def test_removed_payloads_are_copied_before_the_next_checkpoint(pair, server_index):
    await commit_and_prune(pair, "step", "validation")
    for path in pair.directories[server_index].glob("payloads/*"):
        path.unlink()
    errors = await collect_commit_errors(pair, await pair.stage_record("checkpoint"))
    assert isinstance(errors[server_index], SessionError)
    await pair.connect()
    assert audit_directories(pair.directories).findings == []


def restore_directory(directory, is_in_place=False):
    """Copy a backup without fsync. Files keep their mtime and, if `is_in_place`, their inode."""
    backup = shutil.copytree(directory, directory.with_name("backup"))
    if not is_in_place:
        shutil.rmtree(directory)
    # The kernel's clock for ctime advances in ticks of several milliseconds.
    newest_ctime_ns = max(path.stat().st_ctime_ns for path in backup.rglob("*"))
    while backup.stat().st_ctime_ns <= newest_ctime_ns:
        backup.touch()
    shutil.copytree(backup, directory, dirs_exist_ok=True)


@pytest.mark.parametrize("is_in_place", [False, True])
@run_with_pair
async def test_restored_payloads_are_durable_before_the_first_vote(pair, monkeypatch, is_in_place):
    await commit_and_prune(pair, "step", "validation")
    pair.close()
    restore_directory(pair.directories[1], is_in_place)
    recorder = FsyncRecorder(monkeypatch, pair.directories[1])
    await pair.restart()
    assert recorder.list_volatile_paths(pair.directories[1] / "payloads") == []


@run_with_pair
async def test_old_validations_have_concurrent_fsyncs_and_one_directory_fsync(pair, monkeypatch):
    validation_count, directory = 20, pair.directories[1] / "payloads"
    records = await commit_and_prune(pair, *["step", "validation"] * validation_count)
    pair.close()
    restore_directory(pair.directories[1])
    validations = [record for record in records if record.kind == "validation"]
    names = sorted(record.payload_digests["released"].hex() for record in validations)
    recorder = FsyncRecorder(monkeypatch, pair.directories[1])
    barrier, synced_paths = threading.Barrier(2, timeout=30), []

    def sync_descriptor(descriptor, record_fsync=os.fsync):
        synced_paths.append(path := Path(f"/proc/self/fd/{descriptor}").readlink())
        if path.parent == directory and path.name in names[:2]:
            barrier.wait()
        record_fsync(descriptor)

    monkeypatch.setattr(os, "fsync", sync_descriptor)
    await pair.restart()
    assert recorder.list_volatile_paths(directory) == []
    assert 0 < synced_paths.count(directory) < validation_count


@pytest.mark.parametrize("is_directory_error", [False, True])
def test_failed_fsync_of_stored_payloads_is_raised_and_repeated(
    tmp_path, monkeypatch, is_directory_error
):
    files, digests = PayloadFiles(tmp_path), [bytes([index]) * 32 for index in range(40)]
    files.directory.mkdir()
    for digest in digests[1:]:
        (files.directory / digest.hex()).write_bytes(digest)
    store = PayloadStore(files, lambda *_: None)
    failing_path = files.directory if is_directory_error else files.directory / digests[9].hex()

    def sync_descriptor(descriptor):
        if failing_path.samefile(f"/proc/self/fd/{descriptor}"):
            raise OSError(errno.ENOSPC, "")

    monkeypatch.setattr(os, "fsync", sync_descriptor)
    with pytest.raises(DiskFullError):
        store.sync_stored_payloads(digests)
    recorder = FsyncRecorder(monkeypatch, files.directory)
    assert store.sync_stored_payloads(digests) == set(digests[1:])
    assert recorder.list_volatile_paths(files.directory) == []


@pytest.mark.parametrize("bit", range(8))
@run_with_pair
async def test_each_flipped_bit_of_the_file_header_is_repaired(pair, bit):
    records = await pair.commit_kinds("step")
    pair.close()
    path = pair.directories[0] / "chain.sqlite"
    original = path.read_bytes()
    # The versions of the file format, of the schema's format and of this format get every bit.
    for offset in sorted({18, 19, 47, *range(60, 64), *range(bit, 100, 8)}):
        content = bytearray(original)
        content[offset] ^= 1 << bit
        path.write_bytes(content)
        await pair.restart()
        assert pair.ledgers[0].head == records[-1]
        records = await pair.commit_kinds("step")
        pair.close()


@run_with_pair
async def test_intact_records_survive_a_corrupt_metadata_page(pair):
    records = await commit_and_prune(pair, "step", "validation")
    pair.close()
    path = pair.directories[1] / "chain.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        query = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size"
        (offset,) = connection.execute(f"{query} WHERE name = 'metadata'").fetchone()
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    shutil.rmtree(pair.directories[0])
    await pair.restart()
    assert [ledger.head for ledger in pair.ledgers] == [records[-1]] * 2


@pytest.mark.parametrize("record_index", [0, 2, 4, 5])
@pytest.mark.parametrize("is_peer_older", [True, False])
@run_with_pair
async def test_a_corrupt_retained_record_loses_no_newer_record(pair, record_index, is_peer_older):
    await commit_and_prune(pair, "step", "validation")
    await pair.commit_kinds("step")
    pair.close()
    backup = shutil.copytree(pair.directories[0], pair.directories[0].with_suffix(".backup"))
    await pair.restart()
    await pair.commit_kinds("step", "step")
    expected = pair.ledgers[1].get_replay_records(0)
    pair.close()
    execute_sql(pair.directories[1], CORRUPT_RECORD, record_index)
    if is_peer_older:
        pair.directories[0] = backup
    else:
        execute_sql(pair.directories[0], CORRUPT_RECORD, 6)
    await pair.restart()
    assert [ledger.get_replay_records(0) for ledger in pair.ledgers] == [expected] * 2
    assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_a_backup_that_is_copied_over_a_killed_server_is_intact(pair):
    records = await pair.commit_kinds(*["step"] * 20)
    pair.close()
    backups = [shutil.copytree(path, path.with_suffix(".backup")) for path in pair.directories]
    await pair.restart()
    await pair.commit_kinds(*["step"] * 120)
    killed = [shutil.copytree(path, path.with_suffix(".killed")) for path in pair.directories]
    for backup, directory in zip(backups, killed, strict=True):
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    assert audit_directories(killed) == audit_directories(backups)
    pair.directories = killed
    await pair.restart()
    assert [ledger.head for ledger in pair.ledgers] == [records[-1]] * 2


@pytest.mark.parametrize("is_in_schema", [False, True])
@run_with_pair
async def test_a_flipped_column_type_is_repaired(pair, is_in_schema):
    records = await pair.commit_kinds("step")
    pair.close()
    path = pair.directories[1] / "chain.sqlite"
    if is_in_schema:
        path.write_bytes(path.read_bytes().replace(b"INTEGER PRIMARY", b"INTEGER TRIMARY"))
    else:
        execute_sql(pair.directories[1], "UPDATE records SET record = CAST(record AS TEXT)")
    await pair.restart()
    assert pair.ledgers[1].head == records[-1]


@pytest.mark.parametrize("committed_at", [-1e9, 7e18, float("inf")])
@run_with_pair
async def test_an_impossible_commit_time_is_repaired(pair, committed_at):
    await pair.commit_kinds("step")
    pair.close()
    execute_sql(pair.directories[1], "UPDATE records SET committed_at = ?", committed_at)
    assert not audit_directories(pair.directories).is_passing
    await pair.restart()
    assert read_history(pair.directories[1]) == read_history(pair.directories[0])


@run_with_pair
async def test_helper_acknowledges_no_record_that_a_full_disk_left_unconfirmed(pair, monkeypatch):
    mark_confirmed = database.ChainDatabase.mark_confirmed

    def mark_unless_helper(self, *arguments):
        if self.paths[0].parent == pair.directories[1]:
            raise DiskFullError("full")
        mark_confirmed(self, *arguments)

    with monkeypatch.context() as patches:
        patches.setattr(database.ChainDatabase, "mark_confirmed", mark_unless_helper)
        with pytest.raises((DiskFullError, SessionError)):
            await pair.commit_kinds("step")
        assert [ledger.record_count for ledger in pair.ledgers] == [1, 1]
    await pair.restart()
    assert [ledger.head.step for ledger in pair.ledgers] == [1, 1]


@run_with_pair
async def test_a_full_disk_at_the_end_of_a_repair_loses_no_record(pair, monkeypatch):
    records = await commit_and_prune(pair, *["step"] * 6)
    await find_corrupt_record(pair, 1, 2)
    load_chain = database.ChainDatabase.load_chain

    def load_unless_repaired(self):
        if self.paths[0].parent == pair.directories[1]:
            raise DiskFullError("full")
        return load_chain(self)

    with monkeypatch.context() as patches:
        patches.setattr(database.ChainDatabase, "load_chain", load_unless_repaired)
        with pytest.raises(DiskFullError):
            await pair.connect()
    await find_corrupt_record(pair, 0, 4)
    await pair.connect()
    for ledger in pair.ledgers:
        assert [ledger.get_record(record.index) for record in records] == records


@run_with_pair
async def test_a_crash_at_the_end_of_a_repair_keeps_the_repaired_database(pair, monkeypatch):
    records = await commit_and_prune(pair, *["step"] * 6)
    await find_corrupt_record(pair, 1, 2)
    rename = Path.rename

    def crash_before_rename(path, target):
        if target != pair.directories[1] / "chain.sqlite":
            return rename(path, target)
        raise OSError(errno.EIO, "crash")

    with monkeypatch.context() as patches:
        patches.setattr(Path, "rename", crash_before_rename)
        with pytest.raises(StorageError, match="crash"):
            await pair.connect()
    pair.open()
    assert [pair.ledgers[1].get_record(record.index) for record in records] == records


@pytest.mark.parametrize(
    ("sqlite_code", "error_number", "is_transient"),
    [
        (sqlite3.SQLITE_IOERR_WRITE, errno.EDQUOT, True),
        (sqlite3.SQLITE_IOERR_FSYNC, errno.ENOSPC, True),
        (sqlite3.SQLITE_CANTOPEN, errno.ENOSPC, True),
        (sqlite3.SQLITE_CANTOPEN, errno.EMFILE, True),
        (sqlite3.SQLITE_IOERR_FSYNC, errno.EIO, False),
    ],
)
@run_with_pair
async def test_sqlite_errors_are_classified_by_their_errno(
    pair, monkeypatch, sqlite_code, error_number, is_transient
):
    def fail_transaction(*_):
        error = sqlite3.OperationalError("disk I/O error")
        error.sqlite_errorcode = sqlite_code
        raise error

    def fail_fsync(_):
        raise OSError(error_number, os.strerror(error_number))

    record = await pair.stage_record("step")
    with monkeypatch.context() as patches:
        patches.setattr(database.ChainDatabase, "_update_prune_index", fail_transaction)
        patches.setattr(os, "fsync", fail_fsync)
        error, _ = await collect_commit_errors(pair, record)
    assert is_transient_error(error) == is_transient
    assert isinstance(error, DiskFullError) == (error_number in (errno.EDQUOT, errno.ENOSPC))
    if isinstance(error, DiskFullError):
        await pair.connect()
        await pair.commit_kinds("step")
        is_rewritten = ("orchestrator", "repair_chain") in pair.recoveries
        assert is_rewritten == (sqlite_code == sqlite3.SQLITE_IOERR_FSYNC)


@run_with_pair
async def test_a_killed_servers_log_is_durable_once_it_is_shown(pair, monkeypatch):
    killed = shutil.copytree(pair.directories[1], pair.directories[1].with_suffix(".killed"))
    recorder = FsyncRecorder(monkeypatch, killed)
    sync_path(killed)
    assert len(read_history(killed).entries) == 1
    assert recorder.is_durable(killed / "chain.sqlite-wal")


@run_with_pair
async def test_the_orchestrator_fsyncs_each_transaction_before_it_reports_a_step(pair):
    statements = []
    pair.ledgers[0]._store._disk.database._connection.set_trace_callback(statements.append)
    await pair.commit_kinds("step")
    assert any("SET is_confirmed" in statement for statement in statements)
    assert {item for item in statements if "synchronous" in item} == {"PRAGMA synchronous = FULL"}


@run_with_pair
async def test_training_survives_a_corrupt_old_record_and_the_loss_of_the_other_disk(
    pair, monkeypatch
):
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 3600)
    records = await commit_and_prune(pair, *["step"] * 6)
    pair.close()
    execute_sql(pair.directories[1], CORRUPT_RECORD, 2)
    shutil.rmtree(pair.directories[0])
    await pair.restart()
    assert pair.ledgers[0].head == records[-1]


async def back_up_after_a_failed_fsync(pair, monkeypatch, is_copied=False):
    """Return a helper's backup with a record that both servers have since lost."""
    backup, write_records = (
        pair.directories[1].with_name("backup"),
        database.ChainDatabase.write_records,
    )

    def fail_fsync_at_helper(self, *arguments):
        write_records(self, *arguments)
        if self.paths[0].parent == pair.directories[1]:
            shutil.copytree(pair.directories[1], backup)  # SQLite can recover the written frames.
            write_records(self, arguments[0], [], True, 0)
            raise DiskFullError("fsync failed")

    with monkeypatch.context() as patches:
        patches.setattr(database.ChainDatabase, "write_records", fail_fsync_at_helper)
        if is_copied:
            await decide_step(pair)
            with pytest.raises((DiskFullError, SessionError)):
                await pair.connect()
        else:
            await collect_commit_errors(pair, await pair.stage_record("step"))
    pair.close()
    shutil.rmtree(pair.directories[0])
    await pair.restart()
    return backup


async def decide_step(pair):
    """Return a record that only the orchestrator has written."""
    record, is_decided = await pair.stage_record("step"), asyncio.Event()

    def drop_decision(message):
        if isinstance(message, ChainCommit):
            is_decided.set()
        return isinstance(message, ChainCommit)

    pair.should_drop = drop_decision
    commit = asyncio.create_task(pair.ledgers[0].commit(record))
    await is_decided.wait()
    commit.cancel()
    pair.should_drop = lambda message: False
    return record


@pytest.mark.parametrize("is_copied", [False, True])
@run_with_pair
async def test_a_backup_with_a_record_whose_fsync_failed_is_no_fork(pair, monkeypatch, is_copied):
    backup = await back_up_after_a_failed_fsync(pair, monkeypatch, is_copied)
    records = await pair.commit_kinds("step", "step")
    pair.directories[1] = backup
    await pair.restart()
    assert pair.ledgers[1].head == records[-1]


@run_with_pair
async def test_the_orchestrators_decision_replaces_a_revived_record(pair, monkeypatch):
    backup = await back_up_after_a_failed_fsync(pair, monkeypatch)
    record = await decide_step(pair)
    pair.directories[1] = backup
    await pair.restart()
    assert [ledger.head for ledger in pair.ledgers] == [record, record]


@pytest.mark.parametrize("is_offered", [False, True])
@run_with_pair
async def test_a_record_that_the_helper_has_not_confirmed_is_kept(pair, is_offered):
    (record,) = await pair.commit_kinds("step")
    pair.close()
    for directory in pair.directories:
        execute_sql(directory, "UPDATE records SET is_confirmed = 0 WHERE record_index = 1")
    if not is_offered:
        shutil.rmtree(pair.directories[0])
    await pair.restart()
    assert [read_history(path).entries[-1].record for path in pair.directories] == [record, record]


@run_with_pair
async def test_failed_fsync_is_repaired_if_space_has_returned_since(pair, monkeypatch):
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_FSYNC
    record = await pair.stage_record("step")
    with monkeypatch.context() as patches:
        patches.setattr(database.ChainDatabase, "_update_prune_index", Mock(side_effect=error))
        errors = await collect_commit_errors(pair, record)
    assert all(isinstance(item, SessionError) for item in errors)
    await pair.connect()
    await pair.commit_kinds("step")
    assert ("orchestrator", "repair_chain") in pair.recoveries
