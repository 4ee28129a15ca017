"""Records submissions while agents and machines fail, and checks the record against docs/agents.md.

    python benchmarks/agent_faults.py WORK [--seconds 180] [--seed 0]

Each machine is a network namespace, so it needs root and iproute2. Each server has two machines,
with a standby on the second. The last bank approves by hand, and never approves every third sweep.
First a run must go on without any agent, and finish without both servers' first machines. Random
faults follow. WORK/record.jsonl has every fault, and every `submit` with its answer.
"""

import argparse
import contextlib
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import agent_sweep
from agent_sweep import DATASET_NAME, DUOTRAIN_COMMAND, SWEEP_KEY
from routed_network import connect_hosts, drop_packets, get_command_prefix, list_hosts, signal_host

from duotrain import api
from duotrain.agent.audit_log import AUDIT_LOG_FILE_NAME
from duotrain.commit.history import read_history
from duotrain.config.consortium import load_consortium
from duotrain.errors import DuotrainError

TIMEOUT_SECONDS = 180
FAULT_SECONDS = 1, 3, 8, 40
"""The longest exceeds the timeout of the agents' connections and of `submit`."""
MAX_BACKLOG_RUNS = 6


class Cluster:
    """One agent per host. A replaced disk is kept as WORK/disks/HOST-N, for the checks."""

    def __init__(self, directory, client_host, max_concurrent_runs):
        self.directory, self.deployment = directory, directory / "deployment"
        plan = json.loads((self.deployment / "plan.json").read_text())
        self.digests, self.agents = plan["digests"], {each["host"]: each for each in plan["agents"]}
        self.client_host, self.manual_host = client_host, list(self.agents)[-1]
        self.processes, self.record, self.approval_times = {}, [], {}
        self._disk_numbers = itertools.count()
        servers = load_consortium(self.deployment / "consortium.toml").servers
        self._agent_ports = [server.agent.port for server in servers]
        policy_path = self.deployment / f"{self.agents[self.manual_host]['party']}.toml"
        policy = policy_path.read_text().replace('"automatic"', '"manual"')
        policy_path.write_text(f"max_concurrent_runs = {max_concurrent_runs}\n{policy}")

    def add_record(self, **fields):
        self.record.append({"time": time.time(), **fields})
        with (self.directory / "record.jsonl").open("a") as file:
            print(json.dumps(self.record[-1]), file=file)

    def get_state_directory(self, host):
        return self.directory / "disks" / host

    def list_runs(self, host):
        with contextlib.suppress(DuotrainError):
            return {run.id: run for run in api.list_runs(self.get_state_directory(host))}
        return {}

    def start_agent(self, host):
        arguments = self.deployment, self.agents[host], self.get_state_directory(host)
        command = *get_command_prefix(host), *agent_sweep.create_agent_command(*arguments)
        with (self.directory / f"{host}.log").open("ab") as log:
            self.processes[host] = subprocess.Popen(command, stderr=log)

    def submit_sweep(self, rates, is_withheld=False):
        identity = self.deployment / "identities" / self.agents[self.manual_host]["party"]
        command = *DUOTRAIN_COMMAND, "submit", "job.toml", f"--identity={identity}"
        command += f"--dataset={DATASET_NAME}", f"--set={SWEEP_KEY}={','.join(rates)}"
        started_at = time.time()
        result = subprocess.run(
            [*get_command_prefix(self.client_host), *command],
            cwd=self.deployment,
            capture_output=True,
            text=True,
        )
        ids, error = result.stdout.split(), result.stderr if result.returncode else ""
        self.add_record(submitted_at=started_at, ids=ids, error=error, is_withheld=is_withheld)
        return ids

    def list_confirmed_ids(self, is_withheld):
        entries = (entry for entry in self.record if entry.get("is_withheld") == is_withheld)
        return [run_id for entry in entries for run_id in entry["ids"]]

    def approve_runs(self):
        """Approve again if the bank's disk has lost an approval that no other agent has."""
        runs, name = self.list_runs(self.manual_host), self.agents[self.manual_host]["party"]
        for run in filter(None, map(runs.get, self.list_confirmed_ids(is_withheld=False))):
            if run.state == "pending" and name in run.waiting_for:
                self.approval_times.setdefault(run.id, time.time())
                with contextlib.suppress(DuotrainError):
                    api.approve_runs(run.id, self.get_state_directory(self.manual_host))

    def list_unfinished_ids(self, host):
        finished_ids = {run.id for run in self.list_runs(host).values() if run.state == "finished"}
        return set(self.list_confirmed_ids(is_withheld=False)) - finished_ids

    @contextlib.contextmanager
    def end_agent(self, host, signal_number=signal.SIGKILL):
        self.processes[host].send_signal(signal_number)
        self.processes[host].wait()
        yield
        self.start_agent(host)

    def stop_agent(self, host):
        return self.end_agent(host, signal.SIGTERM)

    @contextlib.contextmanager
    def pause_agent(self, host):
        self.processes[host].send_signal(signal.SIGSTOP)
        yield
        self.processes[host].send_signal(signal.SIGCONT)

    def partition_machine(self, host, directions=("from", "to")):
        return drop_packets([f"{direction} {host}" for direction in directions])

    def partition_agent(self, host, directions=("from", "to")):
        """The nodes' connections stay."""
        return drop_packets(
            [
                f"{direction} {host} ipproto tcp {key} {port}"
                for direction in directions
                for key, port in itertools.product(("sport", "dport"), self._agent_ports)
            ]
        )

    @contextlib.contextmanager
    def crash_machine(self, host):
        """No peer gets a reset before the machine is back."""
        with self.partition_machine(host):
            signal_host(host, signal.SIGKILL)
            self.processes[host].wait()
            yield
        self.start_agent(host)

    def back_up_disk(self, host):
        shutil.rmtree(path := self.directory / "backups" / host, ignore_errors=True)
        signal_host(host, signal.SIGSTOP)
        ignore_sockets = shutil.ignore_patterns("*.socket")
        shutil.copytree(self.get_state_directory(host), path, symlinks=True, ignore=ignore_sockets)
        signal_host(host, signal.SIGCONT)

    @contextlib.contextmanager
    def empty_disk(self, host):
        with self.crash_machine(host):
            directory = self.get_state_directory(host)
            directory.rename(f"{directory}-{next(self._disk_numbers)}")
            yield

    @contextlib.contextmanager
    def restore_disk(self, host):
        with self.empty_disk(host):
            backup = self.directory / "backups" / host
            shutil.copytree(backup, self.get_state_directory(host), symlinks=True)
            yield


