"""Trains sweeps with every party's agent as a process, and fails unless each digest is right.

On one machine:

    python benchmarks/agent_sweep.py local WORK --runs 8 1

On several machines, prepare a deployment once, copy that directory to every host, and leave `run`
running on all of them. Then call `submit` on any silo host, as often as needed.

    python benchmarks/agent_sweep.py prepare DEPLOYMENT --profile benchmark --rows 2000000 \
        --workers 8 --orchestrator-hosts a1 a2 --helper-hosts b1 b2 --silo-hosts c1 c2 c3
    python benchmarks/agent_sweep.py run WORK DEPLOYMENT --host a1 &
    python benchmarks/agent_sweep.py submit WORK DEPLOYMENT --host c1 --runs 1 4 1 4

Each value of --runs is one sweep, which is submitted when the previous one has finished. The first
fills the row caches. All times are by one bank's clock.

A deployment holds the data files and every party's private key, so it is for measurements only.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import numpy as np
import psutil
import tomli_w

from duotrain import api
from duotrain.agent.run_files import acquire_lock
from duotrain.agent.run_list import is_agent_running
from duotrain.agent.sweep import expand_sweep
from duotrain.data.sources.files import find_silo_files
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.launcher.supervisor import Node, Supervisor

DUOTRAIN_COMMAND = sys.executable, "-m", "duotrain"
DATASET_NAME = "local"
SWEEP_KEY = "training.optimizer.lr"
START_TIMEOUT_SECONDS = 60


def create_data(directory, arguments):
    """Write the job and the data, and return the reference's digest by learning rate."""
    write_synthetic(
        directory, arguments.silos, arguments.rows, profile=arguments.profile, steps=arguments.steps
    )
    output_directory, digests = directory / "reference", {}
    rates = [(index + 1) / 100 for index in range(arguments.learning_rates)]
    for text, values in expand_sweep(directory / "job.toml", {SWEEP_KEY: rates}, is_trial=False):
        output_directory.mkdir()
        (job_path := output_directory / "job.toml").write_text(text)
        result = api.train_reference(job_path, directory / "data", output_directory)
        digests[values[SWEEP_KEY]] = result["model_digest"]
        shutil.rmtree(output_directory)
    return digests


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def print_sweep(runs, state_directory, digests):
    """Print each run's figures, and the rate of all runs while the most trained at once."""
    arrival_times = {
        (line["statement"].get("run_id"), line["statement"]["type"]): line["received_at"]
        for line in read_json_lines(state_directory / "audit.jsonl")
    }
    curves = []
    for run in runs:
        if run.model_digest != digests[run.parameters[SWEEP_KEY]]:
            sys.exit(f"WRONG DIGEST: {run}")
        samples = read_json_lines(Path(run.state_dir) / "progress.jsonl")
        times, steps = np.array(
            [(each["time"], each["step"]) for each in samples if each["step"]]
        ).T
        curves.append((times, steps))
        approval_delay, assignment_delay = (
            times[0] - datetime.fromisoformat(arrival_times[run.id, name]).timestamp()
            for name in ("approval", "assignment")
        )
        print(
            f"{run.id[:12]}: {60 * (steps[-1] - steps[0]) / (times[-1] - times[0]):.0f} steps per "
            f"minute; first commit {approval_delay:.1f} s after the last approval, "
            f"{assignment_delay:.1f} s after the assignment; digest correct"
        )
    bounds = np.unique([times[index] for times, _ in curves for index in (0, -1)])
    run_counts = sum((times[0] <= bounds[:-1]) & (bounds[:-1] < times[-1]) for times, _ in curves)
    step_counts = sum(np.diff(np.interp(bounds, *curve)) for curve in curves)
    is_peak = run_counts == run_counts.max()
    peak_seconds = np.diff(bounds)[is_peak].sum()
    print(
        f"sweep of {len(runs)}: {60 * step_counts[is_peak].sum() / peak_seconds:.0f} steps per "
        f"minute in total, in the {peak_seconds:.0f} s with {run_counts.max()} at once",
        flush=True,
    )


def measure_sweeps(job_path, consortium_directory, state_directory, digests, run_counts):
    """Submit as the bank of `state_directory`. A long sweep repeats the rates of `digests`."""
    for run_count in run_counts:
        ids = api.submit_job(
            job_path,
            consortium_directory / "identities" / state_directory.name,
            DATASET_NAME,
            sweep={SWEEP_KEY: np.resize(list(map(float, digests)), run_count)},
            consortium_path=consortium_directory / "consortium.toml",
        )
        print_sweep(api.wait_for_runs(ids, state_directory), state_directory, digests)


def print_agent_memory(processes_path):
    process_ids = json.loads(processes_path.read_text()).values()
    sizes = [psutil.Process(ids[0]).memory_info().rss / 1e6 for ids in process_ids]
    print(f"idle agents of this host: {min(sizes):.0f} to {max(sizes):.0f} MB resident")


def run_locally(arguments):
    directory = arguments.work_directory
    digests, run_directory = create_data(directory, arguments), directory / "consortium"
    state_directory = run_directory / "agents" / min(find_silo_files(directory / "data"))
    command = *DUOTRAIN_COMMAND, "local-agents", "--data-dir=data", "--run-dir=consortium"
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as agents:
        try:
            agents.stdout.readline()
            job_path = directory / "job.toml"
            measure_sweeps(job_path, run_directory, state_directory, digests, arguments.runs)
            print_agent_memory(run_directory / "processes.json")
        finally:
            agents.terminate()


