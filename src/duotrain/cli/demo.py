"""The commands that need no data of their own: `synth` and `demo`."""

import contextlib
import tempfile
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from duotrain.cli.display import create_console, create_table
from duotrain.cli.training import run_launcher, verify_run
from duotrain.data.synthetic.generator import divide_rows, write_synthetic
from duotrain.data.synthetic.profiles import PROFILES
from duotrain.inspection.formatting import format_metric
from duotrain.launcher.local import LocalOptions

DEMO_SILO_COUNT = 14
DEMO_ROW_COUNT = 200_000


def generate_data(
    directory: Annotated[Path, Argument(metavar="DIR", help="Where to write job.toml and data/.")],
    silos: Annotated[int, Option(help="The number of banks. Sizes follow 1/rank.")] = 14,
    rows: Annotated[int, Option(help="The number of rows over all banks.")] = 2_000_000,
    profile: Annotated[str, Option(help=f"One of: {', '.join(PROFILES)}.")] = "benchmark",
    seed: Annotated[int, Option(min=0, help="The seed of the data and of the job.")] = 7,
    fraud_rate: Annotated[float | None, Option(help="Default: the profile's.")] = None,
    steps: Annotated[
        int | None, Option(min=1, help="The job's training.steps. Default: the profile's.")
    ] = None,
) -> None:
    """Write a job file and synthetic transactions for uneven banks."""
    write_synthetic(
        directory, silos, rows, profile=profile, seed=seed, fraud_rate=fraud_rate, steps=steps
    )
    print(f"Wrote {directory / 'job.toml'}, and {rows:,} rows in {silos} files to {directory}/data")


def run_demo(
    directory: Annotated[
        Path | None, Option(help="Keep the job, the data and the run here. Default: discard them.")
    ] = None,
    steps: Annotated[int | None, Option(min=1, help="The number of steps.")] = None,
) -> None:
    """Train 14 synthetic banks securely, and compare the model with central training."""
    with contextlib.ExitStack() as cleanup:
        root = directory or Path(cleanup.enter_context(tempfile.TemporaryDirectory("-duotrain")))
        write_synthetic(root, DEMO_SILO_COUNT, DEMO_ROW_COUNT, profile="demo", steps=steps)
        sizes = divide_rows(DEMO_SILO_COUNT, DEMO_ROW_COUNT)
        print(f"Generated {len(sizes)} banks with {sizes.min():,} to {sizes.max():,} rows each.")
        print(
            "Training in secure mode: two servers and every bank are processes on TLS.", flush=True
        )
        paths = root / "job.toml", root / "data", root / "run"
        result = run_launcher(LocalOptions(*paths))
        print(f"Committed {result['steps']} steps at {result['steps_per_minute']:,.0f} per minute.")
        print("\nTraining centrally on the same batches, for comparison.", flush=True)
        verify_run(*paths)
    metrics = result["validation"]
    positive_count, row_count = metrics["positive_count"], metrics["row_count"]
    fraud_rate = positive_count / row_count
    print(f"\nHoldout set: {row_count:,.0f} transactions, {positive_count:,.0f} of them fraud.")
    rows = [
        ("Average precision", format_metric(metrics, "average_precision"), f"{fraud_rate:.3f}"),
        ("ROC AUC", format_metric(metrics, "roc_auc"), "0.500"),
        ("Recall at 1% false positives", format_metric(metrics, "recall"), "0.010"),
    ]
    create_console().print(create_table(("Metric", "Model", "Random scores"), rows))
