"""Times data preparation, random row access and batch planning.

Example: python benchmarks/data_loading.py --rows 60000000 --silos 14 --directory /data/scratch
"""

import argparse
import resource
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pyarrow.csv
import pyarrow.parquet
from msgspec.structs import replace

from duotrain.config.job import Job
from duotrain.config.job_file import load_job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.batching.deferral import check_plan, plan_step
from duotrain.data.preparation.table import open_table, scan_table
from duotrain.data.sources.files import find_silo_files
from duotrain.data.statistics import compute_statistics
from duotrain.data.synthetic.generator import divide_rows, write_synthetic
from duotrain.data.synthetic.profiles import PROFILES


def convert_to_csv(path: Path) -> None:
    with (
        pyarrow.parquet.ParquetFile(path) as source,
        pyarrow.csv.CSVWriter(path.with_suffix(".csv"), source.schema_arrow) as writer,
    ):
        for batch in source.iter_batches():
            writer.write_batch(batch)
    path.unlink()


def measure_peak_child_memory() -> int:
    """Return the largest anonymous memory, in bytes, of any child process now."""
    sizes = [0]
    for child in psutil.Process().children(recursive=True):
        try:
            if "duotrain.data.preparation.builder" in child.cmdline():
                memory = child.memory_info()
                sizes.append(memory.rss - memory.shared)
        except psutil.Error:
            continue
    return max(sizes)


def run_per_silo(name: str, function: Callable, paths: list[Path], concurrency: int) -> list:
    start, usage = time.perf_counter(), resource.getrusage(resource.RUSAGE_CHILDREN)
    peak_bytes = 0
    with ThreadPoolExecutor(concurrency) as pool:
        futures = [pool.submit(function, path) for path in paths]
        while not all(future.done() for future in futures):
            peak_bytes = max(peak_bytes, measure_peak_child_memory())
            time.sleep(0.02)
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(usage[:2])
    print(
        f"{name}: {time.perf_counter() - start:.2f} s; readers used {cpu_seconds:.1f} CPU s "
        f"and at most {peak_bytes / 1e6:.0f} MB of anonymous memory each"
    )
    return [future.result() for future in futures]


def measure_tables(job: Job, directory: Path, concurrency: int) -> None:
    paths, cache = list(find_silo_files(directory / "data").values()), directory / "cache"
    summaries = run_per_silo("scan", lambda path: scan_table(job, path, cache), paths, concurrency)
    statistics = compute_statistics(job, sum(summary.moments for summary in summaries))
    run_per_silo("prepare", lambda p: open_table(job, p, statistics, cache), paths, concurrency)
    start = time.perf_counter()
    table = open_table(job, paths[0], statistics, cache)
    print(f"restart of the largest silo: {(time.perf_counter() - start) * 1e3:.1f} ms")
    batches = np.sort(np.random.default_rng(0).integers(table.row_count, size=(1000, 1260)))
    start = time.perf_counter()
    for indexes in batches:
        table.get_rows(indexes)
    print(f"1,260 random rows: {(time.perf_counter() - start) / len(batches) * 1e3:.2f} ms")


def measure_planning(job: Job, silo_count: int, policy: str) -> None:
    """Time what one silo does per step. Under "defer" it is late for 20 steps in every 100."""
    job = replace(job, training=replace(job.training, straggler_policy=policy, steps=1000))
    stream = BatchStream(job, divide_rows(silo_count, 60_000_000))
    debts = np.zeros(silo_count, np.int64)
    planner, seconds = BatchStream(job, stream.row_counts), []
    for step in range(1, job.training.steps + 1):
        is_late = policy == "defer" and 20 <= step % 100 < 40
        counts = plan_step(planner, step, debts, {0} if is_late else set())
        start = time.perf_counter()
        check_plan(stream, step, debts, counts)
        stream.get_rows(step, 0, debts[0], counts[0])
        debts = debts + stream.get_wait_counts(step) - counts
        seconds.append(time.perf_counter() - start)
    print(
        f"plan check and row indexes, {silo_count} silos, {policy}: "
        f"mean {np.mean(seconds) * 1e3:.2f} ms, worst {max(seconds) * 1e3:.1f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--silos", type=int, default=14)
    parser.add_argument("--profile", choices=PROFILES, default="benchmark")
    parser.add_argument("--csv", action="store_true", help="read CSV instead of Parquet")
    parser.add_argument("--concurrency", type=int, default=14, help="silos prepared at once")
    parser.add_argument("--directory", type=Path, help="parent of the temporary directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory, start = Path(name), time.perf_counter()
        write_synthetic(directory, arguments.silos, arguments.rows, profile=arguments.profile)
        print(f"synthesize: {time.perf_counter() - start:.2f} s")
        if arguments.csv:
            for path in find_silo_files(directory / "data").values():
                convert_to_csv(path)
        job = load_job(directory / "job.toml")
        measure_tables(job, directory, arguments.concurrency)
    for silo_count in (14, 1000):
        for policy in ("wait", "defer"):
            measure_planning(job, silo_count, policy)


if __name__ == "__main__":
    main()
