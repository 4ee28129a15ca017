"""Recovery from damaged, full and foreign state directories, on the real file system."""

import asyncio
import errno
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from random import Random

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.history import read_history
from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence.database import ChainDatabase
from duotrain.commit.persistence.payload_files import get_payload_path
from duotrain.commit.replication.messages import ChainPayloadRequest
from duotrain.errors import DiskFullError, HaltError, StorageError
from support.ledger_pair import JOB_HASH, STORAGE_KEYS, LedgerPair, execute_sql, run_with_pair


def read_files(directory):
    return {path: path.read_bytes() for path in directory.glob("payloads/*")}, read_history(
        directory
    )


def overwrite_payloads(directory):
    for path in directory.glob("payloads/*"):
        path.write_bytes(b"corrupt")


DAMAGES = {
    "empty": shutil.rmtree,
    "no database": lambda directory: (directory / "chain.sqlite").unlink(),
    "not a database": lambda directory: (directory / "chain.sqlite").write_bytes(b"x" * 9000),
    "truncated database": lambda directory: os.truncate(directory / "chain.sqlite", 5000),
    "missing record": lambda path: execute_sql(path, "DELETE FROM records WHERE record_index = 1"),
    "missing tail": lambda path: execute_sql(path, "DELETE FROM records WHERE record_index > 1"),
    "wrong type": lambda directory: execute_sql(directory, "UPDATE records SET record = 5"),
    "wrong prune index": lambda path: execute_sql(path, "UPDATE retention SET prune_index = 1"),
    "no payloads": lambda directory: shutil.rmtree(directory / "payloads"),
    "corrupt payloads": overwrite_payloads,
}


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("damage", DAMAGES)
@run_with_pair
async def test_a_damaged_directory_is_repaired_from_the_peer(pair, damage, server_index):
    records = await pair.commit_kinds("step", "checkpoint", "step")
    pair.close()
    DAMAGES[damage](pair.directories[server_index])
    assert not audit_directories(pair.directories).is_passing
    await pair.restart()
    assert pair.ledgers[server_index].head == records[-1]
    assert pair.recoveries
    await pair.commit_kinds("step")
    assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_random_corruption_of_the_database_is_repaired(pair):
    records = await pair.commit_kinds("step", "checkpoint", "step")
    pair.close()
    path = pair.directories[0] / "chain.sqlite"
    original, random = path.read_bytes(), Random(1)
    offsets = [offset for offset, value in enumerate(original) if value or offset < 100]
    for offset in random.sample(offsets, int(os.environ.get("CORRUPTION_COUNT", 30))):
        content = bytearray(original)
        content[offset] ^= 1 << random.randrange(8)
        path.write_bytes(content)
        await pair.restart()
        assert [pair.ledgers[0].get_record(index) for index in (1, 2, 3)] == records
        await pair.ledgers[0].prune(2)
        pair.close()


@run_with_pair
async def test_a_corrupt_database_is_quarantined_unchanged(pair):
    pair.close()
    DAMAGES["not a database"](pair.directories[1])
    await pair.restart()
    assert (pair.directories[1] / "damaged/1/chain.sqlite").read_bytes() == b"x" * 9000
    assert len(list(pair.directories[1].glob("damaged/1/payloads/*"))) == 2


@run_with_pair
async def test_an_old_backup_catches_up_past_pruned_records(pair):
    backup = shutil.copytree(pair.directories[0], pair.directories[0].with_name("backup"))
    *_, checkpoint, step = await pair.commit_kinds(*["step"] * 20, "checkpoint", "step")
    await pair.ledgers[1].prune(checkpoint.index)
    pair.directories[0] = backup
    await pair.restart()
    assert (pair.ledgers[0].head, pair.ledgers[0].prune_index) == (step, checkpoint.index)
    assert audit_directories(pair.directories).is_passing


@run_with_pair
async def test_a_payload_that_is_corrupted_during_the_run_is_copied_again(pair):
    record, *_ = await pair.commit_kinds(*["step"] * 5)
    expected = await pair.ledgers[1].read_payload(record, "released")
    get_payload_path(pair.directories[0], record.payload_digests["released"]).write_bytes(bytes(64))
    with pytest.raises(SessionError):
        await pair.ledgers[0].read_payload(record, "released")
    await pair.connect()
    assert (await pair.ledgers[0].read_payload(record, "released")).tolist() == expected.tolist()


@run_with_pair
async def test_a_payload_that_both_servers_lost_halts_the_run(pair):
    pair.close()
    for directory in pair.directories:
        overwrite_payloads(directory)
    with pytest.raises(HaltError, match="Neither server"):
        await pair.restart()


