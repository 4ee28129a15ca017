"""A silo whose fsync of a deferred plan does not return still answers every Ping."""

import contextlib
import sys

import pytest

from cluster_harness import create_workspace

pytestmark = pytest.mark.cluster

NODE_SCRIPT = """
import os, sys, time
from duotrain.cli.main import run_command

def fsync(descriptor, real_fsync=os.fsync):
    while os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    real_fsync(descriptor)

if any(argument.endswith("run/bank-000") for argument in sys.argv):
    os.fsync = os.fdatasync = fsync
sys.exit(run_command(sys.argv[2:]))
"""
TRAINING = {
    "steps": 10**6,
    "checkpoint_interval": 10**6,
    "straggler_policy": "defer",
    "min_contributing_silos": 1,
}


@contextlib.contextmanager
def start_cluster_with_blocked_fsync(directory, replica_count):
    """With two banks, a late answer on a loaded machine cannot exhaust a step's deferred plans."""
    workspace = create_workspace(directory, (8000, 8000), {"training": TRAINING})
    flag_path = directory / "blocked"
    prefix = [sys.executable, "-c", NODE_SCRIPT, str(flag_path)]
    options = {"command_prefix": prefix, "replica_count": replica_count, "worker_count": 1}
    with workspace.start_cluster(**options) as cluster:
        cluster.wait_until_step(20)
        flag_path.touch()
        try:
            yield cluster
        finally:
            flag_path.unlink()


def test_replica_takes_over_from_a_silo_with_a_blocked_fsync(tmp_path):
    with (
        start_cluster_with_blocked_fsync(tmp_path, replica_count=2) as cluster,
        cluster.take_offline("bank-001", "bank-001.1"),
    ):
        cluster.wait_until_step(cluster.get_status().committed_step + 60)


def test_silo_with_a_blocked_fsync_is_named_until_it_can_be_deferred(tmp_path):
    with start_cluster_with_blocked_fsync(tmp_path, replica_count=1) as cluster:
        with cluster.take_offline("bank-001"):
            cluster.wait_until_late("bank-000")
        cluster.wait_until_step(cluster.get_status().committed_step + 10)
