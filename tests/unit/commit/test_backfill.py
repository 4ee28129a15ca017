"""An emptied server commits before it has the old records, and copies them in the background."""

import asyncio
import shutil
from contextlib import nullcontext, suppress

import pytest
from msgspec.structs import replace

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.chain import create_entry
from duotrain.commit.errors import IncompleteChainError, SessionError
from duotrain.commit.history import read_history, read_history_ends
from duotrain.commit.persistence import database, parity
from duotrain.commit.persistence.payload_files import get_payload_path
from duotrain.commit.record import compute_payload_digest, compute_record_hash, encode_record
from duotrain.commit.replication import backfill, session, synchronization
from duotrain.commit.replication.messages import BackfillMessage, BackfillRecordsRequest
from duotrain.commit.silo_head import SiloHead
from duotrain.errors import HaltError, StorageError
from support.ledger_pair import STORAGE_KEYS, add_tags, execute_sql, run_with_pair

OLD_KINDS = [*["step", "step", "validation", "export", "checkpoint"] * 4, "step"]
NEW_KINDS = ["step", "validation", "step", "checkpoint", "step"]
CORRUPT_RECORD = "UPDATE records SET record = 'x' WHERE record_index = ?"
each_server = pytest.mark.parametrize("server_index", [0, 1])


@pytest.fixture(autouse=True)
def use_limits_of_a_long_chain(monkeypatch):
    monkeypatch.setattr(synchronization, "RECORD_BATCH_SIZE_BYTES", 1000)
    monkeypatch.setattr(backfill, "BATCH_RECORD_COUNT", 4)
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


async def begin_backfill(pair, server_index, stop_index=None):
    """Empty a server. In this session, its backfill gets no further than `stop_index`."""
    has_stalled = asyncio.Event()

    def should_drop(message):
        if message == BackfillRecordsRequest(stop_index) or (
            stop_index is None and isinstance(message, BackfillMessage)
        ):
            has_stalled.set()
            return True
        return False

    empty_server(pair, server_index)
    pair.should_drop = should_drop
    await pair.restart(awaits_backfill=False)
    await has_stalled.wait()
    pair.should_drop = lambda message: False
    assert pair.ledgers[server_index].get_uncopied_record_count() > 0


def check_whole_chains(pair, expected):
    pair.close()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries] == expected
    assert audit_directories(pair.directories).findings == []


@each_server
@run_with_pair
async def test_commits_and_prunings_precede_the_copy(pair, server_index):
    records = await commit_chain(pair)
    await begin_backfill(pair, server_index)
    ledger, peer = pair.ledgers[server_index], pair.ledgers[1 - server_index]
    directory = pair.directories[server_index]
    assert ledger.get_latest("export") == peer.get_latest("export")
    assert ledger.list_validation_attempts() == peer.list_validation_attempts()
    records += await pair.commit_kinds("export", "step", "checkpoint")
    for each in pair.ledgers:
        await each.prune(records[-1].index)
    assert ledger.get_uncopied_record_count() == len(OLD_KINDS)
    assert not get_payload_path(directory, records[3].payload_digests["released"]).exists()
    await pair.restart()
    check_whole_chains(pair, records)


@pytest.mark.parametrize(("validation_count", "needs_backfill"), [(10, False), (70, True)])
@run_with_pair
async def test_a_short_chain_needs_a_backfill_only_with_many_validations(
    pair, monkeypatch, validation_count, needs_backfill
):
    monkeypatch.setattr(synchronization, "RECORD_BATCH_SIZE_BYTES", 1 << 20)
    await pair.commit_kinds(*["step", "validation"] * validation_count)
    await commit_chain(pair)
    empty_server(pair, 1)
    await pair.restart()
    assert (("helper", "begin_backfill") in pair.recoveries) == needs_backfill


@pytest.mark.parametrize("stop_index", [4, 12, 20])
@run_with_pair
async def test_a_restart_continues_the_copy_and_every_record_gets_parity(pair, stop_index):
    records = await commit_chain(pair)
    await begin_backfill(pair, 1, stop_index)
    torn_path = get_payload_path(pair.directories[1], records[3].payload_digests["released"])
    pair.close()
    torn_path.write_bytes(bytes(8))
    pair.open()
    assert pair.ledgers[1].get_uncopied_record_count() == stop_index - 1
    await pair.connect()
    assert ("helper", "repair_chain") not in pair.recoveries
    check_whole_chains(pair, records)
    empty_server(pair, 0)
    for index in 1, 15, 17, 22:
        execute_sql(pair.directories[1], CORRUPT_RECORD, index)
    await pair.restart()
    await pair.connect()
    check_whole_chains(pair, records)


