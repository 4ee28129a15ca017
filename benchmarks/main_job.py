"""Measures committed steps per minute, and fails unless the model digest is the reference's.

On one machine:

    python benchmarks/main_job.py local WORK --rows 2000000 --steps 300 --runs 3

On several machines, prepare a deployment once, copy that directory to every host, and start `run`
on all of them. The orchestrator's first host prints the figures, and each silo checks its digest.

    python benchmarks/main_job.py prepare WORK DEPLOYMENT --workers 8 \
        --orchestrator-hosts a1 a2 --helper-hosts b1 b2 --silo-hosts c1 c2 c3
    python benchmarks/main_job.py run WORK DEPLOYMENT --host a1

Each host generates the data again.

A deployment holds every party's private key, so it is for measurements only.
"""

import argparse
import contextlib
import hashlib
import json
import os
import re
import shutil
import signal
import statistics
import sys
import time
from collections import Counter
from pathlib import Path

from pyarrow import parquet

from duotrain.commit.history import read_history
from duotrain.config.consortium import Address, Consortium, Server, Silo, write_consortium
from duotrain.config.job_file import load_job
from duotrain.data.sources.files import find_silo_files
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.launcher.local import Launcher, LocalOptions
from duotrain.launcher.results import summarize_commit_times
from duotrain.launcher.run_directory import get_replica_name
from duotrain.launcher.supervisor import Node, Supervisor
from duotrain.net.identities.identity import generate_identity
from duotrain.reference.fixed_point import run_reference

SAMPLE_INTERVAL_SECONDS = 20


def enlarge_first_silo(data_directory, share):
    """Shorten the other silos' files until the first holds this share of the rows."""
    first, *others = find_silo_files(data_directory).values()
    first_count, *counts = (parquet.read_metadata(path).num_rows for path in (first, *others))
    fraction = first_count * (1 / share - 1) / sum(counts)
    for path, count in zip(others, counts, strict=True):
        parquet.write_table(parquet.read_table(path).slice(0, round(count * fraction)), path)


def create_data(work_directory, settings):
    """Return the directory of the synthetic job and data, and reuse it if it exists."""
    directory = work_directory / "{profile}-{silos}-{rows}-{seed}-{largest_share}".format(
        **settings
    )
    if not (directory / "complete").exists():
        silo_count, row_count = settings["silos"], settings["rows"]
        write_synthetic(
            directory, silo_count, row_count, profile=settings["profile"], seed=settings["seed"]
        )
        if settings["largest_share"]:
            enlarge_first_silo(directory / "data", settings["largest_share"])
        (directory / "complete").touch()
    return directory


def create_job(arguments):
    """Return the job's text with the --replace pairs applied, and the data directory."""
    directory = create_data(arguments.work_directory, vars(arguments))
    text = (directory / "job.toml").read_text()
    for old, new in arguments.replace:
        if old not in text:
            sys.exit(f"the job file has no {old!r}")
        text = text.replace(old, new)
    name = hashlib.sha256(f"{text}{arguments.steps}".encode()).hexdigest()[:12]
    job_path = directory / f"job-{name}.toml"
    job_path.write_text(text)
    return job_path, directory / "data"


def compute_expected_digest(job_path, data_directory, step_count):
    output_directory = job_path.with_suffix(".reference")
    if not (output_directory / "result.json").exists():
        run_reference(load_job(job_path), data_directory, output_directory, step_count)
    return json.loads((output_directory / "result.json").read_text())["model_digest"]


