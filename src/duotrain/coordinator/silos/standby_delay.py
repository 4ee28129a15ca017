"""When several replicas of a silo must replay records, one goes first.

A step needs one replica of each silo, and all replays share the coordinators' bandwidth. A silo
subscribes only once it has both servers' SessionConfig, so the orchestrator sets the order.
"""

import asyncio
from collections.abc import Sequence

from duotrain.commit.ledger import Ledger
from duotrain.coordinator.silos.failure_detector import MAX_LAG_RECORD_COUNT
from duotrain.coordinator.silos.record_stream import SiloLink

MAX_DELAY_SECONDS = 1.5
"""Counted from the other replica's SessionConfig, so a failed one delays nobody for long."""
MAX_LAG_RATIO = 2
POLL_SECONDS = 0.02


async def delay_standby(link: SiloLink, replicas: Sequence[SiloLink], ledger: Ledger) -> None:
    """Wait to send link its SessionConfig until the next commit, or no replica precedes it."""
    loop, record_count = asyncio.get_running_loop(), ledger.record_count

    def get_rank(replica: SiloLink) -> tuple[int, int]:
        return record_count - 1 - replica.hello.applied_index, replica.hello.replica_index

    def is_preceded_by(other: SiloLink) -> bool:
        if other.hello.replica_index == link.hello.replica_index:
            return False  # It is link itself, or the connection of an earlier process.
        if other.session_config_time is None:
            return get_rank(other) < get_rank(link)
        is_recent = loop.time() < other.session_config_time + MAX_DELAY_SECONDS
        return is_recent and get_rank(other)[0] <= MAX_LAG_RATIO * get_rank(link)[0]

    if get_rank(link)[0] > MAX_LAG_RECORD_COUNT:
        while ledger.record_count == record_count and any(map(is_preceded_by, replicas)):
            await asyncio.sleep(POLL_SECONDS)
