"""The mean cost of a node's recent steps, for `duotrain status --timing`."""

from collections import Counter
from pathlib import Path

import msgspec

from duotrain.monitoring.status_files import TIMING_FILE, read_json_lines

TIMING_WINDOW_STEPS = 100


class StepTiming(msgspec.Struct):
    """The mean cost of a node's last `step_count` steps."""

    step_count: int
    seconds_by_phase: dict[str, float]
    bytes_by_link: dict[str, float]
    round_count: float


def get_step_timing(state_directory: Path) -> StepTiming | None:
    """Return the mean cost of the node's recent steps, or None if it has recorded none."""
    keys = "seconds_by_phase", "bytes_by_link", "round_count"
    entries = read_json_lines(state_directory / TIMING_FILE, keys)[-TIMING_WINDOW_STEPS:]
    if not entries:
        return None

    def compute_means(key: str) -> dict[str, float]:
        totals: Counter[str] = Counter()
        for entry in entries:
            totals.update(entry[key])
        return {name: total / len(entries) for name, total in totals.items()}

    return StepTiming(
        len(entries),
        compute_means("seconds_by_phase"),
        compute_means("bytes_by_link"),
        sum(entry["round_count"] for entry in entries) / len(entries),
    )
