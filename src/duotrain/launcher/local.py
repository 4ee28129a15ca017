"""`duotrain local`: runs the node commands of every party on loopback and collects the result."""

import contextlib
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from duotrain.commit.history import read_history_ends
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.arguments import convert_to_integer
from duotrain.config.consortium import (
    MAX_REPLICA_COUNT,
    Address,
    Consortium,
    Server,
    Silo,
    check_party_name,
    write_consortium,
)
from duotrain.config.job import Job, LinearSpec
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.data.sources.files import find_silo_files, find_validation_file
from duotrain.errors import ConfigError, DuotrainError, StorageError
from duotrain.inspection.status import RunStatus
from duotrain.inspection.step_log import read_setup_version
from duotrain.launcher.file_scans import SiloPaths, scan_small_files
from duotrain.launcher.ports import reserve_addresses
from duotrain.launcher.results import check_resumption, collect_result
from duotrain.launcher.run_directory import (
    AGENTS_DIRECTORY_NAME,
    HELPER,
    ORCHESTRATOR,
    WORKER_PREFIX,
    RunDirectory,
    get_replica_name,
)
from duotrain.launcher.run_table import choose_run_table, move_earlier_replicas, store_run_end
from duotrain.launcher.status import get_run_status
from duotrain.launcher.supervisor import Node, Supervisor
from duotrain.model_file import resolve_run_rules
from duotrain.net.identities.certificates import has_expired
from duotrain.net.identities.identity import (
    generate_identity,
    has_identity,
    load_identity,
    rotate_certificate,
)
from duotrain.net.proxies.http_proxy import DIRECT_ENVIRONMENT
from duotrain.nn.pytorch.module_fingerprint import get_module_environment
from duotrain.protocol.release_policy import PLAINTEXT_OPTION, SHARING_OPTION
from duotrain.runtime.memory import check_local_memory
from duotrain.runtime.open_files import check_file_limit
from duotrain.system.resources import get_core_count
from duotrain.training.continued_runs.continuation import read_storage_keys
from duotrain.training.continued_runs.warm_start import check_output_directories
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import CHUNK_ROW_COUNT
from duotrain.training.schedule import get_stop_step

POLL_INTERVAL_SECONDS = 0.04
PRODUCTS_PER_WORKER = 3 * 2**23
"""Multiplications in the server layers' forward pass of one batch that justify another worker."""
TASKS_PER_WORKER = 16
"""Row tasks of one batch whose fixed cost justifies another worker (journal/local-launcher.md)."""
CORES_PER_WORKER_PAIR = 3
MAX_WORKER_COUNT = 64


class RunStoppedError(DuotrainError):
    """`Launcher.request_stop` ended the run before its stop step."""


@dataclass(frozen=True)
class LocalOptions:
    """The arguments of `duotrain local`. None selects the default."""

    job_path: Path
    data_directory: Path
    run_directory: Path
    stop_step: int | None = None
    worker_count: int | None = None
    replica_count: int = 1
    silo_process_count: int | None = None
    command_prefix: Sequence[str] = (sys.executable, "-P", "-m", "duotrain")
    """The command that receives each node's arguments. A wrapper can add profiling or faults."""
    has_standbys: bool = False
    """A run that has had standbys keeps them, because they may hold its newest steps."""

    def __post_init__(self) -> None:
        for name, value, maximum in (
            ("worker_count", self.worker_count, MAX_WORKER_COUNT),
            ("replica_count", self.replica_count, MAX_REPLICA_COUNT),
            ("silo_process_count", self.silo_process_count, None),
        ):
            if value is None and name != "replica_count":
                continue
            count = convert_to_integer(name, value)
            object.__setattr__(self, name, count)
            if not 1 <= count <= (maximum or count):
                bounds = f"from 1 to {maximum}" if maximum else "of at least 1"
                raise ConfigError(f"{name} is {value}; give a value {bounds}")


