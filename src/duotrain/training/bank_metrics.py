"""A bank's metrics of the released model on its own validation rows, beside its incumbent's.

The bank computes them alone, after the run, so they do not depend on what the protocol reveals.
"""

import hashlib
from collections.abc import Generator, Iterable, Iterator, Mapping
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from duotrain.config.job import Job, MseSpec
from duotrain.config.job_file import get_job_hash
from duotrain.data.preparation.row_set import RowSet
from duotrain.data.rows import Rows
from duotrain.errors import ConfigError
from duotrain.model_file import (
    BANK_METRICS_FILE_NAME,
    MODEL_FILE_NAME,
    Model,
    compute_model_digest,
    read_model,
)
from duotrain.nn.losses import standardize_targets
from duotrain.nn.metrics.exact_ranking import ExactRanking
from duotrain.nn.metrics.summary import compute_metrics, get_summary_size, summarize_scores
from duotrain.ring.types import Floats, Words
from duotrain.storage.output_file import replace_file
from duotrain.training.model import SplitModel
from duotrain.training.released_scores import ReleasedScores
from duotrain.training.silo_rows.silo_data import SiloData

_INCUMBENT_BLOCK_ROW_COUNT = 2**16


class BankMetrics(msgspec.Struct, omit_defaults=True):
    """`incumbent` and `model_on_incumbent_rows` cover the rows that have an incumbent score.

    `input_digest` is that of `compute_input_digest`. It is empty in the files of release 0.3.0.
    """

    model: dict[str, int | float]
    incumbent: dict[str, int | float] = {}
    model_on_incumbent_rows: dict[str, int | float] = {}
    incumbent_column: str = ""
    input_digest: str = ""


class _MetricsFile(msgspec.Struct):
    format_version: Literal[1]
    model_digest: str
    banks: dict[str, BankMetrics]
    checksum: str = ""

    def compute_checksum(self) -> str:
        return hashlib.sha256(msgspec.json.encode([self.model_digest, self.banks])).hexdigest()


def compute_input_digest(job: Job, data: SiloData) -> str:
    """Return the SHA-256 of everything that a bank's metrics depend on, besides the model."""
    score_digests = [column.digest for column in data.incumbent_scores]
    column_name = job.validation.incumbent_score or ""
    inputs = get_job_hash(job), data.file_digests, data.holdout.bitmap, column_name, score_digests
    return hashlib.sha256(msgspec.msgpack.encode(inputs)).hexdigest()


def write_bank_metrics(directory: Path, model_digest: str, banks: dict[str, BankMetrics]) -> None:
    document = _MetricsFile(1, model_digest, banks)
    document.checksum = document.compute_checksum()
    content = msgspec.json.encode(document)
    replace_file(directory / BANK_METRICS_FILE_NAME, msgspec.json.format(content, indent=2) + b"\n")


def read_bank_metrics(directory: Path, model_digest: str) -> dict[str, BankMetrics]:
    """Return {} if the file is missing, damaged or describes another model."""
    try:
        content = (directory / BANK_METRICS_FILE_NAME).read_bytes()
        document = msgspec.json.decode(content, type=_MetricsFile)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return {}
    is_intact = document.checksum in ("", document.compute_checksum())
    return document.banks if is_intact and document.model_digest == model_digest else {}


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
    from threadpoolctl import threadpool_limits

    released = read_model(directory / MODEL_FILE_NAME)
    names = [name for name, (_, indexes) in banks.items() if len(indexes)]
    evaluations = {name: BankEvaluation(model, released, *banks[name]) for name in names}
    with threadpool_limits(1):  # BLAS's threads would round equal rows differently.
        list(executor.map(lambda item: list(item.iterate_chunks()), evaluations.values()))
    metrics = {name: item.metrics for name, item in evaluations.items()}
    write_bank_metrics(directory, compute_model_digest(released.tensors), metrics)


@dataclass
class BankEvaluation:
    """Scores one bank's rows at `indexes`."""

    model: SplitModel
    released: Model
    data: SiloData
    indexes: RowSet
    metrics: BankMetrics = field(default_factory=lambda: BankMetrics({}))

    def iterate_chunks(self) -> Iterator[None]:
        """Fill `metrics`. This yields after each chunk, so that a node can serve its links."""
        scores = ReleasedScores(self.model, self.released, self.data.cache_directory)
        yield from map(scores.add_chunk, self.data.iterate_chunks(self.indexes))
        self.metrics.model = yield from scores.compute_metrics()
        del scores  # This frees its temporary file.
        self.metrics.input_digest = compute_input_digest(self.model.job, self.data)
        if self.data.incumbent_scores:
            yield from self._compare_scores()

    def _compare_scores(self) -> Iterator[None]:
        job, directory = self.model.job, self.data.cache_directory
        scores = ReleasedScores(self.model, self.released, directory)
        incumbent = _IncumbentScores(job, directory)
        for indexes, values in _iterate_incumbent_scores(self.data, self.indexes):
            yield
            for chunk in self.data.iterate_chunks(indexes):
                scores.add_chunk(chunk)
                incumbent.add_rows(values[: len(chunk.rows)], chunk.rows)
                values = values[len(chunk.rows) :]
                yield
        if incumbent.row_count:
            self.metrics.incumbent_column = job.validation.incumbent_score or ""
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


def _iterate_incumbent_scores(data: SiloData, indexes: RowSet) -> Iterator[tuple[Words, Floats]]:
    """Yield in parts those of `indexes` that have an incumbent score, and the scores."""
    offset = 0
    for values, _ in data.incumbent_scores:
        for start in range(0, len(values), _INCUMBENT_BLOCK_ROW_COUNT):
            stop = min(start + _INCUMBENT_BLOCK_ROW_COUNT, len(values))
            rows = indexes.list_rows_between(offset + start, offset + stop)
            scores = values[rows - offset]
            has_score = ~np.isnan(scores)
            yield rows[has_score], scores[has_score]
        offset += len(values)
