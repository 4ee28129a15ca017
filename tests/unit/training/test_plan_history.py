import errno
import os
from unittest import mock

import pytest

from duotrain.data.batching.deferral import plan_step
from duotrain.data.synthetic.generator import divide_rows
from duotrain.errors import StorageError
from duotrain.storage import state_file
from duotrain.training.placement.plan_history import PLANS_FILE_NAME, PlanHistory, SiloReport
from duotrain.training.placement.run_layout import RunLayout
from support.data_fixtures import create_job

JOB = create_job(training={"batch_size": 4096, "steps": 200, "straggler_policy": "defer"})
LAYOUT = RunLayout(JOB, divide_rows(14, 2_000_000).tolist())


def create_plan(*late_silos, step=1):
    return plan_step(LAYOUT.stream, step, LAYOUT.expand_debts([]), late_silos).tolist()


def admit_plan(history, *late_silos, step=1, reports=None):
    return history.admit_plan(LAYOUT, step, [], create_plan(*late_silos, step=step), reports)


def store_plan(history, *late_silos, step=1):
    assert admit_plan(history, *late_silos, step=step)
    if history.needs_write(step, [], create_plan(*late_silos, step=step)):
        history.store_entries()


def test_third_deferred_plan_is_refused_also_after_a_restart(tmp_path):
    history = PlanHistory(tmp_path)
    store_plan(history, 0)
    store_plan(history, 0, 1)
    for each in (history, PlanHistory(tmp_path)):
        assert not admit_plan(each, 5)
        assert admit_plan(each, 0)
        assert admit_plan(each)
        assert admit_plan(each, 5, step=2)


def create_reports(late_sets, silo_indexes=range(14)):
    history = PlanHistory()
    for late_silos in late_sets:
        assert admit_plan(history, *late_silos)
    return [SiloReport(index, history.get_report(), True) for index in silo_indexes]


def test_lost_history_admits_no_plan_that_it_had_ruled_out(tmp_path):
    reports = create_reports([(0,), (0, 1)])
    (tmp_path / PLANS_FILE_NAME).write_bytes(b"corrupt")
    history = PlanHistory(tmp_path)
    assert history.get_report() is None
    assert not admit_plan(history, 5, reports=[])
    assert not admit_plan(history, 5, reports=reports)
    assert admit_plan(history, 0, reports=reports)


def test_false_report_does_not_admit_its_plan():
    reports = create_reports([(0,), (0, 1)]) + create_reports([(5,)], [3])
    assert not admit_plan(PlanHistory(), 5, reports=reports)


def test_deferral_waits_while_the_silos_without_a_report_could_fill_a_batch():
    history = PlanHistory()
    assert not admit_plan(history, 5, reports=create_reports([], [13]))
    assert admit_plan(history, reports=[])
    assert admit_plan(history, 0, reports=create_reports([], range(1, 14)))


def test_deferral_waits_while_the_silos_without_a_report_could_have_run_a_top_up():
    layout = RunLayout(JOB, [1000] * 40)
    counts = PlanHistory().choose_plan(layout, 1, [], {39})
    for absent_count, expected in (2, True), (3, False):
        reports = [SiloReport(index, [], True) for index in range(absent_count, 40)]
        assert PlanHistory().admit_plan(layout, 1, [], counts, reports) == expected


def test_second_pause_of_a_bank_with_one_row_also_defers_a_small_healthy_bank():
    """Otherwise the two plans would differ only in that bank and in the one that replaces it."""
    layout, history = RunLayout(JOB, divide_rows(1000, 250_000).tolist()), PlanHistory()
    first_counts = history.choose_plan(layout, 1, [], {20})
    assert history.admit_plan(layout, 1, [], first_counts)
    late_silos = {20, first_counts.index(1)}
    unpadded_counts = plan_step(layout.stream, 1, layout.expand_debts([]), late_silos).tolist()
    assert not history.is_admissible(layout, 1, [], unpadded_counts)
    counts = history.choose_plan(layout, 1, [], late_silos)
    assert not any(counts[index] for index in late_silos)
    assert sum(old > new == 0 for old, new in zip(first_counts, counts, strict=True)) == 2
    assert history.admit_plan(layout, 1, [], counts)


