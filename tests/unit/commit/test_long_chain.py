"""A chain's pruned records stay on disk: they are read on demand, checked and repaired."""

import asyncio
import shutil
import sqlite3
import sys
from contextlib import closing, suppress
from itertools import combinations
from random import Random

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.chain import create_entry, find_retained_digests
from duotrain.commit.errors import SessionError
from duotrain.commit.history import read_commit_times, read_history, read_history_ends
from duotrain.commit.persistence import database, parity, queries, spool
from duotrain.commit.persistence.database import read_chain
from duotrain.commit.persistence.payload_files import PayloadFiles, get_payload_path
from duotrain.commit.record import compute_record_hash
from duotrain.commit.replication import session, synchronization
from duotrain.commit.replication.messages import ChainCommit
from duotrain.commit.silo_head import SiloHead
from duotrain.errors import HaltError
from support.ledger_pair import execute_sql, run_with_pair


@pytest.fixture(autouse=True)
def use_limits_of_a_long_chain(monkeypatch):
    monkeypatch.setattr(database, "MAX_INTEGRITY_CHECK_SIZE_BYTES", 0)
    monkeypatch.setattr(spool, "MAX_MEMORY_BYTES", 2000)
    monkeypatch.setattr(synchronization, "RECORD_BATCH_SIZE_BYTES", 1500)
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 3600)


async def commit_and_prune(pair, step_count=20):
    records = await pair.commit_kinds(*["step"] * step_count, "checkpoint", "step")
    for ledger in pair.ledgers:
        await ledger.prune(records[-2].index)
    return records


def corrupt_record(directory, index):
    execute_sql(directory, "UPDATE records SET record = 'x' WHERE record_index = ?", index)


def remove_record(directory, index):
    execute_sql(directory, "DELETE FROM records WHERE record_index = ?", index)


def substitute_record(directory, index):
    """The substitute matches its own hash. Only the next record contradicts it."""
    encoded = read_chain(directory).entries[index].encoded[:-3] + bytes([2, 0x90, 0x90])
    statement = "UPDATE records SET record = ?, record_hash = ? WHERE record_index = ?"
    execute_sql(directory, statement, encoded, create_entry(encoded, 0.0).record_hash, index)


@run_with_pair
async def test_a_restart_reads_as_many_records_after_any_step_count(pair, monkeypatch):
    read_entries, counts = [], []

    def count_entry(*row):
        read_entries.append(row)
        return create_entry(*row)

    monkeypatch.setattr(queries, "create_entry", count_entry)
    for step_count in 10, 100:
        await commit_and_prune(pair, step_count)
        read_entries.clear()
        await pair.restart()
        counts.append(len(read_entries))
        assert len(pair.ledgers[0]._store.retained.list_entries()) == 3
    assert counts[0] == counts[1]


