"""P6 on real processes: all that a bank receives before the release, if it need not consent."""

from collections import defaultdict

import msgspec
import numpy as np
import pytest

from cluster_harness import create_workspace
from duotrain.commit.record import EMPTY_CHAIN_HASH, compute_payload_digest
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.nn.metrics import get_reduced_size
from privacy.capture import Capture, Message, create_cluster_options
from scale_harness import list_layers

pytestmark = pytest.mark.cluster

BANK_NAME = "bank-000"
STEP_COUNT = 3
# Schedule, connections and progress. Their fields are public, random or depend on timing.
CONTROL_TYPES = {
    *("Greeting", "SessionConfig", "Ping", "Pong", "Waiting"),
    *("Announce", "Receipt", "Close", "Finish"),
}


def record_bank_view(directory, model):
    """Return the job, and the messages that the bank received, without the export's."""
    job = {
        "data": {"validation_fraction": 0.1},
        "model": {"silo": [], **model},
        "training": {"steps": STEP_COUNT, "max_grad_norm": 0.1, "checkpoint_interval": 2},
        "validation": {"interval": 2},
    }
    workspace = create_workspace(directory, (200, 100), job)
    result = workspace.run_cluster(**create_cluster_options(workspace, "record_silos"))
    assert result["model_digest"] == workspace.run_reference()["model_digest"]
    messages = [
        Message(event.node, *event.fields[:-1], np.frombuffer(event.fields[-1], np.int64))
        for event in Capture(workspace).find_events("silo receive", BANK_NAME)
    ]
    return load_job(workspace.job_path), [m for m in messages if get_record_kind(m) != "export"]


def decode_header(message):
    return msgspec.msgpack.decode(message.encoded_header)


def get_record_kind(message):
    return decode_header(message)["record"][2] if message.type_name == "Release" else None


def list_byte_strings(messages):
    return {value for m in messages for value in m.header_values if isinstance(value, bytes)}


@pytest.mark.parametrize(
    "model",
    [
        {"loss": {"type": "bce", "pos_weight": 5.0}},
        {"loss": {"type": "focal"}, "server": list_layers(5, 3, 1)},
        {"loss": {"type": "mse"}, "server": list_layers(1)},
    ],
    ids=["bce", "focal", "mse"],
)
def test_bank_receives_only_passed_checks_and_validation_summaries(tmp_path, model):
    job, messages = record_bank_view(tmp_path, model)
    check_shares = defaultdict(list)
    for message in messages:
        kind = get_record_kind(message)
        if message.type_name == "CheckShare":
            check_shares[decode_header(message)["attempt_id"]].append(message.payload)
        elif kind == "validation":  # Each server sends half of the reduced summary.
            assert abs(2 * message.payload.size - get_reduced_size(job)) <= 1
        elif kind != "setup":  # That has the features' moments, and precedes every step.
            assert message.type_name in {*CONTROL_TYPES, "Release", "TaskWords"}
            assert message.payload.size == 0, message.type_name
    pairs = [shares for shares in check_shares.values() if len(shares) == 2]
    assert len(pairs) >= STEP_COUNT
    assert not any(np.any(first + second) for first, second in pairs)
    assert sum(message.type_name == "TaskWords" for message in messages) >= STEP_COUNT


def test_no_header_is_a_fingerprint_of_the_weights(tmp_path):
    """Two runs have the same weights in every step, so a function of the weights would repeat."""
    (job, first), (_, second) = (record_bank_view(tmp_path / name, {}) for name in "ab")
    constants = {b"", EMPTY_CHAIN_HASH, get_job_hash(job), compute_payload_digest(np.zeros(0, int))}
    greeting = decode_header(next(m for m in first if m.type_name == "Greeting"))
    constants.add(greeting["consortium"]["party_digest"])
    assert list_byte_strings(first) & list_byte_strings(second) <= constants


def test_recording_shows_the_logits_of_a_job_that_needs_consent(tmp_path):
    model = {"loss": {"type": "cross_entropy"}, "server": list_layers(2)}
    _, messages = record_bank_view(tmp_path, model)
    assert sum(m.payload.size for m in messages if m.type_name == "TaskWords") >= 2 * STEP_COUNT
