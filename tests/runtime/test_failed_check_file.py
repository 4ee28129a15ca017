"""A party's failed-check.v1 on a full disk."""

import errno
from unittest import mock

from duotrain.protocol.messages import FailedCheck
from duotrain.runtime import failed_checks
from duotrain.runtime.failed_checks import FailedCheckFile


def record_on_full_disk(directory, failure):
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch.object(failed_checks, "open_replacement", side_effect=error):
        assert FailedCheckFile(directory, mock.Mock()).record_failure(failure, "bank-a")


def test_failed_check_is_final_on_a_full_disk(tmp_path):
    record_on_full_disk(tmp_path, FailedCheck(3, "a weight is too large"))
    assert not FailedCheckFile(tmp_path, mock.Mock()).allows_opening("step")


def test_full_disk_keeps_the_stored_failure(tmp_path):
    failure = FailedCheck(3, "a weight is too large")
    FailedCheckFile(tmp_path, mock.Mock()).record_failure(failure, "bank-a")
    record_on_full_disk(tmp_path, FailedCheck(2, "a logit is too large"))
    assert FailedCheckFile(tmp_path, mock.Mock()).failure == failure
