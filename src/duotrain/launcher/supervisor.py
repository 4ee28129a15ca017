"""Starts node processes, restarts those that die, and guarantees that none outlives it."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, cast

import msgspec

from duotrain.errors import DuotrainError, find_claim_origin
from duotrain.launcher.fork_safety import close_after_fork
from duotrain.monitoring.status_files import (
    MAX_FILE_BYTES,
    NodeStatus,
    read_node_status,
    write_atomically,
)
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.system.exit_status import (
    ERROR_PREFIX,
    EXIT_FINAL_FAILURE,
    EXIT_TRANSIENT_FAILURE,
    is_crash_status,
)
from duotrain.system.resources import get_core_count

LOG_FILE = "node.log"
STOP_TIMEOUT_SECONDS = 5.0
FINISHED_RESTART_DELAY_SECONDS = 5.0
"""A node that finished is started again after this delay if the run is still incomplete, which
happens when another node died during the final exchange."""
TRANSIENT_RESTART_DELAY_SECONDS = 1.0
"""After a transient failure, the delay is this times the node's crashes since the last commit."""
MAX_CRASHES_WITHOUT_COMMIT = 5
MAX_KILLS_WITHOUT_COMMIT = 100
STATUS_READS_PER_POLL = 20
LOG_TAIL_BYTES = 16384
MAX_PREEMPTING_NODES_PER_CORE = 8
"""With more, a woken silo would preempt the server that is still sending to the other silos."""
COORDINATOR_CORE_COUNT = 2
MIN_RESERVING_CORE_COUNT, MIN_RESERVING_NODES_PER_CORE = 16, 4
"""From these on, the coordinators have their cores to themselves. Each exchanges messages with
every silo, and would spend half of its time waiting for a core (journal/pause-overhead.md)."""

_WATCHDOG_SCRIPT = "trap '' HUP INT TERM; read -r line; kill -s KILL 0"


class NodeFailedError(DuotrainError):
    """A node reported a final failure or keeps crashing. `party_name` is that of its `Node`."""

    def __init__(self, message: str, party_name: str = "") -> None:
        super().__init__(message)
        self.party_name = party_name


@dataclass(eq=False)
class Node:
    """One supervised command. A server's workers have the `party_name` of their server."""

    party_name: str
    state_directory: Path
    command: Sequence[str]
    environment: dict[str, str] = field(default_factory=dict, kw_only=True)
    """Variables that replace the supervisor's own."""
    role: str = field(default="", kw_only=True)
    """The command's name if it trains, such as "worker"."""
    process: subprocess.Popen[bytes] | None = None
    child_process_ids: list[int] = field(default_factory=list)
    started_at: float = 0.0
    """Unix seconds. A later status is this start's, also under a profiler that forks."""
    finished_at: float | None = None
    earliest_start_time: float = 0.0
    crash_count: int = 0
    kill_count: int = 0

    def read_status(self) -> NodeStatus | None:
        """Return the status of the current `process`, or of the node that it wraps."""
        if self.process is None or (status := read_node_status(self.state_directory)) is None:
            return None
        is_own = status.process_id == self.process.pid or status.started_at > self.started_at
        return status if is_own else None


