import asyncio
import errno
import os
import stat
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest

from duotrain.commit.pending_writes import PendingWrites
from duotrain.config.run_rules import RunRules
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME, FinalPlanStore
from duotrain.errors import DiskFullError
from duotrain.protocol.messages import FinalPlan
from duotrain.storage.state_file import StateFile
from duotrain.training.placement.plan_history import (
    PLANS_FILE_NAME,
    PlanHistory,
    PlanReport,
    SiloReport,
    create_silo_report,
)
from duotrain.training.placement.run_layout import RunLayout
from support.data_fixtures import create_job
from support.fsync_recorder import FsyncRecorder

JOB = create_job(training={"batch_size": 256, "steps": 200, "straggler_policy": "defer"})
LAYOUT = RunLayout(JOB, [4000, 3000, 2000, 2000, 1000])
COUNTS = PlanHistory().choose_plan(LAYOUT, 7, [], {4})


def open_store(directory, silo_count=5, writes=None, setup_hash=bytes(32), setup_version=7):
    ledger = mock.Mock(writes=writes or PendingWrites())
    ledger.create_reader().get_setup_hash.return_value = setup_hash
    ledger.get_latest.return_value = mock.Mock(setup_version=setup_version)
    return FinalPlanStore(directory, silo_count, ledger)


def store_plan(store, plan):
    async def write_plan():
        return await store.store_plan(plan)

    return asyncio.run(write_plan())


def test_plan_survives_a_restart_and_applies_only_to_its_step_and_debts(tmp_path):
    assert store_plan(open_store(tmp_path, 9), FinalPlan(7, [], [1] * 9))  # Another run's.
    assert store_plan(open_store(tmp_path), FinalPlan(7, [], COUNTS))
    store = open_store(tmp_path)
    assert store.find_counts(LAYOUT, 7, []) == COUNTS
    assert store.find_counts(LAYOUT, 8, []) is None
    assert store.find_counts(LAYOUT, 7, [1, -1, 0, 0, 0]) is None


def test_torn_file_and_a_plan_that_the_job_forbids_are_ignored(tmp_path):
    store = open_store(tmp_path)
    assert store_plan(store, FinalPlan(7, [], [256, 0, 0, 0, 0]))
    assert store.find_counts(LAYOUT, 7, []) is None
    os.truncate(tmp_path / FINAL_PLAN_FILE_NAME, 50)
    assert open_store(tmp_path).plan is None


@pytest.mark.parametrize("setup_version", [6, 7])
def test_final_plan_counts_only_with_its_setup_hash(tmp_path, setup_version):
    assert store_plan(open_store(tmp_path), plan := FinalPlan(7, [], COUNTS))
    assert open_store(tmp_path, setup_version=setup_version).stored_plan == plan
    assert open_store(tmp_path, setup_hash=b"1" * 32, setup_version=setup_version).plan is None


@pytest.mark.parametrize(("setup_version", "expected_counts"), [(6, COUNTS), (7, None)])
def test_final_plan_without_a_key_counts_only_in_an_earlier_releases_run(
    tmp_path, setup_version, expected_counts
):
    content = np.array([7, *[0] * 5, *COUNTS], "<i8").tobytes()
    StateFile(tmp_path / FINAL_PLAN_FILE_NAME, bytes).replace_value(content)  # As 0.3.0 did.
    store = open_store(tmp_path, setup_version=setup_version)
    assert store.find_counts(LAYOUT, 7, []) == expected_counts


def test_full_disk_reports_that_the_plan_is_not_durable(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "pwrite", mock.Mock(side_effect=OSError(errno.ENOSPC, "")))
    assert not store_plan(open_store(tmp_path), FinalPlan(7, [], COUNTS))


def test_running_write_counts_as_pending_so_that_a_blocked_disk_causes_a_takeover(
    tmp_path, monkeypatch
):
    writes, ages = PendingWrites(), []
    monkeypatch.setattr(os, "fdatasync", lambda _: ages.append(writes.get_oldest_seconds()))
    assert store_plan(open_store(tmp_path, writes=writes), FinalPlan(7, [], COUNTS))
    assert ages[0] > 0 == writes.get_oldest_seconds()


