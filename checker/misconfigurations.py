"""Runs a stopped node once with a wrong configuration, which it or its peers must refuse."""

import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import tomli_w

from checker import product
from checker.records import CheckerError, parse_json_lines

MISCONFIGURATIONS = ("busy_port", "no_consent", "other_job", "early_end")
REFUSAL_TIMEOUT_SECONDS = 20
CONNECTED_SECONDS = 2


def validate_misconfiguration(deployment, node, action):
    if action == "no_consent" and product.CONSENT_OPTION not in node.arguments:
        raise CheckerError(f"`no_consent` needs a silo that has {product.CONSENT_OPTION}")
    if action in ("other_job", "early_end") and node.role != "orchestrator":
        raise CheckerError(f"`{action}` needs the orchestrator, not {node.name}")
    if action == "early_end" and not deployment.restricts_releases():
        raise CheckerError("`early_end` needs a job without silo weights or `export_interval`")


def run_misconfigured_node(deployment, node, action, state_directory):
    """Returns the exit status (None if the node had to be stopped), last line and new events."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        arguments = list(node.arguments)
        if action == "busy_port":
            stack.enter_context(socket.create_server(("127.0.0.1", node.metrics_port)))
        elif action == "no_consent":
            arguments.remove(product.CONSENT_OPTION)
        elif action == "other_job":
            job = deployment.job | {"seed": deployment.job.get("seed", 0) + 1}
            (directory / "job.toml").write_text(tomli_w.dumps(job))
            arguments += ["--job", directory / "job.toml"]
            state_directory = directory / "state"
        else:
            arguments += ["--steps", str(product.read_chain(state_directory)[-1][0])]
        start_time, output_path = time.time(), directory / "output.log"
        process = subprocess.Popen(
            product.create_command(*arguments, "--state-dir", state_directory),
            cwd=deployment.directory,
            stdout=stack.enter_context(output_path.open("wb")),
            stderr=subprocess.STDOUT,
        )
        stack.enter_context(process)
        stack.callback(process.kill)
        exit_status = wait_for_refusal(process, state_directory, start_time)
        return {
            "exit_status": exit_status,
            "message": "".join(output_path.read_text(errors="replace").splitlines()[-1:])[:600],
            "events": read_events(state_directory, start_time),
        }


def wait_for_refusal(process, state_directory, start_time):
    """Waits for an exit, or for CONNECTED_SECONDS after the first `refusal` event."""
    deadline = time.monotonic() + REFUSAL_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        if any(event["event"] == "refusal" for event in read_events(state_directory, start_time)):
            deadline = min(deadline, time.monotonic() + CONNECTED_SECONDS)
        with suppress(subprocess.TimeoutExpired):
            process.wait(0.1)
    return process.poll()


def read_events(state_directory, start_time):
    path = state_directory / "events.jsonl"
    events = parse_json_lines(path.read_bytes().splitlines()) if path.exists() else []
    return [event for event in events if event["time"] >= start_time]
