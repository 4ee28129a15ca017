"""Evidence that only one node holds."""

import shutil

import pytest

from duotrain.model_file import read_result
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run
from support.release_harness import back_up_servers, expect_halt, start_until_step

pytestmark = pytest.mark.cluster


def test_release_warns_of_a_rollback_that_only_an_absent_bank_could_show(tmp_path):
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
        run.stop_nodes(*run.nodes)
        expected_digest = run.workspace.compute_reference_digest(2)
        assert read_result(result_path.parent) == {"steps": 2, "model_digest": expected_digest}
        warning = run.read_events("orchestrator", "warning")[-1]["reason"]
        assert "released without bank-000" in warning
        assert "only the banks that are present have confirmed" in warning
        orchestrator.flags["absence-timeout"] = "inf"
        assert "which bank-000 saw committed" in expect_halt(run, 2, "orchestrator")
