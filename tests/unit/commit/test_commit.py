"""The commit protocol and pruning, on real state directories."""

import asyncio
import threading
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import PrunedPayloadError, SessionError
from duotrain.commit.history import read_history
from duotrain.commit.persistence.database import ChainDatabase
from duotrain.commit.persistence.payload_files import PayloadFiles, get_payload_path
from duotrain.commit.record import compute_payload_digest, compute_record_hash, compute_seed_hash
from duotrain.commit.replication.messages import (
    ChainAcknowledgement,
    ChainCommit,
    ChainSynchronized,
)
from duotrain.errors import HaltError
from support.ledger_pair import ROSTER, STORAGE_KEYS, run_with_pair


@run_with_pair
async def test_history_is_readable_during_and_after_the_run(pair):
    records = await pair.commit_kinds("step", "validation", "step")
    for _ in ("running", "closed"):
        for directory in pair.directories:
            history = read_history(directory)
            assert history.roster == ROSTER
            assert [entry.record for entry in history.entries[1:]] == records
            assert [entry.record.step for entry in history.get_steps()] == [1, 2]
            assert history.entries[-1].record_hash == compute_record_hash(records[-1])
        pair.close()


@pytest.mark.parametrize("lost_type", [ChainCommit, ChainAcknowledgement])
@run_with_pair
async def test_a_decision_is_hidden_until_confirmed_and_survives_a_restart(pair, lost_type):
    has_dropped = asyncio.Event()
    pair.should_drop = lambda message: isinstance(message, lost_type) and not has_dropped.set()
    record = await pair.stage_record("step")
    commit = asyncio.create_task(pair.commit_record(record))
    await has_dropped.wait()
    assert pair.ledgers[0].head.step == 0
    assert read_history(pair.directories[0]).get_steps() == []
    await pair.restart()
    with pytest.raises(SessionError):
        await commit
    assert [ledger.head for ledger in pair.ledgers] == [record, record]
    assert read_history(pair.directories[0]).entries[-1].record == record


@run_with_pair
async def test_cancellation_during_the_write_completes_without_the_helpers_call(pair, monkeypatch):
    is_writing, may_write = threading.Event(), threading.Event()
    write_records = ChainDatabase.write_records

    def write_when_allowed(*arguments):
        is_writing.set()
        may_write.wait()
        write_records(*arguments)

    monkeypatch.setattr(ChainDatabase, "write_records", write_when_allowed)
    record = await pair.stage_record("step")
    commit = asyncio.create_task(pair.ledgers[0].commit(record))
    await asyncio.to_thread(is_writing.wait)
    commit.cancel()
    may_write.set()
    await pair.ledgers[0].synchronize()
    assert [ledger.head for ledger in pair.ledgers] == [record, record]
    late_record = pair.ledgers[1].create_record(
        "step", record.attempt, record.payload_digests, record.seed_hashes, record.row_counts
    )
    await pair.ledgers[1].commit(late_record)
    assert (await pair.commit_kinds("step"))[0].step == 2


@run_with_pair
async def test_the_helper_writes_only_the_attempt_that_the_orchestrator_decided(pair):
    aborted, retried = await pair.stage_record("step"), await pair.stage_record("step", (2, 2))
    aborted_commit = asyncio.create_task(pair.ledgers[1].commit(aborted))
    await pair.commit_record(retried)
    with pytest.raises(SessionError, match="Another attempt"):
        await aborted_commit
    assert pair.ledgers[1].head == retried


@run_with_pair
async def test_different_records_for_one_attempt_halt_both_servers(pair):
    record = await pair.stage_record("step")
    commits = [
        pair.ledgers[0].commit(record),
        pair.ledgers[1].commit(replace(record, debts=(1, -1))),
    ]
    errors = await asyncio.gather(*commits, return_exceptions=True)
    assert [type(error) for error in errors] == [HaltError, HaltError]
    assert [ledger.head.step for ledger in pair.ledgers] == [0, 0]


@run_with_pair
async def test_a_record_with_an_unstaged_payload_is_refused(pair):
    record = replace(await pair.stage_record("export"), payload_digests={"released": b"x" * 32})
    with pytest.raises(SessionError, match="not staged"):
        await pair.commit_record(record)


