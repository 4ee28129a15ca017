"""The `status` command."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

from rich.console import Group, RenderableType
from rich.live import Live
from typer import Option

from duotrain.cli.display import (
    create_console,
    create_table,
    describe_waits,
    print_json,
)
from duotrain.cli.parameters import JsonOption
from duotrain.errors import ConfigError
from duotrain.inspection.formatting import format_duration, format_metrics
from duotrain.inspection.status import RunStatus, get_party_status
from duotrain.inspection.timing import StepTiming, get_step_timing
from duotrain.launcher.status import get_run_status
from duotrain.monitoring.status_files import TIMING_FILE

WATCH_INTERVAL_SECONDS = 0.5


def print_status(
    run_directory: Annotated[
        Path | None, Option("--run-dir", help="The run directory of `duotrain local`.")
    ] = None,
    state_directory: Annotated[
        Path | None, Option("--state-dir", help="The state directory of one node.")
    ] = None,
    as_json: JsonOption = False,
    watch: Annotated[bool, Option("--watch", help="Refresh until the run ends.")] = False,
    timing: Annotated[
        bool, Option("--timing", help="Show time by phase, bytes by link and rounds per step.")
    ] = False,
) -> None:
    """Show the committed step, the rate, the remaining time and who is late."""
    directory = run_directory or state_directory
    if directory is None or (run_directory and state_directory):
        raise ConfigError("pass either --run-dir for a local run, or --state-dir for one node")
    get_status = get_run_status if run_directory else get_party_status

    def show_until_end(show: Callable[[RunStatus], None]) -> None:
        while True:
            status = get_status(directory)
            show(status)
            if not watch or status.state in ("finished", "failed"):
                return
            time.sleep(WATCH_INTERVAL_SECONDS)

    def render_status(status: RunStatus) -> RenderableType:
        if not timing:
            return _render_status(status)
        return Group(_render_status(status), "", _render_timing(_collect_timing(directory)))

    console = create_console()
    if as_json:
        show_until_end(lambda status: print_json(_collect_timing(directory) if timing else status))
    elif watch and console.is_terminal:
        with Live(console=console, auto_refresh=False) as live:
            show_until_end(lambda status: live.update(render_status(status), refresh=True))
    else:
        show_until_end(lambda status: console.print(render_status(status)))


def _render_status(status: RunStatus) -> RenderableType:
    remaining_seconds = status.remaining_seconds
    rows = [
        ("Party", status.party),
        ("State", status.state),
        ("Detail", status.detail),
        (
            "Committed step",
            f"{status.committed_step} of {status.stop_step or status.committed_step}",
        ),
        ("Steps per minute", f"{status.steps_per_minute:,.1f}"),
        ("Time remaining", "" if remaining_seconds is None else format_duration(remaining_seconds)),
        ("Waiting for", describe_waits(status)),
        ("Dropped attempts", str(status.dropped_attempt_count or "")),
        ("Validation", format_metrics(status.validation)),
        ("Records to copy", str(status.uncopied_record_count or "")),
    ]
    return create_table((), [row for row in rows if row[1]])


def _collect_timing(directory: Path) -> dict[str, StepTiming]:
    """Return the timing of each node at or below `directory`, by relative state directory."""
    paths = [
        path for prefix in ("", "*/", "*/*/") for path in directory.glob(f"{prefix}{TIMING_FILE}*")
    ]
    timings = {
        str(node_directory.relative_to(directory)): get_step_timing(node_directory)
        for node_directory in sorted({path.parent for path in paths})
    }
    return {name: timing for name, timing in timings.items() if timing is not None}


def _render_timing(timings: dict[str, StepTiming]) -> RenderableType:
    if not timings:
        return "No step has been timed yet."
    tables: list[RenderableType] = []
    for name, timing in timings.items():
        phases = sorted(timing.seconds_by_phase.items(), key=lambda item: item[1])
        links = sorted(timing.bytes_by_link.items())
        title = (
            f"{'This node' if name == '.' else name}: mean of the last {timing.step_count} "
            f"step(s), {timing.round_count:.0f} rounds between the servers"
        )
        tables += [
            title,
            create_table(
                ("Phase", "Ends at, ms"),
                [(phase, f"{1e3 * value:11,.1f}") for phase, value in phases],
            ),
            "",
            create_table(
                ("Link", "MB per step"), [(link, f"{value / 1e6:11,.3f}") for link, value in links]
            ),
        ]
    return Group(*tables)
