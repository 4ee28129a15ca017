"""Measures the share of its rate that a bank keeps with a table of four times its memory.

    python benchmarks/beyond_memory.py WORK --rows 20000000 --limit balloon

The bank reads 3,500 random rows per step, like the largest of 60 banks at batch 16,384. It then
sleeps for the rest of a step, so each wait for the disk lowers the rate in full. With --train, the
main job runs instead, first with the table in memory; that needs --limit cgroup.

`cgroup` limits the bank's processes in a child of this process's cgroup, which needs root and
cgroup version 1. `balloon` allocates the rest of the machine's memory, so use it only on a small
machine without swap that runs nothing else. The disk needs 290 bytes per row.
"""

import argparse
import contextlib
import mmap
import multiprocessing
import os
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from first_start import measure_memory

from duotrain.commit.history import read_history
from duotrain.config.job_file import load_job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.statistics import compute_statistics
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.launcher.local import Launcher, LocalOptions
from duotrain.system.resources import read_memory_limits
from duotrain.training.silo_rows.silo_data import SiloData

BATCH_SIZE, LARGE_BANK_ROW_COUNT = 4096, 3500
CHUNK_ROW_COUNT = 144
WARM_UP_STEP_COUNT = 8
TABLE_TO_MEMORY_RATIO = 4


def write_table(path, template, row_count):
    """Write columns of four values each, so that the data file takes 7% of the cache's size."""
    generator = np.random.default_rng(row_count)
    levels = pa.array([-1.5, -0.5, 0.5, 1.5], pa.float32())
    with pq.ParquetWriter(path, template.schema) as writer:
        for start in range(0, row_count, 2**17):
            size = min(2**17, row_count - start)
            columns = [
                levels.take(generator.integers(4, size=size, dtype=np.int8))
                if field.type == levels.type
                else pa.array(generator.random(size) < 0.002).cast(field.type)
                for field in template.schema
            ]
            writer.write_table(pa.table(columns, schema=template.schema))


def create_job(arguments):
    """Return the job's path. The directory `data` beside it has a large and a small bank."""
    directory = arguments.work_directory / f"rows-{arguments.rows}"
    if not (directory / "complete").exists():
        shutil.rmtree(directory, ignore_errors=True)
        write_synthetic(directory, 2, 1000)
        small_count = arguments.rows * (BATCH_SIZE - LARGE_BANK_ROW_COUNT) // LARGE_BANK_ROW_COUNT
        paths = sorted((directory / "data").iterdir())
        for path, row_count in zip(paths, (arguments.rows, small_count), strict=True):
            write_table(path, pq.read_table(path), row_count)
        (directory / "complete").touch()
    text = (directory / "job.toml").read_text()
    text = text.replace("fraction = 0.0", f"fraction = {arguments.validation_fraction}")
    (job_path := directory / "measured-job.toml").write_text(text)
    return job_path


def open_data(job_path):
    directory = job_path.parent
    data = SiloData(
        load_job(job_path), directory / "data/bank-00.parquet", None, directory / "cache"
    )
    summary = data.scan_files()
    data.open_tables(compute_statistics(load_job(job_path), summary.moments))
    return data, summary.row_count - summary.held_out_count


@contextlib.contextmanager
def create_cgroup(controller, file_name, value):
    """Yield the file to which a process writes its ID to join the group."""
    lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines())
    own_name = next(name for _, controllers, name in lines if controllers == controller)
    directory = Path(f"/sys/fs/cgroup/{controller}{own_name}/duotrain-{os.getpid()}")
    directory.mkdir()
    try:
        (directory / file_name).write_text(str(value))
        yield directory / "cgroup.procs"
    finally:
        directory.rmdir()


@contextlib.contextmanager
def limit_resources(arguments, memory_bytes):
    """Yield the `create_cgroup` files that the bank must join."""
    with contextlib.ExitStack() as stack:
        paths = []
        if arguments.limit == "cgroup":
            group = create_cgroup("memory", "memory.limit_in_bytes", memory_bytes)
            paths.append(stack.enter_context(group))
        else:
            size_bytes = max(1, read_memory_limits().available_bytes - memory_bytes)
            balloon = stack.enter_context(mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE))
            balloon.madvise(mmap.MADV_DONTFORK)
            np.frombuffer(balloon, np.uint8)[:: mmap.PAGESIZE] = 1
        if arguments.iops:
            device = arguments.work_directory.stat().st_dev
            limit = f"{os.major(device)}:{os.minor(device)} {arguments.iops}"
            group = create_cgroup("blkio", "blkio.throttle.read_iops_device", limit)
            paths.append(stack.enter_context(group))
        yield paths


