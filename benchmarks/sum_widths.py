"""Measures the width that a narrow sum needs, from each bank's term in the reference's steps.

    duotrain synth WORK --silos 60 --rows 25000000
    python benchmarks/sum_widths.py WORK --batch-size 16384 --steps 3000

Writes WORK/widths.csv with one line per step: the step, the bank with the smallest margin, and the
bit count at which that bank's share would equal its term. Then prints the tail of the bit counts.
"""

import argparse
from pathlib import Path

import numpy as np
from source_tree import set_job_value

from duotrain.config.job_file import parse_job
from duotrain.reference import fixed_point as reference
from duotrain.training.model import Sum
from duotrain.training.sum_encoding import choose_sum_bit_count


class PerBankRun(reference.CentralRun):
    """Each chunk has all rows of one bank, so its term is the one that the bank would check."""

    def _split_rows(self, row_counts):
        stops = np.cumsum(row_counts)
        self.row_counts = np.array(row_counts)
        return [slice(stop - n, stop) for stop, n in zip(stops, row_counts, strict=True) if n]

    def _read_chunk(self, silo_indexes, row_indexes):
        chunk = super()._read_chunk(silo_indexes, row_indexes)
        self.silo_indexes[id(chunk)] = silo_indexes[0]
        return chunk


def measure_widths(job, directory, step_count):
    runs, largest_words, widths = [], {}, []
    add_chunk_terms = reference.add_chunk_terms

    def create_run(*arguments):
        runs.append(run := PerBankRun(*arguments))
        run.silo_indexes = {}
        print("chosen:", choose_sum_bit_count(run.model, "step", len(arguments[1])), "bits")
        return run

    def record_term(model, inputs, chunk, terms):
        keys = add_chunk_terms(model, inputs, chunk, terms)
        silo_index = runs[0].silo_indexes.pop(id(chunk))
        largest_words[silo_index] = np.abs(terms[Sum.SILO][: model.silo.dense_size]).max()
        return keys

    def record_step(step):
        counts = runs[0].row_counts
        shares = 1 / np.count_nonzero(counts) + counts / counts.sum()
        ratio, silo_index = max((word / shares[i], i) for i, word in largest_words.items())
        largest_words.clear()
        widths.append(2 + np.log2(ratio))
        print(f"{step},{silo_index},{widths[-1]:.3f}", file=output, flush=True)

    reference.add_chunk_terms, reference.choose_process_count = record_term, lambda *_: 0
    with (directory / "widths.csv").open("w") as output:
        paths = directory / "data", directory / "reference"
        reference.run_reference(job, *paths, step_count, on_step=record_step, run_type=create_run)
    return np.array(widths)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path, help="holds job.toml and data/")
    parser.add_argument("--batch-size", type=int, default=16384)
    parser.add_argument("--steps", type=int, default=3000)
    arguments = parser.parse_args()
    text = (arguments.work_directory / "job.toml").read_text()
    job = parse_job(set_job_value(text, "batch_size", arguments.batch_size))
    widths = measure_widths(job, arguments.work_directory, arguments.steps)
    for quantile in 0.5, 0.9, 0.99, 0.999, 1:
        print(f"quantile {quantile}: {np.quantile(widths, quantile):.2f} bits")


if __name__ == "__main__":
    main()
