"""Which pending writes of a deferred plan count as blocked."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from duotrain.silo.state_files.plan_writer import PlanWriter


async def detect_blocked_writes(durations_seconds):
    """Queue each write behind a head's fsync of that duration, and close its attempt."""
    loop, results = asyncio.get_running_loop(), []
    with (
        ThreadPoolExecutor(1) as pool,
        mock.patch.object(loop, "time", return_value=loop.time()) as clock,
    ):
        writer = PlanWriter(lambda: None, pool)
        for seconds in durations_seconds:
            pool.submit((is_head_synced := threading.Event()).wait)
            try:
                clock.return_value += 100
                assert not writer.is_blocked()
                attempt = asyncio.create_task(writer.write_plans())
                await asyncio.sleep(0)
                attempt.cancel()
                await asyncio.wait([attempt])
                clock.return_value += seconds
                results.append(writer.is_blocked())
            finally:
                is_head_synced.set()
            await loop.run_in_executor(pool, lambda: None)
            assert not writer.is_blocked()
    return results


def test_slow_disk_counts_as_blocked_only_once():
    assert asyncio.run(detect_blocked_writes([1, 4, 4, 0, 6, 9])) == [False, True] + [False] * 4


def test_long_write_does_not_hide_the_next_one():
    assert asyncio.run(detect_blocked_writes([600, 11])) == [True, True]
    assert asyncio.run(detect_blocked_writes([600, *[0] * 40, 3]))[-1]
