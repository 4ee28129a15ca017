"""The history checks fail when the nodes have a deliberate bug."""

import pytest

from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(
    ("planted_bug", "expected_text", "changes_model"),
    [
        ("acknowledge_before_write", "P1: helper sent ChainAcknowledgement before the", False),
        ("omit_record_fsync", "P1: helper sent ChainAcknowledgement before the fsync", False),
        ("omit_payload_fsync", "P1: helper stored step 1 before its payloads' fsync", False),
        ("double_step", "P2: bank-000 applied step 3 after 3", True),
        ("skip_silo", "P5: step 3 was stored before ['bank-000'] finished it", True),
    ],
)
def test_history_check_detects_planted_bug(tmp_path, planted_bug, expected_text, changes_model):
    workspace = create_workspace(tmp_path, job={"training": {"steps": 6}})
    with start_run(workspace, planted_bug=planted_bug) as run:
        result = run.finish()
    violations = run.find_violations()
    assert any(violation.startswith(expected_text) for violation in violations), violations
    assert {violation[:2] for violation in violations} == {expected_text[:2]}
    assert (result["model_digest"] != workspace.compute_reference_digest()) == changes_model
