"""Training through HAProxy at each server and Squid at the banks."""

import contextlib
import json
import sys
from urllib.parse import quote

import pytest

from duotrain.cli.main import run_command
from duotrain.launcher.ports import reserve_addresses
from duotrain.launcher.supervisor import Node, Supervisor
from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace, run_cli, wait_until
from support.proxy_harness import PROXY_PASSWORD, PROXY_USER_NAME, run_haproxy, run_squid

pytestmark = pytest.mark.cluster

SERVER_NAMES = ("orchestrator", "helper")
BANK_NAMES = ("bank-000", "bank-001")
STEP_COUNT = 400


def list_bank_options(name):
    return [f"--identity={name}", f"--data=data/{name}.parquet", "--allow-gradient-sharing"]


def create_nodes(directory):
    commands = {name: [name, f"--identity={name}"] for name in SERVER_NAMES}
    for name in SERVER_NAMES:
        for index in range(2):
            commands[f"{name}-{index}"] = ["worker", f"--identity={name}", f"--index={index}"]
    commands |= {name: ["silo", *list_bank_options(name), "--processes=2"] for name in BANK_NAMES}
    prefix = [sys.executable, "-m", "duotrain"]
    return [
        Node(name, directory / "state" / name, [*prefix, *command, f"--state-dir=state/{name}"])
        for name, command in commands.items()
    ]


@pytest.fixture
def proxies(tmp_path, monkeypatch, capsys):
    """Write the consortium file and set HTTPS_PROXY. Squid allows only the two public ports."""
    monkeypatch.chdir(tmp_path)
    with contextlib.ExitStack() as stack:
        addresses = stack.enter_context(reserve_addresses(9))
        public_addresses = {name: addresses.pop() for name in SERVER_NAMES}
        arguments = ["consortium"]
        for name in (*SERVER_NAMES, *BANK_NAMES):
            assert run_command(["keygen", name]) == 0
            arguments.append(f"{name}/certificate.pem")
        for name, address in public_addresses.items():
            own_addresses = ",".join(str(addresses.pop()) for _ in range(3))
            arguments += [f"--{name}={name}={own_addresses}", f"--{name}-public={address}"]
        assert run_command(arguments) == 0
        ports = [address.port for address in public_addresses.values()]
        processes = [stack.enter_context(run_squid(addresses.pop(), ports))]
        for name, address in public_addresses.items():
            capsys.readouterr()
            assert run_command(["proxy-config", name, f"--bind={address}", "--user="]) == 0
            config = capsys.readouterr().out
            processes.append(stack.enter_context(run_haproxy(config, address, tmp_path)))
        user_info = f"{PROXY_USER_NAME}:{quote(PROXY_PASSWORD, safe='')}"
        monkeypatch.setenv("HTTPS_PROXY", f"http://{user_info}@{processes[0].address}")
        yield processes


def test_training_survives_a_restart_of_each_proxy(tmp_path, proxies):
    workspace = create_workspace(tmp_path, (400, 150), job={"training": {"steps": STEP_COUNT}})
    nodes = create_nodes(tmp_path)
    supervisor = Supervisor(nodes, tmp_path / "processes.json")

    def poll_committed_step():
        supervisor.poll_nodes()
        status = read_node_status(nodes[0].state_directory)
        return status.committed_step if status else 0

    with (tmp_path / "lock").open("w") as lock, supervisor.manage_processes(lock.fileno()):
        supervisor.suspended_parties.update(BANK_NAMES)
        supervisor.poll_nodes()
        check = run_cli("check", *list_bank_options("bank-000"), "--state-dir=check", "--wait=60")
        assert check.returncode == 0, check.stdout
        for proxy in proxies[1:]:
            path = f"behind {proxy.address} through the proxy {proxies[0].address}"
            assert check.stdout.count(path) == 3
        for proxy in proxies:
            proxy.kill_process()
        check = run_cli("check", "--identity=orchestrator", "--state-dir=check-server")
        assert check.returncode == 0, check.stdout  # Servers reach each other directly.
        for proxy in proxies:
            proxy.start_process()
        supervisor.suspended_parties.clear()
        step = 0
        for proxy in proxies:
            wait_until(lambda step=step: poll_committed_step() > step + 3, f"commit after {step}")
            proxy.kill_process()
            proxy.start_process()
            step = poll_committed_step()
            assert step < STEP_COUNT
        wait_until(
            lambda: poll_committed_step() and len(supervisor.finished_parties) == len(nodes),
            "exit of every node",
        )
    assert sum(node.crash_count for node in nodes) == 1  # The orchestrator's final exit counts.
    expected_digest = workspace.compute_reference_digest()
    for name in BANK_NAMES:
        result = json.loads((tmp_path / "state" / name / "result.json").read_text())
        assert result["model_digest"] == expected_digest


def test_local_ignores_the_proxy_of_its_environment(tmp_path, monkeypatch):
    workspace = create_workspace(tmp_path, (100, 50), job={"training": {"steps": 2}})
    with reserve_addresses(1) as (address,):
        for name in ("HTTPS_PROXY", "https_proxy"):
            monkeypatch.setenv(name, f"http://{address}")
        assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