@pytest.mark.parametrize("seed", range(4))
@run_with_pair
async def test_a_restarted_ledger_answers_as_the_whole_chain_does(pair, seed):
    """Dropping `metadata` gives the database that an earlier release wrote."""
    random = Random(seed)
    for _ in range(8):
        kinds = random.choices(["step", "step", "checkpoint", "validation", "export"], k=6)
        await pair.commit_kinds(*kinds)
        if checkpoint := pair.ledgers[0].get_latest("checkpoint"):
            await random.choice(pair.ledgers).prune(checkpoint.index)
        pair.close()
        directory = random.choice(pair.directories)
        match random.randrange(4):
            case 0:
                execute_sql(directory, "DROP TABLE metadata")
            case 1:
                execute_sql(directory, "UPDATE metadata SET content = zeroblob(40)")
            case 2:
                shutil.rmtree(directory)
        await pair.restart()
        history = read_history(directory)
        records = [entry.record for entry in history.entries]
        for ledger, chain in zip(pair.ledgers, map(read_chain, pair.directories), strict=True):
            retained = find_retained_digests(chain.entries, chain.prune_index)
            assert list(map(ledger.get_record, range(ledger.record_count))) == records
            replay = [item for item in records if item.payload_digests["released"] in retained]
            assert ledger.get_replay_records(0) == replay
            for kind in "setup", "step", "checkpoint", "validation", "export":
                expected = next((item for item in reversed(records) if item.kind == kind), None)
                assert ledger.get_latest(kind) == expected
        assert read_history_ends(directory).entries == [history.entries[0], history.entries[-1]]
        assert read_commit_times(directory, 3) == [e.committed_at for e in history.get_steps()[2:]]
    assert audit_directories(pair.directories).findings == []
    assert not any(action == "set_aside_chain" for _, action in pair.recoveries)


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("damage", [corrupt_record, remove_record, substitute_record])
@run_with_pair
async def test_a_corrupt_old_record_is_repaired_when_it_is_read(pair, damage, server_index):
    record = (await commit_and_prune(pair))[4]
    damage(pair.directories[server_index], record.index)
    head = SiloHead(record.index, record.step, compute_record_hash(record))
    with pytest.raises(SessionError, match="record 5 is missing or corrupt"):
        await pair.ledgers[server_index].check_silo_head(head)
    await pair.connect()
    await pair.ledgers[server_index].check_silo_head(head)
    assert (pair.directories[server_index] / "damaged/1/chain.sqlite").exists()
    await pair.restart()
    await pair.commit_kinds("step")
    assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_the_background_check_repairs_different_records_on_both_servers(pair, monkeypatch):
    await commit_and_prune(pair)
    pair.close()
    for directory, indexes in zip(pair.directories, [(3, 4, 11), (5, 10)], strict=True):
        for index in indexes:
            corrupt_record(directory, index)
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 0)
    pair.open()
    while True:
        with suppress(SessionError):  # One server's check may precede the other's synchronization.
            await pair.connect()
        if len(pair.recoveries) >= 2:
            break
        with pytest.raises(SessionError, match="must be repaired"):
            await asyncio.wait_for(pair.sessions[0].wait_for_failure(), 30)
    assert {action for _, action in pair.recoveries} == {"repair_chain"}
    assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_the_background_check_finds_an_old_validations_corrupt_payload(pair, monkeypatch):
    (record,) = await pair.commit_kinds("validation")
    await commit_and_prune(pair, 1)
    get_payload_path(pair.directories[0], record.payload_digests["released"]).write_bytes(b"x")
    await pair.restart()
    assert pair.recoveries == []
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 0)
    await pair.connect()
    with pytest.raises(SessionError, match="payload of record 1 must be copied"):
        await asyncio.wait_for(pair.sessions[0].wait_for_failure(), 30)
    await pair.connect()
    assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_a_repair_keeps_the_orchestrators_decision(pair):
    await commit_and_prune(pair)
    record, has_decided = await pair.stage_record("step"), asyncio.Event()
    pair.should_drop = lambda message: isinstance(message, ChainCommit) and not has_decided.set()
    commit = asyncio.create_task(pair.ledgers[0].commit(record))
    await has_decided.wait()
    commit.cancel()
    corrupt_record(pair.directories[0], 2)
    with pytest.raises(SessionError):
        pair.ledgers[0].get_record(2)
    await pair.connect()
    assert [read_history(path).entries[-1].record for path in pair.directories] == [record] * 2


@pytest.mark.parametrize("damage_peer", [shutil.rmtree, lambda path: corrupt_record(path, 5)])
@run_with_pair
async def test_a_record_that_both_servers_lost_halts_without_loss(pair, damage_peer):
    await commit_and_prune(pair)
    pair.close()
    corrupt_record(pair.directories[0], 5)
    for directory in pair.directories:
        execute_sql(directory, "DELETE FROM metadata WHERE name = 'parity_0'")
    damage_peer(pair.directories[1])
    content = (pair.directories[0] / "chain.sqlite").read_bytes()
    pair.open()
    with suppress(SessionError):  # Without a session, the read only marks the damage.
        pair.ledgers[0].get_record(5)
    with pytest.raises(HaltError, match="Neither server has an intact copy of record 5"):
        await pair.connect()
    pair.close()
    assert (pair.directories[0] / "chain.sqlite").read_bytes()[100:] == content[100:]


@pytest.mark.parametrize("damage", [corrupt_record, remove_record])
@run_with_pair
async def test_parity_restores_adjacent_records_that_the_peer_lacks(pair, monkeypatch, damage):
    monkeypatch.setattr(parity, "BLOCK_RECORD_COUNT", 2 * parity.STRIPE_COUNT)
    records = [record for _ in range(3) for record in await commit_and_prune(pair)]
    pair.close()
    for index in range(25, 25 + parity.STRIPE_COUNT):  # They span two blocks and two prunings.
        damage(pair.directories[0], index)
    shutil.rmtree(pair.directories[1])
    await pair.restart()
    await pair.connect()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries[1:]] == records


@pytest.mark.parametrize("indexes", [[25], [25, 57], [25, 41, 89]])
@run_with_pair
async def test_parity_restores_a_page_of_a_small_database(pair, monkeypatch, indexes):
    monkeypatch.setattr(database, "MAX_INTEGRITY_CHECK_SIZE_BYTES", 2**20)
    records = await commit_and_prune(pair, 120)
    entries = read_chain(pair.directories[0]).entries
    pair.close()
    path = pair.directories[0] / "chain.sqlite"
    with path.open("r+b") as file:
        content = file.read()
        for index in indexes:
            file.seek(content.index(entries[index].encoded) // 4096 * 4096)
            file.write(bytes(4096))
    shutil.rmtree(pair.directories[1])
    await pair.restart()
    await pair.connect()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries[1:]] == records


