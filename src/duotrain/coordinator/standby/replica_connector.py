"""Makes the connections between a server's two coordinators, and compares their chains."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable

from duotrain.commit.replication.copier import ChainReader
from duotrain.config.consortium import Server
from duotrain.coordinator.standby.replica_link import ReplicaLink
from duotrain.coordinator.standby.takeover_timer import (
    MAX_SILENT_POLL_COUNT,
    POLL_SECONDS,
    RETRY_SECONDS,
    STANDBY_DELAY_SECONDS,
)
from duotrain.coordinator.standby.terms import LinkAction, choose_link_action, outranks_replica
from duotrain.errors import HaltError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.errors import ConnectionClosed
from duotrain.protocol.standby_messages import ChainComparison, ReplicaHello, ReplicaState
from duotrain.system.concurrency import Notifier, run_first

RECONNECTION_DELAY_SECONDS = STANDBY_DELAY_SECONDS / 3
"""Two coordinators that can reconnect do so before the standby asks for votes."""
DIVERGENCE_DETAIL = (
    "this server's two coordinators have different confirmed records, so their state directories "
    "belong to different runs or to a fork; compare them with `duotrain audit`, and restart the "
    "coordinator that has the wrong one with an empty state directory"
)
UNREACHED_DETAIL = (
    "neither replica 0 nor another party has connected to this process at the standby's address; "
    "if it is a second copy, stop it and start the first"
)


class ReplicaConnector:
    """Replica 1 dials replica 0, and repeats its hello once it has had an inbound connection.

    Only then do they link. A second copy at another address gets no such connection. Its link
    would let replica 0 continue without votes, although the banks may have elected the first copy.
    """

    def __init__(
        self,
        server: Server,
        replica_index: int,
        endpoint: Endpoint,
        reader: ChainReader,
        monitor: Monitor,
    ) -> None:
        self.has_diverged = False
        """The newest comparison found two chains that cannot be linked."""
        self.is_unreached = False
        """Replica 1 has connected to replica 0, and awaits its first inbound connection."""
        self._has_inbound_connection = asyncio.Event()
        self._server = server
        self._replica_index = replica_index
        self._endpoint = endpoint
        self._reader = reader
        self._monitor = monitor
        self._hello = ReplicaHello(secrets.token_bytes(16))
        self._changes = Notifier()
        self._current: Connection | None = None
        self._next: Connection | None = None

    def record_inbound_connection(self) -> None:
        """Call for replica 0 and for other parties. A copy can have workers of its own."""
        self._has_inbound_connection.set()
        self.is_unreached = False

    async def accept_replica(self, connection: Connection) -> None:
        """Of two processes, the one at the standby's address wins, because only it gets votes.

        Otherwise the connected one stays, unless its connection is half-open and times out.
        """
        if self._replica_index:
            self.record_inbound_connection()
            connection.send(self._hello)
            await connection.wait_closed()
            return
        with contextlib.suppress(ConnectionClosed):
            await run_first(connection.receive(), self._refuse_unreached_copy(connection))
        if connection.is_closed:
            return
        current = self._current
        if current is not None and not current.is_closed and current.hello != connection.hello:
            timeout = asyncio.sleep(POLL_SECONDS * MAX_SILENT_POLL_COUNT)
            await run_first(current.wait_closed(), timeout, self._replace_copy(current, connection))
            if not current.is_closed:
                name = self._server.name
                connection.refuse(f"replica 1 of {name} is already connected; stop the second copy")
                return
        for previous in filter(None, [self._next, current]):
            previous.close()
        self._next = connection
        self._changes.notify()

    async def _replace_copy(self, current: Connection, connection: Connection) -> None:
        """Close `current` if the standby's address has the process of `connection`. Otherwise run
        until cancelled."""
        if await self._fetch_standby_hello() == connection.hello:
            current.close()
        await current.wait_closed()

    async def _refuse_unreached_copy(self, connection: Connection) -> None:
        """Give the standby an inbound connection. Return only if another process answers."""
        await asyncio.sleep(POLL_SECONDS)  # A standby that has had one repeats its hello at once.
        while await self._fetch_standby_hello() in (None, connection.hello):
            await asyncio.sleep(RETRY_SECONDS)
        name = self._server.name
        connection.refuse(f"another process is replica 1 of {name}; stop the second copy")

    async def _fetch_standby_hello(self) -> object:
        """Return the answer at the standby's address, or None if the connection closes before."""
        server = self._server
        probe = await self._endpoint.connect(server.coordinators[1], server.name, self._hello)
        with contextlib.closing(probe), contextlib.suppress(ConnectionClosed):
            return (await probe.receive())[0]
        return None

    async def get_connection(self) -> Connection:
        while self._replica_index:
            await asyncio.sleep(RETRY_SECONDS if self.has_diverged else RECONNECTION_DELAY_SECONDS)
            server = self._server
            connection = await self._endpoint.connect(server.address, server.name, self._hello)
            if not self._has_inbound_connection.is_set():
                self.is_unreached = True
                await run_first(self._has_inbound_connection.wait(), connection.wait_closed())
            if not self.is_unreached:
                connection.send(self._hello)
                return connection
        while self._next is None:
            await self._changes.wait_for_change()
        self._current, self._next = self._next, None
        return self._current

    async def compare_replicas(
        self, link: ReplicaLink, own: ReplicaState, probe_disk: Callable[[], Awaitable[None]]
    ) -> tuple[ReplicaState, LinkAction]:
        """Return the other's state and this coordinator's action. Raise HaltError for "exit".

        The higher-ranked one awaits probe_disk before the other can stop being a candidate.
        """
        link.connection.send(own)
        other = await link.receive_message(ReplicaState)
        if outranks_replica(own, other, self._replica_index):
            chain, setup_hash = other.chain, own.chain.setup_hash
            is_prefix = not setup_hash or chain.setup_hash in (b"", setup_hash)
            is_prefix &= await self._reader.has_prefix(chain.record_count, chain.head_hash)
            await probe_disk()
            link.connection.send(ChainComparison(is_prefix))
        else:
            is_prefix = (await link.receive_message(ChainComparison)).is_prefix
        action = choose_link_action(own, other, self._replica_index, is_prefix)
        if action == "exit":
            raise HaltError(f"The other coordinator is active, and {DIVERGENCE_DETAIL}.")
        if action == "refuse" and not self.has_diverged:
            self._monitor.record_event("warning", reason=DIVERGENCE_DETAIL)
        self.has_diverged = action == "refuse"
        return other, action
