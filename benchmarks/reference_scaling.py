"""Time the steps of the central reference for several counts of child processes.

Usage: python benchmarks/reference_scaling.py [--profile NAME] [--steps N] [PROCESS_COUNT ...]

A count of 0 uses the threads of one process.
"""

import argparse
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np

from duotrain.config.job_file import load_job
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.reference import fixed_point as reference

SILO_COUNT = 14
ROW_COUNT = 200_000


def report_steps(directory: Path, process_count: int) -> None:
    job, times = load_job(directory / "job.toml"), []
    with mock.patch.object(reference, "choose_process_count", return_value=process_count):
        result = reference.run_reference(
            job,
            directory / "data",
            directory / "output",
            on_step=lambda _: times.append(time.perf_counter()),
        )
    milliseconds = 1e3 * np.diff(times)
    print(
        f"{process_count:3} processes: median {np.median(milliseconds):5.1f} ms per step, "
        f"mean {milliseconds.mean():5.1f}, digest {str(result['model_digest'])[:12]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_counts", nargs="*", type=int, default=[0, 8, 16, 32])
    parser.add_argument("--profile", default="benchmark")
    parser.add_argument("--steps", type=int, default=100)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        write_synthetic(
            Path(name), SILO_COUNT, ROW_COUNT, profile=arguments.profile, steps=arguments.steps
        )
        for process_count in arguments.process_counts:
            report_steps(Path(name), process_count)


if __name__ == "__main__":
    main()
