"""Creates non-blocking TCP sockets. This module sets all socket options."""

import asyncio
import contextlib
import errno
import fcntl
import functools
import os
import resource
import socket
import struct
import termios
import time
import weakref
from collections.abc import Iterator
from pathlib import Path

from duotrain.config.consortium import Address, is_loopback_host
from duotrain.net.errors import NetworkError, UnresolvedHost

# Above the bandwidth-delay product of 1 Gbit/s at 80 ms, which is 10 MB.
SOCKET_BUFFER_BYTES = 16 * 2**20
INITIAL_RECEIVE_WINDOW_BYTES = 2**20
CONNECT_TIMEOUT_SECONDS = 1.5
# TCP repeats a lost SYN only after 1 s (RFC 6298), which is half of the time for a recovery.
CONNECT_INTERVAL_SECONDS = 0.15
RESTART_GRACE_SECONDS, _MAX_REFUSAL_SECONDS = 10.0, 1.0
LISTEN_BACKLOG = 4096
MAX_ACK_DELAY_MICROSECONDS = 10_000
MIN_RETRANSMISSION_MICROSECONDS = 45_000  # Above the 40 ms by which older kernels delay an ACK.
MAX_RETRANSMISSION_MILLISECONDS = 1000  # The lowest value that Linux accepts.
_TCP_RTO_MAX_MS, _TCP_RTO_MIN_US, _TCP_DELACK_MAX_US = 44, 45, 46  # In linux/tcp.h since 6.15.
_SO_TIMESTAMPNS, _SO_MAX_PACING_RATE = 35, 47  # In asm-generic/socket.h.
_UNLIMITED_PACING_RATE = 2**32 - 1
_SIOCOUTQNSD = 0x894B  # In linux/sockios.h.
_TIMESPEC = struct.Struct("@ll")
_TIMESTAMP_SPACE_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)


def configure_socket(sock: socket.socket, peer_host: str) -> None:
    """Set the options of a connection to the IP address `peer_host`."""
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for option, direction in ((socket.SO_SNDBUF, "wmem"), (socket.SO_RCVBUF, "rmem")):
        if _exceeds_autotuning_limit(direction):
            sock.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
    if hasattr(socket, "TCP_CONGESTION") and is_loopback_host(peer_host):
        # Loopback has no congestion, and BBR's pacing timers cost CPU (journal/transport.md).
        # Other links keep the system's algorithm.
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    elif hasattr(socket, "TCP_CONGESTION"):
        _shorten_timeouts(sock)


def grow_receive_buffer(sock: socket.socket, peer_host: str) -> None:
    """The default buffer stalls some of a run's first steps (journal/fixed-chain.md).

    Linux grows the buffer to fit SO_RCVLOWAT. Unlike SO_RCVBUF, that leaves autotuning on.
    `sock` must be connected, or Linux 6.1 derives the SYN's window scale from that size.
    """
    if is_loopback_host(peer_host) or not hasattr(socket, "TCP_CONGESTION"):
        return
    with contextlib.suppress(OSError):
        for byte_count in INITIAL_RECEIVE_WINDOW_BYTES, 1:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)


def _shorten_timeouts(sock: socket.socket) -> None:
    """A lost last segment otherwise stalls the step for over 200 ms (journal/scarce-links.md).

    Only BBR gets the shorter timeout. Other algorithms restart slow start after being idle for one
    retransmission timeout, which would then happen in every step.

    The timeout doubles during a partition, so without a maximum it delays the recovery by seconds.
    """
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, MAX_RETRANSMISSION_MILLISECONDS)
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_DELACK_MAX_US, MAX_ACK_DELAY_MICROSECONDS)
    with contextlib.suppress(OSError):
        if _get_congestion_control(sock).startswith(b"bbr"):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, MIN_RETRANSMISSION_MICROSECONDS)


def _get_congestion_control(sock: socket.socket) -> bytes:
    return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0")


