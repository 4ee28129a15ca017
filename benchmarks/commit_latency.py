"""Time staging, commit, start-up and catch-up of two ledgers in one process, without a network.

Run: PYTHONPATH=tests python benchmarks/commit_latency.py DIRECTORY [--steps N] [--silos N]
"""

import argparse
import asyncio
import os
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from duotrain.commit.record import compute_seed_hash
from support.ledger_pair import STORAGE_KEYS, LedgerPair, add_tags

# The "state" and "released" payload sizes of the benchmark job.
WORD_COUNTS = (200_000, 150_000)
CHECKPOINT_INTERVAL = 50

milliseconds_by_phase: dict[str, list[float]] = defaultdict(list)


@contextmanager
def measure_phase(phase: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    milliseconds_by_phase[phase].append(1000 * (time.perf_counter() - start))


async def run_benchmark(
    directory: Path, step_count: int, silo_count: int, word_counts: list[int]
) -> None:
    pair = LedgerPair(directory, word_counts)
    await pair.restart()
    await pair.commit_kinds("setup")
    payloads = {name: np.arange(word_count) for name, word_count in pair.word_counts.items()}
    row_counts = [4096 // silo_count] * silo_count
    for step in range(1, step_count + 1):
        attempt, digests = os.urandom(16), {}
        for name, first_payload in payloads.items():
            payload = first_payload + step
            with measure_phase(f"stage {name}"):
                digests[name], _ = await asyncio.gather(*(x.stage(payload) for x in pair.ledgers))
        seed_hashes = [compute_seed_hash(key, attempt) for key in STORAGE_KEYS]
        with measure_phase("commit"):
            record = pair.ledgers[0].create_record(
                "step", attempt, digests, seed_hashes, row_counts
            )
            await pair.commit_record(add_tags(record))
        if step % CHECKPOINT_INTERVAL == 0:
            (checkpoint,) = await pair.commit_kinds("checkpoint")
            with measure_phase("prune"):
                await asyncio.gather(*(ledger.prune(checkpoint.index) for ledger in pair.ledgers))
    for pattern in ("chain.sqlite*", "payloads/*"):
        size_bytes = sum(path.stat().st_size for path in pair.directories[0].glob(pattern))
        print(f"{pattern}: {size_bytes / 1e6:.1f} MB")
    for _ in range(3):
        pair.close()
        with measure_phase("restart both"):
            await pair.restart()
        pair.close()
        shutil.rmtree(pair.directories[1])
        with measure_phase("restart, helper empty"):
            await pair.restart()
    pair.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a directory on the disk to measure")
    parser.add_argument("--steps", type=int, default=1049)
    parser.add_argument("--silos", type=int, default=14)
    parser.add_argument("--words", type=int, nargs=2, default=WORD_COUNTS)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        asyncio.run(run_benchmark(Path(directory), options.steps, options.silos, options.words))
    for phase, milliseconds in milliseconds_by_phase.items():
        median, p99, longest = np.percentile(milliseconds, [50, 99, 100])
        print(f"{phase:22} p50 {median:7.2f} ms   p99 {p99:7.2f} ms   max {longest:7.2f} ms")


if __name__ == "__main__":
    main()
