"""Paused, absent and returning silos with real processes.

A pause lasts until later steps have committed, so no test depends on a duration. The commit gaps
are bounded in tests/simulation/test_pauses.py and measured by benchmarks/stragglers.py.
"""

import contextlib
import json
import os
import signal
import sys
import time
from itertools import chain
from pathlib import Path

import psutil
import pytest

from duotrain.commit.history import read_history
from duotrain.coordinator.planning.party_waits import SUBSCRIPTION_GRACE_SECONDS
from duotrain.coordinator.silos.record_stream import WINDOW_RECORD_COUNT
from duotrain.monitoring.status_files import EVENTS_FILE, read_json_lines, read_node_status
from support.cluster_harness import create_table, create_workspace, run_cli, write_silos
from support.fault_injection.runner import create_run

pytestmark = pytest.mark.cluster

# The largest bank has two routes, and so a child process. The smallest deals for the optimizer.
ROW_COUNTS = (2400, 800, 500, 300)
BATCH_SIZE = 768
LARGEST, SMALLEST = "bank-000", "bank-003"
STEP_POINTS = [
    (LARGEST, "before receive Announce"),
    (LARGEST, "after send TaskSeed"),
    (LARGEST, "after send TermSeed"),
    (LARGEST, "before send Material"),
    (LARGEST, "before receive TaskWords"),
    (LARGEST, "after send Contribution"),
    (LARGEST, "before send Done"),
    (LARGEST, "after send Done"),
    (LARGEST, "before receive ReleasedPart"),
    (LARGEST, "before receive RecordDelivery"),
    (SMALLEST, "before send TaskSeed of the optimizer"),
    (SMALLEST, "after send TaskSeed of the optimizer"),
]
each_remedy = pytest.mark.parametrize("remedy", ["replica", "defer"])


@contextlib.contextmanager
def start_run(directory, remedy, step_count, has_proxy=False, training=None, **tables):
    """With the remedy "replica", the largest and the smallest bank have one."""
    training = {"batch_size": BATCH_SIZE, "steps": step_count, **(training or {})}
    training["straggler_policy"] = "defer" if remedy == "defer" else "wait"
    workspace = create_workspace(directory, ROW_COUNTS, {"training": training, **tables})
    with create_run(workspace, has_proxy=has_proxy) as run:
        run.control.straggler_flag_path.touch()
        run.nodes[LARGEST].flags["processes"] = 2
        run.start_nodes(*run.nodes)
        for name in (LARGEST, SMALLEST) if remedy == "replica" else ():
            copy_name = run.start_copy(name, replica=1)
            run.wait_until(lambda: run.get_reported_step(copy_name) == 0, "replica")  # noqa: B023
        run.advance_to(8)
        yield run


def start_run_without_answer_timeout(directory, step_count):
    """A silo that the machine deschedules is not deferred, so any deferral is a fault."""
    (control_directory := directory / "control").mkdir()
    (control_directory / "no_answer_timeout").touch()
    return start_run(directory, "defer", step_count)


def get_held_step(run):
    return run.control.get_step_limit()


def advance_by(run, step_count):
    run.advance_to(get_held_step(run) + step_count)


def list_processes(run, name):
    process = psutil.Process(run.nodes[name].process.pid)
    return [process, *process.children()]


@contextlib.contextmanager
def pause_processes(processes):
    for process in processes:
        process.suspend()
    try:
        yield
    finally:
        for process in processes:
            process.resume()


def list_abort_reasons(run):
    return [event["reason"] for event in run.read_events("orchestrator", "abort")]


@contextlib.contextmanager
def expect_remedy(run, party_name):
    """Require a retry for lateness, which precedes any heartbeat timeout, and then a catch-up."""

    def count_returns():
        events = run.read_events("orchestrator", "caught_up")
        return sum(event["party"] == party_name for event in events)

    abort_count, return_count = len(list_abort_reasons(run)), count_returns()
    yield
    run.wait_until(lambda: count_returns() > return_count, f"catch-up of {party_name}")
    reasons = list_abort_reasons(run)[abort_count:]
    assert any(reason.startswith("late: ") and party_name in reason for reason in reasons), reasons
    advance_by(run, 3)


def pause_at_point(run, party_name, kind, point, step_count=6):
    """Commit step_count steps, during which the serving replica stops at point."""
    directory = run.control.directory
    with expect_remedy(run, party_name):
        (directory / "request").write_text(json.dumps([kind, point]))
        (directory / "request").rename(directory / f"pause-{party_name}")
        advance_by(run, step_count)
        (path,) = directory.glob("paused-*")
        path.unlink()
        process = psutil.Process(int(path.name.removeprefix("paused-")))
        assert process.status() == psutil.STATUS_STOPPED, point
        for member in [*process.children(), process]:
            member.resume()