class Launcher:
    """One invocation of a local run. Other threads may call every method except `run`."""

    def __init__(self, options: LocalOptions) -> None:
        """Validate the job and find the data files, without changing the run directory."""
        self.options = options
        job = self._submitted_job = load_job(options.job_path)
        if job.training.trial:
            raise ConfigError("training.trial releases no model, which `local` needs; remove it")
        self.job = resolve_run_rules(job, _find_setup_version(options.run_directory))
        model = SplitModel(self.job)  # Refuses a job that does not fit the 64-bit budget.
        if model.server.resolution_refusal:
            raise ConfigError(model.server.resolution_refusal)
        self.stop_step = get_stop_step(self.job, options.stop_step)
        is_new_run = not _has_setup_record(options.run_directory)
        self.silo_files = find_silo_files(options.data_directory, is_new_run=is_new_run)
        for name, path in self.silo_files.items():
            check_party_name(name)
            if is_new_run:
                RunDirectory(options.run_directory).check_silo_name(name, path)
            if name.casefold() in SERVER_NAMES:
                raise ConfigError(f"{path} would give a silo the name of a server; rename the file")
        self._validation_files = {
            name: find_validation_file(
                options.data_directory.absolute(), name, is_new_run=is_new_run
            )
            for name in self.silo_files
        }
        self.worker_count = options.worker_count or choose_worker_count(
            self.job, len(self.silo_files), get_core_count()
        )
        self._run = RunDirectory(options.run_directory.absolute())
        directory_count = len(self._run.list_coordinator_directories(*SERVER_NAMES))
        self._coordinator_count = 1 + (options.has_standbys or directory_count > len(SERVER_NAMES))
        self._supervisor = Supervisor(self._create_nodes(), self._run.processes_path)
        state_directories = [node.state_directory for node in self._supervisor.nodes]
        check_output_directories(self.job, [self._run.path, *state_directories])
        self._run.check_ownership(state_directories)
        if is_new_run and (self._run.path / AGENTS_DIRECTORY_NAME / SERVER_NAMES[0]).is_dir():
            raise ConfigError(
                f"{self._run.path} belongs to `duotrain local-agents`; pass another --run-dir"
            )
        self._is_stop_requested = False

    def run(self, on_status: Callable[[RunStatus], None] | None = None) -> dict[str, Any]:
        """Train up to the stop step, and return the content of result.json."""
        silo_count = len(self.silo_files) * self.options.replica_count
        check_local_memory(SplitModel(self.job, self.worker_count), silo_count)
        check_file_limit(silo_count * self._coordinator_count, self.worker_count)
        with (
            self._run.acquire_lock() as lock_descriptor,
            reserve_addresses(2 * (self._coordinator_count + self.worker_count)) as addresses,
        ):
            committed_step, absent_names = check_resumption(
                self._run, self.job, list(self.silo_files), self.options.stop_step
            )
            if not absent_names:  # A silo that is slow to start is not left out of a release.
                for node in self._supervisor.nodes[: self._coordinator_count]:
                    node.command = [*node.command, "--absence-timeout", "inf"]
            scan_small_files(self.job, self._list_silo_paths(), lambda: self._is_stop_requested)
            consortium = self._create_consortium(addresses, absent_names)
            move_earlier_replicas(self._run, consortium.run, list(self.silo_files))
            write_consortium(self._run.consortium_path, consortium)
            with self._supervisor.manage_processes(lock_descriptor):
                if result := self._supervise_nodes(committed_step + 1, on_status):
                    step = result["steps"]  # Only early stopping ends before the stop step.
                    if step == self.job.training.steps or step < self.stop_step:
                        store_run_end(self._run, consortium.run, step)
                    self._run.mark_replaced_coordinators()
                    return result
            # The status file lags behind the log, and steps commit until the nodes have stopped.
            names = [*self.silo_files, *absent_names]
            committed_step, _ = check_resumption(self._run, self.job, names, None)
        raise RunStoppedError(
            f"stopped after step {committed_step}; run the same command again to resume"
        )

    def request_stop(self) -> None:
        """Make `run` stop every node and raise RunStoppedError. Safe in a signal handler."""
        self._is_stop_requested = True

    def get_process_ids(self) -> dict[str, list[int]]:
        """Return the content of processes.json."""
        return self._supervisor.get_process_ids()

    @contextlib.contextmanager
    def suspend_restarts(self, *party_names: str) -> Iterator[None]:
        """Within the context, processes of these parties that exit are not restarted."""
        self._supervisor.suspended_parties.update(party_names)
        try:
            yield
        finally:
            self._supervisor.suspended_parties.difference_update(party_names)

    def _supervise_nodes(
        self, first_step: int, on_status: Callable[[RunStatus], None] | None
    ) -> dict[str, Any] | None:
        """Return the result, or None once a stop is requested."""
        orchestrators = self._supervisor.nodes[: self._coordinator_count]
        started_at, checked_at = time.time(), 0.0
        committed_step = first_step - 1
        while not self._is_stop_requested:
            self._supervisor.poll_nodes()
            if (start_time := max(node.started_at for node in self._supervisor.nodes)) > checked_at:
                checked_at = start_time
                self._check_job_file()
            status = get_run_status(self._run.path)
            if status.committed_step > committed_step:
                self._supervisor.record_progress()
            committed_step = status.committed_step
            if on_status is not None:
                on_status(status)
            if any(node.finished_at is not None for node in orchestrators) and (
                result := collect_result(
                    self._run,
                    self._list_finished_replicas(),
                    committed_step,
                    first_step,
                    started_at,
                )
            ):
                return result
            time.sleep(POLL_INTERVAL_SECONDS)
        return None

    def _check_job_file(self) -> None:
        """Call after a node's start, because the node reads the file again."""
        if load_job(self.options.job_path) != self._submitted_job:
            raise ConfigError(
                f"{self.options.job_path} has changed during the run, and a restarted node needs "
                "the run's job; restore the file, and run the same command again to resume"
            )

    def _list_silo_paths(self) -> list[SiloPaths]:
        return [
            SiloPaths(
                str(self.silo_files[name]), str(path) if path else None, str(self._run.path / name)
            )
            for name, path in self._validation_files.items()
        ]

    def _list_finished_replicas(self) -> list[list[str]]:
        """Only a replica's exit shows that its output files are complete, and from its data."""
        indexes, finished = range(self.options.replica_count), self._supervisor.finished_parties
        names = [[get_replica_name(name, index) for index in indexes] for name in self.silo_files]
        return [[n for n in group if n in finished] for group in names]

    def _create_consortium(self, addresses: list[Address], absent_names: list[str]) -> Consortium:
        has_begun = _has_setup_record(self._run.path)

        def get_certificates(name: str) -> tuple[str, ...]:
            directory = self._run.get_identity_directory(name)
            if has_identity(directory):
                if has_expired((identity := load_identity(directory)).certificate):
                    identity = rotate_certificate(directory)
                return (identity.certificate,)
            if name in absent_names:  # The consortium file needs a certificate, but no node does.
                with tempfile.TemporaryDirectory(prefix="duotrain-") as temporary_directory:
                    return (generate_identity(name, Path(temporary_directory)).certificate,)
            if has_begun:
                raise ConfigError(
                    f"{directory} has no identity, and the run needs its storage key; "
                    "restore that directory, or use another --run-dir for a new run"
                )
            storage_key = read_storage_keys(self.job).get(name) if name in SERVER_NAMES else None
            return (generate_identity(name, directory, storage_key=storage_key).certificate,)

        # Threads overlap the fsync calls of each new identity.
        silo_names = sorted([*self.silo_files, *absent_names])
        names = [*SERVER_NAMES, *silo_names]
        with ThreadPoolExecutor() as executor:
            certificates = dict(zip(names, executor.map(get_certificates, names), strict=True))
        table = choose_run_table(self._run, silo_names)
        release_step = None if self.options.stop_step is None else self.stop_step

        def create_server(name: str) -> Server:
            address, *workers = addresses[SERVER_NAMES.index(name) :: 2]
            standby = workers.pop() if self._coordinator_count > 1 else None
            return Server(name, address, tuple(workers), certificates[name], standby=standby)

        return Consortium(
            create_server(ORCHESTRATOR),
            create_server(HELPER),
            tuple(Silo(name, certificates[name]) for name in silo_names),
            msgspec.structs.replace(table, release_step=release_step),
            single_host=True,
        )

    def _create_nodes(self) -> list[Node]:
        """Return the orchestrator's coordinators first, and each coordinator before the workers."""
        nodes = [
            self._create_node(
                name,
                name,
                get_replica_name(name, index),
                steps=self.stop_step,
                replica=index or None,
            )
            for name in SERVER_NAMES
            for index in range(self._coordinator_count)
        ]
        for index in range(self.worker_count):
            nodes += [
                self._create_node("worker", name, name, f"{WORKER_PREFIX}{index}", index=index)
                for name in SERVER_NAMES
            ]
        for name, data_path in self.silo_files.items():
            nodes += [
                self._create_node(
                    "silo",
                    name,
                    get_replica_name(name, index),
                    data=data_path.absolute(),
                    validation=self._validation_files[name],
                    replica=index,
                    processes=self.options.silo_process_count,
                )
                for index in range(self.options.replica_count)
            ]
        return nodes

    def _create_node(
        self,
        role: str,
        identity_name: str,
        party_name: str,
        subdirectory: str = "",
        **flags: object,
    ) -> Node:
        state_directory = self._run.path / party_name / subdirectory
        flags = {
            "job": self.options.job_path.absolute(),
            "consortium": self._run.consortium_path,
            "identity": self._run.get_identity_directory(identity_name),
            "state-dir": state_directory,
            **flags,
        }
        command = [*self.options.command_prefix, role]
        if role == "silo":  # The operator of a local run holds every bank's file.
            command += [SHARING_OPTION] + [PLAINTEXT_OPTION] * (self.job.mode == "plaintext")
        elif role in SERVER_NAMES:  # The launcher stops every node that outlives the run.
            command += ["--rejoin-timeout", "0"]
        for name, value in flags.items():
            if value is not None:
                command += [f"--{name}", str(value)]
        environment = DIRECT_ENVIRONMENT | get_module_environment(self.job)
        return Node(party_name, state_directory, command, environment=environment, role=role)


