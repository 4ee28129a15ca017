"""Shows a silo's operator its profile, in profile.json and on standard error."""

import contextlib
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.data.profiling.profile import NumberProfile
from duotrain.data.statistics import Statistics
from duotrain.errors import StorageError
from duotrain.silo.state_files.table_digest import TableDigestFile
from duotrain.storage.output_file import replace_file
from duotrain.storage.state_file import StateFile
from duotrain.system.concurrency import run_in_daemon_thread
from duotrain.training.silo_rows.silo_data import DataSummary
from duotrain.training.silo_rows.silo_profile import (
    PROFILE_FILE_NAME,
    SiloProfile,
    add_baseline,
    iterate_profile_lines,
    restore_baseline,
)

COMPARISON_FILE_NAME = "comparison.v1"


class _Comparison(msgspec.Struct, frozen=True):
    """The fields of `SiloProfile` that need the setup record, which only the servers store."""

    table_digest: bytes
    setup_hash: bytes
    baseline_name: str
    baseline: dict[str, NumberProfile]
    warnings: list[str]


class ProfileLog:
    """Each line is logged once. A full disk does not make the methods fail."""

    def __init__(
        self, job: Job, state_directory: Path, summary: DataSummary, table_digest: bytes
    ) -> None:
        self._job, self._state_directory, self._summary = job, state_directory, summary
        self._table_digest = table_digest
        self._published: SiloProfile | None = None
        self._comparison_file = StateFile(state_directory / COMPARISON_FILE_NAME, _Comparison)

    async def publish_profile(self) -> None:
        """Other files than the run's are only logged: their profile must not replace the run's."""
        directory = self._state_directory
        is_stored = not TableDigestFile(directory, self._table_digest).has_other_digest()
        await self._publish(self._restore_profile, is_stored)

    def _restore_profile(self) -> SiloProfile:
        """A directory of release 0.3.0 has the comparison only in profile.json."""
        profile, directory = self._summary.profile, self._state_directory
        comparison = self._comparison_file.read_cached_value()
        stored = None
        if comparison is not None and comparison.table_digest == self._table_digest:
            stored = msgspec.structs.replace(profile, **msgspec.structs.asdict(comparison))
        return restore_baseline(profile, directory, stored)

    async def publish_comparison(
        self,
        statistics: Statistics,
        setup_sum: bytes,
        setup_hash: bytes,
        holdout_warnings: list[str],
    ) -> None:
        def create_profile() -> SiloProfile:
            summary, summed_moments = self._summary, np.frombuffer(setup_sum, np.int64)
            profile = add_baseline(
                summary.profile, self._job, statistics, summary.moments, summed_moments
            )
            warnings = profile.warnings + holdout_warnings
            return msgspec.structs.replace(profile, warnings=warnings, setup_hash=setup_hash)

        await self._publish(create_profile, is_stored=True)

    async def _publish(self, create_profile: Callable[[], SiloProfile], is_stored: bool) -> None:
        """The thread outlives a halt, so lines that it logged could follow the error message."""
        text = await run_in_daemon_thread(lambda: self._write_profile(create_profile(), is_stored))
        with contextlib.suppress(OSError):
            sys.stderr.write(text)

    def _write_profile(self, profile: SiloProfile, is_stored: bool) -> str:
        """Return the lines that have not been logged."""
        profile = msgspec.structs.replace(profile, table_digest=self._table_digest)
        previous, self._published = self._published, profile
        if is_stored:
            with contextlib.suppress(StorageError):
                path = self._state_directory / PROFILE_FILE_NAME
                replace_file(path, msgspec.json.encode(profile))
                comparison = msgspec.convert(profile, _Comparison, from_attributes=True)
                if profile.setup_hash and comparison != self._comparison_file.read_cached_value():
                    self._comparison_file.replace_value(comparison)
        logged_lines = set(_list_log_lines(previous) if previous else ())
        return "".join(line for line in _list_log_lines(profile) if line not in logged_lines)


def _list_log_lines(profile: SiloProfile) -> list[str]:
    lines = [f"profile: {line}\n" for line in iterate_profile_lines(profile, has_cell_values=False)]
    return lines + [f"warning: {warning}\n" for warning in profile.warnings]
