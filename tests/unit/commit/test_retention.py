"""Retention follows the rule of the whole chain, and a commit examines only a few records."""

from random import Random
from unittest import mock

import pytest

from duotrain.commit.chain import find_retained_digests
from duotrain.commit.persistence import retention
from duotrain.commit.persistence.database import read_chain
from duotrain.commit.persistence.payload_files import PayloadFiles
from duotrain.commit.persistence.payload_store import PayloadStore
from support.ledger_pair import run_with_pair


@pytest.mark.parametrize("seed", range(3))
@run_with_pair
async def test_stored_payloads_are_those_that_the_chain_retains(pair, monkeypatch, seed):
    monkeypatch.setattr(retention, "_MAX_RECENT_ENTRY_COUNT", 3)
    random, records = Random(seed), []
    for _ in range(10):
        kinds = random.choices(["step"] * 3 + ["checkpoint", "validation", "export"], k=6)
        records += await pair.commit_kinds(*kinds)
        indexes = [record.index for record in records if record.kind == "checkpoint"]
        if indexes and random.random() < 0.5:
            await pair.ledgers[0].prune(random.choice(indexes[-3:]))
        if random.random() < 0.2:
            await pair.restart()
        ledger, chain = pair.ledgers[0], read_chain(pair.directories[0])
        expected = find_retained_digests(chain.entries, chain.prune_index).keys()
        ledger._store.payloads.remove_unreferenced_payloads()
        assert ledger._store.retained.get_digests() == expected
        assert PayloadFiles(pair.directories[0]).list_digests() == expected
        newest_records = {record.kind: record for record in records}
        assert {kind: ledger.get_latest(kind) for kind in newest_records} == newest_records


@run_with_pair
async def test_commit_examines_as_many_records_after_any_step_count(pair, monkeypatch):
    monkeypatch.setattr(retention, "_MAX_RECENT_ENTRY_COUNT", 4)
    await pair.commit_kinds(*["step", "step", "validation"] * 15)
    with (
        mock.patch.object(
            retention, "_select_retained", wraps=retention._select_retained
        ) as select,
        mock.patch.object(PayloadStore, "forget_removed_payloads") as list_directory,
    ):
        await pair.commit_kinds("step", "validation", "step")
    assert max(len(call.args[0]) for call in select.call_args_list) <= 5
    assert len(pair.ledgers[0]._store.payloads._candidate_digests) <= 10
    list_directory.assert_not_called()
