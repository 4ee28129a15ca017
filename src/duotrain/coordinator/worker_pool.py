"""A coordinator's connections to its workers."""

from collections.abc import Callable, Sequence
from typing import Any

from duotrain.concurrency import Notifier
from duotrain.coordinator.load_balancer import WorkerBalancer
from duotrain.monitoring.wait_report import WaitForwarder
from duotrain.net.connection import Connection
from duotrain.protocol import data_messages, messages
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink, refuse_message
from duotrain.runtime.mailbox import Mailboxes


class WorkerPool:
    """on_failure gets an attempt's Failure; one with an empty attempt ID concerns all attempts."""

    def __init__(
        self,
        server_name: str,
        worker_count: int,
        mailboxes: Mailboxes,
        changes: Notifier,
        hosts: Sequence[str] = (),
    ) -> None:
        self.links = [ExclusiveLink(f"worker {index}") for index in range(worker_count)]
        self.on_failure: Callable[[messages.Failure], None] = lambda failure: None
        self.on_traffic: Callable[[messages.Traffic], None] = lambda report: None
        self.balancer = WorkerBalancer(hosts or [""] * worker_count)
        self.wait_cause: messages.WaitCause = ""
        self._server_name = server_name
        self._mailboxes = mailboxes
        self._changes = changes
        self._is_ready = [False] * worker_count
        self._states = [messages.WorkerState(False)] * worker_count
        self._acknowledged_ends: list[messages.RunEnded | None] = [None] * worker_count
        self._forwarder = WaitForwarder()
        self._reported_steps: list[messages.Progress | None] = [None] * worker_count
        self._run_end: messages.RunEnded | None = None
        self._message_count = 0

    def get_progress_count(self) -> int:
        """Return a number that changes whenever a worker sends or receives an attempt's message."""
        return self._message_count + sum(link.peer_progress_count for link in self.links)

    def can_use_weights(self) -> bool:
        """Return whether every worker connects to all of the other server's workers."""
        return all(link.connection and link.connection.hello.is_balanced for link in self.links)

    def get_missing_names(self) -> list[str]:
        return [self.get_name(index) for index, ready in enumerate(self._is_ready) if not ready]

    def get_down_names(self) -> list[str]:
        """Unlike get_missing_names, this omits a worker that only lacks another worker."""
        return [
            self.get_name(index)
            for index, link in enumerate(self.links)
            if link.is_silent or not link.is_connected
        ]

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
        self._set_state(index, messages.WorkerState(False))
        link.set_handler(connection, lambda *arguments: self._handle(connection, index, *arguments))
        self._reported_steps[index] = None
        if self._run_end is not None:
            link.send(self._run_end)
        try:
            await connection.wait_closed()
        finally:
            if link.connection is connection:
                self._set_state(index, messages.WorkerState(False))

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
            case messages.WorkerState():
                self._set_state(index, message)
            case messages.RunEnded():
                self._acknowledged_ends[index] = message
                connection.send(messages.Finish())
                self._changes.notify()
            case messages.Failure():
                self.on_failure(message)
            case _:
                refuse_message(connection, message)

    def _set_state(self, index: int, state: messages.WorkerState) -> None:
        self._states[index], was_ready = state, self._is_ready[index]
        is_unbalanced = any(other.has_unbalanced_peer for other in self._states)
        self._is_ready = [
            other.is_paired and (other.has_every_peer or is_unbalanced) for other in self._states
        ]
        if was_ready and not self._is_ready[index]:
            self.on_failure(messages.Failure(b"", f"{self.get_name(index)} is disconnected"))
        self._changes.notify()
