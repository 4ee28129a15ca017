"""Assembles the report from a party's state directory. The page has no script and no link."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import Element, tostring

from duotrain.audit.evidence import has_evidence
from duotrain.audit.log_audit import AuditResult, read_evidence
from duotrain.audit.run_audit import audit_run
from duotrain.audit.summary import describe_audit_evidence
from duotrain.commit.record import SERVER_NAMES
from duotrain.inspection.formatting import format_metric
from duotrain.inspection.status import RunStatus, get_party_status
from duotrain.launcher.run_directory import RunDirectory
from duotrain.model_file import Model, compute_model_digest
from duotrain.monitoring.status_files import PROGRESS_FILE, read_events, read_json_lines
from duotrain.nn.metrics.metric_bounds import BOUND_NAMES
from duotrain.report.charts import Points, create_line_chart
from duotrain.report.conclusion import create_conclusion, list_party_rows, list_run_identifiers
from duotrain.report.data_profile import create_profile_section
from duotrain.report.markup import create_element, create_note, create_table
from duotrain.report.released_model import confirm_validations, describe_released_model
from duotrain.silo.state_files.validation_log import (
    VALIDATION_FILE_NAME,
    has_damaged_entries,
    read_validations,
)
from duotrain.storage.output_file import replace_file
from duotrain.training.bank_metrics import read_bank_metrics

MAX_TABLE_ROWS = 40
_PARTY_HEADERS = ("Party", "Role", "Evidence", "Verification")

# With a replica or `defer`, a silo can be late without being awaited.
_STALL_KINDS = {"stall": "awaited", "caught_up": "late"}

_BANK_METRIC_NAMES = (
    "row_count", "positive_count", "loss", "average_precision", "roc_auc", "recall", "accuracy",
    "mean_absolute_error", "r2",
)  # fmt: skip
_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; max-width: 1000px;
       margin: 2em auto; padding: 0 1em; overflow-wrap: anywhere }
h1 { font-size: 1.6em; margin-bottom: 0 }
h2 { font-size: 1.15em; border-bottom: 1px solid #ccd3dc; margin-top: 1.8em }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { text-align: left; vertical-align: top; padding: .2em 1.6em .2em 0 }
th, td:first-child { overflow-wrap: normal }
th { color: #5a6676; font-weight: 600 }
figure { display: inline-block; width: 480px; max-width: 100%; margin: 1em 1em 0 0 }
figcaption { font-weight: 600 }
figcaption span { font-weight: 400; font-size: .85em; margin-left: 1em }
svg text { font-size: 12px; fill: #5a6676 }
svg line { stroke: #e3e7ec }
svg polyline { fill: none; stroke-width: 1.8; stroke-linejoin: round }
.note { color: #5a6676 }
.bar { background: #d1600f; height: .8em; margin-top: .35em }
.passed { color: #17743a; font-weight: 600 }
.failed { color: #b3261e; font-weight: 600 }
.open { color: #8a5a00; font-weight: 600 }
.conclusion { font-size: 1.15em; border-left: 4px solid; padding: .4em .8em; background: #f5f7fa }
td span { white-space: nowrap }
"""

Events = dict[str, list[dict[str, Any]]]
"""The entries of events.jsonl, by the name of the node that logged them."""


def write_report_page(
    state_directory: Path,
    output_path: Path,
    other_directories: Sequence[Path] | None = None,
    consortium_path: Path | None = None,
    model_path: Path | None = None,
    factories: Collection[str] = (),
) -> None:
    """Write the report. `other_directories` defaults to the parties of a surrounding local run."""
    status = get_party_status(state_directory)
    bank_directories: list[Path] = []
    if other_directories is None:
        run = RunDirectory(state_directory.resolve().parent)
        is_local_run = run.lock_path.exists()
        other_directories = [*map(run.find_active_directory, SERVER_NAMES)] if is_local_run else []
        if is_local_run:
            bank_directories = [path.resolve() for path in run.list_party_directories()]
    directories = list(dict.fromkeys(p.resolve() for p in [state_directory, *other_directories]))
    events = _read_node_events([path for path in directories if not path.is_file()])
    validations = _read_validations(state_directory)  # A chain that is read later has them all.
    nodes = read_evidence([*directories, *filter(has_evidence, bank_directories)])
    audit = audit_run(nodes, consortium_path, model_path, factories)
    model_rows, model_findings, model = describe_released_model(state_directory, nodes)
    confirmed, validation_findings = confirm_validations(state_directory, nodes, validations)
    audit.add_findings(model_findings + validation_findings)
    setup_hashes = (node.setup_hash for node in nodes if node.directory == directories[0])
    title = f"Training report for {status.party}"
    sections = {
        "Conclusion": create_conclusion(audit, model_path),
        "Run": _create_summary(status, model_rows + list_run_identifiers(audit)),
        "Parties": _create_long_table(_PARTY_HEADERS, list_party_rows(audit)),
        "Audit": _create_audit(audit),
        "Validation": _create_validation(
            validations, confirmed, status.party, model, has_damaged_entries(state_directory)
        ),
        "Released model": _create_bank_metrics(state_directory, model),
        "Data": create_profile_section(state_directory, next(setup_hashes, b"")),
        "Throughput": _create_throughput(state_directory),
        "Stalls by party": _create_stalls(events),
        "Recoveries": _create_recoveries(events),
    }
    write_page(output_path, title, sections)


