"""A server's process in a verification run. It stores nothing, and only reads its training log."""

import asyncio
import contextlib
import functools
import statistics
from pathlib import Path
from typing import Any

from blake3 import blake3

from duotrain.errors import HaltError, StorageError, quote_claim
from duotrain.inspection.formatting import format_names
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol.messages import Finish
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink, open_endpoint, refuse_message
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import Notifier, run_first, run_in_daemon_thread
from duotrain.verification import messages
from duotrain.verification.chain import read_encoded_records, send_chain
from duotrain.verification.result import START_HINT, VERIFY_OPTION
from duotrain.verification.server_attempt import ServerAttempt

STATUS_INTERVAL_SECONDS = 0.5


async def run_verifying_server(
    options: NodeOptions, server_index: int, training_directory: Path, monitor: Monitor
) -> None:
    """Return once every bank has a result. Raise HaltError if the run cannot reach that."""
    records: list[bytes] = []
    try:
        records = await run_in_daemon_thread(lambda: read_encoded_records(training_directory))
    except StorageError as error:  # One server's chain is enough.
        monitor.record_event("warning", reason=str(error))
    async with open_endpoint(options, monitor, None, messages.VerificationMessage) as endpoint:
        await VerifyingServer(options, server_index, records, monitor).run(endpoint)


