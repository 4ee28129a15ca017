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
FactoriesOption = Annotated[
    list[str] | None,
    Option(
        "--factory",
        metavar="MODULE:FUNCTION",
        help="Allow importing and calling this factory of a `torch` layer. Repeatable.",
    ),
]


def export_model(
    model: ModelArgument,
    output: Annotated[
        Path, Option("--output", "-o", help="The file to write: *.safetensors or *.onnx.")
    ],
    factories: FactoriesOption = None,
) -> None:
    """Write the released model as safetensors, or as ONNX with the preprocessing."""
    api.export_model(model, output, factories=factories or ())
    print(f"Wrote {output}")


def predict_scores(
    model: ModelArgument,
    data: Annotated[Path, Argument(metavar="DATA", help="The Parquet or CSV file to score.")],
    output: Annotated[
        Path, Option("--output", "-o", help="The file to write: *.csv or *.parquet.")
    ],
    factories: FactoriesOption = None,
    id_columns: Annotated[
        list[str] | None,
        Option(
            "--id-column",
            metavar="NAME",
            help="Copy this column of DATA to the output. Repeatable.",
        ),
    ] = None,
) -> None:
    """Score every row of a file with the released model, in this process."""
    row_count = api.predict_file(
        model, data, output, factories=factories or (), id_columns=id_columns or ()
    )
    print(f"Wrote {row_count:,} scores to {output}")
