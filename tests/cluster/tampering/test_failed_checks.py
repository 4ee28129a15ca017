"""A failed range check is durable and final, until every party that holds it has cleared it."""

import os
import shutil
import signal

import pytest

from cluster.tampering.cases import HELPER, ORCHESTRATOR, PEER_NAMES, POLICIES, SILO
from cluster.tampering.deployments import DEFERRING, SMALL
from cluster.tampering.interceptors import (
    CHECK_OWNERS,
    FailCheck,
    HideFailure,
    check_retry_is_refused,
    get_stored_step,
    list_failure_holders,
    list_started_steps,
    wait_for_failure,
)
from cluster.tampering.node import NO_LATE_ABORTS_FILE_NAME, Interceptor
from duotrain.cli.main import run_command
from duotrain.protocol import messages
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME
from duotrain.system.exit_status import EXIT_FINAL_FAILURE

pytestmark = pytest.mark.cluster


def fail_step_2(cluster, check_owner):
    """Only a worker deviates. Return the name of a bank that holds the failure."""
    cluster.start_nodes(interceptors={ORCHESTRATOR: FailCheck(cluster.runner, check_owner)})
    assert set(cluster.wait_for_exits(cluster.runner.list_nodes())) == {EXIT_FINAL_FAILURE}
    assert [get_stored_step(cluster, name) for name in PEER_NAMES] == [1, 1]
    assert list_failure_holders(cluster) > {ORCHESTRATOR, HELPER}
    return min(list_failure_holders(cluster))


def check_restart_fails(cluster):
    event_count = len(cluster.control.read_history())
    cluster.start_nodes()
    assert cluster.wait_for_exits([ORCHESTRATOR, HELPER]) == [EXIT_FINAL_FAILURE] * 2
    cluster.stop_nodes()
    error = cluster.read_output(ORCHESTRATOR).splitlines()[-1]
    assert all(text in error for text in ("limit", "--steps 1", "clear-failure"))
    for name in cluster.runner.list_nodes():
        assert list_started_steps(cluster.control.read_history()[event_count:], name) == []
    assert list_failure_holders(cluster) >= {ORCHESTRATOR, HELPER}


def clear_failure(cluster, names):
    return run_command(["clear-failure", *(str(cluster.directory / name) for name in names)])


@pytest.mark.parametrize(("check_owner", "policy"), [("servers", "wait"), ("bank", "defer")])
def test_failure_survives_restarts_and_any_one_empty_disk(
    get_runner, tmp_path, check_owner, policy
):
    with get_runner(SMALL, policy).open_cluster(tmp_path) as cluster:
        bank_name = fail_step_2(cluster, check_owner)
        check_restart_fails(cluster)
        for name in ORCHESTRATOR, HELPER, bank_name:
            shutil.rmtree(tmp_path / name)
            check_restart_fails(cluster)


@pytest.mark.parametrize(("check_owner", "policy"), [("servers", "defer"), ("bank", "wait")])
def test_run_resumes_only_after_every_holder_has_cleared(get_runner, tmp_path, check_owner, policy):
    runner = get_runner(SMALL, policy)
    with runner.open_cluster(tmp_path) as cluster:
        for last_holder in fail_step_2(cluster, check_owner), ORCHESTRATOR, HELPER:
            assert clear_failure(cluster, list_failure_holders(cluster) - {last_holder}) == 0
            assert list_failure_holders(cluster) == {last_holder}
            check_restart_fails(cluster)
        assert clear_failure(cluster, list_failure_holders(cluster)) == 0
        cluster.start_nodes()
        assert cluster.wait_for_exits(runner.silo_names) == [0, 0]
        assert cluster.read_results() == [runner.workspace.run_reference()] * 2


@pytest.mark.parametrize(
    ("check_owner", "is_cleared"), [("servers", False), ("bank", False), ("bank", True)]
)
def test_last_committed_model_is_releasable(get_runner, tmp_path, check_owner, is_cleared):
    runner = get_runner(SMALL)
    with runner.open_cluster(tmp_path) as cluster:
        fail_step_2(cluster, check_owner)
        if is_cleared:
            assert clear_failure(cluster, list_failure_holders(cluster)) == 0
        holders = list_failure_holders(cluster)
        cluster.start_nodes(steps=1)
        assert set(cluster.wait_for_exits(runner.list_nodes())) == {0}
    expected = runner.workspace.run_reference(1)
    if not is_cleared:
        del expected["validation"]
    assert cluster.read_results() == [expected] * 2
    assert list_failure_holders(cluster) == holders


