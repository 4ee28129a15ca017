"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

JobArgument = Annotated[Path, Argument(metavar="JOB", help="The job file.")]
JobOption = Annotated[Path, Option("--job", help="The job file.")]
ConsortiumOption = Annotated[Path, Option("--consortium", help="The consortium file.")]
IdentityOption = Annotated[
    Path, Option("--identity", help="The directory that `duotrain keygen` created.")
]
StateDirectoryOption = Annotated[
    Path, Option("--state-dir", help="The directory for this node's state and logs.")
]
DataDirectoryOption = Annotated[
    Path,
    Option("--data-dir", help="A directory with one table per silo: a file, or its part files."),
]
RunDirectoryOption = Annotated[
    Path, Option("--run-dir", help="The directory for every party's keys, state and logs.")
]
StepsOption = Annotated[
    int | None,
    Option("--steps", min=0, help="The step to stop at. Default: the job's last step."),
]
ReplayOption = Annotated[
    Path | None,
    Option("--replay", metavar="STATE_DIR", help="Take each step's plan from this server's log."),
]
ValidationOption = Annotated[
    Path | None, Option("--validation", help="A Parquet or CSV file of validation rows.")
]
GradientSharingOption = Annotated[
    bool,
    Option(
        "--allow-gradient-sharing",
        help="Accept a job that shows gradients, logits or intermediate models to other banks.",
    ),
]
IntermediateValidationOption = Annotated[
    bool,
    Option(
        "--allow-intermediate-validation",
        help="Accept an evaluation, and metrics before the end of a private job. "
        "--allow-gradient-sharing implies it.",
    ),
]
PlaintextOption = Annotated[
    bool,
    Option(
        "--allow-plaintext",
        help='Accept mode = "plaintext", in which the orchestrator reads activations and labels.',
    ),
]
JsonOption = Annotated[bool, Option("--json", help="Print JSON.")]

DEFAULT_JOB = Path("job.toml")
DEFAULT_CONSORTIUM = Path("consortium.toml")
