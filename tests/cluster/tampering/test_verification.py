"""A bank passes a verification run only with central training's model, whatever one server does."""

import os
import shutil
import signal
from collections import Counter
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from cluster.tampering.cases import HELPER, ORCHESTRATOR, SILO
from cluster.tampering.deployments import DEFERRING, SMALL
from cluster.tampering.node import Interceptor
from cluster.tampering.runner import compute_once
from cluster.tampering.test_failed_checks import PauseAtCheckShare
from cluster.tampering.test_undetected_deviations import CorruptGradient, DisableHiddenUnits
from cluster.tampering.verification import audit_cluster, open_verification, verify_cluster
from duotrain.commit.record import SERVER_NAMES, decode_record, encode_record
from duotrain.config.job_file import load_job
from duotrain.inspection.step_log import iterate_steps
from duotrain.protocol.messages import Finish
from duotrain.system.exit_status import EXIT_FINAL_FAILURE
from duotrain.training import programs
from duotrain.training.central.plain_rows import create_central_model
from duotrain.training.model import Sum
from duotrain.verification import messages
from duotrain.verification.bank import UNFINISHED_REASON
from duotrain.verification.result import get_verification_directory, read_signed_result
from duotrain.verification.tags import TaggedSum
from support.fault_injection.hooks import wrap_function

pytestmark = pytest.mark.cluster

OTHER_SILO = "bank-001"
STEP_2_SUM_INDEX = 3
"""The row counts, the setup and step 1 precede it."""


def copy_trained_run(runner, directory, server_name=HELPER, deviation_type=Interceptor):
    """Return a stand-in for a closed cluster that has trained in `directory`."""

    def train(path):
        with runner.open_cluster(path) as cluster:
            assert len(cluster.run_deviation(server_name, deviation_type()).results) == 2
        return path

    name = f"trained-{server_name}-{deviation_type.__name__}"
    source = compute_once(runner.directory / name, train)
    for party_name in *SERVER_NAMES, *runner.silo_names:
        shutil.copytree(source / party_name, directory / party_name)
    return SimpleNamespace(runner=runner, directory=directory)


def test_honest_run_passes_with_a_signed_result(get_runner, tmp_path):
    runner = get_runner(SMALL)
    expected = runner.workspace.run_reference()
    with open_verification(copy_trained_run(runner, tmp_path)) as cluster:
        cluster.start_parties()
        assert set(cluster.wait_for_exits([*SERVER_NAMES, *runner.silo_names])) == {0}
    assert len({result.head_hash for result in cluster.list_results()}) == 1
    assert audit_cluster(cluster) == (set(), True)
    for name in runner.silo_names:
        signed = read_signed_result(tmp_path / name)
        result = signed.result
        assert (result.state, result.silo_name, result.step) == ("passed", name, 4)
        assert result.model_digest == result.replay_digest == expected["model_digest"]
        assert result.validation == expected["validation"]
        signers = [x for x, pems in runner.certificates.items() if signed.is_signed_by(pems)]
        assert signers == [name]
        forged = msgspec.structs.replace(signed, result=msgspec.structs.replace(result, step=5))
        assert not forged.is_signed_by(runner.certificates[name])
        assert not list(get_verification_directory(tmp_path / name).glob("snapshot-*"))


class CorruptSum(Interceptor):
    """A worker alters its server's share of one sum, in the task that finishes the sum."""

    function_name, argument_index, word_index = "", 0, 0

    def install(self, node_name, control):
        super().install(node_name, control)

        @wrap_function(programs, self.function_name)
        def reduce_sum(original, *arguments):
            if self.is_worker:
                arguments[self.argument_index].part[self.word_index] += 1
            return original(*arguments)


class CorruptStatistics(CorruptSum):
    function_name, argument_index, word_index = "reduce_setup_sum", 2, 1


class CorruptMetrics(CorruptSum):
    function_name, argument_index, word_index = "propagate_carries", 1, 1


@pytest.mark.parametrize(
    ("deviation_type", "expected_reason"),
    [
        (CorruptGradient, "the weights after step 4 differ"),
        (DisableHiddenUnits, "the weights after step 4 differ"),
        (CorruptStatistics, "the weights after step 4 differ"),
        (CorruptMetrics, "the validation's"),
    ],
)
def test_deviation_in_training_fails_every_bank(
    get_runner, tmp_path, deviation_type, expected_reason
):
    runner = get_runner(SMALL, "defer")
    with open_verification(copy_trained_run(runner, tmp_path, HELPER, deviation_type)) as cluster:
        cluster.start_parties()
        assert set(cluster.wait_for_exits(runner.silo_names)) == {EXIT_FINAL_FAILURE}
    for result in cluster.list_results():
        assert (result.state, expected_reason in result.reason) == ("failed", True)
        assert result.replay_digest == runner.workspace.compute_reference_digest()
        assert result.reason in cluster.read_output(result.silo_name).splitlines()[-1]
    assert audit_cluster(cluster) == ({"verification"}, False)


