"""A party's durable memory of a failed range check.

A server that adds errors to its shares can make a check's result depend on a secret. A failure is
therefore final, so that it cannot repeat this with other errors.
"""

import contextlib
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from duotrain.config.run_table import RunId
from duotrain.errors import ConfigError, CorruptFileError, DiskFullError, StorageError, quote_claim
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol.messages import Attempt, Epoch, FailedCheck, FailureReport, ReportedFailure
from duotrain.storage.atomic_file import PRIVATE_MODE, sync_path
from duotrain.storage.state_directory import (
    LOCK_FILE_NAME,
    DirectoryLock,
    translate_os_errors,
)
from duotrain.storage.state_file import StateFile
from duotrain.training.passes import ROW_KINDS
from duotrain.training.schedule import Kind

FAILED_CHECK_FILE_NAME = "failed-check.v1"
_CLEARED_PREFIX = "cleared-check.v1."
"""Precedes the record index in the name of the file with the failure that was cleared last."""
_MARKER_SUFFIX = re.compile(r"\.([0-9]+)\.((?:[0-9a-f]{2})*)-((?:[0-9a-f]{2})*)")
"""On a full disk, the name of an empty marker file has the record index and the RunId."""


class _Content(NamedTuple):
    failure: FailedCheck
    reporter_name: str
    run_id: RunId = RunId()
    reports: frozenset[FailureReport] = frozenset()
    """Includes those of the cleared failures at the same record index."""


def read_failed_check(
    state_directory: Path, party_name: str, run_id: RunId
) -> tuple[FailedCheck, str] | None:
    """Return the stored failure and its reporter. A corrupt file counts as party_name's failure.

    A restore in place can leave the file of another run, which is ignored.
    """
    content = _read_content(state_directory, party_name, run_id)
    return None if content is None else (content.failure, content.reporter_name)


def _get_reports(content: _Content) -> frozenset[FailureReport]:
    """A file of release 0.3.0 has only reporter_name. No record_index exceeds the failure's."""
    index = content.failure.index
    reports = content.reports or [FailureReport(Epoch(), 0, content.reporter_name, b"", index)]
    return frozenset(x._replace(record_index=min(x.record_index, index)) for x in reports)


def _select_newest_reports(reports: Iterable[FailureReport], name: str) -> list[FailureReport]:
    """Return the party's reports of its last clearing. A repeated attempt counts as its first."""
    own_reports = sorted((x for x in reports if x.reporter_name == name), reverse=True)
    first_reports = {(x.failed_attempt, x.record_index): x for x in own_reports}.values()
    newest_order = max(((x.epoch, x.clearing_count) for x in first_reports), default=None)
    return [x for x in first_reports if (x.epoch, x.clearing_count) == newest_order]


def _get_file(state_directory: Path) -> StateFile[_Content]:
    return StateFile(state_directory / FAILED_CHECK_FILE_NAME, _Content)


def _read_content(state_directory: Path, party_name: str, run_id: RunId) -> _Content | None:
    try:
        content = _get_file(state_directory).read_value()
        if content and not content.run_id.differs_from(run_id):
            return content
    except CorruptFileError:
        return _Content(FailedCheck(0, "a range check failed, and its file is corrupt"), party_name)
    for index, marker_run_id in sorted(_read_markers(state_directory).values()):
        if not marker_run_id.differs_from(run_id):
            failure = FailedCheck(index, "a range check failed while the disk was full")
            return _Content(failure, party_name, marker_run_id)
    return None


def _read_markers(state_directory: Path) -> dict[Path, tuple[int, RunId]]:
    return {
        path: (int(match[1]), RunId(bytes.fromhex(match[2]), bytes.fromhex(match[3])))
        for path in state_directory.glob(f"{FAILED_CHECK_FILE_NAME}.*")
        if (match := _MARKER_SUFFIX.fullmatch(path.name, len(FAILED_CHECK_FILE_NAME)))
    }