def write_page(output_path: Path, title: str, sections: dict[str, list[Element]]) -> None:
    """Write a page with one section for each heading of `sections`."""
    body = create_element("body", create_element("h1", title))
    body.append(create_note(f"Written {_format_time(datetime.now(UTC).timestamp())} UTC"))
    for heading, content in sections.items():
        body.append(create_element("section", create_element("h2", heading), *content))
    policy = "default-src 'none'; style-src 'unsafe-inline'"
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        Element("meta", {"http-equiv": "Content-Security-Policy", "content": policy}),
        create_element("title", title),
        create_element("style", _STYLE),
    )
    page = tostring(create_element("html", head, body, lang="en"), "utf-8", method="html")
    replace_file(output_path, b"<!DOCTYPE html>\n" + page + b"\n")


def _read_node_events(directories: Sequence[Path]) -> Events:
    """Name each node by the shortest end of its path that no other directory has."""
    counts = Counter(path.parts[index:] for path in directories for index in range(len(path.parts)))
    events = {}
    for path in directories:
        suffixes = (path.parts[index:] for index in reversed(range(len(path.parts))))
        name = Path(*next(suffix for suffix in suffixes if counts[suffix] == 1))
        events[str(name)] = read_events(path)
    return events


def _create_summary(status: RunStatus, model_rows: list[tuple[str, str]]) -> list[Element]:
    rows = [("State", f"{status.state}: {status.detail}" if status.detail else status.state)]
    rows.append(("Committed step", f"{status.committed_step:,}"))
    return [create_table((), rows + model_rows)]


def _read_validations(state_directory: Path) -> list[dict[str, Any]]:
    entries = read_validations(state_directory)
    return [entry for entry in entries if entry["curve"].keys() >= {"recall", "precision"}]


def _create_validation(
    validations: list[dict[str, Any]],
    confirmed: list[dict[str, Any]] | None,
    party_name: str,
    model: Model | None,
    is_damaged: bool,
) -> list[Element]:
    if is_damaged:
        warning = create_note(
            f"{VALIDATION_FILE_NAME} has a damaged entry, which is omitted. To restore it, start "
            "this silo and the servers."
        )
        if not validations:
            return [warning]
        return [warning, *_create_validation(validations, confirmed, party_name, model, False)]
    if not validations:
        return [create_note("No validation has run. Only silos see metrics.")]
    if confirmed is None:
        note = "These metrics are unconfirmed: add a server's current evidence to the report."
        return [create_note(note), *_create_metrics(validations, party_name, model)]
    if not confirmed:
        return [create_note(f"The servers' evidence has no entry of {VALIDATION_FILE_NAME}.")]
    return _create_metrics(confirmed, party_name, model)


def _create_bank_metrics(state_directory: Path, model: Model | None) -> list[Element]:
    model_digest, elements = compute_model_digest(model.tensors) if model else "", []
    for name, bank in read_bank_metrics(state_directory, model_digest).items():
        columns = {f"Model on the rows of {name}": bank.model}
        if bank.incumbent:
            columns["Model on the incumbent's rows"] = bank.model_on_incumbent_rows
            suffix = f" ({bank.incumbent_column})" if bank.incumbent_column else ""
            columns[f"Incumbent score{suffix}"] = bank.incumbent
        rows = [
            [metric, *(format_metric(metrics, metric) for metrics in columns.values())]
            for metric in _BANK_METRIC_NAMES
            if metric in bank.model
        ]
        elements.append(create_table(("Metric", *columns), rows))
    return elements or [
        create_note("This party has scored no validation row with a released model.")
    ]


def _create_metrics(
    validations: list[dict[str, Any]], party_name: str, model: Model | None
) -> list[Element]:
    """The table and the curve are those of the released weights, or else of the newest entry."""
    entries = {entry["step"]: entry for entry in validations}
    weight_step = (model.best_step or model.step) if model else None
    is_released = weight_step in entries
    shown = entries[weight_step if is_released else max(entries)]
    note = (
        "These are the metrics of the released weights."
        if is_released
        else "These are not the metrics of a released model."
    )
    labels = {"consortium": "Whole consortium", "own": f"Rows of {party_name}"}
    if shown["own"].get("row_count") and "loss" not in shown["own"]:
        del labels["own"]  # The job hides its logits, so the silo has no metrics of its own.

    def get_series(metric: str) -> dict[str, Points]:
        return {
            label: [
                (step, entry[scope][metric])
                for step, entry in sorted(entries.items())
                if metric in entry[scope]
            ]
            for scope, label in labels.items()
        }

    # Release 0.3.0 logged the share of positive rows as the only point of an evaluation's curve.
    points = list(zip(shown["curve"]["recall"], shown["curve"]["precision"], strict=True))
    charts: list[tuple[str, str, dict[str, Points]]] = [
        ("Loss", "step", get_series("loss")),
        ("Average precision", "step", get_series("average_precision")),
        (
            f"Consortium's precision against recall at step {shown['step']:,}",
            "recall",
            {"consortium": points if len(points) > 1 else []},
        ),
    ]
    rows = [
        [metric, *(format_metric(shown[scope], metric) for scope in labels)]
        for metric in shown["consortium"]
        if metric not in BOUND_NAMES
    ]
    return [
        create_table((f"Metric at step {shown['step']:,}", *labels.values()), rows),
        create_note(note),
        *(create_line_chart(*chart) for chart in charts if any(chart[2].values())),
    ]


