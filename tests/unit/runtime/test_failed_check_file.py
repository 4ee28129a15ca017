"""A party's failed-check.v1 on a full disk."""

import errno
from unittest import mock

import pytest

from duotrain.config.run_table import RunId
from duotrain.coordinator.range_checks import RangeChecks
from duotrain.protocol.messages import Epoch, FailedCheck
from duotrain.protocol.standby_messages import CoordinatorRole
from duotrain.runtime.failed_checks import FailedCheckFile, clear_failed_check
from duotrain.storage import state_file
from duotrain.storage.state_directory import LOCK_FILE_NAME

FAILURE = FailedCheck(3, "a weight is too large")
RUN_ID = RunId(b"j" * 32, b"s" * 32)


def record_on_full_disk(directory, failure, get_run_id=RunId):
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch.object(state_file, "open_replacement", side_effect=error):
        file = FailedCheckFile(directory, mock.Mock(), get_run_id)
        assert file.record_failure(failure, "bank-a")


def test_failed_check_is_final_on_a_full_disk(tmp_path):
    record_on_full_disk(tmp_path, FailedCheck(3, "a weight is too large"))
    assert not FailedCheckFile(tmp_path, mock.Mock()).allows_opening("step")


def test_full_disk_keeps_the_stored_failure(tmp_path):
    failure = FailedCheck(3, "a weight is too large")
    FailedCheckFile(tmp_path, mock.Mock()).record_failure(failure, "bank-a")
    record_on_full_disk(tmp_path, FailedCheck(2, "a logit is too large"))
    assert FailedCheckFile(tmp_path, mock.Mock()).failure == failure


@pytest.mark.parametrize(
    ("run_id", "is_final"),
    [
        (RUN_ID, True),
        (RunId(RUN_ID.job_hash), True),
        (RUN_ID._replace(job_hash=b"x" * 32), False),
        (RUN_ID._replace(run_hash=b"x" * 32), False),
    ],
)
def test_failure_on_a_full_disk_is_final_only_for_its_run(tmp_path, run_id, is_final):
    record_on_full_disk(tmp_path, FAILURE, lambda: RUN_ID)
    assert FailedCheckFile(tmp_path, mock.Mock(), lambda: run_id).allows_opening("step") != is_final
    assert any(tmp_path.iterdir()) == is_final


def test_failure_on_a_full_disk_keeps_the_lowest_index(tmp_path):
    record_on_full_disk(tmp_path, FailedCheck(10, "later"))
    record_on_full_disk(tmp_path, FAILURE)
    assert FailedCheckFile(tmp_path, mock.Mock()).failure.index == FAILURE.index


def test_clear_failure_removes_every_failure_on_a_full_disk(tmp_path):
    (tmp_path / LOCK_FILE_NAME).touch()
    record_on_full_disk(tmp_path, FailedCheck(10, "later"))
    record_on_full_disk(tmp_path, FAILURE)
    assert clear_failed_check(tmp_path)
    assert FailedCheckFile(tmp_path, mock.Mock()).failure is None


def report_and_clear(directory, *reports):
    """Each report is a reporter's name and an attempt ID. Return the reopened file."""
    directory.mkdir(exist_ok=True)
    (directory / LOCK_FILE_NAME).touch()
    file = FailedCheckFile(directory, mock.Mock())
    for name, attempt_id in reports:
        file.record_failure(FailedCheck(3, "a weight is too large", attempt_id), name)
    assert clear_failed_check(directory)
    return FailedCheckFile(directory, mock.Mock())


def test_each_bank_must_clear_an_attempt_of_its_newest_reports(tmp_path):
    report_and_clear(tmp_path, ("bank-a", b"1"), ("bank-b", b"1"))
    file = report_and_clear(tmp_path, ("bank-a", b"2"), ("bank-a", b"3"), ("bank-a", b"1"))
    assert sorted(file.list_required_attempts("bank-a")) == [b"2", b"3"]
    assert file.list_required_attempts("bank-b") == [b"1"]
    assert file.find_cleared_failure("bank-c") is None


@pytest.mark.parametrize("order", [1, -1])
def test_both_coordinators_keep_the_later_clearing(tmp_path, order):
    earlier = report_and_clear(tmp_path / "standby", ("bank-a", b"1"))
    report_and_clear(tmp_path / "active", ("bank-a", b"1"))
    first, second = [earlier, report_and_clear(tmp_path / "active", ("bank-a", b"2"))][::order]
    first.adopt_checks(None, second.find_own_clearing())
    second.adopt_checks(None, first.find_own_clearing())
    for directory in tmp_path.iterdir():
        assert FailedCheckFile(directory, mock.Mock()).list_required_attempts("bank-a") == [b"2"]