def _has_setup_record(run_directory: Path) -> bool:
    """Only that record fixes the run's silos."""
    for directory in RunDirectory(run_directory).list_coordinator_directories(*SERVER_NAMES):
        with contextlib.suppress(StorageError):
            if read_history_ends(directory).entries:
                return True
    return False


def _find_setup_version(run_directory: Path) -> int:
    """A server replaces a missing or damaged log with a copy from the other server."""
    versions = [SETUP_VERSION]
    for directory in RunDirectory(run_directory).list_coordinator_directories(*SERVER_NAMES):
        with contextlib.suppress(StorageError):
            versions.append(read_setup_version(directory))
    return min(versions)


def choose_worker_count(job: Job, silo_count: int, core_count: int) -> int:
    """Return the workers per server that the job can keep busy, within the machine's cores."""
    width = job.get_cut_width()
    products_per_row = 0
    for layer in job.model.server:
        if isinstance(layer, LinearSpec):
            products_per_row += width * layer.out_features
            width = layer.out_features
    batch_size = job.training.batch_size
    # Each contributing silo adds one partial chunk to the batch's full chunks.
    full_chunk_count = batch_size // CHUNK_ROW_COUNT if job.model.server else 0
    task_count = full_chunk_count + min(silo_count, batch_size)
    useful_count = max(
        batch_size * products_per_row // PRODUCTS_PER_WORKER, task_count // TASKS_PER_WORKER
    )
    return max(1, min(useful_count, core_count // CORES_PER_WORKER_PAIR))
