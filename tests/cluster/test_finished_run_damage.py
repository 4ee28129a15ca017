"""Files that are damaged or outdated after a run has finished."""

import json

import pytest

from cluster_harness import create_workspace
from duotrain.commit.audit import audit_directories

pytestmark = pytest.mark.cluster

NODE_NAMES = "orchestrator", "helper", "bank-000", "bank-001"
STEP_COUNT = 6


@pytest.fixture
def workspace(tmp_path):
    job = {
        "data": {"validation_fraction": 0.2},
        "training": {"steps": STEP_COUNT},
        "validation": {"interval": 2},
    }
    workspace = create_workspace(tmp_path, (400, 300), job)
    workspace.run_cluster()
    if findings := audit_run(workspace).findings:
        pytest.fail(f"the undamaged run fails the audit: {findings}")
    return workspace


def audit_run(workspace):
    return audit_directories([workspace.run_directory / name for name in NODE_NAMES])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a missing log is a finding")
def test_audit_fails_if_every_fingerprint_log_is_empty(workspace):
    for path in workspace.run_directory.rglob("fingerprints.v1.log"):
        path.write_bytes(b"")
    result = audit_run(workspace)
    assert result.fingerprint_count or not result.is_passing


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an equal step is replaced")
def test_export_removes_a_later_validation_that_the_chain_lacks(workspace):
    path = workspace.run_directory / "bank-000" / "validation.jsonl"
    entry = json.loads(path.read_text().splitlines()[-1])
    lost_entry = entry | {"step": STEP_COUNT + 2, "attempt": entry["attempt"][::-1]}
    path.write_text(f"{path.read_text()}{json.dumps(lost_entry)}\n")
    path.with_name("model.safetensors").unlink()
    workspace.run_cluster()
    assert json.loads(path.read_text().splitlines()[-1])["step"] == STEP_COUNT


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="the servers exit before a background check"
)
def test_restart_repairs_corrupt_payloads(workspace):
    for path in (workspace.run_directory / "helper" / "payloads").rglob("*"):
        if path.is_file() and (content := bytearray(path.read_bytes())):
            content[-1] ^= 1
            path.write_bytes(content)
    workspace.run_cluster()
    assert audit_run(workspace).findings == []
