"""Nodes that are down at the end of a run. A node that has exited is not started again."""

import json
import shutil

import pytest

from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace, run_cli
from support.fault_injection import runner
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

STEP_COUNT = 6
WORKERS = ("orchestrator/worker-0", "helper/worker-0")


@pytest.fixture
def workspace(tmp_path, monkeypatch):
    monkeypatch.setattr(runner, "FINISHED_RESTART_DELAY_SECONDS", float("inf"))
    job = {"training": {"steps": STEP_COUNT, "checkpoint_interval": 4, "export_interval": 1}}
    return create_workspace(tmp_path, (300, 100), job)


def wait_for_exits(run, *names):
    run.wait_until(lambda: all(run.nodes[name].finished_at for name in names), f"exit of {names}")
    for name in names:
        assert read_node_status(run.get_state_directory(name)).state == "finished"


def finish_run(run):
    run.control.set_step_limit(None)
    wait_for_exits(run, *(name for name, node in run.nodes.items() if node.is_supervised))


def read_result(run, name):
    return json.loads((run.get_state_directory(name) / "result.json").read_bytes())


@pytest.mark.parametrize(
    ("name", "point"),
    [
        ("orchestrator", "before send RunEnded"),
        ("orchestrator", "after send Finish"),
        ("orchestrator", "after receive RunEnded"),
        ("helper", "before send RunEnded"),
        ("helper", "before receive Finish"),
        ("helper/worker-0", "before send RunEnded"),
        ("bank-000", "before receive Finish"),
        ("bank-000", "before send Finished"),
        ("orchestrator", "before receive Finished"),
    ],
)
def test_every_node_exits_after_a_kill_in_the_final_exchange(workspace, name, point):
    with start_run(workspace) as run:
        run.control.add_kill(name, point)
        finish_run(run)
        assert [event["point"] for event in run.control.find_events(event="kill")] == [point]
        assert read_result(run, "bank-000") == workspace.run_reference()


@pytest.mark.parametrize("name", ["helper", *WORKERS])
def test_coordinator_awaits_a_server_process_beyond_the_linger_time(workspace, name):
    with runner.create_run(workspace) as run:
        for server_name in ("orchestrator", "helper"):
            run.nodes[server_name].flags |= {"linger": 0, "rejoin-timeout": 600}
        run.control.add_kill(name, "before receive RunEnded")
        run.control.set_step_limit(None)
        run.start_nodes(*run.nodes)
        run.nodes[name].is_supervised = False
        observer_name = "helper" if name == "helper/worker-0" else "orchestrator"
        wait_for_exits(run, "bank-000", "bank-001")
        run.wait_until_awaited(name, observer_name)
        run.nodes["helper"].flags["linger"] = 10
        run.start_nodes(name)
        finish_run(run)


@pytest.mark.parametrize("name", ["helper", *WORKERS])
def test_run_ends_without_a_server_process_after_the_rejoin_timeout(workspace, name):
    with runner.create_run(workspace) as run:
        observer_name = "helper" if name == "helper/worker-0" else "orchestrator"
        run.nodes[observer_name].flags |= {"linger": 3, "rejoin-timeout": 1}
        run.control.add_kill(name, "before receive RunEnded")
        run.control.set_step_limit(None)
        run.start_nodes(*run.nodes)
        run.nodes[name].is_supervised = False
        wait_for_exits(run, *(other for other in run.nodes if not other.startswith(name)))
        assert read_result(run, "bank-000") == workspace.run_reference()
        assert f"no acknowledgement of the run's end from {name}" in run.read_output(observer_name)


def test_finished_nodes_exit_when_restarted_alone(workspace):
    with start_run(workspace) as run:
        finish_run(run)
        for names in (["orchestrator", "helper/worker-0"], ["helper", WORKERS[0], "bank-000"]):
            run.start_nodes(*names)
            wait_for_exits(run, *names)


def test_finished_silo_rebuilds_its_profile_without_the_servers(workspace):
    with start_run(workspace) as run:
        finish_run(run)
        path = run.get_state_directory("bank-000") / "profile.json"
        expected = path.read_bytes()
        path.unlink()
        run.start_nodes("bank-000")
        wait_for_exits(run, "bank-000")
        assert path.exists()
        assert path.read_bytes() == expected


