"""One silo's training file and optional validation file, addressed as one table."""

import hashlib
import logging
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from duotrain.config.job import Job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.cell_forms import ColumnForm, check_validation_forms
from duotrain.data.code_collisions import BucketEntry
from duotrain.data.input_summary import InputSummary
from duotrain.data.preparation.holdout import Holdout
from duotrain.data.preparation.row_set import RowSet, create_row_set
from duotrain.data.preparation.score_column import ScoreColumn, load_score_column
from duotrain.data.preparation.table import Table, open_table, scan_table
from duotrain.data.readers.date_formats import encode_key_formats
from duotrain.data.rows import Rows
from duotrain.data.sources.copies import TableContent
from duotrain.data.sources.files import TableSignature, create_change_error, get_file_signature
from duotrain.data.statistics import Statistics
from duotrain.errors import DataError
from duotrain.ring.types import Words
from duotrain.system.exit_status import is_transient_error
from duotrain.training.placement.topology import split_chunks
from duotrain.training.silo_rows.row_prefetcher import RowPrefetcher
from duotrain.training.silo_rows.silo_profile import SiloProfile, create_silo_profile

_SCORING_ROW_COUNT = 512


class Chunk(NamedTuple):
    """Some rows with their global indexes, which key dropout and rounding."""

    rows: Rows
    indexes: Words

    @classmethod
    def concatenate(cls, chunks: Sequence["Chunk"]) -> "Chunk":
        if len(chunks) == 1:
            return chunks[0]
        columns = zip(*(chunk.list_arrays() for chunk in chunks), strict=True)
        numeric, categories, labels, indexes, *weights = map(np.concatenate, columns)
        return cls(Rows(numeric, categories, labels, *weights), indexes)

    def list_arrays(self) -> list[NDArray[Any]]:
        weights = [] if self.rows.weights is None else [self.rows.weights]
        return [self.rows.numeric, self.rows.categories, self.rows.labels, self.indexes, *weights]

    def select_rows(self, span: slice) -> "Chunk":
        return Chunk(self.rows[span], self.indexes[span])


class DataSummary(NamedTuple):
    row_count: int
    validation_row_count: int
    content_digest: bytes
    moments: Words
    profile: SiloProfile
    inputs: InputSummary
    held_out_count: int
    spelling_flags: dict[str, list[int]]
    key_formats: bytes
    bucket_entries: dict[str, list[BucketEntry]]


