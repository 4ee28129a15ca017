"""A worker's connections, as its attempts use them."""

import asyncio
import math
from collections import deque
from collections.abc import Container, Iterable
from typing import Any, NamedTuple

from duotrain.net.connection import Connection
from duotrain.protocol.data_messages import ReleasedPart, ReleaseSeed, SumLimit
from duotrain.protocol.priorities import get_sum_priority
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.mailbox import MAX_OPEN_MAILBOXES
from duotrain.worker.part_timer import PartTimer

MAX_SUM_BACKLOG_BYTES = 2**23
"""Per part of a sum. A silo with more unsent bytes gets only the sums of its own attempts.

It requests the others after their commits. A participant cannot, because it may have to square the
sum for the clip factor, without which the step does not commit.
"""


class ConnectedSilo(NamedTuple):
    """attempt_ids holds the newest attempts for which this connection has carried a TermSeed."""

    silo_index: int
    attempt_ids: deque[bytes]


class WorkerLinks:
    def __init__(self, worker_index: int, worker_count: int) -> None:
        self.peers = {
            index: ExclusiveLink(f"the orchestrator's worker {index}")
            for index in range(worker_count)
        }
        self.coordinator = ExclusiveLink("the coordinator")
        self.siblings = {
            index: ExclusiveLink(f"worker {index}")
            for index in range(worker_count)
            if index != worker_index
        }
        self.silos: dict[Connection, ConnectedSilo] = {}
        """In the order in which their newest terms arrived."""
        self._other_group_silos: dict[bytes, Container[int]] = {}
        self.sum_part_count = 1
        """The parts of a step's sum per owner, which leave in one burst."""
        self.part_timer = PartTimer()

    def add_silo(self, connection: Connection, silo_index: int) -> ConnectedSilo:
        self.silos[connection] = silo = ConnectedSilo(silo_index, deque(maxlen=MAX_OPEN_MAILBOXES))
        return silo

    def set_other_group_silos(self, attempt_id: bytes, silo_indexes: Container[int]) -> None:
        """Record the silos for which an attempt has other collectors than this worker.

        The entry outlives the attempt, whose sum may arrive from a sibling after the commit.
        """
        self._other_group_silos[attempt_id] = silo_indexes
        if len(self._other_group_silos) > MAX_OPEN_MAILBOXES:
            del self._other_group_silos[next(iter(self._other_group_silos))]

    def record_term(self, connection: Connection) -> None:
        self.silos[connection] = self.silos.pop(connection)

    def send_to_siblings(self, indexes: Iterable[int], message: Any, *arrays: Words) -> None:
        """This worker's own index is skipped."""
        for index in indexes:
            if index in self.siblings:
                self.siblings[index].send(message, *arrays)

    def find_participant(self, silo_index: int, attempt_id: bytes) -> Connection | None:
        """Return the connection of the silo's replica that takes part in an attempt."""
        for connection, silo in self.silos.items():
            if silo.silo_index == silo_index and attempt_id in silo.attempt_ids:
                return connection
        return None

    def send_to_silos(
        self, message: ReleasedPart | ReleaseSeed, *arrays: Words, skipped: Connection | None = None
    ) -> None:
        """Send to the silos for which this worker collects. Those whose terms came last go first.

        The caller must not modify the payload afterwards.
        """
        items = [
            item
            for item in reversed(self.silos.items())
            if item[0].hello.receives_sums and item[0] is not skipped
        ]
        limit_bytes = MAX_SUM_BACKLOG_BYTES * self.sum_part_count
        newest_silos = next(reversed(self._other_group_silos.values()), ())
        other_group_silos = self._other_group_silos.get(message.attempt_id, newest_silos)
        for connection, silo in items:
            is_due = silo.silo_index not in other_group_silos and not message.is_validation
            has_capacity = connection.queued_bytes < limit_bytes
            if not ((is_due and has_capacity) or message.attempt_id in silo.attempt_ids):
                continue
            seconds = 0.0
            if isinstance(message, ReleasedPart) and not message.is_validation:
                seconds = self.part_timer.get_delay_seconds(silo.silo_index, message.part_index)
            if seconds:
                loop = asyncio.get_running_loop()
                loop.call_later(seconds, send_to_silo, connection, message, *arrays)
            else:
                send_to_silo(connection, message, *arrays)


def send_to_silo(
    connection: Connection, message: ReleasedPart | ReleaseSeed, *arrays: Words
) -> None:
    """A sum is a worker's only bulk data, so the rounds and the rows' results overtake it."""
    if isinstance(message, ReleaseSeed):
        connection.send(message)
    else:
        priority = get_sum_priority(message.step, message.part_index)
        connection.limit_rate(None)  # The silo's SumWindow paces the parts.
        connection.send_bulk(message, *arrays, priority=priority)


def hold_sums(connection: Connection, limit: SumLimit) -> None:
    index = limit.part_index
    priority = math.inf if index is None else get_sum_priority(limit.step, index)
    connection.set_priority_limit(priority)
