"""Real processes continue without their active coordinators. tests/simulation bounds the gaps."""

import signal

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import load_consortium
from duotrain.launcher.local import RunStoppedError
from duotrain.monitoring.status_files import read_node_status
from duotrain.net.identities.identity import generate_identity
from support.cluster_harness import create_workspace, run_cli, wait_until

pytestmark = pytest.mark.cluster


def wait_for_active_name(workspace, server_name, step):
    """Return the name of the server's active coordinator, once its standby has `step`."""

    def find_active_name():
        names = server_name, f"{server_name}.1"
        for name, other_name in names, names[::-1]:
            status = read_node_status(workspace.run_directory / other_name)
            if status and status.state == "standby" and status.committed_step >= step:
                return name
        return None

    return wait_until(find_active_name, f"standby of {server_name} at step {step}")


def test_local_run_loses_both_active_coordinators_twice_and_passes_every_command(tmp_path):
    job = {"training": {"steps": 100_000, "checkpoint_interval": 7}}
    workspace, step = create_workspace(tmp_path, (300, 100), job), 8
    with workspace.start_cluster(has_standbys=True) as cluster:
        for signal_number in signal.SIGSTOP, signal.SIGKILL:
            names = [wait_for_active_name(workspace, name, step) for name in SERVER_NAMES]
            with cluster.launcher.suspend_restarts(*names):
                for name in names:
                    cluster.signal_party(name, signal_number, index=0)
                cluster.wait_until_step(step := cluster.get_status().committed_step + 50)
            for name in names:
                cluster.signal_party(name, signal.SIGCONT, index=0)
        cluster.launcher.request_stop()
        with pytest.raises(RunStoppedError, match="after step") as raised:
            cluster.wait_for_result()
    stop_step = int(str(raised.value).split()[3].rstrip(";")) + 5
    digest = workspace.run_cluster(stop_step=stop_step)["model_digest"]
    assert digest == workspace.compute_reference_digest(stop_step)
    for arguments in (
        ("verify", *workspace.get_arguments()),
        ("audit", "--run-dir", workspace.run_directory),
        ("evidence", "--run-dir", workspace.run_directory, "-o", tmp_path / "all.json"),
        ("audit", tmp_path / "all.json", "--consortium", tmp_path / "run" / "consortium.toml"),
    ):
        output = run_cli(*arguments)
        assert output.returncode == 0, output.stdout + output.stderr


def test_commands_add_a_standby_and_refuse_one_that_the_file_lacks(tmp_path):
    workspace, names = create_workspace(tmp_path, (30, 10)), ("north", "south", "bank")
    certificates = []
    for name in names:
        generate_identity(name, tmp_path / name)
        certificates.append(f"{name}/certificate.pem")
    servers = "--orchestrator", "north=127.0.0.1:1,127.0.0.1:2"
    servers += "--helper", "south=127.0.0.1:3,127.0.0.1:4"
    command = "consortium", *certificates, *servers, "--orchestrator-standby"
    assert "listed twice" in run_cli(*command, "127.0.0.1:2", cwd=tmp_path).stderr
    assert run_cli(*command, "127.0.0.1:5", cwd=tmp_path).returncode == 0
    consortium = load_consortium(tmp_path / "consortium.toml")
    assert [server.standby for server in consortium.servers] == [("127.0.0.1", 5), None]
    options = "--job", workspace.job_path, "--identity", "south", "--state-dir", "state"
    output = run_cli("helper", *options, "--replica", "1", cwd=tmp_path)
    assert "`duotrain consortium --helper-standby HOST:PORT`" in output.stderr
