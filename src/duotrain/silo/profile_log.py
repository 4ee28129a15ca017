"""Shows a silo's operator its profile, in profile.json and on standard error."""

import contextlib
import sys
from pathlib import Path

import msgspec

from duotrain.monitoring.status_files import write_atomically
from duotrain.training.silo_profile import PROFILE_FILE_NAME, SiloProfile, iterate_profile_lines


def publish_profile(
    state_directory: Path, profile: SiloProfile, previous_profile: SiloProfile | None = None
) -> None:
    """Write the file, and log what `previous_profile` lacks. A full disk does not stop the silo."""
    if profile == previous_profile:
        return
    with contextlib.suppress(OSError):
        write_atomically(state_directory / PROFILE_FILE_NAME, msgspec.json.encode(profile))
    logged_lines = set(_list_log_lines(previous_profile) if previous_profile else ())
    with contextlib.suppress(OSError):
        sys.stderr.write("".join(x for x in _list_log_lines(profile) if x not in logged_lines))


def _list_log_lines(profile: SiloProfile) -> list[str]:
    lines = [f"profile: {line}\n" for line in iterate_profile_lines(profile, has_cell_values=False)]
    return lines + [f"warning: {warning}\n" for warning in profile.warnings]
