"""A fault that may pass by itself never gives exit status 2, which prevents a restart."""

import asyncio
import errno
import socket
import sqlite3
import sys
from contextlib import closing
from unittest import mock

import pytest

from duotrain.commit.persistence.database import DATABASE_FILE_NAME, read_chain
from duotrain.config.consortium import Address
from duotrain.coordinator.planning.retry_policy import (
    MAX_TRANSIENT_RETRY_COUNT,
    MAX_UNEXPECTED_RETRY_COUNT,
    RetryPolicy,
)
from duotrain.errors import DuotrainError, StorageError
from duotrain.monitoring.status_files import read_events
from duotrain.net.errors import NetworkError
from duotrain.net.sockets import bind_socket
from duotrain.protocol.failures import RunHalted, describe_failure
from duotrain.protocol.messages import FailureKind
from duotrain.storage.state_directory import translate_os_errors
from duotrain.system.exit_status import EXIT_TRANSIENT_FAILURE, is_transient_error
from support.cluster_harness import create_workspace, run_cli

MEMORY_ERROR_COUNT = MAX_UNEXPECTED_RETRY_COUNT + 2
FAULTY_NODE_SCRIPT = f"""
import errno, pathlib, socket, sys
from unittest import mock
from duotrain.cli.main import main

state_directory = pathlib.Path(sys.argv[sys.argv.index("--state-dir") + 1])
if state_directory.name == "helper" and not (state_directory / "was_busy").exists():
    (state_directory / "was_busy").touch()
    socket.create_server = mock.Mock(side_effect=OSError(errno.EADDRINUSE, ""))
if state_directory.name == "bank-001":
    from duotrain.silo.attempt import SiloAttempt

    run_attempt, errors = SiloAttempt.run, [MemoryError] * {MEMORY_ERROR_COUNT}

    async def run_or_raise(*arguments):
        if errors:
            raise errors.pop()
        await run_attempt(*arguments)

    SiloAttempt.run = run_or_raise
main()
"""


@pytest.mark.cluster
def test_a_run_survives_a_busy_port_and_memory_errors(tmp_path):
    workspace = create_workspace(tmp_path)
    result = workspace.run_cluster(command_prefix=(sys.executable, "-c", FAULTY_NODE_SCRIPT))
    assert result["model_digest"] == workspace.compute_reference_digest()
    assert "cannot listen" in (workspace.run_directory / "helper" / "node.log").read_text()
    events = read_events(workspace.run_directory / "orchestrator")
    reasons = [event["reason"] for event in events if event["event"] == "abort"]
    assert sum("MemoryError" in reason for reason in reasons) > MAX_UNEXPECTED_RETRY_COUNT


@pytest.mark.cluster
def test_a_node_whose_port_is_busy_exits_for_a_restart(tmp_path):
    workspace = create_workspace(tmp_path)
    workspace.run_cluster(stop_step=0)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        busy_address = f"127.0.0.1:{listener.getsockname()[1]}"
        for role, option in (("helper", "--bind"), ("worker", "--bind"), ("helper", "--metrics")):
            outcome = run_cli(
                *(role, "--job", workspace.job_path, "--identity", "identities/helper"),
                *("--state-dir", tmp_path / role, option, busy_address),
                cwd=workspace.run_directory,
            )
            assert outcome.returncode == EXIT_TRANSIENT_FAILURE, outcome.stderr
            assert "already in use" in outcome.stderr.splitlines()[-1]


@pytest.mark.parametrize("code", [socket.EAI_AGAIN, socket.EAI_NONAME])
def test_a_failed_lookup_is_transient(code):
    with (
        mock.patch("socket.getaddrinfo", side_effect=socket.gaierror(code, "")),
        pytest.raises(NetworkError, match="cannot resolve") as caught,
    ):
        asyncio.run(bind_socket(Address("localhost", 0)))
    assert is_transient_error(caught.value)


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (("EMFILE", "ENOMEM", "ENOSPC", "ESTALE", "ETIMEDOUT"), True),
        (("EIO", "EACCES", "ENOENT", "EROFS"), False),
    ],
)
def test_file_errors_are_classified_by_their_cause(tmp_path, names, expected):
    for name in names:
        with pytest.raises(StorageError) as caught, translate_os_errors(tmp_path):
            raise OSError(getattr(errno, name), "")
        assert is_transient_error(caught.value) == expected, name


def test_a_locked_database_is_transient(tmp_path):
    connect = sqlite3.connect
    with closing(connect(tmp_path / DATABASE_FILE_NAME, isolation_level=None)) as holder:
        holder.execute("BEGIN EXCLUSIVE")
        with (
            mock.patch("sqlite3.connect", lambda *args, **keys: connect(*args, **keys, timeout=0)),
            pytest.raises(StorageError, match="locked") as caught,
        ):
            read_chain(tmp_path)
    assert is_transient_error(caught.value)


def record_failures(policy, error, count):
    for _ in range(count):
        failure = describe_failure(b"", error)
        assert failure.reason.startswith(("unexpected ", "transient "))
        policy.record_failure(failure.kind, failure.reason)


def test_only_internal_errors_since_the_last_commit_halt_the_run():
    policy = RetryPolicy()
    record_failures(policy, ValueError(), MAX_UNEXPECTED_RETRY_COUNT)
    policy.record_commit()
    for _ in range(1000):
        assert policy.record_failure(FailureKind.FAULT, "unexpected end of a stream") <= 0.5
    record_failures(policy, MemoryError(), MAX_UNEXPECTED_RETRY_COUNT + 1)
    record_failures(policy, ValueError(), MAX_UNEXPECTED_RETRY_COUNT)
    with pytest.raises(RunHalted, match="every attempt fails") as caught:
        record_failures(policy, ValueError(), 1)
    assert not is_transient_error(caught.value)


def test_a_lasting_lack_of_memory_restarts_only_the_orchestrator():
    policy = RetryPolicy()
    record_failures(policy, MemoryError(), MAX_TRANSIENT_RETRY_COUNT)
    with pytest.raises(DuotrainError, match="MemoryError") as caught:
        record_failures(policy, MemoryError(), 1)
    assert is_transient_error(caught.value)
    assert not isinstance(caught.value, RunHalted)
