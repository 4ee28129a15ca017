"""Exchanges statements between each agent and both servers' agents, and accepts submissions.

Both sides of a connection send their inventory, and then every statement that the other lacks.
No position is remembered between connections, so an old or empty disk needs no special case.
"""

import asyncio
import contextlib
import logging
import socket
from collections import Counter
from collections.abc import Callable
from typing import NoReturn

from duotrain.agent.channel import (
    MAX_BATCH_LENGTH,
    Batch,
    Channel,
    Inventory,
    SubmitReply,
    SubmitRequest,
    accept_channel,
    open_channel,
)
from duotrain.agent.listener import serve_tcp_clients
from duotrain.agent.settings import Settings
from duotrain.agent.statements import InvalidStatementError, Statement, Submission, verify_statement
from duotrain.agent.store import StatementStore
from duotrain.config.consortium import Address
from duotrain.net.endpoint import PROXY_REFUSAL_BACKOFF_SECONDS
from duotrain.net.errors import NetworkError, PeerRefused, ProxyRefused
from duotrain.net.sockets import bind_socket
from duotrain.system.concurrency import run_first

RECONNECT_DELAY_SECONDS = 0.5
HEARTBEAT_INTERVAL_SECONDS = 5.0
MAX_CONNECTIONS_PER_BANK = 24
_KEY_BYTES = 16
_MAX_REMEMBERED_PROBLEMS = 4096
_KEYS_PER_INVENTORY = 2**14
_LOGGER = logging.getLogger(__name__)