def restart_bbr(sock: socket.socket) -> None:
    """Return BBR to its first phase, which sends at the maximum pacing rate. The window stays.

    Later phases slow down to probe the path, for 200 ms in every 10 s. Among hundreds of busy
    connections, one would delay every step (journal/many-slow-banks.md).
    """
    with contextlib.suppress(OSError, AttributeError):
        name = _get_congestion_control(sock)
        if name.startswith(b"bbr") and name in _list_allowed_congestion_controls():
            for item in b"reno", name:
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, item)


@functools.cache
def _list_allowed_congestion_controls() -> list[bytes]:
    """Return those that a process without privileges may select."""
    return Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_bytes().split()


def set_max_pacing_rate(sock: socket.socket, bytes_per_second: int | None) -> None:
    """Have the kernel space the segments of `sock`. None removes the limit."""
    rate = min(bytes_per_second or _UNLIMITED_PACING_RATE, _UNLIMITED_PACING_RATE)
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("I", rate))


def count_unacknowledged_bytes(sock: socket.socket) -> int:
    """Return the bytes that the kernel has taken and that the peer's TCP has not acknowledged."""
    return _read_queue_size(sock, termios.TIOCOUTQ)


def count_unsent_bytes(sock: socket.socket) -> int:
    """Return the bytes that the kernel has taken, and that TCP's window or pacing still holds."""
    return _read_queue_size(sock, _SIOCOUTQNSD)


def _read_queue_size(sock: socket.socket, request: int) -> int:
    byte_count: int = struct.unpack("i", fcntl.ioctl(sock, request, bytes(4)))[0]
    return byte_count


def enable_arrival_times(sock: socket.socket) -> None:
    """Have the kernel stamp each packet for `read_with_timestamp`."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)


def read_with_timestamp(sock: socket.socket, buffer: memoryview) -> tuple[int, bytes]:
    """Like `recv_into`, but also return the argument of `get_arrival_time`."""
    byte_count, items, _, _ = sock.recvmsg_into([buffer], _TIMESTAMP_SPACE_BYTES)
    return byte_count, items[0][2] if items else b""


def get_arrival_time(timestamp: bytes) -> float:
    """Return the `time.monotonic` at which a read's last byte arrived, or now if it is unknown."""
    if len(timestamp) != _TIMESPEC.size:
        return time.monotonic()
    seconds, nanoseconds = _TIMESPEC.unpack(timestamp)
    age_seconds: float = time.time() - seconds - nanoseconds / 1e9
    return time.monotonic() - max(0.0, age_seconds)


class AddressFailures:
    """The order in which the IP addresses of one destination have failed."""

    def __init__(self) -> None:
        self.peer_hosts = weakref.WeakKeyDictionary[socket.socket, str]()
        """The IP address of each socket. After a reset, `getpeername` fails."""
        self._failure_times: dict[str, float] = {}
        self._working_ip_address = ""
        self._grace_deadline: float | None = None

    def get_failure_time(self, ip_address: str) -> float:
        """Return the `time.monotonic` of the latest failure, or 0."""
        return self._failure_times.get(ip_address, 0.0)

    def add_failure(self, ip_address: str) -> None:
        self._failure_times[ip_address] = time.monotonic()

    @contextlib.contextmanager
    def record_failure(self, sock: socket.socket, is_handshake: bool = True) -> Iterator[None]:
        """Count a NetworkError of the block against the peer of `sock`.

        A frozen proxy, or one without a backend, still completes the TCP handshake. A healthy one
        closes connections at once while its node restarts, so the peer of the latest successful
        handshake with the node may do that for RESTART_GRACE_SECONDS.
        """
        ip_address, start_time = self.peer_hosts[sock], time.monotonic()
        try:
            yield
        except NetworkError:
            now = time.monotonic()
            if ip_address == self._working_ip_address and now - start_time < _MAX_REFUSAL_SECONDS:
                self._grace_deadline = self._grace_deadline or now + RESTART_GRACE_SECONDS
                if now < self._grace_deadline:
                    raise
            self._grace_deadline = None
            self.add_failure(ip_address)
            raise
        if is_handshake:
            self._working_ip_address, self._grace_deadline = ip_address, None


