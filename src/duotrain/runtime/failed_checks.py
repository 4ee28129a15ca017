"""A party's durable memory of a failed range check.

A server that adds errors to its shares can make a check's result depend on a secret. A failure is
therefore final, so that it cannot repeat this with other errors.
"""

import contextlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from duotrain.config.run_table import RunId
from duotrain.errors import ConfigError, CorruptFileError, DiskFullError, StorageError, quote_claim
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol.messages import Attempt, FailedCheck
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
    later_reporter_names: tuple[str, ...] = ()


def read_failed_check(
    state_directory: Path, party_name: str, run_id: RunId
) -> tuple[FailedCheck, str] | None:
    """Return the stored failure and its reporter. A corrupt file counts as party_name's failure.

    A restore in place can leave the file of another run, which is ignored.
    """
    content = _read_content(state_directory, party_name, run_id)
    return None if content is None else (content.failure, content.reporter_name)


def _list_reporters(content: _Content) -> tuple[str, ...]:
    return tuple(sorted({content.reporter_name, *content.later_reporter_names}))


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
    """Holds the failure with the lowest record index."""

    def __init__(
        self, state_directory: Path, monitor: Monitor, get_run_id: Callable[[], RunId] = RunId
    ) -> None:
        self._get_run_id = get_run_id
        self.failure: FailedCheck | None = None
        self._reporter_name = monitor.party_name
        self._file = _get_file(state_directory)
        self._monitor = monitor
        self._run_id = RunId()
        self._later_reporter_names: tuple[str, ...] = ()
        self.cleared_index = read_cleared_index(state_directory)
        cleared_path = state_directory / f"{_CLEARED_PREFIX}{self.cleared_index}"
        self._cleared = StateFile(cleared_path, _Content).read_cached_value()
        if stored := _read_content(state_directory, monitor.party_name, get_run_id()):
            self.failure, self._reporter_name, self._run_id, self._later_reporter_names = stored
        elif get_run_id().run_hash:
            # Another run's file would count again if this node lost its chain or head.
            _remove_failure_files(state_directory)

    def record_failure(self, failure: FailedCheck, reporter_name: str) -> bool:
        """Store and log the failure and return True, unless it or an earlier one is known."""
        if self.failure is not None and self.failure.index <= failure.index:
            if reporter_name not in (self._reporter_name, *self._later_reporter_names):
                self._later_reporter_names += (reporter_name,)
                self._write_failure(self.failure)
            return False
        if self.failure is not None:
            self._later_reporter_names += (self._reporter_name,)
        elif self._cleared and self._cleared.failure.index == failure.index:
            self._later_reporter_names = _list_reporters(self._cleared)
        self.failure, self._reporter_name = failure, reporter_name
        self._monitor.record_event(
            "failed_check", index=failure.index, party=reporter_name, reason=failure.reason
        )
        self._run_id = self._get_run_id()
        self._write_failure(failure)
        return True

    def _write_failure(self, failure: FailedCheck) -> None:
        content = _Content(failure, self._reporter_name, self._run_id, self._later_reporter_names)
        try:
            self._file.replace_value(content)
        except StorageError:
            # An empty file needs no data block, and counts as a failure. If it cannot be created
            # either, the two other parties' files remain.
            path, run_text = self._file.path, "-".join(map(bytes.hex, content.run_id))
            with contextlib.suppress(OSError):
                path.with_name(f"{path.name}.{failure.index}.{run_text}").touch(PRIVATE_MODE)
                sync_path(path.parent)

    def find_cleared_failure(self, reporter_name: str) -> FailedCheck | None:
        """Return this run's failure that was cleared last, if `reporter_name` had reported it."""
        cleared = self._cleared
        if cleared is None or cleared.run_id.differs_from(self._get_run_id()):
            return None
        return cleared.failure if reporter_name in _list_reporters(cleared) else None

    def find_own_failure(self) -> tuple[FailedCheck, tuple[str, ...]] | None:
        """Return the failure and its reporters, unless the file has turned out as another run's."""
        if self.failure is None or self._run_id.differs_from(self._get_run_id()):
            return None
        return self.failure, (self._reporter_name, *self._later_reporter_names)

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
            for path in _find_cleared_indexes(state_directory):
                path.unlink()
            cleared_path = state_directory / f"{_CLEARED_PREFIX}{content.failure.index}"
            cleared_path.touch(PRIVATE_MODE)
            sync_path(state_directory)
            with contextlib.suppress(DiskFullError):
                StateFile(cleared_path, _Content).replace_value(content)
    return _remove_failure_files(state_directory)


def read_cleared_index(state_directory: Path) -> int:
    """Return the record index of the failure that was cleared last, or 0."""
    return max(_find_cleared_indexes(state_directory).values(), default=0)


def _find_cleared_indexes(state_directory: Path) -> dict[Path, int]:
    return {
        path: int(suffix)
        for path in state_directory.glob(f"{_CLEARED_PREFIX}*")
        if (suffix := path.name.removeprefix(_CLEARED_PREFIX)).isdecimal()
    }
