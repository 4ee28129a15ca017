"""The launcher bounds each node's log while the node is running."""

import sys

import pytest

from duotrain.launcher.supervisor import LOG_FILE, Node, NodeFailedError, Supervisor
from duotrain.monitoring.status_files import MAX_FILE_BYTES
from duotrain.system.exit_status import ERROR_PREFIX, EXIT_FINAL_FAILURE
from support.cluster_harness import wait_until

PROGRAM = f"""
import os, sys, time
for line in "first", "second", "{ERROR_PREFIX}last":
    os.write(2, b"\\n" * {MAX_FILE_BYTES} + line.encode())
    while os.fstat(2).st_size:
        time.sleep(0.01)
sys.exit({EXIT_FINAL_FAILURE})
"""


def test_a_full_log_replaces_its_previous_generation_and_keeps_the_last_error(tmp_path):
    node = Node("bank", tmp_path, [sys.executable, "-c", PROGRAM])
    supervisor = Supervisor([node], tmp_path / "processes.json")
    with (
        (tmp_path / "lock").open("w") as lock_file,
        supervisor.manage_processes(lock_file.fileno()),
        pytest.raises(NodeFailedError, match="bank: last"),
    ):
        wait_until(supervisor.poll_nodes, "exit of the node")
    sizes = [path.stat().st_size for path in sorted(tmp_path.glob(f"{LOG_FILE}*"))]
    assert sizes == [0, MAX_FILE_BYTES + len(f"{ERROR_PREFIX}last")]