def _remove_failure_files(state_directory: Path) -> bool:
    """Remove failed-check.v1 and every marker file, and return whether any existed."""
    path = state_directory / FAILED_CHECK_FILE_NAME
    with translate_os_errors(path):
        paths = list(filter(Path.exists, [path, *_read_markers(state_directory)]))
        for existing_path in paths:
            existing_path.unlink()
            sync_path(state_directory)
    return bool(paths)


class FailedCheckFile:
    """Holds the failure with the lowest record index, and the failure that was cleared last."""

    def __init__(
        self, state_directory: Path, monitor: Monitor, get_run_id: Callable[[], RunId] = RunId
    ) -> None:
        self._get_run_id = get_run_id
        self.failure: FailedCheck | None = None
        self._reporter_name = monitor.party_name
        self._file = _get_file(state_directory)
        self._monitor = monitor
        self._run_id = RunId()
        self._reports: frozenset[FailureReport] = frozenset()
        self.cleared_index = read_cleared_index(state_directory)
        cleared_path = state_directory / f"{_CLEARED_PREFIX}{self.cleared_index}"
        self._cleared = StateFile(cleared_path, _Content).read_cached_value()
        if stored := _read_content(state_directory, monitor.party_name, get_run_id()):
            self.failure, self._reporter_name, self._run_id, _ = stored
            self._reports = _get_reports(stored)
        elif get_run_id().run_hash:
            # Another run's file would count again if this node lost its chain or head.
            _remove_failure_files(state_directory)

    def record_failure(
        self, failure: FailedCheck, reporter_name: str, epoch: Epoch | None = None
    ) -> bool:
        """Store and log the failure and return True, unless it or an earlier one is known."""
        reports, epoch, clearing_count = self._reports, epoch or Epoch(), 0
        if cleared := self.find_own_clearing():
            reports |= {report for report in cleared[1] if report.record_index == failure.index}
            newest = max(cleared[1])
            epoch, clearing_count = max(epoch, newest.epoch), newest.clearing_count + 1
        key = reporter_name, failure.failed_attempt
        if all(key != (report.reporter_name, report.failed_attempt) for report in reports):
            reports |= {FailureReport(epoch, clearing_count, *key, failure.index)}
        return self._store_failure(failure, reporter_name, reports)

    def adopt_checks(self, failed: ReportedFailure | None, cleared: ReportedFailure | None) -> bool:
        """Merge the state of this server's other coordinator. Return whether `failed` is new.

        The clearings are united, so no party's report replaces that of another party.
        """
        own = self.find_own_clearing()
        if cleared:
            failure, reports = cleared
            if own:
                failure, reports = max(own[0], failure, key=lambda x: x.index), own[1] | reports
            if (failure, reports) != own:
                name, self.cleared_index = max(reports).reporter_name, failure.index
                self._cleared = _Content(failure, name, self._get_run_id(), reports)
                with contextlib.suppress(OSError, StorageError):
                    _write_cleared_file(self._file.path.parent, self._cleared)
        if failed is None:
            return False
        failure, reports = failed
        newest = max(reports, key=lambda x: (x.failed_attempt == failure.failed_attempt, x))
        return self._store_failure(failure, newest.reporter_name, self._reports | reports)

    def _store_failure(
        self, failure: FailedCheck, reporter_name: str, reports: frozenset[FailureReport]
    ) -> bool:
        previous_reports, self._reports = self._reports, reports
        if self.failure is not None and self.failure.index <= failure.index:
            if reports != previous_reports:
                self._write_failure(self.failure)
            return False
        self.failure, self._reporter_name = failure, reporter_name
        self._monitor.record_event(
            "failed_check", index=failure.index, party=reporter_name, reason=failure.reason
        )
        self._run_id = self._get_run_id()
        self._write_failure(failure)
        return True

    def _write_failure(self, failure: FailedCheck) -> None:
        content = _Content(failure, self._reporter_name, self._run_id, self._reports)
        try:
            self._file.replace_value(content)
        except StorageError:
            # An empty file needs no data block, and counts as a failure. If it cannot be created
            # either, the two other parties' files remain.
            path, run_text = self._file.path, "-".join(map(bytes.hex, content.run_id))
            with contextlib.suppress(OSError):
                path.with_name(f"{path.name}.{failure.index}.{run_text}").touch(PRIVATE_MODE)
                sync_path(path.parent)

    def find_own_clearing(self) -> ReportedFailure | None:
        """Return this run's failure that was cleared last."""
        cleared = self._cleared
        if cleared is None or cleared.run_id.differs_from(self._get_run_id()):
            return None
        return cleared.failure, _get_reports(cleared)

    def find_cleared_failure(self, reporter_name: str) -> FailedCheck | None:
        """Return the newest cleared failure that `reporter_name` had reported."""
        cleared = self.find_own_clearing()
        if cleared is None or not (reports := _select_newest_reports(cleared[1], reporter_name)):
            return None
        attempt = min(self.list_required_attempts(reporter_name), default=b"")
        return FailedCheck(min(x.record_index for x in reports), cleared[0].reason, attempt)

    def list_required_attempts(self, reporter_name: str) -> list[bytes]:
        """Return the known attempts of the party's newest cleared reports. It must clear one."""
        reports = _get_reports(self._cleared) if self._cleared else frozenset()
        newest_reports = _select_newest_reports(reports, reporter_name)
        return [report.failed_attempt for report in newest_reports if report.failed_attempt]

    def list_cleared_attempts(self) -> tuple[bytes, ...]:
        reports = _get_reports(self._cleared) if self._cleared else frozenset()
        return tuple(sorted(report.failed_attempt for report in reports))

    def find_own_failure(self) -> ReportedFailure | None:
        """Return the failure and its reports, unless the file has turned out as another run's."""
        if self.failure is None or self._run_id.differs_from(self._get_run_id()):
            return None
        return self.failure, self._reports

    def describe_failure(self) -> str:
        return quote_claim(self._reporter_name, self.failure.reason) if self.failure else ""

    def allows_opening(self, kind: Kind) -> bool:
        """Return whether a new attempt may open. A checkpoint or an export has no range check."""
        return self.failure is None or kind not in ROW_KINDS

    def allows_commit(self, attempt: Attempt) -> bool:
        """Return whether an open attempt may finish. Those before the failed one do."""
        is_earlier = self.failure is not None and attempt.index < self.failure.index
        return is_earlier or self.allows_opening(attempt.kind)


