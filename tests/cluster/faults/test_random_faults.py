"""Seeded random schedules of kills, pauses, partitions and lost disks, checked by the history.

FAULT_SEEDS=100:200 runs other seeds.
"""

import os

import pytest

from support.fault_injection.schedules import run_random_schedule

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("FAULT_SEEDS", "0:6").split(":"))))
def test_random_schedule_keeps_the_promises(tmp_path, seed):
    run_random_schedule(tmp_path, seed)
