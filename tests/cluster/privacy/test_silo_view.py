"""Every message that the banks receive in a job that hides its logits, on real processes."""

from collections import Counter, defaultdict

import msgspec
import numpy as np
import pytest

from cluster.privacy.capture import Capture, create_cluster_options
from cluster.privacy.jobs import CHILD_BATCH_SIZE, JOBS, create_job_workspace
from cluster.privacy.plaintext import Plaintext
from duotrain.commit.history import read_history
from duotrain.commit.persistence.payload_files import read_payload_file
from duotrain.commit.record import EMPTY_CHAIN_HASH, SERVER_NAMES, compute_payload_digest
from duotrain.config.job_file import load_job
from duotrain.model_file import read_training_state
from duotrain.training.model import STOPPING_WORDS
from duotrain.training.setup_results import count_setup_words
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster

OVERRIDES = {
    "bce": {"training": {"batch_size": CHILD_BATCH_SIZE}},
    "focal": {
        "model": {"server": list_layers(5, 3, 1), "loss": {"type": "focal"}},
        "training": {"straggler_policy": "defer", "min_contributing_silos": 1},
    },
    "mse": JOBS["linear_server"],
}
PARAMETER_COUNTS = {"bce": 25, "focal": 47, "mse": 4}


def record_silo_messages(workspace):
    workspace.run_cluster(**create_cluster_options(workspace, "record_silo_messages"))
    messages = Capture(workspace).messages
    silo_names = messages.keys() - set(SERVER_NAMES)
    assert len(silo_names) == 3
    return [message for name in silo_names for message in messages[name]]


def count_words(messages):
    counts = Counter()
    for message in messages:
        counts[message.type_name] += message.payload.size
    return counts


@pytest.mark.parametrize("loss_type", OVERRIDES)
def test_banks_receive_only_check_bits_and_the_released_payloads(tmp_path, loss_type):
    overrides = {"training": {}} | OVERRIDES[loss_type]
    overrides["training"] = overrides["training"] | {"checkpoint_interval": 3}  # Only one.
    workspace = create_job_workspace(tmp_path, "no_silo_layers_adam", **overrides)
    messages = record_silo_messages(workspace)
    word_counts = count_words(messages)
    assert "TaskWords" in word_counts
    assert set(+word_counts) <= {"CheckShare", "RecordDelivery", "ReleasedHalf"}

    shares = defaultdict(dict)
    for message in (message for message in messages if message.type_name == "CheckShare"):
        attempt_id = msgspec.msgpack.decode(message.encoded_header)["attempt_id"]
        shares[attempt_id][message.sender] = message.payload
    opened = [sum(pair.values()) for pair in shares.values() if len(pair) == 2]
    assert len(opened) >= 3 + 1
    assert not any(bits.any() for bits in opened)

    directory, payloads = workspace.run_directory / "helper", defaultdict(list)
    for record, *_ in read_history(directory).entries:
        digest = record.payload_digests["released"]
        is_empty = digest == compute_payload_digest(np.empty(0, np.int64))  # It may be pruned.
        payloads[record.kind].append([] if is_empty else read_payload_file(directory, digest))
    assert {kind: set(map(len, items)) for kind, items in payloads.items()} == {
        "setup": {count_setup_words(load_job(workspace.job_path))},
        "step": {0},
        "checkpoint": {STOPPING_WORDS},
        "validation": {5 * 7 if loss_type == "mse" else 2 * 7 + 256 + 9},
        "export": {5 * PARAMETER_COUNTS[loss_type]},  # Two weight rows, and three sealed ones.
    }
    assert len(payloads["export"]) == 1
    logged_words = {word for items in payloads.values() for item in items for word in item}
    plaintext = Plaintext(workspace)
    for message in messages:
        assert message.type_name == "CheckShare" or logged_words.issuperset(message.payload)
        numbers = [value for value in message.header_values if isinstance(value, int | float)]
        assert not plaintext.search_numbers(numbers), message.type_name


def test_no_header_is_a_fingerprint_of_the_weights(tmp_path):
    """Both runs have the same weights in every step, so a function of the weights would repeat."""
    views = []
    for name in "first", "second":
        workspace = create_job_workspace(tmp_path / name, "no_silo_layers_adam")
        messages = record_silo_messages(workspace)
        views.append({v for m in messages for v in m.header_values if isinstance(v, bytes)})
    greeting = next(message for message in messages if message.type_name == "Greeting")
    constants = {b"", EMPTY_CHAIN_HASH, compute_payload_digest(np.empty(0, np.int64))}
    assert views[0] & views[1] <= constants.union(
        value for value in greeting.header_values if isinstance(value, bytes)
    )


def test_recording_shows_the_logits_of_a_job_that_reveals_them(tmp_path):
    model = {"server": list_layers(4, 2), "loss": {"type": "cross_entropy"}}
    workspace = create_job_workspace(tmp_path, "no_silo_layers_adam", model=model)
    assert count_words(record_silo_messages(workspace))["TaskWords"] >= 2 * (3 * 192 + 200)


def test_banks_get_the_optimizer_state_only_under_masks(tmp_path):
    """Equal runs have equal states, so any word that the banks could read would repeat."""
    states = []
    for name in "first", "second":
        workspace = create_job_workspace(tmp_path / name, "no_silo_layers_adam")
        workspace.run_cluster()
        state = read_training_state(workspace.run_directory / "continuation.safetensors")
        states.append(state.vectors["server"].reshape(5, -1))
    np.testing.assert_array_equal(states[0][:2], states[1][:2])
    assert (np.abs(states[0][2:] - states[1][2:]) > 2**24).all()
