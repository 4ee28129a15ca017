"""Files that are damaged or outdated after a run has finished."""

import json
import shutil

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.persistence.payload_files import get_payload_path
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import load_consortium
from duotrain.config.job_file import get_job_hash
from duotrain.runtime.run_end import RUN_END_FILE_NAME, RunEndFile
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run
from support.ledger_pair import execute_sql
from support.release_harness import back_up_servers

pytestmark = pytest.mark.cluster

NODE_NAMES = "orchestrator", "helper", "bank-000", "bank-001"
WORKER_NAMES = "orchestrator/worker-0", "helper/worker-0"
STEP_COUNT = 6
JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {"steps": STEP_COUNT, "checkpoint_interval": 2},
    "validation": {"interval": 2},
}


@pytest.fixture
def workspace(tmp_path):
    workspace = create_workspace(tmp_path, (400, 300), JOB)
    workspace.run_cluster()
    if findings := audit_run(workspace).findings:
        pytest.fail(f"the undamaged run fails the audit: {findings}")
    return workspace


def audit_run(workspace):
    return audit_directories([workspace.run_directory / name for name in NODE_NAMES])


def test_audit_fails_if_every_fingerprint_log_is_empty(workspace):
    for path in workspace.run_directory.rglob("fingerprints.v1.log"):
        path.write_bytes(b"")
    result = audit_run(workspace)
    assert result.fingerprint_count or not result.is_passing


def test_export_removes_a_later_validation_that_the_chain_lacks(workspace):
    path = workspace.run_directory / "bank-000" / "validation.jsonl"
    entry = json.loads(path.read_text().splitlines()[-1])
    lost_entry = entry | {"step": STEP_COUNT + 2, "attempt": entry["attempt"][::-1]}
    path.write_text(f"{path.read_text()}{json.dumps(lost_entry)}\n")
    path.with_name("model.safetensors").unlink()
    workspace.run_cluster()
    assert json.loads(path.read_text().splitlines()[-1])["step"] == STEP_COUNT


def test_restore_in_place_drops_the_validations_of_another_run(tmp_path):
    earlier, workspace = (create_workspace(tmp_path / name, (400, 300), JOB) for name in "ab")
    earlier.run_cluster(stop_step=1)
    directory = workspace.run_directory / "bank-000"
    directory.mkdir(parents=True)
    (workspace.run_directory / "local.lock").touch()
    shutil.copy(earlier.run_directory / "bank-000" / "validation.jsonl", directory)
    workspace.run_cluster()
    for name, expected in ("validation", [2, 4, 6]), ("validation-before-rewind", [1]):
        lines = (directory / f"{name}.jsonl").read_text().splitlines()
        assert [json.loads(line)["step"] for line in lines] == expected


def wait_for_exits(run, *names):
    run.wait_until(lambda: all(run.nodes[name].finished_at for name in names), f"exit of {names}")


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_restart_repairs_corrupt_payloads_and_records(tmp_path, server_name):
    """The other nodes are already waiting, so the coordinators exit right after they connect."""
    with start_run(create_workspace(tmp_path, (400, 300), JOB)) as run:
        run.control.set_step_limit(None)
        wait_for_exits(run, *SERVER_NAMES)
        run.stop_nodes(*run.nodes)
        directory = run.get_state_directory(server_name)
        records = [entry.record for entry in run.read_chain().entries]
        validation = next(record for record in records if record.kind == "validation")
        get_payload_path(directory, validation.payload_digests["released"]).write_bytes(bytes(8))
        execute_sql(directory, "UPDATE records SET record = x'00' WHERE record_index = 1")
        other_names = [name for name in run.nodes if name not in SERVER_NAMES]
        run.start_nodes(*other_names)
        for name in other_names:
            run.wait_until_awaited(name.split("/")[0] if "/" in name else "orchestrator", name)
        for name in SERVER_NAMES:
            run.nodes[name].flags["linger"] = 600
        run.start_nodes(*SERVER_NAMES)
        wait_for_exits(run, "orchestrator")
    assert audit_run(run.workspace).findings == []


@pytest.mark.parametrize("sees_halt", [True, False])
def test_workers_of_a_rewound_run_await_their_coordinators(tmp_path, sees_halt):
    """A worker without finished.v1 never exits by itself."""
    with start_run(create_workspace(tmp_path, (400, 300), JOB)) as run:
        run.advance_to(2)
        with run.take_offline(*run.nodes):
            back_up_servers(run)
        run.control.set_step_limit(None)
        wait_for_exits(run, *run.nodes)
        run.stop_nodes(*run.nodes)
        for name in SERVER_NAMES:  # A worker has its own disk, which is not restored.
            directory = run.get_state_directory(name)
            (directory / "worker-0").rename(tmp_path / "worker-0")
            shutil.rmtree(directory)
            shutil.copytree(run.control.directory / "backup" / name, directory)
            shutil.rmtree(directory / "worker-0")
            (tmp_path / "worker-0").rename(directory / "worker-0")
        paths = [run.get_state_directory(name) / RUN_END_FILE_NAME for name in WORKER_NAMES]
        assert all(path.exists() for path in paths)
        if sees_halt:
            run.start_nodes("orchestrator")
            run.wait_until_awaited("helper")
            for name in WORKER_NAMES[0], *run.silo_names:
                run.start_nodes(name)
                run.wait_until_awaited("helper/worker-0" if "/" in name else "helper", name)
            run.start_nodes("helper")
            for node in run.nodes.values():
                node.is_supervised = False
            assert "The servers lack record" in run.wait_for_failure(WORKER_NAMES[0])
            assert not paths[0].exists()
            return
        head_hash = run.read_chain().entries[-1].record_hash.hex()
        run.approve_rewind(head_hash)
        for name in WORKER_NAMES:
            table = load_consortium(run.nodes[name].flags["consortium"]).run
            directory, job_hash = run.get_state_directory(name), get_job_hash(run.job)
            assert RunEndFile(directory, job_hash).run_end is not None
            assert RunEndFile(directory, table.bind_job_hash(job_hash)).run_end is None
        run.control.set_step_limit(None)
        run.start_nodes(*run.nodes)
        run.finish_and_verify(checks_history=False)
