"""A silo's approval of a rewind covers one loss."""

import shutil
from contextlib import closing

import pytest

from duotrain.cli import records
from duotrain.commit.rewind import approve_rewind, read_rewind_hash
from duotrain.commit.silo_head import SiloHead, SiloHeadStore
from duotrain.errors import ConfigError, HaltError
from ledger_pair import JOB_HASH, run_with_pair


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


@pytest.mark.xfail(strict=True, raises=HaltError, reason="rewind.v1 is not copied")
@run_with_pair
async def test_completed_rewind_survives_the_loss_of_one_servers_disk(pair):
    late_head = await empty_helper_after_rewind(pair)
    for ledger in pair.ledgers:
        await ledger.check_silo_head(late_head)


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
            await ledger.check_silo_head(lost_head)
