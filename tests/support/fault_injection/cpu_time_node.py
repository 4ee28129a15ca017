"""A node of a local run whose Ping timeouts count only the CPU time that the peer has used.

A peer that computes without answering is as late as on an idle machine. One that the machine
deschedules is not late. The arguments are the run directory, then those of `duotrain`.
"""

import contextlib
import sys
from pathlib import Path

import psutil

from duotrain.cli.main import run_command
from duotrain.coordinator.silos.failure_detector import LatenessDetector
from duotrain.monitoring.status_files import read_node_status
from duotrain.protocol.messages import WorkerHello
from duotrain.runtime.ping_detector import PingDetector
from support.fault_injection.hooks import wrap_function


def install_cpu_time_hooks(run_directory: Path) -> None:
    def read_cpu_seconds(connection):
        directory = run_directory / connection.peer_name
        if isinstance(connection.hello, WorkerHello):
            directory /= f"worker-{connection.hello.worker_index}"
        if status := read_node_status(directory):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes = map(psutil.Process, [status.process_id, *status.child_process_ids])
                return sum(sum(process.cpu_times()[:2]) for process in processes)
        return 0.0

    @wrap_function(PingDetector, "poll_peer")
    def poll_peer(original, detector):
        original(detector)
        cpu_seconds = read_cpu_seconds(detector.connection)
        if not detector.unanswered_seconds:
            detector.start_cpu_seconds = cpu_seconds
        used_seconds = cpu_seconds - detector.start_cpu_seconds
        detector._unanswered_seconds = min(detector.unanswered_seconds, used_seconds)
        return detector.is_unresponsive

    @wrap_function(LatenessDetector, "get_probe_seconds")
    def get_probe_seconds(original, detector, link):
        if (probe := detector._probes.get(link)) is None:
            return 0.0
        cpu_seconds = read_cpu_seconds(link.connection)
        probe.start_cpu_seconds = getattr(probe, "start_cpu_seconds", cpu_seconds)
        return min(original(detector, link), cpu_seconds - probe.start_cpu_seconds)


if __name__ == "__main__":
    if sys.argv[2] in ("orchestrator", "helper"):
        install_cpu_time_hooks(Path(sys.argv[1]))
    sys.exit(run_command(sys.argv[2:]))
