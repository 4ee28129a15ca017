"""The commands on state directories: `log`, `evidence`, `audit`, `report`, `clear-failure`."""

import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from duotrain.audit.evidence import Finding, has_evidence
from duotrain.audit.log_audit import read_evidence
from duotrain.cli.display import print_json
from duotrain.cli.models import FactoriesOption
from duotrain.cli.parameters import JsonOption
from duotrain.errors import ConfigError, HaltError
from duotrain.inspection.formatting import format_names
from duotrain.inspection.step_log import iterate_steps
from duotrain.launcher.run_directory import RunDirectory

StateDirectoriesArgument = Annotated[
    list[Path] | None, Argument(metavar="STATE_DIR...", help="State directories of one run.")
]
AllPartiesOption = Annotated[
    Path | None, Option("--run-dir", help="Use every state directory of this local run.")
]
TrustedConsortiumOption = Annotated[
    Path | None,
    Option(
        "--consortium",
        help="Require every evidence file to be signed with a certificate of this consortium file.",
    ),
]
ModelOption = Annotated[
    Path | None,
    Option(
        "--model",
        metavar="FILE",
        exists=True,
        dir_okay=False,
        help="Check that this .safetensors or .onnx file is the run's released model.",
    ),
]


def print_log(
    state_directory: Annotated[
        Path, Argument(metavar="STATE_DIR", help="A server's state directory.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Print one line per committed step."""
    for step in iterate_steps(state_directory):
        if as_json:
            print_json(step)
            continue
        committed_at = datetime.fromtimestamp(step["committed_at"], UTC)
        row_counts = [count for count in step["row_counts"].values() if count]
        print(
            f"step {step['step']}  {committed_at.isoformat(timespec='milliseconds')}  "
            f"record {step['record_hash'][:16]}  attempt {step['attempt'][:16]}  "
            f"{sum(row_counts)} rows from {len(row_counts)} of {len(step['row_counts'])} silos"
        )


def write_evidence(
    state_directories: StateDirectoriesArgument = None,
    run_directory: AllPartiesOption = None,
    *,
    output: Annotated[Path, Option("--output", "-o", help="The JSON file to write.")],
    identity: Annotated[
        Path | None, Option(help="The identity that signs. Default: the one that each node used.")
    ] = None,
    consortium: Annotated[
        Path | None, Option(help="The consortium file. Default: the one that each node used.")
    ] = None,
    factories: FactoriesOption = None,
) -> None:
    """Write and sign what `audit` needs from these nodes: no key, seed, share, weight or row."""
    from duotrain.audit.signing import write_evidence_file

    directories = select_directories(state_directories, run_directory)
    for directory in directories:
        if directory in (state_directories or ()) and not has_evidence(directory):
            raise ConfigError(
                f"{directory} has no chain, silo head or fingerprint log; "
                "pass the --state-dir of a node that has run"
            )
        if output.resolve().is_relative_to(directory.resolve()) and output.exists():
            raise ConfigError(
                f"--output would replace {output} in a state directory; choose another path"
            )
    nodes, signer_names, warnings = write_evidence_file(
        directories, output, identity, consortium, factories or ()
    )
    for warning in warnings:
        print(f"warning: {warning}", file=sys.stderr)
    signers = f", signed by {format_names(signer_names)}" if signer_names else ""
    print(f"Wrote the evidence of {len(nodes)} node(s) to {output}{signers}")
    if finding_count := sum(len(node.findings) for node in nodes):
        print(f"It records {finding_count} finding(s), which `duotrain audit` lists.")


def audit_logs(
    paths: Annotated[
        list[Path] | None,
        Argument(metavar="PATH...", help="Evidence files or state directories of one run."),
    ] = None,
    run_directory: AllPartiesOption = None,
    consortium: TrustedConsortiumOption = None,
    model: ModelOption = None,
    factories: FactoriesOption = None,
    requires_verification: Annotated[
        bool, Option("--require-verification", help="Fail unless the model is verified.")
    ] = False,
    allows_partial: Annotated[
        bool,
        Option(
            "--allow-partial", help="Do not fail for evidence that is missing or unauthenticated."
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Check the signatures, the servers' logs, the seeds, the model and its verification."""
    from duotrain.audit.run_audit import audit_run
    from duotrain.audit.summary import list_summary_lines

    evidence = read_evidence(select_directories(paths, run_directory))
    result = audit_run(evidence, consortium, model, factories or ())
    # State directories alone are one party's check of its own nodes.
    is_of_all_parties = consortium or any(node.directory is None for node in evidence)
    if is_of_all_parties and not allows_partial and (missing := result.describe_missing_evidence()):
        remedy = "give every party's signed evidence and --consortium, or pass --allow-partial"
        result.add_findings([Finding("completeness", f"{missing}; {remedy}")] * result.is_passing)
    if requires_verification and result.is_passing and not result.is_verified:
        result.add_findings([Finding("verification", result.unverified_reason)])
    if as_json:
        print_json(result)
    else:
        print(*list_summary_lines(result, model), sep="\n")
    if [finding.check for finding in result.findings] == ["completeness"]:
        raise HaltError(f"the audit is partial: {result.findings[0].message}")
    if not result.is_passing:
        raise HaltError(
            f"the audit has {len(result.findings)} finding(s); keep the state directories "
            "unchanged and follow the recovery runbook"
        )


def write_report(
    state_directory: Annotated[
        Path,
        Argument(metavar="STATE_DIR", help="A node's state directory, or an agent's."),
    ],
    output: Annotated[Path, Option(help="The HTML file to write.")] = Path("report.html"),
    others: Annotated[
        list[Path] | None,
        Option(
            "--with",
            metavar="PATH",
            help="Another party's evidence file for the audit, or its state directory for the "
            "audit and the stalls. Repeatable. Default: the parties of a local run.",
        ),
    ] = None,
    consortium: TrustedConsortiumOption = None,
    model: ModelOption = None,
    factories: FactoriesOption = None,
) -> None:
    """Write a self-contained HTML page: the audit, metrics, throughput, stalls and recoveries."""
    from duotrain.agent.run_list import is_agent_directory
    from duotrain.report.comparison import write_comparison_page
    from duotrain.report.page import write_report_page

    if is_agent_directory(state_directory):
        if model or consortium:
            raise ConfigError(
                "--model and --consortium need one run; pass its state_dir from `duotrain runs`"
            )
        write_comparison_page(state_directory, output)
    else:
        write_report_page(state_directory, output, others, consortium, model, factories or ())
    print(f"Wrote {output}")


def clear_failure(
    state_directories: StateDirectoriesArgument = None, run_directory: AllPartiesOption = None
) -> None:
    """Allow the run to continue after a failed range check. Every party must do this."""
    from duotrain.runtime.failed_checks import clear_failed_check

    directories = select_directories(state_directories, run_directory, is_for_audit=False)
    count = sum(map(clear_failed_check, directories))
    print(
        f"Cleared a failed range check in {count} of {len(directories)} state directories. "
        "Restart the nodes once every party has cleared it."
    )


def select_directories(
    state_directories: list[Path] | None, run_directory: Path | None, is_for_audit: bool = True
) -> list[Path]:
    directories = list(state_directories or ())
    for directory in directories:
        if RunDirectory(directory).lock_path.exists():
            raise ConfigError(f"{directory} is the directory of a local run; pass it as --run-dir")
    if run_directory is not None:
        run = RunDirectory(run_directory)
        directories += run.find_state_directories(includes_workers=is_for_audit)
        if is_for_audit:
            directories += run.list_party_directories()
    if not directories:
        raise ConfigError("no state directory found; pass some, or the --run-dir of a local run")
    return directories
