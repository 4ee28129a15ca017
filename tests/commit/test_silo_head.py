"""A silo's head, and the explicit rewind after both servers were restored."""

import asyncio
import errno
import os
import re
import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from duotrain.commit.audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.rewind import approve_rewind
from duotrain.commit.silo_head import HEAD_FILE_NAME, SLOT_SIZE_BYTES, SiloHead, SiloHeadStore
from duotrain.errors import ConfigError, HaltError, StorageError
from ledger_pair import JOB_HASH, run_with_pair


def get_silo_directory(pair):
    return pair.directories[0].with_name("bank-a")


def run_silo(pair, records=()):
    """Start a silo, give it `records`, stop it and return its head."""
    with closing(SiloHeadStore(get_silo_directory(pair), JOB_HASH)) as store:
        for record in records:
            store.accept_record(record)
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
async def test_another_jobs_directory_is_refused_without_loss(pair):
    head = run_silo(pair, await commit_replay(pair, "step"))
    with pytest.raises(StorageError, match="belongs to job"):
        SiloHeadStore(get_silo_directory(pair), b"k" * 32)
    assert run_silo(pair) == head


@pytest.mark.parametrize("approval_order", [(0, 1, 2), (2, 0, 1), (1, 2, 0)])
@pytest.mark.parametrize("is_backup_empty", [False, True])
@run_with_pair
async def test_restoring_both_servers_halts_until_all_approve(
    pair, approval_order, is_backup_empty
):
    backups = [directory.with_suffix(".backup") for directory in pair.directories]
    for directory, backup in zip(pair.directories, backups, strict=True):
        backup.mkdir() if is_backup_empty else shutil.copytree(directory, backup)
    run_silo(pair, await commit_replay(pair, "step", "step", "step"))
    pair.directories = backups
    directories = [*backups, get_silo_directory(pair)]
    (directories[2] / "fingerprints.v1.log").touch()
    await pair.restart()
    assert [finding.check for finding in audit_directories(directories).findings] == ["silo_head"]
    for party_index in approval_order:
        for ledger in pair.ledgers:
            with pytest.raises(HaltError, match="which bank-a saw") as halt:
                await ledger.check_silo_head(run_silo(pair), "bank-a")
        approve_rewind(directories[party_index], re.search(r"--to (\w+)", str(halt.value))[1])
        await pair.restart()
    for ledger in pair.ledgers:
        await ledger.check_silo_head(run_silo(pair))
    run_silo(pair, await commit_replay(pair, *["setup"] * is_backup_empty, "step"))
    assert (run_silo(pair).step, run_silo(pair).rewind_hash) == (1, None)
    assert audit_directories(directories).is_passing


@run_with_pair
async def test_a_stale_copy_with_a_half_open_session_does_not_ask_for_a_rewind(pair):
    pair.should_drop = lambda message: True
    check = asyncio.create_task(pair.ledgers[1].check_silo_head(SiloHead(5, 5, b"x" * 32)))
    await asyncio.sleep(0)
    pair.sessions[1].close()
    with pytest.raises(SessionError):
        await check


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the approval hashes both slots")
@run_with_pair
async def test_approval_survives_a_torn_write_of_the_head(pair):
    head = run_silo(pair, await commit_replay(pair))
    approve_rewind(get_silo_directory(pair), "00" * 32)
    assert run_silo(pair) == replace(head, rewind_hash=bytes(32))
    with (get_silo_directory(pair) / HEAD_FILE_NAME).open("r+b") as file:
        file.seek(SLOT_SIZE_BYTES)
        file.write(b"partial slot")
    assert run_silo(pair).rewind_hash == bytes(32)


@run_with_pair
async def test_an_invalid_approval_is_refused(pair):
    for directory, record_hash, expected_message in [
        (pair.directories[0], "abc", "not a record hash"),
        (pair.directories[0], "ab" * 32, "has no record"),
        (pair.directories[0].parent, "ab" * 32, "not a node's state directory"),
    ]:
        with pytest.raises(ConfigError, match=expected_message):
            approve_rewind(directory, record_hash)
