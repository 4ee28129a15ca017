"""The layout of the directory that `duotrain local` manages, and its lock."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from duotrain.commit.fingerprints import FINGERPRINT_FILE_NAME
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.standby_marker import is_standby_directory, set_standby_marker
from duotrain.errors import ConfigError, StorageError
from duotrain.launcher.fork_safety import close_after_fork
from duotrain.model_file import (
    BANK_METRICS_FILE_NAME,
    CONTINUATION_FILE_NAME,
    MODEL_FILE_NAME,
    RESULT_FILE_NAME,
)
from duotrain.monitoring.status_files import read_node_status
from duotrain.runtime.run_end import RUN_END_FILE_NAME
from duotrain.storage.atomic_file import create_directory
from duotrain.storage.file_locks import check_lock_support
from duotrain.storage.state_directory import LOCK_FILE_NAME, translate_os_errors
from duotrain.training.continued_runs.continuation import IDENTITIES_DIRECTORY_NAME

ORCHESTRATOR, HELPER = SERVER_NAMES
AGENTS_DIRECTORY_NAME = "agents"
WORKER_PREFIX = "worker-"
LOCK_TIMEOUT_SECONDS = 1.0
"""Covers a concurrent `status` call, and the cleanup after a launcher that was just killed."""


@dataclass(frozen=True)
class RunDirectory:
    """Paths under RUN. Each party's state directory is `path / name`."""

    path: Path

    @property
    def consortium_path(self) -> Path:
        return self.path / "consortium.toml"

    @property
    def processes_path(self) -> Path:
        return self.path / "processes.json"

    @property
    def lock_path(self) -> Path:
        return self.path / "local.lock"

    def check_silo_name(self, name: str, data_path: Path) -> None:
        """Refuse a silo whose state directory would have the path of one of the run's files."""
        if name in self._list_file_names():
            raise ConfigError(
                f"{data_path} would give a silo the name {name!r}, which is reserved for a file "
                "of the run directory; rename the data file"
            )

    def check_ownership(self, state_directories: Iterable[Path]) -> None:
        """Refuse another program's directory if the run would write over some of its entries."""
        identity_directories = map(self.get_identity_directory, SERVER_NAMES)
        has_server_state = any((self.path / name).is_dir() for name in SERVER_NAMES)
        if self.lock_path.exists() or (
            has_server_state and all(map(Path.is_dir, identity_directories))
        ):
            return  # A backup may lack the lock file.
        files = (self.path / name for name in (*self._list_file_names(), LOCK_FILE_NAME))
        with translate_os_errors(self.path):
            paths = [path for path in files if path.exists()]
            paths += [path for path in state_directories if path.is_file() or any(path.glob("*"))]
        if paths:
            raise ConfigError(
                f"{self.path} is not the directory of a local run, and has {paths[0].name}, which "
                "the run would overwrite; pass a new --run-dir"
            )

    def _list_file_names(self) -> list[str]:
        own_paths = self.consortium_path, self.processes_path, self.lock_path
        names = [MODEL_FILE_NAME, RESULT_FILE_NAME, CONTINUATION_FILE_NAME, BANK_METRICS_FILE_NAME]
        names += [f"{self.processes_path.name}.tmp", RUN_END_FILE_NAME]
        return [*names, *(path.name for path in own_paths)]

    def get_identity_directory(self, party_name: str) -> Path:
        return self.path / IDENTITIES_DIRECTORY_NAME / party_name

    def list_coordinator_directories(self, *server_names: str) -> list[Path]:
        """Return the state directories of these servers' coordinators, with any standby's."""
        standbys = (self.path / get_replica_name(name, 1) for name in server_names)
        return [*(self.path / name for name in server_names), *filter(Path.is_dir, standbys)]

    def find_active_directory(self, server_name: str = ORCHESTRATOR) -> Path:
        """A coordinator that was replaced while it was down has not marked its directory."""

        def get_rank(path: Path) -> tuple[bool, int, float]:
            if is_standby_directory(path) or (status := read_node_status(path)) is None:
                return False, 0, 0.0
            return True, status.committed_step, status.updated_at

        paths = self.list_coordinator_directories(server_name)
        return max(paths, key=get_rank) if paths[1:] else paths[0]

    def mark_replaced_coordinators(self) -> None:
        """Call at the run's end, so that the audit accepts the shorter chain of a lost one."""
        for name in SERVER_NAMES:
            active_path = self.find_active_directory(name)
            for path in {*self.list_coordinator_directories(name)} - {active_path}:
                set_standby_marker(path, True)

    def find_state_directories(self, includes_workers: bool) -> list[Path]:
        """Return the directories of coordinators and silos, and of workers that created seeds."""
        paths = list(self.path.glob(f"*/{LOCK_FILE_NAME}"))
        if includes_workers:
            paths += self.path.glob(f"*/{WORKER_PREFIX}*/{FINGERPRINT_FILE_NAME}")
        return sorted(path.parent for path in paths)

    def list_party_directories(self) -> list[Path]:
        """Return the state directory of each party that has an identity, even if it is missing."""
        return sorted(self.find_state_directory(x.name) for x in self.path.glob("identities/*/"))

    def find_state_directory(self, party_name: str) -> Path:
        """Return that of a server's active coordinator, or of a silo's replica 0."""
        is_server = party_name in SERVER_NAMES
        return self.find_active_directory(party_name) if is_server else self.path / party_name

    @contextlib.contextmanager
    def acquire_lock(self) -> Iterator[int]:
        """Hold the run's lock and yield its descriptor. A child that inherits it holds it too."""
        with translate_os_errors(self.path):
            create_directory(self.path)
            check_lock_support(self.path)
        with self.lock_path.open("ab") as lock_file, close_after_fork(lock_file.fileno()):
            deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
            while not _try_lock(lock_file.fileno(), fcntl.LOCK_EX):
                if time.monotonic() > deadline:
                    raise StorageError(
                        f"another `duotrain local` is running in {self.path}; "
                        "wait for it, stop it, or pass another --run-dir"
                    )
                time.sleep(0.02)
            os.utime(lock_file.fileno())
            yield lock_file.fileno()

    def get_launcher_start_time(self) -> float | None:
        """Return the Unix time at which the running launcher started, or None without one."""
        try:
            with self.lock_path.open("rb") as lock_file:
                is_free = _try_lock(lock_file.fileno(), fcntl.LOCK_SH)
                return None if is_free else os.fstat(lock_file.fileno()).st_mtime
        except OSError:
            return None


def get_replica_name(party_name: str, replica_index: int) -> str:
    """Return the name of a replica's state directory and of its entry in processes.json."""
    return f"{party_name}.{replica_index}" if replica_index else party_name


def _try_lock(descriptor: int, mode: int) -> bool:
    try:
        fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
