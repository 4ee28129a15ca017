"""The process of a coordinator whose server has a standby: it runs terms.py on real connections.

While it is active, it runs an ordinary coordinator, and otherwise it follows the other one's log.
To every other party, a takeover is a restart of the server's coordinator at another address.
"""

import asyncio
import functools
from collections.abc import Callable
from typing import Protocol

from duotrain.commit.errors import InvalidChainError, SessionError
from duotrain.commit.ledger import Ledger
from duotrain.commit.standby_marker import set_standby_marker
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.standby.log_follower import LogFollower, ObsoleteChainError
from duotrain.coordinator.standby.log_sender import LogSender, RunOutcome
from duotrain.coordinator.standby.replica_link import ReplicaLink
from duotrain.coordinator.standby.role_server import RoleServer, listen_as_coordinator
from duotrain.coordinator.standby.takeover_timer import (
    POLL_SECONDS,
    STANDBY_DELAY_SECONDS,
    TakeoverTimer,
)
from duotrain.coordinator.standby.terms import StoredTerm, TermMachine, outranks_replica
from duotrain.errors import DiskFullError, HaltError, RangeError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol import standby_messages as standby
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.messages import Finish
from duotrain.protocol.standby_messages import CoordinatorRole
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import wait_until_idle
from duotrain.runtime.run_state_file import RunStateFile
from duotrain.system.concurrency import Notifier, run_first

TERM_FILE_NAME = "term.v1"
RECONNECTION_DELAY_SECONDS = STANDBY_DELAY_SECONDS / 3
"""Two coordinators that can reconnect do so before the standby asks for votes."""
VOTE_DETAIL = "cannot reach this server's other coordinator, and awaits the banks' votes"
STALE_DETAIL = "cannot reach this server's other coordinator, which may have newer records"


class ActiveCoordinator(Protocol):
    """The part of coordinator/process.py that lasts as long as one period of activity."""

    @property
    def is_disk_full(self) -> bool: ...

    def get_outcome(self) -> RunOutcome: ...

    async def accept_connection(self, connection: Connection) -> None: ...

    async def serve_run(self) -> None: ...


