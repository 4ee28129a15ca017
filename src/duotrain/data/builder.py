"""Builds a table's cache files. Run as a module, it serves one BuildRequest from stdin."""

import os
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
from blake3 import blake3

from duotrain.config.job import Job
from duotrain.data.build_request import BuildRequest
from duotrain.data.cache import RowFormat, Scan, replace_cache_file, write_scan
from duotrain.data.child_process import serve_request
from duotrain.data.features import ValueBatch, prepare_rows
from duotrain.data.files import create_change_error, get_file_signature, list_table_files
from duotrain.data.holdout_selector import HoldoutSelector
from duotrain.data.input_summary import InputSummary
from duotrain.data.profiler import TableProfiler
from duotrain.data.reader import read_values
from duotrain.data.repeated_rows import RepeatedRowFinder
from duotrain.data.row_samples import RowSampler
from duotrain.data.silo_names import find_holdout_entry
from duotrain.data.statistics import Statistics, encode_moments
from duotrain.ring.allocator import tune_allocator

# A table with at most this many values is prepared from its scan, in the silo's own memory.
SMALL_TABLE_VALUE_COUNT = 2**18
# Transposing this many values at a time stays in the processor's cache.
_SLICE_VALUE_COUNT = 2**17


def build_cache_file(request: BuildRequest) -> None:
    path = Path(request.data_path)
    with replace_cache_file(Path(request.cache_path)) as file:
        if request.statistics is None:
            write_scan(file, request.cache_key, _scan_file(request, path))
            if get_file_signature(path) != request.file_signature:
                raise create_change_error(path)
        else:
            mean, std = map(np.array, request.statistics)
            statistics = Statistics(mean, std)
            _write_records(file, request, path, statistics)


class _ContentHasher:
    """One hash per column makes the digest independent of where batches end."""

    def __init__(self, job: Job) -> None:
        self._hashes = [blake3() for _ in job.data.column_names]

    def add_batch(self, batch: ValueBatch) -> None:
        for column_hash, column in zip(self._hashes, batch.values, strict=True):
            column_hash.update(column.data.cast("B"))

    def compute_digest(self) -> bytes:
        return blake3(b"".join(each.digest() for each in self._hashes)).digest()


def _scan_file(request: BuildRequest, path: Path) -> Scan:
    job = request.job
    hasher = _ContentHasher(job)
    profiler, sampler, repeated_rows = TableProfiler(job), RowSampler(), RepeatedRowFinder()
    inputs = InputSummary()
    kept_batches: list[ValueBatch] = []
    # With data.split_key, an earlier setup version must not accept a file that lacks the column.
    is_hashed = job.get_rules().hashes_holdout or job.data.split_key
    selector = HoldoutSelector(job.data) if is_hashed and job.data.validation_fraction else None
    signature = request.file_signature
    for batch in read_values(job, path, profiler=profiler, selector=selector, signature=signature):
        hasher.add_batch(batch)
        for index, column in enumerate(batch.values):
            profiler.add_column(job.data.column_names[index], column)
        repeated_rows.add_batch(batch)
        if request.samples_rows:
            # A row that two files share is a repetition even if its weights differ.
            sampler.add_rows(np.delete(batch.values, -2, 0) if job.data.weight else batch.values)
        inputs = inputs.add_values(job, batch.values, selector.batch_flags if selector else None)
        is_small = profiler.row_count * len(batch.values) <= SMALL_TABLE_VALUE_COUNT
        kept_batches = [*kept_batches, batch] if is_small else []
    values = row_numbers = None
    if kept_batches:
        values = np.hstack([batch.values for batch in kept_batches]).tobytes()
        row_numbers = np.hstack([batch.row_numbers for batch in kept_batches]).tobytes()
    content_digest = hasher.compute_digest()
    row_count, profile = profiler.row_count, profiler.create_profile()
    moments = [profiler.moments[name] for name in job.data.numeric if job.data.standardize]
    encoded_moments = encode_moments(row_count, moments).tobytes()
    part_paths = list_table_files(path)
    if len(part_paths) != len(signature):
        raise create_change_error(path)
    # MessagePack cannot encode the surrogates of a name that is not UTF-8.
    part_names = [os.fsencode(p.relative_to(path)).decode(errors="replace") for p in part_paths]
    suspects = profiler.find_suspect_cells(
        find_holdout_entry(path, part_paths), repeated_rows.find_repetition(part_names)
    )
    findings = profile, suspects, sampler.hashes.tobytes()
    return Scan(
        row_count,
        content_digest,
        encoded_moments,
        *findings,
        values,
        row_numbers,
        inputs=msgspec.structs.replace(inputs, column_forms=profiler.get_column_forms()),
        holdout_bitmap=memoryview(selector.create_bitmap() if selector else b""),
        holdout_profile=selector.create_profile() if selector else None,
    )


def _write_records(
    file: BinaryIO, request: BuildRequest, path: Path, statistics: Statistics
) -> None:
    job, key = request.job, request.cache_key
    hasher = _ContentHasher(job)
    row_format = RowFormat(job, key)
    slice_size = _SLICE_VALUE_COUNT // len(job.data.column_names)
    file.write(key)
    row_count = 0
    for batch in read_values(job, path):
        hasher.add_batch(batch)
        for start in range(0, len(batch), slice_size):
            rows = prepare_rows(job, path, batch[start : start + slice_size], statistics)
            file.write(row_format.encode_records(rows, row_count).data)
            row_count += len(rows)
    if hasher.compute_digest() != request.content_digest:
        raise create_change_error(path)


if __name__ == "__main__":
    tune_allocator()
    serve_request(BuildRequest, build_cache_file)
