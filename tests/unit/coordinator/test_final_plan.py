import asyncio
import errno
import os
from unittest import mock

from duotrain.commit.pending_writes import PendingWrites
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME, FinalPlanStore
from duotrain.protocol.messages import FinalPlan
from duotrain.training.placement.plan_history import PlanHistory
from duotrain.training.placement.run_layout import RunLayout
from support.data_fixtures import create_job

JOB = create_job(training={"batch_size": 256, "steps": 200, "straggler_policy": "defer"})
LAYOUT = RunLayout(JOB, [4000, 3000, 2000, 2000, 1000], 1)
COUNTS = PlanHistory().choose_plan(LAYOUT, 7, [], {4})


def store_plan(store, plan):
    async def write_plan():
        return await store.store_plan(plan)

    return asyncio.run(write_plan())


def test_plan_survives_a_restart_and_applies_only_to_its_step_and_debts(tmp_path):
    assert store_plan(
        FinalPlanStore(tmp_path, 9, PendingWrites()), FinalPlan(7, [], [1] * 9)
    )  # Another run's.
    assert store_plan(FinalPlanStore(tmp_path, 5, PendingWrites()), FinalPlan(7, [], COUNTS))
    store = FinalPlanStore(tmp_path, 5, PendingWrites())
    assert store.find_counts(LAYOUT, 7, []) == COUNTS
    assert store.find_counts(LAYOUT, 8, []) is None
    assert store.find_counts(LAYOUT, 7, [1, -1, 0, 0, 0]) is None


def test_torn_file_and_a_plan_that_the_job_forbids_are_ignored(tmp_path):
    store = FinalPlanStore(tmp_path, 5, PendingWrites())
    assert store_plan(store, FinalPlan(7, [], [256, 0, 0, 0, 0]))
    assert store.find_counts(LAYOUT, 7, []) is None
    os.truncate(tmp_path / FINAL_PLAN_FILE_NAME, 50)
    assert FinalPlanStore(tmp_path, 5, PendingWrites()).plan is None


def test_full_disk_reports_that_the_plan_is_not_durable(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "pwrite", mock.Mock(side_effect=OSError(errno.ENOSPC, "")))
    assert not store_plan(FinalPlanStore(tmp_path, 5, PendingWrites()), FinalPlan(7, [], COUNTS))


def test_running_write_counts_as_pending_so_that_a_blocked_disk_causes_a_takeover(
    tmp_path, monkeypatch
):
    writes, ages = PendingWrites(), []
    monkeypatch.setattr(os, "fdatasync", lambda _: ages.append(writes.get_oldest_seconds()))
    assert store_plan(FinalPlanStore(tmp_path, 5, writes), FinalPlan(7, [], COUNTS))
    assert ages[0] > 0 == writes.get_oldest_seconds()
