"""`duotrain local`: results, resumption, restarts and cleanup."""

import json
import os
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from duotrain import api
from duotrain.config.job_file import parse_job
from duotrain.data.synthetic.profiles import PROFILES, format_job
from duotrain.errors import ConfigError, DataError, StorageError
from duotrain.launcher import supervisor
from duotrain.launcher.local import choose_worker_count
from duotrain.launcher.ports import reserve_addresses
from duotrain.launcher.results import summarize_commit_times
from duotrain.launcher.supervisor import NodeFailedError
from support.cluster_harness import (
    create_table,
    create_workspace,
    run_cli,
    wait_until,
    write_job,
    write_silos,
)

ROW_COUNTS = (90, 10)
ENDLESS_JOB = {"training": {"steps": 10**6}}


def is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(
    ("profile", "silo_count", "core_count", "expected_count"),
    [
        ("benchmark", 14, 32, 10),
        ("benchmark", 14, 2, 1),
        ("demo", 14, 32, 1),
        ("many-silos", 10, 32, 2),
        ("many-silos", 100, 32, 8),
        ("many-silos", 100, 8, 2),
        ("many-silos", 1000, 32, 10),
    ],
)
def test_default_worker_count(profile, silo_count, core_count, expected_count):
    job = parse_job(format_job(profile, PROFILES[profile], 7, 10))
    assert choose_worker_count(job, silo_count, core_count) == expected_count


@pytest.mark.parametrize("excess_count", [0, 1])
def test_only_oversubscribed_nodes_lose_wakeup_preemption(tmp_path, monkeypatch, excess_count):
    monkeypatch.setattr(supervisor, "get_core_count", lambda: 1)
    node_count = supervisor.MAX_PREEMPTING_NODES_PER_CORE + excess_count
    nodes = [supervisor.Node("bank", tmp_path, ["sleep", "60"]) for _ in range(node_count)]
    owner = supervisor.Supervisor(nodes, tmp_path / "processes.json")
    with (tmp_path / "lock").open("w") as lock_file, owner.manage_processes(lock_file.fileno()):
        owner.poll_nodes()
        policies = {os.sched_getscheduler(node.process.pid) for node in nodes}
    assert policies == {os.SCHED_BATCH if excess_count else os.sched_getscheduler(0)}


@pytest.mark.parametrize(("silo_count", "is_reserved"), [(60, False), (61, True)])
def test_coordinators_of_many_silos_have_their_own_cores(
    tmp_path, monkeypatch, silo_count, is_reserved
):
    cores_by_process = {}
    monkeypatch.setattr(supervisor, "get_core_count", lambda: 16)
    monkeypatch.setattr(os, "sched_getaffinity", lambda process_id: set(range(4, 20)))
    monkeypatch.setattr(os, "sched_setaffinity", cores_by_process.__setitem__)
    roles = ["orchestrator", "helper", "worker", *["silo"] * silo_count]
    nodes = [supervisor.Node("party", tmp_path, ["sleep", "60"], role=role) for role in roles]
    owner = supervisor.Supervisor(nodes, tmp_path / "processes.json")
    with (tmp_path / "lock").open("w") as lock_file, owner.manage_processes(lock_file.fileno()):
        owner.poll_nodes()
        expected = {node.process.pid: list(range(6, 20)) for node in nodes[2:] if is_reserved}
    assert cores_by_process == expected


def test_commit_time_summary():
    summary = summarize_commit_times([10.0, 10.5, 11.0, 13.0])
    assert summary["steps_per_minute"] == 60
    assert (summary["commit_gap_seconds"]["p50"], summary["commit_gap_seconds"]["max"]) == (0.5, 2)
    assert summarize_commit_times([10.0])["steps_per_minute"] == 0


def test_reserved_port_accepts_a_node_but_no_other_socket():
    with reserve_addresses(1) as (address,):
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(address)
        socket.create_server(address).close()


