"""After the servers have cleared a failed range check, a deferred bank can still hold it."""

import shutil
from unittest import mock

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.monitoring.status_files import read_node_status
from duotrain.protocol.messages import FailedCheck
from duotrain.runtime.failed_checks import (
    FAILED_CHECK_FILE_NAME,
    FailedCheckFile,
    clear_failed_check,
)
from support.cluster_harness import create_table, create_workspace
from support.fault_injection.runner import create_run, start_run
from support.release_harness import expect_halt

pytestmark = pytest.mark.cluster

BANK_NAME = "bank-003"


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_training_waits_for_a_deferred_bank_after_a_clearing(tmp_path, server_name):
    """The other server has lost its trace of the failure."""
    training = {"steps": 30, "batch_size": 128, "straggler_policy": "defer"}
    job = {"training": training | {"min_contributing_silos": 2}}
    with start_run(create_workspace(tmp_path, (400,) * 4, job)) as run:
        run.advance_to(1)
        run.stop_nodes(BANK_NAME)
        run.advance_to(5)
        run.stop_nodes(*run.nodes)
        head = run.read_chain("helper").entries[-1].record
        assert (head.kind, head.row_counts[3]) == ("step", 0)
        for name in server_name, BANK_NAME:
            file = FailedCheckFile(run.get_state_directory(name), mock.Mock(party_name=name))
            file.record_failure(FailedCheck(head.index + 1, "injected failure"), BANK_NAME)
        assert clear_failed_check(run.get_state_directory(server_name))
        run.control.set_step_limit(None)
        run.start_nodes(*(name for name in run.nodes if name != BANK_NAME))

        def is_waiting_or_training():
            status = read_node_status(run.get_state_directory("orchestrator"))
            is_current = status and status.process_id == run.nodes["orchestrator"].process.pid
            is_waiting = is_current and set(status.waiting_since) == {BANK_NAME}
            return is_waiting or (is_current and (status.committed_step or 0) > head.step)

        run.wait_until(is_waiting_or_training, "the wait for the bank, or a step")
        run.start_nodes(BANK_NAME)
        for node in run.nodes.values():
            node.is_supervised = False
        assert "injected failure" in run.wait_for_failure("orchestrator")
        run.stop_nodes(*run.nodes)
        assert run.read_chain("helper").entries[-1].record == head


def restart_after_the_servers_clearing(run, first_reporter_name=None):
    """The last bank stores a failure and stays down. Return the head and that bank's name."""
    run.advance_to(1)
    run.stop_nodes(*run.nodes)
    head, bank_name = run.read_chain("helper").entries[-1].record, run.silo_names[-1]
    for name in *SERVER_NAMES, bank_name:
        file = FailedCheckFile(run.get_state_directory(name), mock.Mock(party_name=name))
        for reporter_name in first_reporter_name or bank_name, bank_name:
            file.record_failure(FailedCheck(head.index + 1, "injected failure"), reporter_name)
    for name in SERVER_NAMES:
        clear_failed_check(run.get_state_directory(name))
    run.control.set_step_limit(head.step + 1)
    run.start_nodes(*(name for name in run.nodes if name != bank_name))
    return head, bank_name


@pytest.mark.parametrize("first_reporter_name", [None, "orchestrator"])
def test_replica_that_missed_a_failed_check_does_not_clear_it_for_its_bank(
    tmp_path, first_reporter_name
):
    with start_run(create_workspace(tmp_path, (400, 200))) as run:
        head, bank_name = restart_after_the_servers_clearing(run, first_reporter_name)
        for node in run.nodes.values():
            node.is_supervised = False
        replica = run.nodes[replica_name := run.start_copy(bank_name)]

        def has_trained():
            return run.get_reported_step() > head.step

        run.wait_until(lambda: has_trained() or replica.process.poll(), "a step or a halt")
        assert not has_trained()
        assert "clear-failure" in run.wait_for_failure(replica_name)
        assert clear_failed_check(run.get_state_directory(replica_name))


def test_replica_that_missed_a_failed_check_joins_beside_one_that_has_cleared_it(tmp_path):
    with start_run(create_workspace(tmp_path, (400, 200))) as run:
        head, bank_name = restart_after_the_servers_clearing(run)
        assert clear_failed_check(run.get_state_directory(bank_name))
        run.start_nodes(bank_name)
        replica_name = run.start_copy(bank_name, replica=1)

        def has_applied_next_step():
            status = read_node_status(run.get_state_directory(replica_name))
            return status and (status.committed_step or 0) > head.step

        run.wait_until(has_applied_next_step, "the next step at replica 1")
        assert not run.read_events(replica_name, "failed_check")


def test_emptied_reporter_fetches_the_model_that_was_released_after_a_clearing(tmp_path):
    with start_run(create_workspace(tmp_path, (400, 200))) as run:
        head, bank_name = restart_after_the_servers_clearing(run)
        run.stop_nodes(*run.nodes)
        assert clear_failed_check(run.get_state_directory(bank_name))
        run.nodes["orchestrator"].flags["steps"] = head.step
        run.start_nodes(*run.nodes)
        result = run.finish()
        shutil.rmtree(run.get_state_directory(bank_name))
        run.start_nodes(*run.nodes)
        assert run.finish() == result
        for name in *SERVER_NAMES, bank_name:
            assert not (run.get_state_directory(name) / FAILED_CHECK_FILE_NAME).exists()


def test_earlier_clearing_does_not_count_for_a_repeated_failure(tmp_path):
    """Each bank's replica with the first clearing is down during the second failure."""
    table = create_table(200)
    table = table.drop_columns("f0").append_column("f0", [1000 * table["f0"].to_numpy()])
    workspace = create_workspace(tmp_path, (100, 100), {"data": {"standardize": False}}, table)
    with create_run(workspace) as run:
        expect_halt(run, None, "orchestrator")
        for name in *SERVER_NAMES, *run.silo_names:
            clear_failed_check(run.get_state_directory(name))
        for name in run.silo_names:
            shutil.copytree(run.get_state_directory(name), run.get_state_directory(f"{name}.1"))
        expect_halt(run, None, "orchestrator")
        for name in SERVER_NAMES:
            clear_failed_check(run.get_state_directory(name))
        for name in run.silo_names:
            run.nodes[name].flags |= {
                "replica": 1,
                "state-dir": run.get_state_directory(f"{name}.1"),
            }
        expect_halt(run, None, "orchestrator")
        events = [
            x for name in run.silo_names for x in run.read_events(f"{name}.1", "failed_check")
        ]
        assert any("has not cleared a range check" in event["reason"] for event in events)
