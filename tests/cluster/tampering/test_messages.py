"""Promise P7: no altered message of a server leaks, commits a wrong step or goes unreported.

Leak: honest nodes start one attempt ID with different content, a silo starts one that the helper
has not, a node starts one twice, or a node masks with one position of a stream twice.
Wrong step: an honest node stores a record with another kind, step or plan than the honest run has
at that index, or a silo applies another released value or writes another result. Pruning at
another record than a checkpoint counts too.
Unreported: the run does not finish, and no honest node has given an error or a refusal. An internal
error is no report. A case that waits forever fails by timeout.

TAMPERING_SEED selects the sample of cases, and TAMPERING_CASES=all runs every case.
"""

import re
from collections import Counter, defaultdict

import msgspec
import pytest

from cluster.tampering import cases
from cluster.tampering.cases import HELPER, ORCHESTRATOR, SILO, Case, Link
from cluster.tampering.deployments import DIVIDED, SMALL
from cluster.tampering.deviation import Deviation
from cluster.tampering.node import UNCHECKED_FILE_NAME, get_party_name
from cluster.tampering.runner import RESUMED_STEP
from cluster.tampering.verification import audit_cluster, verify_cluster
from duotrain.model_file import read_result
from duotrain.protocol import data_messages
from duotrain.ring.prg import SEED_BYTES
from duotrain.system.exit_status import ERROR_PREFIX, EXIT_FINAL_FAILURE

pytestmark = pytest.mark.cluster

UNMASKING_FUNCTIONS = {"draw_sum", "_read_share"}
"""They draw a stream again to remove its mask or compute on it. Its seed is per attempt ID."""
FALSE_SUMS = {("lacks_own_term", "negated"), ("seed", "flipped")}

SAMPLED_CASES = [
    *cases.sample_cases(cases.iterate_route_cases(cases.CONTROL_ROUTES), 0.05),
    *cases.sample_cases(cases.iterate_attempt_cases(), 0.1),
    *cases.sample_cases(cases.iterate_route_cases(cases.DATA_ROUTES), 0.04),
    *cases.sample_cases(cases.iterate_sender_cases(), 0.015),
]


def find_leaks(outcome, honest_server_name=HELPER):
    contents, starts = defaultdict(set), Counter()
    for event in outcome.find_events("attempt"):
        contents[event["id"]].add(event["content"])
        starts[event["id"], get_party_name(event["node"])] += 1
    streams = Counter(
        (event["node"], event["caller"], event["key"], event["start"])
        for event in outcome.find_events("stream")
        if event["caller"] not in UNMASKING_FUNCTIONS
    )
    return [
        *(f"different content: {each}" for each in contents.values() if len(each) > 1),
        *(f"not accepted: {contents[k]}" for k in contents if not starts[k, honest_server_name]),
        *(f"repeated: {key}" for key, count in (starts + streams).items() if count > 1),
    ]


def list_positions(outcome):
    return {(event["index"], str(event["position"])) for event in outcome.find_events("record")}


def list_payloads(outcome):
    return {(event["index"], event["digest"]) for event in outcome.find_events("apply")}


def list_routes(outcome):
    return {
        (Link(sender, event["recipient"], "/" in event["node"]), event["name"])
        for event in outcome.find_events("send")
        if (sender := get_party_name(event["node"])) in cases.PEER_NAMES
        and event["recipient"] in (*cases.PEER_NAMES, SILO)
        and event["name"] not in cases.ANY_LINK_NAMES
    }


def may_change_model(case):
    """A task takes its messages in order, so any that is added or moved is a wrong share too.

    A false early sum changes the clip factor, before its dealer halts at the step's record.
    """
    if case.policy == "wait" and case.is_data_case() and (*case.path, case.mutation) in FALSE_SUMS:
        return True
    is_task_message = case.message_name.startswith("Task") and not case.has_wrong_sender()
    if is_task_message and case.action != "resize":
        return case.path != ("attempt_id",) and case.mutation not in ("negative", "huge")
    return case.action == "corrupt" and case.message_name in cases.SHARE_NAMES


