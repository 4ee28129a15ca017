"""Hooks for faults that concern slow silos. Files in the control directory enable each.

A silo claims the file `pause-<party>` when it is announced an attempt of the kind in that file,
and stops itself at the given point of that attempt. While the file `plan` exists, the orchestrator
proposes the row counts in it. While `delay-<party>` exists, that silo subscribes with a delay.
While `block-<party>` exists, that silo's main process opens no connection to the servers' workers,
and while `block-helper-<party>` exists, none to the helper's coordinator. A node that starts while
`no_heartbeat_timeout` exists never closes a silent connection.
An orchestrator that starts while `no_answer_timeout` exists finds a silo late only for its answers.
While `skip_helper_check` exists, the helper accepts any row counts.
"""

import asyncio
import contextlib
import json
import os
import signal
import sys
import time
from pathlib import Path

import psutil

from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.coordinator.silos import failure_detector as lateness
from duotrain.net import liveness
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.protocol import data_messages, messages
from duotrain.training.placement.run_layout import RunLayout
from support.fault_injection.hooks import wrap_function

SUBSCRIBE_DELAY_SECONDS = 0.2


def get_attempt_id(message):
    if isinstance(message, messages.Announce):
        return message.attempt.id
    if isinstance(message, messages.RecordDelivery):
        return message.record.attempt
    return getattr(message, "attempt_id", None)


def install_pause_points(directory: Path, party_name: str) -> None:
    request_path, armed_points = directory / f"pause-{party_name}", set()

    def claim_request(attempt):
        with contextlib.suppress(FileNotFoundError):
            kind, point = json.loads(request_path.read_text())
            if kind == attempt.kind:
                request_path.unlink()
                armed_points.add((attempt.id, point))

    def reach_point(operation, message):
        is_dealt = isinstance(message, data_messages.TaskSeed) and message.task.route_index is None
        point = f"{operation} {type(message).__name__}{' of the optimizer' * is_dealt}"
        if (key := (get_attempt_id(message), point)) in armed_points:
            armed_points.remove(key)
            for child in psutil.Process().children():
                child.suspend()
            (directory / f"paused-{os.getpid()}").touch()
            os.kill(os.getpid(), signal.SIGSTOP)

    @wrap_function(Connection, "send")
    @wrap_function(Connection, "send_bulk")
    def send(original, connection, message, *arrays, **options):
        if isinstance(message, messages.Subscribe) and (directory / f"delay-{party_name}").exists():
            time.sleep(SUBSCRIBE_DELAY_SECONDS)
        reach_point("before send", message)
        original(connection, message, *arrays, **options)
        reach_point("after send", message)

    @wrap_function(Connection, "deliver_message")
    def deliver_message(original, connection, message, payload):
        if isinstance(message, messages.Announce):
            claim_request(message.attempt)
        reach_point("before receive", message)
        original(connection, message, payload)


def install_connection_blocks(directory: Path, party_name: str) -> None:
    @wrap_function(Endpoint, "connect")
    async def connect(original, endpoint, address, expected_name, hello):
        prefix = "" if isinstance(hello, messages.RouteHello) else f"{expected_name}-"
        while (directory / f"block-{prefix}{party_name}").exists():
            await asyncio.sleep(0.005)
        return await original(endpoint, address, expected_name, hello)


def install_plan_override(directory: Path) -> None:
    @wrap_function(StragglerPolicy, "find_plan")
    def find_plan(original, policy, kind, position):
        plan = original(policy, kind, position)
        if plan is None or kind != "step" or not (directory / "plan").exists():
            return plan
        counts = json.loads((directory / "plan").read_text())
        links = [link for link in plan.links if counts[link.silo_index]]
        if len(links) < sum(map(bool, counts)):
            return None  # A silo has refused the plan and disconnected.
        return plan._replace(row_counts=counts, links=links)


def remove_answer_timeout() -> None:
    """Each insufficient answer adds at most one tick to a probe, however long it took."""

    @wrap_function(lateness.LatenessDetector, "handle_pong")
    def handle_pong(original, detector, link, pong):
        if probe := detector._probes.get(link):
            probe.answer_count = getattr(probe, "answer_count", 0) + 1
        return original(detector, link, pong)

    @wrap_function(lateness.LatenessDetector, "get_probe_seconds")
    def get_probe_seconds(original, detector, link):
        answer_count = getattr(detector._probes.get(link), "answer_count", 0)
        return min(original(detector, link), answer_count * lateness.MAX_TICK_SECONDS)


def install_check_override(directory: Path) -> None:
    @wrap_function(RunLayout, "check_counts")
    def check_counts(original, *arguments):
        if not (directory / "skip_helper_check").exists():
            original(*arguments)


def install_straggler_hooks(directory: Path, role: str, party_name: str) -> None:
    if (directory / "no_heartbeat_timeout").exists():
        liveness.TIMEOUT_TICKS = sys.maxsize
    if role == "silo":
        install_pause_points(directory, party_name)
        install_connection_blocks(directory, party_name)
    elif role == "orchestrator":
        # Parallel tests delay a process by tenths of a second. simulation/test_failover.py tests
        # the default.
        lateness.MIN_TIMEOUT_SECONDS = 0.4
        install_plan_override(directory)
        if (directory / "no_answer_timeout").exists():
            remove_answer_timeout()
    elif role == "helper":
        install_check_override(directory)
