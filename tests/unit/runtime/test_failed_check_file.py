"""A party's failed-check.v1 on a full disk."""

import errno
from unittest import mock

import pytest

from duotrain.config.run_table import RunId
from duotrain.protocol.messages import FailedCheck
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
