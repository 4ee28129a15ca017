"""Evidence that only one node holds."""

import shutil

import pytest

from cluster_harness import create_workspace
from fault_injection.runner import start_run
from release_harness import back_up_servers, list_steps, start_until_step

pytestmark = pytest.mark.cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no present party has the evidence")
def test_release_notices_a_rollback_that_only_an_absent_bank_remembers(tmp_path):
    with start_run(create_workspace(tmp_path, (200, 100))) as run:
        run.advance_to(2)
        with run.take_offline(*run.nodes):
            back_up_servers(run)
        run.advance_to(5)
        run.stop_nodes(*run.nodes)
        for name in ("orchestrator", "helper", "bank-001"):
            shutil.rmtree(run.get_state_directory(name))
        backup_directory = run.control.directory / "backup"
        shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)
        orchestrator = run.nodes["orchestrator"]
        orchestrator.flags |= {"absence-timeout": 1, "linger": 1}
        start_until_step(run, 2, "bank-000")
        for node in run.nodes.values():
            node.is_supervised = False
        result_path = run.get_state_directory("bank-001") / "result.json"
        run.wait_until(lambda: result_path.exists() or orchestrator.process.poll(), "outcome")
        assert list_steps(run, "export") == []
