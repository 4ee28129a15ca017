"""The attempts that are open at a silo."""

import asyncio
from typing import Any

from duotrain.commit.record import Record
from duotrain.errors import HaltError, RangeError, StorageError
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.attempts import refuse_attempt
from duotrain.protocol.failures import describe_failure
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import MAX_REMEMBERED_ATTEMPTS
from duotrain.silo.attempt import SiloAttempt, SiloContext
from duotrain.silo.executor.messages import (
    AttemptEvent,
    KeysReady,
    RangeExceeded,
    SumReady,
    UploadSent,
)
from duotrain.silo.inputs import SiloInputs
from duotrain.silo.node import SiloNode
from duotrain.silo.streamed_attempt import StreamedAttempt
from duotrain.silo.sums.validation_sums import SUMMARY_KEY
from duotrain.system.exit_status import is_transient_error


class AnnouncedIndexes:
    """The record indexes of the newest attempts of all sessions."""

    def __init__(self) -> None:
        self._indexes: dict[bytes, int] = {}

    def add_attempt(self, spec: messages.Attempt) -> None:
        if spec.id in self._indexes:
            refuse_attempt(spec, "it has been announced before")
        self._indexes[spec.id] = spec.index
        if len(self._indexes) > MAX_REMEMBERED_ATTEMPTS:
            del self._indexes[next(iter(self._indexes))]

    def get_index(self, attempt_id: bytes) -> int:
        """Return 0 for an unknown attempt."""
        return self._indexes.get(attempt_id, 0)


class OpenAttempts:
    """Those of one session, from its subscription to its end."""

    def __init__(
        self,
        node: SiloNode,
        context: SiloContext,
        inputs: SiloInputs,
        announced: AnnouncedIndexes,
        orchestrator: Connection,
    ) -> None:
        self.context = context
        self._node = node
        self._inputs = inputs
        self._announced = announced
        self._orchestrator = orchestrator
        self._attempts: dict[bytes, tuple[SiloAttempt, asyncio.Task[None]]] = {}
        self._retained_id: bytes | None = None
        context.sums.open_attempt_ids = self._attempts

    def open_attempt(self, message: messages.Announce) -> None:
        spec = message.attempt
        self.context.rules.check_announcement(message, self.context.silo_keys[1])
        self._announced.add_attempt(spec)
        earlier = [other for other, _ in self._attempts.values()]
        if any(other.attempt.index >= spec.index for other in earlier):
            refuse_attempt(spec, "an attempt at that record or a later one is open")
        if not self._node.checks.file.allows_opening(spec.kind):
            self._orchestrator.send(messages.Failure(spec.id, "a range check has failed"))
            return
        attempt_type = StreamedAttempt if self._node.model.is_streamed else SiloAttempt
        attempt = attempt_type(self.context, spec, earlier)
        task = asyncio.create_task(self._run_attempt(attempt))
        self._attempts[spec.id] = attempt, task

    async def _run_attempt(self, attempt: SiloAttempt) -> None:
        spec, changes = attempt.attempt, self._node.changes
        try:
            await changes.wait_until(lambda: self._inputs.has_open_tables or spec.kind == "setup")
            with self._node.exit_below_minimums():
                await attempt.run(self._orchestrator)
        except HaltError as error:
            self._node.exit_gate.request_exit(error)
        except RangeError as error:
            self._node.checks.report_failure(messages.FailedCheck(spec.index, str(error), spec.id))
        except Exception as error:
            if isinstance(error, StorageError) and not is_transient_error(error):
                self._node.exit_gate.request_exit(error)  # As a Failure, it would halt every node.
            else:
                self._orchestrator.send(describe_failure(spec.id, error))

    def handle_close(self, attempt_id: bytes, is_retained: bool) -> None:
        if attempt_id in self._attempts and not is_retained:
            # An orchestrator that still awaits it retries.
            reason = "a silo was told that the attempt is closed"
            self._orchestrator.send(messages.Failure(attempt_id, reason))
        self._close_attempt(attempt_id, is_retained=is_retained)
        if is_retained:
            self._retained_id = attempt_id

    def add_summary_part(self, server_index: int, message: Any, payload: Words) -> None:
        if entry := self._attempts.get(message.attempt_id):
            entry[0].executor_events.put(SUMMARY_KEY, (server_index, message, payload))

    def handle_executor_event(self, event: AttemptEvent) -> None:
        if isinstance(event, KeysReady):
            if entry := self._attempts.get(event.attempt_id):
                entry[0].add_keys(event.keys)
            return
        if isinstance(event, UploadSent | RangeExceeded):
            if entry := self._attempts.get(event.attempt_id):
                entry[0].executor_events.put(type(event), event)
            return
        if isinstance(event, messages.Failure) and event.attempt_id == self._retained_id:
            self._orchestrator.send(event)
        for attempt_id, (attempt, _) in self._attempts.items():
            if isinstance(event, SumReady):
                if event.attempt_id == attempt_id:
                    attempt.executor_events.put(event.name, event)
            elif event.attempt_id in (attempt_id, messages.ALL_ATTEMPTS):
                self._orchestrator.send(messages.Failure(attempt_id, event.reason, event.kind))

    def close_applied(self, record: Record) -> None:
        """Close each attempt whose index the follower has reached by applying record."""
        for attempt_id, (attempt, _) in list(self._attempts.items()):
            if attempt.attempt.index <= self._node.follower.index:
                self._close_attempt(attempt_id, attempt_id == record.attempt)

    def close_all(self) -> None:
        for attempt_id in list(self._attempts):
            self._close_attempt(attempt_id)

    def _close_attempt(
        self, attempt_id: bytes, is_committed: bool = False, is_retained: bool = False
    ) -> None:
        if attempt_id in self._attempts:
            attempt, task = self._attempts.pop(attempt_id)
            task.cancel()
            attempt.close()
            if not is_committed:
                spec = attempt.attempt
                self._node.monitor.record_dropped_attempt(spec.id, spec.kind, spec.step)
            self.context.executors.broadcast(messages.Close(attempt_id, is_retained))
            self._node.changes.notify()
