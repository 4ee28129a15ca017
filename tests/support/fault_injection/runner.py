"""Runs each node as its operator would: its own command, restarted only after SIGKILL.

with start_run(create_workspace(tmp_path)) as run:
    run.advance_to(5)
    run.control.add_kill("helper", "before store record step")
    run.finish_and_verify()
"""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import psutil

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.history import History, read_history
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import (
    Address,
    Consortium,
    Server,
    Silo,
    load_consortium,
    write_consortium,
)
from duotrain.config.job_file import load_job
from duotrain.data.sources.files import find_silo_files, find_validation_file
from duotrain.launcher.ports import reserve_addresses
from duotrain.monitoring.status_files import read_events, read_node_status
from duotrain.net.identities.identity import generate_identity
from duotrain.system.exit_status import EXIT_FINAL_FAILURE
from support.cluster_harness import Workspace, assign_separate_hosts, wait_until
from support.fault_injection.control import Control
from support.fault_injection.promises import find_violations
from support.fault_injection.proxy import Proxy

FINISHED_RESTART_DELAY_SECONDS = 3.0
"""An orchestrator that dies while it ends the run needs the nodes that have already finished."""
TIMEOUT_SECONDS = float(os.environ.get("FAULT_TIMEOUT_SECONDS", 240))


@dataclass
class Node:
    role: str
    flags: dict[str, Any]
    process: subprocess.Popen[bytes] | None = None
    is_supervised: bool = False
    finished_at: float | None = None


