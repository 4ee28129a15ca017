"""A silo's approval of a rewind covers one loss, and so does the copy of a server's."""

import errno
import shutil
import time
from contextlib import closing
from unittest import mock

import msgspec
import pytest

from duotrain.cli import records
from duotrain.commit.approval_copies import APPROVALS_FILE_NAME
from duotrain.commit.files import add_checksum, read_checked_file
from duotrain.commit.messages import MAX_REFUSED_HASH_COUNT
from duotrain.commit.rewind import REWIND_FILE_NAME, approve_rewind, read_rewind_hash
from duotrain.commit.rewind_history import HISTORY_FILE_NAME, RewindHistory, read_rewind_events
from duotrain.commit.silo_head import SiloHead, SiloHeadStore
from duotrain.errors import ConfigError, HaltError
from ledger_pair import JOB_HASH, run_with_pair

EARLIER_RELEASE_TAGS = ("f96eec4f0e53c76affe2bce650e041ec", "53385de6e409b11614b88cb314b45b23")
"""Each server's tag of the all-zero hash and the time 2.0, as fcc3a9c computed it."""


@run_with_pair
async def test_repeated_approval_does_not_cover_a_later_loss(pair):
    silo_directory = pair.directories[0].with_name("bank-a")
    backups = [directory.with_suffix(".backup") for directory in pair.directories]
    with closing(SiloHeadStore(silo_directory, JOB_HASH)) as store:
        store.accept_record(pair.ledgers[0].head)
        for directory in [*pair.directories, silo_directory]:
            approve_rewind(directory, pair.ledgers[0].head_hash.hex())
        store.accept_record(*await pair.commit_kinds("step"))
        for directory, backup in zip(pair.directories, backups, strict=True):
            shutil.copytree(directory, backup)
        store.accept_record(*await pair.commit_kinds("step"))
    pair.directories = backups
    await pair.restart()
    with (
        closing(SiloHeadStore(silo_directory, JOB_HASH)) as store,
        pytest.raises(HaltError, match="The servers lack record 2"),
    ):
        await pair.ledgers[0].check_silo_head(store.head)


@run_with_pair
async def test_mistyped_hash_approves_in_no_directory(pair):
    silo_directory = pair.directories[0].with_name("bank-a")
    SiloHeadStore(silo_directory, JOB_HASH).close()
    with pytest.raises(ConfigError, match="has no record"):
        records.approve_rewind([silo_directory, *pair.directories], record_hash="ab" * 32)
    assert read_rewind_hash(silo_directory) is None


async def empty_helper_after_rewind(pair):
    """Return the head of a replica that approved the rewind and has been down since."""
    late_head = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash)
    for directory in pair.directories:
        approve_rewind(directory, late_head.rewind_hash.hex())
    await pair.commit_kinds("step")
    pair.close()
    shutil.rmtree(pair.directories[1])
    await pair.restart()
    return late_head


async def complete_rewind(pair):
    """Return the arguments of check_silo_head for a replica that has been down since the loss."""
    late_head, head_time = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash), time.time() - 1
    for directory in pair.directories:
        approve_rewind(directory, late_head.rewind_hash.hex())
    await pair.restart()
    await pair.commit_kinds("step")
    return {"head": late_head, "head_time": head_time}


async def replace_disk(pair, server_index, backup_directory=None):
    pair.close()
    shutil.rmtree(pair.directories[server_index])
    if backup_directory:
        shutil.copytree(backup_directory, pair.directories[server_index])
    await pair.restart()
    await pair.restart()  # The result of the first synchronization must be durable.


async def expect_halts(ledgers, **arguments):
    for ledger in ledgers:
        with pytest.raises(HaltError, match="lack record"):
            await ledger.check_silo_head(**arguments)


@pytest.mark.parametrize("server_indexes", [(0, 1), (1, 0)])
@run_with_pair
async def test_completed_rewind_survives_the_loss_of_one_servers_disk(pair, server_indexes):
    arguments = await complete_rewind(pair)
    for server_index in server_indexes:
        await replace_disk(pair, server_index)
        for ledger in pair.ledgers:
            await ledger.check_silo_head(**arguments)
    await expect_halts(pair.ledgers, **arguments | {"head": SiloHead(9, 9, b"x" * 32)})


@run_with_pair
async def test_restored_server_recovers_its_newest_approval(pair):
    earlier_arguments = await complete_rewind(pair)
    backup = shutil.copytree(pair.directories[1], pair.directories[1].with_suffix(".backup"))
    arguments = await complete_rewind(pair)
    await replace_disk(pair, 1, backup)
    for ledger in pair.ledgers:
        await ledger.check_silo_head(**arguments)
    await expect_halts(pair.ledgers, **earlier_arguments)