@run_with_pair
async def test_readers_refuse_an_incomplete_chain_that_does_not_advance(pair, monkeypatch):
    monkeypatch.setattr(database, "BACKFILL_TIMEOUT_SECONDS", 0)
    records = await commit_chain(pair)
    await begin_backfill(pair, 1)
    message = f"has yet to copy records 1 to {len(OLD_KINDS)}"
    with pytest.raises(IncompleteChainError, match=message):
        read_history(pair.directories[1])
    (finding,) = audit_directories(pair.directories).findings
    assert message in finding.message
    ends = read_history_ends(pair.directories[1]).entries
    assert [entry.record for entry in ends] == [records[0], records[-1]]


@run_with_pair
async def test_a_reader_awaits_a_running_copy(pair, monkeypatch):
    monkeypatch.setattr(database, "BACKFILL_TIMEOUT_SECONDS", 3600)
    records = await commit_chain(pair)
    await begin_backfill(pair, 1)
    is_waiting, loop = asyncio.Event(), asyncio.get_running_loop()
    find_holder = database.DirectoryLock.find_holder

    def report_wait(directory):
        loop.call_soon_threadsafe(is_waiting.set)
        return find_holder(directory)

    monkeypatch.setattr(database.DirectoryLock, "find_holder", report_wait)
    history = asyncio.create_task(asyncio.to_thread(read_history, pair.directories[1]))
    await is_waiting.wait()
    await pair.connect()
    assert [entry.record for entry in (await history).entries] == records


@each_server
@run_with_pair
async def test_the_end_of_the_run_awaits_the_copy(pair, server_index):
    records = await commit_chain(pair)
    empty_server(pair, server_index)
    await pair.restart(awaits_backfill=False)
    assert pair.sessions[0].machine.has_backfill
    await pair.ledgers[0].complete_chains()
    check_whole_chains(pair, records)


@each_server
@run_with_pair
async def test_a_finished_server_synchronizes_only_with_a_whole_chain(pair, server_index):
    records = await commit_chain(pair)
    await begin_backfill(pair, server_index)
    pair.ledgers[1 - server_index].request_full_check()
    await pair.connect(awaits_backfill=False)
    check_whole_chains(pair, records)


@each_server
@run_with_pair
async def test_reading_an_uncopied_record_makes_the_next_session_await_it(pair, server_index):
    records = await commit_chain(pair)
    await begin_backfill(pair, server_index)
    with pytest.raises(SessionError, match="Record 2 must first be copied"):
        pair.ledgers[server_index].has_record(2, compute_record_hash(records[2]))
    await pair.connect(awaits_backfill=False)
    assert pair.ledgers[server_index].get_record(2) == records[2]


@run_with_pair
async def test_an_old_silo_head_and_an_old_payload_await_the_copy_in_one_session(pair):
    records = await commit_chain(pair)
    empty_server(pair, 1)
    await pair.restart(awaits_backfill=False)
    head = SiloHead(2, records[2].step, compute_record_hash(records[2]))
    _, payload = await asyncio.gather(
        pair.ledgers[1].check_silo_head(head), pair.ledgers[1].read_payload(records[3], "released")
    )
    assert compute_payload_digest(payload) == records[3].payload_digests["released"]
    pair.sessions[1].check_open()


@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE metadata",
        "DELETE FROM metadata WHERE name = 'uncopied_indexes'",
        "DELETE FROM metadata WHERE name = 'retained_indexes'",
        *(CORRUPT_RECORD.replace("?", index) for index in ("0", "3", "25")),
    ],
)
@run_with_pair
async def test_a_database_that_is_corrupted_during_the_copy_is_repaired(pair, statement):
    records = await commit_chain(pair)
    await begin_backfill(pair, 1)
    records += await pair.commit_kinds("step")
    pair.close()
    execute_sql(pair.directories[1], statement)
    await pair.restart()
    check_whole_chains(pair, records)


@each_server
@pytest.mark.parametrize("backup_record_count", [len(OLD_KINDS), len(OLD_KINDS) + 2])
@run_with_pair
async def test_losing_the_source_halts_until_a_backup_has_the_old_records(
    pair, server_index, backup_record_count
):
    """Only the incomplete server has the newest records, and none of them is lost."""
    kinds, source = OLD_KINDS + NEW_KINDS, pair.directories[1 - server_index]
    records = [pair.ledgers[0].head, *await pair.commit_kinds(*kinds[:backup_record_count])]
    pair.close()
    backup = shutil.copytree(source, source.with_name("backup"))
    await pair.restart()
    records += await pair.commit_kinds(*kinds[backup_record_count:])
    await pair.ledgers[1 - server_index].prune(records[-2].index)
    await begin_backfill(pair, server_index)
    records += await pair.commit_kinds("step")
    empty_server(pair, 1 - server_index)
    with pytest.raises(HaltError, match=f"intact copy of record {len(OLD_KINDS)}; restore"):
        await pair.restart()
    empty_server(pair, 1 - server_index)
    backup.rename(source)
    await pair.restart()
    check_whole_chains(pair, records)


