"""Shows the silos' warnings about their data in the terminal of a local or central run."""

import sys
from collections.abc import Iterable
from pathlib import Path

from duotrain.launcher.run_directory import get_replica_name
from duotrain.monitoring.status_files import read_json_lines
from duotrain.silo.state_files.validation_log import VALIDATION_FILE_NAME
from duotrain.training.released_scores import format_margin_warning
from duotrain.training.silo_rows.silo_profile import read_silo_profile

MAX_PRINTED_WARNING_COUNT = 20


class WarningPrinter:
    """Prints each warning once."""

    def __init__(self, run_directory: Path, silo_names: Iterable[str]) -> None:
        self._directories = {name: run_directory / get_replica_name(name, 0) for name in silo_names}
        self._known_lines: set[str] = set()

    def print_new_warnings(self) -> None:
        lines = [
            line
            for name, directory in self._directories.items()
            if (profile := read_silo_profile(directory))
            for warning in profile.warnings
            if (line := f"{name}: {warning}") not in self._known_lines
        ]
        self._known_lines.update(lines)
        print_warnings(lines)

    def print_margin_warnings(self) -> None:
        """Call once the run has finished."""
        lines = [
            f"{name}: {warning}"
            for name, directory in self._directories.items()
            for entry in read_json_lines(directory / VALIDATION_FILE_NAME, ["own"])[-1:]
            if (warning := format_margin_warning(entry["own"]))
        ]
        print_warnings(lines[:MAX_PRINTED_WARNING_COUNT])


def print_warnings(lines: list[str]) -> None:
    if (omitted_count := len(lines) - MAX_PRINTED_WARNING_COUNT) > 0:
        lines[MAX_PRINTED_WARNING_COUNT:] = [
            f"{omitted_count:,} more; `duotrain check` shows all of a silo's warnings"
        ]
    for line in lines:
        print(f"warning: {line}", file=sys.stderr)
