"""Logs when each kind of message first and last passes in each attempt, for summarize.py.

Put this directory on PYTHONPATH of `main_job.py run`, and set TRACE_DIRECTORY. With TRACE_START and
TRACE_STOP, only the messages between those Unix times are logged. Any release from 0.3.0 on works.
"""

import json
import math
import os
import time
from pathlib import Path

WRITE_INTERVAL_SECONDS = 3


class MessageTracer:
    def __init__(self, directory, start_time, stop_time):
        self._directory, self._start_time, self._stop_time = directory, start_time, stop_time
        self._spans, self._steps = {}, {}
        self._write_time = 0

    def wrap_method(self, connection_class, name, direction):
        method = getattr(connection_class, name)

        def call_traced(connection, message, *arrays, **options):
            if self._start_time < (now := time.time()) < self._stop_time:
                self._record_message(now, direction, connection, message, arrays)
            method(connection, message, *arrays, **options)

        setattr(connection_class, name, call_traced)

    def _record_message(self, now, direction, connection, message, arrays):
        if not (attempt_id := getattr(message, "attempt_id", None)):
            return
        attempt, label = attempt_id.hex()[-8:], type(message).__name__
        if label == "ReleaseSeed":
            self._steps[attempt] = message.step
        if task := getattr(message, "task", None) or getattr(message, "tasks", [None])[0]:
            label += ".parameter" if task.route_index is None else ".row"
        label += "".join(
            f".{getattr(message, k)}" for k in ("name", "phase") if hasattr(message, k)
        )
        is_silo = getattr(connection, "peer_role", "") == "silo"
        key = f"{attempt} {direction} {label} {connection.peer_name if is_silo else 'server'}"
        seconds = round(now, 4)
        span = self._spans.setdefault(key, [seconds, seconds, 0])
        span[1:] = seconds, span[2] + sum(array.nbytes for array in arrays)
        if now > self._write_time:
            self._write_time = now + WRITE_INTERVAL_SECONDS
            with Path(self._directory, f"trace-{os.getpid()}.jsonl").open("a") as file:
                print(json.dumps({"spans": self._spans, "steps": self._steps}), file=file)
            self._spans, self._steps = {}, {}


def install_tracer(directory):
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # A node sets it before it imports NumPy.
    from duotrain.net.connection import Connection

    limits = os.environ.get("TRACE_START", 0), os.environ.get("TRACE_STOP", math.inf)
    tracer = MessageTracer(directory, *map(float, limits))
    for name, direction in ("send", "S"), ("send_bulk", "S"), ("deliver_message", "R"):
        tracer.wrap_method(Connection, name, direction)


if "TRACE_DIRECTORY" in os.environ:
    install_tracer(os.environ["TRACE_DIRECTORY"])
