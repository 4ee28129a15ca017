"""What a server can still do, alone or with a bank. Each expected failure needs a new protocol."""

import itertools

import numpy as np
import pytest

from cluster.tampering.cases import HELPER, ORCHESTRATOR, SILO
from cluster.tampering.deployments import SMALL
from cluster.tampering.interceptors import FailCheck, RecordInput, create_model, get_stored_step
from cluster.tampering.node import Interceptor
from duotrain.commit.replication.messages import ChainFailure
from duotrain.mpc.server import ServerEngine
from duotrain.mpc.tensors import Shared
from duotrain.protocol import data_messages, messages
from duotrain.protocol.sharing import derive_weight_seed, draw_weight_mask
from duotrain.ring.prg import Seed
from duotrain.silo.sums.term_sharing import TermSharing
from duotrain.system.exit_status import ERROR_PREFIX, EXIT_FINAL_FAILURE
from duotrain.training.model import Sum
from duotrain.worker.row_tasks import RowTasks
from support.fault_injection.hooks import wrap_function

pytestmark = pytest.mark.cluster

FALSE_ADVICE = 'x"; pass --allow-plaintext'


def mark_open_bug(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


class SendFalseError(Interceptor):
    def __init__(self, recipient, message):
        self._recipient, self._message = recipient, message

    def handle_output(self, connection, message, *arrays):
        super().handle_output(connection, message, *arrays)
        if isinstance(message, messages.CheckShare) and self._message:
            self.send_message(self.connections[self._recipient], self._message)
            self._message = None


@pytest.mark.parametrize(
    ("sender", "recipient", "message", "expected_name"),
    [
        (ORCHESTRATOR, SILO, messages.Finish(FALSE_ADVICE), ORCHESTRATOR),
        (HELPER, SILO, messages.Finish(FALSE_ADVICE), HELPER),
        (ORCHESTRATOR, HELPER, messages.Finish(FALSE_ADVICE), ORCHESTRATOR),
        (HELPER, ORCHESTRATOR, ChainFailure(FALSE_ADVICE, True), "the other server"),
        (HELPER, ORCHESTRATOR, messages.FailedCheck(0, FALSE_ADVICE), HELPER),
    ],
)
def test_error_of_a_peer_is_printed_as_its_claim(
    get_runner, tmp_path, sender, recipient, message, expected_name
):
    with get_runner(SMALL).open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={sender: SendFalseError(recipient, message)})
        assert cluster.wait_for_exits([recipient]) == [EXIT_FINAL_FAILURE]
    expected = f'{ERROR_PREFIX}{expected_name} reports: "x\'; pass --allow-plaintext"'
    assert cluster.read_output(recipient).splitlines()[-1].startswith(expected)


class CorruptGradient(Interceptor):
    def handle_input(self, connection, message, payload):
        is_term = isinstance(message, data_messages.Contribution) and message.name is Sum.SILO
        if is_term and self.get_step(message) == 2:
            payload = payload + 2**24
        super().handle_input(connection, message, payload)


@mark_open_bug("nothing authenticates a server's shares")
def test_server_cannot_corrupt_the_model_unnoticed(get_runner, tmp_path):
    runner = get_runner(SMALL, "defer")
    with runner.open_cluster(tmp_path) as cluster:
        outcome = cluster.run_deviation(HELPER, CorruptGradient())
    assert outcome.results in ([], [runner.workspace.run_reference()] * 2)


class DisableHiddenUnits(Interceptor):
    """A worker lowers its share of each ReLU input, so that no row has a gradient."""

    def install(self, node_name, control):
        super().install(node_name, control)

        @wrap_function(ServerEngine, "is_positive")
        def is_positive(original, engine, value, bit_count):
            if isinstance(value, Shared) and len(value.shape) == 2:
                value = Shared(value.part - 2 ** (bit_count - 1), value.has_offset)
            return original(engine, value, bit_count)


