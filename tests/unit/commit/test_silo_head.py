"""A silo's head, and the explicit rewind after both servers were restored."""

import asyncio
import errno
import os
import re
import shutil
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.replication.messages import ChainAcknowledgement
from duotrain.commit.silo_head import (
    HEAD_FILE_NAME,
    SLOT_SIZE_BYTES,
    SiloHead,
    SiloHeadStore,
    read_current_slot,
)
from duotrain.config.run_table import RunTable
from duotrain.errors import DiskFullError, HaltError, StorageError
from support.ledger_pair import JOB_HASH, run_with_pair

LOST_HEAD = SiloHead(9, 9, b"x" * 32)


def get_silo_directory(pair):
    return pair.directories[0].with_name("bank-a")


def run_silo(pair, records=()):
    """Start a silo, give it `records`, stop it and return its head."""
    with closing(SiloHeadStore(get_silo_directory(pair), JOB_HASH, run=pair.run)) as store:
        for record in records:
            store.accept_record(record)
            with suppress(DiskFullError):
                store.write_changes()
        return store.head


async def commit_replay(pair, *kinds):
    await pair.commit_kinds(*kinds)
    return pair.ledgers[0].get_replay_records(0)


@run_with_pair
async def test_a_replay_may_skip_to_a_checkpoint_and_never_lowers_the_head(pair):
    setup, _, checkpoint, step = await commit_replay(pair, "step", "checkpoint", "step")
    head = run_silo(pair, [setup, checkpoint, step])
    assert (head.index, head.step, head.record_hash) == (3, 2, pair.ledgers[0].head_hash)
    assert run_silo(pair, [setup, checkpoint]) == run_silo(pair) == head


@pytest.mark.parametrize("indexes", [[1], [0, 2], [0, 1, 1], [0, 1, 2, 1]])
@run_with_pair
async def test_a_skipped_or_doubled_step_is_refused(pair, indexes):
    records = await commit_replay(pair, "step", "step")
    with pytest.raises(HaltError, match="out of order"):
        run_silo(pair, [records[index] for index in indexes])


@pytest.mark.parametrize("kind", ["validation", "export"])
@run_with_pair
async def test_only_a_checkpoint_replaces_skipped_steps(pair, kind):
    setup, _, other, step, checkpoint, next_step = await commit_replay(
        pair, "step", kind, "step", "checkpoint", "step"
    )
    with closing(SiloHeadStore(get_silo_directory(pair), JOB_HASH)) as store:
        store.accept_record(setup)
        store.accept_record(other)
        with pytest.raises(HaltError, match="out of order"):
            store.accept_record(step)
        store.accept_record(checkpoint)
        store.accept_record(next_step)


@run_with_pair
async def test_a_record_that_contradicts_the_stored_head_is_refused(pair):
    setup, step, checkpoint = await commit_replay(pair, "step", "checkpoint")
    run_silo(pair, [setup, step])
    for record in (replace(step, attempt=b"other"), replace(checkpoint, parent_hash=b"x" * 32)):
        with pytest.raises(HaltError, match="contradicts record 1"):
            run_silo(pair, [setup, record])


@run_with_pair
async def test_a_torn_write_leaves_the_last_fsynced_head(pair):
    run_silo(pair, await commit_replay(pair, "step", "step"))
    path = get_silo_directory(pair) / HEAD_FILE_NAME
    os.truncate(path, SLOT_SIZE_BYTES + 50)
    assert run_silo(pair).index == 0
    path.write_bytes(b"x" * 5000)
    assert run_silo(pair) is None


