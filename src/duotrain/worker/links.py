"""A worker's connections, as its attempts use them."""

import asyncio
import math
from collections import deque
from collections.abc import Container, Iterable
from functools import partial
from typing import Any, NamedTuple

from duotrain.net.connection import Connection
from duotrain.protocol.data_messages import ReleasedPart, ReleaseSeed, SmallWindow, SumLimit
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
SUM_RATE_GAIN = 1.25
"""The rate of a sum from both of a silo's collectors, relative to that of its downlink."""


class ConnectedSilo(NamedTuple):
    silo_index: int
    attempt_ids: deque[bytes]
    """The newest attempts for which this connection has carried a TermSeed."""
    early_parts: dict[int, bytes]
    """For each part index, the newest attempt whose part the silo got without its own term."""


class SumRoute(NamedTuple):
    """What this worker sends of one attempt's sum."""

    recipients: Container[int] = ()
    part_count: int = 1
    """The parts per silo, which may leave in one burst."""
    link_share: float | None = None
    """Their share of the sum, if the silo's only other collector has the rest."""
    paced_silos: Container[int] = ()
    """The participants. Another silo's last reported rate may be far below that of the sums."""
    routed_bytes: int = 0
    """See `SplitModel.get_routed_bytes`."""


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
        self._sum_routes: dict[bytes, SumRoute] = {}
        self.part_timer = PartTimer()

    def add_silo(self, connection: Connection, silo_index: int) -> ConnectedSilo:
        silo = ConnectedSilo(silo_index, deque(maxlen=MAX_OPEN_MAILBOXES), {})
        self.silos[connection] = silo
        return silo

    def open_sum(self, attempt_id: bytes, route: SumRoute) -> None:
        """The entry outlives the attempt, whose sum may arrive from a sibling after the commit."""
        self._sum_routes[attempt_id] = route
        if len(self._sum_routes) > MAX_OPEN_MAILBOXES:
            del self._sum_routes[next(iter(self._sum_routes))]

    def record_term(self, connection: Connection) -> None:
        self.silos[connection] = self.silos.pop(connection)

    def send_to_siblings(self, indexes: Iterable[int], message: Any, *arrays: Words) -> None:
        """This worker's own index is skipped."""
        for index in indexes:
            if index in self.siblings:
                self.siblings[index].send(message, *arrays)

    def send_to_last_silo(self, silo_index: int, message: ReleasedPart, words: Words) -> None:
        """Send a part to the silo's replica in the attempt, in place of the complete part."""
        for connection, silo in self.silos.items():
            if silo.silo_index == silo_index and message.attempt_id in silo.attempt_ids:
                silo.early_parts[message.part_index] = message.attempt_id
                self._send_part(connection, silo_index, message, words)
                return

    def send_to_silos(self, message: ReleasedPart | ReleaseSeed, *arrays: Words) -> None:
        """Send to the silos for which this worker collects. Those whose terms came last go first.

        The caller must not modify the payload afterwards.
        """
        route = self._get_sum_route(message.attempt_id)
        for connection, silo in list(reversed(self.silos.items())):
            is_due = silo.silo_index in route.recipients and not message.is_validation
            is_due = is_due and connection.queued_bytes < MAX_SUM_BACKLOG_BYTES * route.part_count
            if not (is_due or message.attempt_id in silo.attempt_ids):
                continue
            if not connection.hello.receives_sums:
                continue
            if isinstance(message, ReleaseSeed):
                connection.send(message)
            elif silo.early_parts.get(message.part_index) != message.attempt_id:
                seconds = 0.0
                if route.link_share is None and not message.is_validation:
                    seconds = self.part_timer.get_delay_seconds(silo.silo_index, message.part_index)
                send = partial(self._send_part, connection, silo.silo_index, message, *arrays)
                if seconds:
                    asyncio.get_running_loop().call_later(seconds, send)
                else:
                    send()

    def _get_sum_route(self, attempt_id: bytes) -> SumRoute:
        routes = self._sum_routes
        return routes.get(attempt_id) or next(reversed(routes.values()), SumRoute())

    def _send_part(
        self, connection: Connection, silo_index: int, message: ReleasedPart, *arrays: Words
    ) -> None:
        """A sum is a worker's only bulk data, so the rounds and the rows' results overtake it."""
        route = self._get_sum_route(message.attempt_id)
        rate = math.inf  # Without a share, the silo's SumWindow paces the parts.
        if silo_index in route.paced_silos and not message.is_validation:
            link_rate = self.part_timer.get_rates(silo_index).download
            if route.link_share:
                rate = SUM_RATE_GAIN * route.link_share * link_rate
            if route.routed_bytes and connection.poll_window(route.routed_bytes, link_rate / 2):
                connection.send(SmallWindow())
        connection.limit_rate(math.ceil(rate) if rate < math.inf else None)
        priority = get_sum_priority(message.step, message.part_index)
        connection.send_bulk(message, *arrays, priority=priority)


def hold_sums(connection: Connection, limit: SumLimit) -> None:
    index = limit.part_index
    priority = math.inf if index is None else get_sum_priority(limit.step, index)
    connection.set_priority_limit(priority)
