"""How a silo, a worker or the orchestrator reaches the active one of a server's coordinators."""

import asyncio
import math
from collections.abc import Awaitable, Collection
from typing import Any, Protocol

from duotrain.config.consortium import Address, Server
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol.messages import BaseMessage
from duotrain.protocol.standby_messages import CoordinatorRole, RoleHello, Vote
from duotrain.ring.types import Words
from duotrain.runtime.links import refuse_message
from duotrain.system.concurrency import Notifier, run_first

RECONNECTION_DELAY_SECONDS = 0.05
VOTE_RETRY_SECONDS = 0.5


class VoteSource(Protocol):
    """A bank's voter for one server. `roles` are those of the connected coordinators."""

    def observe_roles(self, roles: Collection[CoordinatorRole]) -> None: ...

    def is_own_run(self, role: CoordinatorRole) -> bool: ...

    async def update_vote(self, roles: Collection[CoordinatorRole]) -> Vote: ...


class CoordinatorFinder:
    """If the server has a standby, an idle connection to each coordinator reports its role.

    voter is None unless this node votes in either server's elections. With a voter or needs_roles,
    a sole coordinator reports its role too.
    """

    def __init__(
        self,
        endpoint: Endpoint,
        server: Server,
        voter: VoteSource | None = None,
        needs_roles: bool = False,
    ) -> None:
        self.address = server.address
        """That of the newest connection from `connect_active`."""
        self._endpoint = endpoint
        self._server = server
        self._voter = voter
        self._needs_roles = needs_roles or server.standby is not None or voter is not None
        self._changes = Notifier()
        self._roles: dict[Address, CoordinatorRole] = {}
        self._role_connections: dict[Address, Connection] = {}
        self._sent_votes: dict[Address, Vote] = {}
        """Since the newest role from that address."""
        self._has_new_role = False
        self._redial_events: dict[Address, asyncio.Event] = {}
        self._connection: Connection | None = None
        self._rank = -math.inf, False

    def get_role(self) -> CoordinatorRole:
        """Return that of the coordinator at `address`, or else that of a sole coordinator."""
        return self._roles.get(self.address, CoordinatorRole())

    def has_active_coordinator(self) -> bool:
        return self._find_active_address() is not None

    def list_loops(self) -> list[Awaitable[None]]:
        """Return the coroutines that must run beside `connect_active`."""
        addresses = self._server.coordinators if self._needs_roles else ()
        loops: list[Awaitable[None]] = [self._watch_role(address) for address in addresses]
        return loops if self._voter is None else [*loops, self._send_votes(self._voter)]

    async def connect_active(self, hello: BaseMessage) -> Connection:
        """Return a connection that closes once the server's other coordinator has taken over."""
        name = self._server.name
        if self._server.standby is None:
            return await self._endpoint.connect(self.address, name, hello)
        self._connection = None
        while True:
            if (address := self._find_active_address()) is None:
                await self._changes.wait_for_change()
                continue
            self.address, self._rank = address, self._roles[address].get_rank()
            has_moved = self._changes.wait_until(
                lambda: self._find_active_address() != self.address
            )
            connection: Connection | None = await run_first(
                self._endpoint.connect(address, name, hello), has_moved
            )
            if connection is not None:
                self._connection = connection
                self._close_if_replaced()
                return connection

    def _find_active_address(self) -> Address | None:
        addresses = [address for address, role in self._roles.items() if role.is_active]
        return max(addresses, key=lambda address: self._roles[address].get_rank(), default=None)

    def _close_if_replaced(self) -> None:
        """A term can recur after lost disks, so a role that is not active suffices too."""
        if self._connection is None or (address := self._find_active_address()) is None:
            return
        rank = self._roles[address].get_rank()
        if address == self.address:
            self._rank = rank
        elif rank > self._rank or not self.get_role().is_active:
            self._connection.close()

    async def _watch_role(self, address: Address) -> None:
        self._redial_events[address] = should_redial = asyncio.Event()
        while True:
            await run_first(self._receive_roles(address), should_redial.wait())
            should_redial.clear()
            await asyncio.sleep(RECONNECTION_DELAY_SECONDS)

    async def _receive_roles(self, address: Address) -> None:
        def handle_message(message: Any, payload: Words) -> None:
            if isinstance(message, CoordinatorRole):
                self._handle_role(address, message)
            else:
                refuse_message(connection, message)

        connection = await self._endpoint.connect(address, self._server.name, RoleHello())
        self._role_connections[address] = connection
        try:
            connection.set_handler(handle_message)
            await connection.wait_closed()
        finally:
            connection.close()
            self._roles.pop(address, None)
            self._changes.notify()

    def _handle_role(self, address: Address, role: CoordinatorRole) -> None:
        """A new term shows that the other coordinator is back, and its connection may be half-open.

        Waiting for that connection's timeout would delay a second takeover.
        """
        previous, self._roles[address] = self._roles.get(address), role
        if previous is not None and role.is_active and role.term_number != previous.term_number:
            for other_address in self._redial_events.keys() - {address}:
                self._redial_events[other_address].set()
        if self._voter is not None:
            self._voter.observe_roles(self._roles.values())
            self._sent_votes.pop(address, None)
            self._has_new_role = True
        self._close_if_replaced()
        self._changes.notify()

    async def _send_votes(self, voter: VoteSource) -> None:
        """A silo cannot vote while its disk is full or until it has caught up, so it retries."""
        while True:
            await self._changes.wait_with_timeout(lambda: self._has_new_role, VOTE_RETRY_SECONDS)
            self._has_new_role = False
            vote = await voter.update_vote(self._roles.values())
            for address, role in self._roles.items():
                if vote != self._sent_votes.get(address) and voter.is_own_run(role):
                    self._sent_votes[address] = vote
                    self._role_connections[address].send(vote)
