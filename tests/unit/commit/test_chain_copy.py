"""An emptied server has every record and retained payload before its first vote."""

import shutil

import pytest
from msgspec.structs import replace

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.chain import create_entry
from duotrain.commit.errors import SessionError
from duotrain.commit.history import read_history
from duotrain.commit.persistence import parity
from duotrain.commit.record import encode_record
from duotrain.commit.replication import session, synchronization
from duotrain.commit.replication.messages import ChainPayloadRequest
from duotrain.errors import StorageError
from support.ledger_pair import STORAGE_KEYS, add_tags, execute_sql, run_with_pair

OLD_KINDS = [*["step", "step", "validation", "export", "checkpoint"] * 4, "step"]
NEW_KINDS = ["step", "validation", "step", "checkpoint", "step"]
CORRUPT_RECORD = "UPDATE records SET record = 'x' WHERE record_index = ?"
each_server = pytest.mark.parametrize("server_index", [0, 1])


@pytest.fixture(autouse=True)
def use_limits_of_a_long_chain(monkeypatch):
    monkeypatch.setattr(synchronization, "RECORD_BATCH_SIZE_BYTES", 1000)
    monkeypatch.setattr(parity, "BLOCK_RECORD_COUNT", parity.STRIPE_COUNT)
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 3600)


async def commit_chain(pair):
    """Return every record, the setup included."""
    records = [pair.ledgers[0].head, *await pair.commit_kinds(*OLD_KINDS, *NEW_KINDS)]
    for ledger in pair.ledgers:
        await ledger.prune(records[-2].index)
    return records


def empty_server(pair, server_index):
    pair.close()
    shutil.rmtree(pair.directories[server_index])


def check_whole_chains(pair, expected):
    pair.close()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries] == expected
    assert audit_directories(pair.directories).findings == []


@each_server
@pytest.mark.parametrize("validation_count", [0, 70])
@run_with_pair
async def test_the_source_may_lose_its_disk_after_the_first_commit(
    pair, server_index, validation_count
):
    await pair.commit_kinds(*["step", "validation"] * validation_count)
    await commit_chain(pair)
    empty_server(pair, server_index)
    await pair.restart()
    ledger, peer = pair.ledgers[server_index], pair.ledgers[1 - server_index]
    assert ledger.get_replay_records(0) == peer.get_replay_records(0)
    await pair.commit_kinds("step")
    records = [entry.record for entry in read_history(pair.directories[1 - server_index]).entries]
    empty_server(pair, 1 - server_index)
    await pair.restart()
    check_whole_chains(pair, records)


@each_server
@run_with_pair
async def test_every_record_is_uncopied_until_the_payloads_are_stored(pair, server_index):
    records, counts = await commit_chain(pair), set()

    def record_count(message):
        if isinstance(message, ChainPayloadRequest):
            counts.add(pair.ledgers[server_index].get_uncopied_record_count())

    empty_server(pair, server_index)
    pair.should_drop = record_count
    await pair.restart()
    assert counts == {len(records)}
    assert [ledger.get_uncopied_record_count() for ledger in pair.ledgers] == [0, 0]


@run_with_pair
async def test_every_copied_record_gets_parity(pair):
    records = await commit_chain(pair)
    empty_server(pair, 1)
    await pair.restart()
    empty_server(pair, 0)
    for index in 1, 15, 17, 22:
        execute_sql(pair.directories[1], CORRUPT_RECORD, index)
    await pair.restart()
    await pair.connect()
    check_whole_chains(pair, records)


@run_with_pair
async def test_two_corrupt_records_of_one_stripe_survive_the_loss_of_the_other_disk(
    pair, monkeypatch
):
    monkeypatch.setattr(parity, "BLOCK_RECORD_COUNT", 2 * parity.STRIPE_COUNT)
    records = await commit_chain(pair)
    empty_server(pair, 0)
    for index in 1, 1 + parity.STRIPE_COUNT:
        execute_sql(pair.directories[1], CORRUPT_RECORD, index)
    await pair.restart()
    await pair.connect()
    check_whole_chains(pair, records)


@run_with_pair
async def test_a_wrong_storage_key_is_named_and_stores_nothing(pair):
    await commit_chain(pair)
    empty_server(pair, 1)
    with pytest.raises(StorageError, match="storage key does not match"):
        await pair.restart(storage_keys=(STORAGE_KEYS[0], b"x" * 32))
    assert pair.ledgers[1].record_count == 0


@pytest.mark.parametrize("index", [0, 3, 11])
@run_with_pair
async def test_a_record_that_does_not_link_stores_nothing(pair, monkeypatch, index):
    """Both servers also tag the record of an attempt that never commits."""
    records = await commit_chain(pair)
    encode_entries = synchronization.encode_entries
    forged = create_entry(encode_record(add_tags(replace(records[index], row_counts=(9, 9)))), 0.0)
    empty_server(pair, 1)
    with monkeypatch.context() as patches:
        patches.setattr(
            synchronization,
            "encode_entries",
            lambda batch: encode_entries(forged if e.header.index == index else e for e in batch),
        )
        with pytest.raises(SessionError, match="invalid chain"):
            await pair.restart()
    assert pair.ledgers[1].record_count == 0
    await pair.connect()
    check_whole_chains(pair, records)