def finish_and_verify(run):
    """The replicas stop first, because the run's check reads each silo's first node."""
    run.stop_nodes(*(name for name in run.nodes if "." in name))
    result = run.finish_and_verify()
    last_record = read_history(run.get_state_directory("orchestrator")).get_steps()[-1].record
    assert not any(last_record.debts)
    return result


def read_batches(workspace, *flags):
    output = run_cli("batches", workspace.job_path, "--data-dir", workspace.data_directory, *flags)
    assert output.returncode == 0, output.stderr
    return [json.loads(line) for line in output.stdout.splitlines()]


@each_remedy
def test_steps_commit_during_a_pause_in_each_phase(tmp_path, remedy):
    with start_run(tmp_path, remedy, 300, training={"checkpoint_interval": 1000}) as run:
        for party_name, point in STEP_POINTS:
            pause_at_point(run, party_name, "step", point)
        finish_and_verify(run)


@each_remedy
def test_pause_of_a_child_or_during_the_commit(tmp_path, remedy):
    with start_run(tmp_path, remedy, 140) as run:
        main_process, child_process = list_processes(run, LARGEST)
        for processes in ([child_process], [main_process], [main_process, child_process]):
            held_step = get_held_step(run) + 1  # Computed, but not yet committed.
            with expect_remedy(run, LARGEST), pause_processes(processes):
                advance_by(run, 4)
            assert run.workspace.read_log()[held_step - 1]["row_counts"][LARGEST] > 0
        finish_and_verify(run)


def test_checkpoint_moves_to_another_silo_even_under_wait(tmp_path):
    with start_run(tmp_path, "wait", 20, training={"checkpoint_interval": 12}) as run:
        request = json.dumps(["checkpoint", "before send Contribution"])
        (run.control.directory / f"pause-{SMALLEST}").write_text(request)
        run.control.set_step_limit(None)
        run.wait_until(lambda: run.control.find_events(kind="checkpoint"), "checkpoint")
        run.wait_until_awaited(SMALLEST)
        assert list_abort_reasons(run) == [f"late: {SMALLEST}"]
        run.signal_node(SMALLEST, signal.SIGCONT)
        finish_and_verify(run)


def test_replica_takes_over_a_validation_and_a_checkpoint(tmp_path):
    tables = {"data": {"validation_fraction": 0.3}, "validation": {"interval": 12}}
    with start_run(tmp_path, "replica", 40, training={"checkpoint_interval": 22}, **tables) as run:
        pause_at_point(run, LARGEST, "validation", "before receive TaskWords")
        pause_at_point(run, SMALLEST, "checkpoint", "before send Contribution", 8)
        finish_and_verify(run)


def test_pause_of_a_small_bank_is_topped_up_by_few_others(tmp_path):
    row_counts = (900, 500, 400, 300, 300, *[100] * 9)
    training = {"batch_size": 100, "steps": 60, "straggler_policy": "defer"}
    with create_run(create_workspace(tmp_path, row_counts, {"training": training})) as run:
        run.control.straggler_flag_path.touch()
        run.start_nodes(*run.nodes)
        run.advance_to(8)
        for name in "bank-013", "bank-012", "bank-011":  # A busy machine can force a full retry.
            if not run.control.find_events(event="top_up"):
                with pause_processes(list_processes(run, name)):
                    advance_by(run, 3)
        finish_and_verify(run)
    assert len(run.control.find_events(event="top_up")[0]["kept_silos"]) >= 6


def test_absent_silo_is_deferred_and_every_command_replays_the_run(tmp_path):
    with start_run(tmp_path, "defer", 60) as run:
        with run.take_offline(LARGEST):
            advance_by(run, 8)
            assert run.workspace.read_log()[-1]["row_counts"][LARGEST] == 0
        run.wait_until(lambda: run.read_events("orchestrator", "caught_up"), "catch-up")
        digest = finish_and_verify(run)["model_digest"]
    workspace, log_directory = run.workspace, run.get_state_directory("helper")
    assert digest != workspace.compute_reference_digest()

    batches = read_batches(workspace, "--replay", log_directory)
    wait_batches = read_batches(workspace)
    assert list(map(len, batches)) == [BATCH_SIZE] * 60
    assert list(map(sorted, batches)) != list(map(sorted, wait_batches))
    assert sorted(chain(*batches)) == sorted(chain(*wait_batches))

    arguments = workspace.job_path, "--data-dir", workspace.data_directory
    output_directory = tmp_path / "reference"
    run_cli("reference", *arguments, "--output-dir", output_directory, "--replay", log_directory)
    assert json.loads((output_directory / "result.json").read_text())["model_digest"] == digest


