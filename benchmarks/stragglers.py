"""Measures commit gaps and throughput while banks pause, and fails unless the digest is correct.

On one machine, one run per remedy goes through the faults in turn, each for --periods periods:

    python benchmarks/stragglers.py local WORK --remedies wait replica defer

With the fault `every`, each bank pauses once per --interval-seconds on average, so pauses overlap.
With --whole-run, one fault lasts from step 30 until 20 steps before the end:

    python benchmarks/stragglers.py local WORK --remedies defer --faults every --whole-run \\
        --profile many-silos --silos 140 --rows 250000 --steps 500

On several machines, start this beside `main_job.py run` on every silo host. With synchronized
clocks, the hosts choose the same directory in each period, and the one that has it pauses it:

    python benchmarks/stragglers.py pause WORK/run/bank-{00..13} --seconds 300

Under `defer` the digest depends on the plans, so the check at the end of `main_job.py run` fails.
Compute the digest on the orchestrator's host, and check it on every silo host:

    python benchmarks/stragglers.py replay WORK DEPLOYMENT
    python benchmarks/stragglers.py check WORK DIGEST
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread

import numpy as np
import psutil
from main_job import check_digest, compute_expected_digest, create_data, create_job

from duotrain import api
from duotrain.commit.history import read_history
from duotrain.config.job_file import load_job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.synthetic.profiles import PROFILES
from duotrain.inspection.status import get_party_status
from duotrain.launcher.local import Launcher, LocalOptions
from duotrain.launcher.results import summarize_commit_times
from duotrain.monitoring.status_files import EVENTS_FILE, read_json_lines, read_node_status

REMEDIES = ("wait", "replica", "defer")
FAULTS = ("none", "random", "largest", "child", "slow", "every")
WARMUP_STEP_COUNT = 10
SETTLED_STEP_COUNT = 30
"""Under `defer`, the banks precompute the coming batches during the first 25 steps."""
FINAL_STEP_COUNT = 20
"""--whole-run ends this many steps early, while the nodes' CPU time can still be read."""
PAUSES_PER_WINDOW = 5
SLOW_PAUSE_SECONDS, SLOW_PERIOD_SECONDS = 0.016, 0.02


def list_process_ids(state_directory):
    """Return a training node's main process and then its children, or [] for any other node."""
    status = read_node_status(state_directory)
    if status is None or get_party_status(state_directory).state not in ("training", "waiting"):
        return []
    return [status.process_id, *status.child_process_ids]


