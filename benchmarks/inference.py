"""Time export, prediction and the validation summary at a small and a large size.

Usage: python benchmarks/inference.py [--rows 1000 1000000]
"""

import argparse
import tempfile
import timeit
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.csv
import pyarrow.parquet

from duotrain.config.job import CategoricalSpec, Job
from duotrain.config.job_file import load_job
from duotrain.data.preparation.table import scan_table
from duotrain.data.statistics import compute_statistics
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.inference.export import export_model
from duotrain.inference.predict import predict_file
from duotrain.model_file import Model, write_model
from duotrain.nn.float_model import FloatModel
from duotrain.nn.metrics.summary import compute_metrics, summarize_scores

RUN_COUNT = 3
LARGE_EMBEDDING = CategoricalSpec(buckets=2**20, embedding_dim=14)


def print_timing(label: str, function: Callable[[], object]) -> None:
    seconds = timeit.repeat(function, number=1, repeat=RUN_COUNT)
    print(f"{label:52} best {min(seconds):8.4f} s, worst {max(seconds):8.4f} s", flush=True)


def write_initial_model(path: Path, job: Job, data_path: Path) -> Model:
    moments = scan_table(job, data_path, path.parent / "cache", isolate=False).moments
    layout = FloatModel(job).layout
    tensors = layout.to_tensors(layout.create_initial_weights(job.seed))
    model = Model(job, tensors, compute_statistics(job, moments), 0)
    write_model(path, job, tensors, model.statistics, 0)
    return model


def measure_exports(job: Job, directory: Path, data_path: Path) -> None:
    categorical = job.data.categorical | {"merchant": LARGE_EMBEDDING}
    large_data = msgspec.structs.replace(job.data, categorical=categorical)
    for sized_job in (job, msgspec.structs.replace(job, data=large_data)):
        model_path = directory / "sized.safetensors"
        tensors = write_initial_model(model_path, sized_job, data_path).tensors
        parameter_count = sum(tensor.size for tensor in tensors.values())
        for suffix in (".safetensors", ".onnx"):
            export = partial(export_model, model_path, directory / f"export{suffix}")
            print_timing(f"export {parameter_count:,} parameters to {suffix}", export)


def measure_predictions(job: Job, directory: Path, data_path: Path, row_count: int) -> None:
    model_path, csv_path = directory / "model.safetensors", directory / "rows.csv"
    write_initial_model(model_path, job, data_path)
    pyarrow.csv.write_csv(pyarrow.parquet.read_table(data_path), csv_path)
    for path in (data_path, csv_path):
        predict = partial(predict_file, model_path, path, directory / f"scores{path.suffix}")
        print_timing(f"predict {row_count:,} rows from and to {path.suffix}", predict)


def measure_metrics(job: Job, row_count: int) -> None:
    """Summarize in chunks of 256 rows, as a silo does."""
    generator = np.random.default_rng(0)
    labels = (generator.random(row_count) < 0.002).astype(np.float64)
    logits = generator.normal(4 * labels - 7, 2)[:, None]
    chunks = [slice(start, start + 256) for start in range(0, row_count, 256)]

    def evaluate_logits() -> dict[str, float]:
        summaries = (summarize_scores(job, logits[chunk], labels[chunk]) for chunk in chunks)
        return compute_metrics(job, np.asarray(sum(summaries)))

    print_timing(f"metrics of {row_count:,} logits", evaluate_logits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", type=int, default=[1000, 1_000_000])
    row_counts = parser.parse_args().rows
    for row_count in row_counts:
        with tempfile.TemporaryDirectory() as directory_name:
            directory = Path(directory_name)
            write_synthetic(directory, 1, row_count, profile="fraud-team")
            job, (data_path,) = load_job(directory / "job.toml"), (directory / "data").iterdir()
            if row_count == row_counts[0]:
                measure_exports(job, directory, data_path)
            measure_predictions(job, directory, data_path, row_count)
            measure_metrics(job, row_count)


if __name__ == "__main__":
    main()
