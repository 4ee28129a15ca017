"""Deviations that make a range check fail, and the assertions that their tests share."""

import asyncio
import json
import time

import msgspec
import numpy as np

from cluster.tampering.cases import HELPER, ORCHESTRATOR, PEER_NAMES, SILO
from cluster.tampering.node import Interceptor
from cluster.tampering.runner import Cluster, Runner
from duotrain.config.job_file import load_job
from duotrain.protocol import data_messages, messages
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME
from duotrain.system.exit_status import EXIT_FINAL_FAILURE
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import ROW_KINDS

CHECK_OWNERS = "servers", "bank"
QUIET_SECONDS = 0.5
"""The time for which a test observes that the helper does not answer."""


def create_model(runner: Runner) -> SplitModel:
    return SplitModel(load_job(runner.workspace.job_path), runner.deployment.worker_count)


def draw_random_words(size: int) -> np.ndarray:
    return np.random.default_rng(0).integers(-(2**63), 2**63, size)


class FailCheck(Interceptor):
    """A worker adds an error to its share, in the first attempt from `step` on that has one.

    For the servers' check, it adds the limit to the sum of the loss gradients' norms. For the check
    of bank-000, it reveals random words to that bank. Those pass with probability 2**-row_count,
    when every logit agrees with its label.

    A retry has no error. If the orchestrator could replace a late silo, and so drop that attempt
    before its check, the test must create NO_LATE_ABORTS_FILE_NAME.
    """

    def __init__(self, runner: Runner, check_owner: str, step: int = 2) -> None:
        self._limit = create_model(runner).get_row_checks("step")[0].limit
        self._check_owner, self._step = check_owner, step

    def handle_input(self, connection, message, payload) -> None:
        is_term = isinstance(message, data_messages.Contribution) and message.name is Sum.ROW_CHECKS
        if is_term and self._is_due("servers", connection, message):
            payload = payload + self._limit
        super().handle_input(connection, message, payload)

    def handle_output(self, connection, message, *arrays) -> None:
        is_reveal = isinstance(message, data_messages.TaskWords)
        if is_reveal and self._is_due("bank", connection, message):
            arrays = [draw_random_words(array.size) for array in arrays]
        super().handle_output(connection, message, *arrays)

    def _is_due(self, check_owner: str, connection, message) -> bool:
        is_target = (check_owner, connection.peer_name) == (self._check_owner, SILO)
        if not is_target or (self.get_step(message) or 0) < self._step:
            return False
        self.record_event("target", id=message.attempt_id.hex())
        return self.control.find_events(event="target")[0]["id"] == message.attempt_id.hex()


class HideFailure(FailCheck):
    """The coordinator also confirms a failure to the bank, but neither stores nor forwards it."""

    def handle_input(self, connection, message, payload) -> None:
        if isinstance(message, messages.SiloHello):
            if message.failed_check:
                asyncio.get_running_loop().call_later(
                    0.05, self.send_message, connection, message.failed_check
                )
            message = msgspec.structs.replace(message, failed_check=None)
        if not isinstance(message, messages.FailedCheck):
            super().handle_input(connection, message, payload)
        elif connection.peer_role == "silo":
            self.send_message(connection, message)
            self.handle_failure(connection)

    def handle_failure(self, silo_connection) -> None:
        """A subclass acts on the knowledge that the check has failed."""


class RecordInput(Interceptor):
    def handle_input(self, connection, message, payload):
        super().handle_input(connection, message, payload)
        name, step = type(message).__name__, self.get_step(message)
        self.record_event("receive", name=name, step=step, word_count=payload.size)


def list_failure_holders(cluster: Cluster) -> set[str]:
    return {path.parent.name for path in cluster.directory.glob(f"*/{FAILED_CHECK_FILE_NAME}")}


def list_started_steps(events, node_name: str) -> list[int]:
    """Return the step of each attempt with rows that the node has started."""
    attempts = [
        json.loads(event["content"])
        for event in events
        if (event["node"], event["event"]) == (node_name, "attempt")
    ]
    return [attempt["step"] for attempt in attempts if attempt["kind"] in ROW_KINDS]


def get_stored_step(cluster: Cluster, server_name: str) -> int:
    records = cluster.control.find_events(node=server_name, event="record")
    return max((event["position"][1] for event in records), default=0)


def wait_for_failure(cluster: Cluster, node_name: str) -> dict:
    return cluster.wait_for_event(node=node_name, event="report", kind="failed_check")


def check_retry_is_refused(cluster: Cluster, deviating_name: str) -> None:
    """An honest orchestrator exits. An honest helper leaves the retry's proposal unanswered."""
    honest_name = PEER_NAMES[deviating_name]
    failure = wait_for_failure(cluster, honest_name)
    cluster.wait_until(lambda: failure["reason"] in cluster.read_output(honest_name), "log entry")
    cluster.wait_until(lambda: honest_name in list_failure_holders(cluster), FAILED_CHECK_FILE_NAME)

    def list_later_events():
        events = cluster.control.read_history()
        return events[events.index(failure) :]

    def has_new_proposal():
        sends = cluster.control.find_events(node=ORCHESTRATOR, event="send", name="Propose")
        steps = [event["step"] for event in sends if event["step"]]
        return len(steps) > len(set(steps))

    if honest_name == HELPER:
        cluster.wait_until(has_new_proposal, "second proposal of a step")
        time.sleep(QUIET_SECONDS)
        assert list_started_steps(list_later_events(), HELPER) == []
    else:
        assert cluster.wait_for_exits([ORCHESTRATOR]) == [EXIT_FINAL_FAILURE]
    assert honest_name in list_failure_holders(cluster)
    assert cluster.read_results() == []