@run_with_pair
async def test_records_that_an_earlier_release_pruned_get_parity(pair, monkeypatch):
    monkeypatch.setattr(parity, "BLOCK_RECORD_COUNT", parity.STRIPE_COUNT)
    await commit_and_prune(pair)
    pair.close()
    execute_sql(pair.directories[0], "DELETE FROM metadata WHERE name LIKE 'parity%'")
    await pair.restart()
    await commit_and_prune(pair)
    pair.close()
    corrupt_record(pair.directories[0], 5)
    shutil.rmtree(pair.directories[1])
    await pair.restart()


@pytest.mark.parametrize("has_lost_record", [False, True])
@run_with_pair
async def test_parity_of_release_0_3_0_restores_a_record_and_is_extended(
    pair, monkeypatch, has_lost_record
):
    with monkeypatch.context() as patches:
        patches.setattr(parity, "SYNDROME_COUNT", 1)
        records = await commit_and_prune(pair, 40)
        pair.close()
    for indexes in [5] * has_lost_record, [7, 23, 39]:
        for index in indexes:
            corrupt_record(pair.directories[0], index)
        shutil.rmtree(pair.directories[1])
        await pair.restart()
        await pair.connect()
        pair.close()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries[1:]] == records


@run_with_pair
async def test_parity_of_release_0_3_0_is_kept_if_the_last_record_of_a_block_is_missing(
    pair, monkeypatch
):
    monkeypatch.setattr(parity, "BLOCK_RECORD_COUNT", 32)
    with monkeypatch.context() as patches:
        patches.setattr(parity, "SYNDROME_COUNT", 1)
        records = await commit_and_prune(pair, 40)
        pair.close()
    execute_sql(pair.directories[0], "DELETE FROM records WHERE record_index = ?", 31)
    shutil.rmtree(pair.directories[1])
    await pair.restart()
    await pair.connect()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries[1:]] == records


@run_with_pair
async def test_parity_restores_every_three_records_of_a_stripe(pair):
    await commit_and_prune(pair, 100)
    pair.close()
    entries = read_chain(pair.directories[0]).entries
    with closing(sqlite3.connect(pair.directories[0] / "chain.sqlite")) as connection:
        for indexes in combinations(range(0, 100, parity.STRIPE_COUNT), 3):
            connection.execute("DELETE FROM records WHERE record_index IN (?, ?, ?)", indexes)
            assert all(parity.restore_entry(connection, i) == entries[i] for i in indexes)
            connection.rollback()


@run_with_pair
async def test_more_lost_records_of_one_stripe_than_syndromes_halt(pair):
    await commit_and_prune(pair, 60)
    pair.close()
    for position in range(parity.SYNDROME_COUNT + 1):
        corrupt_record(pair.directories[0], 5 + position * parity.STRIPE_COUNT)
    shutil.rmtree(pair.directories[1])
    with pytest.raises(HaltError, match="Neither server has an intact copy of record 5"):
        await pair.restart()


@pytest.mark.parametrize("server_index", [0, 1])
@run_with_pair
async def test_any_overwritten_page_is_repaired(pair, server_index):
    records = await commit_and_prune(pair, 40)
    pair.close()
    originals = [shutil.copytree(path, f"{path}-original") for path in pair.directories]
    path = pair.directories[server_index] / "chain.sqlite"

    async def use_chain():
        await pair.connect()
        assert [pair.ledgers[server_index].get_record(item.index) for item in records] == records
        await commit_and_prune(pair, 1)

    for offset in range(4096, path.stat().st_size, 4096):
        for original, directory in zip(originals, pair.directories, strict=True):
            shutil.rmtree(directory)
            shutil.copytree(original, directory)
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(Random(offset).randbytes(4096))
        pair.open()
        try:
            await use_chain()
        except SessionError:
            await use_chain()
        pair.close()
        assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_commits_intern_no_file_name(pair, monkeypatch):
    """Each new interned string brings the next reallocation of Python's table of them nearer."""
    names, intern = [], sys.intern
    monkeypatch.setattr(sys, "intern", lambda name: names.append(name) or intern(name))
    await commit_and_prune(pair)
    assert names == []


@run_with_pair
async def test_restart_needs_no_fsync_per_old_validation(pair, monkeypatch):
    validation_count, synced_digests = 30, set()
    for _ in range(validation_count):
        await pair.commit_kinds("step", "validation")
    await commit_and_prune(pair, 1)
    monkeypatch.setattr(PayloadFiles, "sync_payload", lambda _, digest: synced_digests.add(digest))
    await pair.restart()
    assert len(synced_digests) < validation_count