class VerifyingServer:
    """An attempt starts once both servers have the same session of every bank."""

    def __init__(
        self, options: NodeOptions, server_index: int, records: list[bytes], monitor: Monitor
    ) -> None:
        self._options = options
        self._server_index = server_index
        self._records = records
        self._monitor = monitor
        self._banks = {
            silo.name: ExclusiveLink(f"a replica of {silo.name}")
            for silo in options.consortium.silos
        }
        self._peer_name = options.consortium.servers[1 - server_index].name
        self._peer = ExclusiveLink(self._peer_name)
        self._peer_attempt_id = self._announced_attempt_id = b""
        self._attempt: ServerAttempt | None = None
        self._names_with_result: set[str] = set()
        self._finish: Finish | None = None
        self._uninformed_names = {self._peer_name, *self._banks}
        self._changes = Notifier()

    async def run(self, endpoint: Endpoint) -> None:
        servers = self._options.consortium.servers
        roles = {"silo"} if self._server_index else {"silo", "helper"}
        address = self._options.bind or servers[self._server_index].address
        await endpoint.listen(address, roles, self._serve_connection)
        loops = [self._connect_to_orchestrator(endpoint)] if self._server_index else []
        await run_first(self._wait_for_end(), self._publish_status(), *loops)

    async def _wait_for_end(self) -> None:
        await self._changes.wait_until(lambda: self._finish)
        await self._changes.wait_with_timeout(
            lambda: not self._uninformed_names, self._options.linger_seconds
        )
        if self._finish is not None and self._finish.reason is not None:
            raise HaltError(self._finish.reason)

    async def _publish_status(self) -> None:
        """Name the absent parties, or else those that one sum has awaited for a whole interval."""
        previous: tuple[int, list[str]] = -1, []
        while True:
            links = {self._peer_name: self._peer, **self._banks}
            names = [name for name, link in links.items() if not link.is_connected]
            if self._attempt is None:
                self._monitor.set_state("connecting", names, START_HINT)
            else:
                current = self._monitor.committed_step, self._attempt.list_missing_names()
                names, previous = current[1] if current == previous else [], current
                self._monitor.set_state("waiting" if names else "training", names)
            await asyncio.sleep(STATUS_INTERVAL_SECONDS)

    async def _connect_to_orchestrator(self, endpoint: Endpoint) -> None:
        server = self._options.consortium.orchestrator
        while True:
            connection = await endpoint.connect(server.address, server.name, messages.ServerHello())
            await self._serve_party(self._peer, connection)

    async def _serve_connection(self, connection: Connection) -> None:
        match connection.hello, connection.peer_role:
            case messages.ChainRequest(head_index), "silo":
                await send_chain(connection, self._records, head_index)
                await connection.wait_closed()
            case messages.SessionHello(), "silo":
                await self._serve_party(self._banks[connection.peer_name], connection)
            case messages.ServerHello(), "helper":
                await self._serve_party(self._peer, connection)
            case _:
                connection.refuse(f"this server runs with {VERIFY_OPTION}; pass it to every node")

    async def _serve_party(self, link: ExclusiveLink, connection: Connection) -> None:
        if not await link.claim(connection):
            return
        if link is self._peer:
            self._peer_attempt_id = self._announced_attempt_id = b""
        elif connection.hello.has_result:
            self._names_with_result.add(connection.peer_name)
        else:
            self._names_with_result.discard(connection.peer_name)
        self._update_attempt()
        link.set_handler(connection, functools.partial(self._handle_message, connection))
        try:
            await connection.wait_closed()
        finally:
            self._update_attempt()

    def _handle_message(self, connection: Connection, message: Any, payload: Words) -> None:
        attempt, name = self._attempt, connection.peer_name
        match message, connection.peer_role == "silo":
            case messages.TermHalf(), True:
                if attempt is not None and attempt.banks[name] is connection:
                    self._monitor.record_commit(message.completed_step)
                    attempt.add_term(connection, message, payload)
            case messages.PadSum(), False:
                if attempt is not None:
                    attempt.add_pads(message, payload)
            case messages.SessionsReady(attempt_id), False:
                self._peer_attempt_id = attempt_id
                self._update_attempt()
            case messages.ResultStored(has_detected_deviation=False), True:
                self._names_with_result.add(name)
                self._update_attempt()
            case messages.ResultStored(), True:
                self._end_run(f"{name} received a wrong sum or seed; see its result")
            case Finish(), False:
                self._uninformed_names.discard(name)
                self._end_run(message.reason and quote_claim(name, message.reason))
            case _:
                refuse_message(connection, message)

    def _update_attempt(self) -> None:
        """End an attempt that has lost a connection, and start one if both servers are ready."""
        if self._finish is not None or len(self._names_with_result) == len(self._banks):
            self._end_run(None)
            return
        if (attempt := self._attempt) is not None:
            if not any(item.is_closed for item in (attempt.peer, *attempt.banks.values())):
                return
            self._attempt = None
            self._monitor.record_dropped_attempt(attempt.id, "step", self._monitor.committed_step)
            for connection in attempt.banks.values():
                connection.close()
        peer = self._peer.connection
        if peer is None or not all(x.is_connected for x in (self._peer, *self._banks.values())):
            return
        banks = {name: link.connection for name, link in self._banks.items() if link.connection}
        if len({connection.hello.head_hash for connection in banks.values()}) > 1:
            self._end_run(_describe_different_heads(banks))
            return
        attempt_id = blake3(b"".join(item.hello.nonce for item in banks.values())).digest()
        if attempt_id != self._announced_attempt_id:
            self._announced_attempt_id = attempt_id
            peer.send(messages.SessionsReady(attempt_id))
        if attempt_id == self._peer_attempt_id:
            try:
                self._attempt = ServerAttempt(
                    attempt_id, banks, peer, self._find_unsealing_seeds(banks)
                )
            except HaltError as error:
                self._end_run(str(error))

    def _find_unsealing_seeds(self, banks: dict[str, Connection]) -> list[Seed | None]:
        """One bank alone must not obtain the seed of another run's state."""
        seals, *others = {connection.hello.seals for connection in banks.values()}
        if others:
            raise HaltError("the banks have different warm-start files; give each the run's file")
        arguments = self._options.identity.storage_key, self._server_index, banks
        initial_seed = final_seed = None
        if self._options.job.training.is_continuation:
            initial_seed = seals.initial.find_unsealing_seed(*arguments)
        with contextlib.suppress(HaltError):  # Only a bank with a continuation file needs it.
            final_seed = seals.final.find_unsealing_seed(*arguments)
        return [initial_seed, final_seed]

    def _end_run(self, reason: str | None) -> None:
        """Tell every connected party. The first call's reason counts."""
        self._finish = self._finish or Finish(reason)
        self._attempt = None
        for name, link in {self._peer_name: self._peer, **self._banks}.items():
            if link.is_connected:
                link.send(self._finish)
                self._uninformed_names.discard(name)
        self._changes.notify()


def _describe_different_heads(banks: dict[str, Connection]) -> str:
    hashes = {name: connection.hello.head_hash for name, connection in banks.items()}
    common_hash = statistics.mode(hashes.values())
    names = [name for name, head_hash in hashes.items() if head_hash != common_hash]
    return (
        f"the newest record of {format_names(names)} is not that of the other banks; start the "
        f"run's nodes without {VERIFY_OPTION} until every bank has the model, then verify it"
    )
