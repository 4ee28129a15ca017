"""A server whose fsync does not return still answers every Ping."""

import sys

import pytest

from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace, wait_until

pytestmark = pytest.mark.cluster

NODE_SCRIPT = """
import os, sys, time
from duotrain.cli.main import run_command

def fsync(descriptor, real_fsync=os.fsync):
    while os.path.exists(os.path.join(sys.argv[1], f"blocked-{sys.argv[2]}")):
        time.sleep(0.05)
    real_fsync(descriptor)

os.fsync = os.fdatasync = fsync
sys.exit(run_command(sys.argv[2:]))
"""
NODE_NAMES = ["orchestrator", "helper", "orchestrator/worker-0", "helper/worker-0", "bank-000"]


@pytest.mark.parametrize("server_name", NODE_NAMES[:2])
def test_server_with_a_blocked_fsync_is_named_by_every_node(tmp_path, server_name):
    workspace = create_workspace(tmp_path, (90, 40), {"training": {"steps": 10**6}})
    flag_path = tmp_path / f"blocked-{server_name}"

    def wait_for_statuses(condition, description):
        directories = [workspace.run_directory / name for name in NODE_NAMES]
        wait_until(
            lambda: all(each and condition(each) for each in map(read_node_status, directories)),
            description,
        )

    with workspace.start_cluster(command_prefix=[sys.executable, "-c", NODE_SCRIPT, str(tmp_path)]):
        wait_for_statuses(lambda status: status.committed_step >= 5, "fifth commit")
        flag_path.touch()
        expected = "waiting", [server_name], f"the disk of {server_name} is blocked"
        wait_for_statuses(
            lambda status: (status.state, list(status.waiting_since), status.detail) == expected,
            "report of the blocked disk",
        )
        flag_path.unlink()
        wait_for_statuses(lambda status: status.state == "training", "resumption")