def test_emptied_coordinator_keeps_its_newer_clearing(tmp_path):
    def open_file(name):
        return FailedCheckFile(tmp_path / name, mock.Mock(party_name="orchestrator"))

    def clear_new_failure(name, failure, reporter_name):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / LOCK_FILE_NAME).touch()
        open_file(name).record_failure(failure, reporter_name)
        clear_failed_check(tmp_path / name)

    for attempt_id in b"first", b"second":
        clear_new_failure("partner", FailedCheck(5, "too large", attempt_id), "bank-a")
    clear_new_failure("emptied", FailedCheck(9, "too large", b"third"), "bank-b")
    open_file("emptied").adopt_checks(None, open_file("partner").find_own_clearing())
    assert open_file("emptied").find_cleared_failure("bank-b") is not None


def clear_report(directory, index, name, attempt_id, epoch):
    """Return the reopened file."""
    directory.mkdir(exist_ok=True)
    (directory / LOCK_FILE_NAME).touch()
    failure = FailedCheck(index, "too large", attempt_id)
    FailedCheckFile(directory, mock.Mock()).record_failure(failure, name, epoch)
    assert clear_failed_check(directory)
    return FailedCheckFile(directory, mock.Mock())


def exchange_clearings(first, second):
    first_clearing, second_clearing = first.find_own_clearing(), second.find_own_clearing()
    first.adopt_checks(None, second_clearing)
    second.adopt_checks(None, first_clearing)


@pytest.mark.parametrize("index", [4, 5, 9])
@pytest.mark.parametrize("partner_clearing_count", [1, 2])
@pytest.mark.parametrize("epoch", [Epoch(0, 3, True), Epoch(0, 4), Epoch(1, 0)], ids=str)
def test_report_of_a_later_epoch_is_the_newest(tmp_path, index, partner_clearing_count, epoch):
    for number in range(partner_clearing_count):
        partner = clear_report(tmp_path / "partner", 5, "bank-a", bytes([number]), Epoch(0, 3))
    exchange_clearings(partner, clear_report(tmp_path / "emptied", index, "bank-a", b"new", epoch))
    for directory in tmp_path.iterdir():
        file = FailedCheckFile(directory, mock.Mock())
        assert file.find_cleared_failure("bank-a") == FailedCheck(index, "too large", b"new")
        assert file.list_required_attempts("bank-a") == [b"new"]


def test_each_bank_keeps_the_record_index_of_its_report(tmp_path):
    first = clear_report(tmp_path / "first", 5, "bank-a", b"1", Epoch(0, 3))
    exchange_clearings(first, clear_report(tmp_path / "second", 9, "bank-b", b"2", Epoch(0, 4)))
    assert [first.find_cleared_failure(name).index for name in ("bank-a", "bank-b")] == [5, 9]


def test_repeated_report_of_an_earlier_attempt_is_not_the_newest(tmp_path):
    clear_report(tmp_path / "partner", 5, "bank-a", b"1", Epoch(0, 1))
    partner = clear_report(tmp_path / "partner", 5, "bank-a", b"2", Epoch(0, 2))
    exchange_clearings(partner, clear_report(tmp_path / "emptied", 5, "bank-a", b"1", Epoch(0, 3)))
    assert partner.list_required_attempts("bank-a") == [b"2"]


def test_report_after_the_removal_of_the_standby_is_the_newest(tmp_path):
    clear_report(tmp_path, 5, "bank-a", b"1", Epoch(0, 3))
    file = clear_report(tmp_path, 5, "bank-a", b"2", Epoch())
    assert file.list_required_attempts("bank-a") == [b"2"]


def test_coordinator_stores_a_report_with_its_current_epoch(tmp_path):
    ledger = mock.Mock(get_run_id=RunId, run=mock.Mock(rewind_count=2))
    monitor, role = mock.Mock(state_directory=tmp_path), CoordinatorRole(1, 5, is_elected=True)
    checks = RangeChecks(mock.Mock(), mock.Mock(), mock.Mock(), monitor, ledger, lambda: role)
    checks.record_failure(FAILURE, "bank-a")
    _, reports = FailedCheckFile(tmp_path, mock.Mock()).find_own_failure()
    assert [report.epoch for report in reports] == [Epoch(2, 5, True)]
