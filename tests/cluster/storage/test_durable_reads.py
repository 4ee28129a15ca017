"""A killed writer can leave a file only in memory, so a node fsyncs it before the first read."""

import sys

import pytest

from support.cluster_harness import create_workspace, wait_until

pytestmark = pytest.mark.cluster

NODE_SCRIPT = """
import os, pathlib, sys
from duotrain.cli.main import run_command
from duotrain.silo.state_files import validation_log
from duotrain.storage.state_file import StateFile

directory = pathlib.Path(sys.argv[sys.argv.index("--state-dir") + 1])
initial_names = set(os.listdir(directory)) if directory.exists() else set()
synced_inodes = set()

def observe_fsyncs(real_function):
    def call_fsync(descriptor):
        real_function(descriptor)
        synced_inodes.add(os.fstat(descriptor).st_ino)

    return call_fsync

def observe_reads(real_function):
    def read_file(argument):
        path = getattr(argument, "path", argument)
        if path.name in initial_names and path.name != "owner.v1" and path.exists():
            is_durable = {path.stat().st_ino, path.parent.stat().st_ino} <= synced_inodes
            with open(sys.argv[1], "a") as log:
                log.write(f"{path.name} {'durable' if is_durable else 'volatile'}\\n")
        return real_function(argument)

    return read_file

os.fsync, os.fdatasync = observe_fsyncs(os.fsync), observe_fsyncs(os.fdatasync)
StateFile.read_value = observe_reads(StateFile.read_value)
validation_log._read_entries = observe_reads(validation_log._read_entries)
sys.exit(run_command(sys.argv[2:]))
"""


def test_restarted_node_fsyncs_each_state_file_before_it_reads_it(tmp_path):
    """owner.v1 is exempt: its read before the directory's lock can only refuse the start."""
    log_path = tmp_path / "reads.log"
    prefix = [sys.executable, "-c", NODE_SCRIPT, str(log_path)]
    job = {
        "data": {"validation_fraction": 0.1},
        "training": {"steps": 10**6, "straggler_policy": "defer", "min_contributing_silos": 1},
        "validation": {"interval": 15},
    }
    options = {"command_prefix": prefix, "has_standbys": True, "worker_count": 1}
    with create_workspace(tmp_path, (8000, 8000), job).start_cluster(**options) as cluster:
        cluster.wait_until_step(20)
        for name in "helper", "orchestrator", "bank-000":
            with cluster.take_offline(name):
                step = cluster.get_status().committed_step
            cluster.wait_until_step(step + 20)
        expected_names = {"term.v1", "final-plan.v1", "deferred-plans.v1", "validation.jsonl"}
        wait_until(
            lambda: expected_names <= set(log_path.read_text().split()),
            f"reads of {expected_names}",
        )
    assert {line for line in log_path.read_text().splitlines() if "volatile" in line} == set()