class Failover:
    def __init__(
        self,
        options: NodeOptions,
        server_index: int,
        ledger: Ledger,
        endpoint: Endpoint,
        monitor: Monitor,
        metrics: MetricsStore,
        final_plan: FinalPlanStore,
        create_coordinator: Callable[[Callable[[], CoordinatorRole]], ActiveCoordinator],
    ) -> None:
        self._options = options
        self._server = options.consortium.servers[server_index]
        self._ledger = ledger
        self._endpoint = endpoint
        self._monitor = monitor
        self._changes = Notifier()
        term_file = RunStateFile(options, TERM_FILE_NAME, StoredTerm())
        self._terms = terms = TermMachine(
            options.replica_index,
            len(options.consortium.silos),
            term_file.value,
            term_file.store_value,
        )
        self._timer = TakeoverTimer(options.replica_index, terms.term.number)
        self._roles = RoleServer(options.consortium, self._handle_vote)
        self._sender = LogSender(
            ledger, metrics, final_plan, terms, self._changes, self._get_outcome
        )
        ledger.mirror, final_plan.replicate_plan = self._sender, self._sender.replicate_plan
        self._create_coordinator = create_coordinator
        self._create_follower = functools.partial(
            LogFollower, options, server_index, ledger, metrics, final_plan, monitor
        )
        self._role: ActiveCoordinator | LogFollower = self._create_follower()
        self._clients: set[Connection] = set()
        self._link: ReplicaLink | None = None
        self._next_connection: Connection | None = None
        self._has_new_votes = asyncio.Event()
        self._takeover_record_count = 0
        if not ledger.record_count:
            set_standby_marker(options.state_directory, True)
        self._apply_terms()

    async def run(self) -> None:
        """Return when the coordinator may exit."""
        await listen_as_coordinator(self._options, self._endpoint, self._accept_connection)
        loops = self._run_roles(), self._run_links(), self._poll_link(), self._count_votes()
        try:
            await run_first(*loops)
        finally:
            self._ledger.close_session()

    async def _accept_connection(self, connection: Connection) -> None:
        match connection.hello:
            case standby.RoleHello():
                await self._roles.serve_client(connection)
            case standby.ReplicaHello() if connection.peer_name == self._server.name:
                if self._next_connection is not None:
                    self._next_connection.close()
                if self._link is not None:  # It is half-open, because replica 1 has restarted.
                    self._link.connection.close()
                self._next_connection = connection
                self._changes.notify()
            case _:
                await self._serve_client(connection)

    async def _serve_client(self, connection: Connection) -> None:
        """A client whose consortium file lacks the standby waits here, if this one is."""
        while isinstance(self._role, LogFollower):
            is_active = self._changes.wait_until(lambda: self._terms.is_active)
            await run_first(is_active, connection.wait_closed())
            if connection.is_closed:
                return
        self._clients.add(connection)
        try:
            await self._role.accept_connection(connection)
            await connection.wait_closed()
        finally:
            self._clients.discard(connection)

    async def _run_roles(self) -> None:
        while True:
            role = self._role
            work = self._linger(role) if isinstance(role, LogFollower) else self._serve_run(role)
            await run_first(work, self._wait_for_other_role(role))
            if self._role is role:
                return

    async def _wait_for_other_role(self, role: object) -> None:
        await self._changes.wait_until(lambda: self._role is not role)

    async def _linger(self, follower: LogFollower) -> None:
        await wait_until_idle(
            lambda: self._link is not None or not follower.has_ended, self._options.linger_seconds
        )

    async def _serve_run(self, coordinator: ActiveCoordinator) -> None:
        """The standby exits with the run. After any other error, it takes over."""
        try:
            await coordinator.serve_run()
        except (RangeError, RunHalted) as error:
            await self._sender.flush_state()
            self._send_finish(str(error))
            raise
        await self._sender.flush_state(self._options.linger_seconds)
        self._send_finish(None)

    def _send_finish(self, reason: str | None) -> None:
        if self._link is not None:
            self._link.connection.send(Finish(reason))

    def _get_outcome(self) -> RunOutcome:
        return RunOutcome() if isinstance(self._role, LogFollower) else self._role.get_outcome()

    def _is_healthy(self) -> bool:
        """A coordinator whose disk fails leaves the run to the other."""
        is_full = not isinstance(self._role, LogFollower) and self._role.is_disk_full
        blocked_seconds = self._ledger.writes.get_oldest_seconds()
        is_blocked = blocked_seconds >= self._monitor.get_overdue_threshold()
        return not (is_full or is_blocked or self._timer.has_recent_disk_fault())

    def _handle_vote(self, silo_index: int, vote: standby.Vote) -> None:
        self._terms.votes[silo_index] = vote
        self._has_new_votes.set()

    async def _count_votes(self) -> None:
        while True:
            await self._has_new_votes.wait()
            self._has_new_votes.clear()
            if self._link is None:
                is_final = isinstance(self._role, LogFollower) and self._role.has_final_record
                if is_final and self._timer.may_ask_for_votes():
                    self._terms.announce_end(self._ledger.head_hash)
                try:
                    self._terms.count_votes()
                except DiskFullError as error:
                    self._record_full_disk(error)
            self._apply_terms()

    async def _poll_link(self) -> None:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if (link := self._link) is not None:
                is_lost = self._timer.record_poll(link.poll_silence(), self._ledger.record_count)
                if is_lost or not self._is_healthy():
                    link.connection.close()
            self._has_new_votes.set()

    def _record_full_disk(self, error: DiskFullError) -> None:
        self._timer.record_disk_fault()
        self._monitor.record_event("recovery", action="wait_for_disk_space", detail=str(error))

    def _apply_terms(self) -> None:
        """Start or stop the active coordinator, and publish the role."""
        terms, ledger, options = self._terms, self._ledger, self._options
        if terms.is_active and isinstance(self._role, LogFollower):
            set_standby_marker(options.state_directory, False)
            self._role = self._create_coordinator(lambda: self._roles.role)
            detail = f"replica {options.replica_index} is active in term {terms.term.number}"
            self._monitor.record_event("recovery", action="begin_term", detail=detail)
        elif not terms.is_active and not isinstance(self._role, LogFollower):
            ledger.close_session()
            for connection in self._clients:
                connection.close()
            set_standby_marker(options.state_directory, True)
            self._role = self._create_follower()
        is_asking = self._link is None and terms.needs_votes and self._timer.may_ask_for_votes()
        record_count = ledger.record_count + ledger.has_pending_record()
        is_current = terms.is_alone or self._link is not None
        self._roles.set_role(
            CoordinatorRole(
                options.replica_index,
                terms.term.number if terms.term.is_candidate else 0,
                terms.is_active,
                terms.is_elected,
                record_count if is_asking and self._is_healthy() else None,
                terms.is_elected and 0 < ledger.record_count <= self._takeover_record_count,
                ledger.record_count if is_current else None,
                terms.is_alone,
            )
        )
        if self._link is None and not terms.is_active:
            is_stale = not terms.term.is_candidate or terms.is_term_obsolete()
            detail = STALE_DETAIL if is_stale else VOTE_DETAIL
            self._monitor.set_state("connecting", [self._server.name], detail)
        elif is_asking and terms.end_hash is None:
            self._monitor.record_cause(self._server.name, VOTE_DETAIL)
        self._changes.notify()

    async def _run_links(self) -> None:
        """Return once the other coordinator has finished the run."""
        while True:
            connection, term = await self._get_replica_connection(), self._terms.term
            self._link = link = ReplicaLink(connection)
            try:
                await run_first(self._serve_link(link), connection.wait_closed())
            except (SessionError, InvalidChainError) as error:
                self._monitor.record_event("recovery", action="reconnect", detail=str(error))
            except DiskFullError as error:
                self._record_full_disk(error)
            finally:
                connection.close()
                self._link = None
            match link.last_message:
                case standby.ChainDiverged() if not self._terms.is_active:
                    raise ObsoleteChainError("the standby has records that its server discarded")
                case Finish(str(reason)):
                    raise HaltError(reason)
                case Finish():
                    return
            if self._terms.term != term:
                self._record_lost_link()
            self._has_new_votes.set()

    def _record_lost_link(self) -> None:
        terms = self._terms
        self._takeover_record_count = self._ledger.record_count + 1  # One may be pending.
        delay_seconds = self._timer.record_lost_link(terms.is_active)
        asyncio.get_running_loop().call_later(delay_seconds, self._has_new_votes.set)
        if terms.needs_votes:
            detail = f"lost replica {1 - self._options.replica_index} in term {terms.term.number}"
            self._monitor.record_event("recovery", action="lose_replica", detail=detail)

    async def _get_replica_connection(self) -> Connection:
        while True:
            if self._options.replica_index:
                await asyncio.sleep(RECONNECTION_DELAY_SECONDS)
                address, hello = self._server.address, standby.ReplicaHello()
                connection = await self._endpoint.connect(address, self._server.name, hello)
            else:
                while self._next_connection is None:
                    await self._changes.wait_for_change()
                connection, self._next_connection = self._next_connection, None
            if self._is_healthy():
                return connection
            connection.close()

    async def _serve_link(self, link: ReplicaLink) -> None:
        terms, ledger = self._terms, self._ledger
        own = standby.ReplicaState(
            terms.get_newest_number(),
            ledger.get_rewind_count(),
            ledger.record_count,
            terms.is_alone,
            terms.term.is_candidate,
            terms.term.was_elected,
            terms.is_active,
        )
        link.connection.send(own)
        other = await link.receive_message(standby.ReplicaState)
        number = max(own.term_number, other.term_number) + 1
        if outranks_replica(own, other, self._options.replica_index):
            request = await link.receive_message(standby.FollowRequest)
            terms.begin_term(number)
            self._apply_terms()
            work = self._sender.serve_standby(link, request)
        elif ledger.record_count != own.record_count:
            raise SessionError("This coordinator has confirmed a record since it sent its state.")
        else:
            try:
                terms.follow_replica(number)
            finally:
                self._apply_terms()
            set_standby_marker(self._options.state_directory, True)
            self._monitor.set_state("recovering", [self._server.name])
            work = self._follow_log(link)
        await run_first(work, self._changes.wait_until(terms.is_term_obsolete))

    async def _follow_log(self, link: ReplicaLink) -> None:
        def join_term() -> None:
            self._terms.join_term()
            self._monitor.set_state("standby")

        if isinstance(self._role, LogFollower):
            await self._role.follow_log(link, join_term)