def test_no_responsive_silo_is_deferred_after_a_coordinator_restarts(tmp_path):
    with start_run_without_answer_timeout(tmp_path, 40) as run:
        (run.control.directory / f"delay-{SMALLEST}").touch()
        for name in ("helper", "orchestrator"):
            run.stop_nodes(name)
            run.start_nodes(name)
            advance_by(run, 4)
        assert finish_and_verify(run) == run.workspace.run_reference()


def test_no_responsive_silo_is_deferred_after_a_worker_outage(tmp_path):
    """One silo restarts during the outage, and reaches the worker only after the next plan."""
    name = "helper/worker-0"
    with start_run_without_answer_timeout(tmp_path, 60) as run:
        (block_path := run.control.directory / f"block-{SMALLEST}").touch()
        with run.take_offline(name):
            run.control.set_step_limit(15)
            run.wait_until_awaited(name)
            run.stop_nodes(SMALLEST)
            event_count = len(run.control.read_history())
            run.start_nodes(SMALLEST)
            run.wait_until(lambda: run.get_reported_step(SMALLEST) >= 9, "catch-up")
            time.sleep(1.0)

        def has_begun():
            return any(e.get("type") == "Begin" for e in run.control.read_history()[event_count:])

        run.wait_until(has_begun, "attempt after the outage")
        block_path.unlink()
        assert finish_and_verify(run) == run.workspace.run_reference()


def test_no_responsive_silo_is_deferred_after_a_late_session_config_of_the_helper(tmp_path):
    """The helper sends no SessionConfig until the largest bank has reached it too."""
    with start_run_without_answer_timeout(tmp_path, 40) as run:
        (run.control.directory / f"delay-{SMALLEST}").touch()
        (block_path := run.control.directory / f"block-helper-{LARGEST}").touch()
        run.stop_nodes("helper")
        run.start_nodes("helper")
        run.wait_until(lambda: run.get_reported_step("helper") >= 8, "synchronization")
        time.sleep(SUBSCRIPTION_GRACE_SECONDS + 0.5)
        block_path.unlink()
        assert finish_and_verify(run) == run.workspace.run_reference()


def test_verify_replays_a_local_run_with_deferred_steps(tmp_path):
    job = {"training": {"steps": 300, "straggler_policy": "defer"}}
    workspace = create_workspace(tmp_path, ROW_COUNTS, job)
    with workspace.start_cluster() as cluster:
        cluster.wait_until_step(5)
        with cluster.take_offline(LARGEST):
            cluster.wait_until_step(cluster.get_status().committed_step + 20)
        digest = cluster.wait_for_result()["model_digest"]
    assert digest != workspace.compute_reference_digest()
    output = run_cli("verify", *workspace.get_arguments())
    assert output.returncode == 0, output.stderr


def test_new_replica_catches_up_before_it_serves_and_other_data_is_refused(tmp_path):
    with start_run(tmp_path, "wait", 60, training={"checkpoint_interval": 10}) as run:
        run.advance_to(35)  # The records before a checkpoint are pruned by now.
        (name,) = write_silos(tmp_path / "other", create_table(ROW_COUNTS[0], seed=1), [2400])
        other_name = run.start_copy(LARGEST, replica=2, data=tmp_path / "other" / f"{name}.parquet")
        assert f"the data of {LARGEST} differs" in run.wait_for_failure(other_name)

        with pause_processes(list_processes(run, LARGEST)):
            copy_name = run.start_copy(LARGEST, replica=1)
            advance_by(run, 5)
        events = [event for event in run.control.read_history() if event["node"] == copy_name]
        first_done = next(i for i, event in enumerate(events) if event.get("type") == "Done")
        assert max(event["step"] for event in events[:first_done] if event["event"] == "apply") > 35
        finish_and_verify(run)


def test_silo_is_used_while_its_old_connection_is_half_open(tmp_path):
    with start_run(tmp_path, "wait", 30, has_proxy=True) as run:
        run.proxy.reset_links(SMALLEST, "orchestrator", is_half_open=True)
        advance_by(run, 5)
        run.wait_until(lambda: list_abort_reasons(run), "abort")
        assert list_abort_reasons(run)[0] == f"late: {SMALLEST}"
        finish_and_verify(run)


