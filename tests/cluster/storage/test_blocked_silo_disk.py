"""A silo whose fsync does not return still answers every Ping."""

import contextlib
import sys

import pytest

from duotrain.training.placement.plan_history import MIN_TOP_UP_SILO_COUNT, PlanHistory
from support.cluster_harness import create_workspace, wait_until

pytestmark = pytest.mark.cluster

NODE_SCRIPT = """
import os, sys, threading, time
from duotrain.cli.main import run_command

def fsync(descriptor, real_fsync=os.fsync):
    while os.path.exists(sys.argv[1]) and threading.current_thread().name.startswith(sys.argv[2]):
        open(sys.argv[1] + ".entered", "a").close()
        time.sleep(0.05)
    real_fsync(descriptor)

if any(argument.endswith("run/bank-000") for argument in sys.argv):
    os.fsync = os.fdatasync = fsync
sys.exit(run_command(sys.argv[3:]))
"""
SLOW_WRITE_SCRIPT = """
import os, sys, time
from duotrain.cli.main import run_command
from duotrain.silo.state_files import plan_writer
from duotrain.training.placement.plan_history import PlanHistory

def write_file(history, real_write_file=PlanHistory.write_file):
    if os.path.exists(sys.argv[1]):
        with open(sys.argv[1], "a") as log:
            print(*(f"{os.getpid()}:{entry.step}" for entry in history.get_report()), file=log)
        time.sleep(2.4)
    real_write_file(history)

PlanHistory.write_file = write_file
plan_writer.MIN_WRITE_TIMEOUT_SECONDS = plan_writer.MAX_WRITE_TIMEOUT_SECONDS = 0.5
sys.exit(run_command(sys.argv[2:]))
"""
LOOP_FSYNC_SCRIPT = """
import asyncio, os, sys, traceback
from duotrain.cli.main import run_command

def observe_calls(real_function):
    def fsync(descriptor):
        names = [frame.name for frame in traceback.extract_stack() if "duotrain" in frame.filename]
        with open(sys.argv[1], "a") as log:
            print(" ".join(names) if asyncio._get_running_loop() else "thread", file=log)
        real_function(descriptor)

    return fsync

os.fsync, os.fdatasync = observe_calls(os.fsync), observe_calls(os.fdatasync)
sys.exit(run_command(sys.argv[2:]))
"""
TRAINING = {
    "steps": 10**6,
    "checkpoint_interval": 10**6,
    "straggler_policy": "defer",
    "min_contributing_silos": 1,
}


@contextlib.contextmanager
def start_cluster_with_blocked_fsync(directory, replica_count, thread_name_prefix="", **job):
    """With two banks, a late answer on a loaded machine cannot exhaust a step's deferred plans."""
    workspace = create_workspace(directory, (8000, 8000), {"training": TRAINING} | job)
    flag_path = directory / "blocked"
    prefix = [sys.executable, "-c", NODE_SCRIPT, str(flag_path), thread_name_prefix]
    options = {"command_prefix": prefix, "replica_count": replica_count, "worker_count": 1}
    with workspace.start_cluster(**options) as cluster:
        cluster.wait_until_step(20)
        flag_path.touch()
        try:
            yield cluster
        finally:
            flag_path.unlink()


def test_replica_takes_over_from_a_silo_with_a_blocked_fsync(tmp_path):
    with (
        start_cluster_with_blocked_fsync(tmp_path, replica_count=2) as cluster,
        cluster.take_offline("bank-001", "bank-001.1"),
    ):
        cluster.wait_until_step(cluster.get_status().committed_step + 60)


def test_silo_with_a_blocked_fsync_is_named_until_it_can_be_deferred(tmp_path):
    with start_cluster_with_blocked_fsync(tmp_path, replica_count=1) as cluster:
        with cluster.take_offline("bank-001"):
            cluster.wait_until_late("bank-000")
        cluster.wait_until_step(cluster.get_status().committed_step + 10)


