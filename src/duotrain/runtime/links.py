"""What all nodes share in handling connections."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import Any

from duotrain.config.job_file import get_job_hash
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection, MessageHandler
from duotrain.net.endpoint import Endpoint
from duotrain.net.liveness import REPLACEMENT_TIMEOUT_SECONDS, SERVER_PING_LIMITS
from duotrain.net.uplink.access_link import BYTES_PER_MBIT
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
from duotrain.protocol.data_messages import Message
from duotrain.protocol.messages import Ping, Pong
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.runtime.certificate_reload import watch_certificates
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.ping_detector import PingDetector
from duotrain.system.internal_errors import exit_infinite_loop, install_error_handlers

QUEUED_TABLE_COPY_COUNT = 5
"""A checkpoint has up to four copies of the sparse tables, and an export after it has one."""


@contextlib.asynccontextmanager
async def open_endpoint(
    options: NodeOptions,
    monitor: Monitor | None,
    worker_index: int | None = None,
    message_type: Any = Message,
) -> AsyncIterator[Endpoint]:
    """Every node process, a silo's children included, calls this before it receives a share."""

    def report_refusal(reason: str) -> None:
        if monitor is not None:
            monitor.record_event("refusal", reason=reason)

    def report_reload(problem: str | None) -> None:
        if monitor is not None and problem is not None:
            monitor.record_event("warning", reason=problem)
        elif monitor is not None:
            monitor.record_event("certificate_reload")

    install_error_handlers(asyncio.get_running_loop())
    job_hash = get_job_hash(options.job)
    fingerprint = compute_module_fingerprint(options.job)
    endpoint = options.endpoint_type(
        options.identity,
        options.consortium,
        job_hash,
        message_type,
        report_refusal,
        fingerprint,
        worker_index,
    )
    endpoint.heartbeats.on_infinite_loop = exit_infinite_loop
    sparse_bytes = WORD_BYTES * options.job.data.sparse_parameter_count
    endpoint.extra_queued_bytes = QUEUED_TABLE_COPY_COUNT * sparse_bytes
    endpoint.link.limit_upload_rate(options.max_upload_mbit * BYTES_PER_MBIT)
    try:
        with watch_certificates(options, endpoint, report_reload):
            yield endpoint
    finally:
        await endpoint.close()


def refuse_message(connection: Connection, message: object) -> None:
    connection.refuse(f"a {type(message).__name__} message is not valid on this connection")


class ExclusiveLink:
    """The one connection to a party that must not run twice.

    A restarted party replaces its old connection, which may be half-open. A second copy that was
    started by mistake is refused for as long as the first answers, so the two do not take turns.
    """

    def __init__(self, description: str) -> None:
        self.connection: Connection | None = None
        self.get_progress_count: Callable[[], int] = lambda: 0
        self.peer_progress_count = 0
        self._description = description
        self._has_answered = asyncio.Event()
        self._lock = asyncio.Lock()
        self._detector: PingDetector | None = None

    @property
    def is_connected(self) -> bool:
        return self.connection is not None and not self.connection.is_closed

    @property
    def is_silent(self) -> bool:
        """Whether the party is connected but has left a Ping unanswered, as a paused one does."""
        return self._detector is not None and self._detector.is_unresponsive

    @property
    def unanswered_seconds(self) -> float:
        return 0.0 if self._detector is None else self._detector.unanswered_seconds

    def check_silence(self) -> None:
        """Call this every SERVER_POLL_SECONDS to keep `is_silent` current."""
        if self.connection is None or self.connection.is_closed:
            self._detector = None
            return
        if self._detector is None or self._detector.connection is not self.connection:
            self._detector = PingDetector(self.connection, SERVER_PING_LIMITS)
        self._detector.poll_peer()

    async def claim(self, connection: Connection) -> bool:
        """Adopt connection and return True, or refuse it."""
        async with self._lock:
            if await self._is_answering():
                connection.refuse(f"{self._description} is already connected; stop the second copy")
                return False
            if self.connection is not None:
                self.connection.close()
            self.connection = connection
            return True

    def set_handler(self, connection: Connection, handler: MessageHandler) -> None:
        """Pass every message to handler, except Ping and Pong."""

        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is Ping:
                connection.send(Pong(progress_count=self.get_progress_count()))
            elif type(message) is Pong:
                self.peer_progress_count = message.progress_count
                self._has_answered.set()
            else:
                handler(message, payload)

        connection.set_handler(handle_message)

    def send(self, message: Any, *arrays: Words) -> None:
        """Send if connected. The loss of a connection fails its attempts in any case."""
        if self.connection is not None:
            self.connection.send(message, *arrays)

    async def _is_answering(self) -> bool:
        if self.connection is None or self.connection.is_closed:
            return False
        self._has_answered.clear()
        self.connection.send(Ping())
        timeout_seconds = REPLACEMENT_TIMEOUT_SECONDS
        if self._detector is not None and self._detector.connection is self.connection:
            timeout_seconds -= self._detector.unanswered_seconds
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while asyncio.get_running_loop().time() < deadline and not self.connection.is_closed:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.02):  # wait_for can swallow a cancellation.
                    return await self._has_answered.wait()
        return False
