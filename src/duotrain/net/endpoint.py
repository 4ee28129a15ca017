"""A party's access to the network: it listens, connects and authenticates peers.

Every connection starts with the same sequence:

1. The TLS handshake, in which each side accepts only certificates of the consortium file.
2. The client checks that the certificate is the expected server's, and sends a greeting.
3. The listener checks the client's role, job hash and consortium summary, and answers with a
   greeting or a refusal.
4. The client checks the same values and that it has reached the process that its consortium file
   lists at the address. It then sends the first application message, its hello.
"""

import asyncio
import contextlib
import functools
import random
import socket
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from typing import Any, TypeAlias

import msgspec

from duotrain.config.consortium import (
    Address,
    Consortium,
    is_loopback_host,
)
from duotrain.net.connection import Connection
from duotrain.net.control import (
    CONTROL_DECODER,
    Greeting,
    check_consortium_summary,
    receive_control,
    summarize_consortium,
)
from duotrain.net.errors import (
    ConnectionClosed,
    NetworkError,
    PeerRefused,
    ProtocolError,
    ProxyError,
    ProxyRefused,
    UnresolvedHost,
)
from duotrain.net.heartbeats import HeartbeatMonitor
from duotrain.net.identities.identity import Identity
from duotrain.net.identities.pinned_certificates import PinnedCertificates
from duotrain.net.listener import Listener
from duotrain.net.probe import PROBE_TIMEOUT_SECONDS, LinkMeasurement, answer_probes, measure_link
from duotrain.net.proxies.routing import Router
from duotrain.net.sockets import bind_socket, configure_socket, grow_receive_buffer
from duotrain.net.tls import TlsContext
from duotrain.net.uplink.access_link import AccessLink
from duotrain.net.uplink.link_meter import LinkMeter
from duotrain.net.uplink.link_scheduler import LinkScheduler
from duotrain.system.concurrency import discard_futures

HANDSHAKE_TIMEOUT_SECONDS = 15.0
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 0.25
"""Applies after a refusal, and to the silos of a large consortium."""
SHORT_BACKOFF_SECONDS = 0.05
"""The limit otherwise. Each backoff after a server's restart adds to the recovery time."""
BACKOFF_SECONDS_PER_SILO = 0.001
LONG_OUTAGE_SECONDS = 10.0
OUTAGE_BACKOFF_SECONDS = 0.5
"""A silo's limit once its backoffs add up to LONG_OUTAGE_SECONDS."""
PROXY_REFUSAL_BACKOFF_SECONDS = 10.0
"""Only an operator's change ends a proxy's refusal, and the proxy logs each request."""
CLOSE_TIMEOUT_SECONDS = 2.0
_MAX_REMEMBERED_REFUSALS = 4096

ConnectionCallback: TypeAlias = Callable[[Connection], Awaitable[object]]