def test_next_session_reads_no_deferred_plan_whose_directory_fsync_has_failed(
    tmp_path, monkeypatch
):
    """A full disk ends only the session, so `sync_state_files` does not run again."""
    recorder, store = FsyncRecorder(monkeypatch, tmp_path), open_store(tmp_path)
    plans, attempt = PlanHistory(tmp_path), SimpleNamespace(step=7, debts=[], row_counts=COUNTS)

    def fail_for_directory(descriptor, real_fsync=os.fsync):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(errno.ENOSPC, "")
        real_fsync(descriptor)

    assert plans.admit_plan(LAYOUT, 7, [], COUNTS)
    with mock.patch.object(os, "fsync", fail_for_directory):
        with pytest.raises(DiskFullError):
            asyncio.run(store.store_deferred_plan(plans, attempt))
        with pytest.raises(DiskFullError):
            asyncio.run(store.wait_for_writes())
    asyncio.run(store.wait_for_writes())
    assert PlanHistory(tmp_path).get_report() == plans.get_report()
    assert recorder.is_durable(tmp_path / PLANS_FILE_NAME)
    with mock.patch.object(os, "fsync", side_effect=AssertionError("an unnecessary fsync")):
        asyncio.run(store.wait_for_writes())


def fill_deferred_plans(plans):
    for late_silos in {0}, {0, 1}:
        assert plans.admit_plan(LAYOUT, 7, [], plans.choose_plan(LAYOUT, 7, [], late_silos))
    plans.store_entries()


@pytest.mark.parametrize(("stored_hash", "is_admitted"), [(b"own", False), (b"other", True)])
def test_only_the_runs_own_deferred_plans_rule_out_another(tmp_path, stored_hash, is_admitted):
    fill_deferred_plans(PlanHistory(tmp_path, get_setup_hash=lambda: stored_hash))
    plans = PlanHistory(tmp_path, get_setup_hash=lambda: b"own")
    assert (plans.get_report() == []) == is_admitted
    assert plans.admit_plan(LAYOUT, 7, [], COUNTS) == is_admitted


@pytest.mark.parametrize(("setup_version", "is_admitted"), [(6, False), (7, True)])
def test_deferred_plans_without_a_setup_hash_count_only_in_an_earlier_releases_run(
    tmp_path, setup_version, is_admitted
):
    job = JOB.replace_rules(RunRules.from_setup_version(setup_version))
    layout = RunLayout(job, LAYOUT.table_sizes)
    fill_deferred_plans(plans := PlanHistory())
    entries = [(entry.step, entry.debts, entry.counts) for entry in plans.get_report()]
    StateFile(tmp_path / PLANS_FILE_NAME, list).replace_value(entries)  # As release 0.3.0 did.
    silo_plans = PlanHistory(tmp_path, get_setup_hash=lambda: b"own")
    report = msgspec.msgpack.decode(
        msgspec.msgpack.encode(silo_plans.get_report()), type=PlanReport
    )
    reports = [SiloReport(silo_index, report, True) for silo_index in range(5)]
    assert PlanHistory().admit_plan(layout, 7, [], COUNTS, reports) == is_admitted
    assert silo_plans.admit_plan(layout, 7, [], COUNTS) == is_admitted


@pytest.mark.parametrize(
    ("steps", "is_admitted"),
    [((), False), ((7, 8), False), ((4, 5), False), ((6,), True), ((4, 7), True)],
)
def test_only_silos_that_served_the_previous_step_show_that_a_step_had_no_plans(
    tmp_path, steps, is_admitted
):
    fill_deferred_plans(PlanHistory(tmp_path))
    (tmp_path / PLANS_FILE_NAME).unlink()
    silo_plans = PlanHistory()
    for step in steps:
        assert silo_plans.admit_plan(LAYOUT, step, [], LAYOUT.get_base_counts(step, []))
    reports = [
        create_silo_report(silo_index, silo_plans.get_report(), silo_plans.served_steps, 7)
        for silo_index in range(4)
    ]
    assert PlanHistory(tmp_path).admit_plan(LAYOUT, 7, [], COUNTS, reports) == is_admitted