@run_with_pair
async def test_replayed_approval_does_not_cover_a_later_head(pair):
    head = (await complete_rewind(pair))["head"]
    later_time = time.time()
    approve_rewind(pair.directories[0], head.rewind_hash.hex())
    await replace_disk(pair, 1)
    for head_time in later_time, 0.0:
        await expect_halts(pair.ledgers, head=head, head_time=head_time)


@pytest.mark.parametrize("forgery", ["hash", "time", "context", "approver"])
@run_with_pair
async def test_emptied_server_ignores_a_forged_copy_of_its_approval(pair, forgery):
    arguments = await complete_rewind(pair)
    path = pair.directories[0] / APPROVALS_FILE_NAME
    approvals = msgspec.msgpack.decode(read_checked_file(path))
    if forgery == "hash":
        approvals[0][0] = approvals[1][0] = pair.ledgers[0].head_hash
        arguments["head"] = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash)
    elif forgery == "time":
        approvals[1][1] += 3600
    elif forgery == "context":
        approvals[1][3][0] = [arguments["head"].record_hash]
    else:
        approvals[1] = approvals[0]
    path.write_bytes(add_checksum(msgspec.msgpack.encode(approvals)))
    await replace_disk(pair, 1)
    await expect_halts(pair.ledgers[1:], **arguments)


@run_with_pair
async def test_approval_of_an_earlier_release_stays_valid(pair):
    head = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash)
    for directory in pair.directories:
        (directory / REWIND_FILE_NAME).write_bytes(head.rewind_hash)
    await pair.restart()
    for ledger in pair.ledgers:
        await ledger.check_silo_head(head)


@run_with_pair
async def test_emptied_server_can_approve_a_completed_rewind_again(pair):
    late_head = await empty_helper_after_rewind(pair)
    approve_rewind(pair.directories[1], late_head.rewind_hash.hex())
    await pair.restart()
    for ledger in pair.ledgers:
        await ledger.check_silo_head(late_head)


@run_with_pair
async def test_server_that_is_behind_does_not_adopt_the_others_approval(pair):
    lost_head = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash)
    await pair.commit_kinds("step")
    pair.close()
    approve_rewind(pair.directories[0], lost_head.rewind_hash.hex())
    shutil.rmtree(pair.directories[1])
    await pair.restart()
    for ledger in pair.ledgers:
        with pytest.raises(HaltError, match="lack record"):
            await ledger.check_silo_head(lost_head, head_time=1.0)


async def restore_in_place(pair, backup_directories):
    pair.close()
    for backup_directory, directory in zip(backup_directories, pair.directories, strict=True):
        shutil.copytree(backup_directory, directory, dirs_exist_ok=True)
    await pair.restart()


async def create_backups(pair):
    pair.close()
    backups = [shutil.copytree(path, path.with_suffix(".backup")) for path in pair.directories]
    await pair.restart()
    return backups


async def check_second_loss(pair, clock_offset_seconds=0, has_approval_time=True):
    backups = await create_backups(pair)
    head = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash)
    for directory in pair.directories:
        approve_rewind(directory, head.rewind_hash.hex())
        if not has_approval_time:
            (directory / REWIND_FILE_NAME).write_bytes(head.rewind_hash)
    await pair.restart()
    await pair.commit_kinds("step")
    head_time = time.time() + clock_offset_seconds
    await restore_in_place(pair, backups)
    for directory in pair.directories:
        await expect_halts(pair.ledgers, head=head, head_time=head_time)
        approve_rewind(directory, head.rewind_hash.hex())
        await pair.restart()
    for ledger in pair.ledgers:
        await ledger.check_silo_head(head, head_time=head_time)


@run_with_pair
async def test_second_restore_in_place_needs_both_servers_approval(pair):
    await check_second_loss(pair)


@pytest.mark.parametrize("options", [{"clock_offset_seconds": -3600}, {"has_approval_time": False}])
@run_with_pair
async def test_second_loss_needs_new_approvals_without_comparable_times(pair, options):
    await check_second_loss(pair, **options)


@run_with_pair
async def test_first_rewind_is_accepted_if_a_silos_clock_is_ahead(pair):
    head = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash)
    head_time = time.time() + 600
    await expect_halts(pair.ledgers, head=head, head_time=head_time)
    for directory in pair.directories:
        approve_rewind(directory, head.rewind_hash.hex())
    await pair.restart()
    for ledger in pair.ledgers:
        await ledger.check_silo_head(head, head_time=head_time)


@run_with_pair
async def test_new_approval_replaces_a_copy_with_a_future_time(pair):
    with mock.patch("duotrain.commit.rewind.time") as clock:
        clock.time.return_value = time.time() + 86_400
        for directory in pair.directories:
            approve_rewind(directory, pair.ledgers[0].head_hash.hex())
    await pair.restart()
    await pair.commit_kinds("step")
    head, head_time = SiloHead(9, 9, b"x" * 32, pair.ledgers[0].head_hash), time.time() - 1
    for directory in pair.directories:
        approve_rewind(directory, head.rewind_hash.hex())
    await pair.restart()
    for ledger in pair.ledgers:
        await ledger.check_silo_head(head, head_time=head_time)


