"""Real nodes tell a process that computes for longer than the timeout from one that hangs."""

import os

import pytest

from duotrain.launcher.supervisor import LOG_FILE
from duotrain.monitoring.status_files import EVENTS_FILE, read_json_lines
from duotrain.system.internal_errors import INFINITE_LOOP_MESSAGE
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

STARTUP_CODE = """
import pathlib, time
from duotrain.net import liveness
from duotrain.net.connection import Connection

deliver_message = Connection.deliver_message

def compute_then_deliver(connection, message, payload):
    marker_path = pathlib.Path(__file__).with_name("has_computed")
    if type(message).__name__ == "Contribution" and not marker_path.exists():
        marker_path.touch()
        deadline = time.monotonic() + liveness.TIMEOUT_TICKS * liveness.TICK_SECONDS + 2
        while time.monotonic() < deadline:
            {statement}
    deliver_message(connection, message, payload)

Connection.deliver_message = compute_then_deliver
"""


@pytest.mark.parametrize(("statement", "is_hung"), [("pass", False), ("time.sleep(10)", True)])
def test_only_a_process_that_uses_no_cpu_time_times_out(tmp_path, monkeypatch, statement, is_hung):
    (tmp_path / "sitecustomize.py").write_text(STARTUP_CODE.format(statement=statement))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workspace = create_workspace(tmp_path / "run", job={"training": {"steps": 3}})
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
    assert (tmp_path / "has_computed").exists()
    events = read_json_lines(workspace.run_directory / "orchestrator" / EVENTS_FILE)
    assert any(event["event"] == "abort" for event in events) == is_hung


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the heartbeat thread needs the GIL")
def test_native_computation_that_holds_the_gil_keeps_its_connections(tmp_path, monkeypatch):
    """The regular expression backtracks until the alarm's handler raises KeyboardInterrupt."""
    lines = [
        "import contextlib, re, signal",
        "signal.signal(signal.SIGALRM, signal.default_int_handler), signal.alarm(10)",
        "with contextlib.suppress(KeyboardInterrupt): re.match('(a+)+b', 'a' * 100)",
    ]
    statement = f"\n{' ' * 12}".join(lines)
    test_only_a_process_that_uses_no_cpu_time_times_out(tmp_path, monkeypatch, statement, False)


def test_process_in_an_infinite_loop_exits_and_is_restarted(tmp_path, monkeypatch):
    statement = "liveness.MAX_BUSY_SECONDS, deadline = 3, float('inf')"
    (tmp_path / "sitecustomize.py").write_text(STARTUP_CODE.format(statement=statement))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workspace = create_workspace(tmp_path / "run", job={"training": {"steps": 3}})
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
    logs = workspace.run_directory.rglob(LOG_FILE)
    assert any(INFINITE_LOOP_MESSAGE in path.read_text() for path in logs)


REPEATED_COMPUTATION_CODE = """
import contextlib, pathlib, re, signal
from duotrain.net.connection import Connection

deliver_message = Connection.deliver_message

def compute_then_deliver(connection, message, payload):
    if type(message).__name__ == "Announce" and message.attempt.kind == "export":
        pathlib.Path(__file__).with_name("has_computed").touch()
        signal.signal(signal.SIGALRM, signal.default_int_handler), signal.alarm(8)
        with contextlib.suppress(KeyboardInterrupt):
            re.match("(a+)+b", "a" * 100)
    deliver_message(connection, message, payload)

Connection.deliver_message = compute_then_deliver
"""


def test_native_computation_in_every_attempt_is_not_retried_forever(tmp_path, monkeypatch):
    """A silo holds the GIL for 8 s in each attempt of the export."""
    (tmp_path / "sitecustomize.py").write_text(REPEATED_COMPUTATION_CODE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workspace = create_workspace(tmp_path / "run", (200,), {"training": {"steps": 3}})
    with start_run(workspace) as run:
        run.control.set_step_limit(None)

        def count_aborts():
            return len(run.read_events("orchestrator", "abort"))

        run.wait_until(
            lambda: count_aborts() > 3 or run.nodes["orchestrator"].finished_at, "the end"
        )
        assert count_aborts() <= 3
        run.finish_and_verify()
    assert (tmp_path / "has_computed").exists()
