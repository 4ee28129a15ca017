"""A replaced coordinator whose newest record is an early release meets a restored server."""

import contextlib
import re
import shutil
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from duotrain.commit.history import read_history
from duotrain.launcher.ports import reserve_port
from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace, wait_until

pytestmark = pytest.mark.cluster


def train_first_steps(workspace):
    """Return each node's command by the name of its state directory."""
    directory, commands = workspace.run_directory, {}
    with workspace.start_cluster(has_standbys=True, stop_step=10) as cluster:
        wait_until(lambda: read_node_status(directory / "bank-001"), "the last bank's status")
        for process_ids in cluster.launcher.get_process_ids().values():
            for process_id in process_ids:
                command = psutil.Process(process_id).cmdline()
                path = Path(command[command.index("--state-dir") + 1])
                commands[str(path.relative_to(directory))] = command
        cluster.wait_for_result()
    return commands


def run_nodes(directory, commands, stop_step, absent_name, timeout_seconds):
    """Return the banks' exit statuses, or None for one that still runs after timeout_seconds."""
    path, processes = directory / "consortium.toml", {}
    path.write_text(re.sub("release_step = .*", f"release_step = {stop_step}", path.read_text()))
    try:
        for name in commands.keys() - {absent_name}:
            command = list(commands[name])
            if "--steps" in command:
                command[command.index("--steps") + 1] = str(stop_step)
            processes[name] = subprocess.Popen(command)
        deadline = time.monotonic() + timeout_seconds
        banks = [process for name, process in processes.items() if name.startswith("bank")]
        while time.monotonic() < deadline and any(bank.poll() is None for bank in banks):
            time.sleep(0.2)
        time.sleep(2)  # The standbys store the last record.
        return [bank.poll() for bank in banks]
    finally:
        for process in processes.values():
            process.kill()
            process.wait()


def test_replaced_coordinator_at_an_early_release_hides_no_restore(tmp_path):
    workspace = create_workspace(tmp_path, (300, 100), {"training": {"steps": 1000}})
    directory, commands = workspace.run_directory, train_first_steps(workspace)
    with contextlib.ExitStack() as reservations:
        for port in re.findall(r'"127.0.0.1:(\d+)"', (directory / "consortium.toml").read_text()):
            reservations.enter_context(reserve_port(int(port)))
        shutil.copytree(directory, tmp_path / "backup")
        assert run_nodes(directory, commands, 20, None, 120) == [0, 0]
        # An empty coordinator follows orchestrator.1, and the original directory stays at step 20.
        (directory / "orchestrator").rename(tmp_path / "replaced")
        assert run_nodes(directory, commands, 40, None, 120) == [0, 0]
        shutil.rmtree(directory / "orchestrator")
        (tmp_path / "replaced").rename(directory / "orchestrator")
        for name in commands:
            if name.startswith(("helper", "bank")) and "/" not in name:
                shutil.rmtree(directory / name)
                shutil.copytree(tmp_path / "backup" / name, directory / name)
        for stop_step in 20, 40:
            run_nodes(directory, commands, stop_step, "orchestrator.1", 15)
    assert read_history(directory / "orchestrator").entries[-1].record.step == 20
    assert read_history(directory / "orchestrator.1").entries[-1].record.step == 40