class AlterVerification(Interceptor):
    """Alters what the node sends for the sum of step 2, or its key."""

    def __init__(self, action):
        self._action, self._totals = action, {}

    def handle_output(self, connection, message, *arrays):
        action, name = self._action, connection.peer_name
        if isinstance(message, messages.TotalHalf):
            totals = self._totals.setdefault(name, [])
            totals.append(arrays[0].copy())
            if len(totals) == STEP_2_SUM_INDEX + 1:
                altered_totals = {
                    "highest bit": totals[-1] ^ -(2**63) * (np.arange(len(totals[-1])) == 1),
                    "one bank": totals[-1] + (name == SILO),
                    "earlier sum": totals[-2],
                    "short sum": totals[-1][1:],
                }
                arrays = (altered_totals.get(action, totals[-1]),)
                message = Finish() if action == "early end" else message
        elif isinstance(message, messages.PadSum) and action == "pads":
            arrays = (arrays[0] + (message.sum_index == STEP_2_SUM_INDEX),)
        elif isinstance(message, messages.AttemptStart) and action == "other key" and name == SILO:
            message = msgspec.structs.replace(message, key=bytes(32))
        super().handle_output(connection, message, *arrays)


@pytest.mark.parametrize(
    ("server_name", "action"),
    [
        (ORCHESTRATOR, "highest bit"),
        (HELPER, "one bank"),
        (HELPER, "earlier sum"),
        (ORCHESTRATOR, "short sum"),
        (HELPER, "pads"),
        (ORCHESTRATOR, "other key"),
    ],
)
def test_altered_sum_is_detected_before_its_use(get_runner, tmp_path, server_name, action):
    with open_verification(copy_trained_run(get_runner(SMALL), tmp_path)) as cluster:
        cluster.start_parties({server_name: AlterVerification(action)})
        states = cluster.wait_for_states()
    assert "failed" in states
    assert "passed" not in states
    assert audit_cluster(cluster) == ({"verification"}, False)
    expected = f"does not match its tag after step {int(action != 'other key')}"
    assert all(expected in r.reason for r in cluster.list_results() if r.state == "failed")


def test_false_end_leaves_the_result_incomplete_and_a_rerun_passes(get_runner, tmp_path):
    trained = copy_trained_run(get_runner(SMALL), tmp_path)
    with open_verification(trained) as cluster:
        cluster.start_parties({HELPER: AlterVerification("early end")})
        # The first exit can end the attempt before the other bank gets the message. It then waits.
        banks = [cluster.processes[name] for name in cluster.runner.silo_names]
        cluster.wait_until(lambda: any(x.exitcode is not None for x in banks), "exit")
        assert {bank.exitcode for bank in banks} <= {None, EXIT_FINAL_FAILURE}
    assert [result.state for result in cluster.list_results()] == ["incomplete"] * 2
    assert any(result.reason != UNFINISHED_REASON for result in cluster.list_results())
    assert audit_cluster(trained) == ({"verification"}, False)
    assert verify_cluster(trained) == ["passed"] * 2
    assert audit_cluster(trained) == (set(), True)


class RepeatGradientError(Interceptor):
    """Adds the error of CorruptGradient to the silo gradient of step 2, through both halves."""

    def __init__(self, sizes):
        self._sizes = sizes

    def _add_error(self, words, start):
        silo_start = self._sizes[Sum.SERVER] + self._sizes[Sum.ROW_CHECKS]
        indexes = start + np.arange(len(words)) - silo_start
        return words + 2 * 2**24 * ((indexes >= 0) & (indexes < self._sizes[Sum.SILO]))

    def handle_output(self, connection, message, *arrays):
        if isinstance(message, messages.PadSum) and message.sum_index == STEP_2_SUM_INDEX:
            arrays = (self._add_error(arrays[0], 0),)
        super().handle_output(connection, message, *arrays)

    def handle_input(self, connection, message, payload):
        is_term = isinstance(message, messages.TermHalf) and connection.peer_name == SILO
        if is_term and message.sum_index == STEP_2_SUM_INDEX:
            payload = self._add_error(payload, message.other_size)
        super().handle_input(connection, message, payload)


class IgnoreTags(Interceptor):
    """A mutant, which shows that only the tags stop RepeatGradientError."""

    def install(self, node_name, control):
        super().install(node_name, control)
        TaggedSum.decode_total = lambda item, halves: (
            np.concatenate(halves)[: item._size] - item._mask
        )


@pytest.mark.parametrize("has_tags", [True, False])
def test_server_cannot_hide_its_deviation_by_repeating_it(get_runner, tmp_path, has_tags):
    runner = get_runner(SMALL, "defer")
    sizes = create_central_model(load_job(runner.workspace.job_path)).get_sum_sizes("step")
    interceptors = {HELPER: RepeatGradientError(sizes)}
    interceptors |= {} if has_tags else dict.fromkeys(runner.silo_names, IgnoreTags())
    trained = copy_trained_run(runner, tmp_path, HELPER, CorruptGradient)
    assert ("passed" in verify_cluster(trained, interceptors)) != has_tags
    assert not has_tags or audit_cluster(trained) == ({"verification"}, False)


