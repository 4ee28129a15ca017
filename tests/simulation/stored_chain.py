"""Reads a server's chain from a disk image, without the production storage code."""

import functools
import sqlite3
from contextlib import closing
from typing import NamedTuple

from blake3 import blake3

from duotrain.commit.record import Record, decode_record, hash_encoded_record
from simulation.disk_image import DiskImage

DATABASE_PATH = "chain.sqlite"


class Chain(NamedTuple):
    records: list[Record]
    hashes: list[bytes]
    confirmed_count: int
    prune_index: int
    has_intact_hashes: bool = True

    def list_required_digests(self) -> list[bytes]:
        """Return the payloads without which training or a silo's replay could not continue."""
        records = self.records
        states = [record for record in records if "state" in record.payload_digests]
        exports = [record for record in records if record.kind == "export"]
        kept = [
            record
            for record in records
            if record.kind in ("setup", "validation") or record.index >= self.prune_index
        ]
        digests = [record.payload_digests["released"] for record in kept + exports[-1:]]
        for record in states[-1:]:
            digests += [item for name, item in record.payload_digests.items() if name != "released"]
        return digests


def read_chain(image: DiskImage, is_durable: bool) -> Chain:
    """A missing or corrupt database has no records."""
    read_file = image.read_durable_file if is_durable else image.read_file
    return _parse_database(read_file(DATABASE_PATH))


def get_payload_path(digest: bytes) -> str:
    return f"payloads/{digest.hex()}"


def is_payload_durable(image: DiskImage, digest: bytes) -> bool:
    """A payload may be empty, so a missing file does not count as an empty one."""
    path = get_payload_path(digest)
    return image.has_durable_name(path) and blake3(image.read_durable_file(path)).digest() == digest


@functools.lru_cache(maxsize=64)
def _parse_database(content: bytes) -> Chain:
    with closing(sqlite3.connect(":memory:")) as connection:
        try:
            # Bytes 18 and 19 select the write-ahead log, which a database in memory cannot have.
            connection.deserialize(content[:18] + b"\1\1" + content[20:])
            query = "SELECT record, record_hash, is_confirmed, record_index FROM records ORDER BY 4"
            rows = connection.execute(query).fetchall()
            (prune_index,) = connection.execute("SELECT prune_index FROM retention").fetchone()
        except sqlite3.DatabaseError:
            return Chain([], [], 0, 0)
    hashes = [hash_encoded_record(row[0]) for row in rows]
    return Chain(
        [decode_record(row[0]) for row in rows],
        hashes,
        len(rows) - 1 if rows and not rows[-1][2] else len(rows),
        prune_index,
        hashes == [row[1] for row in rows],
    )