@pytest.mark.parametrize("message", [ChainAcknowledgement(b"x"), ChainSynchronized(b"x")])
@run_with_pair
async def test_an_unexpected_message_ends_only_the_session(pair, message):
    pair.sessions[0].handle_message(message, np.zeros(0, np.int64))
    with pytest.raises(SessionError, match="unexpected"):
        await pair.sessions[0].wait_for_failure()
    await pair.connect()
    await pair.commit_kinds("step")


@run_with_pair
async def test_stage_neither_copies_its_argument_nor_lets_it_change(pair):
    payload = np.arange(6).reshape(2, 3)
    digest = await pair.ledgers[0].stage(payload)
    assert digest == compute_payload_digest(payload)
    with pytest.raises(ValueError, match="read-only"):
        payload += 1
    record = replace(pair.ledgers[0].head, payload_digests={"released": digest})
    assert np.shares_memory(await pair.ledgers[0].read_payload(record, "released"), payload)


@run_with_pair
async def test_the_payloads_of_one_record_are_written_concurrently(pair, monkeypatch):
    barrier, write_payload = threading.Barrier(3, timeout=30), PayloadFiles.write_payload

    def write_with_the_others(*arguments):
        barrier.wait()
        write_payload(*arguments)

    monkeypatch.setattr(PayloadFiles, "write_payload", write_with_the_others)
    digests = await asyncio.gather(*(pair.ledgers[0].stage(np.arange(size)) for size in (1, 2, 3)))
    assert all(get_payload_path(pair.directories[0], digest).exists() for digest in digests)


@pytest.mark.parametrize("value_count", [2, 1000])
@run_with_pair
async def test_staging_runs_three_records_ahead_of_the_commit(pair, value_count):
    """With 2 values, records share payloads, and threads stage the same payload at once."""
    random = Random(1)

    async def stage_step():
        names = "released", "state", "gradient"
        payloads = [np.array([random.randrange(value_count)]) for _ in names]
        stagings = [ledger.stage(payload) for ledger in pair.ledgers for payload in payloads]
        return dict(zip(names, await asyncio.gather(*stagings), strict=False))

    staged_steps = [await stage_step() for _ in range(3)]
    for index in range(30):
        attempt = index.to_bytes(16)
        seed_hashes = [compute_seed_hash(key, attempt) for key in STORAGE_KEYS]
        digests = staged_steps.pop(0)
        record = pair.ledgers[0].create_record("step", attempt, digests, seed_hashes, (3, 1))
        staged_steps.append((await asyncio.gather(pair.commit_record(record), stage_step()))[1])
    assert pair.ledgers[1].head.step == 30
    assert audit_directories(pair.directories).findings == []


@run_with_pair
async def test_empty_and_repeated_payloads_are_retained(pair):
    pair.word_counts["state"] = 0
    records = await pair.commit_kinds(*["step"] * 8)
    await pair.restart()
    assert (await pair.ledgers[1].read_payload(records[-1], "state")).size == 0


@run_with_pair
async def test_pruning_keeps_exactly_what_a_replay_needs(pair):
    kinds = ["step", "export", "checkpoint", "validation", "step", "export", "checkpoint", "step"]
    records = await pair.commit_kinds(*kinds)
    for _ in range(10):
        await pair.stage_record("step")
    for ledger in pair.ledgers:
        await ledger.prune(7)
    await pair.restart()
    for ledger in pair.ledgers:
        replay = ledger.get_replay_records(0)
        assert [record.index for record in replay] == [0, 4, 6, 7, 8]
        for record in replay:
            payload = await ledger.read_payload(record, "released")
            assert compute_payload_digest(payload) == record.payload_digests["released"]
        for name in ("state", "released"):
            with pytest.raises(PrunedPayloadError):
                await ledger.read_payload(records[0], name)
    pair.close()
    for directory in pair.directories:
        assert len(list((directory / "payloads").iterdir())) == len(replay) + 1


@run_with_pair
async def test_the_file_count_is_bounded_over_many_checkpoints(pair):
    for _ in range(12):
        *_, checkpoint = await pair.commit_kinds("step", "step", "step", "checkpoint")
        await pair.ledgers[0].prune(checkpoint.index)
    assert len(list((pair.directories[0] / "payloads").iterdir())) <= 14