async def approve_on_servers(pair, head, clock_offset_seconds=0):
    with mock.patch("duotrain.commit.rewind.time") as clock:
        clock.time.return_value = time.time() + clock_offset_seconds
        for directory in pair.directories:
            approve_rewind(directory, head.rewind_hash.hex())
    await pair.restart()


def create_lost_head(pair, record_hash=b"x" * 32):
    """Return the arguments of check_silo_head for a silo that approved the servers' head."""
    return {
        "head": SiloHead(9, 9, record_hash, pair.ledgers[0].head_hash),
        "head_time": time.time(),
    }


async def expect_acceptance(pair, arguments):
    for ledger in pair.ledgers:
        await ledger.check_silo_head(**arguments)


@pytest.mark.parametrize("server_index", [0, 1])
@run_with_pair
async def test_one_servers_refusal_is_in_both_approvals_and_their_copies(pair, server_index):
    arguments = create_lost_head(pair)
    await expect_halts([pair.ledgers[server_index]], **arguments)
    await approve_on_servers(pair, arguments["head"], -600)
    await expect_acceptance(pair, arguments)
    await pair.commit_kinds("step")
    for emptied_index in 0, 1:
        await replace_disk(pair, emptied_index)
        await expect_acceptance(pair, arguments)


@run_with_pair
async def test_head_refused_after_the_approval_needs_a_new_approval(pair):
    first, second = create_lost_head(pair), create_lost_head(pair, b"y" * 32)
    await expect_halts(pair.ledgers, **first)
    await approve_on_servers(pair, first["head"], -600)
    with pytest.raises(HaltError, match=r"clocks, the helper's approval is \d+ s older"):
        await pair.ledgers[0].check_silo_head(**second)
    await pair.restart()
    await expect_halts(pair.ledgers, **second)
    await approve_on_servers(pair, second["head"], -1200)
    for arguments in first, second:
        await expect_acceptance(pair, arguments)


@run_with_pair
async def test_refused_head_needs_the_same_hash_in_every_approval(pair):
    arguments = create_lost_head(pair)
    await expect_halts(pair.ledgers, **arguments)
    await approve_on_servers(pair, arguments["head"])
    head = msgspec.structs.replace(arguments["head"], rewind_hash=bytes(32))
    for head_time in arguments["head_time"], 0.0:
        await expect_halts(pair.ledgers, head=head, head_time=head_time)


@run_with_pair
async def test_new_approval_does_not_inherit_a_future_time(pair):
    head = create_lost_head(pair)["head"]
    await approve_on_servers(pair, head, 86_400)
    await replace_disk(pair, 1)
    await approve_on_servers(pair, head)
    await expect_halts(pair.ledgers, **create_lost_head(pair))


@run_with_pair
async def test_copies_of_an_earlier_release_stay_valid(pair):
    tags = [bytes.fromhex(tag) for tag in EARLIER_RELEASE_TAGS]
    content = msgspec.msgpack.encode([(bytes(32), 2.0, tag) for tag in tags])
    (pair.directories[0] / APPROVALS_FILE_NAME).write_bytes(add_checksum(content))
    await replace_disk(pair, 1)
    await expect_acceptance(pair, {"head": SiloHead(9, 9, b"x" * 32, bytes(32)), "head_time": 1.0})


@run_with_pair
async def test_history_write_error_fails_no_commit_and_is_retried(pair):
    arguments = create_lost_head(pair)
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch("duotrain.commit.rewind_history.open_replacement", side_effect=error):
        await expect_halts(pair.ledgers, **arguments)
        await approve_on_servers(pair, arguments["head"])
        await pair.commit_kinds("step")
    expected_record = 1, pair.ledgers[0].head_hash
    await pair.commit_kinds("step")
    for directory in pair.directories:
        assert list(read_rewind_events(directory).first_records.values()) == [expected_record] * 2


def test_history_replaces_a_corrupt_file_and_keeps_the_newest_hashes(tmp_path):
    (tmp_path / HISTORY_FILE_NAME).write_bytes(b"corrupt")
    hashes = tuple(index.to_bytes(32, "big") for index in range(MAX_REFUSED_HASH_COUNT + 1))
    RewindHistory(tmp_path).add_refused_hashes([*hashes, bytes(33)])
    assert read_rewind_events(tmp_path).context.refused_hashes == hashes[1:]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only clocks order the events")
@run_with_pair
async def test_backup_of_an_unused_approval_does_not_cover_a_second_loss(pair):
    await approve_on_servers(pair, create_lost_head(pair)["head"], 3600)
    backups = await create_backups(pair)
    await pair.commit_kinds("step")
    pair.directories = backups
    await pair.restart()
    await expect_halts(pair.ledgers, **create_lost_head(pair, b"y" * 32))