@pytest.mark.parametrize("is_missing", [True, False])
def test_finished_silo_reports_the_last_step_after_losing_its_status(workspace, is_missing):
    """status.json is not fsynced, so a power loss removes it or leaves an older version."""
    with start_run(workspace) as run:
        finish_run(run)
        path = run.get_state_directory("bank-000") / "status.json"
        path.write_text(json.dumps(json.loads(path.read_bytes()) | {"committed_step": 2}))
        if is_missing:
            path.unlink()
        run.start_nodes("bank-000")
        wait_for_exits(run, "bank-000")
        assert read_node_status(path.parent).committed_step == STEP_COUNT


@pytest.mark.parametrize("stop_step", [5, STEP_COUNT])
def test_restarted_coordinators_serve_a_late_replica_without_the_other_nodes(workspace, stop_step):
    with runner.create_run(workspace) as run:
        run.nodes["orchestrator"].flags["steps"] = stop_step
        run.start_nodes(*run.nodes)
        finish_run(run)
        record_count = len(run.read_chain().entries)
        for name in ("orchestrator", "helper"):
            run.nodes[name].flags["linger"] = 600
            run.start_nodes(name)
        replica_name = run.start_copy("bank-001", replica=1)
        run.nodes[replica_name].is_supervised = True
        wait_for_exits(run, replica_name)
        assert read_result(run, replica_name) == workspace.run_reference(stop_step)

        (run.get_state_directory("bank-000") / "model.safetensors").unlink()
        run.start_nodes("bank-000")
        wait_for_exits(run, "bank-000")
        assert (run.get_state_directory("bank-000") / "model.safetensors").exists()
        assert len(run.read_chain().entries) == record_count


def test_helper_tells_an_orchestrator_with_an_empty_disk_that_the_run_has_ended(workspace):
    with start_run(workspace) as run:
        finish_run(run)
        shutil.rmtree(run.get_state_directory("orchestrator"))
        run.nodes["orchestrator"].flags["linger"] = 1
        run.nodes["helper"].flags["linger"] = 600
        run.start_nodes("orchestrator", "helper")
        wait_for_exits(run, "orchestrator")
        assert run.read_chain().entries[-1].record.kind == "export"


def test_stopped_run_resumes_and_workers_report_its_step_and_pass_the_audit(workspace):
    with runner.create_run(workspace) as run:
        for stop_step in (3, STEP_COUNT):
            run.nodes["orchestrator"].flags["steps"] = stop_step
            run.start_nodes(*run.nodes)
            finish_run(run)
            assert read_result(run, "bank-001") == workspace.run_reference(stop_step)
            for name in WORKERS:
                assert read_node_status(run.get_state_directory(name)).committed_step == stop_step
        directories = list(map(run.get_state_directory, run.nodes))
        assert run_cli("audit", *directories).returncode == 0
        for directory in directories:
            assert [path.name for path in directory.glob("*.lock")] == ["state.lock"]


@pytest.mark.parametrize("late_name", ["replica", "helper", "orchestrator/worker-0"])
def test_restarted_orchestrator_awaits_a_node_that_missed_the_end(workspace, late_name):
    with runner.create_run(workspace) as run:
        run.nodes["orchestrator"].flags |= {"linger": 0, "rejoin-timeout": None}
        run.start_nodes(*run.nodes)
        replica_name = run.start_copy("bank-001", replica=1)
        run.nodes[replica_name].is_supervised = True
        run.advance_to(3)
        run.wait_until(lambda: run.get_reported_step(replica_name) == 3, "the replica's replay")
        if late_name == "replica":
            run.stop_nodes(late_name := replica_name)
        else:
            run.control.add_kill(late_name, "before receive RunEnded")
            run.nodes[late_name].is_supervised = False
        run.control.set_step_limit(None)
        wait_for_exits(run, "bank-000", "bank-001")
        awaited_name = late_name.partition(".")[0]
        run.wait_until_awaited(awaited_name)
        with run.take_offline("orchestrator"):
            (run.get_state_directory("orchestrator") / "status.json").unlink()
        run.wait_until_awaited(awaited_name)
        assert run.nodes["orchestrator"].process.poll() is None
        run.start_nodes(late_name)
        finish_run(run)
        assert read_result(run, replica_name) == workspace.run_reference()