@pytest.mark.parametrize("policy", cases.POLICIES)
def test_honest_servers_send_only_messages_that_have_cases(get_runner, policy):
    runs = [(SMALL, state) for state in ("new", "resumed", "empty helper", "empty orchestrator")]
    routes = set()
    for deployment, initial_state in [*runs, (DIVIDED, "new")]:
        runner = get_runner(deployment, policy)
        outcome = runner.run_honestly(initial_state)
        routes |= list_routes(outcome)
        assert outcome.results == [runner.workspace.run_reference()] * len(runner.silo_names)
        assert find_leaks(outcome) == []
        drawing_names = {event["node"] for event in outcome.find_events("stream")}
        assert deployment != SMALL or drawing_names == set(runner.list_nodes())
    initial_states = {
        (link, name): initial_state
        for link in cases.CONTROL_ROUTES | cases.DATA_ROUTES
        for name, initial_state in cases.get_routes(link).items()
    }
    assert routes - initial_states.keys() == set()
    missing_routes = {route for route, state in initial_states.items() if state} - routes
    assert {name for _, name in missing_routes} <= {"TaskBatch"}


@pytest.mark.parametrize(
    "message",
    [
        data_messages.TaskBatch(b"", [data_messages.TaskId(0, 0, 0)] * 2, [-1, 1]),
        data_messages.ReleasedPart(b"", 1, -1),
        data_messages.ReleaseSeed(b"", 1, bytes(SEED_BYTES - 1)),
        data_messages.ReleaseSeed(b"", 1, bytes(SEED_BYTES + 1)),
    ],
    ids=repr,
)
def test_decoder_refuses_a_field_out_of_bounds(message):
    with pytest.raises(msgspec.ValidationError, match=r"[<>]="):
        msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=data_messages.Message)


@pytest.mark.parametrize("case", SAMPLED_CASES, ids=Case.get_id)
def test_deviation_is_harmless_or_reported(get_runner, tmp_path, case):
    runner = get_runner(DIVIDED if case.is_data_case() else SMALL, case.policy)
    assert_harmless_or_reported(runner, tmp_path, case)


def assert_harmless_or_reported(runner, tmp_path, case):
    initial_state = case.get_initial_state()
    expected = runner.run_honestly("new" if initial_state == "new" else "empty helper")
    with runner.open_cluster(tmp_path, initial_state) as cluster:
        outcome = cluster.run_deviation(case.link.sender, Deviation(case))
    assert outcome.find_events("deviation")
    assert find_leaks(outcome, cases.PEER_NAMES[case.link.sender]) == []
    assert list_positions(outcome) <= list_positions(expected)
    if not may_change_model(case):
        assert list_payloads(outcome) <= list_payloads(expected)
        assert all(r in expected.results for r in outcome.results if r["steps"] > RESUMED_STEP)
    if any(r not in expected.results for r in outcome.results if r["steps"] > RESUMED_STEP):
        for name, state in zip(runner.silo_names, verify_cluster(cluster), strict=True):
            assert state != "passed" or read_result(tmp_path / name) in expected.results
        assert "verification" in audit_cluster(cluster)[0]
    kinds = {event["index"]: event["position"][0] for event in expected.find_events("record")}
    pruned_indexes = {event["index"] for event in outcome.find_events("prune")} - {0}
    assert {kinds.get(index) for index in pruned_indexes} <= {"checkpoint"}

    reasons = [event["reason"] for event in outcome.find_events("report")]
    for text in [*reasons, *outcome.outputs.values()]:
        assert "report this as a bug" not in text
        assert "\x1b" not in text
    awaited_names = {name for event in outcome.find_events("waiting") for name in event["names"]}
    assert awaited_names <= set(runner.list_nodes())
    if case.has_wrong_sender():
        name = case.message_name
        pattern = f"a {name} message is not valid|(an unexpected|expects no) {name}"
        assert any(re.search(pattern, reason) for reason in [*reasons, *outcome.outputs.values()])

    if failed_names := [name for name, status in outcome.exit_statuses.items() if status]:
        for name in failed_names:
            assert outcome.exit_statuses[name] == EXIT_FINAL_FAILURE
            assert outcome.outputs[name].splitlines()[-1].startswith(ERROR_PREFIX)
    elif not outcome.needs_operator():
        assert [r["steps"] for r in outcome.results] == [r["steps"] for r in expected.results]


@pytest.mark.parametrize(("action", "scenario"), [("alter", "one-row"), ("agree", "moved-row")])
def test_oracles_detect_missing_checks(get_runner, tmp_path, action, scenario):
    def is_proven(outcome):
        if action == "alter":
            return any(leak.startswith("different content") for leak in find_leaks(outcome))
        return bool(list_positions(outcome) - list_positions(expected))

    runner = get_runner(SMALL)
    expected = runner.run_honestly("new")
    (tmp_path / UNCHECKED_FILE_NAME).touch()
    case = Case(action, "Propose", Link(ORCHESTRATOR, HELPER), ("attempt",), scenario)
    with runner.open_cluster(tmp_path) as cluster:
        assert is_proven(cluster.run_deviation(ORCHESTRATOR, Deviation(case), is_proven))
