"""Measure each part of a silo's plaintext work for one step, on one core.

Usage: python benchmarks/silo_compute.py [--instruction-set NAME] [PROFILE:ROW_COUNT ...]
"""

import argparse
import itertools
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
from kernels import measure_seconds

from duotrain.config.job_file import parse_job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.statistics import compute_statistics
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.nn.losses import compute_loss_gradient
from duotrain.ring import kernels
from duotrain.ring.allocator import tune_allocator
from duotrain.training.model import SplitModel
from duotrain.training.silo_rows.silo_data import SiloData

DEFAULT_CASES = ["benchmark:144", "fraud-team:144", "wide:144", "many-silos:2"]
TABLE_ROW_COUNT = 20_000
EPOCH_ROW_COUNT = 60_000_000


def list_operations(profile: str, row_count: int, directory: Path) -> dict[str, Callable]:
    write_synthetic(directory, 1, TABLE_ROW_COUNT, profile=profile)
    job = parse_job((directory / "job.toml").read_text())
    data = SiloData(job, directory / "data/bank-00.parquet", None, directory / "cache", False)
    data.open_tables(compute_statistics(job, data.scan_files().moments))
    model, stream, steps = SplitModel(job), BatchStream(job, [EPOCH_ROW_COUNT]), itertools.count(1)
    silo, server, optimizer = model.silo, model.server, model.silo_optimizer
    generator = np.random.default_rng(0)
    indexes = np.sort(generator.choice(TABLE_ROW_COUNT, row_count, replace=False))
    chunk = data.read_chunk(indexes, 0)
    state = optimizer.create_state(silo.create_initial_weights())
    weights = silo.encode_weights(state[0])
    activations, _ = silo.forward(weights, chunk.rows, indexes, 1)
    _, unit = server.encode_activations(activations)
    logits = generator.normal(size=(row_count, 1))
    cut_gradient = generator.normal(scale=0.01, size=activations.shape)
    gradient_sum = np.zeros(silo.layout.size, np.int64)

    def run_both_passes() -> None:
        _, tape = silo.forward(weights, chunk.rows, indexes, 1)
        silo.backward(weights, tape, cut_gradient, gradient_sum)

    run_both_passes()
    released = gradient_sum + generator.integers(-1000, 1000, gradient_sum.size)
    next_state, next_weights = state.copy(), weights.copy()
    operations = {
        "update": lambda: optimizer.update(state, released, 1),
        "update to a copy, encoded": lambda: optimizer.update(
            state, released, 1, None, next_state, next_weights
        ),
        "encode_weights": lambda: silo.encode_weights(state[0]),
        "batch indexes": lambda: stream.get_rows(next(steps), 0, 0, row_count),
        "read_chunk": lambda: data.read_chunk(indexes, 0),
        "forward": lambda: silo.forward(weights, chunk.rows, indexes, 1),
        "encode_activations": lambda: server.encode_activations(activations),
        "loss gradient": lambda: compute_loss_gradient(job.model.loss, logits, chunk.rows.labels),
        "decode_cut_gradient": lambda: server.decode_cut_gradient(activations, unit, unit),
        "forward, backward, sum": run_both_passes,
    }
    if (clipper := model.clipper) is not None:
        bit_count = silo.gradient_fraction_bits
        operations["sum_plain_squares"] = lambda: clipper.sum_plain_squares(released, bit_count)
    return operations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES)
    parser.add_argument("--instruction-set", choices=kernels.list_instruction_sets())
    arguments = parser.parse_args()
    kernels.set_instruction_set(arguments.instruction_set or kernels.get_instruction_set())
    tune_allocator()
    lines: dict[str, str] = {}
    for case_index, case in enumerate(arguments.cases):
        profile, row_count = case.split(":")
        with tempfile.TemporaryDirectory() as directory:
            for name, function in list_operations(profile, int(row_count), Path(directory)).items():
                best, median = measure_seconds(function)
                cell = f"{best * 1e6:.1f} ({median * 1e6:.0f})"
                lines[name] = lines.get(name, "").ljust(18 * case_index) + f"{cell:>18}"
    print(f"{'Microseconds, best (median)':28}" + "".join(f"{c:>18}" for c in arguments.cases))
    for name, line in lines.items():
        print(f"{name:28}{line}")


if __name__ == "__main__":
    main()
