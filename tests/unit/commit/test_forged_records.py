"""A server confirms no record that it has not built itself."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.record import encode_record
from duotrain.errors import StorageError
from support.ledger_pair import STORAGE_KEYS, run_with_pair

FORGERIES = {"altered": {"row_counts": (4, 0)}, "stripped": {"row_counts": (4, 0), "tags": ()}}


async def store_record(pair, server_index, is_confirmed, **changes):
    """Append a staged step to one server's chain only."""
    record = replace(await pair.stage_record("step"), **changes)
    pair.ledgers[server_index]._store.append_record(encode_record(record), is_confirmed)
    return record


@pytest.mark.parametrize("forgery", FORGERIES)
@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("forger_index", [0, 1])
@run_with_pair
async def test_a_forged_record_is_not_copied(pair, forger_index, is_confirmed, forgery):
    (expected,) = await pair.commit_kinds("step")
    await store_record(pair, forger_index, is_confirmed, **FORGERIES[forgery])
    pair.ledgers[forger_index]._store.is_forged = lambda _: False
    with contextlib.suppress(SessionError):
        await pair.connect()
    assert pair.ledgers[1 - forger_index].head == expected
    pair.close()
    assert audit_directories([pair.directories[1 - forger_index]]).is_passing


@run_with_pair
async def test_training_continues_after_a_refused_pending_record(pair):
    await store_record(pair, 0, False, **FORGERIES["altered"])
    await pair.restart()
    assert (await pair.commit_kinds("step"))[0].step == 1
    assert ("orchestrator", "discard_pending") in pair.recoveries


@run_with_pair
async def test_an_empty_helper_recognizes_its_tag_and_a_wrong_key_discards_nothing(pair):
    record = await store_record(pair, 0, False)
    pair.close()
    shutil.rmtree(pair.directories[1])
    with pytest.raises(StorageError):
        await pair.restart(storage_keys=(STORAGE_KEYS[0], b"x" * 32))
    await pair.restart()
    assert [ledger.head for ledger in pair.ledgers] == [record, record]


@run_with_pair
async def test_both_servers_derive_the_same_tagged_record(pair):
    expected = await pair.stage_record("step")
    exchanges = (ledger.add_tags(replace(expected, tags=())) for ledger in pair.ledgers)
    assert await asyncio.gather(*exchanges) == [expected, expected]
