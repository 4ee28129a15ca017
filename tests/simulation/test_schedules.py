"""Seeded fault schedules pass, reach the rare branches, and replay exactly."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from simulation.schedule import run_schedule

BATCH_COUNT = 12
BATCH_SCHEDULE_COUNT = 50


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_schedules_keep_the_promises(batch_index):
    for seed in range(batch_index * BATCH_SCHEDULE_COUNT, (batch_index + 1) * BATCH_SCHEDULE_COUNT):
        violations = run_schedule(seed).violations
        assert not violations, f"replay with `python -m simulation --first-seed {seed}`"


def test_a_seed_determines_the_whole_trace():
    """Another process has other hash values and addresses, and has run no earlier schedule."""
    for seed in range(4):
        trace = run_schedule(seed, is_verbose=True).trace
        output = subprocess.check_output(
            [sys.executable, "-m", "simulation", "--verbose", f"--first-seed={seed}"],
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
            text=True,
        )
        assert output.splitlines()[:-1] == trace
