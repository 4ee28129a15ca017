"""A coordinator's connections to its workers."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from duotrain.coordinator.load_balancer import WorkerBalancer
from duotrain.monitoring.wait_report import WaitForwarder
from duotrain.net.connection import Connection
from duotrain.protocol import data_messages, messages
from duotrain.protocol.nodes import COORDINATORS, list_workers
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink, refuse_message
from duotrain.runtime.mailbox import Mailboxes
from duotrain.system.concurrency import Notifier
from duotrain.training.placement.topology import Pair
from duotrain.training.programs import UPDATE_KINDS

SHARED_SILENCE_SECONDS = 0.15
"""Beside a silent worker, this counts as silence: one machine's Pings leave in different polls."""


class WorkerPool:
    def __init__(
        self,
        server_name: str,
        worker_count: int,
        mailboxes: Mailboxes,
        changes: Notifier,
        hosts: Sequence[str] = (),
        server_index: int = 0,
    ) -> None:
        self.links = [ExclusiveLink(f"worker {index}") for index in range(worker_count)]
        self.on_failure: Callable[[messages.Failure], None] = lambda failure: None
        self.on_traffic: Callable[[messages.Traffic], None] = lambda report: None
        self.balancer = WorkerBalancer(hosts or [""] * worker_count)
        self.wait_cause: messages.WaitCause = ""
        self.follows_takeover = False
        """Whether either coordinator is taking over, so the workers have run for a while."""
        self._server_name = server_name
        self._mailboxes = mailboxes
        self._changes = changes
        self._nodes = list_workers(worker_count, [server_index])
        self._report = messages.LinkReport(COORDINATORS[server_index], self._nodes, [])
        self._worker_reports: dict[int, messages.LinkReport] = {}
        self._on_report: Callable[[messages.LinkReport], None] = lambda report: None
        self._cached_owner_workers: tuple[int, ...] = ()
        self._acknowledged_ends: list[messages.RunEnded | None] = [None] * worker_count
        self._forwarder = WaitForwarder()
        self._reported_steps: list[messages.Progress | None] = [None] * worker_count
        self._run_end: messages.RunEnded | None = None
        self._halt_messages: list[messages.BaseMessage] = []
        self._informed_indexes: set[int] = set()
        self._message_count = 0
        self._retained_id = self._top_up_id = b""

    @property
    def has_pair(self) -> bool:
        """Whether any connected worker has a connection to any of the other server's."""
        peers = set(list_workers(len(self.links))).difference(self._nodes)
        return any(peers.difference(report.closed) for report in self._worker_reports.values())

    def get_progress_count(self) -> int:
        """Return a number that changes whenever a worker sends or receives an attempt's message."""
        return self._message_count + sum(link.peer_progress_count for link in self.links)

    def subscribe(self, on_report: Callable[[messages.LinkReport], None]) -> None:
        """Replace the previous subscriber, starting with the current reports."""
        self._on_report = on_report
        for report in *self._worker_reports.values(), self._report:
            on_report(report)

    def check_links(self) -> None:
        """Call this every SERVER_POLL_SECONDS."""
        for link in self.links:
            link.check_silence()
        self._update_report()

    def send_assignment(self, assignment: data_messages.Assignment, owners: list[Pair]) -> None:
        """A cache_id always names the newest attempt with an update."""
        attempt = assignment.attempt
        if attempt.base_id and attempt.base_id == self._retained_id and not self._top_up_id:
            self._top_up_id = attempt.id
        elif not self._top_up_id:
            self._close_retained_attempt()
        cached_workers = self._cached_owner_workers if assignment.attempt.cache_id else ()
        self.broadcast(msgspec.structs.replace(assignment, cached_owner_workers=cached_workers))
        if assignment.attempt.kind in UPDATE_KINDS:
            server_index = self._report.node.server_index
            self._cached_owner_workers = tuple(pair[server_index] for pair in owners)

    def retain_attempt(self, attempt_id: bytes) -> None:
        """Let the attempt run until its top-up closes, or until any other attempt is assigned."""
        self._close_retained_attempt()
        self._retained_id = attempt_id

    def close_attempt(self, attempt_id: bytes) -> None:
        if attempt_id == self._top_up_id:
            self._close_retained_attempt()
        if attempt_id != self._retained_id:
            self.broadcast(messages.Close(attempt_id))

    def _close_retained_attempt(self) -> None:
        if self._retained_id:
            self.broadcast(messages.Close(self._retained_id))
        self._retained_id = self._top_up_id = b""

    def get_unfinished_names(self) -> list[str]:
        return [
            self.get_name(index)
            for index, run_end in enumerate(self._acknowledged_ends)
            if run_end is None or run_end != self._run_end
        ]

    def set_run_end(self, run_end: messages.RunEnded | None) -> None:
        """Send run_end to each worker, now or when it connects."""
        if run_end != self._run_end:
            self._run_end = run_end
            if run_end is not None:
                self.broadcast(run_end)

    def report_progress(self, committed_step: int, head_index: int) -> None:
        progress = messages.Progress(committed_step, head_index)
        for index, link in enumerate(self.links):
            if self._reported_steps[index] != progress:
                self._reported_steps[index] = progress
                link.send(progress)

    def announce_halt(self, halt_messages: list[messages.BaseMessage]) -> None:
        """Send them to each connected worker, and from now on to each that connects."""
        self._halt_messages = halt_messages
        self._informed_indexes = {i for i, link in enumerate(self.links) if link.is_connected}
        for message in halt_messages:
            self.broadcast(message)

    async def wait_for_late_workers(self, timeout_seconds: float) -> None:
        """After `announce_halt`. A worker that misses it would wait for its coordinator forever."""
        await self._changes.wait_with_timeout(
            lambda: len(self._informed_indexes) == len(self.links), timeout_seconds
        )

    def report_wait(self, names: list[str]) -> None:
        connections = [link.connection for link in self.links if link.connection]
        self._forwarder.send_names(names, connections, self.wait_cause)

    def get_name(self, index: int) -> str:
        return f"{self._server_name}/worker-{index}"

    def broadcast(self, message: Any) -> None:
        for link in self.links:
            link.send(message)

    async def serve_worker(self, connection: Connection, index: int) -> None:
        if not 0 <= index < len(self.links):
            connection.refuse(f"there is no worker {index}; compare the consortium files")
            return
        link = self.links[index]
        if not await link.claim(connection):
            return
        self._remove_worker(index)
        link.set_handler(connection, lambda *arguments: self._handle(connection, index, *arguments))
        self._reported_steps[index] = None
        if self._run_end is not None:
            link.send(self._run_end)
        for message in self._halt_messages:
            link.send(message)
        try:
            await connection.wait_closed()
        finally:
            if self._halt_messages:
                self._informed_indexes.add(index)
                self._changes.notify()
            if link.connection is connection:
                self._remove_worker(index)

    def _handle(self, connection: Connection, index: int, message: Any, payload: Words) -> None:
        self._message_count += 1
        match message:
            case data_messages.ResultShare(attempt_id, name, shard_index):
                self._mailboxes.put(attempt_id, name, (shard_index, payload))
            case data_messages.ReleasedPart(attempt_id):
                self._mailboxes.put(attempt_id, "released", (message, payload, False))
            case data_messages.SeedsReceived(attempt_id):
                self._mailboxes.put(attempt_id, "seeds received", None)
            case messages.RoundTrip(seconds):
                self.balancer.add_sample(index, seconds)
            case messages.Traffic():
                self.on_traffic(message)
            case messages.LinkReport(node) if node == self._nodes[index]:
                self._worker_reports[index] = message
                self._on_report(message)
                self._update_report()
            case messages.RunEnded():
                self._acknowledged_ends[index] = message
                connection.send(messages.Finish())
                self._changes.notify()
            case messages.Failure():
                self.on_failure(message)
            case _:
                refuse_message(connection, message)

    def _remove_worker(self, index: int) -> None:
        self._worker_reports.pop(index, None)
        self._update_report()

    def _update_report(self) -> None:
        """The link to a worker counts as closed until the worker has reported its own."""
        closed = [node for node in self._nodes if node.index not in self._worker_reports]
        links = {self._nodes[index]: self.links[index] for index in sorted(self._worker_reports)}
        limit = SHARED_SILENCE_SECONDS if any(x.is_silent for x in links.values()) else math.inf
        silent = [node for node, link in links.items() if link.unanswered_seconds >= limit]
        if (report := messages.LinkReport(self._report.node, closed, silent)) != self._report:
            self._report = report
            self.balancer.absent_indexes = {node.index for node in closed + silent}
            self._on_report(report)
