"""A consortium of real agent processes on loopback, driven as its operators would."""

import contextlib
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import tomli_w

from duotrain import api
from duotrain.agent.local import reserve_slot_addresses
from duotrain.agent.run_files import RunFiles
from duotrain.agent.settings import AgentOptions, Settings
from duotrain.config.consortium import Consortium, Server, Silo, write_consortium
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import generate_identity, has_identity, load_identity
from support.cluster_harness import (
    TIMEOUT_SECONDS,
    create_table,
    wait_until,
    write_job,
    write_silos,
)

ALPHA, BETA, GAMMA = BANKS = "bank-000", "bank-001", "bank-002"
SERVERS = "north", "south"
ENDLESS_JOB = {"training": {"steps": 10**7, "optimizer": {"type": "sgd", "lr": 1e-4}}}


class AgentConsortium:
    """A machine's name is its party's, or "PARTY.SUFFIX" for a further machine of that party."""

    def __init__(self, directory, addresses):
        self.directory, self.addresses, self.processes = directory, addresses, {}
        self.consortium_path = directory / "consortium.toml"
        write_silos(directory / "all", create_table(600), (300, 200, 100))
        self.write_consortium([ALPHA, BETA])
        for name in *SERVERS, *BANKS:
            self.write_policy(name)

    def get_identity_directory(self, name):
        return self.directory / "identities" / name

    def get_state_directory(self, machine):
        return self.directory / "state" / machine

    def get_run_files(self, machine, run_id):
        return RunFiles(self.get_state_directory(machine) / "runs" / run_id)

    def write_consortium(self, banks, has_standby=False, worker_count=1):
        """A server's second worker has the address of the standby."""

        def get_certificates(name):
            if not has_identity(directory := self.get_identity_directory(name)):
                generate_identity(name, directory)
            return (load_identity(directory).certificate,)

        self.banks = banks
        north, south = (
            Server(
                name,
                own[0],
                (own[1], own[3])[:worker_count],
                get_certificates(name),
                agent=own[2],
                standby=own[3] if has_standby and name == "north" else None,
            )
            for name, own in zip(SERVERS, (self.addresses[:4], self.addresses[4:]), strict=True)
        )
        silos = tuple(Silo(name, get_certificates(name)) for name in banks)
        write_consortium(self.consortium_path, Consortium(north, south, silos))

    def write_policy(self, name, dataset="january", **keys):
        policy = {"approval": "automatic", "submitters": [ALPHA], "allow_gradient_sharing": True}
        policy["datasets"] = {dataset: {"data": f"all/{name}.parquet"}}
        (self.directory / f"{name}.toml").write_text(tomli_w.dumps(policy | keys))

    def load_settings(self, name, **options):
        paths = self.get_identity_directory(name), self.directory, self.directory / f"{name}.toml"
        return Settings(AgentOptions(*paths, self.consortium_path, **options))

    def start_agent(self, machine, *options):
        name = machine.partition(".")[0]
        arguments = ["--identity", self.get_identity_directory(name), "--policy", f"{name}.toml"]
        arguments += ["--state-dir", self.get_state_directory(machine), *options]
        with (self.directory / f"{machine}.log").open("ab") as log:
            command = [sys.executable, "-m", "duotrain", "agent", *arguments]
            self.processes[machine] = subprocess.Popen(command, cwd=self.directory, stderr=log)

    def start_agents(self):
        for name in *SERVERS, *self.banks:
            if name not in self.processes:
                self.start_agent(name)

    def stop_agent(self, machine, signal_number=signal.SIGKILL):
        process = self.processes.pop(machine)
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        return process.wait(TIMEOUT_SECONDS)

    def replace_disk(self, machine, backup_directory=None):
        shutil.rmtree(directory := self.get_state_directory(machine))
        if backup_directory:
            backup_directory.rename(directory)

    def submit_job(self, job=None, dataset="january", submitter=ALPHA, **options):
        write_job(self.directory / "job.toml", job)
        paths = self.directory / "job.toml", self.get_identity_directory(submitter)
        return api.submit_job(*paths, dataset, consortium_path=self.consortium_path, **options)

    def amend_run(self, run_id, **changes):
        identity = self.get_identity_directory(ALPHA)
        amendment_id = api.amend_run(
            run_id, identity, consortium_path=self.consortium_path, **changes
        )
        for name in *SERVERS, *self.banks:
            api.approve_runs(amendment_id, self.get_state_directory(name))

    def wait_for_run(self, machine, run_id, state, condition=lambda run: True):
        def find_run():
            with contextlib.suppress(ConfigError):
                for run in api.list_runs(self.get_state_directory(machine)):
                    if run.id == run_id:
                        assert run.state == state or run.state not in ("failed", "rejected"), run
                        return run if run.state == state and condition(run) else None
            return None

        return wait_until(find_run, f"{state} run at {machine}")

    def wait_for_step(self, machine, run_id, step):
        def has_step():
            with contextlib.suppress(ConfigError):  # The agent has yet to create its directory.
                runs = api.list_runs(self.get_state_directory(machine))
                return any(run.id == run_id and run.committed_step >= step for run in runs)
            return False

        wait_until(has_step, f"step {step} at {machine}")

    def compute_reference_digest(self, job_path, steps=None):
        shutil.rmtree(data_directory := self.directory / "pooled", ignore_errors=True)
        data_directory.mkdir()
        for name in self.banks:
            shutil.copy(self.directory / "all" / f"{name}.parquet", data_directory)
        output_directory = self.directory / "reference"
        result = api.train_reference(job_path, data_directory, output_directory, steps=steps)
        return result["model_digest"]


@contextlib.contextmanager
def create_agent_consortium(directory: Path):
    with reserve_slot_addresses(8) as addresses:
        consortium = AgentConsortium(directory, addresses)
        try:
            yield consortium
        finally:
            for machine in list(consortium.processes):
                consortium.stop_agent(machine)
            runs = [RunFiles(path) for path in directory.glob("state/*/runs/*")]
            for files in runs:
                files.request_stop()
            wait_until(lambda: not any(files.has_runner() for files in runs), "end of the runners")
