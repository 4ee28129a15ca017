"""Clusters whose processes come from a fork server, and which a test starts node by node."""

import contextlib
import fcntl
import json
import multiprocessing
import os
import pickle
import shutil
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from cluster.tampering.node import Interceptor, get_log_path, get_party_name, run_node
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import Consortium, Server, Silo, write_consortium
from duotrain.launcher.ports import reserve_addresses
from duotrain.net.identities.identity import generate_identity
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from support.cluster_harness import assign_separate_hosts, create_workspace, wait_until
from support.continuation_harness import create_next_workspace
from support.fault_injection.control import Control, Event
from support.fault_injection.runner import TIMEOUT_SECONDS

RESUMED_STEP = 2
LINGER_SECONDS = 3
APPROVAL_REQUEST = "to approve the release"

Result = TypeVar("Result")


class Deployment(NamedTuple):
    """`job` has the overrides of `write_job`, and `row_counts` the size of each bank's table."""

    name: str
    job: dict[str, Any]
    row_counts: tuple[int, ...]
    worker_count: int = 1
    has_separate_hosts: bool = False
    has_one_host_per_server: bool = False
    has_standbys: bool = False
    is_continued: bool = False
    """The run continues one that stopped after RESUMED_STEP."""


class Outcome(NamedTuple):
    """Of the honest nodes. An exit status is None if the node was running at the end."""

    events: list[Event]
    exit_statuses: dict[str, int | None]
    outputs: dict[str, str]
    results: list[dict[str, Any]]

    def find_events(self, name: str) -> list[Event]:
        return [event for event in self.events if event["event"] == name]

    def needs_operator(self) -> bool:
        """The helper keeps running while it awaits an approval, and after a failed range check."""
        reports = [
            event
            for event in self.find_events("report")
            if get_party_name(event["node"]) == "helper"
        ]
        return any(APPROVAL_REQUEST in e["reason"] or e["kind"] == "failed_check" for e in reports)


