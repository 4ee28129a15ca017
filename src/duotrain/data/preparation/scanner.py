"""A table's scan, in two parts: any process summarizes a batch, and one adds them up in order."""

import os
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import Job, MseSpec
from duotrain.data.code_collisions import BucketEntry, list_bucket_entries
from duotrain.data.input_summary import InputSummary
from duotrain.data.preparation.cache import Scan
from duotrain.data.preparation.holdout_selector import BatchSplit, HoldoutSelector
from duotrain.data.profiling.code_sample import check_collisions
from duotrain.data.profiling.extreme_values import TailLimits
from duotrain.data.profiling.notation_census import NotationCensus
from duotrain.data.profiling.profile_warnings import check_repetition, check_rounded_cells
from duotrain.data.profiling.profiler import TableProfiler
from duotrain.data.profiling.repeated_rows import RepeatedRowFinder, sample_rows
from duotrain.data.profiling.row_samples import RowSampler, hash_rows
from duotrain.data.readers.cells import CellBatch
from duotrain.data.readers.reader import TableReader
from duotrain.data.sources.copies import check_copied_parts
from duotrain.data.sources.files import is_parquet_table, list_table_files
from duotrain.data.sources.manifests import check_manifests
from duotrain.data.sources.silo_names import find_holdout_entry
from duotrain.data.statistics import encode_moments
from duotrain.ring.types import Floats, Words


class BatchHints(NamedTuple):
    """What earlier batches have made irrelevant. Older hints cost time, and change no result."""

    tail_limits: dict[str, TailLimits]
    priority_limit: int
    populated_columns: frozenset[str]


class BatchSummary(NamedTuple):
    row_numbers: Words
    profiler: TableProfiler
    inputs: InputSummary
    repetition_sample: NDArray[np.void]
    row_hashes: NDArray[np.uint64] | None
    split: BatchSplit | None
    key_census: NotationCensus


class TableScanner:
    """`summarize_batch` uses no state that `add_summary` changes."""

    def __init__(self, job: Job, path: Path, samples_rows: bool, thread_count: int) -> None:
        self._job, self._path, self._samples_rows = job, path, samples_rows
        # With data.split_key, an earlier setup version must not accept a file without the column.
        is_hashed = job.get_rules().hashes_holdout or job.data.split_key
        has_holdout = bool(is_hashed and job.data.validation_fraction)
        class_count = 0 if isinstance(job.model.loss, MseSpec) else max(2, job.get_output_width())
        self._selector = HoldoutSelector(job.data, class_count) if has_holdout else None
        self._key_census = NotationCensus()
        if job.get_rules().checks_tables_strictly:
            check_copied_parts(path, parts := list_table_files(path))
            check_manifests(path, parts)
        self.reader = TableReader(job, path, thread_count, reads_split_key=has_holdout)
        self._profiler, self._inputs = TableProfiler(job), InputSummary()
        self._sampler, self._repeated_rows = RowSampler(), RepeatedRowFinder()

    @property
    def row_count(self) -> int:
        return self._profiler.row_count

    def get_hints(self) -> BatchHints:
        return BatchHints(
            self._profiler.get_tail_limits(),
            self._repeated_rows.priority_limit,
            self._inputs.populated_columns,
        )

    def summarize_batch(self, cells: CellBatch, values: Floats, hints: BatchHints) -> BatchSummary:
        """Decode `cells` into `values`."""
        job, profiler = self._job, TableProfiler(self._job, hints.tail_limits)
        batch, raw_numbers = self.reader.decode_cells(cells, values, profiler.category_counters)
        split, key_hashes, key_census = None, None, NotationCensus()
        if self._selector:
            inputs = dict(zip(job.data.input_names, values, strict=False)) | raw_numbers
            key_hashes = self.reader.hash_split_keys(cells, key_census)
            split = self._selector.split_rows(inputs, key_hashes, values[-1])
        for name, column in zip(job.data.column_names, values, strict=True):
            profiler.add_column(name, column)
        row_hashes = None
        if self._samples_rows:
            # A row that two files share is a repetition even if its weights differ.
            row_hashes = hash_rows(np.delete(values, -2, 0) if job.data.weight else values)
        return BatchSummary(
            cells.row_numbers,
            profiler,
            InputSummary(hints.populated_columns).add_values(
                job, values, split.is_held_out if split else None
            ),
            sample_rows(batch, hints.priority_limit, key_hashes),
            row_hashes,
            split,
            key_census,
        )

    def add_summary(self, summary: BatchSummary) -> None:
        self._profiler.add_profiler(summary.profiler)
        self._inputs = self._inputs.add_summary(summary.inputs)
        self._repeated_rows.add_sample(summary.repetition_sample)
        if summary.row_hashes is not None:
            self._sampler.add_hashes(summary.row_hashes)
        if self._selector and summary.split:
            self._selector.add_split(summary.split)
            self._key_census.add_census(summary.key_census)

    def create_scan(self, content_digest: bytes, part_paths: list[Path]) -> Scan:
        """Return the scan without `values`."""
        job, path, profiler, selector = self._job, self._path, self._profiler, self._selector
        for counter in profiler.category_counters.values():
            counter.spellings.check_codes()
            counter.census.check_cells(is_split_key=False)
        self._key_census.check_cells(is_split_key=True)
        moments = [profiler.moments[name] for name in job.data.numeric if job.data.standardize]
        # MessagePack cannot encode the surrogates of a name that is not UTF-8.
        part_names = [os.fsencode(p.relative_to(path)).decode(errors="replace") for p in part_paths]
        suspects = profiler.find_suspect_cells(
            find_holdout_entry(path, part_paths), self._repeated_rows.find_repetition(part_names)
        )
        if job.get_rules().reads_cells_strictly:
            check_rounded_cells(job.data, path, self.row_count, suspects)
        if job.get_rules().checks_tables_strictly:
            check_repetition(path, self.row_count, suspects)
            if selector:
                selector.check_independence(path)
        return Scan(
            self.row_count,
            content_digest,
            encode_moments(self.row_count, moments).tobytes(),
            profiler.create_profile(),
            msgspec.structs.replace(
                suspects,
                has_date_like_keys=self._key_census.has_date_like_keys,
                bucket_entries=self._check_codes(),
            ),
            self._sampler.hashes.tobytes(),
            inputs=msgspec.structs.replace(self._inputs, column_forms=profiler.get_column_forms()),
            holdout_bitmap=memoryview(selector.create_bitmap() if selector else b""),
            holdout_profile=selector.create_profile() if selector else None,
        )

    def _check_codes(self) -> dict[str, list[BucketEntry]]:
        """Refuse a collision within the table, and return what the setup compares."""
        if self._job.training.is_evaluation:  # It reads the cells as `predict` does.
            return {}
        entries_by_column = {}
        for name, counter in self._profiler.category_counters.items():
            if codes := counter.code_sample.list_codes():
                check_collisions(self._path, name, codes, bool(self._job.model.warm_start))
                entries_by_column[name] = list_bucket_entries(codes, is_parquet_table(self._path))
        return entries_by_column