class SiloData:
    """The validation file's rows have the local indexes after the training file's.

    With isolate, a child process reads the files, so that PyArrow takes no memory in this one.
    """

    def __init__(
        self,
        job: Job,
        path: Path,
        validation_path: Path | None,
        cache_directory: Path,
        isolate: bool = True,
    ) -> None:
        self._job, self._isolate = job, isolate
        self.cache_directory = cache_directory
        self.file_digests: list[bytes] = []
        """The content that `open_tables` requires. A process that does not scan must set it."""
        self.holdout: Holdout
        """Of the training file. `scan_files` sets it."""
        self.incumbent_scores: list[ScoreColumn] = []
        """One for each file, or none. `read_incumbent_scores` sets it."""
        self.contents: list[TableContent] = []
        """What no other silo's table may have. `scan_files` sets it."""
        self.activated_columns: tuple[str, ...] = ()
        """What a validation of step 0 passes to `clear_columns`. `open_tables` sets it."""
        self._signatures: list[TableSignature] = []
        self._files = [(job, path, cache_directory / "training")]
        if validation_path is not None:
            unsplit_job = replace(job, data=replace(job.data, validation_fraction=0.0))
            self._files.append((unsplit_job, validation_path, cache_directory / "validation"))
        self._validation_forms: frozenset[ColumnForm] = frozenset()
        self._tables: list[Table] = []
        self._prefetcher: RowPrefetcher | None = None

    def scan_files(self) -> DataSummary:
        self._signatures = [get_file_signature(path) for _, path, _ in self._files]
        training, *others = summaries = [
            scan_table(*file, isolate=self._isolate, samples_rows=len(self._files) > 1)
            for file in self._files
        ]
        self.file_digests = [summary.content_digest for summary in summaries]
        self.holdout, paths = training.holdout, [str(path) for _, path, _ in self._files]
        if self._job.get_rules().checks_tables_strictly:
            self.contents = [
                TableContent(path, paths[0], summary.content_digest, summary.row_count)
                for path, summary in zip(paths, summaries, strict=True)
            ]
        self._validation_forms = others[0].inputs.column_forms if others else frozenset()
        digest = hashlib.sha256(b"".join([*self.file_digests, self.holdout.bitmap])).digest()
        validation_row_count = sum(summary.row_count for summary in others)
        profile = create_silo_profile(self._job, *summaries)
        # A model of 0.3.0 does not record whether these keys had a format, so its hash must differ.
        fallback_formats = b"[]" if training.suspects.has_date_like_keys else b""
        return DataSummary(
            training.row_count,
            validation_row_count,
            digest,
            training.moments,
            profile,
            training.inputs.add_validation_file(others[0].inputs) if others else training.inputs,
            self.holdout.held_out_count,
            training.suspects.spelling_flags,
            encode_key_formats(self._job, self._files[0][1]) or fallback_formats,
            training.suspects.bucket_entries,
        )

    def read_incumbent_scores(self, silo_name: str) -> None:
        """Read `validation.incumbent_score` from the files that `scan_files` has just read.

        A missing or invalid column gives a warning, because the run does not depend on it.
        """
        if not (name := self._job.validation.incumbent_score):
            return
        files = list(zip(self._files, self._signatures, strict=True))
        try:
            self.incumbent_scores = [
                load_score_column(job, name, path, signature, cache, self._isolate)
                for (job, path, cache), signature in files
            ]
        except DataError as error:
            for (_, path, _), signature in files:
                if get_file_signature(path) != signature:
                    raise create_change_error(path) from None
            if is_transient_error(error):
                raise
            logging.getLogger(__name__).warning("%s has no incumbent metrics: %s", silo_name, error)

    def open_tables(self, statistics: Statistics) -> None:
        forms, rules = (self._validation_forms, statistics.column_forms), self._job.get_rules()
        check_validation_forms(self._files[-1][1], *forms, rules.reads_cells_strictly)
        tables = [
            open_table(job, path, statistics, cache, isolate=self._isolate)
            for job, path, cache in self._files
        ]
        expected = zip(self._files, self.file_digests, strict=True)
        for table, ((_, path, _), digest) in zip(tables, expected, strict=True):
            if table.content_digest != digest:
                raise DataError(
                    f"{path} changed while this silo was running; restore it and restart"
                )
        self._tables, self._prefetcher = tables, None
        self.activated_columns = statistics.activated_columns

    def prefetch_steps(self, stream: BatchStream, silo_index: int, step: int, debt: int) -> None:
        """Start reading the rows of the steps after `step`, if the table exceeds the memory."""
        if self._tables and self._tables[0].exceeds_memory:
            self._prefetcher = self._prefetcher or RowPrefetcher(self._tables[0], self.holdout)
            self._prefetcher.prefetch_steps(stream, silo_index, step, debt)

    def get_validation_indexes(
        self, stream: BatchStream | None = None, silo_index: int = 0
    ) -> RowSet:
        """Return the local indexes of the held-out rows and of the validation file's rows.

        Only a run that holds out rows by position needs `stream`.
        """
        file_rows = range(self._tables[0].row_count, sum(each.row_count for each in self._tables))
        skipped_rows = stream.list_skipped_rows(silo_index) if stream else np.empty(0, np.int64)
        return create_row_set(self.holdout.bitmap, skipped_rows, file_rows)

    def iterate_chunks(self, local_indexes: Words | RowSet) -> Iterator[Chunk]:
        """Yield chunks whose activations stay in the processor's cache."""
        for span in split_chunks(len(local_indexes), _SCORING_ROW_COUNT):
            yield self.read_chunk(local_indexes[span], 0)

    def read_chunk(self, local_indexes: Words, global_offset: int) -> Chunk:
        if len(self._tables) == 1:
            return Chunk(self._tables[0].get_rows(local_indexes), local_indexes + global_offset)
        chunks, start = [], 0
        for table in self._tables:
            stop = start + table.row_count
            indexes = local_indexes[(local_indexes >= start) & (local_indexes < stop)]
            if len(indexes):
                chunks.append(Chunk(table.get_rows(indexes - start), indexes + global_offset))
            start = stop
        return Chunk.concatenate(chunks)
