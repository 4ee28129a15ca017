"""The report of an agent's state directory: the runs of each sweep, side by side."""

from collections import defaultdict
from pathlib import Path
from xml.etree.ElementTree import Element

from duotrain.agent.run_list import RunInfo, read_run_list
from duotrain.inspection.formatting import format_metric
from duotrain.nn.metrics.metric_bounds import BOUND_NAMES
from duotrain.report.markup import create_note, create_table
from duotrain.report.page import write_page


def write_comparison_page(state_directory: Path, output_path: Path) -> None:
    """Write one table per sweep, the newest first."""
    runs_by_sweep = defaultdict[tuple[str, str], list[RunInfo]](list)
    for run in read_run_list(state_directory).runs:
        if not run.verified_run_id:
            runs_by_sweep[run.submitter, run.sweep_id].append(run)
    sections = {
        f"Sweep {number}: {runs[0].dataset}, submitted by {runs[0].submitter}": _create_sweep(runs)
        for number, runs in reversed(list(enumerate(runs_by_sweep.values(), 1)))
    }
    sections = sections or {"Runs": [create_note("No run has been submitted.")]}
    write_page(output_path, "Comparison of runs", sections)


def _create_sweep(runs: list[RunInfo]) -> list[Element]:
    keys = list(dict.fromkeys(key for run in runs for key in run.parameters))
    names = dict.fromkeys(name for run in runs for name in run.validation)
    metric_names = [name for name in names if name not in BOUND_NAMES]
    rows = [
        (
            run.id[:12],
            f"{run.state}: {run.reason}" if run.reason else run.state,
            *(run.parameters.get(key, "") for key in keys),
            f"{run.committed_step:,}",
            *(format_metric(run.validation, n) if run.validation else "" for n in metric_names),
            (run.model_digest or "")[:12],
        )
        for run in runs
    ]
    table = create_table(("Run", "State", *keys, "Step", *metric_names, "Model"), rows)
    note = "No run has final metrics. Only banks see them, and only if there are validation rows."
    return [table] if metric_names else [table, create_note(note)]
