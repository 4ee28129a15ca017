"""Takeovers and lost workers during top-ups and streaming."""

import pytest

from simulation.combined_schedules import run_combined_schedule


@pytest.mark.parametrize("seed", range(6))
def test_combined_faults_keep_the_promises(seed):
    assert not run_combined_schedule(seed).violations
