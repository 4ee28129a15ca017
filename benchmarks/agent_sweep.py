"""Trains a sweep with every party's agent as a process, and checks each run's digest.

    python benchmarks/agent_sweep.py WORK [--silos 14] [--runs 8]

Prints each run's time from the slot's assignment and from its last approval to its first commit,
the most runs that trained at once, and the agents' memory when idle. The last run is submitted
alone, so its caches are warm and it waits for no slot.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import psutil

from duotrain import api
from duotrain.commit.history import read_commit_times


def measure_sweep(directory, run_count):
    run = directory / "consortium"
    bank = min(path.stem for path in (directory / "data").iterdir())
    state_directory, runs = run / "agents" / bank, []
    for rates in [0.01 * (index + 1) for index in range(run_count)], [0.005]:
        ids = api.submit_job(
            directory / "job.toml",
            run / "identities" / bank,
            "local",
            sweep={"training.optimizer.lr": rates},
            consortium_path=run / "consortium.toml",
        )
        runs += api.wait_for_runs(ids, state_directory)
    lines = (state_directory / "audit.jsonl").read_text().splitlines()
    statements, spans = [json.loads(line)["statement"] for line in lines], []
    for info in runs:
        job_path = Path(info.state_dir).parent / "job.toml"
        expected = api.train_reference(job_path, directory / "data", directory / "reference")
        if info.model_digest != expected["model_digest"]:
            sys.exit(f"WRONG DIGEST: {info}")
        times = {
            s["type"]: s["time"]
            for s in sorted(statements, key=lambda s: s["time"])
            if s.get("run_id") == info.id
        }
        commit_times = read_commit_times(
            run / "agents/orchestrator/runs" / info.id / "coordinator", 1
        )
        spans.append((times["assignment"], commit_times[-1]))
        print(
            f"{info.id[:12]}: first commit {commit_times[0] - times['assignment']:.1f} s after the "
            f"assignment, {commit_times[0] - times['approval']:.1f} s after the last approval"
        )
    print("most at once:", max(sum(a <= start < b for a, b in spans) for start, _ in spans))
    process_ids = json.loads((run / "processes.json").read_text()).values()
    sizes = [psutil.Process(ids[0]).memory_info().rss / 1e6 for ids in process_ids]
    print(f"idle agents: {min(sizes):.0f} to {max(sizes):.0f} MB resident")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--silos", type=int, default=14)
    parser.add_argument("--runs", type=int, default=8)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--profile", default="demo")
    arguments = parser.parse_args()
    directory, command = arguments.work_directory, [sys.executable, "-m", "duotrain"]
    options = [
        f"--{key}={getattr(arguments, key)}" for key in ("silos", "rows", "steps", "profile")
    ]
    subprocess.run([*command, "synth", directory, *options], check=True)
    command += ["local-agents", "--data-dir=data", "--run-dir=consortium"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as agents:
        try:
            agents.stdout.readline()
            measure_sweep(directory, arguments.runs)
        finally:
            agents.terminate()


if __name__ == "__main__":
    main()