def prepare_deployment(arguments):
    """Follow docs/deployment.md. A server's workers and the banks take their hosts in turn."""
    directory = arguments.deployment
    directory.mkdir(parents=True)
    digests, silo_files = create_data(directory, arguments), find_silo_files(directory / "data")
    agents, command = [], ["consortium"]
    for name, port in ("orchestrator", 0), ("helper", arguments.workers + 2):
        hosts, port = getattr(arguments, f"{name}_hosts"), arguments.port + port
        node_hosts = {"coordinator": hosts[0]}
        node_hosts |= {f"worker-{i}": hosts[i % len(hosts)] for i in range(arguments.workers)}
        addresses = (f"{host}:{port + 1 + i}" for i, host in enumerate(node_hosts.values()))
        command += [f"--{name}={name}={','.join(addresses)}", f"--{name}-agent={hosts[0]}:{port}"]
        if arguments.standbys:
            node_hosts["standby"] = hosts[1]
            command.append(f"--{name}-standby={hosts[1]}:{port + 1}")
        for host in dict.fromkeys(node_hosts.values()):
            options = [f"--node={node}" for node, each in node_hosts.items() if each == host]
            agents.append({"host": host, "party": name, "options": options})
    for index, name in enumerate(silo_files):
        host = arguments.silo_hosts[index % len(arguments.silo_hosts)]
        agents.append({"host": host, "party": name, "options": []})
    for name in dict.fromkeys(agent["party"] for agent in agents):
        policy = {"approval": "automatic", "submitters": list(silo_files)}
        if name in silo_files:
            dataset = {"data": str(silo_files[name].relative_to(directory))}
            policy |= {"allow_gradient_sharing": True, "datasets": {DATASET_NAME: dataset}}
        (directory / f"{name}.toml").write_text(tomli_w.dumps(policy))
        (identities := directory / "identities").mkdir(exist_ok=True)
        subprocess.run([*DUOTRAIN_COMMAND, "keygen", name], cwd=identities, check=True)
        command.append(f"identities/{name}/certificate.pem")
    subprocess.run([*DUOTRAIN_COMMAND, *command], cwd=directory, check=True)
    (directory / "plan.json").write_text(json.dumps({"digests": digests, "agents": agents}))


def create_agent_command(deployment, agent, state_directory):
    """`agent` is an element of "agents" in the deployment's plan.json."""
    paths = {
        "identity": deployment / "identities" / agent["party"],
        "policy": deployment / f"{agent['party']}.toml",
        "consortium": deployment / "consortium.toml",
        "state-dir": state_directory,
    }
    options = (f"--{key}={path}" for key, path in paths.items())
    return [*DUOTRAIN_COMMAND, "agent", *options, *agent["options"]]


def load_host_plan(arguments):
    """Return the digests, and the agents of --host by their state directories."""
    plan = json.loads((arguments.deployment / "plan.json").read_text())
    agents = {
        arguments.work_directory / agent["party"]: agent
        for agent in plan["agents"]
        if agent["host"] == arguments.host
    }
    if not agents:
        sys.exit(f"--host is {arguments.host!r}, and the deployment has no agent there")
    return plan["digests"], agents


def run_host(arguments):
    """Run until SIGTERM or Ctrl-C. Each agent logs to node.log in its state directory."""
    directory = arguments.work_directory
    nodes = [
        Node(agent["party"], path, create_agent_command(arguments.deployment, agent, path))
        for path, agent in load_host_plan(arguments)[1].items()
    ]
    directory.mkdir(parents=True, exist_ok=True)
    if (lock_descriptor := acquire_lock(directory / "lock")) is None:
        sys.exit(f"`run` is already running in {directory}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    supervisor = Supervisor(nodes, directory / "processes.json")
    with supervisor.manage_processes(lock_descriptor):
        while True:
            supervisor.poll_nodes()
            time.sleep(1)


def submit_sweeps(arguments):
    deployment, (digests, agents) = arguments.deployment, load_host_plan(arguments)
    silo_names = find_silo_files(deployment / "data")
    if not (paths := [path for path in agents if path.name in silo_names]):
        sys.exit(f"--host is {arguments.host!r}, which has no bank; submit on a silo host")
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not is_agent_running(paths[0]):
        if time.monotonic() > deadline:
            sys.exit(f"no agent runs in {paths[0]}; start `run` on this host")
        time.sleep(1)
    measure_sweeps(deployment / "job.toml", deployment, paths[0], digests, arguments.runs)
    print_agent_memory(arguments.work_directory / "processes.json")


def add_job_options(parser):
    parser.add_argument("--profile", default="demo")
    for name, default in ("silos", 14), ("rows", 200_000), ("steps", 100):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--learning-rates", type=int, default=4, help="each needs a reference run")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    local, prepare, run, submit = map(commands.add_parser, ("local", "prepare", "run", "submit"))
    local.set_defaults(function=run_locally)
    prepare.set_defaults(function=prepare_deployment)
    run.set_defaults(function=run_host)
    submit.set_defaults(function=submit_sweeps)
    for command in local, run, submit:
        command.add_argument("work_directory", type=Path, help="holds the agents' state")
    for command in prepare, run, submit:
        command.add_argument("deployment", type=Path)
    for command in local, prepare:
        add_job_options(command)
    for command in local, submit:
        command.add_argument("--runs", type=int, nargs="+", default=[8, 1], help="sweep sizes")
    for command in run, submit:
        command.add_argument("--host", required=True)
    for role in "orchestrator", "helper", "silo":
        prepare.add_argument(f"--{role}-hosts", nargs="+", required=True)
    prepare.add_argument("--workers", type=int, required=True)
    prepare.add_argument("--standbys", action="store_true", help="on each server's second host")
    prepare.add_argument(
        "--port", type=int, default=7000, help="the lowest; the highest is 3003 + 2 * workers more"
    )
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
