"""`duotrain verify --distributed`: a local run's verification run, with a process per party."""

import contextlib
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from duotrain.commit.history import read_history_ends
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import (
    Address,
    Consortium,
    Server,
    load_consortium,
    write_consortium,
)
from duotrain.config.job_file import load_job
from duotrain.data.sources.files import find_silo_files, find_validation_file
from duotrain.errors import ConfigError, HaltError
from duotrain.inspection.step_log import check_same_run
from duotrain.launcher.local import POLL_INTERVAL_SECONDS
from duotrain.launcher.ports import reserve_addresses
from duotrain.launcher.run_directory import RunDirectory
from duotrain.launcher.supervisor import Node, NodeFailedError, Supervisor
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.monitoring.status_files import read_node_status
from duotrain.net.identities.certificates import has_expired
from duotrain.net.proxies.http_proxy import DIRECT_ENVIRONMENT
from duotrain.nn.pytorch.module_fingerprint import get_module_environment
from duotrain.protocol.release_policy import SHARING_OPTION
from duotrain.runtime.open_files import check_file_limit
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.verification.comparison import compute_scoring_digest
from duotrain.verification.result import (
    VERIFY_OPTION,
    VerificationResult,
    get_verification_directory,
    is_repetition_requested,
    read_repeated_result,
    read_result,
    request_repetition,
)


class VerificationLauncher:
    """command_prefix receives each node's arguments. A wrapper can add profiling or faults."""

    def __init__(
        self,
        job_path: Path,
        data_directory: Path,
        run_directory: Path,
        command_prefix: Sequence[str] = (sys.executable, "-P", "-m", "duotrain"),
    ) -> None:
        self._run = run = RunDirectory(run_directory.absolute())
        if not run.consortium_path.exists():
            raise ConfigError(
                f"{run_directory} is not the --run-dir of `duotrain local`; between organizations, "
                f"each party starts its own node with {VERIFY_OPTION}"
            )
        silo_files = find_silo_files(data_directory.absolute(), is_new_run=False)
        self._silo_names = list(silo_files)
        history = read_history_ends(run.find_active_directory())
        check_same_run(history, run_directory, job := load_job(job_path), self._silo_names)
        environment = DIRECT_ENVIRONMENT | get_module_environment(job)
        server_directory = get_verification_directory(run.find_active_directory())
        self._consortium_path = server_directory / run.consortium_path.name

        def create_node(role: str, name: str, *arguments: object) -> Node:
            arguments += "--job", job_path.absolute(), "--consortium", self._consortium_path
            arguments += "--identity", run.get_identity_directory(name)
            arguments += "--state-dir", (directory := run.find_state_directory(name))
            command = [*command_prefix, role, VERIFY_OPTION, *map(str, arguments)]
            return Node(
                name, get_verification_directory(directory), command, environment=environment
            )

        nodes = [create_node(name, name) for name in SERVER_NAMES]
        for name, path in silo_files.items():
            validation = find_validation_file(data_directory.absolute(), name, is_new_run=False)
            options = ("--validation", validation) if validation else ()
            nodes.append(create_node("silo", name, SHARING_OPTION, "--data", path, *options))
        self._supervisor = Supervisor(nodes, run.processes_path)

    def run(self, on_step: Callable[[int], None] | None = None) -> list[VerificationResult]:
        """Return every bank's result. Raise NodeFailedError if a node fails for another reason.

        Raise HaltError if every bank passes, and the run directory has another model than theirs.
        """
        check_file_limit(len(self._silo_names), 0)
        with self._run.acquire_lock() as lock_descriptor, reserve_addresses(4) as addresses:
            for name in self._silo_names:
                request_repetition(self._run.path / name)
            self._write_consortium(addresses)
            try:
                with self._supervisor.manage_processes(lock_descriptor):
                    self._supervise_nodes(on_step)
            except NodeFailedError:
                if not any(map(self._has_new_failure, self._silo_names)):
                    raise
            results = self._read_results()
            if all(result.state == "passed" for result in results):
                self._check_run_model()
        return results

    def _has_new_failure(self, silo_name: str) -> bool:
        result = read_result(directory := self._run.path / silo_name)
        return bool(result and result.state == "failed") and not is_repetition_requested(directory)

    def _check_run_model(self) -> None:
        path, bank_directory = (
            self._run.path / MODEL_FILE_NAME,
            self._run.path / self._silo_names[0],
        )
        expected_digest = compute_scoring_digest(read_model(bank_directory / MODEL_FILE_NAME))
        with contextlib.suppress(ConfigError):
            if compute_scoring_digest(read_model(path)) == expected_digest:
                return
        raise HaltError(
            f"{path} is not the model that the banks have verified; "
            "run `duotrain local` again, which copies theirs"
        )

    def _write_consortium(self, addresses: list[Address]) -> None:
        """The file needs a worker for each server, although none runs."""
        trained = load_consortium(self._run.consortium_path)
        for party, _ in trained.iterate_parties():
            if all(map(has_expired, party.certificates)):
                raise ConfigError(
                    f"the certificate of {party.name} has expired; repeat the run's "
                    "`duotrain local`, which renews it"
                )
        orchestrator, helper = (
            Server(server.name, addresses[index], (addresses[index + 2],), server.certificates)
            for index, server in enumerate(trained.servers)
        )
        create_directory(self._consortium_path.parent, PRIVATE_DIRECTORY_MODE)
        consortium = Consortium(orchestrator, helper, trained.silos, trained.run)
        write_consortium(self._consortium_path, consortium)

    def _supervise_nodes(self, on_step: Callable[[int], None] | None) -> None:
        step = 0
        while not self._supervisor.finished_parties.issuperset(self._silo_names):
            self._supervisor.poll_nodes()
            orchestrator = self._supervisor.nodes[0]
            status = read_node_status(orchestrator.state_directory)
            if status and status.state == "training" and status.committed_step != step:
                self._supervisor.record_progress()
                step = status.committed_step
                if on_step is not None:
                    on_step(step)
            time.sleep(POLL_INTERVAL_SECONDS)

    def _read_results(self) -> list[VerificationResult]:
        directories = (self._run.path / name for name in self._silo_names)
        return list(filter(None, map(read_repeated_result, directories)))
