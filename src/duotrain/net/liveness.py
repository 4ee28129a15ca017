"""The limits of failure detection on a connection, and the relations that they must satisfy.

A peer is in one of three states. It is responsive if its event loop answers. It is unresponsive if
a Ping has no answer: the node reports that or plans around it, and keeps the connection. It is
lost if not even heartbeats arrive, and the connection ends. journal/failure-detection.md has the
reasons.
"""

import math
from typing import NamedTuple

from duotrain.errors import ConfigError


class PingLimits(NamedTuple):
    """The parameters of a PingDetector."""

    idle_seconds: float
    """The time without input after which it sends a Ping."""
    timeout_seconds: float
    """The time without an answer after which the peer is unresponsive."""
    max_poll_seconds: float = math.inf
    """The most that one poll adds to that time, so a pause of this process does not count."""


# The connections that one partition cuts time out within a tick of one another. Each later timeout
# would abort another attempt.
TICK_SECONDS = 0.25
HEARTBEAT_TICKS = 8
OVERDUE_TICKS = 10
"""After this silence, a client checks on another connection whether the listener has restarted."""
TIMEOUT_TICKS = 24
TOLERATED_PAUSE_SECONDS = 3.0
"""A process that is stopped for this long keeps its connections."""

BUSY_CHECK_SECONDS = 1.0
"""The interval at which a thread takes over the heartbeats of an event loop that computes."""
MIN_BUSY_CPU_FRACTION = 0.01
"""A process whose event loop is blocked and that uses less CPU time is hung, not busy."""
MIN_BUSY_SECONDS = 60.0
"""The heartbeats of a blocked event loop end after this, or after twice its longest computation."""
MAX_BUSY_SECONDS = 600.0
"""A computation that blocks the event loop for longer counts as an infinite loop."""

SERVER_POLL_SECONDS = 0.1
SERVER_PING_LIMITS = PingLimits(0.1, 0.35, SERVER_POLL_SECONDS)
"""For a coordinator's connections to its workers and to the other coordinator."""
SILO_PING_LIMITS = PingLimits(0.5, 0.5)
"""For a silo's connections to the workers and the helper. It polls when it answers a Ping."""
MIN_STALL_TIMEOUT_SECONDS = 1.5
"""The least time for which a silo must report an unresponsive server process to become late."""
REPLACEMENT_TIMEOUT_SECONDS = 1.0
"""A second connection of a server process replaces one whose Ping is unanswered for this long."""


def check_limits() -> None:
    """Raise ConfigError if a change of one limit has broken its relation to another."""
    heartbeat_seconds = HEARTBEAT_TICKS * TICK_SECONDS
    timeout_seconds = TIMEOUT_TICKS * TICK_SECONDS
    server, silo = SERVER_PING_LIMITS, SILO_PING_LIMITS
    server_seconds = server.idle_seconds + server.timeout_seconds + 2 * SERVER_POLL_SECONDS
    stall_seconds = silo.idle_seconds + silo.timeout_seconds + MIN_STALL_TIMEOUT_SECONDS
    relations = {
        "a coordinator must find an unresponsive server process before a silo is late for it": (
            server_seconds < MIN_STALL_TIMEOUT_SECONDS
        ),
        "a stalled silo must be late before the timeout": stall_seconds < timeout_seconds,
        "a connection must be unresponsive before it is replaced, and replaced before it is lost": (
            server.timeout_seconds < REPLACEMENT_TIMEOUT_SECONDS < timeout_seconds
        ),
        "a tolerated pause just before a heartbeat must end before the timeout": (
            heartbeat_seconds + TOLERATED_PAUSE_SECONDS + TICK_SECONDS < timeout_seconds
        ),
        "a heartbeat that is three busy checks late must precede the timeout": (
            heartbeat_seconds + 3 * BUSY_CHECK_SECONDS < timeout_seconds
        ),
        "a heartbeat must be overdue only after its interval": HEARTBEAT_TICKS < OVERDUE_TICKS,
        "a busy check must span several ticks": BUSY_CHECK_SECONDS >= 4 * TICK_SECONDS,
        "a busy process must get longer than a hung one": (
            timeout_seconds < MIN_BUSY_SECONDS < MAX_BUSY_SECONDS
        ),
    }
    for description, is_satisfied in relations.items():
        if not is_satisfied:
            raise ConfigError(f"inconsistent limits in net/liveness.py: {description}")


check_limits()