class Endpoint:
    """Creates connections whose messages are of `message_type`, a union of tagged structs.

    `on_refusal` gets one line for each distinct refusal, by either side. All methods must run in
    one event loop. `worker_index` is None unless the process is a worker.
    """

    def __init__(
        self,
        identity: Identity,
        consortium: Consortium,
        job_hash: bytes,
        message_type: Any,
        on_refusal: Callable[[str], None],
        module_fingerprint: str = "",
        worker_index: int | None = None,
    ) -> None:
        self.heartbeats = HeartbeatMonitor()
        self.other_table_names: set[str] = set()
        """The clients whose newest connection had another `[run]` table."""
        self.extra_queued_bytes = 0
        """Raises each new connection's limit on unread output, for a job with large records."""
        self.has_run_begun: Callable[[], bool] = lambda: False
        """A coordinator replaces it, to answer `query_run_start`."""
        self._consortium = consortium
        self.certificates = PinnedCertificates(identity, consortium)
        is_silo = consortium.get_party(identity.name)[1] == "silo"
        self.router = Router(consortium, is_silo)
        self.link = AccessLink()
        self._scheduler = LinkScheduler(self.link)
        self._has_links = not _is_on_one_host(consortium)
        self._meter = LinkMeter(self.link) if is_silo and self._has_links else None
        self._name = identity.name
        scaled_seconds = is_silo * len(consortium.silos) * BACKOFF_SECONDS_PER_SILO
        self._max_backoff_seconds = min(
            max(SHORT_BACKOFF_SECONDS, scaled_seconds), MAX_BACKOFF_SECONDS
        )
        self._is_silo = is_silo
        self._job_hash = job_hash
        self._module_fingerprint = module_fingerprint
        self._consortium_summary = summarize_consortium(consortium)
        self._worker_index = worker_index
        self._process_nonce = random.SystemRandom().getrandbits(63)
        self._restart_checks: dict[Connection, asyncio.Task[None]] = {}
        self._message_decoder = msgspec.msgpack.Decoder(message_type)
        self._on_refusal = on_refusal
        self._reported_refusals: set[str] = set()
        self._peer_certificates = weakref.WeakKeyDictionary[Connection, bytes]()
        self._last_connections: dict[Address, Connection] = {}
        self._listeners: list[Listener] = []

    def replace_certificates(self, certificates: PinnedCertificates) -> None:
        """Use `certificates` from now on, and end the connections of peers that it does not pin."""
        self.certificates = certificates
        for connection, der in list(self._peer_certificates.items()):
            party = connection.peer_name, connection.peer_role
            if not connection.is_closed and certificates.parties_by_certificate.get(der) != party:
                connection.refuse("the certificate was removed from the consortium file")

    async def listen(
        self,
        bind_address: Address,
        allowed_roles: Collection[str],
        on_connection: ConnectionCallback,
    ) -> Listener:
        """Run `on_connection` in a new task for each authenticated peer with an allowed role.

        The connection stays open if `on_connection` returns, and is closed if it raises. Probes
        are answered for every party of the consortium, whatever its role.
        """
        serve = functools.partial(self._serve_client, allowed_roles, on_connection)
        listener = Listener(await bind_socket(bind_address), serve, self._report_refusal)
        self._listeners.append(listener)
        return listener

    async def connect(
        self, address: Address, expected_name: str, hello: msgspec.Struct
    ) -> Connection:
        """Connect to the server `expected_name` and send `hello`. Retry until it succeeds.

        `address` is from the initial consortium file. Each attempt takes its current path.
        """
        previous = self._last_connections.get(address)
        if previous is not None and isinstance(previous.close_error, PeerRefused):
            # A caller that reconnects after each refusal of its hello must not spin.
            await _sleep_with_jitter(MAX_BACKOFF_SECONDS)
        backoff_seconds, outage_seconds = MIN_BACKOFF_SECONDS, 0.0
        while True:
            try:
                connection = await self._open_connection(address, expected_name, is_probe=False)
            except NetworkError as error:
                if isinstance(error, ProxyError | UnresolvedHost):
                    self._report_refusal(str(error))
                if isinstance(error, ProxyRefused):
                    backoff_seconds = PROXY_REFUSAL_BACKOFF_SECONDS
                await _sleep_with_jitter(backoff_seconds)
                outage_seconds += backoff_seconds
                has_proxy = self.router.find_path(address).http_proxy is not None
                is_costly = has_proxy or isinstance(error, PeerRefused)
                limit_seconds = MAX_BACKOFF_SECONDS if is_costly else self._max_backoff_seconds
                if self._is_silo and outage_seconds >= LONG_OUTAGE_SECONDS:
                    limit_seconds = OUTAGE_BACKOFF_SECONDS
                backoff_seconds = min(2 * backoff_seconds, limit_seconds)
            else:
                self._finish_handshake(connection)
                connection.send(hello)
                self._last_connections[address] = connection
                self.heartbeats.set_overdue_handler(
                    connection.stream,
                    functools.partial(self._start_restart_check, connection, address),
                )
                return connection

    def _start_restart_check(self, connection: Connection, address: Address) -> None:
        if connection not in self._restart_checks:
            task = asyncio.create_task(self._abort_if_restarted(connection, address))
            self._restart_checks[connection] = task
            task.add_done_callback(lambda _: self._restart_checks.pop(connection))

    async def _abort_if_restarted(self, connection: Connection, address: Address) -> None:
        """A firewall may drop the reset of a half-open connection. A paused listener keeps it."""
        while self.heartbeats.is_overdue(connection.stream):
            try:
                probe = await self._open_connection(address, connection.peer_name, is_probe=True)
            except NetworkError:
                await _sleep_with_jitter(MAX_BACKOFF_SECONDS)
                continue
            probe.close()
            has_restarted = probe.listener_nonce != connection.listener_nonce
            if has_restarted and self.heartbeats.is_overdue(connection.stream):
                connection.stream.abort("its process has restarted")
            self._reset_delayed_connections(probe)
            return

    def _reset_delayed_connections(self, probe: Connection) -> None:
        """`probe` shows that a partition has ended, so a new connection is faster than TCP."""
        for stream in self.heartbeats.streams.copy():
            is_same_peer = stream.peer_label == probe.stream.peer_label
            if is_same_peer and stream.sender.prepare_reset_if_delayed():
                stream.abort("TCP's backoff outlasted a partition")

    async def probe(
        self, address: Address, expected_name: str, host_link: LinkMeasurement | None = None
    ) -> LinkMeasurement:
        """Measure the link to a listener. Make one attempt, and raise NetworkError if it fails."""
        connection = await self._open_connection(address, expected_name, is_probe=True)
        async with _close_on_failure(connection, "probe", PROBE_TIMEOUT_SECONDS):
            measurement = await measure_link(connection, host_link)
        connection.close()
        return measurement

    async def query_run_start(self, address: Address, expected_name: str) -> bool:
        """Return whether a coordinator's run has begun. Raise NetworkError if one attempt fails."""
        connection = await self._open_connection(address, expected_name, is_probe=True)
        connection.close()
        return connection.has_run_begun

    async def close(self) -> None:
        """Close all listeners and connections, and give sent messages a bounded time to arrive."""
        discard_futures(self._restart_checks.values())
        for listener in self._listeners:
            listener.close()
        streams = list(self.heartbeats.streams)
        try:
            for stream in streams:
                stream.close(ConnectionClosed("this node is stopping"))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
                    for stream in streams:
                        await stream.wait_released()
        finally:
            for stream in streams:
                stream.abort("this node is stopping")
            self.heartbeats.send_thread.stop()
            self._scheduler.stop_thread()

    async def _open_connection(
        self, address: Address, expected_name: str, is_probe: bool
    ) -> Connection:
        path = self.router.find_path(address)
        sock = await path.open_socket()
        context, label = self.certificates.client_context, f"{expected_name!r} at {path}"
        connection = self._create_connection(sock, context, label, path.tls_name)
        try:
            with path.record_failure(sock):
                await self._complete_handshake(connection, address, expected_name, is_probe)
        except ConnectionClosed as error:
            if path.tls_name and not connection.bytes_received:
                raise NetworkError(
                    f"the routing proxy at {path.destination} did not forward the connection to "
                    f"{path.address}; check that the node is running, and that the proxy has the "
                    "output of `duotrain proxy-config` for this consortium file"
                ) from error
            is_tls_failure = isinstance(error, PeerRefused) and not connection.stream.is_established
            if is_tls_failure and path.http_proxy is not None:
                raise ProxyRefused(
                    f"{error}. If the proxy inspects TLS, exempt {path.destination} instead"
                ) from error
            raise
        return connection

    async def _complete_handshake(
        self, connection: Connection, address: Address, expected_name: str, is_probe: bool
    ) -> None:
        async with _close_on_failure(connection, "handshake", HANDSHAKE_TIMEOUT_SECONDS):
            await self._identify_peer(connection)
            if connection.peer_name != expected_name:
                raise ProtocolError(
                    f"wrong server: {self.router.find_path(address)} has the certificate of "
                    f"{connection.peer_name!r}, not of {expected_name!r}; check the addresses in "
                    "the consortium file"
                )
            connection.send(self._create_greeting(is_probe))
            greeting, _ = await receive_control(connection, Greeting)
            self._check_shared_inputs(greeting)
            self._check_process(address, expected_name, greeting.worker_index)
            connection.listener_nonce = greeting.process_nonce
            connection.has_run_begun = greeting.has_run_begun
            self.heartbeats.extend_timeout(connection.stream, greeting.starvation_seconds)

    async def _serve_client(
        self,
        allowed_roles: Collection[str],
        on_connection: ConnectionCallback,
        sock: socket.socket,
        peer_host: str,
    ) -> None:
        configure_socket(sock, peer_host)
        grow_receive_buffer(sock, peer_host)
        context = self.certificates.get_server_context()
        # The label has no port, so that the retries of one peer give one distinct refusal.
        connection = self._create_connection(sock, context, f"a client at {peer_host}")
        with contextlib.suppress(ConnectionClosed):
            async with _close_on_failure(connection, "handshake", HANDSHAKE_TIMEOUT_SECONDS):
                await self._identify_peer(connection)
                connection.stream.peer_label = f"{connection.peer_name!r} at {peer_host}"
                is_probe = await self._answer_greeting(connection, allowed_roles)
            if is_probe:
                self._reset_delayed_connections(connection)
                async with _close_on_failure(connection, "probe", PROBE_TIMEOUT_SECONDS):
                    await answer_probes(connection)
                return
            try:
                await on_connection(connection)
            except BaseException:
                connection.close()
                raise

    async def _answer_greeting(
        self, connection: Connection, allowed_roles: Collection[str]
    ) -> bool:
        """Return whether the client is a probe. If it is not, also receive its hello."""
        greeting, _ = await receive_control(connection, Greeting)
        if not greeting.is_probe and connection.peer_role not in allowed_roles:
            raise ProtocolError(
                f"wrong role: {connection.peer_name!r} has the role {connection.peer_role}, and "
                f"this address accepts only {' or '.join(sorted(allowed_roles))}; "
                "check the identity and the address"
            )
        if not greeting.is_probe:
            self.other_table_names.discard(connection.peer_name)
            if greeting.consortium.run != self._consortium.run:
                self.other_table_names.add(connection.peer_name)
        self._check_shared_inputs(greeting)
        self.heartbeats.extend_timeout(connection.stream, greeting.starvation_seconds)
        connection.send(self._create_greeting(is_probe=False))
        if not greeting.is_probe:
            self._finish_handshake(connection)
            connection.hello, _ = await connection.receive()
        return greeting.is_probe

    def _finish_handshake(self, connection: Connection) -> None:
        connection.message_decoder = self._message_decoder
        if self._has_links and connection.peer_name != self._name:
            connection.attach_meter(self._meter)

    async def _identify_peer(self, connection: Connection) -> None:
        await connection.stream.wait_established()
        der = connection.stream.session.get_peer_certificate()
        party = self.certificates.parties_by_certificate.get(der)
        if party is None:
            # A reload has removed it during the handshake.
            raise ProtocolError("the certificate is unknown; the consortium file must list it")
        connection.peer_name, connection.peer_role = party
        self._peer_certificates[connection] = der

    def _create_greeting(self, is_probe: bool) -> Greeting:
        fingerprint, summary = self._module_fingerprint, self._consortium_summary
        return Greeting(
            self._job_hash,
            is_probe,
            fingerprint,
            summary,
            self._worker_index,
            self._process_nonce,
            round(self.heartbeats.send_thread.longest_starvation_seconds),
            self.has_run_begun(),
        )

    def _check_shared_inputs(self, greeting: Greeting) -> None:
        self._check_job_hash(greeting)
        check_consortium_summary(self._consortium_summary, greeting.consortium)

    def _check_process(self, address: Address, server_name: str, worker_index: int | None) -> None:
        expected_index = None
        for server in self._consortium.servers:
            if address in server.workers:
                expected_index = server.workers.index(address)
        if worker_index != expected_index:
            actual, expected = (
                "the coordinator" if index is None else f"worker {index}"
                for index in (worker_index, expected_index)
            )
            raise ProtocolError(
                f"wrong process: {self.router.find_path(address)} leads to {actual} of "
                f"{server_name!r}, not to {expected}; check the addresses in the consortium file, "
                "--bind and any proxy"
            )

    def _check_job_hash(self, greeting: Greeting) -> None:
        if greeting.job_hash != self._job_hash:
            hashes = sorted(job_hash.hex()[:16] for job_hash in (self._job_hash, greeting.job_hash))
            raise ProtocolError(
                f"the job hashes differ ({' and '.join(hashes)}); "
                "use the same job file on both sides"
            )
        if greeting.module_fingerprint != self._module_fingerprint:
            raise ProtocolError(
                "the modules from the job's torch factories compute different values; "
                "install the same factory code and PyTorch version on both sides"
            )

    def _create_connection(
        self, sock: socket.socket, context: TlsContext, label: str, tls_name: str | None = None
    ) -> Connection:
        thread = self.heartbeats.send_thread
        connection = Connection(
            sock,
            context,
            thread,
            self._scheduler,
            CONTROL_DECODER,
            label,
            self._report_refusal,
            tls_name,
        )
        connection.stream.max_queued_bytes += self.extra_queued_bytes
        self.heartbeats.add_stream(connection.stream)
        return connection

    def _report_refusal(self, reason: str) -> None:
        if reason not in self._reported_refusals:
            if len(self._reported_refusals) >= _MAX_REMEMBERED_REFUSALS:
                self._reported_refusals.clear()
            self._reported_refusals.add(reason)
            self._on_refusal(reason)


def _is_on_one_host(consortium: Consortium) -> bool:
    hosts = {worker.host for server in consortium.servers for worker in server.workers}
    return len(hosts) == 1 and is_loopback_host(*hosts)


@contextlib.asynccontextmanager
async def _close_on_failure(
    connection: Connection, name: str, timeout_seconds: float
) -> AsyncIterator[None]:
    """Close `connection` if the block fails, and turn a ProtocolError into a refusal."""
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except TimeoutError:
        connection.stream.abort(f"the {name} did not finish within {timeout_seconds:g} s")
    except ProtocolError as error:
        connection.refuse(str(error))
    except BaseException:
        connection.close()
        raise
    else:
        return
    raise connection.close_error or ConnectionClosed(f"the {name} failed")


async def _sleep_with_jitter(max_seconds: float) -> None:
    await asyncio.sleep(random.uniform(max_seconds / 2, max_seconds))