class Supervisor:
    """Owns `nodes` and keeps `processes_path` up to date. The first node is the orchestrator."""

    def __init__(self, nodes: Sequence[Node], processes_path: Path) -> None:
        self.nodes = nodes
        self.suspended_parties: set[str] = set()
        """Parties whose processes are not restarted. Another thread may change this set."""
        self.finished_parties: set[str] = set()
        """Parties of which a process has finished, whether or not it was started again."""
        self._processes_path = processes_path
        self._written_process_ids: dict[str, list[int]] | None = None
        self._status_read_order = itertools.cycle(nodes)
        self._process_group = 0

    @contextlib.contextmanager
    def manage_processes(self, lock_descriptor: int) -> Iterator[None]:
        """Allow `poll_nodes` within the context, and stop every process on leaving it.

        All nodes and their children join the process group of a watchdog shell. It blocks on a
        pipe from this process and kills the group at end of file, hence also after SIGKILL. It
        holds `lock_descriptor` until then, so a new launcher never overlaps with old nodes.
        """
        with subprocess.Popen(
            ["/bin/sh", "-c", _WATCHDOG_SCRIPT],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[lock_descriptor],
            process_group=0,
        ) as watchdog:
            self._process_group = watchdog.pid
            with close_after_fork(cast(IO[bytes], watchdog.stdin).fileno()):
                try:
                    yield
                finally:
                    self._stop_nodes()

    def poll_nodes(self) -> None:
        """Start each node that is not running. Raise NodeFailedError on a final failure."""
        for node in self.nodes:
            if node.process is not None and node.process.poll() is not None:
                self._handle_exit(node, node.process)
            if node.process is None and self._should_start(node):
                self._start_node(node)
        for node in itertools.islice(
            self._status_read_order, min(STATUS_READS_PER_POLL, len(self.nodes))
        ):
            _rotate_log(node.state_directory / LOG_FILE)
            if node.process and (status := node.read_status()):
                wrapped_ids = {status.process_id} - {node.process.pid}
                node.child_process_ids = [*wrapped_ids, *status.child_process_ids]
        self._write_process_ids()

    def record_progress(self) -> None:
        """Reset the crash counts, because the run has committed a step."""
        for node in self.nodes:
            node.crash_count = node.kill_count = 0

    def get_process_ids(self) -> dict[str, list[int]]:
        """Return each party's process IDs, in the order of `nodes`."""
        process_ids: dict[str, list[int]] = {node.party_name: [] for node in self.nodes}
        for node in self.nodes:
            if process := node.process:
                process_ids[node.party_name] += [process.pid, *node.child_process_ids]
        return process_ids

    def _should_start(self, node: Node) -> bool:
        if node.party_name in self.suspended_parties or time.monotonic() < node.earliest_start_time:
            return False
        return (
            node.finished_at is None
            or time.monotonic() - node.finished_at > FINISHED_RESTART_DELAY_SECONDS
        )

    def _start_node(self, node: Node) -> None:
        create_directory(node.state_directory, PRIVATE_DIRECTORY_MODE)
        node.started_at = time.time()
        with (node.state_directory / LOG_FILE).open("ab") as log_file:
            node.process = subprocess.Popen(
                node.command,
                env=os.environ | node.environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=self._process_group,
            )
        with contextlib.suppress(OSError):
            self._set_scheduling(node.process.pid, node.role)
        node.finished_at = None

    def _set_scheduling(self, process_id: int, role: str) -> None:
        core_count = get_core_count()
        nodes_per_core = len(self.nodes) / core_count
        if role in ("", "silo") and nodes_per_core > MAX_PREEMPTING_NODES_PER_CORE:
            os.sched_setscheduler(process_id, os.SCHED_BATCH, os.sched_param(0))
        has_cores = core_count >= MIN_RESERVING_CORE_COUNT and role in ("silo", "worker")
        if has_cores and nodes_per_core >= MIN_RESERVING_NODES_PER_CORE:
            cores = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(process_id, cores[COORDINATOR_CORE_COUNT:])

    def _handle_exit(self, node: Node, process: subprocess.Popen[bytes]) -> None:
        status = node.read_status() if process.returncode == 0 else None
        node.process, node.child_process_ids = None, []
        if process.returncode == EXIT_FINAL_FAILURE:
            name, text = find_claim_origin(node.party_name, _read_last_error(node))
            raise NodeFailedError(f"{name}: {text}", node.party_name)
        # A node also exits with 0 after SIGTERM, so only its status shows that it has finished.
        if status and status.state == "finished":
            node.finished_at = time.monotonic()
            self.finished_parties.add(node.party_name)
            # Other nodes may finish repeatedly while the orchestrator waits for a late one. So may
            # the orchestrator, while a silo that has yet to finish is still reading its table.
            has_late_silo = any(
                each.role == "silo"
                and each.process
                and each.party_name not in self.finished_parties
                for each in self.nodes
            )
            if node is self.nodes[0] and not (has_late_silo and node.crash_count):
                node.crash_count += 1
        elif not is_crash_status(process.returncode):
            node.kill_count += 1
        else:
            node.crash_count += 1
        if process.returncode == EXIT_TRANSIENT_FAILURE:
            delay_seconds = TRANSIENT_RESTART_DELAY_SECONDS * node.crash_count
            node.earliest_start_time = time.monotonic() + delay_seconds
        if (
            node.crash_count >= MAX_CRASHES_WITHOUT_COMMIT
            or node.kill_count >= MAX_KILLS_WITHOUT_COMMIT
        ):
            raise NodeFailedError(
                f"{node.party_name} exited {node.crash_count + node.kill_count} times without a "
                f"commit in between, last with status {process.returncode} "
                f"({_read_last_error(node)}); see {node.state_directory / LOG_FILE}",
                node.party_name,
            )

    def _stop_nodes(self) -> None:
        processes = [node.process for node in self.nodes if node.process is not None]
        for process in processes:
            process.terminate()
        # A paused process handles SIGTERM only after SIGCONT.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process_group, signal.SIGCONT)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        for process in processes:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(0.0, deadline - time.monotonic()))
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process_group, signal.SIGKILL)
        for process in processes:
            process.wait()
        for node in self.nodes:
            node.process = None
        self._write_process_ids()

    def _write_process_ids(self) -> None:
        process_ids = self.get_process_ids()
        if process_ids != self._written_process_ids:
            # On a full disk the nodes report the error, and the next poll writes again.
            with contextlib.suppress(OSError):
                write_atomically(self._processes_path, msgspec.json.encode(process_ids))
                self._written_process_ids = process_ids


def _rotate_log(path: Path) -> None:
    """At MAX_FILE_BYTES, move the content to `<path>.1`. The node keeps appending."""
    with contextlib.suppress(OSError):
        if path.stat().st_size >= MAX_FILE_BYTES:
            shutil.copyfile(path, path.with_name(path.name + ".1"))
            os.truncate(path, 0)


def _read_last_error(node: Node) -> str:
    """Return the last error line in the node's log, or else its last line."""
    lines: list[str] = []
    for name in f"{LOG_FILE}.1", LOG_FILE:
        with contextlib.suppress(OSError), (node.state_directory / name).open("rb") as log_file:
            log_file.seek(max(0, log_file.seek(0, os.SEEK_END) - LOG_TAIL_BYTES))
            lines = log_file.read().decode(errors="replace").splitlines() or lines
    errors = [line.removeprefix(ERROR_PREFIX) for line in lines if line.startswith(ERROR_PREFIX)]
    return (errors or lines or ["its log is empty; check the free disk space"])[-1]