def clear_failed_check(state_directory: Path) -> bool:
    """Mark the stored failure as cleared, and return whether there was one."""
    if not (state_directory / LOCK_FILE_NAME).is_file():
        raise ConfigError(f"{state_directory} is not a node's state directory; check the path")
    with translate_os_errors(state_directory / FAILED_CHECK_FILE_NAME):
        DirectoryLock(state_directory).release()  # A running node would still have it in memory.
        if content := _read_content(state_directory, "", RunId()):
            _write_cleared_file(state_directory, content)
    return _remove_failure_files(state_directory)


def _write_cleared_file(state_directory: Path, content: _Content) -> None:
    cleared_path = state_directory / f"{_CLEARED_PREFIX}{content.failure.index}"
    for path in _find_cleared_indexes(state_directory):
        path.unlink()
    cleared_path.touch(PRIVATE_MODE)
    sync_path(state_directory)
    with contextlib.suppress(DiskFullError):
        StateFile(cleared_path, _Content).replace_value(content)


def read_cleared_index(state_directory: Path) -> int:
    """Return the record index of the failure that was cleared last, or 0."""
    return max(_find_cleared_indexes(state_directory).values(), default=0)


def _find_cleared_indexes(state_directory: Path) -> dict[Path, int]:
    return {
        path: int(suffix)
        for path in state_directory.glob(f"{_CLEARED_PREFIX}*")
        if (suffix := path.name.removeprefix(_CLEARED_PREFIX)).isdecimal()
    }