def compute_once(directory: Path, compute: Callable[[Path], Result]) -> Result:
    """Return the result of `compute(directory)`, which only the first pytest worker calls."""
    with directory.with_suffix(".pickle").open("a+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not file.seek(0, os.SEEK_END):
            pickle.dump(compute(directory), file)
        file.seek(0)
        return pickle.load(file)


class Runner:
    """Shares the job, the identities, the row caches and the honest runs between the tests."""

    def __init__(self, directory: Path, deployment: Deployment, policy: str) -> None:
        training = deployment.job["training"] | {"straggler_policy": policy}
        job = deployment.job | {"training": training}
        self.workspace = create_workspace(directory, deployment.row_counts, job)
        self.directory, self.deployment = directory, deployment
        self.silo_names = sorted(path.stem for path in self.workspace.data_directory.iterdir())
        self.certificates = {
            name: (generate_identity(name, directory / name).certificate,)
            for name in (*SERVER_NAMES, *self.silo_names)
        }
        if deployment.is_continued:
            output_directory = self._create_stopped_run(directory / "earlier") / self.silo_names[0]
            self.workspace = create_next_workspace(
                self.workspace, job, output_directory, step_offset=RESUMED_STEP
            )

    def run_honestly(self, initial_state: str) -> Outcome:
        def run_cluster(directory: Path) -> Outcome:
            with self.open_cluster(directory, initial_state) as cluster:
                return cluster.run_to_end()

        return compute_once(self.directory / initial_state, run_cluster)

    def list_server_nodes(self, server_name: str) -> list[str]:
        indexes = range(self.deployment.worker_count)
        standby_names = [f"{server_name}@1"] * self.deployment.has_standbys
        return [server_name, *standby_names, *(f"{server_name}/worker-{i}" for i in indexes)]

    def list_nodes(self) -> list[str]:
        server_nodes = map(self.list_server_nodes, reversed(SERVER_NAMES))
        return [*(name for names in server_nodes for name in names), *self.silo_names]

    @contextlib.contextmanager
    def open_cluster(self, directory: Path, initial_state: str = "new") -> Iterator["Cluster"]:
        """`initial_state` is "new", "resumed" or "empty SERVER". No node runs yet."""
        if initial_state == "new":
            names = [f"{name}/{CACHE_DIRECTORY_NAME}" for name in self.silo_names]
        else:
            names = [*SERVER_NAMES, *self.silo_names]
            names = [name for name in names if initial_state != f"empty {name}"]
        stopped_directory = compute_once(self.directory / "stopped", self._create_stopped_run)
        for name in names:
            shutil.copytree(stopped_directory / name, directory / name)
        for path in directory.glob("*/result.json"):
            path.unlink()
        with contextlib.closing(Cluster(self, directory)) as cluster:
            yield cluster

    def _create_stopped_run(self, directory: Path) -> Path:
        with contextlib.closing(Cluster(self, directory)) as cluster:
            cluster.run_to_end(RESUMED_STEP)
        return directory


class Cluster:
    """A node is named "helper", "helper/worker-0", "bank-000" or, as a replica, "bank-000@1"."""

    def __init__(self, runner: Runner, directory: Path) -> None:
        self.runner, self.directory = runner, directory
        self.processes: dict[str, multiprocessing.Process] = {}
        directory.mkdir(exist_ok=True)
        (directory / "history.jsonl").touch()
        self.control = Control(directory)
        self._context = multiprocessing.get_context("forkserver")
        self._resources = contextlib.ExitStack()
        address_count = 2 * (1 + runner.deployment.has_standbys + runner.deployment.worker_count)
        addresses = self._resources.enter_context(reserve_addresses(address_count))
        if runner.deployment.has_separate_hosts:
            addresses = assign_separate_hosts(addresses)
        if runner.deployment.has_one_host_per_server:
            addresses = [a._replace(host=f"127.0.0.{2 + i % 2}") for i, a in enumerate(addresses)]
        servers = []
        for index, name in enumerate(SERVER_NAMES):
            address, *workers = addresses[index::2]
            standby = workers.pop() if runner.deployment.has_standbys else None
            certificates = runner.certificates[name]
            servers.append(Server(name, address, tuple(workers), certificates, standby=standby))
        silos = tuple(Silo(name, runner.certificates[name]) for name in runner.silo_names)
        write_consortium(directory / "consortium.toml", Consortium(*servers, silos))

    def close(self) -> None:
        self.stop_nodes()
        self._resources.close()

    def start_nodes(
        self,
        names: Sequence[str] = (),
        interceptors: Mapping[str, Interceptor] | None = None,
        steps: int | None = None,
    ) -> None:
        """Start `names`, or every node. A key of `interceptors` is a node's or a party's name."""
        interceptors = interceptors or {}
        for name in names or self.runner.list_nodes():
            interceptor = interceptors.get(name) or interceptors.get(get_party_name(name))
            arguments = self.directory, name, self._list_arguments(name, steps)
            self.processes[name] = process = self._context.Process(
                target=run_node, args=(*arguments, interceptor or Interceptor())
            )
            process.start()

    def stop_nodes(self, names: Sequence[str] = ()) -> None:
        """Send SIGKILL to `names`, or to every node."""
        processes = [self.processes[name] for name in names or self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.join()

    def wait_until(self, condition, description: str) -> Any:
        return wait_until(condition, f"{description} in {self.directory}", TIMEOUT_SECONDS)

    def wait_for_event(self, **fields: object) -> Event:
        return self.wait_until(lambda: self.control.find_events(**fields), f"event {fields}")[0]

    def wait_for_exits(self, names: Sequence[str]) -> list[int]:
        def list_statuses() -> list[Any]:
            return [self.processes[name].exitcode for name in names]

        self.wait_until(lambda: None not in list_statuses(), f"exit of {names}")
        return list_statuses()

    def read_output(self, name: str) -> str:
        path = get_log_path(self.directory, name)
        return path.read_text() if path.exists() else ""

    def read_results(self) -> list[dict[str, Any]]:
        return [json.loads(path.read_bytes()) for path in self.directory.glob("*/result.json")]

    def stop_run(self, honest_names: Sequence[str]) -> Outcome:
        exit_statuses = {name: self.processes[name].exitcode for name in honest_names}
        self.stop_nodes()
        outputs = {name: self.read_output(name) for name in honest_names}
        return Outcome(self._list_events(honest_names), exit_statuses, outputs, self.read_results())

    def run_to_end(self, steps: int | None = None) -> Outcome:
        self.start_nodes(steps=steps)
        names = [name for name in self.runner.list_nodes() if "/" not in name]
        assert set(self.wait_for_exits(names)) == {0}
        return self.stop_run(self.runner.list_nodes())

    def run_deviation(
        self,
        server_name: str,
        deviation: Interceptor,
        is_proven=lambda _: False,
        honest_interceptors: Mapping[str, Interceptor] | None = None,
    ) -> Outcome:
        """Return when an honest node has failed or asks its operator, or all have finished.

        The run ends early once `is_proven` accepts the outcome so far.
        """
        deviating_names = self.runner.list_server_nodes(server_name)
        honest_names = [name for name in self.runner.list_nodes() if name not in deviating_names]

        def has_ended() -> bool:
            outcome = Outcome(self._list_events(honest_names), {}, {}, [])
            statuses = {name: self.processes[name].exitcode for name in honest_names}
            has_finished = all(status == 0 for name, status in statuses.items() if "/" not in name)
            if has_finished or any(statuses.values()) or is_proven(outcome):
                return True
            for name in deviating_names:
                if self.processes[name].exitcode:  # Its own deviation has confused it.
                    self.start_nodes([name])
            return outcome.needs_operator()

        self.start_nodes(interceptors={server_name: deviation, **(honest_interceptors or {})})
        self.wait_until(has_ended, "end of the run")
        return self.stop_run(honest_names)

    def _list_events(self, honest_names: Sequence[str]) -> list[Event]:
        events = self.control.read_history()
        return [e for e in events if e["node"] in honest_names or e["event"] == "deviation"]

    def _list_arguments(self, name: str, steps: int | None) -> list[str]:
        party_name, workspace = get_party_name(name), self.runner.workspace
        if "/" in name:
            arguments = ["worker", "--index", name.rpartition("-")[2]]
        elif party_name in SERVER_NAMES:
            arguments = [party_name, "--rejoin-timeout", 0, "--linger", LINGER_SECONDS]
            arguments += [] if steps is None else ["--steps", steps]
        else:
            data_path = workspace.data_directory / f"{party_name}.parquet"
            arguments = ["silo", "--data", data_path, "--processes", 1, "--allow-gradient-sharing"]
        arguments += ["--replica", name.partition("@")[2]] if "@" in name else []
        arguments += ["--job", workspace.job_path, "--identity", self.runner.directory / party_name]
        arguments += ["--consortium", self.directory / "consortium.toml"]
        return list(map(str, [*arguments, "--state-dir", self.directory / name]))
