"""The `check` command."""

from pathlib import Path
from typing import Annotated

from typer import Option

from duotrain.cli.display import print_json
from duotrain.cli.ownership import preserve_ownership
from duotrain.cli.parameters import (
    DEFAULT_CONSORTIUM,
    DEFAULT_JOB,
    ConsortiumOption,
    GradientSharingOption,
    IdentityOption,
    IntermediateValidationOption,
    JobOption,
    JsonOption,
    PlaintextOption,
    StateDirectoryOption,
    ValidationOption,
)
from duotrain.errors import ConfigError


def check_party(
    *,
    job: JobOption = DEFAULT_JOB,
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    identity: IdentityOption,
    state_directory: StateDirectoryOption,
    data: Annotated[Path | None, Option(help="A silo's Parquet or CSV file.")] = None,
    validation: ValidationOption = None,
    allows_gradient_sharing: GradientSharingOption = False,
    allows_intermediate_validation: IntermediateValidationOption = False,
    allows_plaintext: PlaintextOption = False,
    total_rows: Annotated[
        int | None,
        Option(min=1, help="The rows of all silos together. Default: assume equal silos."),
    ] = None,
    offline: Annotated[bool, Option("--offline", help="Do not contact the servers.")] = False,
    wait: Annotated[
        float, Option(min=0, metavar="SECONDS", help="Retry unreachable servers for this long.")
    ] = 0,
    save: Annotated[
        Path | None, Option(help="Write this party's measurements, for another party's --with.")
    ] = None,
    others: Annotated[
        list[Path] | None,
        Option("--with", help="Include another party's saved measurements. Repeatable."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Test one party's job, data, certificates, memory, disk and links, and predict the speed."""
    from duotrain.preflight.checks import Preflight, PreflightOptions

    options = PreflightOptions(
        job,
        consortium,
        identity,
        state_directory,
        data,
        validation,
        total_rows,
        offline,
        wait,
        save,
        others or (),
        allows_gradient_sharing,
        allows_plaintext,
        allows_intermediate_validation,
    )
    failed_names = []
    with preserve_ownership(state_directory):
        for result in Preflight(options).run_checks():
            if as_json:
                print_json(result)
            else:
                print(f"{result.outcome:<7} {result.name:<12} {result.message}", flush=True)
            if result.outcome == "failed":
                failed_names.append(result.name)
    if failed_names:
        raise ConfigError(
            f"these checks failed: {', '.join(dict.fromkeys(failed_names))}; "
            "apply the remedy that each one names"
        )