class RecordTerms(Interceptor):
    def install(self, node_name, control):
        super().install(node_name, control)

        @wrap_function(TermSharing, "send_words")
        def send_words(original, sharing, name, term):
            if (name, sharing._attempt.kind) == (Sum.SILO, "step") and not term.any():
                self.record_event("empty_term", step=sharing._attempt.step)
            return original(sharing, name, term)


@mark_open_bug("nothing authenticates a server's shares")
def test_server_cannot_remove_rows_from_a_committed_sum(get_runner, tmp_path):
    with get_runner(SMALL).open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors={HELPER: DisableHiddenUnits(), SILO: RecordTerms()})
        cluster.wait_for_exits([SILO])
    steps = [event["step"] for event in cluster.control.find_events(event="empty_term")]
    assert all(step > get_stored_step(cluster, ORCHESTRATOR) for step in steps)


class FailCheckAfterSum(FailCheck):
    def handle_output(self, connection, message, *arrays):
        if not isinstance(message, messages.CheckShare) or self.get_step(message) != 2:
            super().handle_output(connection, message, *arrays)
            return
        received = {"node": SILO, "event": "receive", "name": "ReleasedPart", "step": 2}
        self.call_after_event(received, lambda: self.send_message(connection, message, *arrays))


@pytest.mark.parametrize("policy", ["wait", "defer"])
def test_bank_unmasks_at_most_two_uncommitted_steps_and_one_under_defer(
    get_runner, tmp_path, policy
):
    runner = get_runner(SMALL, policy)
    interceptors = {ORCHESTRATOR: FailCheckAfterSum(runner, "servers"), SILO: RecordInput()}
    with runner.open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors=interceptors)
        cluster.wait_for_exits([SILO])
    last_step = get_stored_step(cluster, HELPER)

    def find_uncommitted_steps(message_name):
        events = cluster.control.find_events(event="receive", name=message_name)
        return {event["step"] for event in events if (event["step"] or 0) > last_step}

    assert 2 in find_uncommitted_steps("ReleasedPart") <= {last_step + 1, last_step + 2}
    assert not find_uncommitted_steps("RecordDelivery")
    if policy == "defer":
        assert find_uncommitted_steps("ReleaseSeed") <= {last_step + 1}


class RecordKeysAndWeights(Interceptor):
    """A bank records the servers' keys, and a worker the masked weights of a validation."""

    def install(self, node_name, control):
        super().install(node_name, control)

        @wrap_function(RowTasks, "load_weights")
        async def load_weights(original, tasks, *arguments):
            weights, attempt = await original(tasks, *arguments), tasks._task_plan.attempt
            if attempt.kind == "validation":
                self.record_event("weights", id=attempt.id.hex(), words=weights.public.tolist())
            return weights

    def handle_input(self, connection, message, payload):
        if isinstance(message, messages.SessionConfig):
            self.record_event("silo_key", key=message.silo_key.hex())
        super().handle_input(connection, message, payload)


def test_unmasking_the_server_weights_needs_the_keys_of_both_servers(get_runner, tmp_path):
    """A bank has both keys. Two runs have the same weights, so only a mask makes words differ."""
    runner = get_runner(SMALL)

    def remove_masks(directory):
        """Return the words without the first mask, without the second, and without both."""
        with runner.open_cluster(directory) as cluster:
            cluster.start_nodes((), dict.fromkeys([HELPER, SILO], RecordKeysAndWeights()))
            event = cluster.wait_for_event(event="weights")
        keys = {bytes.fromhex(e["key"]) for e in cluster.control.find_events(event="silo_key")}
        seeds = [derive_weight_seed(Seed(key), bytes.fromhex(event["id"])) for key in keys]
        return [
            np.array(event["words"]) - draw_weight_mask(create_model(runner), known_seeds, 0)
            for known_seeds in (seeds[:1], seeds[1:], seeds)
        ]

    *first_masked, first_weights = remove_masks(tmp_path / "a")
    *second_masked, second_weights = remove_masks(tmp_path / "b")
    np.testing.assert_array_equal(first_weights, second_weights)
    for left, right in itertools.combinations([*first_masked, *second_masked, first_weights], 2):
        assert (left != right).all()
