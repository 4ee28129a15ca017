"""Counts the bytes of each attempt's messages, by link."""

from collections import Counter
from collections.abc import Iterable
from typing import Any

from duotrain.net.connection import TransferHandler
from duotrain.protocol.data_messages import Assignment
from duotrain.protocol.messages import Announce, RecordDelivery
from duotrain.protocol.streaming import MAX_OPEN_ATTEMPT_COUNT

MAX_COUNTED_ATTEMPTS = MAX_OPEN_ATTEMPT_COUNT + 64
"""The counts of a message that follows its attempt's report are dropped after this many others."""


class TrafficMeter:
    """Assign one of the three `count_` attributes to a connection's `on_transfer`.

    A message counts with its header and payload, without TLS. Pings and the votes of a commit name
    no attempt, and are not counted. Inside a server, only one end of a link counts.
    """

    def __init__(self) -> None:
        self.message_count = 0
        self._counts: dict[bytes, Counter[str]] = {}
        self.count_silo = self._create_handler("silos_to_orchestrator", "orchestrator_to_silos")
        self.count_peer = self._create_handler("between_servers", "between_servers")
        self.count_inside = self._create_handler("inside_orchestrator", "inside_orchestrator")

    def sum_bytes(self, attempt_ids: Iterable[bytes]) -> int:
        return sum(self._counts[key].total() for key in attempt_ids if key in self._counts)

    def take_counts(self, attempt_id: bytes) -> Counter[str]:
        return self._counts.pop(attempt_id, Counter())

    def _create_handler(self, received_link: str, sent_link: str) -> TransferHandler:
        def count_bytes(message: Any, byte_count: int, is_received: bool) -> None:
            attempt_id = getattr(message, "attempt_id", None) or _find_nested_id(message)
            if attempt_id is None:
                return
            self.message_count += 1
            if (counts := self._counts.get(attempt_id)) is None:
                if len(self._counts) >= MAX_COUNTED_ATTEMPTS:
                    del self._counts[next(iter(self._counts))]
                counts = self._counts[attempt_id] = Counter()
            counts[received_link if is_received else sent_link] += byte_count

        return count_bytes


def _find_nested_id(message: Any) -> bytes | None:
    if isinstance(message, Assignment | Announce):
        return message.attempt.id
    return message.record.attempt if isinstance(message, RecordDelivery) else None
