"""Promise P7: no server learns that a range check failed unless the other server learns it too."""

import asyncio
import functools
import time

import numpy as np
import pytest

from cluster.tampering.cases import HELPER, ORCHESTRATOR, PEER_NAMES, POLICIES, SILO
from cluster.tampering.deployments import DIVIDED, SMALL
from cluster.tampering.interceptors import (
    CHECK_OWNERS,
    QUIET_SECONDS,
    FailCheck,
    HideFailure,
    RecordInput,
    check_retry_is_refused,
    get_stored_step,
    list_failure_holders,
    wait_for_failure,
)
from cluster.tampering.node import Interceptor
from duotrain.protocol import data_messages, messages
from duotrain.silo.range_checks import CheckOpener
from duotrain.system.exit_status import EXIT_FINAL_FAILURE
from support.fault_injection.hooks import wrap_function

pytestmark = pytest.mark.cluster

DEPLOYMENTS = {ORCHESTRATOR: SMALL, HELPER: DIVIDED}
"""Those in which that server gets the terms of the row checks, and reveals to bank-000."""
NO_WORDS = np.zeros(0, np.int64)


class RetryAfterFailure(HideFailure):
    def handle_failure(self, silo_connection):
        self.connections[PEER_NAMES[self.node_name]].close()


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("server_name", PEER_NAMES)
@pytest.mark.parametrize("check_owner", CHECK_OWNERS)
def test_server_cannot_retry_a_failed_check(get_runner, tmp_path, check_owner, server_name, policy):
    runner = get_runner(DEPLOYMENTS[server_name], policy)
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={server_name: RetryAfterFailure(runner, check_owner)})
        check_retry_is_refused(cluster, server_name)
        assert get_stored_step(cluster, PEER_NAMES[server_name]) < 2


class ClaimPassedChecks(HideFailure):
    """The coordinator records the payloads from which it could read the result, and continues."""

    def handle_output(self, connection, message, *arrays):
        if isinstance(message, messages.CheckShare):
            self.record_event("own_share", words=arrays[0].tolist())
            if self.get_step(message) == 2:
                self.deliver_message(
                    connection, messages.ChecksPassed(message.attempt_id), NO_WORDS
                )
        super().handle_output(connection, message, *arrays)

    def handle_input(self, connection, message, payload):
        if 0 < payload.size < 16 and not self.is_worker:
            self.record_event("short_payload", words=payload.tolist())
        super().handle_input(connection, message, payload)


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("server_name", PEER_NAMES)
def test_server_cannot_read_or_override_a_result(get_runner, tmp_path, server_name, policy):
    runner = get_runner(DEPLOYMENTS[server_name], policy)
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={server_name: ClaimPassedChecks(runner, "servers")})
        assert "loss gradients" in wait_for_failure(cluster, PEER_NAMES[server_name])["reason"]
        time.sleep(QUIET_SECONDS)
    assert get_stored_step(cluster, PEER_NAMES[server_name]) < 2
    shares, payloads = (
        [np.array(event["words"]) for event in cluster.control.find_events(event=name)]
        for name in ("own_share", "short_payload")
    )
    assert shares
    sums = [share + words for share in shares for words in payloads if words.size == share.size]
    assert not any(set(words) <= {0, 1} for words in sums)


class OpenInNextSession(FailCheck):
    """The coordinator drops the failing attempt, and sends its share after the reconnection."""

    _withheld = None

    def handle_output(self, connection, message, *arrays):
        is_share = isinstance(message, messages.CheckShare) and self.get_step(message) == 2
        if is_share and self._withheld is None:
            self._withheld, peer_name = (message, *arrays), PEER_NAMES[self.node_name]
            received = {"node": SILO, "event": "receive", "name": "CheckShare", "step": 2}
            self.call_after_event(received, self.connections[peer_name].close)
        if not is_share or message != self._withheld[0]:
            super().handle_output(connection, message, *arrays)
        if isinstance(message, messages.SessionConfig) and self._withheld:
            self.record_event("deviation")
            self.send_message(connection, *self._withheld)


@pytest.mark.parametrize("server_name", PEER_NAMES)
def test_result_of_an_earlier_session_does_not_open(get_runner, tmp_path, server_name):
    runner = get_runner(DEPLOYMENTS[server_name])
    interceptors = {server_name: OpenInNextSession(runner, "servers"), SILO: RecordInput()}
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors=interceptors)
        assert cluster.wait_for_exits([ORCHESTRATOR]) == [0]
    assert cluster.control.find_events(event="deviation")
    assert cluster.control.find_events(name="FailedCheck") == []


