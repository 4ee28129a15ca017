"""The relations between durations that different modules define."""

import pytest

from duotrain.agent import channel, replication
from duotrain.coordinator.planning import party_waits, progress_watchdog
from duotrain.coordinator.silos import failure_detector
from duotrain.coordinator.standby import takeover_timer
from duotrain.monitoring import wait_report
from duotrain.net import endpoint, liveness
from duotrain.runtime import options
from duotrain.silo import delivery_reader
from duotrain.silo.state_files import plan_writer

HEARTBEAT_INTERVAL_SECONDS = liveness.HEARTBEAT_TICKS * liveness.TICK_SECONDS
RELATIONS = {
    "a tolerated pause loses no connection": (
        liveness.TOLERATED_PAUSE_SECONDS + HEARTBEAT_INTERVAL_SECONDS,
        failure_detector.HEARTBEAT_TIMEOUT_SECONDS,
    ),
    "a dead connection is named before the attempt times out": (
        failure_detector.HEARTBEAT_TIMEOUT_SECONDS,
        progress_watchdog.MIN_ATTEMPT_TIMEOUT_SECONDS,
    ),
    "a silo with a blocked disk is named before the attempt times out": (
        plan_writer.MAX_WRITE_TIMEOUT_SECONDS,
        progress_watchdog.MIN_ATTEMPT_TIMEOUT_SECONDS,
    ),
    "a silo requests a lost sum before the next attempt times out": (
        delivery_reader.SUM_TIMEOUT_SECONDS,
        progress_watchdog.MIN_ATTEMPT_TIMEOUT_SECONDS,
    ),
    "a reconnecting node is not reported as missing": (
        2 * endpoint.MAX_BACKOFF_SECONDS,
        wait_report.RECONNECTION_GRACE_SECONDS,
    ),
    "a reconnecting silo is not late after a server's restart": (
        2 * endpoint.OUTAGE_BACKOFF_SECONDS,
        min(failure_detector.SERVER_RETURN_GRACE_SECONDS, party_waits.SUBSCRIPTION_GRACE_SECONDS),
    ),
    "a running silo is neither absent nor left without the end": (
        endpoint.OUTAGE_BACKOFF_SECONDS,
        min(options.DEFAULT_ABSENCE_TIMEOUT_SECONDS, options.DEFAULT_LINGER_SECONDS),
    ),
    "coordinators that start together need no votes": (
        2 * endpoint.MAX_BACKOFF_SECONDS,
        takeover_timer.STARTUP_DELAY_SECONDS,
    ),
    "an idle agent keeps its connection": (
        2 * replication.HEARTBEAT_INTERVAL_SECONDS,
        channel.TIMEOUT_SECONDS,
    ),
}


@pytest.mark.parametrize("purpose", RELATIONS)
def test_duration_is_within_its_limit(purpose):
    duration_seconds, limit_seconds = RELATIONS[purpose]
    assert duration_seconds <= limit_seconds
