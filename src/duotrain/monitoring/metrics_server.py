"""The HTTP endpoint of a node: Prometheus metrics at /metrics and a health check at /health."""

from __future__ import annotations

import contextlib
import math
import socket
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TYPE_CHECKING, Any, Protocol, get_args

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.exposition import generate_latest
from prometheus_client.registry import Collector

from duotrain.errors import ConfigError
from duotrain.monitoring.status_files import NodeStatus, State
from duotrain.net.listener import is_reserved_descriptor
from duotrain.system.internal_errors import log_internal_error

if TYPE_CHECKING:
    from duotrain.config.consortium import Address

MAX_HEALTHY_WAIT_SECONDS = 60.0
REQUEST_TIMEOUT_SECONDS = 10
# Prometheus misses the first increase of a counter that has no earlier sample.
_PHASES = (
    *("update", "server_sum", "silo_sum", "compute_clip_factor", "compare_guards"),
    *("store_state", "store_gradient", "store_released", "commit"),
)
_LINKS = "silos_to_orchestrator", "orchestrator_to_silos", "between_servers", "inside_orchestrator"


class Totals(Protocol):
    """The counters of a node's `Monitor`."""

    round_count: int
    event_counts: Counter[str]
    seconds_by_phase: dict[str, float]
    bytes_by_link: dict[str, int]


class _MonitorCollector(Collector):
    def __init__(self, get_status: Callable[[], NodeStatus], totals: Totals) -> None:
        self._get_status = get_status
        self._totals = totals

    def collect(self) -> Iterator[Metric]:
        status, totals = self._get_status(), self._totals
        for name, description, value in (
            ("committed_step", "Last step that both servers hold", status.committed_step),
            ("stop_step", "Step at which the run stops", status.total_steps),
            ("steps_per_minute", "Recent commit rate", status.steps_per_minute),
            ("uncopied_records", "Records yet to copy", status.uncopied_record_count),
        ):
            yield GaugeMetricFamily(f"duotrain_{name}", description, value=value)
        yield CounterMetricFamily("duotrain_rounds", "Protocol rounds", value=totals.round_count)
        states = {state: state == status.state for state in get_args(State)}
        waits = {name: status.updated_at - since for name, since in status.waiting_since.items()}
        is_timed = status.role == "orchestrator"
        seconds_by_phase = dict.fromkeys(_PHASES if is_timed else (), 0) | totals.seconds_by_phase
        bytes_by_link = dict.fromkeys(_LINKS if is_timed else (), 0) | totals.bytes_by_link
        gauge, counter = GaugeMetricFamily, CounterMetricFamily
        for family_type, name, description, label, values in (
            (gauge, "state", "1 for the current state", "state", states),
            (gauge, "waiting_seconds", "Current wait for a party", "party", waits),
            (counter, "events", "Logged events", "event", totals.event_counts),
            (counter, "phase_seconds", "Time by step phase", "phase", seconds_by_phase),
            (counter, "link_bytes", "Traffic by link", "link", bytes_by_link),
        ):
            family = family_type(f"duotrain_{name}", description, labels=[label])
            for label_value, sample in dict(values).items():
                family.add_metric([label_value], float(sample))
            yield family


def is_healthy(status: NodeStatus) -> bool:
    """Return False if the node has failed or has waited too long for a party or a commit."""
    oldest_wait_start = min(status.waiting_since.values(), default=status.updated_at)
    wait_seconds = status.updated_at - min(oldest_wait_start, status.stalled_since or math.inf)
    return status.state != "failed" and wait_seconds <= MAX_HEALTHY_WAIT_SECONDS


@contextlib.contextmanager
def serve_metrics(
    get_status: Callable[[], NodeStatus], totals: Totals, address: Address
) -> Iterator[None]:
    """Serve the endpoint from a background thread for the duration of the context."""
    registry = CollectorRegistry()
    registry.register(_MonitorCollector(get_status, totals))
    ProcessCollector(registry=registry)

    class Handler(BaseHTTPRequestHandler):
        timeout = REQUEST_TIMEOUT_SECONDS

        def do_GET(self) -> None:
            path = self.path.partition("?")[0]
            if path == "/metrics":
                self._send_body(HTTPStatus.OK, CONTENT_TYPE_LATEST, generate_latest(registry))
            elif path == "/health":
                status = get_status()
                code = HTTPStatus.OK if is_healthy(status) else HTTPStatus.SERVICE_UNAVAILABLE
                body = {
                    "state": status.state,
                    "committed_step": status.committed_step,
                    "waiting_for": sorted(status.waiting_since),
                }
                self._send_body(code, "application/json", msgspec.json.encode(body))
            else:
                self.send_error(HTTPStatus.NOT_FOUND)

        def do_HEAD(self) -> None:
            self.do_GET()

        def log_message(self, *arguments: object) -> None:
            """Keep scrapes out of the node's log."""

        def _send_body(self, code: HTTPStatus, content_type: str, body: bytes) -> None:
            self.send_response(code)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

    class Server(ThreadingHTTPServer):
        address_family = socket.AF_INET6 if ":" in address.host else socket.AF_INET

        def verify_request(self, request: Any, client_address: object) -> bool:
            """Drop a client whose descriptor the node may need for its own files."""
            return not is_reserved_descriptor(request)

        def handle_error(self, request: object, client_address: object) -> None:
            """The default prints the exception's message. A client may disconnect at any time."""
            if not isinstance(error := sys.exception(), ConnectionError | TimeoutError):
                log_internal_error(error)

    try:
        server = Server((address.host, address.port), Handler)
    except OSError as error:
        raise ConfigError(
            f"cannot serve metrics on {address.host}:{address.port}: {error.strerror}; "
            "pass a free local address as --metrics"
        ) from error
    with server:
        threading.Thread(target=server.serve_forever, args=(0.1,), daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
