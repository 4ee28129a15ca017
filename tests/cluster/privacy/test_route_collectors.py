"""What servers and banks receive if the pair of a bank's first route collects all of its parts."""

from collections import defaultdict

import msgspec
import numpy as np
import pytest

from cluster.privacy import checks
from cluster.privacy.capture import Capture, create_cluster_options
from cluster.privacy.hooks import get_party_name
from cluster.privacy.jobs import create_job
from cluster.privacy.plaintext import Plaintext
from cluster.privacy.test_server_view import NO_FINDINGS, run_captured, run_checks
from duotrain.commit.record import SERVER_NAMES
from duotrain.training.model import Sum
from support.cluster_harness import create_workspace

pytestmark = pytest.mark.cluster

ROW_COUNTS = (900, 400, 300, 200, 150, 2)
"""Each collector has several silos, and the smallest silo has no rows in most steps."""
PART_COUNT = 3
STEP_COUNT = 4


def capture_routed_run(directory, *modifications, **options):
    job = create_job("clipped_sgd", training={"steps": STEP_COUNT})
    workspace = create_workspace(directory, ROW_COUNTS, job)
    return run_captured(workspace, "collect_on_routes", "hold_last_term", *modifications, **options)


def iterate_step_parts(capture, type_name):
    """Yield the attempt ID with the part index, the header and the message, for all parties."""
    for messages in capture.messages.values():
        for message in (item for item in messages if item.type_name == type_name):
            header = msgspec.msgpack.decode(message.encoded_header)
            is_step = capture.attempts[header["attempt_id"]][0] == "step"
            if is_step and header.get("name", Sum.SILO) == Sum.SILO:
                yield (header["attempt_id"], header["part_index"]), header, message


@pytest.mark.parametrize("server_name", [None, *SERVER_NAMES])
def test_servers_see_only_uniform_words_and_keep_incomplete_sums(tmp_path, server_name):
    """The server server_name also removes its own masks.

    The other server knows the pads, so an incomplete and the complete sum would give it terms.
    """
    modifications = [f"zero_{server_name}_masks"] * bool(server_name)
    capture, plaintext = capture_routed_run(tmp_path, *modifications, has_separate_hosts=False)
    for name in [server_name] if server_name else SERVER_NAMES:
        assert run_checks(capture, name, plaintext) == NO_FINDINGS
    paths = {
        (message.sender, get_party_name(message.node))
        for _, header, message in iterate_step_parts(capture, "ReleasedPart")
        if header.get("lacks_own_term") and get_party_name(message.node) in SERVER_NAMES
    }
    assert paths
    assert all(sender == receiver for sender, receiver in paths)
    if server_name is None:
        assert checks.find_key_reuse(capture) == []
        assert checks.find_misrouted_messages(capture) == []


def test_bank_gets_only_the_complete_sum_or_that_less_its_own_term(tmp_path):
    capture, _ = capture_routed_run(tmp_path, "record_silo_messages")
    terms = {
        (key, message.sender): message.payload
        for key, _, message in iterate_step_parts(capture, "Contribution")
    }
    parts = list(iterate_step_parts(capture, "ReleasedPart"))
    complete_parts = {key: item.payload for key, _, item in parts if item.node in SERVER_NAMES}
    early_receivers, receivers = defaultdict(list), set()
    for key, header, message in parts:
        name = get_party_name(message.node)
        if name in SERVER_NAMES or key not in complete_parts:  # The run's end aborts attempts.
            continue
        receivers.add(name)
        words = message.payload
        if header.get("lacks_own_term"):
            early_receivers[key].append(name)
            words = words + terms[key, name]
        np.testing.assert_array_equal(words, complete_parts[key])
    assert len(receivers) == len(ROW_COUNTS)
    assert len(early_receivers) >= PART_COUNT
    assert all(len(names) == 1 for names in early_receivers.values())
    for name in receivers:
        type_names = {message.type_name for message in capture.messages[name]}
        assert type_names.isdisjoint([*checks.INTERNAL_TYPES, "MaskedShare", "Contribution"])


def test_no_party_gets_an_incomplete_sum_under_defer(tmp_path):
    """A retry may have other rows, so a bank could not derive that sum from the committed one."""
    job = create_job("clipped_sgd_defer", training={"steps": STEP_COUNT})
    workspace = create_workspace(tmp_path, ROW_COUNTS, job)
    modifications = "collect_on_routes", "record_silo_messages"
    result = workspace.run_cluster(**create_cluster_options(workspace, *modifications))
    assert result["model_digest"] == workspace.compute_reference_digest(replay=True)
    parts = list(iterate_step_parts(Capture(workspace), "ReleasedPart"))
    assert len({get_party_name(message.node) for *_, message in parts}) == len(ROW_COUNTS) + 2
    assert not any(header.get("lacks_own_term") for _, header, _ in parts)


def test_servers_see_only_uniform_words_if_the_collectors_change(tmp_path):
    job = create_job("clipped_sgd", training={"steps": STEP_COUNT})
    workspace = create_workspace(tmp_path, ROW_COUNTS, job)
    modifications = "collect_on_routes", "alternate_collectors", "record_silo_messages"
    options = create_cluster_options(workspace, *modifications, has_separate_hosts=False)
    result = workspace.run_cluster(**options | {"worker_count": 3})
    capture, plaintext = Capture(workspace), Plaintext(workspace)
    assert result["model_digest"] == plaintext.result["model_digest"]
    for name in SERVER_NAMES:
        assert run_checks(capture, name, plaintext) == NO_FINDINGS
    collectors = defaultdict(set)
    for (attempt_id, _), _, message in iterate_step_parts(capture, "Contribution"):
        collectors[attempt_id, message.sender].add(message.node)
    assert {len(names) for names in collectors.values()} >= {2, 3}
    assert any(item.type_name == "SmallWindow" for item in capture.messages["bank-000"])
    assert checks.find_key_reuse(capture) == []
