"""A coordinator's status never shows a step that its chain lacks."""

import pytest

from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run


@pytest.mark.cluster
def test_status_follows_a_chain_that_was_lost(tmp_path):
    with start_run(create_workspace(tmp_path, (100, 100))) as run:
        directory = run.get_state_directory("orchestrator")
        run.advance_to(3)
        run.wait_until(lambda: read_node_status(directory).committed_step == 3, "status of step 3")
        run.stop_nodes(*run.nodes)
        for path in directory.glob("chain.sqlite*"):
            path.unlink()
        run.start_nodes("orchestrator")
        run.wait_until(lambda: read_node_status(directory).committed_step == 0, "status of step 0")
