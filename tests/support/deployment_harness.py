"""The deployment guide's parties, driven only by commands, signals and file operations."""

import contextlib
import io
import json
import re
import shlex
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import pyarrow.parquet

from duotrain.agent.local import reserve_slot_addresses
from duotrain.cli import main
from duotrain.config.consortium import Address
from duotrain.monitoring.status_files import NodeStatus, read_node_status
from support.cluster_harness import TIMEOUT_SECONDS, create_table, wait_until, write_job

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
SERVERS = {"north": "orchestrator", "south": "helper"}
BANKS = {"alpha": "data/bank-00.parquet", "beta": "data/bank-01.parquet"}
ENDLESS_JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {
        "steps": 10**6,
        "checkpoint_interval": 7,
        "optimizer": {"type": "sgd", "lr": 1e-3},
    },
    "validation": {"interval": 13, "release_best": "loss"},
}


def find_documented_command(page_name: str, prefix: str) -> str:
    """Return the page's only line that starts with `prefix`."""
    lines = (DOCS_DIRECTORY / page_name).read_text().splitlines()
    [command] = [line for line in lines if line.startswith(prefix)]
    return command.removesuffix(" &")


class Deployment:
    """A node's name is that of its state directory in `state/`."""

    def __init__(self, directory: Path, addresses: list[Address], has_standbys: bool) -> None:
        self.directory, self.spare_address = directory, addresses.pop()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, str] = {}
        for name, role in SERVERS.items():
            self.commands[name] = f"{role} --identity {name}"
            self.commands[f"{name}-worker-0"] = f"worker --identity {name} --index 0"
            if has_standbys:
                self.commands[f"{name}-standby"] = f"{role} --identity {name} --replica 1"
        self.addresses = {name: addresses.pop() for name in self.commands}
        for name, path in BANKS.items():
            self.commands[name] = f"silo --identity {name} --data {path} --allow-gradient-sharing"

    def run_command(self, command: str, expected_status: int = 0) -> str:
        """Run a `duotrain` command line, and return its standard output and standard error."""
        with (
            contextlib.chdir(self.directory),
            contextlib.redirect_stdout(output := io.StringIO()),
            contextlib.redirect_stderr(output),
        ):
            exit_status = main.run_command(shlex.split(command.removeprefix("duotrain ")))
        assert exit_status == expected_status, f"{command}\n{output.getvalue()}"
        return output.getvalue()

    def run_shell(self, script: str) -> None:
        subprocess.run(["bash", "-ec", script], cwd=self.directory, check=True)

    def write_consortium(self, options: str = "") -> None:
        """Run `consortium` with the current certificates and `addresses`."""
        command = "consortium " + " ".join(f"{x}/certificate.pem" for x in (*SERVERS, *BANKS))
        command += f" {options}"
        for name, role in SERVERS.items():
            worker_address = self.addresses[f"{name}-worker-0"]
            command += f" --{role} {name}={self.addresses[name]},{worker_address}"
            if standby_address := self.addresses.get(f"{name}-standby"):
                command += f" --{role}-standby {standby_address}"
        self.run_command(command)

    def start_nodes(self, *names: str, options: str = "") -> None:
        """Start the nodes, by default all."""
        for name in names or self.commands:
            assert name not in self.processes, f"{name} is running"
            arguments = shlex.split(f"{self.commands[name]} --state-dir state/{name} {options}")
            with (self.directory / f"{name}.log").open("w") as log:
                self.processes[name] = subprocess.Popen(
                    [sys.executable, "-m", "duotrain", *arguments],
                    cwd=self.directory,
                    stdout=log,
                    stderr=log,
                )

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        """Stop the nodes, by default all that run."""
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(TIMEOUT_SECONDS)

    def wait_for_exit(self, *names: str, expected_status: int = 0) -> None:
        for name in names or list(self.processes):
            assert self.processes[name].wait(TIMEOUT_SECONDS) == expected_status, self.read_log(
                name
            )
            del self.processes[name]

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def wait_for_status(self, name: str, condition: Callable[[NodeStatus], bool]) -> NodeStatus:
        """Ignore the status of an earlier process, and fail if any node exits."""

        def find_status() -> NodeStatus | None:
            for node_name, process in self.processes.items():
                assert process.poll() is None, self.read_log(node_name)
            status = read_node_status(self.directory / "state" / name)
            is_current = status and status.process_id == self.processes[name].pid
            return status if is_current and condition(status) else None

        return wait_until(find_status, f"expected status of {name}")

    def get_confirmed_step(self) -> int:
        """Return the last step that `log` prints for any coordinator."""
        names = [path.parent.name for path in self.directory.glob("state/*/chain.sqlite")]
        text = "".join(self.run_command(f"log state/{name} --json") for name in names)
        return max(json.loads(line)["step"] for line in text.splitlines())

    def train_steps(self, step_count: int = 10) -> None:
        """Wait until each bank has trained `step_count` steps beyond the newest at any bank."""
        statuses = [self.wait_for_status(name, lambda x: x.state == "training") for name in BANKS]
        step = max(status.committed_step for status in statuses) + step_count
        for name in BANKS:
            self.wait_for_status(name, lambda status: status.committed_step >= step)

    def end_early(self) -> int:
        """Stop all nodes, release a step shortly after the committed one, and return it."""
        self.stop_nodes()
        step = self.get_confirmed_step() + 5
        for path in self.directory.glob("*.toml"):
            if path.name != "job.toml":
                self.run_command(f"consortium --release-step {step} --output {path.name}")
        self.start_nodes()
        if "north-standby" in self.commands:  # A coordinator that starts late misses the end.
            self.wait_for_exit(*BANKS)
            self.stop_nodes()
        self.wait_for_exit()
        return step

    def back_up_nodes(self, backup_name: str, *names: str) -> None:
        self.run_shell(f"mkdir {backup_name}; cd state; cp -a {' '.join(names)} ../{backup_name}")

    def restore_nodes(self, backup_name: str, *names: str) -> None:
        self.run_shell("; ".join(f"cp -a {backup_name}/{name}/. state/{name}" for name in names))

    def read_rewind_command(self, name: str = "north") -> str:
        return re.findall(r"`(duotrain rewind .*?)`", self.read_log(name))[-1]

    def check_run(self, step: int, server_name: str = "north") -> None:
        """Follow the runbook's check of the model, and audit every party's signed evidence."""
        self.run_shell(
            "mkdir -p pooled; " + "; ".join(f"cp {x} pooled/{n}.parquet" for n, x in BANKS.items())
        )
        command = find_documented_command("recovery.md", "duotrain verify")
        output = self.run_command(command.replace("state/north", f"state/{server_name}"))
        assert f"The digests after step {step} are equal." in output
        paths = sorted(f"state/{path.name}" for path in self.directory.glob("state/*"))
        command = find_documented_command("recovery.md", "duotrain audit")
        assert "Audit passed." in self.run_command(command.replace("state/*", " ".join(paths)))
        for party in *SERVERS, *BANKS:
            own_paths = " ".join(path for path in paths if path.startswith(f"state/{party}"))
            self.run_command(f"evidence {own_paths} --output {party}.json")
        command = find_documented_command("audit.md", "duotrain audit")
        command = command.replace("fraud.onnx", "state/alpha/model.safetensors")
        assert "Audit passed." in self.run_command(command)

    def verify_run(self, step: int, server_name: str = "north") -> None:
        """Do `check_run` after a verification run, and require that the model is verified."""
        self.start_nodes(server_name, "south", *BANKS, options="--verify")
        self.wait_for_exit()
        self.check_run(step, server_name)
        command = find_documented_command("audit.md", "duotrain audit")
        self.run_command(command.replace("--model fraud.onnx", "--require-verification"))


@contextlib.contextmanager
def create_deployment(
    directory: Path, job: Mapping[str, Any] | None = None, has_standbys: bool = False
) -> Iterator[Deployment]:
    """No node is left when the context ends."""
    write_job(directory / "job.toml", job or ENDLESS_JOB)
    (directory / "data").mkdir()
    for seed, path in enumerate(BANKS.values()):
        pyarrow.parquet.write_table(create_table(300 - 200 * seed, seed), directory / path)
    with reserve_slot_addresses(7) as addresses:
        deployment = Deployment(directory, addresses, has_standbys)
        try:
            for name in *SERVERS, *BANKS:
                deployment.run_command(f"keygen {name}")
            deployment.write_consortium("--run-id fraud-1")
            yield deployment
        finally:
            deployment.stop_nodes(signal_number=signal.SIGKILL)