def _create_throughput(state_directory: Path) -> list[Element]:
    samples: list[dict[str, Any]] = []
    for sample in read_json_lines(state_directory / PROGRESS_FILE, ("time", "step")):
        # Release 0.1.0 sampled a silo's replay, which would appear as a burst of new steps.
        if not samples or sample.get("is_jump") or sample["step"] >= samples[-1]["step"]:
            samples.append(sample)
    if len(samples) < 2:
        return [create_note("Too few steps have been committed.")]
    is_long_run = samples[-1]["time"] - samples[0]["time"] > 600
    unit_seconds, unit_name = (60, "minutes") if is_long_run else (1, "seconds")
    steps = [((s["time"] - samples[0]["time"]) / unit_seconds, s["step"]) for s in samples]
    rates = []
    for index, ((start, first_step), (end, last_step)) in enumerate(itertools.pairwise(steps), 1):
        if end > start:
            # Neither a rewind nor a copy of another node's records trains a step.
            step_count = 0 if samples[index].get("is_jump") else last_step - first_step
            rate = 60 * step_count / ((end - start) * unit_seconds)
            rates += [(start, rate), (end, rate)]
    x_label = f"{unit_name} since {_format_time(samples[0]['time'])} UTC"
    return [
        create_line_chart("Steps per minute", x_label, {"rate": rates}),
        create_line_chart("Committed step", x_label, {"step": steps}),
    ]


def _create_stalls(events: Events) -> list[Element]:
    durations: dict[tuple[str, str, str], list[float]] = defaultdict(list)
    for observer, entries in events.items():
        for entry in entries:
            if kind := _STALL_KINDS.get(entry["event"]):
                durations[entry["party"], kind, observer].append(entry["seconds"])
    if not durations:
        return [create_note(f"No stall was logged by {', '.join(events)}.")]
    ranking = sorted(durations.items(), key=lambda item: -sum(item[1]))
    longest_total = sum(ranking[0][1]) or 1.0
    rows = [
        (
            *labels,
            str(len(seconds)),
            f"{max(seconds):.1f} s",
            f"{sum(seconds):.1f} s",
            create_element(
                "div", class_="bar", style=f"width: {240 * sum(seconds) / longest_total:.0f}px"
            ),
        )
        for labels, seconds in ranking
    ]
    headers = ("Party", "Kind", "Logged by", "Count", "Longest", "Total", "")
    return _create_long_table(headers, rows)


def _create_recoveries(events: Events) -> list[Element]:
    rows = []
    for observer, entries in events.items():
        restarts = [entry for entry in entries if entry["event"] == "start"][1:]
        others = [
            entry
            for entry in entries
            if entry["event"] in ("recovery", "refusal") or entry.get("state") == "failed"
        ]
        for entry in restarts + others:
            event: str = entry["event"]
            name = {"start": "restart", "state": "failure"}.get(event, event)
            details = ", ".join(
                f"{key}: {value}"
                for key, value in entry.items()
                if key not in ("time", "event", "state")
            )
            rows.append((_format_time(entry["time"]), observer, name, details))
    if not rows:
        return [create_note(f"No restart, recovery or refusal was logged by {', '.join(events)}.")]
    headers = ("Time (UTC)", "Logged by", "Event", "Details")
    return _create_long_table(headers, sorted(rows, reverse=True))


def _create_audit(result: AuditResult) -> list[Element]:
    outcome = "passed" if result.is_passing else "failed"
    elements = [
        create_element(
            "p",
            create_element("span", f"The audit {outcome}. ", class_=outcome),
            describe_audit_evidence(result),
        )
    ]
    if result.findings:
        rows = [(finding.check, finding.message) for finding in result.findings]
        elements += _create_long_table(("Check", "Finding"), rows)
    return elements


def _create_long_table(
    headers: Sequence[str], rows: Sequence[Sequence[Element | str]]
) -> list[Element]:
    table = create_table(headers, rows[:MAX_TABLE_ROWS])
    omitted_count = len(rows) - MAX_TABLE_ROWS
    return (
        [table, create_note(f"{omitted_count} more are omitted.")] if omitted_count > 0 else [table]
    )


def _format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%d %H:%M:%S")
