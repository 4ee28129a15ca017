"""Deviations of several messages: false early sums, forged parts, retries and false ends."""

import itertools
import json

import msgspec
import numpy as np
import pytest

from cluster.tampering.cases import HELPER, ORCHESTRATOR, PEER_NAMES, POLICIES, SILO
from cluster.tampering.deployments import DIVIDED, SMALL, SPARSE
from cluster.tampering.interceptors import RecordInput, create_model, get_stored_step
from cluster.tampering.node import NO_LATE_ABORTS_FILE_NAME, Interceptor
from cluster.tampering.runner import RESUMED_STEP
from duotrain.commit.replication.messages import ChainSynchronized
from duotrain.inspection.status import get_party_status
from duotrain.monitoring.status_files import EVENTS_FILE
from duotrain.protocol import data_messages, messages
from duotrain.ring.prg import SEED_BYTES
from duotrain.silo.sums.released_sums import MAX_SUM_COUNT
from duotrain.system.exit_status import EXIT_FINAL_FAILURE
from duotrain.training.model import Sum

pytestmark = pytest.mark.cluster

MARKER = data_messages.TaskWords(b"", data_messages.TaskId(0, 0, 0))
"""A bank ignores this message, because it names no attempt."""


class RecordMarker(RecordInput):
    def handle_input(self, connection, message, payload):
        super().handle_input(connection, message, payload)
        if message == MARKER:
            self.record_event("marker")


class FalsifyEarlySum(Interceptor):
    """One bank gets a false early sum of `step`, and no RecordDelivery until it has used that sum.

    Sums of unknown attempts then displace the false one, so that the bank requests the true one.
    """

    def __init__(self, bank_name, step):
        self._bank_name, self._step = bank_name, step
        self._releases = []

    def handle_input(self, connection, message, payload):
        super().handle_input(connection, message, payload)
        is_term = isinstance(message, data_messages.Contribution) and message.name is Sum.SILO
        is_target = connection.peer_name == self._bank_name
        if is_term and is_target and self.get_step(message) == self._step + 1:
            for number in range(MAX_SUM_COUNT):
                seed = data_messages.ReleaseSeed(bytes([number]), self._step + 2, bytes(SEED_BYTES))
                self.send_message(connection, seed)
            self.send_message(connection, MARKER)

    def handle_output(self, connection, message, *arrays):
        is_target = connection.peer_name == self._bank_name
        if is_target and isinstance(message, data_messages.ReleasedPart):
            arrays = [array + 2**30 * (message.step == self._step) for array in arrays]
        if is_target and isinstance(message, messages.RecordDelivery):
            position = message.record.step, message.record.kind
            if position > (self._step - 1, "step"):
                self._releases.append((connection, message, *arrays))
                self.call_after_event({"event": "marker"}, self._send_releases)
                return
        super().handle_output(connection, message, *arrays)

    def _send_releases(self):
        while self._releases:
            self.send_message(*self._releases.pop(0))


def check_no_digest_follows(runner, directory, bank_name, step):
    with runner.open_cluster(directory) as cluster:
        interceptors = {ORCHESTRATOR: FalsifyEarlySum(bank_name, step), bank_name: RecordMarker()}
        cluster.start_nodes(interceptors=interceptors)
        assert cluster.wait_for_exits([bank_name]) == [EXIT_FINAL_FAILURE]
    assert cluster.control.find_events(node=bank_name, name="Contribution", step=step + 1)
    assert cluster.control.find_events(node=bank_name, name="Done", step=step + 1) == []
    assert "does not match record" in cluster.read_output(bank_name)


def test_no_digest_covers_a_false_early_sum(get_runner, tmp_path):
    check_no_digest_follows(get_runner(SPARSE), tmp_path, SILO, step=2)


def test_delayed_validation_does_not_confirm_a_false_early_sum(get_runner, tmp_path):
    """A bank without rows in the step after a validation can run ahead of that validation too."""
    runner = get_runner(SPARSE)
    records = runner.run_honestly("new").find_events("record")
    positions = [
        e["position"] for e in records if (e["node"], e["position"][0]) == (HELPER, "step")
    ]
    step = next(
        step
        for (_, step, counts, _), (_, _, next_counts, _) in itertools.pairwise(positions[1:])
        if step % 3 == 1 and not counts[1] and next_counts[1]
    )
    check_no_digest_follows(runner, tmp_path, "bank-001", step)


class FalsifyEarlySummary(Interceptor):
    """Alters what bank-000 gets before a validation's commit. The record has the true summary."""

    def __init__(self, mutation):
        self._mutation = mutation

    def handle_output(self, connection, message, *arrays):
        if connection.peer_name == SILO and getattr(message, "is_validation", False):
            match message, self._mutation:
                case data_messages.ReleasedPart(), "last-word":
                    arrays = [np.concatenate(arrays)]
                    arrays[0][-1:] += 1
                case data_messages.ReleasedPart(), "all-words":
                    arrays = [np.zeros_like(array) for array in arrays]
                case data_messages.ReleaseSeed(), "seed":
                    message = msgspec.structs.replace(message, seed=bytes(SEED_BYTES))
        super().handle_output(connection, message, *arrays)


