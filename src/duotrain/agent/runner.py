"""Supervises one run's nodes on this machine, in a process that outlives its agent.

The arguments are the run's directory and a descriptor that holds the lock on its `runner.lock`.
"""

import contextlib
import math
import sys
import time
from pathlib import Path

import psutil

from duotrain.agent.run_files import (
    Launch,
    NodeFailures,
    RunFiles,
    RunnerResult,
    read_node_result,
    write_json_file,
)
from duotrain.agent.slots import COORDINATOR
from duotrain.launcher.supervisor import (
    MAX_CRASHES_WITHOUT_COMMIT,
    Node,
    NodeFailedError,
    Supervisor,
)
from duotrain.monitoring.status_files import read_node_status
from duotrain.storage.atomic_file import is_open_file

POLL_INTERVAL_SECONDS = 0.1
FAILURE_DELAY_SECONDS = 1.0
"""Nodes also fail while their directory is being deleted, which must not fail the run."""
PYTHON_COMMAND = (sys.executable, "-P", "-m")


def supervise_run(files: RunFiles, lock_descriptor: int) -> None:
    """Run the nodes of `launch.json` until they end, or until that file changes."""
    if (launch := files.read_launch()) is None:
        return

    def is_current() -> bool:
        return files.read_launch() == launch and is_open_file(files.lock_path, lock_descriptor)

    nodes = [
        Node(node.name, Path(node.directory), [*PYTHON_COMMAND, "duotrain", *node.arguments])
        for node in launch.nodes
    ]
    supervisor = Supervisor(nodes, files.path / "processes.json")
    max_step, result = 0, None
    failures, failure_write_time = files.read_failures(launch.revision), math.inf
    try:
        with supervisor.manage_processes(lock_descriptor):
            while is_current() and result is None:
                supervisor.suspended_parties = supervisor.finished_parties | failures.keys()
                try:
                    supervisor.poll_nodes()
                except NodeFailedError as error:
                    failures[error.party_name] = str(error)
                    failure_write_time = time.monotonic() + FAILURE_DELAY_SECONDS
                _check_failures(launch, failures)
                if time.monotonic() > failure_write_time and is_current():
                    with contextlib.suppress(OSError):  # On a full disk, the next poll writes.
                        write_json_file(
                            files.failures_path, NodeFailures(launch.revision, failures)
                        )
                        failure_write_time = math.inf
                _check_memory(launch, supervisor)
                if (step := _read_step(nodes)) > max_step:
                    supervisor.record_progress()
                    max_step = step
                for node in nodes:  # As under systemd, a transient failure is retried without end.
                    if node.earliest_start_time > time.monotonic():
                        node.crash_count = min(node.crash_count, MAX_CRASHES_WITHOUT_COMMIT - 2)
                is_stored = failure_write_time == math.inf
                if is_stored and len(supervisor.finished_parties | failures.keys()) == len(nodes):
                    directory = launch.verified_directory
                    verified_result = read_node_result(Path(directory)) if directory else {}
                    result = RunnerResult(launch.revision, "finished", step, "", verified_result)
                else:
                    time.sleep(POLL_INTERVAL_SECONDS)
    except NodeFailedError as error:
        result = RunnerResult(launch.revision, "failed", max_step, str(error))
        time.sleep(FAILURE_DELAY_SECONDS)
    if result and is_current():
        write_json_file(files.result_path, result)


def _check_failures(launch: Launch, failures: dict[str, str]) -> None:
    """Raise NodeFailedError unless a run can continue without `failures`."""
    groups = *launch.node_groups, [node.name for node in launch.nodes]
    if any(all(name in failures for name in group) for group in groups):
        raise NodeFailedError(failures.get(COORDINATOR) or next(iter(failures.values())))


def _read_step(nodes: list[Node]) -> int:
    """Ignore the status of an earlier process, which a rewind may have outdated."""
    steps = [0]
    for node in nodes:
        status = read_node_status(node.state_directory)
        if status and (
            node.finished_at or (node.process and node.process.pid == status.process_id)
        ):
            steps.append(status.committed_step)
    return max(steps)


def _check_memory(launch: Launch, supervisor: Supervisor) -> None:
    """Mapped files, such as the row cache, do not count, because the kernel can evict them."""
    used_bytes = 0
    for process_ids in supervisor.get_process_ids().values():
        for process_id in process_ids:
            with contextlib.suppress(psutil.Error):
                memory = psutil.Process(process_id).memory_info()
                used_bytes += memory.rss - memory.shared
    if launch.max_memory_bytes is not None and used_bytes > launch.max_memory_bytes:
        raise NodeFailedError(
            f"the run uses {used_bytes / 1e9:.2f} GB of memory on this machine, and its limit is "
            f"{launch.max_memory_bytes / 1e9:.2f} GB; raise max_memory_gb in the policy"
        )


if __name__ == "__main__":
    supervise_run(RunFiles(Path(sys.argv[1])), int(sys.argv[2]))
