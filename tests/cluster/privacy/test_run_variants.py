"""P3 and P4 with standbys, top-ups and continued runs. jobs.py has a sparse embedding."""

import signal

import pytest

from cluster.faults.test_standby_takeover import wait_for_active_name
from cluster.privacy import checks
from cluster.privacy.capture import Capture, create_cluster_options, get_capture_directory
from cluster.privacy.hooks import STEP_LIMIT_FILE_NAME
from cluster.privacy.jobs import create_job, create_job_workspace
from cluster.privacy.plaintext import Plaintext
from cluster.privacy.test_server_view import NO_FINDINGS, run_captured, run_checks
from duotrain.commit.record import SERVER_NAMES
from support.cluster_harness import create_workspace
from support.continuation_harness import create_next_workspace
from support.top_up_pauses import ROW_COUNTS, TRAINING

pytestmark = pytest.mark.cluster


def test_standbys_see_only_uniform_words_and_reuse_no_key_after_a_takeover(tmp_path):
    workspace = create_job_workspace(tmp_path, "clipped_sgd", training={"steps": 6})
    options = create_cluster_options(workspace, "limit_steps") | {"has_standbys": True}
    limit_path = get_capture_directory(workspace) / STEP_LIMIT_FILE_NAME
    limit_path.write_bytes(bytes(2))
    with workspace.start_cluster(**options) as cluster, limit_path.open("ab", 0) as limit_file:
        names = [wait_for_active_name(workspace, name, 2) for name in SERVER_NAMES]
        with cluster.launcher.suspend_restarts(*names):
            for name in names:
                cluster.signal_party(name, signal.SIGKILL, index=0)
            limit_file.write(bytes(2))
            cluster.wait_until_step(4)
        for name in SERVER_NAMES:
            wait_for_active_name(workspace, name, 4)
        limit_file.write(bytes(2))
        result = cluster.wait_for_result()
    capture, plaintext = Capture(workspace), Plaintext(workspace)
    assert result["model_digest"] == plaintext.result["model_digest"]
    for name in SERVER_NAMES:
        assert run_checks(capture, name, plaintext) == NO_FINDINGS
        assert {event.node for event in capture.find_events("record", name)} == {name, f"{name}.1"}
        assert "StagedPayload" in {message.type_name for message in capture.messages[name]}
    assert checks.find_key_reuse(capture) == []
    assert checks.find_misrouted_messages(capture) == []


@pytest.mark.parametrize("server_name", [None, *SERVER_NAMES])
def test_top_up_shows_only_uniform_words_and_reuses_no_key(tmp_path, server_name):
    """The server server_name also removes its own masks."""
    workspace = create_workspace(tmp_path, ROW_COUNTS, {"training": TRAINING})
    modifications = ["pause_until_top_up", *[f"zero_{server_name}_masks"] * bool(server_name)]
    options = create_cluster_options(workspace, *modifications, has_separate_hosts=False)
    result = workspace.run_cluster(**options)
    capture, plaintext = Capture(workspace), Plaintext(workspace, uses_logged_plans=True)
    assert result["model_digest"] == plaintext.result["model_digest"]
    values = (value for message in capture.messages["helper"] for value in message.header_values)
    assert any(isinstance(value, dict) and value.get("kept_silos") for value in values)
    for name in [server_name] if server_name else SERVER_NAMES:
        assert checks.search_server(capture, name, plaintext) == []
        assert checks.find_nonuniform_words(capture, name) == []
    if server_name is None:
        assert checks.find_key_reuse(capture) == []
        assert checks.find_misrouted_messages(capture) == []


@pytest.mark.parametrize("job_name", ["two_hidden_layers_adam", "no_silo_layers_adam"])
def test_continued_run_shows_only_uniform_words_and_reuses_no_key(tmp_path, job_name):
    training = {"steps": 6}
    first = create_job_workspace(tmp_path, job_name, training=training)
    first.run_cluster(stop_step=3)
    job = create_job(job_name, training=training)
    second = create_next_workspace(first, job, first.run_directory, step_offset=3)
    capture, plaintext = run_captured(second)
    earlier_plaintext = Plaintext(first)
    assert plaintext.result["model_digest"] == earlier_plaintext.result["model_digest"]
    for name in SERVER_NAMES:
        assert run_checks(capture, name, plaintext) == NO_FINDINGS
        assert checks.search_server(capture, name, earlier_plaintext) == []
    assert "StateOrigin.unseal_slots" in {event.fields[-1] for event in capture.find_events("draw")}
    assert checks.find_key_reuse(capture) == []
    assert checks.find_misrouted_messages(capture) == []