@run_with_pair
async def test_a_wrong_storage_key_is_named_and_stores_nothing(pair):
    await commit_chain(pair)
    empty_server(pair, 1)
    with pytest.raises(StorageError, match="storage key does not match"):
        await pair.restart(storage_keys=(STORAGE_KEYS[0], b"x" * 32))
    assert pair.ledgers[1].record_count == 0


def alter_excerpt(monkeypatch, index, substitute):
    """Make the sender put `substitute` at `index` of its excerpt, or omit that record for None."""
    select_excerpt = synchronization.select_excerpt

    def select_altered_excerpt(*arguments):
        entries = {entry.header.index: entry for entry in select_excerpt(*arguments)}
        if entries:
            entries[index] = substitute and create_entry(encode_record(substitute), 0.0)
        return [entry for _, entry in sorted(entries.items()) if entry]

    monkeypatch.setattr(synchronization, "select_excerpt", select_altered_excerpt)


@pytest.mark.parametrize(
    ("index", "changes"), [(0, {"row_counts": (9, 9)}), (3, {"tags": ()}), (1, {})]
)
@run_with_pair
async def test_an_excerpt_with_a_forged_record_or_an_old_step_is_refused(
    pair, monkeypatch, index, changes
):
    records = await commit_chain(pair)
    alter_excerpt(monkeypatch, index, replace(records[index], **changes))
    empty_server(pair, 1)
    with pytest.raises(SessionError, match="invalid chain"):
        await pair.restart()
    assert pair.ledgers[1].record_count == 0


@pytest.mark.parametrize(("index", "is_omitted"), [(0, False), (8, False), (8, True), (19, True)])
@run_with_pair
async def test_the_copy_exposes_an_uncommitted_or_omitted_record(
    pair, monkeypatch, index, is_omitted
):
    """Both servers also tag the record of an attempt that never commits."""
    records = await commit_chain(pair)
    uncommitted = add_tags(replace(records[index], row_counts=(9, 9)))
    alter_excerpt(monkeypatch, index, None if is_omitted else uncommitted)
    empty_server(pair, 1)
    with pytest.raises(HaltError, match=f"omitted or replaced record {index} "):
        await pair.restart()


@run_with_pair
async def test_a_batch_that_does_not_link_is_not_stored(pair, monkeypatch):
    records = await commit_chain(pair)
    encode_entries = backfill.encode_entries
    forged = create_entry(encode_record(add_tags(replace(records[11], row_counts=(9, 9)))), 0.0)
    empty_server(pair, 1)
    with monkeypatch.context() as patches, suppress(SessionError):
        patches.setattr(
            backfill,
            "encode_entries",
            lambda entries: encode_entries(forged if e.header.index == 11 else e for e in entries),
        )
        await pair.restart()
    assert pair.ledgers[1].get_uncopied_record_count() == 11
    await pair.connect()
    check_whole_chains(pair, records)


@each_server
@pytest.mark.parametrize("is_hash_in_chain", [True, False])
@run_with_pair
async def test_a_rewind_hash_is_checked_against_uncopied_records(
    pair, server_index, is_hash_in_chain
):
    records = await commit_chain(pair)
    await begin_backfill(pair, server_index)
    record_hash = compute_record_hash(records[2]) if is_hash_in_chain else b"x" * 32
    pair.run = replace(pair.run, rewind_count=1, rewind_hash=record_hash.hex())
    pair.should_drop = lambda message: isinstance(message, BackfillMessage)
    await pair.restart(awaits_backfill=False)
    with pytest.raises(SessionError, match="must first be copied"):
        pair.ledgers[server_index].check_run_table()
    pair.should_drop = lambda message: False
    await pair.connect(awaits_backfill=False)
    with nullcontext() if is_hash_in_chain else pytest.raises(HaltError, match="rewind_hash"):
        pair.ledgers[server_index].check_run_table()
    check_whole_chains(pair, records)


@each_server
@pytest.mark.parametrize("restored_name", ["chain.sqlite", "payloads", "."])
@run_with_pair
async def test_a_backup_from_the_middle_of_the_copy_is_restored(pair, server_index, restored_name):
    records, directory = await commit_chain(pair), pair.directories[server_index]
    await begin_backfill(pair, server_index, 12)
    pair.close()
    backup = shutil.copytree(directory, directory.with_name("backup"))
    await pair.restart()
    records += await pair.commit_kinds("validation", "export", "step", "step", "checkpoint")
    for ledger in pair.ledgers:
        await ledger.prune(records[-1].index)
    pair.close()
    (directory / restored_name).rename(directory.with_name("replaced"))
    (backup / restored_name).rename(directory / restored_name)
    await pair.restart()
    empty_server(pair, 1 - server_index)
    await pair.restart()
    check_whole_chains(pair, records)