@pytest.mark.parametrize("is_upload", [True, False])
@pytest.mark.parametrize("scope", ["server", "coordinator", "worker"])
@pytest.mark.parametrize("server_name", ["orchestrator", "helper"])
def test_silo_with_a_one_way_partition_is_deferred(tmp_path, server_name, scope, is_upload):
    """The nodes have no heartbeat timeout, so none causes the retry or unblocks a later step."""
    (control_directory := tmp_path / "control").mkdir()
    (control_directory / "no_heartbeat_timeout").touch()
    with start_run(tmp_path, "defer", 80, has_proxy=True) as run:
        assert run.control.directory == control_directory
        server = getattr(run.consortium, server_name)
        target = {"server": None, "coordinator": server.address, "worker": server.workers[0]}[scope]
        direction = (LARGEST, server_name) if is_upload else (server_name, LARGEST)
        with expect_remedy(run, LARGEST):
            run.proxy.block_direction(*direction, target)
            if is_upload and target == run.consortium.helper.address:
                # Only Applied and Ping are blocked, so the silo works until the window is full.
                advance_by(run, WINDOW_RECORD_COUNT)
            advance_by(run, 5)
            assert run.workspace.read_log()[-1]["row_counts"][LARGEST] == 0
            run.proxy.heal_partitions()
        finish_and_verify(run)


@pytest.mark.parametrize("is_child_only", [False, True])
def test_wait_names_exactly_the_late_bank(tmp_path, is_child_only):
    with start_run(tmp_path, "wait", 20) as run:
        with pause_processes(list_processes(run, LARGEST)[is_child_only:]):
            run.control.set_step_limit(15)
            for observer_name in ("orchestrator", "helper", SMALLEST):
                run.wait_until_awaited(LARGEST, observer_name)
                status = read_node_status(run.get_state_directory(observer_name))
                assert (status.state, list(status.waiting_since)) == ("waiting", [LARGEST])
        (stall,) = run.wait_until(lambda: run.read_events("orchestrator", "stall"), "stall event")
        assert stall["party"] == LARGEST
        assert stall["seconds"] >= 0.4
        assert list_abort_reasons(run) == []
        finish_and_verify(run)


def test_silo_in_a_long_validation_is_not_named(tmp_path, monkeypatch):
    """No party is named between the first step and the export. Starts and exits depend on load."""
    job = {"data": {"validation_fraction": 0.9}, "validation": {"interval": 10}}
    workspace = create_workspace(tmp_path, (300_000, 1000, 1000), job)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    prefix = [
        sys.executable,
        "-m",
        "support.fault_injection.cpu_time_node",
        str(workspace.run_directory),
    ]
    workspace.run_cluster(command_prefix=prefix)
    directory = workspace.run_directory / "orchestrator"
    history = read_history(directory)
    assert sum(entry.record.kind == "validation" for entry in history.entries) == 2
    start_time, end_time = history.get_steps()[0].committed_at, history.entries[-1].committed_at
    events = read_json_lines(directory / EVENTS_FILE)
    waits = [event for event in events if event["event"] in ("stall", "waiting")]
    assert [wait for wait in waits if start_time < wait["time"] - wait["seconds"] < end_time] == []


def test_paused_server_causes_no_abort_and_no_silo_is_named(tmp_path):
    with start_run_without_answer_timeout(tmp_path, 60) as run:
        for name in ("orchestrator/worker-0", "helper/worker-0", "helper", "orchestrator"):
            with pause_processes(list_processes(run, name)):
                run.control.set_step_limit(get_held_step(run) + 8)
                time.sleep(1.0)
            advance_by(run, 0)
        assert list_abort_reasons(run) == []
        stalled_names = {event["party"] for event in run.read_events("orchestrator", "stall")}
        assert stalled_names <= {"orchestrator/worker-0", "helper/worker-0", "helper"}
        assert finish_and_verify(run) == run.workspace.run_reference()


@pytest.mark.parametrize(
    ("remedy", "row_counts"),
    [
        ("defer", [BATCH_SIZE, 0, 0, 0]),
        ("defer", [BATCH_SIZE - 2, 1, 1, 0]),
        ("defer", [100, 100, 100, 100]),
        ("wait", [0, 384, 240, 144]),
    ],
)
@pytest.mark.parametrize("role", ["helper", "silo"])
def test_silos_refuse_a_plan_outside_the_bounds(tmp_path, remedy, row_counts, role):
    with start_run(tmp_path, remedy, 60) as run:
        names = [name for name, count in zip(run.silo_names, row_counts, strict=True) if count]
        if role == "helper":
            names = ["helper"]
        else:
            (run.control.directory / "skip_helper_check").touch()
        (run.control.directory / "plan").write_text(json.dumps(row_counts))
        run.control.set_step_limit(None)
        for node in run.nodes.values():
            node.is_supervised = False
        failed_names = run.wait_until(
            lambda: [name for name in names if run.nodes[name].process.poll()], "refusal"
        )
        # Step 9 is held, and one successor is already planned, or two if plans are final.
        step = 12 if remedy == "wait" else 11
        assert f"the plan of step {step}" in run.wait_for_failure(failed_names[0])
        assert len(run.workspace.read_log()) < step
