"""Closed streams, resource limits and clock steps falsify neither exit status nor status."""

import asyncio
import errno
import json
import signal
import socket
import subprocess
import sys
import time
from unittest import mock

import pytest

from duotrain.cli import main
from duotrain.config.consortium import Address
from duotrain.errors import DuotrainError, HaltError
from duotrain.inspection.status import get_effective_state, interpret_status
from duotrain.launcher.ports import reserve_addresses
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.status_files import read_node_status
from duotrain.silo.executor import process as child_process
from duotrain.storage.state_directory import DirectoryLock
from duotrain.system.internal_errors import log_internal_error
from support.cluster_harness import TIMEOUT_SECONDS, run_cli, wait_until, write_job

NODE_ARGUMENTS = "--job job.toml --consortium consortium.toml --identity north --state-dir state"


@pytest.fixture
def run_orchestrator(create_consortium, tmp_path):
    """Return the exit status of an orchestrator that gets SIGTERM once it is connecting."""

    def run_command(shell_prefix="", redirection=""):
        command = (
            f'{shell_prefix} exec "$0" -m duotrain orchestrator {NODE_ARGUMENTS} {redirection}'
        )
        with subprocess.Popen(["/bin/sh", "-c", command, sys.executable]) as process:

            def is_connecting():
                status = read_node_status(tmp_path / "state")
                return status and (status.process_id, status.state) == (process.pid, "connecting")

            try:
                wait_until(lambda: process.poll() is not None or is_connecting(), "start or exit")
            finally:
                process.terminate()
            return process.wait(TIMEOUT_SECONDS)

    write_job(tmp_path / "job.toml")
    with reserve_addresses(4) as addresses:
        create_consortium(addresses)
        yield run_command


@pytest.mark.parametrize("redirection", ["<&-", "<&- >&- 2>&-", "2>/dev/full"])
def test_exit_status_ignores_the_standard_streams(run_orchestrator, tmp_path, redirection):
    assert run_orchestrator("unset PYTHONUNBUFFERED;", redirection) == 0
    (tmp_path / "job.toml").unlink()
    assert run_orchestrator("unset PYTHONUNBUFFERED;", redirection) == 2


@pytest.mark.parametrize("descriptor_limit", range(15, 21))
def test_a_lack_of_descriptors_is_transient(run_orchestrator, descriptor_limit):
    assert run_orchestrator(f"ulimit -n {descriptor_limit};") in (0, 75)


@pytest.mark.parametrize(
    "error",
    [
        OSError(errno.EMFILE, "Too many open files"),
        ExceptionGroup("", [MemoryError()]),
        RuntimeError("can't start new thread"),
    ],
)
def test_any_lack_of_a_resource_is_transient_for_a_node(invoke, monkeypatch, error):
    monkeypatch.setattr(main, "_create_application", mock.Mock(side_effect=error))
    outcome = invoke("silo")
    assert outcome.exit_status == 75
    assert "a system resource is unavailable" in outcome.stderr


def test_a_child_that_always_aborts_is_not_restarted_forever(monkeypatch):
    monkeypatch.setattr(child_process, "RESTART_DELAY_SECONDS", 0)
    statuses = [-signal.SIGKILL] * 20 + [-signal.SIGABRT] * child_process.MAX_CRASH_COUNT
    child = mock.Mock(_crash_count=0, _run_child=mock.AsyncMock(side_effect=statuses))
    with pytest.raises(HaltError, match="a child process failed"):
        asyncio.run(child_process.ExecutorProcess.run(child))
    assert child._run_child.await_count == len(statuses)


def test_a_clock_step_changes_neither_the_state_nor_a_wait(tmp_path):
    with mock.patch("time.time", return_value=time.time() - 10**6):
        monitor = Monitor("north", "orchestrator", tmp_path, 1)
        monitor.set_state("waiting", ["alpha"])
    status, lock = monitor.get_status(), DirectoryLock(tmp_path)
    assert get_effective_state(status, tmp_path) == "waiting"
    assert interpret_status(status, "waiting", {}).waiting_seconds["alpha"] < TIMEOUT_SECONDS
    lock.release()
    assert get_effective_state(status, tmp_path) == "stopped"


def test_status_does_not_depend_on_the_pid_namespace(tmp_path, monkeypatch):
    async def read_status():
        async with Monitor("north", "orchestrator", tmp_path, 1):
            wait_until(lambda: read_node_status(tmp_path), "status file")
            return run_cli("status", "--state-dir", tmp_path, "--json").stdout

    monkeypatch.setattr("os.getpid", lambda: 2**22 + 1)  # No process has this ID here.
    assert json.loads(asyncio.run(read_status()))["state"] == "starting"


def test_a_busy_metrics_port_replaces_the_status_of_a_finished_node(tmp_path):
    async def run_node(metrics_address=None):
        async with Monitor("north", "orchestrator", tmp_path, 1, metrics_address):
            pass

    asyncio.run(run_node())
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(DuotrainError):
        asyncio.run(run_node(Address(*listener.getsockname())))
    assert read_node_status(tmp_path).state == "failed"


@pytest.mark.parametrize(
    ("arguments", "expected_detail"),
    [
        (["orchestrator", "--identity", "north", "--steps", 999999], "--steps is 999999"),
        (["helper", "--identity", "south", "--steps", 999999], "--steps is 999999"),
        (["worker", "--identity", "south", "--index", 1], "--index is 1"),
    ],
)
def test_refused_option_replaces_the_status_of_a_finished_node(
    create_consortium, tmp_path, arguments, expected_detail
):
    async def finish_node():
        async with Monitor("north", "orchestrator", tmp_path / "state", 1):
            pass

    create_consortium()
    write_job(tmp_path / "job.toml")
    asyncio.run(finish_node())
    assert run_cli(*arguments, "--state-dir", "state").returncode == 2
    status = read_node_status(tmp_path / "state")
    assert status.state == "failed"
    assert expected_detail in status.detail


def test_lack_of_a_resource_is_not_reported_as_an_internal_error(tmp_path, capsys):
    error = OSError(errno.EMFILE, "protected value")

    async def fail_node():
        async with Monitor("north", "orchestrator", tmp_path, 1):
            raise error

    with pytest.raises(OSError, match="protected value"):
        asyncio.run(fail_node())
    log_internal_error(error)
    for text in read_node_status(tmp_path).detail, capsys.readouterr().err:
        assert text.startswith("a system resource is unavailable: OSError (Too many open files)")
        assert "protected value" not in text


def test_interrupt_during_the_import_of_a_command_prints_no_traceback():
    script = """
import sys
from duotrain.cli.main import main

def interrupt_import(event, arguments):
    if event == "import" and arguments[0] == "numpy":
        raise KeyboardInterrupt

sys.addaudithook(interrupt_import)
main()
"""
    command = [sys.executable, "-c", script, "silo"]
    result = subprocess.run(command, capture_output=True, check=False)
    assert (result.returncode, result.stderr) == (130, b"")
