"""Starts the nodes of any built source tree, so that a benchmark can alternate between commits.

This module imports nothing from duotrain. It uses only what every release has.
"""

import contextlib
import functools
import itertools
import json
import os
import re
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np
import tomli_w

SERVER_NAMES = ("orchestrator", "helper")
CONSENT_OPTIONS = ("--allow-gradient-sharing", "--allow-plaintext")


class SourceTree:
    """`directory` holds src/duotrain with its compiled extension."""

    def __init__(self, directory, variables=()):
        self._source_directory = Path(directory, "src").resolve()
        if not any(self._source_directory.glob("duotrain/ring/*.so")):
            sys.exit(f"{directory} is not a built source tree; run `make install` there")
        self.environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"} | dict(variables)
        paths = str(self._source_directory), self.environment.get("PYTHONPATH")
        self.environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))

    @functools.cached_property
    def consent_options(self):
        text = "".join(path.read_text() for path in self._source_directory.rglob("*.py"))
        return [option for option in CONSENT_OPTIONS if option in text]

    def start_command(self, *arguments, prefix=(), **options):
        command = [*prefix, sys.executable, "-m", "duotrain", *map(str, arguments)]
        return subprocess.Popen(command, env=self.environment, stdin=subprocess.DEVNULL, **options)

    def run_command(self, *arguments):
        process = self.start_command(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = process.communicate()
        if process.returncode:
            raise RuntimeError(f"`duotrain {arguments[0]}` failed: {errors.decode().strip()}")
        return output.decode()

    def compute_reference_digest(self, job_path, data_directory, output_directory, *options):
        """Reuse the result in output_directory if there is one."""
        if not read_digest(output_directory):
            paths = "--data-dir", data_directory, "--output-dir", output_directory
            self.run_command("reference", job_path, *paths, *options)
        return read_digest(output_directory)

    def generate_identities(self, directory, silo_names):
        for name in (*SERVER_NAMES, *silo_names):
            if not (directory / name).exists():
                self.run_command("keygen", name, "--identity", directory / name)

    def read_commit_times(self, state_directory):
        lines = self.run_command("log", state_directory, "--json").splitlines()
        return [json.loads(line)["committed_at"] for line in lines]


class Node(NamedTuple):
    """`index` is a worker's index, or the replica index of a silo or a coordinator."""

    host: str
    role: str
    party_name: str
    index: int = 0

    @property
    def name(self):
        if self.role == "worker":
            return f"{self.party_name}-worker-{self.index}"
        return f"{self.party_name}.{self.index}" if self.index else self.party_name


@dataclass
class Deployment:
    """One run. `directory` gets the job file, the consortium file and the state directories."""

    tree: SourceTree
    nodes: list[Node]
    directory: Path
    data_directory: Path
    identity_directory: Path
    first_port: int = 7000
    public_port: int | None = None
    """With one, each coordinator's host is also its server's public address."""
    processes: dict[Node, subprocess.Popen] = field(default_factory=dict)
    faulty_nodes: set[Node] = field(default_factory=set)

    def write_files(self, job_text):
        self.directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "job.toml").write_text(job_text)
        parties, ports = {}, itertools.count(self.first_port)
        for node in self.nodes:
            pem = (self.identity_directory / node.party_name / "certificate.pem").read_text()
            party = parties.setdefault(node.party_name, {"name": node.party_name})
            party["certificates"] = [pem]
            if node.role == "worker":
                party.setdefault("workers", []).append(f"{node.host}:{next(ports)}")
            elif node.role != "silo" and node.index:
                party["standby"] = f"{node.host}:{next(ports)}"
            elif node.role != "silo":
                party["address"] = f"{node.host}:{next(ports)}"
                if self.public_port is not None:
                    party["public_address"] = f"{node.host}:{self.public_port}"
        content = {"version": 1} | {name: parties.pop(name) for name in SERVER_NAMES}
        content["silos"] = list(parties.values())
        (self.directory / "consortium.toml").write_text(tomli_w.dumps(content))

    def start_node(self, node, prefix=()):
        arguments = [node.role, "--job", self.directory / "job.toml"]
        arguments += ["--consortium", self.directory / "consortium.toml"]
        arguments += ["--identity", self.identity_directory / node.party_name]
        arguments += ["--state-dir", self.directory / node.name]
        if node.role == "worker" or node.index:
            arguments += ["--index" if node.role == "worker" else "--replica", node.index]
        if node.role == "silo":
            arguments += ["--data", self.data_directory / f"{node.party_name}.parquet"]
            arguments += self.tree.consent_options
        with self.get_log_path(node).open("ab") as log:
            self.processes[node] = self.tree.start_command(
                *arguments, prefix=prefix, stdout=log, stderr=log
            )

    @contextlib.contextmanager
    def run_haproxy(self, server_name, prefix):
        arguments = server_name, "--consortium", self.directory / "consortium.toml", "--user="
        config_path = self.directory / f"haproxy-{server_name}.cfg"
        config_path.write_text(self.tree.run_command("proxy-config", *arguments))
        command = [*prefix, "haproxy", "-db", "-n", "2000", "-f", config_path]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()

    def get_log_path(self, node):
        return self.directory / f"{node.name}.log"

    def list_failures(self):
        return [
            f"{node.name} exited with {status}: {self.get_log_path(node).read_text()[-300:]}"
            for node, process in self.processes.items()
            if (status := process.poll()) and node not in self.faulty_nodes
        ]

    def list_digests(self):
        """Return the model digest of each started silo, or None while it has no result."""
        silos = [node for node in self.processes if node.role == "silo"]
        return [read_digest(self.directory / node.name) for node in silos]

    def stop_nodes(self):
        for process in self.processes.values():
            process.terminate()
        for process in self.processes.values():
            try:
                process.wait(3)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def describe_commits(self, times, coordinator_name="orchestrator"):
        """Return the rate, the gaps and the abort count between the first and the last of times."""
        gaps = np.diff(times)
        p50, p99, longest = np.percentile(gaps, [50, 99, 100])
        lines = (self.directory / coordinator_name / "events.jsonl").read_text().splitlines()
        events = [e["event"] for e in map(json.loads, lines) if times[0] < e["time"] < times[-1]]
        return (
            f"{60 / gaps.mean():.1f} steps/min "
            f"(second half {60 / gaps[len(gaps) // 2 :].mean():.1f}), "
            f"gap p50/p99/max {p50:.3f}/{p99:.3f}/{longest:.3f} s, aborts {events.count('abort')}"
        )


def set_job_value(job_text, key, value):
    text, count = re.subn(rf"(?m)^{key} *=.*$", f"{key} = {value}", job_text)
    if count != 1:
        sys.exit(f"the job file has {count} lines that start with `{key} =`, and needs one")
    return text


def read_committed_step(state_directory):
    with contextlib.suppress(OSError, ValueError):
        return json.loads((state_directory / "status.json").read_text()).get("committed_step", 0)
    return 0


def read_digest(directory):
    path = directory / "result.json"
    return json.loads(path.read_text())["model_digest"] if path.exists() else None


def parse_retransmission_count(snmp_text):
    """Return the TCP segments that a network namespace has retransmitted, from /proc/net/snmp."""
    names, values = (line.split() for line in snmp_text.splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("RetransSegs")])
