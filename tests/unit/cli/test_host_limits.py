"""A host's locale, file system, limits, DNS and certificates work, or give their cause."""

import errno
import json
import os
import resource
import subprocess
import sys

import pytest

from duotrain.monitoring.status_files import read_events
from duotrain.runtime.open_files import BASE_FILE_COUNT
from support.cluster_harness import create_workspace, run_cli, wait_until

SERVER_ARGUMENTS = ["--identity", "south", "--state-dir", "state"]
SILO_ARGUMENTS = ["--identity", "alpha", "--state-dir", "state", "--allow-gradient-sharing"]


@pytest.fixture
def workspace(create_consortium, tmp_path):
    create_consortium()
    return create_workspace(tmp_path, job={"data": {"categorical": {"merchant": {"buckets": 8}}}})


def check_refusals(invoke, workspace, message):
    outcome = invoke("check", *SERVER_ARGUMENTS, "--offline", "--json")
    assert outcome.exit_status == 2
    assert message in outcome.stdout
    assert message in invoke("local", *workspace.get_arguments()).get_error()
    assert not (workspace.run_directory / "processes.json").exists()


@pytest.mark.parametrize("function_name", ["flock", "lockf"])
def test_file_system_without_locks_is_named(invoke, workspace, monkeypatch, function_name):
    def refuse_lock(*arguments):
        raise OSError(errno.ENOLCK, os.strerror(errno.ENOLCK))

    monkeypatch.setattr(f"fcntl.{function_name}", refuse_lock)
    check_refusals(invoke, workspace, "has no file locks")


def test_low_limit_on_open_files_is_named(invoke, workspace, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (24, 24))
    check_refusals(invoke, workspace, "the limit on open files is 24")
    command = ["prlimit", "--nofile=24", sys.executable, "-m", "duotrain", "helper"]
    node = subprocess.run([*command, *SERVER_ARGUMENTS], capture_output=True, text=True, timeout=60)
    assert node.returncode == 75
    assert "the limit on open files is 24" in node.stderr


def test_check_counts_the_role_connections_of_a_standby(invoke, workspace, monkeypatch, tmp_path):
    """The helper has no standby, but each of the 2 banks has a role connection to it."""
    limit = BASE_FILE_COUNT + 2 + 3
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (limit, limit))
    arguments = "check", *SERVER_ARGUMENTS, "--offline"
    assert f"a server's process needs {limit}" in invoke(*arguments).stdout
    path = tmp_path / "consortium.toml"
    standby_table = '[orchestrator]\nstandby = "127.0.0.1:7404"'
    path.write_text(path.read_text().replace("[orchestrator]", standby_table))
    outcome = invoke(*arguments)
    assert outcome.exit_status == 2
    assert f"a server's process needs {limit + 2}" in outcome.stdout


def test_output_needs_no_utf_8_locale(workspace, monkeypatch, tmp_path):
    text = "amount,f0,f1,f2,merchant,is_fraud\n1,2,3,4,Łódź 🏦,0\n"
    (tmp_path / "bank.csv").write_text(text, "utf-8")
    monkeypatch.setenv("PYTHONIOENCODING", "ascii:strict")
    arguments = "check", *SILO_ARGUMENTS, "--data", "bank.csv", "--offline"
    plain, as_json = run_cli(*arguments), run_cli(*arguments, "--json")
    assert (plain.returncode, as_json.returncode) == (0, 0)
    category = "\u0142o\u0301dz\u0301 🏦"  # The profile shows the case-folded, decomposed text.
    assert ascii(category) in plain.stdout
    assert any(category in json.loads(line)["message"] for line in as_json.stdout.splitlines())


def test_silo_logs_an_unresolved_host_and_an_expiring_certificate(invoke, tmp_path):
    create_workspace(tmp_path)
    for name, day_count in ("north", 5), ("south", 365), ("alpha", 1), ("beta", 1):
        invoke("keygen", name, "--days", day_count)
    host = "a" * 64  # Too long for a DNS label, so it fails without a query.
    servers = f"--orchestrator=north={host}:1,{host}:2", f"--helper=south={host}:3,{host}:4"
    assert invoke("consortium", *tmp_path.glob("*/certificate.pem"), *servers).exit_status == 0

    def read_reasons(kind):
        events = read_events(tmp_path / "state")
        return sorted(event["reason"] for event in events if event["event"] == kind)

    command = [sys.executable, "-m", "duotrain", "silo", "--data", "data/bank-000.parquet"]
    with subprocess.Popen([*command, *SILO_ARGUMENTS], stderr=subprocess.PIPE, text=True) as silo:
        try:
            wait_until(lambda: len(read_reasons("refusal")) == 2, "refusal events")
        finally:
            silo.terminate()
        log = silo.communicate()[1]
    own_warning, server_warning = read_reasons("warning")
    assert "the certificate of alpha expires in 1 day," in own_warning
    assert "the certificate of north expires in 5 days," in server_warning
    assert own_warning in log
    assert log.count(f"cannot resolve the host name of {host}:1") == 1
