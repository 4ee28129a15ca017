"""A standby's copy is a complete state directory, with only records that its server built."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from duotrain.commit.chain import create_entry
from duotrain.commit.errors import SessionError
from duotrain.commit.history import read_history
from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence import parity
from duotrain.commit.persistence.payload_files import PayloadFiles
from duotrain.commit.persistence.spool import encode_entries
from duotrain.commit.record import encode_record
from support.ledger_pair import JOB_HASH, STORAGE_KEYS, execute_sql, run_with_pair


def open_standby(pair):
    return closing(Ledger(pair.directories[0].with_name("standby"), JOB_HASH, STORAGE_KEYS[0], 0))


async def copy_records(active, standby):
    reader, writer = active.create_reader(), standby.create_writer()
    await writer.begin_copy(reader.read_intact_entries)
    last = reader.get_newest_entry(None)
    entries = [*await reader.read_entries(standby.record_count, last), last]
    for digest in await writer.add_batch(encode_entries(entries), active.prune_index):
        await writer.import_payload(digest, await reader.read_payload(digest))
    await writer.store_batches(active.prune_index)


@run_with_pair
async def test_copy_restores_a_lost_record_from_its_own_parity(pair, monkeypatch):
    monkeypatch.setattr(parity, "BLOCK_RECORD_COUNT", 2 * parity.STRIPE_COUNT)
    records = []
    with open_standby(pair) as standby:
        for _ in range(3):
            records += await pair.commit_kinds(*["step"] * 20, "checkpoint", "step")
            await pair.ledgers[0].prune(records[-2].index)
            await copy_records(pair.ledgers[0], standby)
    pair.close()
    pair.directories = [pair.directories[0].with_name(name) for name in ("standby", "empty")]
    execute_sql(pair.directories[0], "DELETE FROM records WHERE record_index = 25")
    await pair.restart()
    await pair.connect()
    for directory in pair.directories:
        assert [entry.record for entry in read_history(directory).entries[1:]] == records


@run_with_pair
async def test_record_without_the_servers_tag_is_refused(pair):
    await pair.commit_kinds("step")
    forged = replace(await pair.stage_record("step"), row_counts=(4, 0))
    with open_standby(pair) as standby:
        await copy_records(pair.ledgers[0], standby)
        batch = encode_entries([create_entry(encode_record(forged), 0.0)])
        with pytest.raises(SessionError, match="lacks this server's tag"):
            await standby.create_writer().add_batch(batch, 0)
        assert standby.head == pair.ledgers[0].head


@run_with_pair
async def test_obsolete_payloads_of_an_interrupted_copy_are_removed_before_the_next(pair):
    """Otherwise they would keep a full disk full, and no later copy could complete."""
    active, reader = pair.ledgers[0], pair.ledgers[0].create_reader()
    await pair.commit_kinds("step", "checkpoint", "step")

    async def interrupt_copy():
        writer, last = standby.create_writer(), reader.get_newest_entry(None)
        await writer.begin_copy(reader.read_intact_entries)
        entries = [*await reader.read_entries(standby.record_count, last), last]
        for digest in await writer.add_batch(encode_entries(entries), active.prune_index):
            await writer.import_payload(digest, await reader.read_payload(digest))

    def list_digests(name):
        return PayloadFiles(pair.directories[0].with_name(name)).list_digests()

    with open_standby(pair) as standby:
        await copy_records(active, standby)
        own_digests = list_digests("standby")
        for _ in range(2):
            records = await pair.commit_kinds("step", "step", "checkpoint", "step")
            await active.prune(records[-2].index)
            await interrupt_copy()
            assert list_digests("standby") == own_digests | list_digests(pair.directories[0].name)
