"""P3 on real processes: what each server receives, logs and stores."""

import pytest

from cluster.privacy import checks
from cluster.privacy.capture import Capture, create_cluster_options
from cluster.privacy.hooks import EXCEPTION_MARKER, is_zeroed
from cluster.privacy.jobs import JOBS, create_job_workspace
from cluster.privacy.plaintext import Plaintext
from duotrain.commit.record import SERVER_NAMES
from duotrain.errors import DuotrainError
from duotrain.launcher import supervisor
from duotrain.monitoring.status_files import EVENTS_FILE, read_json_lines
from support.deployment_branches import BRANCHES

pytestmark = pytest.mark.cluster

MASKED_TYPES = ("TaskWords", "Contribution", "MaskedShare", "ReleasedPart", "Opening")
# Setting gradient_scale to its default skips the trial that would refuse these targets.
LARGE_TARGETS = {
    "data": {"label": "amount", "numeric": ["f0"], "log1p": []},
    "precision": {"gradient_scale": 16},
}
NO_FINDINGS = {"search": [], "uniformity": [], "correlation": []}


def run_captured(workspace, *modifications, **options):
    """Return the capture and the true values of a run that gives the reference's result."""
    result = workspace.run_cluster(**create_cluster_options(workspace, *modifications, **options))
    plaintext = Plaintext(workspace)
    assert result["model_digest"] == plaintext.result["model_digest"]
    return Capture(workspace), plaintext


def run_checks(capture, server_name, plaintext):
    first_step = Plaintext(capture.workspace, step_count=1)
    return {
        "search": checks.search_server(capture, server_name, plaintext),
        "uniformity": checks.find_nonuniform_words(capture, server_name),
        "correlation": checks.find_first_step_correlations(capture, server_name, first_step),
    }


@pytest.mark.parametrize("job_name", JOBS)
def test_servers_see_only_uniform_words(tmp_path, job_name):
    capture, plaintext = run_captured(create_job_workspace(tmp_path, job_name))
    for server_name in SERVER_NAMES:
        assert run_checks(capture, server_name, plaintext) == NO_FINDINGS
        kinds = {event.fields[1] for event in capture.find_events("record", server_name)}
        assert kinds == {"setup", "step", "validation", "checkpoint", "export"}
        receivers = {m.node for m in capture.messages[server_name] if m.has_foreign_words}
        expected = {server_name, f"{server_name}/worker-0", f"{server_name}/worker-1"}
        assert {message.node for message in capture.messages[server_name]} == expected
        assert receivers == expected
    assert checks.find_key_reuse(capture) == []
    assert checks.find_misrouted_messages(capture) == []
    if job_name != "no_server_layers":
        branch_names = capture.get_branch_names()
        assert "shard moved" in branch_names
        has_loss_on_shares = job_name == "no_silo_layers_adam"  # Its chunks hold a whole route.
        assert ("second chunk of a route" in branch_names) != has_loss_on_shares
        assert ("direct reveal" in branch_names) != has_loss_on_shares
        assert ("narrow upload" in branch_names) != has_loss_on_shares
    if job_name == "clipped_sgd":
        for messages in capture.messages.values():
            assert {m.type_name for m in messages} >= {*checks.INTERNAL_TYPES, *MASKED_TYPES}
    if job_name == "one_hidden_layer":
        assert any(event.is_child for event in capture.find_events("stream"))


@pytest.mark.parametrize("job_name", ["one_hidden_layer", "two_hidden_layers_adam"])
@pytest.mark.parametrize("has_separate_hosts", [False, True], ids=["one_host", "separate_hosts"])
def test_servers_see_only_uniform_words_on_each_data_path(tmp_path, job_name, has_separate_hosts):
    workspace = create_job_workspace(tmp_path, job_name, training={"steps": 6})
    capture, plaintext = run_captured(workspace, has_separate_hosts=has_separate_hosts)
    branch_names = capture.get_branch_names()
    events = read_json_lines(workspace.run_directory / "orchestrator" / EVENTS_FILE)
    if not has_separate_hosts and any(event["event"] == "membership" for event in events):
        # An overloaded machine has stalled a worker, and the others have taken its tasks.
        branch_names -= {"pair of different worker indexes", "shard moved"}
    assert branch_names == (set(BRANCHES) if has_separate_hosts else set())
    for server_name in SERVER_NAMES:
        assert run_checks(capture, server_name, plaintext) == NO_FINDINGS
    assert checks.find_key_reuse(capture) == []
    assert checks.find_misrouted_messages(capture) == []


