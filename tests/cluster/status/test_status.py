"""Which party the status of each node names while another is paused or down."""

import signal

import pytest

from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import create_workspace
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster

SERVERS = ("orchestrator", "helper")
WORKERS = ("orchestrator/worker-0", "helper/worker-0")


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, (300, 100))


def wait_until_only_awaited(run, awaited_name, *observer_names):
    def is_named_by_all():
        statuses = [read_node_status(run.get_state_directory(name)) for name in observer_names]
        return all(status and list(status.waiting_since) == [awaited_name] for status in statuses)

    run.wait_until(is_named_by_all, f"wait of {observer_names} for only {awaited_name}")


@pytest.mark.parametrize("name", [*SERVERS, *WORKERS])
def test_paused_server_process_is_named_before_any_connection_times_out(workspace, name):
    observer_names = [other for other in (*SERVERS, "bank-000") if other != name]
    with start_run(workspace) as run:
        run.advance_to(5)
        run.signal_node(name, signal.SIGSTOP)
        run.control.set_step_limit(None)
        wait_until_only_awaited(run, name, *observer_names)
        assert not run.control.find_events(event="timeout")

        # The connections that the timeout closes put no other party under suspicion.
        def has_long_wait():
            return any(event["seconds"] > 8 for event in run.read_events("bank-000", "waiting"))

        run.wait_until(has_long_wait, "report of a wait beyond the heartbeat timeout")
        for observer_name in observer_names:
            assert run.read_events(observer_name, "waiting")[-1]["parties"] == [name]
        run.signal_node(name, signal.SIGCONT)
        run.finish_and_verify()


def test_partitioned_helper_is_named_before_any_connection_times_out(workspace):
    with start_run(workspace, has_proxy=True) as run:
        run.advance_to(5)
        for name in ("orchestrator", *run.silo_names):
            run.proxy.block_direction(name, "helper")
            run.proxy.block_direction("helper", name)
        run.control.set_step_limit(None)
        wait_until_only_awaited(run, "helper", "orchestrator", "bank-000")
        assert not run.control.find_events(event="timeout")
        run.proxy.heal_partitions()
        run.finish_and_verify()


@pytest.mark.parametrize("name", [*SERVERS, *WORKERS, "bank-001"])
def test_node_that_has_not_started_is_the_only_one_named_and_causes_no_stall(workspace, name):
    with create_run(workspace) as run:
        run.start_nodes(*(other for other in run.nodes if other != name))
        observer_names = [other for other in (*SERVERS, "bank-000") if other != name]
        wait_until_only_awaited(run, name, *observer_names)
        run.start_nodes(name)
        run.advance_to(0)
        assert not any(run.read_events(other, "stall") for other in run.nodes)


def test_restarted_coordinator_logs_no_stall_and_workers_follow_the_step(workspace):
    with start_run(workspace) as run:
        run.advance_to(5)
        for name in WORKERS:
            run.wait_until(lambda: run.get_reported_step(name) == 5, "step report")  # noqa: B023
        run.stop_nodes("bank-001")
        with run.take_offline("orchestrator"):
            wait_until_only_awaited(run, "orchestrator", "helper", "bank-000")
            for file_name in ("status.json", "events.jsonl"):
                (run.get_state_directory("orchestrator") / file_name).unlink()
        wait_until_only_awaited(run, "bank-001", *SERVERS, "bank-000")
        run.start_nodes("bank-001")
        run.advance_to(5)
        assert not run.read_events("orchestrator", "stall")
