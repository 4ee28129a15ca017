"""Holds each silo's connection until a session with the other server can serve it."""

import asyncio

from duotrain.commit.errors import SessionError
from duotrain.commit.record import is_in_roster
from duotrain.coordinator.node import CoordinatorNode
from duotrain.coordinator.pending_nodes import NodeKey
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.errors import (
    ConfigError,
    DataError,
    HaltError,
)
from duotrain.monitoring.wait_report import (
    RECONNECTION_GRACE_SECONDS,
)
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.failures import RunHalted
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import run_first

HALT_TIMEOUT_SECONDS = 5.0
"""Covers a reconnection's backoff and handshake at any round trip below about a second."""
CLEARED_REPLICA_TIMEOUT_SECONDS = 10.0
"""A replica that missed its bank's failed check waits this long for one that has cleared it."""


def get_halt_timeout(options: NodeOptions) -> float:
    """Return how many seconds a halted coordinator waits for a node that is not connected."""
    return min(options.linger_seconds, HALT_TIMEOUT_SECONDS)


class SiloAdmission:
    def __init__(self, node: CoordinatorNode) -> None:
        self.connections: set[Connection] = set()
        self.registry: SiloRegistry | None = None
        """That of the current session, once its chains are synchronized."""
        self.fatal_error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Fails if a silo's hello shows that the run cannot continue."""
        self._node = node
        self._halt_messages: list[messages.BaseMessage] = []
        self._informed_replicas: set[NodeKey] = set()
        self._failure_reports: dict[tuple[str, bytes, bytes], Connection] = {}
        self._cleared_names: set[str] = set()

    async def serve_silo(self, connection: Connection) -> None:
        node = self._node
        if self._halt_messages:
            await self._repeat_halt(connection)
            return
        self.connections.add(connection)
        node.shutdown.add_replica(connection)
        if connection.hello.failed_check:
            key = connection.peer_name, connection.hello.table_digest, connection.hello.setup_hash
            self._failure_reports[key] = connection
            if node.ledger.record_count or self.registry is not None:
                self.handle_failure_reports()
        try:
            await run_first(self._wait_for_session(connection), connection.wait_closed())
            if failure := self._find_cleared_failure(connection):
                await self._require_clearing(connection, failure)
            if node.shutdown.has_model(connection):
                node.shutdown.finish_replica(connection)
            elif self.registry is not None and not connection.is_closed:
                await self._admit_silo(self.registry, connection)
        except SessionError:
            connection.close()
        except (HaltError, DataError, ConfigError) as error:
            if not self.fatal_error.done():
                self.fatal_error.set_exception(RunHalted(str(error)))
            await asyncio.shield(connection.wait_closed())  # Stay listed for the broadcast.
        finally:
            self.connections.discard(connection)

    def announce_halt(self, halt_messages: list[messages.BaseMessage]) -> None:
        """Send them to each connected silo, and from now on to each that connects."""
        self._halt_messages = halt_messages
        for connection in self.connections:
            if not connection.is_closed:
                self._informed_replicas.add((connection.peer_name, connection.hello.replica_index))
            for message in halt_messages:
                connection.send(message)

    async def wait_for_late_silos(self) -> None:
        """After `announce_halt`. A replica that misses it would wait for the servers forever."""
        keys = self._node.shutdown.get_expected_replicas()
        await self._node.changes.wait_with_timeout(
            lambda: keys <= self._informed_replicas, get_halt_timeout(self._node.options)
        )

    async def _repeat_halt(self, connection: Connection) -> None:
        for message in self._halt_messages:
            connection.send(message)
        await connection.wait_closed()
        self._informed_replicas.add((connection.peer_name, connection.hello.replica_index))
        self._node.changes.notify()

    def handle_failure_reports(self) -> None:
        """An empty chain must be synchronized first. A replica with other data is another run's."""
        node = self._node
        setup = node.ledger.get_latest("setup") if self._failure_reports else None
        for (name, table_digest, setup_hash), connection in self._failure_reports.items():
            if node.ledger.is_other_run(setup_hash):
                continue
            if not setup or is_in_roster(setup, name, table_digest):
                node.range_checks.handle_result(connection, connection.hello.failed_check)
        self._failure_reports.clear()

    def _find_cleared_failure(self, silo: Connection) -> messages.FailedCheck | None:
        """Return the failure that the silo's bank reported, until its record has committed."""
        ledger, hello = self._node.ledger, silo.hello
        failure = self._node.range_checks.file.find_cleared_failure(silo.peer_name)
        if not failure or hello.failed_check or silo.is_closed or self.registry is None:
            return None
        setup, record = ledger.get_latest("setup"), ledger.get_latest("step", "validation")
        if not setup or (record and record.index >= failure.index):
            return None
        return failure if is_in_roster(setup, silo.peer_name, hello.table_digest) else None

    async def _require_clearing(self, silo: Connection, failure: messages.FailedCheck) -> None:
        """The failure applies again unless some replica of the silo's bank has cleared it.

        A session in which the run has ended opens no attempt, so any replica may fetch the model.
        """
        changes, name = self._node.changes, silo.peer_name

        def is_admissible() -> bool:
            return name in self._cleared_names or self._node.shutdown.has_ended

        attempts, hello = self._node.range_checks.file.list_required_attempts(name), silo.hello
        has_attempt = not attempts or not set(attempts).isdisjoint(hello.cleared_attempts)
        if hello.cleared_check_index >= failure.index and has_attempt:
            self._cleared_names.add(name)
            changes.notify()
        await changes.wait_with_timeout(is_admissible, CLEARED_REPLICA_TIMEOUT_SECONDS)
        if not is_admissible() and not silo.is_closed:
            silo.send(messages.UnclearedCheck(failure.index, failure.failed_attempt))
            self._node.range_checks.handle_result(silo, failure)

    def disconnect_silos(self) -> None:
        if self.registry is not None:
            self.registry = None
            for silo_connection in self.connections:
                silo_connection.close()

    async def _admit_silo(self, silos: SiloRegistry, connection: Connection) -> None:
        if connection.hello.setup_version == silos.setup_version:
            await silos.serve_silo(connection)
        else:
            ledger = self._node.ledger
            if not ledger.record_count:  # Both servers may have lost an older version's run.
                await ledger.check_silo_head(connection.hello.head, connection.peer_name)
            connection.send(messages.SetupVersion(silos.setup_version))
            await connection.wait_closed()

    async def _wait_for_session(self, silo: Connection) -> None:
        """Meanwhile, tell the silo that this server waits for the other."""
        node = self._node

        def can_answer() -> bool:
            return self.registry is not None or node.shutdown.has_model(silo)

        if not await node.changes.wait_with_timeout(can_answer, RECONNECTION_GRACE_SECONDS):
            silo.send(messages.Waiting([node.other_server.name]))
            await node.changes.wait_until(can_answer)
            silo.send(messages.Waiting([]))
