"""Gives a bank the chain that ends in its own head. Each record's hash is in its successor."""

import asyncio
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
from duotrain.system.concurrency import run_first
from duotrain.verification.messages import ChainPart, ChainRequest

PART_RECORD_COUNT = 1024
HELPER_DELAY_SECONDS = 2.0
"""How long a bank tries only the orchestrator, before it also asks the helper for the chain."""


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


class ChainDownload:
    """Receives the records from the head backward. Each connection continues after the last."""

    def __init__(self, endpoint: Endpoint, head: SiloHead) -> None:
        self.is_connected = False
        self._endpoint, self._head_index = endpoint, head.index
        self._next_index, self._expected_hash = head.index, head.record_hash
        self._plans: list[tuple[int, ...]] = []
        self._last_kinds: list[str] = []
        self._export: Record | None = None

    async def fetch_chain(self, consortium: Consortium) -> Chain:
        """Raise HaltError if neither server has the chain."""
        servers = list(consortium.servers)
        while servers:
            server, connection = await self._connect_to_any(servers)
            self.is_connected = True
            with contextlib.closing(connection), contextlib.suppress(ConnectionClosed):
                if chain := await self._receive_chain(connection):
                    return chain
                servers.remove(server)
            self.is_connected = False
        raise HaltError(
            f"neither server has the chain that ends in this bank's record {self._head_index}; "
            "start both with this run's state directories, or check them with `duotrain audit`"
        )

    async def _connect_to_any(self, servers: Sequence[Server]) -> tuple[Server, Connection]:
        links: list[tuple[Server, Connection]] = []

        async def connect_to_server(index: int, server: Server) -> None:
            await asyncio.sleep(index * HELPER_DELAY_SECONDS)
            hello = ChainRequest(self._next_index)
            links.append((server, await self._endpoint.connect(server.address, server.name, hello)))

        await run_first(*(connect_to_server(*item) for item in enumerate(servers)))
        for _, connection in links[1:]:
            connection.close()
        return links[0]

    async def _receive_chain(self, connection: Connection) -> Chain | None:
        while isinstance(part := (await connection.receive())[0], ChainPart) and part.records:
            for encoded in part.records:
                if hash_encoded_record(encoded) != self._expected_hash:
                    return None
                record = decode_record(encoded)
                if record.kind == "setup":
                    return Chain(record, self._plans[::-1], self._last_kinds[::-1], self._export)
                if not self._plans:
                    self._last_kinds.append(record.kind)
                    self._export = self._export or (record if record.kind == "export" else None)
                if record.kind == "step":
                    self._plans.append(record.row_counts)
                self._next_index, self._expected_hash = record.index - 1, record.parent_hash
        return None