@run_with_pair
async def test_an_unconfirmed_record_with_lost_payloads_is_discarded(pair):
    record, has_decided = await pair.stage_record("step"), asyncio.Event()
    pair.should_drop = lambda message: has_decided.set()
    commit = asyncio.create_task(pair.ledgers[0].commit(record))
    await has_decided.wait()
    commit.cancel()
    for directory in pair.directories:
        get_payload_path(directory, record.payload_digests["state"]).unlink()
    pair.ledgers[1].close()
    pair.ledgers[1] = Ledger(pair.directories[1], JOB_HASH, STORAGE_KEYS[1], 1)
    with pytest.raises(SessionError, match="unconfirmed record 1"):
        await pair.connect()
    await pair.connect()
    assert ("orchestrator", "discard_pending") in pair.recoveries
    assert (await pair.commit_kinds("step"))[0].step == 1


@run_with_pair
async def test_staging_on_a_full_disk_can_be_retried(pair, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_fsync)
        with pytest.raises(DiskFullError, match="free some space"):
            await pair.ledgers[0].stage([1, 2, 3])
    assert get_payload_path(pair.directories[0], await pair.ledgers[0].stage([1, 2, 3])).exists()


@pytest.mark.parametrize(("server_index", "expected_step"), [(0, 0), (1, 1)])
@run_with_pair
async def test_a_commit_on_a_full_disk_loses_nothing(pair, server_index, expected_step):
    connection = pair.ledgers[server_index]._store._disk.database._connection
    connection.execute("PRAGMA max_page_count = 1")
    with pytest.raises((DiskFullError, SessionError), match="is full"):
        await pair.commit_record(await pair.stage_record("step", row_counts=[1] * 9000))
    connection.execute("PRAGMA max_page_count = 1000000")
    await pair.connect()
    assert [ledger.head.step for ledger in pair.ledgers] == [expected_step] * 2
    await pair.commit_kinds("step")


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [({"job_hash": b"k" * 32}, "belongs to job"), ({"storage_keys": STORAGE_KEYS[::-1]}, "key")],
)
@run_with_pair
async def test_another_job_or_key_is_refused_without_loss(pair, options, expected_message):
    pair.close()
    expected = read_files(pair.directories[0])
    with pytest.raises(StorageError, match=expected_message):
        pair.open(**options)
    assert read_files(pair.directories[0]) == expected
    await pair.restart()


@run_with_pair
async def test_a_wrong_key_with_an_empty_disk_stops_only_that_server(pair):
    pair.close()
    shutil.rmtree(pair.directories[1])
    with pytest.raises(StorageError, match="helper's storage key"):
        await pair.restart(storage_keys=(STORAGE_KEYS[0], b"w" * 32))
    with pytest.raises(SessionError):
        await pair.sessions[0].wait_for_failure()
    assert read_history(pair.directories[1]).entries == []


def read_header_journal(path):
    """Return the journal that a kill leaves while a change of journal_mode writes the header."""
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("PRAGMA synchronous = OFF")  # The journal is then valid at once.
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("PRAGMA user_version = 1")
        return path.with_name("chain.sqlite-journal").read_bytes()


@pytest.mark.parametrize("is_of_empty_database", [False, True])
@pytest.mark.parametrize("is_backup_closed", [False, True])
@run_with_pair
async def test_a_leftover_rollback_journal_hides_no_record(
    pair, is_of_empty_database, is_backup_closed
):
    await pair.commit_kinds("step", "step")
    directory = pair.directories[0]
    expected = read_history(directory)
    if is_backup_closed:
        pair.close()
    subprocess.run(["cp", "-a", directory, backup := directory.with_name("backup")], check=True)
    pair.close()
    for path in pair.directories if is_of_empty_database else ():
        shutil.rmtree(path)
        path.mkdir()
    journal = read_header_journal(directory / "chain.sqlite")
    (directory / "chain.sqlite-journal").write_bytes(journal)
    shutil.copytree(backup, directory, dirs_exist_ok=True)
    contents = {path: path.read_bytes() for path in directory.glob("chain.sqlite*")}
    assert read_history(directory) == expected
    assert {path: path.read_bytes() for path in directory.glob("chain.sqlite*")} == contents
    await pair.restart()
    assert [ledger.head for ledger in pair.ledgers] == [expected.entries[-1].record] * 2