class Replicator:
    """`on_submission` runs after a submission is stored and before it is confirmed."""

    def __init__(
        self, settings: Settings, store: StatementStore, on_submission: Callable[[], None]
    ) -> None:
        self._settings, self._store, self._on_submission = settings, store, on_submission
        self._connection_counts = Counter[str]()
        self._reported_problems = set[str]()
        self.disconnected_servers = set(settings.agent_addresses)
        """The servers whose agents have not sent all of their statements on an open connection."""
        if settings.is_primary:
            self.disconnected_servers.discard(settings.name)

    async def run_connections(self) -> None:
        settings = self._settings
        async with asyncio.TaskGroup() as tasks:
            for name in settings.agent_addresses:
                if name == settings.name and settings.is_primary:
                    tasks.create_task(self._accept_clients())
                else:
                    tasks.create_task(self._follow_server(name))

    async def _follow_server(self, server_name: str) -> NoReturn:
        last_problem = ""
        while True:
            try:
                channel = await open_channel(self._settings, server_name)
                with contextlib.closing(channel):
                    await self._send_inventory(channel)
                    keys = await self._receive_inventory(channel, await channel.receive_message())
                    await self._replicate(channel, keys, is_client=True)
            except (NetworkError, InvalidStatementError) as error:
                if last_problem != str(error) or server_name not in self.disconnected_servers:
                    last_problem = str(error)
                    self.disconnected_servers.add(server_name)
                    _LOGGER.warning("no connection to the agent of %s: %s", server_name, error)
                if isinstance(error, ProxyRefused):
                    await asyncio.sleep(PROXY_REFUSAL_BACKOFF_SECONDS)
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def _accept_clients(self) -> NoReturn:
        settings = self._settings
        host, port = settings.agent_addresses[settings.name]
        sock = await bind_socket(Address(settings.options.listen_host or host, port))
        await serve_tcp_clients(sock, self._serve_client, self._report_problem)

    def _report_problem(self, problem: str) -> None:
        """Log each distinct `problem` once, because a refused client retries."""
        if problem not in self._reported_problems:
            if len(self._reported_problems) >= _MAX_REMEMBERED_PROBLEMS:
                self._reported_problems.clear()
            self._reported_problems.add(problem)
            _LOGGER.warning("%s", problem)

    async def _serve_client(self, sock: socket.socket, peer_host: str) -> None:
        try:
            channel = await accept_channel(self._settings, sock)
        except NetworkError as error:
            if isinstance(error, PeerRefused):
                self._report_problem(f"refused a client at {peer_host}: {error}")
            return
        with contextlib.closing(channel), contextlib.suppress(NetworkError, InvalidStatementError):
            name, counts = channel.peer_name, self._connection_counts
            if name in self._settings.agent_addresses or counts[name] < MAX_CONNECTIONS_PER_BANK:
                counts[name] += 1
                try:
                    await self._answer_client(channel)
                finally:
                    counts[name] -= 1

    async def _answer_client(self, channel: Channel) -> None:
        message = await channel.receive_message()
        if isinstance(message, SubmitRequest):
            await channel.send_message(self._store_submissions(channel, message))
        else:
            peer_keys = await self._receive_inventory(channel, message)
            await self._send_inventory(channel)
            await self._replicate(channel, peer_keys, is_client=False)

    def _store_submissions(self, channel: Channel, request: SubmitRequest) -> SubmitReply:
        silos: tuple[str, ...] = ()
        try:
            if len(request.statements) > MAX_BATCH_LENGTH:
                raise InvalidStatementError(f"a sweep has at most {MAX_BATCH_LENGTH} runs")
            certificates = {channel.peer_name: self._settings.certificates[channel.peer_name]}
            items = [(each, verify_statement(each, certificates)) for each in request.statements]
            for signed, statement in items:
                is_new = signed.compute_key() not in self._store.log
                if is_new and (refusal := self._store.find_refusal(self._settings, statement)):
                    silos = self._list_verified_silos(statement)
                    raise InvalidStatementError(refusal)
            self._store.add_statements(items, channel.peer_name)
        except InvalidStatementError as error:
            _LOGGER.warning("refused a submission of %s: %s", channel.peer_name, error)
            return SubmitReply(str(error), silos)
        self._on_submission()
        return SubmitReply()

    def _list_verified_silos(self, statement: Statement) -> tuple[str, ...]:
        run_id = statement.verified_run_id if isinstance(statement, Submission) else None
        run = self._store.index.find_run(run_id or "")
        return run.submission.silos if run and statement.party in run.submission.parties else ()

    async def _send_inventory(self, channel: Channel) -> None:
        keys = self._store.log.keys[:]
        for start in range(0, len(keys) + 1, _KEYS_PER_INVENTORY):
            end = start + _KEYS_PER_INVENTORY
            await channel.send_message(Inventory(b"".join(keys[start:end]), end > len(keys)))

    async def _receive_inventory(self, channel: Channel, message: object) -> set[bytes]:
        """Return the keys that both agents have, so that a peer cannot exhaust the memory."""
        peer_keys = set[bytes]()
        while isinstance(message, Inventory):
            offsets = range(0, len(message.keys), _KEY_BYTES)
            keys = (message.keys[offset : offset + _KEY_BYTES] for offset in offsets)
            peer_keys.update(key for key in keys if key in self._store.log)
            if message.is_last:
                return peer_keys
            message = await channel.receive_message()
        raise PeerRefused("it sent no inventory; check that it is a duotrain agent")

    async def _replicate(self, channel: Channel, peer_keys: set[bytes], is_client: bool) -> None:
        # A TaskGroup would lose a cancellation that coincides with the connection's error.
        await run_first(
            self._send_statements(channel, peer_keys),
            self._receive_statements(channel, peer_keys, is_client),
        )

    async def _send_statements(self, channel: Channel, peer_keys: set[bytes]) -> NoReturn:
        log, next_index = self._store.log, 0
        while True:
            keys = list[bytes]()
            while next_index < len(log.keys) and len(keys) < MAX_BATCH_LENGTH:
                if (key := log.keys[next_index]) not in peer_keys:
                    keys.append(key)
                next_index += 1
            if is_last := next_index == len(log.keys):
                peer_keys.clear()  # It then holds only what the peer has sent since this batch.
            await channel.send_message(Batch(list(map(log.read_statement, keys)), is_last))
            if next_index == len(log.keys):
                await self._store.wait_for_change(HEARTBEAT_INTERVAL_SECONDS)

    async def _receive_statements(
        self, channel: Channel, peer_keys: set[bytes], is_client: bool
    ) -> NoReturn:
        store = self._store
        while True:
            batch = await channel.receive_message()
            if not isinstance(batch, Batch) or len(batch.statements) > MAX_BATCH_LENGTH:
                raise PeerRefused("it sent an invalid batch; check that it is a duotrain agent")
            peer_keys.update(signed.compute_key() for signed in batch.statements)
            sender_name = "" if is_client else channel.peer_name
            store.add_replicated_statements(self._settings, batch.statements, sender_name)
            if is_client and batch.is_last and channel.peer_name in self.disconnected_servers:
                _LOGGER.info("synchronized with the agent of %s", channel.peer_name)
                self.disconnected_servers.remove(channel.peer_name)
                store.synchronized_servers.add(channel.peer_name)
                store.unconfirmed_run_ids.clear()
                store.notify_change()
