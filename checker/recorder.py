"""Runs one host's nodes, restarts them, and records everything that they report."""

import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psutil

from checker import formats, product
from checker.deployment import SERVERS
from checker.processes import NodeFiles
from checker.records import RecordWriter, parse_json_lines, read_entries
from checker.tap import create_tap_environment

POLL_SECONDS = 0.2
SAMPLE_SECONDS = 2
HEARTBEAT_SECONDS = 1
LOG_SECONDS = 4
STATUS_SECONDS = 20
# `log` prints the whole chain, so its interval grows to this multiple of its duration.
COMMAND_INTERVAL_FACTOR = 10
STOP_TIMEOUT_SECONDS = 20
FINAL_ERROR_STATUS = 2
FOLLOWED_FILES = {"events": "events.jsonl", "fingerprints": "fingerprints.v1.log"}
DOCUMENTED_METRIC = re.compile(
    r"process_\w+|duotrain_(committed_step|stop_step|steps_per_minute|state|waiting_seconds"
    r"|uncopied_records|(events|phase_seconds|link_bytes|rounds)_total)"
)


class NodeRecorder:
    def __init__(self, deployment, node, state_root, writer, earlier_entries, stop_event):
        self.deployment, self.node, self.writer = deployment, node, writer
        self.stop_event = stop_event
        self.files = NodeFiles(node, state_root, writer.directory)
        self.is_coordinator = node.role in SERVERS
        self.is_done = False
        self.offsets = {}
        self.health = self.recorded_health = self.model = self.deferred_plans = None
        self.python = deployment.earlier_python
        for entry in earlier_entries:
            if entry["kind"] == "operation":
                self.is_done = False
                self.python = "" if entry["action"] == "upgrade" else self.python
            if entry.get("node") != node.name:
                continue
            if entry["kind"] == "start":
                self.offsets = entry["offsets"]
            elif entry["kind"] in FOLLOWED_FILES:
                self.offsets[entry["kind"]] = entry["offset"]
            elif entry["kind"] == "state_replaced":
                self.offsets, self.is_done = {}, False
            elif entry["kind"] == "exit":
                self.is_done = entry["is_finished"]

    def append_entry(self, kind, **fields):
        self.writer.append_entry(kind, node=self.node.name, **fields)

    def supervise_node(self):
        """Restarts the node as the systemd units do: after any exit but success or status 2."""
        if orphan := self.files.find_process():
            with suppress(psutil.Error):
                orphan.kill()
            while self.files.find_process():
                time.sleep(POLL_SECONDS)
        self.record_new_lines()
        while not self.is_done and not self.stop_event.is_set():
            with ExitStack() as stack:
                with self.files.hold_lock("restart"):
                    stack.enter_context(self.files.hold_lock("running"))
                    process = self.start_process()
                self.monitor_process(process)
            time.sleep(POLL_SECONDS)
        self.is_done = True

    def start_process(self):
        state_directory = self.files.state_directory
        # Existing lines are already recorded, also those that a restored backup brings back.
        paths = {kind: state_directory / name for kind, name in FOLLOWED_FILES.items()}
        self.offsets = {
            kind: path.stat().st_size if path.exists() else 0 for kind, path in paths.items()
        }
        chain = product.read_chain(state_directory) if self.is_coordinator else []
        self.append_entry(
            "start",
            offsets=self.offsets,
            disk_step=chain[-1][0] if chain else 0,
            missing_payloads=formats.find_missing_payloads(state_directory) if chain else [],
        )
        arguments = [*self.node.arguments, "--state-dir", state_directory]
        environment = None
        if self.node.role == "silo":
            environment = create_tap_environment(self.node, self.files.directory)
        with self.files.output_path.open("ab") as output:
            process = subprocess.Popen(
                product.create_command(*arguments, python=self.python),
                cwd=self.deployment.directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        self.files.save_process(process.pid)
        return process

    def monitor_process(self, process):
        next_sample_time = 0
        try:
            while process.poll() is None and not self.stop_event.is_set():
                is_sample_due = time.monotonic() >= next_sample_time
                self.poll_health(is_sample_due)
                self.poll_files()
                if is_sample_due:
                    self.record_new_lines()
                    next_sample_time = time.monotonic() + SAMPLE_SECONDS
                with suppress(subprocess.TimeoutExpired):
                    process.wait(POLL_SECONDS)
        finally:
            process.send_signal(signal.SIGCONT)
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(STOP_TIMEOUT_SECONDS)
            process.kill()
        exit_status, exit_time = process.wait(), round(time.time(), 3)
        self.record_health()
        self.poll_files()
        self.record_new_lines()
        status = product.read_status(self.files.state_directory) if exit_status >= 0 else None
        is_finished = exit_status == 0 and bool(status) and status["state"] == "finished"
        lines = self.files.output_path.read_text(errors="replace").splitlines()
        self.append_entry(
            "exit",
            time=exit_time,
            exit_status=exit_status,
            is_finished=is_finished,
            state=status and status["state"],
            message=lines[-1][:1000] if lines and exit_status > 0 else "",
        )
        self.is_done = is_finished or exit_status == FINAL_ERROR_STATUS

    def poll_health(self, is_sample_due):
        if health := product.read_health(self.node.metrics_port):
            if self.node.role == "silo":
                health["head"] = product.read_silo_head(self.files.state_directory)
            self.health = (round(time.time(), 3), health)
        if self.is_coordinator or is_sample_due:
            self.record_health()

    def poll_files(self):
        """Records each new model file of a silo, and each new deferred plan of the helper."""
        directory = self.files.state_directory
        if self.node.role == "silo":
            if (model := product.find_model(directory)) not in (None, self.model):
                self.model = model
                self.append_entry("model", step=model[0], file_digest=model[1])
        elif self.node.role == "helper":
            plans = product.read_deferred_plans(directory)
            if plans not in (None, self.deferred_plans):
                self.deferred_plans = plans
                self.append_entry("deferred_plans", items=plans)

    def record_health(self):
        if self.health and self.health[1] != self.recorded_health:
            observation_time, self.recorded_health = self.health
            self.append_entry("health", time=observation_time, **self.recorded_health)

    def record_new_lines(self):
        for kind, offset in self.offsets.items():
            path = self.files.state_directory / FOLLOWED_FILES[kind]
            try:
                if kind == "events" and path.stat().st_size < offset:
                    offset = 0  # The file was rotated, or lost its end in a power loss.
                with path.open("rb") as file:
                    file.seek(offset)
                    content = file.read()
            except OSError:
                continue
            content = content[: content.rfind(b"\n") + 1]
            if not content:
                continue
            if kind == "events":
                items = parse_json_lines(content.splitlines())
            else:
                fingerprints = re.findall(r"([0-9a-f]{32})\n", content.decode("latin-1"))
                items = [text[: product.HASH_DIGIT_COUNT] for text in fingerprints]
            self.offsets[kind] = offset + len(content)
            self.append_entry(kind, offset=self.offsets[kind], items=items)

    def poll_commands(self):
        """Records `log` and `status` and the metrics. Runs in its own thread, as they are slow."""
        previous_log, next_status_time = [], time.monotonic() + LOG_SECONDS
        while not self.is_done and not self.stop_event.wait(POLL_SECONDS):
            if time.monotonic() < next_status_time:
                continue
            start_time = time.monotonic()
            self.record_metrics()
            if self.is_coordinator and (log := product.read_log(self.files.state_directory)):
                known_rows = set(map(str, previous_log))
                if rows := [row for row in log if str(row) not in known_rows]:
                    self.append_entry("log", rows=rows)
                previous_log = log
            if self.node.role != "worker" and (
                status := product.read_status(self.files.state_directory)
            ):
                names = ("state", "committed_step", "waiting_for")
                self.append_entry("status", **{name: status[name] for name in names})
            interval = LOG_SECONDS if self.is_coordinator else STATUS_SECONDS
            duration = time.monotonic() - start_time
            next_status_time = time.monotonic() + max(interval, COMMAND_INTERVAL_FACTOR * duration)

    def record_metrics(self):
        if response := product.fetch_endpoint(self.node.metrics_port, "/metrics"):
            values = dict(re.findall(r"(?m)^(\w+)(?:\{.*\})? (\S+)$", response[1]))
            self.append_entry(
                "metrics",
                committed_step=int(float(values.get("duotrain_committed_step", 0))),
                resident_bytes=int(float(values.get("process_resident_memory_bytes", 0))),
                unknown_names=[name for name in values if not DOCUMENTED_METRIC.fullmatch(name)],
            )


def record_host(
    deployment, host, state_root, record_directory, stop_event, timeout_seconds, recorders_by_name
):
    """Runs the host's nodes until all have exited for good, `stop_event` or the timeout.

    Adds each node's recorder to `recorders_by_name`.
    """
    nodes = deployment.get_host_nodes(host)
    writer = RecordWriter(record_directory, host)
    earlier_entries = read_entries([record_directory])
    if not earlier_entries:
        writer.append_entry("first_start")
    local_stop_event = threading.Event()
    recorders = [
        NodeRecorder(deployment, node, state_root, writer, earlier_entries, local_stop_event)
        for node in nodes
    ]
    recorders_by_name.update({recorder.node.name: recorder for recorder in recorders})
    deadline = time.monotonic() + timeout_seconds
    with ThreadPoolExecutor(2 * len(recorders)) as pool:
        futures = [pool.submit(recorder.supervise_node) for recorder in recorders]
        futures += [pool.submit(recorder.poll_commands) for recorder in recorders]
        try:
            while not all(recorder.is_done for recorder in recorders):
                writer.append_entry("heartbeat")
                has_failed = any(future.done() and future.exception() for future in futures)
                if stop_event.wait(HEARTBEAT_SECONDS) or has_failed or time.monotonic() > deadline:
                    break
        finally:
            local_stop_event.set()
    for future in futures:
        future.result()