def test_retry_does_not_repeat_a_plan_write_that_exceeded_the_timeout(tmp_path):
    """Each repeated write would make the other replica take over again."""
    log_path = tmp_path / "writes.log"
    workspace = create_workspace(tmp_path, (8000, 8000), {"training": TRAINING})
    prefix = [sys.executable, "-c", SLOW_WRITE_SCRIPT, str(log_path)]
    with workspace.start_cluster(command_prefix=prefix, replica_count=2, worker_count=1) as cluster:
        cluster.wait_until_step(20)
        log_path.touch()
        with cluster.take_offline("bank-001", "bank-001.1"):
            cluster.wait_until_step(cluster.get_status().committed_step + 5)
            lines = log_path.read_text().splitlines()
    plan_count = len({plan for line in lines for plan in line.split()})
    # On a loaded machine, a retry can reach a replica whose first write is still pending.
    assert 0 < len(lines) < 1.5 * plan_count


def test_blocked_fsync_of_the_head_does_not_block_a_validation(tmp_path):
    """The event loop still answers each Ping, so no failover would end the wait."""
    job = {
        "data": {"validation_fraction": 0.1},
        "training": TRAINING | {"straggler_policy": "wait"},
        "validation": {"interval": 10},
    }
    with start_cluster_with_blocked_fsync(
        tmp_path, 1, thread_name_prefix="heads", **job
    ) as cluster:
        wait_until((tmp_path / "blocked.entered").exists, "a blocked fsync call")
        cluster.wait_until_step(cluster.get_status().committed_step + 100)


def list_event_loop_fsyncs(directory, silo_layers):
    """Return the function names on the stack of each fsync call in an event loop of a whole run,
    and "thread" for the other calls."""
    job = {
        "data": {"validation_fraction": 0.2},
        "model": {"silo": silo_layers},
        "training": {"checkpoint_interval": 4, "straggler_policy": "defer"},
        "validation": {"interval": 7} if silo_layers else {},
    }
    log_path = directory / "fsyncs.log"
    prefix = [sys.executable, "-c", LOOP_FSYNC_SCRIPT, str(log_path)]
    create_workspace(directory, job=job).run_cluster(command_prefix=prefix, has_standbys=True)
    return set(log_path.read_text().splitlines())


@pytest.mark.parametrize("silo_layers", [[], [{"type": "linear", "out_features": 4}]], ids=len)
def test_no_event_loop_calls_fsync_at_the_start_or_the_end_of_a_run(tmp_path, silo_layers):
    """Nor in between. A slow disk would stop the node's heartbeats, and so end its connections."""
    stacks = list_event_loop_fsyncs(tmp_path, silo_layers)
    assert stacks == {"thread"}


@pytest.mark.parametrize("straggler_policy", ["wait", "defer"])
def test_no_event_loop_calls_fsync_at_a_restart_or_a_takeover(tmp_path, straggler_policy):
    log_path = tmp_path / "fsyncs.log"
    prefix = [sys.executable, "-c", LOOP_FSYNC_SCRIPT, str(log_path)]
    job = {
        "data": {"validation_fraction": 0.1},
        "training": {"steps": 10**6, "straggler_policy": straggler_policy},
        "validation": {"interval": 15},
    }
    workspace = create_workspace(tmp_path, (8000, 8000, 8000), job)
    with workspace.start_cluster(
        command_prefix=prefix, has_standbys=True, worker_count=1
    ) as cluster:
        cluster.wait_until_step(20)
        for name in "bank-000", "helper", "orchestrator":
            with cluster.take_offline(name):
                step = cluster.get_status().committed_step
            cluster.wait_until_step(step + 20)
    assert set(log_path.read_text().splitlines()) == {"thread"}


@pytest.mark.parametrize("silo_count", [2, MIN_TOP_UP_SILO_COUNT])
def test_no_event_loop_calls_fsync_for_a_deferred_plan(tmp_path, silo_count):
    """In a job that allows top-ups, the orchestrator stores the plans too."""
    log_path = tmp_path / "fsyncs.log"
    prefix = [sys.executable, "-c", LOOP_FSYNC_SCRIPT, str(log_path)]
    workspace = create_workspace(tmp_path, (8000,) * silo_count, {"training": TRAINING})
    with workspace.start_cluster(command_prefix=prefix, worker_count=1) as cluster:
        cluster.wait_until_step(20)
        with cluster.take_offline("bank-001"):
            cluster.wait_until_step(cluster.get_status().committed_step + 10)
            stacks = set(log_path.read_text().splitlines())
    assert stacks == {"thread"}
    for name in ["helper"] + ["orchestrator"] * (silo_count >= MIN_TOP_UP_SILO_COUNT):
        assert PlanHistory(workspace.run_directory / name).get_report()