async def connect_socket(
    address: Address, description: str = "the node", failures: AddressFailures | None = None
) -> socket.socket:
    """Connect to the first IP address of `address` that answers. `description` is for errors.

    An IP address comes later the more recently it has been added to `failures`.
    """
    problem, failures = "no IP address", failures or AddressFailures()
    results = await _resolve_address(address)
    results.sort(key=lambda result: failures.get_failure_time(result[1][0]))
    for family, socket_address in results:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                sock = await _race_connections(family, socket_address)
                failures.peer_hosts[sock] = socket_address[0]
                return sock
        except TimeoutError:
            problem = f"no answer within {CONNECT_TIMEOUT_SECONDS} s"
        except OSError as error:
            problem = describe_os_error(error)
        failures.add_failure(socket_address[0])
    raise NetworkError(
        f"cannot connect to {address}: {problem}; check that {description} is running and that "
        "firewalls allow the port"
    )


async def bind_socket(address: Address) -> socket.socket:
    """Listen on the first IP address of `address`."""
    _raise_file_limit()
    family, socket_address = (await _resolve_address(address))[0]
    try:
        sock = socket.create_server(socket_address, family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise NetworkError(
            f"cannot listen on {address}: {describe_os_error(error)}; stop the process that uses "
            "the port, or bind an address of this machine"
        ) from error
    sock.setblocking(False)
    return sock


def describe_os_error(error: OSError) -> str:
    """Return the system's text for `error`, without the arguments that wrappers append."""
    return os.strerror(error.errno).lower() if error.errno else str(error)


async def _race_connections(family: int, socket_address: tuple[str, int]) -> socket.socket:
    """Add an attempt every CONNECT_INTERVAL_SECONDS. The first to end gives the result."""
    attempts: set[asyncio.Task[socket.socket]] = set()
    try:
        while True:
            attempts.add(asyncio.create_task(_open_socket(family, socket_address)))
            finished, _ = await asyncio.wait(
                attempts, timeout=CONNECT_INTERVAL_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            if finished:
                attempts.remove(first := finished.pop())
                return first.result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and attempt.exception() is None:
                attempt.result().close()


async def _open_socket(family: int, socket_address: tuple[str, int]) -> socket.socket:
    with contextlib.ExitStack() as cleanup:
        sock = cleanup.enter_context(socket.socket(family, socket.SOCK_STREAM))
        # Lets a node on this machine bind its port even if this socket was assigned it.
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        configure_socket(sock, socket_address[0])
        await asyncio.get_running_loop().sock_connect(sock, socket_address)
        if sock.getsockname() == sock.getpeername():
            # TCP simultaneous open: no listener, and the kernel chose the same port.
            raise OSError(errno.ECONNREFUSED, "")
        grow_receive_buffer(sock, socket_address[0])
        cleanup.pop_all()
        return sock


async def _resolve_address(address: Address) -> list[tuple[int, tuple[str, int]]]:
    loop = asyncio.get_running_loop()
    try:
        results = await loop.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise UnresolvedHost(
            f"cannot resolve the host name of {address}; check its spelling and DNS"
        ) from error
    return [(result[0], result[4]) for result in results]  # type: ignore[misc]


@functools.cache
def _exceeds_autotuning_limit(direction: str) -> bool:
    """Return whether an explicit "wmem" or "rmem" size is larger than Linux would choose.

    Setting a size disables autotuning, and the kernel caps the size at net.core.*mem_max before
    doubling it. With stock limits that would shrink the buffer to 416 KiB.
    """
    try:
        explicit_limit = int(Path(f"/proc/sys/net/core/{direction}_max").read_text())
        autotuning_limit = int(Path(f"/proc/sys/net/ipv4/tcp_{direction}").read_text().split()[2])
    except OSError:
        return False
    return 2 * min(explicit_limit, SOCKET_BUFFER_BYTES) > autotuning_limit


def _raise_file_limit() -> None:
    """Raise the soft limit on open files, whose usual 1,024 is too low for 1,000 silos."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
