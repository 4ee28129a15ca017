"""The files through which the recorder and the fault commands of one host share a node."""

import fcntl
import json
from contextlib import contextmanager, suppress

import psutil


class NodeFiles:
    """The recorder holds `running` during a process's life, and needs `restart` to start one."""

    def __init__(self, node, state_root, record_directory):
        self.state_directory = state_root.resolve() / node.name
        self.backup_directory = state_root.resolve() / "backups" / node.name
        self.directory = record_directory.resolve() / "nodes" / node.name
        self.directory.mkdir(parents=True, exist_ok=True)
        self.output_path = self.directory / "output.log"

    @contextmanager
    def hold_lock(self, name):
        with (self.directory / f"{name}.lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def save_process(self, process_id):
        identity = [process_id, get_start_offset(psutil.Process(process_id))]
        (self.directory / "process.json").write_text(json.dumps(identity))

    def find_process(self):
        """Returns the live process that a recorder started, never one that reuses its ID."""
        with suppress(OSError, ValueError, psutil.Error):
            process_id, start_offset = json.loads((self.directory / "process.json").read_text())
            process = psutil.Process(process_id)
            is_same = abs(get_start_offset(process) - start_offset) < 1.5
            if is_same and process.status() != psutil.STATUS_ZOMBIE:
                return process
        return None


def get_start_offset(process):
    """Returns the seconds from boot to the start of `process`, which clock changes preserve."""
    return process.create_time() - psutil.boot_time()