@pytest.mark.cluster
def test_resumes_with_other_options_and_refuses_other_inputs(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    initial = workspace.run_cluster(stop_step=0)
    assert (initial["steps"], initial["model_digest"]) == (0, workspace.compute_reference_digest(0))
    assert workspace.run_cluster(stop_step=5)["steps"] == 5

    with pytest.raises(ConfigError, match="already committed step 5"):
        workspace.run_cluster(stop_step=4)
    write_job(workspace.job_path, {"seed": 8})
    with pytest.raises(ConfigError, match="different job"):
        workspace.run_cluster()
    write_job(workspace.job_path)
    write_silos(workspace.data_directory, create_table(101), (*ROW_COUNTS, 1))
    with pytest.raises(ConfigError, match="adds bank-002"):
        workspace.run_cluster()
    (workspace.data_directory / "bank-002.parquet").unlink()
    with pytest.raises(NodeFailedError, match="bank-00"):
        workspace.run_cluster()
    write_silos(workspace.data_directory, create_table(100), ROW_COUNTS)

    result = workspace.run_cluster(worker_count=2, replica_count=2)
    assert result == json.loads((workspace.run_directory / "result.json").read_text())
    assert result["steps_per_minute"] > 0
    assert (workspace.run_directory / "bank-001.1" / "status.json").exists()
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert api.verify_run(*paths) == api.Verification(20, *[result["model_digest"]] * 2)
    assert [entry["step"] for entry in workspace.read_log()] == list(range(1, 21))
    write_silos(workspace.data_directory, create_table(100, seed=1), ROW_COUNTS)
    assert not api.verify_run(*paths).is_equal


@pytest.mark.cluster
def test_restarts_nodes_and_refuses_a_second_launcher(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS, ENDLESS_JOB)
    with workspace.start_cluster() as cluster:
        cluster.wait_until_step(1)
        with pytest.raises(StorageError, match="another `duotrain local`"):
            workspace.run_cluster()
        second_copy = run_cli(
            "helper",
            *("--job", workspace.job_path, "--identity", "identities/helper"),
            *("--state-dir", "helper"),
            cwd=workspace.run_directory,
        )
        assert (second_copy.returncode, second_copy.stderr.count("\n")) == (75, 1)
        assert "is in use by another node" in second_copy.stderr
        for name, signal_number in (("orchestrator", signal.SIGKILL), ("bank-000", signal.SIGTERM)):
            old_process_ids = cluster.get_process_ids(name)
            with cluster.take_offline(name, signal_number=signal_number):
                cluster.wait_until_late(name)
                step = cluster.get_status().committed_step
            cluster.wait_until_step(step + 50)
            process_ids = json.loads((workspace.run_directory / "processes.json").read_text())
            assert len(process_ids[name]) == len(old_process_ids)
            assert not set(process_ids[name]) & set(old_process_ids)
    assert api.get_status(workspace.run_directory).state == "stopped"


@pytest.mark.cluster
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_no_process_outlives_the_launcher(tmp_path, signal_number):
    workspace = create_workspace(tmp_path, ROW_COUNTS, ENDLESS_JOB)
    command = [sys.executable, "-m", "duotrain", "local", *workspace.get_arguments()]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as launcher:
        try:
            wait_until((workspace.run_directory / "processes.json").exists, "processes.json")
            wait_until(lambda: api.get_status(workspace.run_directory).committed_step, "commit")
            descendants = psutil.Process(launcher.pid).children(recursive=True)
            descendants[-1].suspend()
        finally:
            launcher.send_signal(signal_number)
        stderr = launcher.communicate()[1]
    wait_until(lambda: not any(map(is_running, descendants)), "exit of every descendant")
    assert launcher.returncode != 0
    assert "Traceback" not in stderr
    assert signal_number == signal.SIGKILL or "again to resume" in stderr


def test_invalid_data_file_is_refused_before_any_node_starts(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    (workspace.data_directory / "new.csv").write_text("amount,f0,f1,f2,is_fraud\n1,2,x,4,0\n")
    with pytest.raises(DataError, match=r"new\.csv.*f1"):
        workspace.run_cluster()
    assert not (workspace.run_directory / "processes.json").exists()


def test_crash_loop_ends_with_the_nodes_last_line(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    script = 'if [ "$0" = helper ]; then echo out of memory; exit 9; fi; exec sleep 600'
    with pytest.raises(NodeFailedError, match=r"helper exited 5 times .* \(out of memory\)"):
        workspace.run_cluster(command_prefix=["sh", "-c", script])