def evict_file(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def fill_page_cache(path):
    """Read a quarter of the file, so that each later read evicts a page, as in a long run."""
    with path.open("rb", buffering=0) as file:
        for _ in range(path.stat().st_size // TABLE_TO_MEMORY_RATIO // 2**20):
            file.read(2**20)


def read_steps(arguments, job_path, cache_path, group_paths):
    """Do what a silo does for each step's rows, and then for a validation's."""
    for path in group_paths:
        path.write_text(str(os.getpid()))
    fill_page_cache(cache_path)
    start_time = time.perf_counter()
    data, row_count = open_data(job_path)
    print(f"restart: {time.perf_counter() - start_time:.2f} s")
    other_count = row_count * (BATCH_SIZE - LARGE_BANK_ROW_COUNT) // LARGE_BANK_ROW_COUNT
    stream, process = BatchStream(load_job(job_path), [row_count, other_count]), psutil.Process()
    step_seconds, read_seconds = 60 / arguments.rate, []
    for step in range(1, WARM_UP_STEP_COUNT + arguments.steps + 1):
        if step == WARM_UP_STEP_COUNT + 1:
            print(f"longest wait of the first {step - 1} steps: {max(read_seconds) * 1e3:.0f} ms")
            read_seconds.clear()
            read_bytes, cpu_seconds = process.io_counters().read_bytes, time.process_time()
        start_time = time.perf_counter()
        ranks = stream.get_rows(step, 0, 0, stream.get_wait_counts(step)[0])
        if not arguments.no_prefetch:
            data.prefetch_steps(stream, 0, step, 0)
        indexes = data.holdout.find_training_rows(ranks)
        for start in range(0, len(indexes), CHUNK_ROW_COUNT):
            data.read_chunk(indexes[start : start + CHUNK_ROW_COUNT], 0)
        read_seconds.append(time.perf_counter() - start_time)
        time.sleep(step_seconds)
    share = step_seconds / (step_seconds + np.mean(read_seconds))
    print(
        f"{share:.1%} of {arguments.rate} steps per minute; per step: "
        f"median wait {np.median(read_seconds) * 1e3:.1f} ms, "
        f"longest {max(read_seconds) * 1e3:.0f} ms, "
        f"{(time.process_time() - cpu_seconds) / arguments.steps * 1e3:.0f} ms of CPU, "
        f"{(process.io_counters().read_bytes - read_bytes) / arguments.steps / 1e6:.1f} MB read"
    )
    if len(indexes := data.get_validation_indexes(stream, 0)):
        start_time, read_bytes = time.perf_counter(), process.io_counters().read_bytes
        for _ in data.iterate_chunks(indexes):
            pass
        print(
            f"{len(indexes):,} validation rows: {time.perf_counter() - start_time:.1f} s, "
            f"{(process.io_counters().read_bytes - read_bytes) / 1e6:.0f} MB read"
        )
    sys.exit(0 if share >= 0.85 else "the share is below 85%")


def prepare_cache(job_path):
    """Build the cache in a child process, so that this one maps none of its pages."""
    run_process(open_data, job_path)
    (cache_path,) = job_path.parent.glob("cache/training/*.rows")
    return cache_path


def run_process(function, *arguments):
    process = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    process.start()
    process.join()
    if process.exitcode:
        sys.exit(1)


def train_job(arguments, job_path, group_paths):
    """Print the rate and the large bank's peak memory, and return the model's digest."""
    run_directory, cache_directory = job_path.parent / "run", job_path.parent / "silo-cache"
    shutil.rmtree(run_directory, ignore_errors=True)
    cache_directory.mkdir(exist_ok=True)
    # The launcher's silo starts in the groups, and keeps its cache from one run to the next.
    script = "".join(f"echo $$ > '{path}'; " for path in group_paths)
    script += f"ln -sfn '{cache_directory.resolve()}' '{run_directory.resolve()}/bank-00/cache'"
    script = f'case "$*" in *bank-00.parquet*) {script};; esac; exec "$@"'
    prefix = "sh", "-c", script, "sh", sys.executable, "-P", "-m", "duotrain"
    data_directory, megabytes_by_phase = job_path.parent / "data", Counter()
    launcher = Launcher(
        LocalOptions(
            job_path, data_directory, run_directory, arguments.steps, command_prefix=prefix
        )
    )

    def sample_memory(status):
        phase = ("start", "steps", "validation")[
            (status.committed_step > 0) + (status.committed_step == arguments.steps)
        ]
        with contextlib.suppress(psutil.Error, KeyError, IndexError):
            silo = psutil.Process(launcher.get_process_ids()["bank-00"][0])
            megabytes = measure_memory([silo, *silo.children(recursive=True)])
            megabytes_by_phase[phase] = max(megabytes_by_phase[phase], megabytes)

    result = launcher.run(sample_memory)
    times = [
        entry.committed_at for entry in read_history(run_directory / "orchestrator").get_steps()
    ]
    rate = 60 * (len(times) - 1) / (times[-1] - times[0])
    label = "limited" if group_paths else "in memory"
    print(f"{label}: {rate:.0f} steps per minute; peak MB: {dict(megabytes_by_phase)}")
    return result["model_digest"]


def compare_training(arguments, job_path):
    expected_digest = train_job(arguments, job_path, [])
    (cache_path,) = job_path.parent.glob("silo-cache/training/*.rows")
    evict_file(cache_path)
    with limit_resources(arguments, cache_path.stat().st_size // TABLE_TO_MEMORY_RATIO) as paths:
        if train_job(arguments, job_path, paths) != expected_digest:
            sys.exit("WRONG DIGEST")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--rows", type=int, default=20_000_000, help="of the large bank")
    parser.add_argument("--limit", choices=["cgroup", "balloon"], default="cgroup")
    parser.add_argument("--iops", type=int, help="limit reads too; needs cgroup version 1")
    parser.add_argument("--steps", type=int, default=128)
    parser.add_argument("--rate", type=int, default=128, help="steps per minute")
    parser.add_argument("--validation-fraction", type=float, default=0.0)
    parser.add_argument("--no-prefetch", action="store_true")
    parser.add_argument("--train", action="store_true")
    arguments = parser.parse_args()
    job_path = create_job(arguments)
    if arguments.train:
        compare_training(arguments, job_path)
        return
    cache_path = prepare_cache(job_path)
    memory_bytes = cache_path.stat().st_size // TABLE_TO_MEMORY_RATIO
    print(f"cache: {cache_path.stat().st_size / 1e9:.2f} GB; memory: {memory_bytes / 1e9:.2f} GB")
    evict_file(cache_path)
    with limit_resources(arguments, memory_bytes) as group_paths:
        sys.stdout.flush()
        run_process(read_steps, arguments, job_path, cache_path, group_paths)


if __name__ == "__main__":
    main()
