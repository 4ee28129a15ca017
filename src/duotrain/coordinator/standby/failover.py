"""The process of a coordinator whose server has a standby: it runs terms.py on real connections.

While it is active, it runs an ordinary coordinator, and otherwise it follows the other one's log.
To every other party, a takeover is a restart of the server's coordinator at another address.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from typing import Protocol

import msgspec

from duotrain.commit.errors import InvalidChainError, SessionError
from duotrain.commit.ledger import Ledger
from duotrain.commit.standby_marker import set_standby_marker
from duotrain.config.job_file import get_job_hash
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.silo_admission import get_halt_timeout
from duotrain.coordinator.standby.handover import Handover
from duotrain.coordinator.standby.log_follower import LogFollower
from duotrain.coordinator.standby.log_sender import LogSender
from duotrain.coordinator.standby.replica_connector import (
    DIVERGENCE_DETAIL,
    UNREACHED_DETAIL,
    ReplicaConnector,
)
from duotrain.coordinator.standby.replica_link import ReplicaLink
from duotrain.coordinator.standby.role_server import RoleServer, listen_as_coordinator
from duotrain.coordinator.standby.takeover_timer import (
    POLL_SECONDS,
    STARTUP_DELAY_SECONDS,
    TakeoverTimer,
)
from duotrain.coordinator.standby.terms import (
    STALE_DETAIL,
    TERM_FILE_NAME,
    StoredTerm,
    TermMachine,
    create_link_term,
)
from duotrain.errors import DiskFullError, DuotrainError, HaltError, RangeError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol import standby_messages as standby
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.standby_messages import CoordinatorRole, RunOutcome
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.disk_space import probe_disk_space, retry_write_periodically
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile, wait_until_idle
from duotrain.runtime.run_state_file import RunStateFile
from duotrain.system.concurrency import Notifier, create_thread_pool, run_first

MAX_FINAL_RECONNECTION_COUNT = 5
VOTE_DETAIL = "cannot reach this server's other coordinator, and awaits the banks' votes"
UNSYNCHRONIZED_DETAIL = "the active coordinator has yet to synchronize with the other server"
INCOMPLETE_COPY_REASON = (
    "The run has ended, but the active coordinator could not supply every record, so this state "
    "directory is incomplete; start all coordinators of both servers again to complete it."
)


class ObsoleteChainError(DuotrainError):
    """An approved rewind has discarded records of this chain, so the standby must set it aside."""


class ActiveCoordinator(Protocol):
    """The part of coordinator/process.py that lasts as long as one period of activity."""

    @property
    def is_disk_full(self) -> bool: ...

    @property
    def is_halted(self) -> bool: ...

    def get_outcome(self) -> RunOutcome: ...

    def adopt_outcome(self, outcome: RunOutcome) -> None: ...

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
        helper_finder: CoordinatorFinder,
        create_coordinator: Callable[
            [Callable[[], CoordinatorRole], RunEndFile], ActiveCoordinator
        ],
    ) -> None:
        self._options = options
        self._server = options.consortium.servers[server_index]
        self._ledger = ledger
        self._endpoint = endpoint
        self._monitor = monitor
        self._changes = Notifier()
        self._reader = ledger.create_reader()
        self._final_plan = final_plan
        self._term_file = RunStateFile(options, TERM_FILE_NAME, StoredTerm())
        self._term_pool = create_thread_pool(1, "term")
        self._term_lock = asyncio.Lock()
        """Held from the choice of a term until it is entered."""
        self._terms = terms = TermMachine(
            options.replica_index, len(options.consortium.silos), self._term_file.value
        )
        self._timer = TakeoverTimer(options.replica_index, terms.term.number)
        self._helper_finder = helper_finder
        self._handover = Handover()
        self._roles = RoleServer(options.consortium, self._handle_vote)
        self._sender = LogSender(
            ledger, metrics, final_plan, terms, self._changes, lambda: self._role.get_outcome()
        )
        ledger.mirror, final_plan.replicate_plan = self._sender, self._sender.replicate_plan
        self._create_coordinator = create_coordinator
        end_key = options.consortium.run.bind_job_hash(get_job_hash(options.job))
        self._end_file = RunEndFile(options.state_directory, end_key)
        """All roles share it, so that an end which is not yet written outlasts a role."""
        self._create_follower = functools.partial(
            LogFollower, options, server_index, ledger, metrics, final_plan, monitor, self._end_file
        )
        self._role: ActiveCoordinator | LogFollower = self._create_follower()
        self._clients: set[Connection] = set()
        self._link: ReplicaLink | None = None
        self._link_count = 0
        self._connector = ReplicaConnector(
            self._server, options.replica_index, endpoint, self._reader, monitor
        )
        self._has_new_votes = asyncio.Event()
        self._takeover_record_count = 0
        self._needs_disk_probe = False
        """A write has found the disk full, and no probe has succeeded since."""
        if not ledger.record_count:
            set_standby_marker(options.state_directory, True)
        self._apply_terms()

    async def run(self) -> None:
        """Return when the coordinator may exit."""
        await listen_as_coordinator(self._options, self._endpoint, self._accept_connection)
        loops = self._run_roles(), self._run_links(), self._poll_link(), self._count_votes()
        try:
            await run_first(*loops, self._run_disk_probes())
        except HaltError:
            await self._end_file.write_in_thread()
            raise
        finally:
            self._ledger.close_session()
        await self._end_file.wait_until_written(self._monitor)

    async def _accept_connection(self, connection: Connection) -> None:
        if connection.peer_name != self._server.name:
            self._connector.record_inbound_connection()
        match connection.hello:
            case standby.RoleHello():
                await self._roles.serve_client(connection)
            case standby.ReplicaHello() if connection.peer_name == self._server.name:
                await self._connector.accept_replica(connection)
            case _:
                await self._serve_client(connection)

    async def _serve_client(self, connection: Connection) -> None:
        """A client waits here if its consortium file lacks the standby, or if its role is old."""
        while isinstance(self._role, LogFollower) or not (
            self._terms.accepts_clients or self._role.is_halted
        ):
            await run_first(self._changes.wait_for_change(), connection.wait_closed())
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
            with contextlib.suppress(asyncio.CancelledError):  # The halt remains the exit's cause.
                await self._wait_for_late_standby()
                await self._sender.flush_state()
            self._send_finish(str(error))
            raise
        timeout_seconds = self._timer.get_reconnection_seconds()
        if await self._changes.wait_with_timeout(lambda: self._link is not None, timeout_seconds):
            await self._complete_copy()
            self._send_finish(None if self._sender.is_stored() else INCOMPLETE_COPY_REASON)

    async def _wait_for_late_standby(self) -> None:
        """A standby that misses a halt would wait for the banks' votes forever."""
        if (task := asyncio.current_task()) and not task.cancelling():
            await self._changes.wait_with_timeout(
                lambda: self._terms.is_linked, get_halt_timeout(self._options)
            )

    def _is_halted(self) -> bool:
        """A halted coordinator opens no session, so it keeps its role to inform late nodes."""
        return not isinstance(self._role, LogFollower) and self._role.is_halted

    async def _complete_copy(self) -> None:
        """Wait for a standby that is catching up, unless it makes no progress for --linger.

        Only a few later links count: a standby whose disk is too small reconnects without end.
        """
        sender, max_link_count = self._sender, self._link_count + MAX_FINAL_RECONNECTION_COUNT

        def is_copying() -> bool:
            is_linked = self._terms.is_linked and self._link_count <= max_link_count
            return is_linked and not sender.is_blocked

        await sender.flush_state()
        if not sender.is_stored():
            self._monitor.set_state("finishing", [self._server.name], "the standby is catching up")
        await run_first(
            self._changes.wait_until(sender.is_stored),
            wait_until_idle(is_copying, self._options.linger_seconds),
        )

    def _send_finish(self, reason: str | None) -> None:
        """A replaced coordinator that is just reconnecting must not end its successor."""
        if self._link is not None and self._terms.is_linked:
            self._link.connection.send(standby.ReplicaFinish(reason, self._role.get_outcome()))

    def _get_position(self) -> standby.ChainPosition:
        ledger = self._ledger
        return standby.ChainPosition(
            ledger.get_rewind_count(),
            ledger.record_count,
            ledger.head_hash,
            self._reader.get_setup_hash(),
            ledger.has_pending_record(),
        )

    def _is_healthy(self) -> bool:
        """A coordinator whose disk fails leaves the run to the other."""
        is_full = not isinstance(self._role, LogFollower) and self._role.is_disk_full
        blocked_seconds = self._ledger.writes.get_oldest_seconds()
        is_blocked = blocked_seconds >= self._monitor.get_overdue_threshold()
        has_disk_fault = self._needs_disk_probe or self._timer.has_recent_disk_fault()
        return not (is_full or is_blocked or has_disk_fault)

    async def _probe_disk(self) -> None:
        """A coordinator that wins a link or an election, and then cannot store its term, has
        disqualified the other one."""
        probe = functools.partial(probe_disk_space, self._options.state_directory)
        await self._ledger.writes.submit(self._term_pool, probe)
        self._needs_disk_probe = False

    async def _run_disk_probes(self) -> None:
        """The first precedes any request for votes. A link tests the disk by storing its term."""
        await asyncio.sleep(STARTUP_DELAY_SECONDS / 2)
        try:
            if self._link is None:
                await self._probe_disk()
        except DiskFullError as error:
            self._record_full_disk(error)
        await retry_write_periodically(self._monitor, self._retry_probe)

    async def _retry_probe(self) -> None:
        if self._needs_disk_probe:
            await self._probe_disk()

    def _handle_vote(self, silo_index: int, vote: standby.Vote) -> None:
        self._terms.record_vote(silo_index, vote)
        self._has_new_votes.set()

    async def _count_votes(self) -> None:
        while True:
            await self._has_new_votes.wait()
            self._has_new_votes.clear()
            self._apply_terms()
            if self._link is not None:
                continue
            async with self._term_lock:
                if self._may_announce_end():
                    is_final = isinstance(self._role, LogFollower) and self._role.has_final_record
                    self._terms.announce_end(self._ledger.head_hash, is_final)
                try:
                    if (term := self._terms.count_votes() or self._find_next_ballot()) is not None:
                        await self._change_term(term, is_linked=False)
                except DiskFullError as error:
                    self._record_full_disk(error)

    def _find_next_ballot(self) -> StoredTerm | None:
        terms = self._terms
        term = terms.create_next_ballot()
        is_split = term is not None and terms.has_split_votes()
        return term if self._timer.poll_ballot(is_split, terms.term.ballot_number) else None

    def _may_announce_end(self) -> bool:
        """An early release counts only after a start, because the banks may still be training."""
        follower = self._role
        if not (isinstance(follower, LogFollower) and self._timer.may_ask_for_votes()):
            return False
        is_start = not self._takeover_record_count
        has_end = follower.has_final_record or (is_start and follower.has_release)
        return has_end and not self._connector.has_diverged

    async def _change_term(self, term: StoredTerm, is_linked: bool) -> None:
        """Call with `_term_lock`, and never cancel it while the process continues."""
        if self._terms.must_deactivate(term, self._ledger.record_count):
            self._terms.deactivate()
            self._apply_terms()
        if term != self._terms.term:
            await self._store_term(term)
        self._terms.enter_term(term, is_linked)
        self._apply_terms()

    async def _store_term(self, term: StoredTerm) -> None:
        store_value = functools.partial(self._term_file.store_value, term)
        await self._ledger.writes.submit(self._term_pool, store_value)

    async def _poll_link(self) -> None:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if (link := self._link) is not None:
                is_lost = self._timer.record_poll(link.poll_silence(), self._ledger.record_count)
                self._compare_reachable_parties(link)
                if is_lost or not self._is_healthy():
                    link.connection.close()
            self._has_new_votes.set()

    def _compare_reachable_parties(self, link: ReplicaLink) -> None:
        names = self._roles.get_client_names()
        if self._helper_finder.has_active_coordinator():
            names |= {self._options.consortium.helper.name}
        if isinstance(self._role, LogFollower):
            link.report_reachable_names(names)
            return
        standby_names = link.reachable_names
        if names < standby_names and not self._may_hand_over(names):
            standby_names = names
        if missing_names := self._handover.record_poll(
            names, standby_names, self._ledger.record_count
        ):
            detail = f"only the standby reaches {', '.join(missing_names)}"
            self._monitor.record_event("recovery", action="hand_over", detail=detail)
            link.connection.close()

    def _may_hand_over(self, names: frozenset[str]) -> bool:
        """The standby can lack records before its admission and during a copy from the other
        server. After the end of the run, the parties disconnect."""
        servers = self._options.consortium.servers
        has_peer = any(server.name in names for server in servers if server != self._server)
        is_copying = has_peer and self._ledger.is_synchronizing
        return not (self._terms.is_alone or is_copying or self._role.get_outcome().run_end)

    def _record_full_disk(self, error: DiskFullError) -> None:
        self._timer.record_disk_fault()
        self._needs_disk_probe = True
        self._monitor.record_event("recovery", action="wait_for_disk_space", detail=str(error))

    def _apply_terms(self) -> None:
        """Start or stop the active coordinator, and publish the role."""
        terms, ledger, options = self._terms, self._ledger, self._options
        if self._is_halted():
            self._changes.notify()
            return
        if terms.is_active and isinstance(self._role, LogFollower):
            set_standby_marker(options.state_directory, False)
            self._role = self._create_coordinator(lambda: self._roles.role, self._end_file)
            detail = f"replica {options.replica_index} is active in term {terms.term.number}"
            self._monitor.record_event("recovery", action="begin_term", detail=detail)
        elif not terms.is_active and not isinstance(self._role, LogFollower):
            ledger.close_session()
            self._sender.discard_confirmable_entry()
            for connection in self._clients:
                connection.close()
            set_standby_marker(options.state_directory, True)
            self._role = self._create_follower()
            if terms.has_resigned:
                detail = "a record is missing or corrupt; start this server's other coordinator"
                self._monitor.record_event("recovery", action="await_replica", detail=detail)
        may_ask = self._link is None and self._timer.may_ask_for_votes()
        may_ask &= not self._handover.is_abstaining()
        role = terms.create_role(self._get_position(), may_ask and self._is_healthy())
        is_taking_over = terms.is_elected and 0 < ledger.record_count <= self._takeover_record_count
        self._roles.set_role(msgspec.structs.replace(role, is_taking_over=is_taking_over))
        if self._link is None and not terms.is_active:
            detail = VOTE_DETAIL if terms.needs_votes else STALE_DETAIL
            detail = UNREACHED_DETAIL if self._connector.is_unreached else detail
            detail = DIVERGENCE_DETAIL if self._connector.has_diverged else detail
            self._monitor.set_state("connecting", [self._server.name], detail)
        elif may_ask and terms.needs_votes and terms.end_hash is None:
            self._monitor.record_cause(self._server.name, VOTE_DETAIL)
        self._changes.notify()

    async def _run_links(self) -> None:
        """Return once the other coordinator has finished the run."""
        while True:
            connection = await self._connector.get_connection()
            if not self._is_healthy():
                connection.close()
                continue
            self._link = link = ReplicaLink(connection)
            self._link_count += 1
            try:
                await self._serve_link(link)
            except (SessionError, InvalidChainError) as error:
                if not connection.is_closed:
                    self._monitor.record_event("recovery", action="reconnect", detail=str(error))
            except DiskFullError as error:
                self._record_full_disk(error)
            finally:
                connection.close()
                self._link = None
            if (finish := link.last_message) is not None:
                self._role.adopt_outcome(finish.outcome)
                if finish.reason is not None:
                    raise HaltError(finish.reason)
                return
            if self._terms.is_linked:
                self._record_lost_link()
            self._has_new_votes.set()

    def _record_lost_link(self) -> None:
        terms = self._terms
        terms.lose_link()
        self._takeover_record_count = self._ledger.record_count + 1  # One may be pending.
        delay_seconds = self._timer.record_lost_link(terms.is_active)
        asyncio.get_running_loop().call_later(delay_seconds, self._has_new_votes.set)
        if terms.needs_votes:
            detail = f"lost replica {1 - self._options.replica_index} in term {terms.term.number}"
            self._monitor.record_event("recovery", action="lose_replica", detail=detail)

    async def _serve_link(self, link: ReplicaLink) -> None:
        async with self._term_lock:
            other = await self._begin_link(link)
        if other is None:
            return
        if isinstance(follower := self._role, LogFollower):
            work = follower.follow_log(link, self._join_term)
        else:
            work = self._sender.serve_standby(link, other.chain)
        is_obsolete = self._changes.wait_until(self._terms.is_term_obsolete)
        answers = link.answer_requests(self._reader)
        await run_first(work, answers, is_obsolete, link.connection.wait_closed())

    async def _begin_link(self, link: ReplicaLink) -> standby.ReplicaState | None:
        """Enter a common term and return the other's state, unless the chains have diverged."""
        own = self._terms.create_state(self._get_position(), self._handover.is_abstaining())
        other, action = await self._connector.compare_replicas(link, own, self._probe_disk)
        if action == "refuse" or (action != "lead" and self._is_halted()):
            return None
        term = create_link_term(own, other, is_leader=action == "lead")
        if action == "lead":
            await self._adopt_follower(link, other)
            await self._change_term(term, is_linked=True)
            return other
        if self._ledger.record_count != own.chain.record_count:
            raise SessionError("This coordinator has confirmed a record since it sent its state.")
        await self._change_term(term, is_linked=True)
        if action == "discard":
            raise ObsoleteChainError("the standby has records that a rewind has discarded")
        set_standby_marker(self._options.state_directory, True)
        self._monitor.set_state("recovering", [self._server.name])
        outcome, plan = self._role.get_outcome(), self._final_plan.stored_plan
        link.connection.send(standby.FollowRequest(self._ledger.head_hash, outcome, plan))
        return other

    async def _adopt_follower(self, link: ReplicaLink, other: standby.ReplicaState) -> None:
        """A failed check, an end or a final plan counts at whichever coordinator has it."""
        request = await link.receive_message(standby.FollowRequest)
        if request.head_hash != other.chain.head_hash:
            raise SessionError("The other coordinator has confirmed a record since its state.")
        self._role.adopt_outcome(request.outcome)
        if isinstance(self._role, LogFollower) and request.head_hash == self._ledger.head_hash:
            await self._role.adopt_plan(request.final_plan)
        await self._end_file.write_in_thread()

    async def _join_term(self, is_synchronized: bool) -> None:
        """The banks elect no standby whose coordinator has yet to copy the other server's chain."""
        if not self._terms.term.is_candidate:
            self._terms.join_term()
            await self._store_term(self._terms.term)
        if is_synchronized:
            self._monitor.set_state("standby")
        else:
            self._monitor.set_state("recovering", [self._server.name], UNSYNCHRONIZED_DETAIL)