@pytest.mark.parametrize("step_count", [0, 2])
@run_with_pair
async def test_another_runs_directory_halts_without_loss(pair, step_count):
    await pair.commit_kinds("step")
    other = LedgerPair(pair.directories[0].parent / "other", word_counts=(3, 2))
    await other.restart()
    await other.commit_kinds("setup", *["step"] * step_count)
    other.close()
    pair.close()
    pair.directories[1] = other.directories[1]
    expected = list(map(read_files, pair.directories))
    with pytest.raises(HaltError, match="different runs"):
        await pair.restart()
    pair.close()
    assert list(map(read_files, pair.directories)) == expected
    assert "agreement" in {item.check for item in audit_directories(pair.directories).findings}


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("step_count", [1, 3])
@run_with_pair
async def test_a_fork_after_a_common_prefix_halts_without_loss(pair, server_index, step_count):
    await pair.commit_kinds("step")
    pair.close()
    other = LedgerPair(pair.directories[0].parent / "other")
    for directory, copy_directory in zip(pair.directories, other.directories, strict=True):
        shutil.copytree(directory, copy_directory)
    for branch, count in (pair, 1), (other, step_count):
        await branch.restart()
        await branch.commit_kinds(*["step"] * count)
        branch.close()
    pair.directories[server_index] = other.directories[server_index]
    expected = list(map(read_files, pair.directories))
    with pytest.raises(HaltError, match="different confirmed records at index 2"):
        await pair.restart()
    pair.close()
    assert list(map(read_files, pair.directories)) == expected


@run_with_pair
async def test_a_file_system_without_a_write_ahead_log_is_refused(pair, monkeypatch):
    """SQLite's unix-dotfile backend has no shared memory, so it keeps the rollback journal."""
    connect = sqlite3.connect

    def connect_without_shared_memory(path, **options):
        return connect(f"{path.as_uri()}?vfs=unix-dotfile", uri=True, **options)

    pair.close()
    monkeypatch.setattr(sqlite3, "connect", connect_without_shared_memory)
    with pytest.raises(StorageError, match="cannot keep a write-ahead log"):
        pair.open()


@run_with_pair
async def test_a_newer_format_is_refused(pair):
    pair.close()
    execute_sql(pair.directories[0], "PRAGMA user_version = 2")
    with pytest.raises(StorageError, match="format version 2"):
        pair.open()


@run_with_pair
async def test_a_state_directory_is_locked_against_any_process(pair):
    with pytest.raises(StorageError, match="in use"):
        Ledger(pair.directories[0], JOB_HASH, STORAGE_KEYS[0], 0)
    program = (
        "import pathlib, sys; from duotrain.storage.state_directory import DirectoryLock; "
        "DirectoryLock(pathlib.Path(sys.argv[1]))"
    )
    command = [sys.executable, "-c", program, pair.directories[0]]
    assert "in use" in subprocess.run(command, capture_output=True, text=True).stderr


@run_with_pair
async def test_a_copy_requests_the_checkpoint_first(pair):
    _, checkpoint, _ = await pair.commit_kinds("step", "checkpoint", "step")
    pair.close()
    shutil.rmtree(pair.directories[1])
    sent = []
    pair.should_drop = sent.append
    await pair.restart()
    request = next(message for message in sent if isinstance(message, ChainPayloadRequest))
    assert request.digest == checkpoint.payload_digests["released"]


@run_with_pair
async def test_close_removes_unreferenced_payloads_after_an_interrupted_synchronization(pair):
    await pair.commit_kinds("step", "step")
    await pair.stage_record("step")
    pair.should_drop = lambda message: True
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pair.connect(), 0.2)
    pair.close()
    for directory in pair.directories:
        # The released payloads of the three records, and the newest state.
        assert len(list((directory / "payloads").iterdir())) == 4


@pytest.mark.parametrize("server_index", [0, 1])
@run_with_pair
async def test_a_server_with_a_complete_replay_does_not_prune_for_its_peer(pair, server_index):
    step, checkpoint, _ = await pair.commit_kinds("step", "checkpoint", "step")
    await pair.ledgers[1 - server_index].prune(checkpoint.index)
    await pair.restart()
    assert step in pair.ledgers[server_index].get_replay_records(0)
    assert audit_directories(pair.directories).is_passing
    get_payload_path(pair.directories[server_index], step.payload_digests["released"]).unlink()
    await pair.restart()
    assert pair.ledgers[server_index].prune_index == checkpoint.index
    assert audit_directories(pair.directories).is_passing


@pytest.mark.parametrize("has_database", [True, False])
@run_with_pair
async def test_a_leftover_replacement_is_installed_only_without_a_database(pair, has_database):
    path = pair.directories[0] / "chain.sqlite"
    pair.close()
    replacement_content = path.read_bytes()
    await pair.restart()
    await pair.commit_kinds("step", "step")
    pair.close()
    (path.parent / "replacement").mkdir()
    replacement_path = path.parent / "replacement" / "complete.sqlite"
    if has_database:
        replacement_path.write_bytes(replacement_content)
    else:
        path.rename(replacement_path)
    with closing(ChainDatabase(path.parent)) as database:
        assert database.load_chain().entries[-1].header.index == 2
    assert not replacement_path.exists()