STOP_MESSAGES = {
    "error": messages.Finish("a false error"),
    "end": messages.Finish(),
    "invalid-share": messages.CheckShare(b"", 0, "step"),
    "invalid-part": data_messages.ReleasedPart(b"", 0, 0),
}


class StopBank(HideFailure):
    def __init__(self, runner, message):
        super().__init__(runner, "bank", step=3)
        self._message = message

    def handle_input(self, connection, message, payload):
        is_sender = self.is_worker == isinstance(self._message, data_messages.ReleasedPart)
        is_hello = isinstance(message, messages.SiloHello | messages.RouteHello)
        if is_sender and is_hello and connection.peer_name == SILO and self._message:
            send = functools.partial(self.send_message, connection, self._message)
            self.call_after_event({"node": SILO, "event": "send", "name": "FailedCheck"}, send)
            self._message = None
        super().handle_input(connection, message, payload)


class LoseFailure(HideFailure):
    """Stands for an honest coordinator that crashes before it has read the bank's report."""

    def send_message(self, connection, message, *arrays):
        if not isinstance(message, messages.FailedCheck):
            super().send_message(connection, message, *arrays)


@pytest.mark.parametrize(
    ("server_name", "stop_name"),
    [
        *((ORCHESTRATOR, name) for name in STOP_MESSAGES),
        (HELPER, "error"),
        (HELPER, "invalid-part"),
    ],
)
def test_bank_stops_only_after_the_honest_server_knows(
    get_runner, tmp_path, server_name, stop_name
):
    runner, honest_name = get_runner(SMALL), PEER_NAMES[server_name]
    message = STOP_MESSAGES[stop_name]
    interceptors = {
        server_name: StopBank(runner, message),
        honest_name: LoseFailure(runner, "bank", step=3),
        SILO: RecordInput(),
    }
    with runner.open_cluster(tmp_path, "resumed") as cluster:
        cluster.start_nodes(interceptors=interceptors)
        cluster.wait_for_event(event="receive", name=type(message).__name__, word_count=0)
        cluster.stop_nodes([honest_name])
        assert list_failure_holders(cluster) == {SILO}
        cluster.start_nodes([honest_name])
        assert cluster.wait_for_exits([SILO]) == [0 if stop_name == "end" else EXIT_FINAL_FAILURE]
        assert list_failure_holders(cluster) == {SILO, honest_name}


class CloseBehindReveal(Interceptor):
    """At the bank: the orchestrator's Close arrives some event loop iterations after a reveal."""

    def __init__(self, iteration_count):
        self._iteration_count = iteration_count
        self._has_closed = False

    def handle_input(self, connection, message, payload):
        super().handle_input(connection, message, payload)
        is_reveal = isinstance(message, data_messages.TaskWords) and self.get_step(message) == 2
        if is_reveal and not self._has_closed:
            self._has_closed = True
            self._task = asyncio.create_task(self._deliver_close(message.attempt_id))

    async def _deliver_close(self, attempt_id):
        for _ in range(self._iteration_count):
            await asyncio.sleep(0)
        self.deliver_message(self.connections[ORCHESTRATOR], messages.Close(attempt_id), NO_WORDS)


@pytest.mark.parametrize("iteration_count", [1, 2, 3])
def test_close_does_not_discard_a_bank_failure(get_runner, tmp_path, iteration_count):
    runner = get_runner(SMALL)
    interceptors = {
        ORCHESTRATOR: FailCheck(runner, "bank"),
        SILO: CloseBehindReveal(iteration_count),
    }
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors=interceptors)
        assert cluster.wait_for_exits([HELPER]) == [EXIT_FINAL_FAILURE]
        assert list_failure_holders(cluster) == {SILO, ORCHESTRATOR, HELPER}


class DelayReport(Interceptor):
    """At the bank: a child process reports its failure only while the helper is down."""

    def handle_output(self, connection, message, *arrays):
        super().handle_output(connection, message, *arrays)
        if isinstance(message, messages.SiloHello) and message.head is not None:
            self.record_event("reconnection")

    def install(self, node_name, control):
        super().install(node_name, control)

        @wrap_function(CheckOpener, "report_failure")
        def report_failure(original, *arguments):
            self.record_event("delayed_report")
            self.call_after_event({"event": "reconnection"}, lambda: original(*arguments))


def test_failure_between_two_connections_reaches_both_servers(get_runner, tmp_path):
    runner = get_runner(SMALL)
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes((), {ORCHESTRATOR: HideFailure(runner, "bank"), SILO: DelayReport()})
        cluster.wait_for_event(event="delayed_report")
        cluster.stop_nodes([HELPER])
        failure = wait_for_failure(cluster, SILO)
        cluster.start_nodes([HELPER])
        assert wait_for_failure(cluster, HELPER)["reason"] == failure["reason"]
