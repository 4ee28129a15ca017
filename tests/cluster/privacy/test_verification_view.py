"""P3 in a verification run: what each server receives, logs and stores."""

from collections import defaultdict

import msgspec
import numpy as np
import pytest

from cluster.privacy import checks
from cluster.privacy.capture import Capture, create_cluster_options
from cluster.privacy.jobs import ROW_COUNTS, create_job_workspace
from cluster.privacy.plaintext import Plaintext
from cluster.privacy.statistics import find_bias, find_close_pairs, find_correlations
from duotrain.commit.record import SERVER_NAMES
from duotrain.launcher.verification import VerificationLauncher
from duotrain.model_file import CONTINUATION_FILE_NAME

pytestmark = pytest.mark.cluster

JOB_NAME = "two_hidden_layers_adam"


def compute_totals(capture, server_name):
    """Return the sums that the server computes. No pad of a bank remains on them."""
    payloads = defaultdict(list)
    for message in capture.messages[server_name]:
        if message.type_name in ("TermHalf", "PadSum"):
            sum_index = msgspec.msgpack.decode(message.encoded_header)["sum_index"]
            payloads[sum_index].append(message.payload)
    assert {len(items) for items in payloads.values()} == {len(ROW_COUNTS) + 1}
    return [np.sum(items, axis=0) for items in payloads.values()]


def list_findings(capture, server_name, plaintext):
    totals = compute_totals(capture, server_name)
    received = [message.payload for message in capture.messages[server_name]]
    return {
        "messages and files": checks.search_server(capture, server_name, plaintext),
        "uniformity": checks.find_nonuniform_words(capture, server_name),
        "correlation": find_correlations(np.concatenate(received), plaintext.get_word_tensors()),
        "totals": find_bias(totals)
        + find_close_pairs(totals)
        + plaintext.search_words(np.concatenate(totals)),
    }


def capture_verification(workspace, *modifications):
    workspace.run_cluster()
    if modifications:  # With zero streams, no bank could open the sealed state.
        for path in workspace.run_directory.glob(f"*/{CONTINUATION_FILE_NAME}"):
            path.unlink()
    prefix = create_cluster_options(workspace, *modifications)["command_prefix"]
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    results = VerificationLauncher(*paths, prefix).run()
    assert [result.state for result in results] == ["passed"] * len(ROW_COUNTS)
    return Capture(workspace), Plaintext(workspace)


def test_servers_see_only_uniform_words(tmp_path):
    capture, plaintext = capture_verification(create_job_workspace(tmp_path, JOB_NAME))
    for server_name in SERVER_NAMES:
        findings = list_findings(capture, server_name, plaintext)
        assert not any(findings.values()), findings


def test_checks_detect_missing_pads_and_masks(tmp_path):
    workspace = create_job_workspace(tmp_path, JOB_NAME)
    capture, plaintext = capture_verification(workspace, "zero_all_streams")
    findings = list_findings(capture, "orchestrator", plaintext)
    assert all(findings.values()), findings
