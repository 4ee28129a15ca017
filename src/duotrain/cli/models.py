"""The commands that use a released model: `export` and `predict`."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from duotrain import api

ModelArgument = Annotated[
    Path,
    Argument(
        metavar="MODEL",
        help="A model.safetensors file, or the silo state or run directory that holds one.",
    ),
]


def export_model(
    model: ModelArgument,
    output: Annotated[
        Path, Option("--output", "-o", help="The file to write: *.safetensors or *.onnx.")
    ],
) -> None:
    """Write the released model as safetensors, or as ONNX with the preprocessing."""
    api.export_model(model, output)
    print(f"Wrote {output}")


def predict_scores(
    model: ModelArgument,
    data: Annotated[Path, Argument(metavar="DATA", help="The Parquet or CSV file to score.")],
    output: Annotated[
        Path, Option("--output", "-o", help="The file to write: *.csv or *.parquet.")
    ],
) -> None:
    """Score every row of a file with the released model, in this process."""
    print(f"Wrote {api.predict_file(model, data, output):,} scores to {output}")