def summarize_run(orchestrator_directory):
    """Return the rate over all steps, and the median end time of each phase."""
    times = [entry.committed_at for entry in read_history(orchestrator_directory).get_steps()]
    timing_path = orchestrator_directory / "timing.jsonl"  # A standby has none.
    lines = timing_path.read_text().splitlines() if timing_path.exists() else []
    timings = [json.loads(line) for line in lines]

    def get_medians(key, scale):
        names = dict.fromkeys(name for timing in timings for name in timing[key])
        return {
            name: round(scale * statistics.median(t[key].get(name, 0) for t in timings), 1)
            for name in names
        }

    return summarize_commit_times(times) | {
        "last_third_steps_per_minute": summarize_commit_times(times[2 * len(times) // 3 :])[
            "steps_per_minute"
        ],
        "phase_end_ms": get_medians("seconds_by_phase", 1e3),
        "megabytes": get_medians("bytes_by_link", 1e-6),
        "first_commit_at": times[0],
    }


class UsageSampler:
    """Samples the largest process of each role, and the orchestrator's disk use, in megabytes."""

    def __init__(self, run_directory):
        self.samples = []
        self._run_directory = run_directory
        self._next_time = 0

    def take_sample(self, status):
        if time.monotonic() < self._next_time or not status.committed_step:
            return
        sample = Counter(step=status.committed_step)
        process_ids = json.loads((self._run_directory / "processes.json").read_text())
        with contextlib.suppress(OSError):
            for name, ids in process_ids.items():
                role = "server" if name in ("orchestrator", "helper") else "silo"
                totals = Counter()
                for process_id in ids:
                    text = Path(f"/proc/{process_id}/smaps_rollup").read_text()
                    sizes = re.findall(r"^(Pss|Anonymous): +(\d+)", text, re.MULTILINE)
                    usage = Counter({f"{role}_{key}".lower(): int(kb) // 1000 for key, kb in sizes})
                    # A silo's limit covers all of its processes, and a server's each one.
                    totals = totals + usage if role == "silo" else totals | usage
                sample |= totals
            files = (self._run_directory / "orchestrator").rglob("*")
            sample["server_disk"] = sum(path.stat().st_size for path in files) // 10**6
            self.samples.append(sample)
        self._next_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS


def check_digest(actual, expected):
    if actual != expected:
        sys.exit(f"WRONG DIGEST: {actual}, expected {expected}")


def create_observer(arguments, launcher, sampler):
    restart_steps = [arguments.restart_step] if arguments.restart_step else []

    def observe_status(status):
        if arguments.sample_usage:
            sampler.take_sample(status)
        if restart_steps and status.committed_step >= restart_steps[0]:
            restart_steps.clear()
            os.kill(launcher.get_process_ids()["orchestrator"][0], signal.SIGKILL)

    return observe_status


def run_locally(arguments):
    job_path, data_directory = create_job(arguments)
    rates, run_directory = [], arguments.work_directory / "run"
    for _ in range(arguments.runs):
        shutil.rmtree(run_directory, ignore_errors=True)
        options = LocalOptions(
            job_path,
            data_directory,
            run_directory,
            arguments.steps,
            arguments.workers,
            arguments.replicas,
        )
        start_time = time.time()
        sampler = UsageSampler(run_directory)
        launcher = Launcher(options)
        result = launcher.run(create_observer(arguments, launcher, sampler))
        summary = summarize_run(run_directory / "orchestrator")
        summary["startup_seconds"] = round(summary.pop("first_commit_at") - start_time, 1)
        print(json.dumps(summary | {"total_seconds": round(time.time() - start_time, 1)}))
        for sample in sampler.samples:
            print(json.dumps(sample))
        check_digest(
            result["model_digest"],
            compute_expected_digest(job_path, data_directory, arguments.steps),
        )
        rates.append(summary["steps_per_minute"])
    print(f"digest correct; worst of {len(rates)}: {min(rates)} steps per minute")


def prepare_deployment(arguments):
    job_path, data_directory = create_job(arguments)
    directory, silo_names = arguments.deployment, list(find_silo_files(data_directory))
    directory.mkdir(parents=True)
    shutil.copy(job_path, directory / "job.toml")
    nodes = []

    def create_certificates(name):
        return (generate_identity(name, directory / "identities" / name).certificate,)

    def create_server(name, hosts, port, proxy_host):
        nodes.append((hosts[0], name, name, name, []))
        workers = []
        for index in range(arguments.workers):
            workers.append(Address(hosts[index % len(hosts)], port + 1 + index))
            flags = ["--index", str(index)]
            nodes.append((workers[-1].host, "worker", name, f"{name}/worker-{index}", flags))
        if arguments.standbys:
            nodes.append((hosts[1], name, name, get_replica_name(name, 1), ["--replica", "1"]))
        return Server(
            name,
            Address(hosts[0], port),
            tuple(workers),
            create_certificates(name),
            public_address=Address(proxy_host, port) if proxy_host else None,
            standby=Address(hosts[1], port) if arguments.standbys else None,
        )

    ports, proxy_hosts = (
        (arguments.port, arguments.port + 1 + arguments.workers),
        arguments.proxy_hosts,
    )
    consortium = Consortium(
        create_server("orchestrator", arguments.orchestrator_hosts, ports[0], proxy_hosts[0]),
        create_server("helper", arguments.helper_hosts, ports[1], proxy_hosts[1]),
        tuple(Silo(name, create_certificates(name)) for name in silo_names),
    )
    write_consortium(directory / "consortium.toml", consortium)
    for replica in range(arguments.replicas):
        for index, name in enumerate(silo_names, replica * len(silo_names)):
            host = arguments.silo_hosts[index % len(arguments.silo_hosts)]
            flags = ["--replica", str(replica)]
            nodes.append((host, "silo", name, get_replica_name(name, replica), flags))
    keys = "profile", "silos", "rows", "seed", "largest_share", "steps"
    plan = {key: getattr(arguments, key) for key in keys}
    plan["digest"] = compute_expected_digest(job_path, data_directory, arguments.steps)
    (directory / "plan.json").write_text(json.dumps(plan | {"nodes": nodes}))


def run_host(arguments):
    deployment, run_directory = arguments.deployment, arguments.work_directory / "run"
    plan = json.loads((deployment / "plan.json").read_text())
    if not arguments.resume:
        shutil.rmtree(run_directory, ignore_errors=True)
    run_directory.mkdir(parents=True, exist_ok=True)
    nodes = []
    for host, role, identity, state_name, flags in plan["nodes"]:
        if host != arguments.host:
            continue
        command = [sys.executable, "-m", "duotrain", role, *flags]
        command += ["--job", deployment / "job.toml", "--state-dir", run_directory / state_name]
        command += ["--consortium", deployment / "consortium.toml"]
        command += ["--identity", deployment / "identities" / identity]
        if role == "silo":
            data_directory = create_data(arguments.work_directory, plan) / "data"
            command += ["--data", find_silo_files(data_directory)[identity]]
            command += ["--allow-gradient-sharing", "--allow-plaintext"]
        elif role in ("orchestrator", "helper"):
            command += ["--steps", plan["steps"]]
        nodes.append(Node(role, run_directory / state_name, list(map(str, command))))
    supervisor = Supervisor(nodes, run_directory / "processes.json")
    with (run_directory / "lock").open("w") as lock, supervisor.manage_processes(lock.fileno()):
        while not all(node.finished_at for node in nodes):
            supervisor.poll_nodes()
            supervisor.record_progress()
            time.sleep(0.1)
    for node in nodes:
        if node.party_name == "orchestrator":
            print(json.dumps(summarize_run(node.state_directory)))
        elif node.party_name == "silo":
            result = json.loads((node.state_directory / "result.json").read_text())
            check_digest(result["model_digest"], plan["digest"])
            print("digest correct")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    local, prepare, run = (commands.add_parser(name) for name in ("local", "prepare", "run"))
    for command, function in ((local, run_locally), (prepare, prepare_deployment), (run, run_host)):
        command.set_defaults(function=function)
        command.add_argument("work_directory", type=Path, help="holds data and node state")
    for command in (prepare, run):
        command.add_argument("deployment", type=Path)
    for command in (local, prepare):
        command.add_argument("--profile", default="benchmark")
        for name, default in (("silos", 14), ("rows", 2_000_000), ("steps", 300), ("seed", 7)):
            command.add_argument(f"--{name}", type=int, default=default)
        command.add_argument("--largest-share", type=float, default=0, help="default: 1/rank sizes")
        command.add_argument("--replicas", type=int, default=1)
        command.add_argument("--workers", type=int, required=command is prepare)
        command.add_argument(
            "--replace", nargs=2, action="append", default=[], help="edit the job file's text"
        )
    local.add_argument("--runs", type=int, default=3)
    local.add_argument("--sample-usage", action="store_true", help="print memory and disk use")
    local.add_argument("--restart-step", type=int, help="kill the orchestrator at this step")
    for role in ("orchestrator", "helper", "silo"):
        prepare.add_argument(f"--{role}-hosts", nargs="+", required=True)
    prepare.add_argument("--standbys", action="store_true", help="on each server's second host")
    prepare.add_argument(
        "--proxy-hosts",
        nargs=2,
        default=(None, None),
        help="where HAProxy runs for each server, as `duotrain proxy-config` configures it",
    )
    prepare.add_argument("--port", type=int, default=7000)
    run.add_argument("--host", required=True)
    run.add_argument("--resume", action="store_true", help="keep this host's node state")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