@run_with_pair
async def test_a_full_disk_keeps_the_head_in_memory(pair, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    records = await commit_replay(pair, "step")
    monkeypatch.setattr(os, "pwrite", fail_write)
    assert run_silo(pair, records).step == 1


@run_with_pair
async def test_a_head_that_a_full_disk_refused_is_written_later(pair, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    records = await commit_replay(pair, "step", "export")
    with closing(SiloHeadStore(get_silo_directory(pair), JOB_HASH)) as store:
        with monkeypatch.context() as patches:
            patches.setattr(os, "pwrite", fail_write)
            for record in records:
                store.accept_record(record)
            with pytest.raises(DiskFullError):
                store.write_changes()
        store.accept_record(records[-1])  # As the silo retries the export.
        store.write_changes()
        assert read_current_slot(get_silo_directory(pair)).head.index == records[-1].index


@run_with_pair
async def test_another_jobs_directory_is_refused_without_loss(pair):
    head = run_silo(pair, await commit_replay(pair, "step"))
    with pytest.raises(StorageError, match="belongs to job"):
        SiloHeadStore(get_silo_directory(pair), b"k" * 32)
    assert run_silo(pair) == head


async def back_up_servers(pair, suffix=".backup"):
    pair.close()
    backups = [shutil.copytree(path, path.with_suffix(suffix)) for path in pair.directories]
    await pair.restart()
    return backups


async def check_head(ledger, head):
    ledger.check_run_table()
    await ledger.check_silo_head(head, "bank-a")


async def expect_halt(pair, head, expected_text="which bank-a saw"):
    """Return the table that the command in both servers' messages writes."""
    commands = set()
    for ledger in pair.ledgers:
        with pytest.raises(HaltError, match=expected_text) as halt:
            await check_head(ledger, head)
        commands.add(re.search(r"--to (\w+) --count (\d+)", str(halt.value)).groups())
    ((record_hash, count),) = commands
    return RunTable(pair.run.id, int(count), record_hash)


async def approve_loss(pair, head):
    pair.run = await expect_halt(pair, head)
    await pair.restart()
    for ledger in pair.ledgers:
        await check_head(ledger, head)


@pytest.mark.parametrize("is_backup_empty", [False, True])
@run_with_pair
async def test_restoring_both_servers_halts_until_the_table_approves(pair, is_backup_empty):
    backups = [directory.with_suffix(".backup") for directory in pair.directories]
    for directory, backup in zip(pair.directories, backups, strict=True):
        backup.mkdir() if is_backup_empty else shutil.copytree(directory, backup)
    run_silo(pair, await commit_replay(pair, "step", "step", "step"))
    pair.directories = backups
    directories = [*backups, get_silo_directory(pair)]
    (directories[2] / "fingerprints.v1.log").touch()
    await pair.restart()
    assert [finding.check for finding in audit_directories(directories).findings] == ["silo_head"]
    await approve_loss(pair, run_silo(pair))
    run_silo(pair, await commit_replay(pair, *["setup"] * is_backup_empty, "step"))
    assert (run_silo(pair).step, run_silo(pair).rewind_count) == (1, 1)
    assert pair.ledgers[1].head.rewind_count == 1
    assert audit_directories(directories).is_passing


@pytest.mark.parametrize("is_backup_after_approval", [False, True])
@run_with_pair
async def test_backup_of_an_unused_approval_does_not_cover_a_second_loss(
    pair, is_backup_after_approval
):
    backups = await back_up_servers(pair)
    await approve_loss(pair, LOST_HEAD)
    if is_backup_after_approval:
        backups = await back_up_servers(pair, ".approved")
    head = run_silo(pair, await commit_replay(pair, "step"))
    pair.directories = backups
    await pair.restart()
    await approve_loss(pair, head)
    assert pair.run.rewind_count == 2


@pytest.mark.parametrize("server_indexes", [(0, 1), (1, 0)])
@run_with_pair
async def test_completed_rewind_survives_the_loss_of_one_servers_disk(pair, server_indexes):
    await approve_loss(pair, LOST_HEAD)
    await pair.commit_kinds("step")
    for server_index in server_indexes:
        pair.close()
        shutil.rmtree(pair.directories[server_index])
        await pair.restart()
        for ledger in pair.ledgers:
            await check_head(ledger, LOST_HEAD)
    await expect_halt(pair, replace(LOST_HEAD, rewind_count=1))


@run_with_pair
async def test_approval_does_not_cover_the_loss_of_its_own_record(pair):
    backups = await back_up_servers(pair)
    await pair.commit_kinds("step")
    await pair.restart()
    await approve_loss(pair, LOST_HEAD)
    pair.directories = backups
    await pair.restart()
    table = await expect_halt(pair, LOST_HEAD, "run.rewind_hash")
    assert (table.rewind_count, table.get_rewind_hash()) == (2, pair.ledgers[0].head_hash)


@run_with_pair
async def test_servers_name_the_same_record_during_a_commit(pair):
    await pair.restart()
    pair.should_drop = lambda message: isinstance(message, ChainAcknowledgement)
    record = await pair.stage_record("step")
    commit = asyncio.create_task(pair.ledgers[0].commit(record))
    await pair.ledgers[1].commit(record)
    assert pair.ledgers[0].head_hash != pair.ledgers[1].head_hash
    assert (await expect_halt(pair, LOST_HEAD)).get_rewind_hash() == record.parent_hash
    commit.cancel()


@run_with_pair
async def test_a_stale_copy_with_a_half_open_session_does_not_ask_for_a_rewind(pair):
    pair.should_drop = lambda message: True
    check = asyncio.create_task(pair.ledgers[1].check_silo_head(SiloHead(5, 5, b"x" * 32)))
    await asyncio.sleep(0)
    pair.sessions[1].close()
    with pytest.raises(SessionError):
        await check


@run_with_pair
async def test_approval_survives_a_torn_write_of_the_head(pair):
    head = run_silo(pair, await commit_replay(pair))
    pair.directories = [directory.with_suffix(".empty") for directory in pair.directories]
    await pair.restart()
    await approve_loss(pair, head)
    with (get_silo_directory(pair) / HEAD_FILE_NAME).open("r+b") as file:
        file.seek(SLOT_SIZE_BYTES)
        file.write(b"partial slot")
    assert run_silo(pair) == head
    for ledger in pair.ledgers:
        await check_head(ledger, run_silo(pair))
    new_head = run_silo(pair, await commit_replay(pair, "setup"))
    assert new_head.record_hash == pair.ledgers[0].head_hash


@pytest.mark.parametrize(
    ("table", "expected_text"),
    [
        (
            RunTable("june", 1, "00" * 32),
            "belongs to run 'm+', and the consortium file to run 'june",
        ),
        (RunTable(None, 1, "00" * 32), "consortium file to a run without run.id"),
        (RunTable("m" * 64), "after rewind 1, and run.rewind_count is 0"),
    ],
)
@run_with_pair
async def test_state_of_another_run_or_a_later_rewind_is_refused(pair, table, expected_text):
    pair.directories = [directory.with_suffix(".empty") for directory in pair.directories]
    pair.run = own_table = RunTable("m" * 64, 1, "00" * 32)
    await pair.restart()
    head = run_silo(pair, await commit_replay(pair, "setup", "step"))
    pair.run = table
    for start_node in pair.open, lambda: run_silo(pair):
        with pytest.raises(StorageError, match=expected_text):
            start_node()
    pair.run = own_table
    await pair.restart()
    assert (run_silo(pair), pair.ledgers[0].head_hash) == (head, head.record_hash)


@run_with_pair
async def test_emptied_silo_refuses_the_setup_of_another_run(pair):
    pair.run = RunTable("june")
    with pytest.raises(HaltError, match=r"another run\.id"):
        run_silo(pair, await commit_replay(pair))