def pause_processes(process_ids, seconds):
    def send_signal(signal_number):
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    try:
        send_signal(signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        send_signal(signal.SIGCONT)


def slow_down_processes(process_ids, seconds):
    """Let the processes run for a fifth of the time."""
    end_time = time.time() + seconds
    while time.time() < end_time:
        pause_processes(process_ids, SLOW_PAUSE_SECONDS)
        time.sleep(SLOW_PERIOD_SECONDS - SLOW_PAUSE_SECONDS)


def pause_every_bank(arguments, state_directories, is_over, generator):
    """Start pauses as a Poisson process, conditioned on the expected count of every 5 pauses."""
    seconds = PAUSES_PER_WINDOW * arguments.interval_seconds / len(state_directories)
    for window_time in itertools.count(time.time(), seconds):
        for offset in sorted(generator.uniform(0, seconds) for _ in range(PAUSES_PER_WINDOW)):
            process_ids = list_process_ids(generator.choice(state_directories))
            while not is_over() and (delay := window_time + offset - time.time()) > 0:
                time.sleep(min(delay, 0.05))
            if is_over():
                return
            Thread(target=pause_processes, args=(process_ids, arguments.pause_seconds)).start()


def run_period(fault, state_directory, end_time, pause_seconds):
    process_ids = list_process_ids(state_directory)
    if fault == "slow":
        slow_down_processes(process_ids, end_time - time.time())
    else:
        pause_processes(process_ids[-1:] if fault == "child" else process_ids, pause_seconds)
    time.sleep(max(0.0, end_time - time.time()))


def run_pauses(arguments):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # Resumes a paused node.
    period_seconds = arguments.period_seconds
    first_index = int(time.time() // period_seconds) + 1
    time.sleep(first_index * period_seconds - time.time())
    for index in range(first_index, first_index + int(arguments.seconds // period_seconds)):
        directory = random.Random(index).choice(arguments.state_directories)
        if list_process_ids(directory):
            print(f"{time.time():.3f} {arguments.fault} {directory}", flush=True)
        run_period(
            arguments.fault, directory, (index + 1) * period_seconds, arguments.pause_seconds
        )


def summarize_interval(orchestrator_directory, start_time, end_time):
    """Count the commits and the aborts in the interval, and the gaps that end in it.

    abort_gaps splits each gap with an abort into the seconds before it and those of the retry.
    """
    history = read_history(orchestrator_directory)
    times = np.array([entry.committed_at for entry in history.get_steps()])
    first, last = np.searchsorted(times, [start_time, end_time])
    events = read_json_lines(orchestrator_directory / EVENTS_FILE)
    abort_times = [e["time"] for e in events if e["event"] == "abort"]
    abort_times = [t for t in abort_times if start_time <= t < end_time]
    return {
        "steps_per_minute": round(60 * (last - first) / (end_time - start_time)),
        "seconds": round(end_time - start_time, 1),
        "longest_gap": round(float(np.diff(times[max(0, first - 1) : last]).max()), 3),
        "aborts": len(abort_times),
        "abort_gaps": [
            [round(abort_time - times[index - 1], 3), round(times[index] - abort_time, 3)]
            for abort_time, index in zip(abort_times, times.searchsorted(abort_times), strict=True)
            if 0 < index < len(times)
        ],
    }


def compute_replay_digest(job_path, data_directory, orchestrator_directory):
    with tempfile.TemporaryDirectory() as output_directory:
        result = api.train_reference(
            job_path, data_directory, output_directory, replay_directory=orchestrator_directory
        )
    return result["model_digest"]


def compute_final_debts(job_path, orchestrator_directory):
    """Return each silo's rows under `wait` minus its logged rows, after checking each batch."""
    job, history = load_job(job_path), read_history(orchestrator_directory)
    stream = BatchStream(job, history.entries[0].record.row_counts)
    plans = np.array([entry.record.row_counts for entry in history.get_steps()])
    if (plans.sum(axis=1) != job.training.batch_size).any():
        sys.exit("PARTIAL BATCH in the log")
    return sum(map(stream.get_wait_counts, range(1, len(plans) + 1))) - plans.sum(axis=0)


def read_cpu_seconds():
    """Return the processor time of the running nodes."""
    seconds = 0.0
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            seconds += sum(child.cpu_times()[:2])
    return seconds


def inject_faults(arguments, launcher, is_finished, generator):
    """Return the start time, the end time and the nodes' CPU seconds of each fault."""
    run_directory = launcher.options.run_directory
    directories = [run_directory / name for name in launcher.silo_files]  # The largest is first.

    def has_committed(step):
        status = read_node_status(run_directory / "orchestrator")
        return is_finished() or (status is not None and status.committed_step >= step)

    def is_fault_over():
        if arguments.whole_run:
            return has_committed(arguments.steps - FINAL_STEP_COUNT)
        return time.time() >= start_time + arguments.periods * arguments.period_seconds

    while not has_committed(SETTLED_STEP_COUNT):
        time.sleep(0.05)
    intervals = {}
    for fault in arguments.faults:
        start_cpu_seconds, start_time = read_cpu_seconds(), time.time()
        if fault == "every":
            pause_every_bank(arguments, directories, is_fault_over, generator)
        while not is_fault_over():
            if fault == "none":
                time.sleep(0.05)
                continue
            directory = generator.choice(directories) if fault == "random" else directories[0]
            end_time = time.time() + arguments.period_seconds
            run_period(fault, directory, end_time, arguments.pause_seconds)
        intervals[fault] = start_time, time.time(), read_cpu_seconds() - start_cpu_seconds
    return intervals


def measure_remedy(arguments, remedy, generator):
    edits = [(f"steps = {PROFILES[arguments.profile].steps}\n", f"steps = {arguments.steps}\n")]
    edits += [('"wait"', '"defer"')] if remedy == "defer" else []
    job_arguments = argparse.Namespace(**vars(arguments), replace=edits)
    job_path, data_directory = create_job(job_arguments)
    run_directory = arguments.work_directory / "run"
    shutil.rmtree(run_directory, ignore_errors=True)
    replica_count = 2 if remedy == "replica" else 1
    launcher = Launcher(
        LocalOptions(
            job_path, data_directory, run_directory, None, arguments.workers, replica_count
        )
    )
    with ThreadPoolExecutor(1) as executor:
        try:
            result = executor.submit(launcher.run)
            intervals = inject_faults(arguments, launcher, result.done, generator)
            digest = None if arguments.stop_early else result.result()["model_digest"]
        finally:
            launcher.request_stop()
    directory = run_directory / "orchestrator"
    last_commit_time = read_history(directory).get_steps()[-1].committed_at
    for fault, (start_time, end_time, cpu_seconds) in intervals.items():
        if arguments.whole_run:
            end_time = min(end_time, last_commit_time)
        if end_time > last_commit_time and not arguments.stop_early:
            print(remedy, fault, "is not measured, because the run ended; raise --steps")
            continue
        summary = summarize_interval(directory, start_time, end_time)
        step_count = summary["steps_per_minute"] * (end_time - start_time) / 60
        summary["cpu_seconds_per_step"] = round(cpu_seconds / step_count, 3)
        print(remedy, fault, json.dumps(summary), flush=True)
    if digest is None:
        compute_final_debts(job_path, directory)
        print(f"{remedy}: full batches; the run was stopped, so it has no digest", flush=True)
        return
    if remedy == "defer":
        check_digest(digest, compute_replay_digest(job_path, data_directory, directory))
    else:
        check_digest(digest, compute_expected_digest(job_path, data_directory, arguments.steps))
    if compute_final_debts(job_path, directory).any():
        sys.exit("UNPAID DEBT after the last step")
    print(f"{remedy}: digest correct, full batches, no debt", flush=True)


def run_locally(arguments):
    generator = random.Random(arguments.seed)
    for _ in range(arguments.runs):
        for remedy in arguments.remedies:
            measure_remedy(arguments, remedy, generator)


def replay_run(arguments):
    job_path = arguments.deployment / "job.toml"
    plan = json.loads((arguments.deployment / "plan.json").read_text())
    data_directory = create_data(arguments.work_directory, plan) / "data"
    directory = arguments.work_directory / "run" / "orchestrator"
    times = [entry.committed_at for entry in read_history(directory).get_steps()]
    summary = summarize_commit_times(times[WARMUP_STEP_COUNT:])
    interval = summarize_interval(directory, times[0], times[-1])
    summary |= {key: interval[key] for key in ("aborts", "abort_gaps")}
    summary["final_debts"] = compute_final_debts(job_path, directory).tolist()
    summary["expected_digest"] = compute_replay_digest(job_path, data_directory, directory)
    print(json.dumps(summary))


def check_results(arguments):
    paths = sorted((arguments.work_directory / "run").glob("*/result.json"))
    if not paths:
        sys.exit(f"no silo has a result.json in {arguments.work_directory / 'run'}")
    for path in paths:
        check_digest(json.loads(path.read_text())["model_digest"], arguments.digest)
    print(f"digest correct at {len(paths)} silos")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    local, pause, replay, check = map(commands.add_parser, ("local", "pause", "replay", "check"))
    functions = {local: run_locally, pause: run_pauses, replay: replay_run, check: check_results}
    for command, function in functions.items():
        command.set_defaults(function=function)
    for command in (local, replay, check):
        command.add_argument("work_directory", type=Path, help="holds data and node state")
    for command in (local, pause):
        command.add_argument("--pause-seconds", type=float, default=2.0)
        command.add_argument("--period-seconds", type=float, default=10.0)
    local.add_argument("--remedies", nargs="+", choices=REMEDIES, default=REMEDIES)
    local.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    local.add_argument("--profile", default="benchmark")
    local.add_argument("--workers", type=int)
    local.add_argument("--interval-seconds", type=float, default=600.0, help="of the fault `every`")
    local.add_argument("--stop-early", action="store_true", help="stop after the last fault")
    local.add_argument("--whole-run", action="store_true", help="ignore --periods; for one fault")
    local.add_argument("--largest-share", type=float, default=0, help="default: 1/rank sizes")
    defaults = {"silos": 14, "rows": 2_000_000, "steps": 2000, "seed": 7, "periods": 2, "runs": 1}
    for name, default in defaults.items():
        local.add_argument(f"--{name}", type=int, default=default)
    pause.add_argument("state_directories", type=Path, nargs="+", help="one is drawn per period")
    pause.add_argument("--seconds", type=float, required=True)
    pause.add_argument(
        "--fault",
        choices=("all", "child", "slow"),
        default="all",
        help="pause all of the node's processes, pause its last child, or run it 5 times slower",
    )
    replay.add_argument("deployment", type=Path)
    check.add_argument("digest", help="the expected_digest that `replay` prints")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
