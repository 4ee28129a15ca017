"""Two Ledgers on real state directories, connected in memory."""

import asyncio
import functools
import inspect
import os
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import SERVER_NAMES, RosterEntry, compute_record_tag, compute_seed_hash
from duotrain.commit.replication.messages import LedgerMessage
from duotrain.config.run_table import RunTable

JOB_HASH = b"j" * 32
STORAGE_KEYS = (b"o" * 32, b"h" * 32)
ROSTER = (RosterEntry("bank-a", b"a" * 32), RosterEntry("bank-b", b"b" * 32))
_decoder = msgspec.msgpack.Decoder(LedgerMessage)


def add_tags(record, storage_keys=STORAGE_KEYS):
    tags = tuple(compute_record_tag(key, record) for key in storage_keys)
    return msgspec.structs.replace(record, tags=tags)


class LedgerPair:
    def __init__(self, directory: Path, word_counts=(16, 8)):
        self.directories = [directory / name for name in SERVER_NAMES]
        self.word_counts = dict(zip(("state", "released"), word_counts, strict=True))
        self.ledgers, self.sessions, self.recoveries = [], [], []
        self.should_drop = lambda message: False
        self.run = RunTable()
        self._generator = np.random.default_rng(0)

    def open(self, storage_keys=STORAGE_KEYS, job_hash=JOB_HASH):
        self.close()
        for index, directory in enumerate(self.directories):

            def record_recovery(action, detail, name=directory.name):
                self.recoveries.append((name, action))

            ledger = Ledger(
                directory, job_hash, storage_keys[index], index, record_recovery, run=self.run
            )
            self.ledgers.append(ledger)
            with closing(SeedFingerprintLog(directory)) as log:
                log.generate_seed()

    def close(self):
        while self.ledgers:
            self.ledgers.pop().close()

    async def connect(self):
        """Open a session, and raise the error of the server that refused it, if any."""

        def send_to(index, message, *arrays):
            if not self.should_drop(message):
                decoded = _decoder.decode(msgspec.msgpack.encode(message))
                payload = np.concatenate([np.zeros(0, np.int64), *arrays])
                asyncio.get_running_loop().call_soon(
                    sessions[index].handle_message, decoded, payload
                )

        for session in self.sessions:
            session.close()
        sessions = self.sessions = [
            ledger.open_session(functools.partial(send_to, 1 - index))
            for index, ledger in enumerate(self.ledgers)
        ]
        await asyncio.gather(*(ledger.synchronize() for ledger in self.ledgers))

    async def restart(self, **options):
        self.open(**options)
        await self.connect()

    async def stage_record(self, kind, row_counts=(3, 1), attempt=None):
        """Stage random payloads on both servers, and return the record that names them."""
        attempt, digests = attempt or os.urandom(16), {}
        for name in ("state", "released") if kind in ("setup", "step") else ("released",):
            payload = self._generator.integers(2**62, size=self.word_counts[name])
            digests[name], _ = await asyncio.gather(*(each.stage(payload) for each in self.ledgers))
        seed_hashes = [compute_seed_hash(key, attempt) for key in STORAGE_KEYS]
        roster = ROSTER if kind == "setup" else ()
        return add_tags(
            self.ledgers[0].create_record(
                kind, attempt, digests, seed_hashes, row_counts, roster=roster
            )
        )

    async def commit_record(self, record):
        await asyncio.gather(*(ledger.commit(record) for ledger in self.ledgers))

    async def commit_kinds(self, *kinds):
        """Commit one record of each kind, and return the records."""
        records = []
        for kind in kinds:
            records.append(await self.stage_record(kind))
            await self.commit_record(records[-1])
        return records


def execute_sql(directory, statement, *parameters):
    with closing(sqlite3.connect(directory / "chain.sqlite")) as connection, connection:
        connection.execute(statement, parameters)


def run_with_pair(test):
    """Turn `async def test(pair, ...)` into a test whose pair has committed a setup record."""

    @functools.wraps(test)
    def run_test(tmp_path, **fixtures):
        async def run_and_close():
            pair = LedgerPair(tmp_path)
            try:
                await pair.restart()
                await pair.commit_kinds("setup")
                await test(pair, **fixtures)
            finally:
                pair.close()

        asyncio.run(run_and_close())

    pair_parameter, *others = inspect.signature(test).parameters.values()
    run_test.__signature__ = inspect.Signature([pair_parameter.replace(name="tmp_path"), *others])
    return run_test
