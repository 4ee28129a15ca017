"""A bank's metrics of the released model on its own validation rows, beside its incumbent's.

The bank computes them alone, after the run, so they do not depend on what the protocol reveals.
"""

import logging
from collections.abc import Generator, Iterable, Iterator, Mapping
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from duotrain.config.job import DataSpec, Job, LinearSpec, ModelSpec, MseSpec, TrainingSpec
from duotrain.data.preparation.row_set import RowSet
from duotrain.data.rows import Rows
from duotrain.errors import ConfigError, DataError
from duotrain.model_file import MODEL_FILE_NAME, Model, compute_model_digest, read_model
from duotrain.nn.losses import standardize_targets
from duotrain.nn.metrics.exact_ranking import ExactRanking
from duotrain.nn.metrics.summary import compute_metrics, get_summary_size, summarize_scores
from duotrain.ring.types import Floats, Words
from duotrain.storage.output_file import replace_file
from duotrain.training.model import SplitModel
from duotrain.training.released_scores import ReleasedScores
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
    banks: Mapping[str, tuple[SiloData, RowSet]],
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
    """Scores one bank's rows at `indexes`."""

    model: SplitModel
    released: Model
    silo_name: str
    data: SiloData
    indexes: RowSet
    metrics: BankMetrics = field(default_factory=lambda: BankMetrics({}))

    def iterate_chunks(self) -> Iterator[None]:
        """Fill `metrics`. This yields after each chunk, so that a node can serve its links."""
        scores = ReleasedScores(self.model, self.released, self.data.cache_directory)
        yield from map(scores.add_chunk, self.data.iterate_chunks(self.indexes))
        self.metrics.model = yield from scores.compute_metrics()
        del scores  # This frees its temporary file.
        if not (column_name := self.model.job.validation.incumbent_score):
            return
        try:
            yield from self._compare_scores(column_name)
        except DataError as error:
            logger = logging.getLogger(__name__)
            logger.warning("%s has no incumbent metrics: %s", self.silo_name, error)

    def _compare_scores(self, column_name: str) -> Iterator[None]:
        job, directory = self.model.job, self.data.cache_directory
        scores = ReleasedScores(self.model, self.released, directory)
        incumbent = _IncumbentScores(job, directory)
        for indexes, values in _iterate_column(job, self.data, column_name, self.indexes):
            yield
            for chunk in self.data.iterate_chunks(indexes):
                scores.add_chunk(chunk)
                incumbent.add_rows(values[: len(chunk.rows)], chunk.rows)
                values = values[len(chunk.rows) :]
                yield
        if incumbent.row_count:
            self.metrics.model_on_incumbent_rows = yield from scores.compute_metrics()
            self.metrics.incumbent = yield from incumbent.compute_metrics()


class _IncumbentScores:
    """Like `ReleasedScores`. A fraud score may have any scale, so it has no loss."""

    def __init__(self, job: Job, directory: Path) -> None:
        self.row_count = self._positive_count = 0
        self._job = job
        self._summary = np.zeros(get_summary_size(job), np.int64)
        self._ranking = ExactRanking(1, job.validation.false_positive_rate, directory)

    def add_rows(self, scores: Floats, rows: Rows) -> None:
        job, labels = self._job, rows.labels
        self.row_count += len(rows)
        if isinstance(job.model.loss, MseSpec):
            outputs = standardize_targets(job.model.loss, scores)[:, None]
            self._summary += summarize_scores(job, outputs, labels, row_weights=rows.weights)
        else:
            self._positive_count += int(labels.sum())
            self._ranking.add_rows(scores[:, None], labels[:, None] > 0)

    def compute_metrics(self) -> Generator[None, None, dict[str, float]]:
        if isinstance(self._job.model.loss, MseSpec):
            return compute_metrics(self._job, self._summary)
        metrics = yield from self._ranking.compute_metrics()
        return {"row_count": self.row_count, "positive_count": self._positive_count, **metrics}


def _iterate_column(
    job: Job, data: SiloData, name: str, indexes: RowSet
) -> Iterator[tuple[Words, Floats]]:
    """Yield in parts those of `indexes` that have a value in a number column, and the values."""
    from duotrain.data.readers.reader import read_values

    column_job = Job(
        data=DataSpec(job.data.label, (name,)),
        model=ModelSpec(server=(LinearSpec(1),), loss=job.model.loss),
        training=TrainingSpec(batch_size=1, steps=1),
    )
    start = 0
    for batch in (batch for path in data.list_paths() for batch in read_values(column_job, path)):
        rows = indexes.list_rows_between(start, start + len(batch))
        values = batch.values[0, rows - start]
        has_value = ~np.isnan(values)
        yield rows[has_value], values[has_value]
        start += len(batch)
