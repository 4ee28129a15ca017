"""Times both passes over one table by core count, and fails unless the caches are identical.

Example: python benchmarks/first_start.py WORK --rows 8000000 --format csv --cores 1 4 16
"""

import argparse
import contextlib
import os
import re
import resource
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pyarrow.parquet as pq
from blake3 import blake3
from data_loading import convert_to_csv
from msgspec.structs import replace

from duotrain.config.job_file import load_job
from duotrain.data.preparation.table import open_table, scan_table
from duotrain.data.statistics import compute_statistics
from duotrain.data.synthetic.generator import write_synthetic

PART_ROW_COUNT = 2**20


def convert_to_parts(path):
    """Write Snappy-compressed part files, each with one row group, as Spark and pandas do."""
    (directory := path.with_suffix("")).mkdir()
    with pq.ParquetFile(path) as source:
        for index, batch in enumerate(source.iter_batches(PART_ROW_COUNT)):
            with pq.ParquetWriter(directory / f"part-{index}.parquet", batch.schema) as writer:
                writer.write_batch(batch)
    path.unlink()


def create_table(arguments):
    """Return the job and the table's path. An existing table is reused."""
    directory = arguments.work_directory / "{profile}-{format}-{rows}".format(**vars(arguments))
    if not (directory / "complete").exists():
        write_synthetic(directory, 1, arguments.rows, profile=arguments.profile)
        if convert := {"csv": convert_to_csv, "parts": convert_to_parts}.get(arguments.format):
            convert(directory / "data" / "bank-00.parquet")
        (directory / "complete").touch()
    job = load_job(directory / "job.toml")
    job = replace(job, data=replace(job.data, validation_fraction=0.01))
    return job, next((directory / "data").iterdir())


def measure_memory(processes):
    """Return the processes' anonymous and shared memory in MB, with each page counted once."""
    kibibytes = 0
    for process in processes:
        with contextlib.suppress(OSError):
            text = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
            kibibytes += sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", text)))
    return kibibytes * 1024 // 10**6


def measure_pass(function):
    """Return the result, and the wall seconds, CPU seconds and peak memory of the readers."""

    def run_timed():
        start_time = time.perf_counter()
        return function(), time.perf_counter() - start_time

    usage, megabytes = resource.getrusage(resource.RUSAGE_CHILDREN), 0
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(run_timed)
        while not future.done():
            megabytes = max(megabytes, measure_memory(psutil.Process().children(recursive=True)))
            with contextlib.suppress(TimeoutError):
                future.exception(timeout=0.5)
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(usage[:2])
    result, seconds = future.result()
    return result, f"{seconds:.2f} s, {cpu_seconds:.1f} CPU s, {megabytes} MB"


def measure_start(job, path, cache_directory):
    """Return a description of both passes, and the hash of the cache files."""
    summary, scan_text = measure_pass(lambda: scan_table(job, path, cache_directory))
    statistics = compute_statistics(job, summary.moments)
    _, prepare_text = measure_pass(lambda: open_table(job, path, statistics, cache_directory))
    digest = blake3(max_threads=blake3.AUTO)
    for cache_path in sorted(cache_directory.iterdir()):
        digest.update_mmap(cache_path)
    return f"scan {scan_text}; prepare {prepare_text}", digest.digest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--profile", default="benchmark")
    parser.add_argument("--format", choices=["parquet", "parts", "csv"], default="parquet")
    parser.add_argument("--cores", type=int, nargs="*", default=[1, 2, 4, 8])
    arguments = parser.parse_args()
    job, path = create_table(arguments)
    cores, digests = sorted(os.sched_getaffinity(0)), set()
    for core_count in arguments.cores:
        os.sched_setaffinity(0, cores[:core_count])
        with tempfile.TemporaryDirectory(dir=arguments.work_directory) as name:
            text, digest = measure_start(job, path, Path(name))
        print(f"{min(core_count, len(cores))} cores: {text}", flush=True)
        digests.add(digest)
    if len(digests) > 1:
        sys.exit("the cache files differ between core counts")


if __name__ == "__main__":
    main()