def test_plans_that_exchange_two_similar_banks_are_refused():
    """Either bank would subtract its own term from the difference and have the other's."""
    layout, history = RunLayout(JOB, [4096 // 8] * 8), PlanHistory()
    plans = [plan_step(layout.stream, 1, layout.expand_debts([]), {i}).tolist() for i in (2, 3)]
    assert [history.admit_plan(layout, 1, [], plan) for plan in plans] == [True, False]


@pytest.mark.parametrize(("late_silos", "expected"), [({1}, (0, 1)), ({0}, (0,)), ({5}, ())])
def test_exhausted_step_reuses_a_plan_or_waits(late_silos, expected):
    history = PlanHistory()
    admit_plan(history, 0)
    admit_plan(history, 0, 1)
    assert history.choose_plan(LAYOUT, 1, [], late_silos) == create_plan(*expected)


def test_only_deferred_plans_of_uncommitted_steps_are_stored(tmp_path):
    history, path = PlanHistory(tmp_path), tmp_path / PLANS_FILE_NAME
    store_plan(history)
    assert not path.exists()
    sizes = []
    for step in range(1, 40):
        history.discard_steps(step - 1)
        store_plan(history, 0, step=step)
        sizes.append(path.stat().st_size)
    assert max(sizes) < 1.5 * sizes[0]


@pytest.mark.parametrize("silo_index", range(2, 14))
def test_plans_survive_the_loss_of_the_helper_while_one_serving_replica_has_them(silo_index):
    """A standby without any plan answers for every bank too."""
    reports = create_reports([]) + create_reports([(0,), (0, 1)], [silo_index])
    assert not admit_plan(PlanHistory(), 5, reports=reports)


def test_loss_of_every_copy_of_the_plans_admits_only_two_more():
    history, reports = PlanHistory(), create_reports([])
    results = [admit_plan(history, *late, reports=reports) for late in [(0,), (0, 1), (5,)]]
    assert results == [True, True, False]


def test_silo_with_a_full_disk_takes_part_and_reports_no_outdated_plans(tmp_path, monkeypatch):
    history = PlanHistory(tmp_path)
    assert admit_plan(history, 0)
    history.write_file()
    assert admit_plan(history, 0, 1)
    with monkeypatch.context() as patch:
        error = OSError(errno.ENOSPC, "")
        patch.setattr(state_file, "open_replacement", mock.Mock(side_effect=error))
        history.write_file()
    assert len(history.get_report()) == 2
    assert PlanHistory(tmp_path).get_report() is None
    history.write_file()
    assert PlanHistory(tmp_path).get_report() == history.get_report()


def test_plan_needs_a_write_until_one_that_includes_it_has_completed(tmp_path, monkeypatch):
    history = PlanHistory(tmp_path)

    def needs_write(step):
        return history.needs_write(step, [], create_plan(0, step=step))

    def admit_during_fsync(descriptor):
        assert needs_write(1)
        assert admit_plan(history, 0, step=2)

    assert admit_plan(history, 0)
    assert not history.needs_write(1, [], create_plan())
    monkeypatch.setattr(os, "fsync", mock.Mock(side_effect=OSError(errno.EIO, "")))
    with pytest.raises(StorageError):
        history.write_file()
    monkeypatch.setattr(os, "fsync", admit_during_fsync)
    history.write_file()
    assert admit_plan(history, 0)
    assert not needs_write(1)
    assert needs_write(2)
    history.discard_steps(1)
    assert admit_plan(history, 0)
    assert needs_write(1)


def test_plan_of_a_run_with_another_bank_count_is_ignored(tmp_path):
    """A restore in place can leave such a file."""
    other_layout = RunLayout(LAYOUT.job, LAYOUT.table_sizes[:-1])
    counts = PlanHistory().choose_plan(other_layout, 1, [], {0})
    assert counts[0] == 0
    history = PlanHistory(tmp_path)
    assert history.admit_plan(other_layout, 1, [], counts)
    history.store_entries()
    assert admit_plan(PlanHistory(tmp_path), 5)


def test_plan_that_another_run_stored_is_compared_with_the_reported_plans(tmp_path):
    store_plan(PlanHistory(tmp_path), 5)
    assert not admit_plan(PlanHistory(tmp_path), 5, reports=create_reports([(0,), (0, 1)]))
