"""Gives a bank the chain that ends in its own head. Each record's hash is in its successor."""

import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from duotrain.commit.history import read_history
from duotrain.commit.record import Record, decode_record, encode_record, hash_encoded_record
from duotrain.commit.silo_head import SiloHead
from duotrain.config.consortium import Consortium, Server
from duotrain.errors import HaltError
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.errors import ConnectionClosed
from duotrain.verification.messages import ChainPart, ChainRequest

PART_RECORD_COUNT = 1024


class Chain(NamedTuple):
    """The setup record, each step's row count per silo, and the last step's kinds and export."""

    setup: Record
    plans: list[tuple[int, ...]]
    last_kinds: Sequence[str] = ()
    export: Record | None = None


def read_encoded_records(state_directory: Path) -> list[bytes]:
    return [encode_record(entry.record) for entry in read_history(state_directory).entries]


async def send_chain(connection: Connection, records: list[bytes], head_index: int) -> None:
    """Send nothing but the end of the reply unless `records` reach head_index."""
    newest_first = records[head_index::-1] if head_index < len(records) else []
    for start in range(0, len(newest_first), PART_RECORD_COUNT):
        connection.send(ChainPart(newest_first[start : start + PART_RECORD_COUNT]))
        await connection.wait_for_capacity()
    connection.send(ChainPart([]))


async def fetch_chain(endpoint: Endpoint, consortium: Consortium, head: SiloHead) -> Chain:
    """Ask one server after the other. Raise HaltError if neither has the chain."""
    for server in consortium.servers:
        if chain := await _request_chain(endpoint, server, head):
            return chain
    raise HaltError(
        f"neither server has the chain that ends in this bank's record {head.index}; start both "
        "with this run's state directories, or check them with `duotrain audit`"
    )


async def _request_chain(endpoint: Endpoint, server: Server, head: SiloHead) -> Chain | None:
    while True:
        connection = await endpoint.connect(server.address, server.name, ChainRequest(head.index))
        with contextlib.closing(connection), contextlib.suppress(ConnectionClosed):
            return await _receive_chain(connection, head.record_hash)


async def _receive_chain(connection: Connection, expected_hash: bytes) -> Chain | None:
    plans: list[tuple[int, ...]] = []
    last_kinds: list[str] = []
    export = None
    while isinstance(part := (await connection.receive())[0], ChainPart) and part.records:
        for encoded in part.records:
            if hash_encoded_record(encoded) != expected_hash:
                return None
            record = decode_record(encoded)
            if record.kind == "setup":
                return Chain(record, plans[::-1], last_kinds[::-1], export)
            if not plans:
                last_kinds.append(record.kind)
                export = export or (record if record.kind == "export" else None)
            if record.kind == "step":
                plans.append(record.row_counts)
            expected_hash = record.parent_hash
    return None