class FaultRun:
    """Nodes are restarted only while the test is inside `wait_until`."""

    def __init__(
        self, workspace: Workspace, addresses: list[Address], proxy: Proxy | None, planted_bug: str
    ) -> None:
        self.workspace = workspace
        self.job = load_job(workspace.job_path)
        self.proxy = proxy
        self.control = Control(workspace.run_directory.with_name("control"))
        self.silo_names = list(find_silo_files(workspace.data_directory))
        self.nodes: dict[str, Node] = {}
        self.command = self.control.create_command_prefix(workspace.run_directory, planted_bug)
        self.control.set_step_limit(0)
        self.consortium = self._create_consortium(addresses)
        for party, role in self.consortium.iterate_parties():
            self._add_party(party, role)

    def get_state_directory(self, name: str) -> Path:
        return self.workspace.run_directory / name

    def get_identity_directory(self, party_name: str) -> Path:
        return self.workspace.run_directory / "identities" / party_name

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.nodes[name].is_supervised = True
            self._spawn_process(name)

    def stop_nodes(self, *names: str) -> None:
        """Kill the nodes and keep them down."""
        for node in map(self.nodes.get, names):
            node.is_supervised = False
            if node.process is not None:
                node.process.kill()
                node.process.wait()

    @contextlib.contextmanager
    def take_offline(self, *names: str) -> Iterator[None]:
        self.stop_nodes(*names)
        yield
        self.start_nodes(*names)

    def signal_node(self, name: str, signal_number: int) -> None:
        self.nodes[name].process.send_signal(signal_number)

    def kill_children(self, name: str) -> int:
        """Kill the node's child processes, and return how many it had."""
        children = []
        with contextlib.suppress(psutil.NoSuchProcess):
            for child in (children := psutil.Process(self.nodes[name].process.pid).children()):
                child.kill()
        return len(children)

    def start_copy(self, name: str, **flags: Any) -> str:
        """Start an unsupervised copy with other flags and an empty directory. Return its name."""
        copy_name = f"{name}.{len(self.nodes)}"
        flags = {"state-dir": self.get_state_directory(copy_name), **flags}
        self.nodes[copy_name] = Node(self.nodes[name].role, self.nodes[name].flags | flags)
        self._spawn_process(copy_name)
        return copy_name

    def wait_for_failure(self, name: str, expected_status: int = EXIT_FINAL_FAILURE) -> str:
        """Wait for the node's exit with `expected_status`, and return its error line."""
        node = self.nodes[name]
        node.is_supervised = False
        self.wait_until(lambda: node.process.poll() is not None, f"exit of {name}")
        exit_status = node.process.returncode
        assert exit_status == expected_status, (
            f"{name} exited with {exit_status}: {self.read_output(name)}"
        )
        return self.read_output(name).splitlines()[-1]

    def expect_failures(self, *names: str) -> list[str]:
        for name in names:
            self.nodes[name].is_supervised = False
        return [self.wait_for_failure(name) for name in names]

    def read_output(self, name: str) -> str:
        return self._get_output_path(name).read_text()

    def wait_for_output(self, name: str, text: str) -> str:
        """Return the first line of the node's standard error that contains `text`."""

        def find_line() -> str | None:
            lines = self.read_output(name).splitlines()
            return next((line for line in lines if text in line), None)

        return self.wait_until(find_line, f"output of {name} that contains {text!r}")

    def read_chain(self, server_name: str = "orchestrator") -> History:
        return read_history(self.get_state_directory(server_name))

    def read_events(self, name: str, event: str) -> list[dict[str, Any]]:
        entries = read_events(self.get_state_directory(name))
        return [entry for entry in entries if entry["event"] == event]

    def wait_for_refusal(self, name: str, text: str) -> str:
        def find_reason() -> str | None:
            reasons = (event["reason"] for event in self.read_events(name, "refusal"))
            return next((reason for reason in reasons if text in reason), None)

        return self.wait_until(find_reason, f"refusal at {name} that contains {text!r}")

    def wait_until_awaited(self, awaited_name: str, observer_name: str = "orchestrator") -> None:
        def is_awaited() -> bool:
            status = read_node_status(self.get_state_directory(observer_name))
            return status is not None and awaited_name in status.waiting_since

        self.wait_until(is_awaited, f"wait of {observer_name} for {awaited_name}")

    def wait_until(self, condition: Callable[[], Any], description: str) -> Any:
        def poll_condition() -> Any:
            self._restart_nodes()
            return condition()

        try:
            return wait_until(poll_condition, description, TIMEOUT_SECONDS)
        except TimeoutError as error:
            error.add_note(self._describe_nodes())
            raise

    def get_reported_step(self, name: str = "orchestrator") -> int:
        """Return the last step that the node's current process has reported, or -1."""
        return self._find_last_step(name, "report")

    def advance_to(self, step: int) -> None:
        """Return once the orchestrator is ready to commit the step after `step`, and hold it."""
        self.control.set_step_limit(step)

        def is_holding() -> bool:
            return self._find_last_step("orchestrator", "hold") == step + 1

        self.wait_until(is_holding, f"commit of step {step}")

    def finish(self) -> dict[str, Any]:
        """Run to the stop step, and return the result that every silo has."""
        self.control.set_step_limit(None)
        self.wait_until(lambda: self.nodes["orchestrator"].finished_at, "end of the run")
        self.stop_nodes(*self.nodes)
        paths = [self.get_state_directory(name) / "result.json" for name in self.silo_names]
        results = [json.loads(path.read_bytes()) for path in paths]
        assert results == [results[0]] * len(results)
        return results[0]

    def find_violations(self, first_event_index: int = 0) -> list[str]:
        events = self.control.read_history()[first_event_index:]
        return find_violations(events, self.read_chain(), self.job)

    def finish_and_verify(self, checks_history: bool = True) -> dict[str, Any]:
        """Require the reference's result, equal logs, a clean audit and no broken promise."""
        result = self.finish()
        is_deferring = self.job.training.straggler_policy == "defer"
        stop_step = self.nodes["orchestrator"].flags.get("steps")
        assert result == self.workspace.run_reference(stop_step, replay=is_deferring)
        chains = [self.read_chain(name).entries for name in SERVER_NAMES]
        assert [entry.record for entry in chains[0]] == [entry.record for entry in chains[1]]
        assert not checks_history or self.find_violations() == []
        directories = list(map(self.get_state_directory, [*SERVER_NAMES, *self.silo_names]))
        assert audit_directories(directories).findings == []
        for name in self.nodes:
            assert "report this as a bug" not in self.read_output(name), self.read_output(name)
        reasons = [event["reason"] for event in self.read_events("orchestrator", "abort")]
        error_prefixes = "unexpected ", "transient "
        assert not [reason for reason in reasons if reason.startswith(error_prefixes)]
        return result

    def get_consortium_path(self, party_name: str) -> Path:
        return self.control.directory / f"consortium-{party_name}.toml"

    def set_run_table(self, *party_names: str, **fields: Any) -> None:
        """Change the [run] table in these parties' consortium files, or else in every party's."""
        for name in party_names or (*SERVER_NAMES, *self.silo_names):
            consortium = load_consortium(path := self.get_consortium_path(name))
            table = msgspec.structs.replace(consortium.run, **fields)
            write_consortium(path, msgspec.structs.replace(consortium, run=table))

    def approve_rewind(self, record_hash: str) -> None:
        """Approve the next rewind at every party."""
        table = load_consortium(self.get_consortium_path(SERVER_NAMES[0])).run
        self.set_run_table(rewind_count=table.rewind_count + 1, rewind_hash=record_hash)

    def _find_last_step(self, name: str, event_name: str) -> int:
        event = self.control.find_last_event(name, event_name)
        return (
            event["step"] if event and event["process_id"] == self.nodes[name].process.pid else -1
        )

    def _create_consortium(self, addresses: list[Address]) -> Consortium:
        def create_certificates(name: str) -> tuple[str]:
            return (generate_identity(name, self.get_identity_directory(name)).certificate,)

        servers = [
            Server(name, addresses[i], tuple(addresses[i + 2 :: 2]), create_certificates(name))
            for i, name in enumerate(SERVER_NAMES)
        ]
        silos = tuple(Silo(name, create_certificates(name)) for name in self.silo_names)
        return Consortium(*servers, silos)

    def _route_through_proxy(self, client_name: str, server: Server) -> Server:
        address, *workers = (
            self.proxy.add_route(client_name, server.name, target)
            for target in (server.address, *server.workers)
        )
        return msgspec.structs.replace(server, address=address, workers=tuple(workers))

    def _add_party(self, party: Server | Silo, role: str) -> None:
        """With a proxy, each party's consortium file has its own addresses for the servers."""
        consortium, data_directory = self.consortium, self.workspace.data_directory
        if self.proxy is not None:
            servers = [self._route_through_proxy(party.name, s) for s in consortium.servers]
            consortium = Consortium(*servers, consortium.silos)
        consortium_path = self.get_consortium_path(party.name)
        write_consortium(consortium_path, consortium)

        def add_node(name: str, role: str, **flags: Any) -> None:
            flags["job"], flags["consortium"] = self.workspace.job_path, consortium_path
            flags["identity"] = self.get_identity_directory(party.name)
            self.nodes[name] = Node(role, flags | {"state-dir": self.get_state_directory(name)})

        if isinstance(party, Silo):
            data_path = find_silo_files(data_directory)[party.name]
            validation_path = find_validation_file(data_directory, party.name)
            add_node(party.name, role, data=data_path, validation=validation_path, processes=4)
            self.nodes[party.name].flags["allow-gradient-sharing"] = True
            self.nodes[party.name].flags["allow-plaintext"] = self.job.mode == "plaintext" or None
            return
        add_node(party.name, role, bind=party.address)
        self.nodes[party.name].flags["rejoin-timeout"] = 0  # The runner stops the remaining nodes.
        for index, address in enumerate(party.workers):
            add_node(f"{party.name}/worker-{index}", "worker", index=index, bind=address)

    def _get_output_path(self, name: str) -> Path:
        return self.control.directory / f"{name.replace('/', '-')}.log"

    def _spawn_process(self, name: str) -> None:
        node = self.nodes[name]
        command = [*self.command, node.role]
        for flag, value in node.flags.items():
            if value is not None:
                command += [f"--{flag}"] if value is True else [f"--{flag}", str(value)]
        with self._get_output_path(name).open("ab") as output:
            node.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        node.finished_at = None

    def _restart_nodes(self) -> None:
        for name, node in self.nodes.items():
            if not node.is_supervised or (exit_status := node.process.poll()) is None:
                continue
            assert exit_status in (0, -signal.SIGKILL), (
                f"{name} failed: {self.read_output(name)} (exit status {exit_status})"
            )
            if exit_status:
                self._spawn_process(name)
            elif node.finished_at is None:
                node.finished_at = time.monotonic()
            elif time.monotonic() - node.finished_at > FINISHED_RESTART_DELAY_SECONDS:
                self._spawn_process(name)

    def _describe_nodes(self) -> str:
        lines = [f"kills: {self.control.find_events(event='kill')[-3:]}"]
        for name in filter(lambda name: self.nodes[name].process, self.nodes):
            status = read_node_status(self.get_state_directory(name))
            summary = status and (status.state, status.committed_step, [*status.waiting_since])
            lines += [f"{name}: {summary}", *self.read_output(name).splitlines()[-4:]]
        return "\n".join(lines)


@contextlib.contextmanager
def create_run(
    workspace: Workspace,
    worker_count: int = 1,
    has_proxy: bool = False,
    planted_bug: str = "",
    has_separate_hosts: bool = False,
    has_fixed_members: bool = False,
) -> Iterator[FaultRun]:
    """Yield a run with no node started and a step limit of 0. No node outlives the context.

    has_fixed_members is for a test that needs each worker to have work in every step.
    """
    with contextlib.ExitStack() as cleanup:
        addresses = cleanup.enter_context(reserve_addresses(2 + 2 * worker_count))
        if has_separate_hosts:
            addresses = assign_separate_hosts(addresses)
        proxy = cleanup.enter_context(contextlib.closing(Proxy())) if has_proxy else None
        run = FaultRun(workspace, addresses, proxy, planted_bug)
        if has_fixed_members:
            run.control.fixed_members_path.touch()
        cleanup.callback(lambda: run.stop_nodes(*run.nodes))
        yield run


@contextlib.contextmanager
def start_run(workspace: Workspace, **options: Any) -> Iterator[FaultRun]:
    """Like `create_run`, with every node started."""
    with create_run(workspace, **options) as run:
        run.start_nodes(*run.nodes)
        yield run
