"""The helper's Accept can arrive between the failure of its attempt and the drop."""

import asyncio

import pytest

from duotrain.coordinator.orchestration.pipeline import Pipeline
from duotrain.protocol.messages import ALL_ATTEMPTS, Accept, Failure
from duotrain.system.backlog import CountedQueue
from simulation.scripted import start_run


def call_after_iterations(count, callback):
    if count:
        asyncio.get_running_loop().call_soon(call_after_iterations, count - 1, callback)
    else:
        callback()


@pytest.mark.parametrize("iteration_count", range(6))
def test_acceptance_of_a_failed_attempt_is_no_protocol_violation(monkeypatch, iteration_count):
    pipelines, open_attempt, put_item = [], Pipeline.open_attempt, CountedQueue.put_nowait

    def record_pipeline(pipeline, *arguments):
        pipelines.append(pipeline)
        open_attempt(pipeline, *arguments)

    def fail_before_acceptance(queue, item):
        is_first = isinstance(item, Accept) and len(pipelines) == 1
        if is_first:
            pipelines[0].handle_failure(Failure(ALL_ATTEMPTS, "injected failure"))
        call_after_iterations(iteration_count * is_first, lambda: put_item(queue, item))

    monkeypatch.setattr(Pipeline, "open_attempt", record_pipeline)
    monkeypatch.setattr(CountedQueue, "put_nowait", fail_before_acceptance)
    with start_run() as run:
        run.advance_by(1)
        assert "injected failure" in run.list_aborts()[0]
