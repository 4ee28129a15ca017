"""Measure why small jobs end far from PyTorch float64, as relative L2 distances of all weights.

Usage: python benchmarks/accuracy_small.py [--seeds 1 2 7] [--batch-sizes 32 128]
"""

import argparse
import itertools
import sys
import tempfile
from pathlib import Path

import torch

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.torch_oracle import compute_distance
from support.whole_run import OPTIMIZERS, SmallRun


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 7])
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[32, 128])
    arguments = parser.parse_args()
    for setting in itertools.product(OPTIMIZERS, arguments.batch_sizes, arguments.seeds):
        with tempfile.TemporaryDirectory() as directory:
            run = SmallRun(Path(directory), *setting)
        expected = run.train_oracle()
        pairs = {
            "fixed point": (run.tensors, expected),
            "float32": (run.train_oracle(dtype=torch.float32), expected),
            "rounded once": (run.train_from_rounded_weights(), expected),
            "fixed point, same signs": (run.tensors, run.train_with_replayed_signs()),
        }
        distances = (f"{name} {compute_distance(*pair):.1e}" for name, pair in pairs.items())
        print("{}, batch {}, seed {}:".format(*setting), "; ".join(distances), flush=True)


if __name__ == "__main__":
    main()
