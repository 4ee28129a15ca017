"""Scores a data file with a released model, locally and in bounded memory."""

from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
from threadpoolctl import ThreadpoolController

from duotrain.data.features import ValueBatch, prepare_rows
from duotrain.data.readers.ordered_map import open_generator_pool
from duotrain.data.readers.reader import read_values
from duotrain.data.sources.files import list_table_files
from duotrain.data.statistics import clear_untrained_categories
from duotrain.errors import ConfigError, DataError
from duotrain.inference.score_writer import write_tables
from duotrain.inference.untrained_columns import neutralize_untrained_columns
from duotrain.model_file import Model, read_runnable_model
from duotrain.nn.float_model import BLOCK_ROW_COUNT, FloatModel
from duotrain.nn.losses import compute_scores
from duotrain.ring.types import Floats
from duotrain.system.resources import get_core_count

# The activations of this many rows stay in the processor's cache; see journal/inference.md.
_SLICE_ROW_COUNT = 3 * BLOCK_ROW_COUNT
_MAX_THREAD_COUNT = 16


def iterate_scores(
    model: Model, data_path: Path, id_names: Sequence[str] = ()
) -> Iterator[tuple[ValueBatch, Floats]]:
    """Yield consecutive rows and their [n, k] scores. The file needs no label column."""
    job, float_model = model.job, FloatModel(model.job)
    weights = float_model.layout.from_tensors(model.tensors)

    def compute_logits(batch: ValueBatch) -> Floats:
        rows = prepare_rows(job, data_path, batch, model.statistics)
        clear_untrained_categories(job, model.statistics, rows)
        return float_model.compute_logits(weights, rows)

    forms = model.statistics.column_forms
    batches = read_values(job, data_path, has_labels=False, raw_names=id_names, column_forms=forms)
    libraries = ThreadpoolController()
    thread_count = min(get_core_count(), _MAX_THREAD_COUNT)
    with open_generator_pool(thread_count) as pool:
        for batch in batches:
            starts = range(0, len(batch), _SLICE_ROW_COUNT)
            slices = [batch[start : start + _SLICE_ROW_COUNT] for start in starts]
            # One slice per thread parallelizes the elementwise steps too, which BLAS does not.
            with libraries.limit(limits=1):
                logits = np.concatenate(list(pool.map(compute_logits, slices)))
            if (is_invalid := ~np.isfinite(logits).all(axis=1)).any():
                raise DataError(
                    f"{data_path}: row {batch.row_numbers[is_invalid.argmax()]}: the model's "
                    "output is not finite, because an input is outside the domain of a PyTorch "
                    "module; correct the row or remove it"
                )
            yield batch, compute_scores(job.model.loss, logits)


def predict_file(
    model_path: Path,
    data_path: Path,
    output_path: Path,
    factories: Collection[str] = (),
    id_names: Sequence[str] = (),
) -> int:
    """Write one output row per input row, as CSV or Parquet by suffix, and return their count.

    The columns are "row", the number that error messages give the input row, then the input's
    columns `id_names`, then "score", or "score_0", "score_1" and so on for several classes.
    A failure leaves `output_path` unchanged.
    """
    input_paths = data_path, *list_table_files(data_path)  # A part file can be a link.
    if any(map(output_path.resolve().is_relative_to, map(Path.resolve, input_paths))):
        raise ConfigError(
            f"the scores would replace the data file {data_path}; choose another name"
        )
    model = neutralize_untrained_columns(read_runnable_model(model_path, factories))
    width = model.job.get_output_width()
    score_names = ["score"] if width == 1 else [f"score_{index}" for index in range(width)]
    names = ["row", *id_names, *score_names]
    if repeated := [name for name in id_names if names.count(name) > 1]:
        raise ConfigError(
            f"the output would have two columns named {repeated[0]!r}; "
            "pass each --id-column once, and rename one that is called row or score"
        )
    tables = (
        pa.table([batch.row_numbers, *batch.raw_columns, *scores.T], names)
        for batch, scores in iterate_scores(model, data_path, id_names)
    )
    return write_tables(output_path, tables, id_names)