def wait_until(cluster, condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: no {description} within {TIMEOUT_SECONDS} s")
        cluster.approve_runs()
        time.sleep(0.1)


def check_running_jobs(cluster):
    """Each phase must commit steps of one run, and the standbys must finish it."""
    hosts = list(cluster.agents)
    (run_id,) = cluster.submit_sweep(list(cluster.digests)[:1])

    def wait_for_steps(description):
        def get_step():
            run = cluster.list_runs(hosts[-1]).get(run_id)
            return run.committed_step if run else 0

        step, started_at = get_step(), time.monotonic()
        wait_until(cluster, lambda: get_step() > step + 20, f"commit {description}")
        print(f"steps {step} to {get_step()} {description}: {time.monotonic() - started_at:.1f} s")

    wait_for_steps("after the submission")
    for host in hosts:
        cluster.back_up_disk(host)
    for fault in cluster.partition_agent, cluster.pause_agent, cluster.end_agent:
        with contextlib.ExitStack() as faults:
            for host in hosts:
                faults.enter_context(fault(host))
            wait_for_steps(f"with {fault.__name__} on every machine")
    with cluster.crash_machine(hosts[0]), cluster.crash_machine(hosts[2]):
        wait_for_steps("without both servers' first machines")
        result_path = Path(cluster.list_runs(hosts[-1])[run_id].state_dir, "result.json")
        wait_until(cluster, result_path.exists, "release by the standbys")


def inject_faults(cluster, faults, generator, host_locks, is_stopping):
    """A host has one fault at a time."""
    while not is_stopping.wait(generator.uniform(1, 4)):
        fault, host = generator.choice(faults), generator.choice(list(cluster.agents))
        seconds, arguments = generator.choices(FAULT_SECONDS, (4, 4, 3, 1))[0], []
        if fault in (cluster.partition_agent, cluster.partition_machine):
            arguments.append(generator.choice((["from"], ["to"], ["from", "to"])))
        if host_locks[host].acquire(blocking=False):
            if cluster.processes[host].poll() is not None:
                sys.exit(f"FAILED: the agent of {host} has exited; see {host}.log")
            if generator.random() < 0.2 and fault != cluster.restore_disk:
                cluster.back_up_disk(host)
            cluster.add_record(fault=fault.__name__, host=host, seconds=seconds, only=arguments)
            with fault(host, *arguments):
                is_stopping.wait(seconds)
            time.sleep(2)  # The agent creates its state directory.
            host_locks[host].release()


def submit_sweeps(cluster, generator, is_stopping):
    for index in itertools.count(1):
        if is_stopping.wait(generator.uniform(1, 4)):
            return
        is_busy = len(cluster.list_unfinished_ids(cluster.manual_host)) >= MAX_BACKLOG_RUNS
        rates = generator.sample(list(cluster.digests), generator.randint(1, 2))
        cluster.submit_sweep(rates, is_withheld=is_busy or index % 3 == 0)


def run_random_faults(cluster, seconds, seed):
    """One thread replaces disks, so that no step is lost at both servers at once."""
    is_stopping, host_locks = threading.Event(), {host: threading.Lock() for host in cluster.agents}
    agent_faults = [cluster.end_agent, cluster.pause_agent, cluster.partition_agent]
    machine_faults = [cluster.stop_agent, cluster.partition_machine, cluster.crash_machine]
    fault_lists = agent_faults, agent_faults + machine_faults
    fault_lists += ([cluster.empty_disk, cluster.restore_disk],)
    with ThreadPoolExecutor(len(fault_lists) + 1) as threads:
        futures = [threads.submit(submit_sweeps, cluster, random.Random(seed), is_stopping)]
        for index, faults in enumerate(fault_lists):
            arguments = faults, random.Random(f"{seed}-{index}"), host_locks, is_stopping
            futures.append(threads.submit(inject_faults, cluster, *arguments))
        deadline = time.monotonic() + seconds
        try:
            while time.monotonic() < deadline and not any(future.done() for future in futures):
                cluster.approve_runs()
                time.sleep(0.2)
        finally:
            is_stopping.set()
        for future in futures:
            future.result()


def find_violations(cluster, counts):
    """Yield what contradicts the record on any current or replaced disk, and add to `counts`."""
    approved_ids, withheld_ids = map(cluster.list_confirmed_ids, (False, True))
    errors = " ".join(entry.get("error", "") for entry in cluster.record)
    for host in cluster.agents:
        runs = cluster.list_runs(host)
        for run_id in {*approved_ids, *withheld_ids, *runs}:
            state = runs[run_id].state if run_id in runs else "lost"
            if state != ("finished" if run_id in approved_ids else "pending"):
                yield f"{run_id} is {state} at {host}"
            if run_id not in approved_ids + withheld_ids and run_id[:12] not in errors:
                yield f"{host} has {run_id}, which no answer of `submit` names"
    parties = {agent["party"] for agent in cluster.agents.values()}
    record_hashes, released_ids = defaultdict(set), set()
    for directory in cluster.directory.glob("disks/*/runs/*"):
        run_id, approvers = directory.name, set()
        for line in (directory.parents[1] / AUDIT_LOG_FILE_NAME).read_text().splitlines():
            if '"type":"approval"' in line and run_id in line:
                approvers.update(re.findall('"party":"(.*?)"', line))
        if approvers != parties:
            yield f"{directory} exists without the approvals of {parties - approvers}"
        for path in directory.glob("*/events.jsonl"):
            counts["node directories"] += 1
            line, approved_at = (
                path.read_text().partition("\n")[0],
                cluster.approval_times.get(run_id),
            )
            if line and (approved_at is None or json.loads(line)["time"] < approved_at):
                yield f"{path.parent} started before the last approval"
        for path in directory / "coordinator", directory / "standby":
            with contextlib.suppress(DuotrainError):  # A replaced disk may have a partial chain.
                for entry in read_history(path).get_steps() if path.exists() else ():
                    record_hashes[run_id, entry.record.step].add(entry.record_hash)
                    counts["step records"] += 1
        if (path := directory / "silo/result.json").exists():
            counts["digests"] += 1
            released_ids.add(run_id)
            rate = runs[run_id].parameters[SWEEP_KEY]
            if json.loads(path.read_text())["model_digest"] != cluster.digests[rate]:
                yield f"{path} has a wrong digest"
    for run_id in {run_id for (run_id, _), hashes in record_hashes.items() if len(hashes) > 1}:
        yield f"{run_id} has two records of one step, so it was trained twice"
    for run_id in set(approved_ids) - released_ids:
        yield f"no bank has had the model of {run_id}"
    counts.update({"approved runs": len(approved_ids), "withheld runs": len(withheld_ids)})


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--seconds", type=float, default=180, help="of random faults")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--max-concurrent-runs", type=int, default=4)
    agent_sweep.add_job_options(parser)
    parser.set_defaults(silos=3, rows=5000, steps=400, workers=2, standbys=True, port=7000)
    arguments = parser.parse_args()
    directory, hosts = arguments.work_directory.absolute(), list_hosts(arguments.silos + 5)
    arguments.deployment, arguments.silo_hosts = directory / "deployment", hosts[4:-1]
    arguments.orchestrator_hosts, arguments.helper_hosts = hosts[:2], hosts[2:4]
    agent_sweep.prepare_deployment(arguments)
    cluster = Cluster(directory, hosts[-1], arguments.max_concurrent_runs)
    with connect_hosts(hosts):
        for host in cluster.agents:
            cluster.start_agent(host)
        check_running_jobs(cluster)
        run_random_faults(cluster, arguments.seconds, arguments.seed)
        healed_at = time.monotonic()
        cluster.submit_sweep(list(cluster.digests)[:1])
        wait_until(
            cluster,
            lambda: not any(map(cluster.list_unfinished_ids, cluster.agents)),
            "end of runs",
        )
        print(f"every approved run finished {time.monotonic() - healed_at:.0f} s after the faults")
    counts = Counter(entry["fault"] for entry in cluster.record if "fault" in entry)
    answers = (entry["error"] for entry in cluster.record if "error" in entry)
    counts.update("failed submits" if error else "confirmed submits" for error in answers)
    violations = list(find_violations(cluster, counts))
    print(json.dumps(counts), *violations, f"{len(violations)} violations", sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
