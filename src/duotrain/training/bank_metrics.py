"""A bank's metrics of the released model on its own validation rows, beside its incumbent's.

The bank computes them alone, after the run, so they do not depend on what the protocol reveals.
"""

import logging
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from duotrain.config.job import DataSpec, Job, LinearSpec, ModelSpec, MseSpec, TrainingSpec
from duotrain.errors import ConfigError, DataError
from duotrain.model_file import MODEL_FILE_NAME, Model, compute_model_digest, read_model
from duotrain.nn.losses import standardize_targets
from duotrain.nn.metrics.metric_bounds import RANKING_METRIC_NAMES
from duotrain.nn.metrics.summary import average_classes, compute_metrics, summarize_scores
from duotrain.ring.types import Floats, Words
from duotrain.storage.output_file import replace_file
from duotrain.training.model import SplitModel
from duotrain.training.released_scores import ReleasedScores, build_exact_curve
from duotrain.training.silo_rows.silo_data import SiloData

BANK_METRICS_FILE_NAME = "bank-metrics.json"


class BankMetrics(msgspec.Struct, omit_defaults=True):
    """`incumbent` and `model_on_incumbent_rows` cover the rows that have an incumbent score."""

    model: dict[str, int | float]
    incumbent: dict[str, int | float] = {}
    model_on_incumbent_rows: dict[str, int | float] = {}


class _MetricsFile(msgspec.Struct):
    format_version: Literal[1]
    model_digest: str
    banks: dict[str, BankMetrics]


def write_bank_metrics(directory: Path, model_digest: str, banks: dict[str, BankMetrics]) -> None:
    content = msgspec.json.encode(_MetricsFile(1, model_digest, banks))
    replace_file(directory / BANK_METRICS_FILE_NAME, msgspec.json.format(content, indent=2) + b"\n")


def read_bank_metrics(directory: Path, model_digest: str) -> dict[str, BankMetrics]:
    """Return {} if the file is missing, damaged or describes another model."""
    try:
        content = (directory / BANK_METRICS_FILE_NAME).read_bytes()
        document = msgspec.json.decode(content, type=_MetricsFile)
    except (OSError, msgspec.DecodeError):
        return {}
    return document.banks if document.model_digest == model_digest else {}


def merge_bank_metrics(sources: Iterable[Path], directory: Path, model_digest: str) -> None:
    """Write one file with the banks of all source directories, if any has metrics."""
    banks = dict(item for path in sources for item in read_bank_metrics(path, model_digest).items())
    if banks:
        write_bank_metrics(directory, model_digest, banks)


def check_evaluation_rows(job: Job, has_validation_rows: bool) -> None:
    """Raise ConfigError if a job that only evaluates has no validation row at any bank."""
    if job.training.is_evaluation and not has_validation_rows:
        raise ConfigError(
            "training.steps = 0 evaluates on validation rows, and no silo has any; set "
            "data.validation_fraction = 1 to use every row, or add validation files"
        )


def evaluate_banks(
    model: SplitModel,
    directory: Path,
    banks: Mapping[str, tuple[SiloData, Words]],
    executor: Executor,
) -> None:
    """Write the metrics of the model in `directory`, given each bank's data and row indexes."""
    released = read_model(directory / MODEL_FILE_NAME)
    names = [name for name, (_, indexes) in banks.items() if len(indexes)]
    evaluations = {name: BankEvaluation(model, released, name, *banks[name]) for name in names}
    list(executor.map(lambda item: list(item.iterate_chunks()), evaluations.values()))
    metrics = {name: item.metrics for name, item in evaluations.items()}
    write_bank_metrics(directory, compute_model_digest(released.tensors), metrics)


@dataclass
class BankEvaluation:
    """Scores one bank's rows at the ascending `indexes`."""

    model: SplitModel
    released: Model
    silo_name: str
    data: SiloData
    indexes: Words
    metrics: BankMetrics = field(default_factory=lambda: BankMetrics({}))

    def iterate_chunks(self) -> Iterator[None]:
        """Fill `metrics`. This yields after each chunk, so that a node can serve its links."""
        scores = ReleasedScores(self.model, self.released)
        yield from map(scores.add_chunk, self.data.iterate_chunks(self.indexes))
        self.metrics.model = scores.compute_metrics()
        if not (column_name := self.model.job.validation.incumbent_score):
            return
        parts = []
        try:
            for part in _iterate_column(self.model.job, self.data, column_name, self.indexes):
                parts.append(part)
                yield
        except DataError as error:
            logger = logging.getLogger(__name__)
            logger.warning("%s has no incumbent metrics: %s", self.silo_name, error)
        else:
            yield from self._compare_scores(np.concatenate(parts))

    def _compare_scores(self, incumbent_scores: Floats) -> Iterator[None]:
        if not (has_score := ~np.isnan(incumbent_scores)).any():
            return
        scores, label_arrays, weight_arrays = ReleasedScores(self.model, self.released), [], []
        for chunk in self.data.iterate_chunks(self.indexes[has_score]):
            scores.add_chunk(chunk)
            label_arrays.append(chunk.rows.labels)
            weight_arrays += [] if chunk.rows.weights is None else [chunk.rows.weights]
            yield
        weights = np.concatenate(weight_arrays) if weight_arrays else None
        self.metrics.model_on_incumbent_rows = scores.compute_metrics()
        self.metrics.incumbent = _compute_incumbent_metrics(
            self.model.job, incumbent_scores[has_score], np.concatenate(label_arrays), weights
        )


def _iterate_column(job: Job, data: SiloData, name: str, indexes: Words) -> Iterator[Floats]:
    """Yield the parts of a number column at the ascending `indexes`, with NaN for null."""
    from duotrain.data.readers.reader import read_values

    column_job = Job(
        data=DataSpec(job.data.label, (name,)),
        model=ModelSpec(server=(LinearSpec(1),), loss=job.model.loss),
        training=TrainingSpec(batch_size=1, steps=1),
    )
    start = 0
    for batch in (batch for path in data.list_paths() for batch in read_values(column_job, path)):
        first, last = np.searchsorted(indexes, [start, start + len(batch)])
        yield batch.values[0, indexes[first:last] - start]
        start += len(batch)


def _compute_incumbent_metrics(
    job: Job, scores: Floats, labels: Floats, weights: Floats | None
) -> dict[str, float]:
    """A fraud score may have any scale, so it has no loss."""
    if isinstance(job.model.loss, MseSpec):
        outputs = standardize_targets(job.model.loss, scores)[:, None]
        return compute_metrics(job, summarize_scores(job, outputs, labels, row_weights=weights))
    metrics: dict[str, float] = {"row_count": len(labels), "positive_count": int(labels.sum())}
    curve = build_exact_curve([scores], [labels > 0])
    if curve.has_both_classes:
        values = curve.compute_metrics(job.validation.false_positive_rate)
        metrics |= average_classes(RANKING_METRIC_NAMES, [values])
    return metrics