@pytest.mark.parametrize("server_name", SERVER_NAMES)
@pytest.mark.parametrize("job_name", JOBS)
def test_server_learns_nothing_by_removing_its_own_masks(tmp_path, job_name, server_name):
    workspace = create_job_workspace(tmp_path, job_name)
    capture, plaintext = run_captured(workspace, f"zero_{server_name}_masks")
    keys = {n: {e.fields[0] for e in capture.find_events("stream", n)} for n in SERVER_NAMES}
    assert set(filter(is_zeroed, set.union(*keys.values()))) == keys[server_name] != set()
    assert run_checks(capture, server_name, plaintext) == NO_FINDINGS


@pytest.mark.parametrize(("server_name", "other_name"), [SERVER_NAMES, SERVER_NAMES[::-1]])
def test_checks_detect_a_missing_mask(tmp_path, server_name, other_name):
    workspace = create_job_workspace(tmp_path, "one_hidden_layer")
    capture, plaintext = run_captured(workspace, f"zero_{other_name}_masks")
    findings = run_checks(capture, server_name, plaintext)
    assert all(findings.values()), findings


def test_checks_detect_plaintext_mode(tmp_path):
    workspace = create_job_workspace(tmp_path, "one_hidden_layer", mode="plaintext")
    capture, plaintext = run_captured(workspace)
    findings = run_checks(capture, "orchestrator", plaintext)
    assert all(findings.values()), findings
    assert checks.search_server(capture, "helper", plaintext) == []


def test_exception_text_never_reaches_a_server(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "MAX_CRASHES_WITHOUT_COMMIT", 100)
    workspace = create_job_workspace(tmp_path, "one_hidden_layer", training={"steps": 8})
    capture, plaintext = run_captured(workspace, "raise_exceptions")
    failed_nodes = {event.node for event in capture.find_events("exception")}
    assert {"bank-000", *SERVER_NAMES, "orchestrator/worker-0", "helper/worker-1"} <= failed_nodes
    for server_name in SERVER_NAMES:
        sources = capture.read_files(server_name)
        sources += [(m.type_name, m.encoded_header) for m in capture.messages[server_name]]
        assert any(b"ValueError" in content for _, content in sources)
        assert [name for name, content in sources if EXCEPTION_MARKER.encode() in content] == []
        assert checks.search_server(capture, server_name, plaintext) == []
        assert checks.find_nonuniform_words(capture, server_name) == []
    assert checks.find_key_reuse(capture) == []


@pytest.mark.parametrize(
    ("job_name", "overrides", "expected_text"),
    [
        ("no_silo_layers_adam", {"precision": {"weight_limit": 1}}, "the weights of server"),
        ("linear_server", LARGE_TARGETS, "a row's"),
    ],
    ids=["on_shares", "in_a_silo"],
)
def test_range_failure_reveals_only_which_check_failed(
    tmp_path, job_name, overrides, expected_text
):
    workspace = create_job_workspace(
        tmp_path, job_name, training={"steps": 50, "batch_size": 128}, **overrides
    )
    plaintext = Plaintext(workspace)
    assert expected_text in str(plaintext.error)
    with pytest.raises(DuotrainError, match=expected_text):
        workspace.run_cluster(**create_cluster_options(workspace))
    capture = Capture(workspace)
    for server_name in SERVER_NAMES:
        assert checks.search_server(capture, server_name, plaintext) == []
        assert checks.find_nonuniform_words(capture, server_name) == []