class MoveRow(Interceptor):
    def handle_output(self, connection, message, *arrays):
        if isinstance(message, messages.ChainPart) and message.records:
            records = list(map(decode_record, message.records))
            first, second = records[-2].row_counts
            records[-2] = msgspec.structs.replace(records[-2], row_counts=(first + 1, second - 1))
            message = messages.ChainPart(list(map(encode_record, records)))
        super().handle_output(connection, message, *arrays)


def test_bank_takes_only_the_chain_that_ends_in_its_head(get_runner, tmp_path):
    trained = copy_trained_run(get_runner(SMALL, "defer"), tmp_path)
    with open_verification(trained) as cluster:
        cluster.start_parties(dict.fromkeys(SERVER_NAMES, MoveRow()))
        assert cluster.wait_for_states() == ["incomplete"] * 2
    assert "neither server has the chain" in cluster.read_output(SILO)
    assert verify_cluster(trained, {ORCHESTRATOR: MoveRow()}) == ["passed"] * 2


def test_bank_with_another_head_ends_the_run(get_runner, tmp_path):
    runner = get_runner(SMALL)
    trained = copy_trained_run(runner, tmp_path)
    shutil.rmtree(tmp_path / OTHER_SILO)
    shutil.copytree(runner.directory / "stopped" / OTHER_SILO, tmp_path / OTHER_SILO)
    shutil.rmtree(tmp_path / HELPER)
    shutil.copytree(runner.directory / "stopped" / HELPER, tmp_path / HELPER)
    assert verify_cluster(trained) == ["incomplete"] * 2
    assert f"newest record of {OTHER_SILO}" in read_signed_result(tmp_path / SILO).result.reason


class KillAtSum(Interceptor):
    """Kills its node in the sum after `step`. A restarted node has no interceptor."""

    def __init__(self, step):
        self._step = step

    def handle_output(self, connection, message, *arrays):
        super().handle_output(connection, message, *arrays)
        self._kill_if_due(message)

    def handle_input(self, connection, message, payload):
        self._kill_if_due(message)
        super().handle_input(connection, message, payload)

    def _kill_if_due(self, message):
        is_due = isinstance(message, messages.TermHalf) and message.completed_step == self._step
        if is_due or isinstance(message, messages.ResultStored):
            os.kill(os.getpid(), signal.SIGKILL)


class RecordStarts(Interceptor):
    def handle_input(self, connection, message, payload):
        if isinstance(message, messages.AttemptStart) and connection.peer_name == HELPER:
            self.record_event("start", step=message.snapshot_step)
        super().handle_input(connection, message, payload)

    def handle_output(self, connection, message, *arrays):
        is_first_term = isinstance(message, messages.TermHalf) and message.sum_index == 0
        if is_first_term and connection.peer_name == HELPER:
            self.record_event("first_term", step=message.completed_step)
        super().handle_output(connection, message, *arrays)


def test_deferred_run_passes_through_kills_without_reusing_a_stream(get_runner, tmp_path):
    runner = get_runner(DEFERRING, "defer")
    late_name = runner.silo_names[-1]
    with runner.open_cluster(tmp_path) as training:
        training.start_nodes(interceptors={late_name: PauseAtCheckShare()})
        pause = training.wait_for_event(event="pause")
        training.wait_for_event(node=HELPER, event="record", index=pause["index"] + 3)
        training.stop_nodes([late_name])
        training.start_nodes([late_name])
        assert set(training.wait_for_exits(runner.silo_names)) == {0}
    assert any(
        0 in plan.values() for plan in (s["row_counts"] for s in iterate_steps(tmp_path / HELPER))
    )
    (tmp_path / "history.jsonl").write_bytes(b"")
    kill_steps = {ORCHESTRATOR: 3, OTHER_SILO: 26, HELPER: 28, late_name: None}
    interceptors = {name: KillAtSum(step) for name, step in kill_steps.items()}
    with open_verification(training) as cluster:
        cluster.start_parties(interceptors | {SILO: RecordStarts()})
        for name in kill_steps:
            assert cluster.wait_for_exits([name]) == [-signal.SIGKILL]
            if name == HELPER:  # One bank without snapshots makes all begin again.
                for path in get_verification_directory(tmp_path / OTHER_SILO).glob("snapshot-*"):
                    path.write_bytes(b"damaged")
                cluster.stop_nodes([OTHER_SILO])
                cluster.start_nodes([OTHER_SILO])
            if name != late_name:
                cluster.start_nodes([name])
        cluster.wait_until(lambda: all(r.state == "passed" for r in cluster.list_results()), "pass")
    starts = [event["step"] for event in cluster.control.find_events(event="start")]
    assert starts[:4] == [0, 0, 25, 0]
    # The servers publish a term's step as their committed_step.
    assert 25 in [event["step"] for event in cluster.control.find_events(event="first_term")]
    events = cluster.control.find_events(event="stream")
    counts = Counter((event["node"], event["key"]) for event in events)
    assert len(counts) > 1000
    assert max(counts.values()) == 1