def test_corrupt_file_counts_as_a_failure(get_runner, tmp_path):
    with get_runner(SMALL).open_cluster(tmp_path, "resumed") as cluster:
        (tmp_path / SILO / FAILED_CHECK_FILE_NAME).write_bytes(b"corrupt")
        cluster.start_nodes()
        assert cluster.wait_for_exits([ORCHESTRATOR]) == [EXIT_FINAL_FAILURE]
        assert "its file is corrupt" in cluster.read_output(ORCHESTRATOR)


@pytest.mark.parametrize("deviating_name", PEER_NAMES)
@pytest.mark.parametrize("substitute", ["replica", "deferral"])
def test_no_substitute_continues_for_a_bank_whose_check_failed(
    get_runner, tmp_path, substitute, deviating_name
):
    runner = get_runner(SMALL) if substitute == "replica" else get_runner(DEFERRING, "defer")
    interceptors = {
        f"{ORCHESTRATOR}/worker-0": FailCheck(runner, "bank"),
        deviating_name: HideFailure(runner, "bank"),
    }
    (tmp_path / NO_LATE_ABORTS_FILE_NAME).touch()
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors=interceptors)
        wait_for_failure(cluster, PEER_NAMES[deviating_name])
        cluster.stop_nodes([SILO])
        if substitute == "replica":
            cluster.start_nodes([f"{SILO}@1"])
        check_retry_is_refused(cluster, deviating_name)
        assert list_started_steps(cluster.control.read_history(), f"{SILO}@1") == []
        if deviating_name == ORCHESTRATOR:
            assert clear_failure(cluster, [HELPER]) == EXIT_FINAL_FAILURE  # It is still running.
            assert HELPER in list_failure_holders(cluster)


class AbortCheckpoint(FailCheck):
    """The orchestrator's first checkpoint stays open until a check has failed, and then aborts."""

    _has_aborted = False

    def handle_input(self, connection, message, payload):
        attempt = isinstance(message, messages.Done) and self.attempts[message.attempt_id]
        if not attempt or attempt.kind != "checkpoint" or self._has_aborted:
            super().handle_input(connection, message, payload)
            return
        self._has_aborted, failure = True, messages.Failure(attempt.id, "aborted checkpoint")
        self.call_after_event(
            {"node": ORCHESTRATOR, "kind": "failed_check"},
            lambda: self.deliver_message(connection, failure, payload),
        )


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("check_owner", CHECK_OWNERS)
def test_failed_step_beside_a_checkpoint_is_not_retried(get_runner, tmp_path, check_owner, policy):
    runner = get_runner(SMALL, policy)
    (tmp_path / NO_LATE_ABORTS_FILE_NAME).touch()
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={ORCHESTRATOR: AbortCheckpoint(runner, check_owner, 4)})
        assert cluster.wait_for_exits([ORCHESTRATOR, HELPER]) == [EXIT_FINAL_FAILURE] * 2
    reasons = [event.get("reason", "") for event in cluster.control.find_events(node=ORCHESTRATOR)]
    assert any(reason.startswith("aborted checkpoint (replica 0 of bank-") for reason in reasons)
    assert len(cluster.control.find_events(event="send", name="Propose", step=4)) == 1
    last_record = cluster.control.find_events(node=HELPER, event="record")[-1]
    assert last_record["position"][:2] == ["checkpoint", 3]


class IgnoreCheckShares(Interceptor):
    def handle_input(self, connection, message, payload):
        if not isinstance(message, messages.CheckShare):
            super().handle_input(connection, message, payload)


@pytest.mark.parametrize("policy", POLICIES)
def test_one_responsive_opener_is_enough(get_runner, tmp_path, policy):
    runner = get_runner(DEFERRING, policy)
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes((), dict.fromkeys(runner.silo_names[1:], IgnoreCheckShares()), steps=4)
        assert set(cluster.wait_for_exits(runner.silo_names)) == {0}
    assert {e["node"] for e in cluster.control.find_events(name="ChecksPassed")} == {SILO}
    if policy == "wait":  # Under `defer`, a loaded machine makes banks late.
        assert cluster.control.find_events(kind="dropped_attempt") == []


class PauseAtCheckShare(Interceptor):
    def handle_input(self, connection, message, payload):
        if isinstance(message, messages.CheckShare):
            self.record_event("pause", index=message.index)
            os.kill(os.getpid(), signal.SIGSTOP)
        super().handle_input(connection, message, payload)


def test_steps_commit_while_an_opener_is_paused(get_runner, tmp_path):
    with get_runner(DEFERRING, "defer").open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={"bank-001": PauseAtCheckShare()})
        pause = cluster.wait_for_event(event="pause")
        record = cluster.wait_for_event(node=HELPER, event="record", index=pause["index"] + 3)
    kind, _, row_counts, _ = record["position"]
    assert (kind, row_counts[1]) == ("step", 0)
