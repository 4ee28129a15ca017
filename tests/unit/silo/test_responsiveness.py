"""A silo that computes a large attempt still answers Pings."""

import asyncio
from collections import Counter

from duotrain.silo.executor.attempt import ExecutorAttempt
from duotrain.system.concurrency import run_first
from unit.silo.test_backpressure import measure_material, run_simulated


def test_silo_deals_one_chunk_per_event_loop_iteration(monkeypatch):
    iteration_index, chunk_counts, run_dealer = 0, Counter(), ExecutorAttempt._run_dealer

    def count_chunk(*arguments):
        chunk_counts[iteration_index] += 1
        return run_dealer(*arguments)

    async def count_iterations():
        nonlocal iteration_index
        while iteration_index < 100:
            await asyncio.sleep(0)
            iteration_index += 1

    monkeypatch.setattr(ExecutorAttempt, "_run_dealer", count_chunk)
    run_simulated(run_first(measure_material("step", 6, 4), count_iterations()))
    assert list(chunk_counts.values()) == [1] * 6