@pytest.mark.parametrize("mutation", ["last-word", "all-words", "seed"])
def test_false_early_summary_halts_the_bank_at_the_record(get_runner, tmp_path, mutation):
    """The bank halts at the same record whether the unmasked words are plausible or uniform."""
    runner = get_runner(SMALL)
    records = runner.run_honestly("new").find_events("record")
    index = next(event["index"] for event in records if event["position"][0] == "validation")
    part = create_model(runner).list_parts("validation", Sum.SILO)[0]
    sender_name = (ORCHESTRATOR, HELPER)[part.primary_index]
    with runner.open_cluster(tmp_path) as cluster:
        # A bank also answers an abort with Failure, and load can make the other bank late.
        (cluster.control.directory / NO_LATE_ABORTS_FILE_NAME).touch()
        cluster.start_nodes(interceptors={sender_name: FalsifyEarlySummary(mutation)})
        assert cluster.wait_for_exits([SILO]) == [EXIT_FINAL_FAILURE]
    assert f"the workers' sum does not match record {index}" in cluster.read_output(SILO)
    assert cluster.control.find_events(node=SILO, event="apply", index=index) == []
    assert cluster.control.find_events(node=SILO, name="Failure") == []


class ForgePart(Interceptor):
    """Sends the other server's part of step 2. The true one lacks a seed, and never follows."""

    def __init__(self, part, recipient):
        self._part, self._recipient = part, recipient
        self._has_forged = False

    def handle_input(self, connection, message, payload):
        if not isinstance(message, data_messages.TermSeed) or self.get_step(message) != 2:
            super().handle_input(connection, message, payload)
        elif connection.peer_name == self._recipient:
            self._send_part(message.attempt_id)

    def handle_output(self, connection, message, *arrays):
        super().handle_output(connection, message, *arrays)
        if isinstance(message, messages.Accept | messages.Announce) and self._recipient != SILO:
            attempt = next(reversed(self.attempts.values()))
            if attempt.step == 2:
                self._send_part(attempt.id)

    def _send_part(self, attempt_id):
        if not self._has_forged:
            self._has_forged, words = True, np.zeros(self._part.size, np.int64)
            header = data_messages.ReleasedPart(attempt_id, 2, self._part.part_index)
            self.send_message(self.connections[self._recipient], header, words)


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize(
    ("server_name", "recipient"), [*PEER_NAMES.items(), (ORCHESTRATOR, SILO), (HELPER, SILO)]
)
def test_part_from_the_wrong_server_is_refused(
    get_runner, tmp_path, server_name, recipient, policy
):
    runner = get_runner(DIVIDED, policy)
    parts = create_model(runner).list_released_parts("step")
    part = next(part for part in parts if part.primary_index == (server_name == ORCHESTRATOR))
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={server_name: ForgePart(part, recipient)})
        assert cluster.wait_for_exits([recipient]) == [EXIT_FINAL_FAILURE]
    assert ("wrong sender" if recipient == SILO else "wrong server") in cluster.read_output(
        recipient
    )
    assert get_stored_step(cluster, PEER_NAMES[server_name]) < 2


class DropAttempts(Interceptor):
    """The orchestrator drops step 2, each time after bank-000 has computed it."""

    def __init__(self, drop_count):
        self._remaining_count = drop_count

    def handle_input(self, connection, message, payload):
        is_done = isinstance(message, messages.Done) and connection.peer_name == SILO
        if is_done and self.get_step(message) == 2 and self._remaining_count:
            self._remaining_count -= 1
            message = messages.Failure(message.attempt_id, "retry")
        super().handle_input(connection, message, payload)


@pytest.mark.parametrize("policy", POLICIES)
def test_helper_and_banks_count_dropped_attempts_across_restarts(get_runner, tmp_path, policy):
    runner = get_runner(SMALL, policy)
    with runner.open_cluster(tmp_path) as cluster:
        for interceptors, steps in ({ORCHESTRATOR: DropAttempts(3)}, 3), ({}, None):
            cluster.start_nodes((), interceptors, steps)
            assert set(cluster.wait_for_exits(runner.list_nodes())) == {0}
    for name in HELPER, *runner.silo_names:
        events = map(json.loads, (tmp_path / name / EVENTS_FILE).read_text().splitlines())
        drops = [event for event in events if event["event"] == "dropped_attempt"]
        assert len({drop["attempt"] for drop in drops if drop["step"] == 2}) == 3
        assert [drop["count"] for drop in drops] == list(range(1, len(drops) + 1))
        assert get_party_status(tmp_path / name).dropped_attempt_count == len(drops)


class EndRunEarly(Interceptor):
    """The helper tells the orchestrator or the banks that the run ended at its last release."""

    def __init__(self, step):
        self._step = step

    def handle_output(self, connection, message, *arrays):
        super().handle_output(connection, message, *arrays)
        if isinstance(message, ChainSynchronized) and self._step:
            self.send_message(connection, messages.RunEnded(message.head_hash, self._step, True))

    def handle_input(self, connection, message, payload):
        super().handle_input(connection, message, payload)
        is_first = not self.control.find_events(node=HELPER, name="Finish")
        has_export = isinstance(message, messages.Applied) and message.index == RESUMED_STEP + 2
        if has_export and is_first and not self._step:
            self.send_message(connection, messages.Finish())


@pytest.mark.parametrize(
    ("claimed_step", "exit_status"), [(RESUMED_STEP, EXIT_FINAL_FAILURE), (4, 0), (None, 0)]
)
def test_helper_cannot_end_the_run_at_an_earlier_release(
    get_runner, tmp_path, claimed_step, exit_status
):
    runner = get_runner(SMALL)
    with runner.open_cluster(tmp_path, "resumed") as cluster:
        cluster.start_nodes(interceptors={HELPER: EndRunEarly(claimed_step)})
        assert cluster.wait_for_exits([ORCHESTRATOR]) == [exit_status]
    assert exit_status or cluster.read_results() == [runner.workspace.run_reference()] * 2
