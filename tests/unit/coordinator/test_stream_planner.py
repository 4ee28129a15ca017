"""The depth of a streamed job's buffer, and its dealers."""

import asyncio

import pytest
import tomli_w

from duotrain.config.job_file import parse_job
from duotrain.coordinator.planning import stream_planner
from duotrain.coordinator.planning.stream_planner import (
    INITIAL_OPEN_COUNT,
    SHORT_BUFFER_COMMIT_COUNT,
    StreamPlanner,
)
from duotrain.protocol.messages import Attempt
from duotrain.protocol.streaming import MAX_BUFFER_BYTES, MAX_OPEN_ATTEMPT_COUNT
from duotrain.runtime.memory import estimate_process_bytes
from duotrain.training.model import SplitModel
from duotrain.training.step_cost import measure_parameter_cost, measure_row_cost
from simulation.runtime import SimulatedLoop
from support.scale_harness import create_job, list_layers

JOB = {
    "data": {"label": "label", "numeric": ["a", "b"]},
    "model": {"silo": [], "server": list_layers(16, 1)},
    "training": {"batch_size": 3000, "steps": 10**4},
}
MODEL = SplitModel(parse_job(tomli_w.dumps(JOB), "job"))


def announce_step(planner, step, row_counts=(1000, 1000, 1000)):
    dealers = planner.choose_dealers("step", dict(enumerate(row_counts)))
    attempt = Attempt(step.to_bytes(8), "step", step, step, [], [0, 1, 2], row_counts, [], dealers)
    planner.record_announcement(attempt, [10**5] * 3)
    return attempt


async def count_open_attempts(step_seconds, model=MODEL):
    """Return the number of open attempts before each of 300 commits, and after an abort."""
    planner, open_ids, counts = StreamPlanner(model, lambda: step_seconds), [], []
    row_counts = [model.job.training.batch_size // 3] * 3
    for index in range(301):
        if index == 300:
            planner.record_abort()
            open_ids.clear()
        while planner.has_capacity():
            open_ids.append(announce_step(planner, index + len(open_ids) + 1, row_counts).id)
        counts.append(len(open_ids))
        planner.record_commit(open_ids.pop(0))
    return counts


@pytest.mark.parametrize(
    ("step_seconds", "expected_count"), [(10, 5), (0.125, 28), (0.001, MAX_OPEN_ATTEMPT_COUNT)]
)
def test_buffer_grows_to_three_seconds(monkeypatch, step_seconds, expected_count):
    monkeypatch.setattr(stream_planner, "MAX_BUFFER_BYTES", 2**40)
    *counts, count_after_abort = asyncio.run(count_open_attempts(step_seconds))
    assert counts == [min(expected_count, INITIAL_OPEN_COUNT + index) for index in range(300)]
    assert count_after_abort == INITIAL_OPEN_COUNT


@pytest.mark.parametrize(("step_count", "expected_counts"), [(10, (8, 9)), (0.5, (2,))])
def test_buffer_stays_within_the_memory_bound(monkeypatch, step_count, expected_counts):
    row_bytes = 3000 * measure_row_cost(MODEL, "step").upload_bytes
    monkeypatch.setattr(stream_planner, "MAX_BUFFER_BYTES", step_count * row_bytes)
    assert max(asyncio.run(count_open_attempts(0.01))) in expected_counts


@pytest.mark.parametrize(
    "training",
    [
        {"max_grad_norm": 1.0},
        {"optimizer": {"type": "adam"}},
        {"optimizer": {"type": "adam", "eps": 1e-12}},
        {"optimizer": {"type": "adopt"}},
    ],
    ids=["clipped_sgd", "adam", "wide_adam", "adopt"],
)
def test_queued_updates_fit_the_memory_bound_and_the_estimate_of_one_worker(training):
    """The model has one shard, so one worker of the pair receives all of the updates' material."""
    job = create_job(200, list_layers(128, 1), has_silo_layers=False, batch_size=30, **training)
    model = SplitModel(job)
    update_bytes = model.server.layout.size * measure_parameter_cost(model).upload_bytes
    queued_bytes = max(asyncio.run(count_open_attempts(0.001, model))) * update_bytes
    assert 0.8 * MAX_BUFFER_BYTES < queued_bytes <= MAX_BUFFER_BYTES
    assert queued_bytes < estimate_process_bytes(model, "worker", 3)


def test_silo_with_a_backlog_is_no_dealer():
    async def list_dealers():
        planner, dealers = StreamPlanner(MODEL, lambda: 2.0), []
        planner._commit_count = SHORT_BUFFER_COMMIT_COUNT
        for step in range(1, 20):
            attempt = announce_step(planner, step, (1000, 1000, 900))
            dealers.append(attempt.dealers)
            for silo_index in 0, 1:
                planner.record_done(silo_index, attempt.id)
        return dealers

    dealers = asyncio.run(list_dealers())
    assert 2 in dealers[0]
    assert not any(2 in step_dealers for step_dealers in dealers[2:])


@pytest.mark.parametrize(
    ("commit_count", "is_dealer"), [(0, False), (SHORT_BUFFER_COMMIT_COUNT, True)]
)
def test_small_silo_is_no_dealer_while_the_buffer_is_short(commit_count, is_dealer):
    planner = StreamPlanner(MODEL, lambda: 2.0)
    planner._commit_count = commit_count
    assert (2 in planner.choose_dealers("step", {0: 1900, 1: 1000, 2: 100})) == is_dealer


def test_small_silo_with_an_overdue_upload_is_no_dealer():
    async def list_dealers():
        planner, dealers = StreamPlanner(MODEL, lambda: 2.0), []
        planner._commit_count = SHORT_BUFFER_COMMIT_COUNT
        planner._seconds_per_byte = dict.fromkeys(range(3), 1e-8)
        for step in 1, 2:
            attempt = announce_step(planner, step, (1900, 1000, 100))
            dealers.append(attempt.dealers)
            for silo_index in 0, 1:
                planner.record_done(silo_index, attempt.id)
            await asyncio.sleep(0.5)
        return dealers

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        assert [2 in dealers for dealers in runner.run(list_dealers())] == [True, False]
