"""Servers with one host each choose direct reveals, and each party checks their fields."""

import pytest

from cluster.tampering.cases import HELPER, ORCHESTRATOR, POLICIES, Case, Link
from cluster.tampering.deployments import TWO_HOSTS
from cluster.tampering.deviation import Deviation
from cluster.tampering.test_messages import find_leaks
from duotrain.system.exit_status import EXIT_FINAL_FAILURE

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("policy", POLICIES)
def test_direct_reveals_give_the_reference_model(get_runner, policy):
    runner = get_runner(TWO_HOSTS, policy)
    outcome = runner.run_honestly("new")
    assert outcome.results == [runner.workspace.run_reference()] * len(runner.silo_names)
    assert find_leaks(outcome) == []


@pytest.mark.parametrize(
    ("case", "expected_reason"),
    [
        (
            Case("alter", "Accept", Link(HELPER, ORCHESTRATOR), ("reveal_seed",), "truncated"),
            "the helper's reveal_seed has 31 bytes",
        ),
        (
            Case(
                "agree",
                "Propose",
                Link(ORCHESTRATOR, HELPER),
                ("attempt", "has_direct_reveals"),
                "negated",
                "validation",
            ),
            "it has direct reveals, which its kind or the job excludes",
        ),
    ],
    ids=["short seed", "validation"],
)
def test_invalid_direct_reveal_is_refused(get_runner, tmp_path, case, expected_reason):
    with get_runner(TWO_HOSTS).open_cluster(tmp_path) as cluster:
        outcome = cluster.run_deviation(case.link.sender, Deviation(case))
    assert {status for status in outcome.exit_statuses.values() if status} == {EXIT_FINAL_FAILURE}
    reasons = [event["reason"] for event in outcome.find_events("report")]
    assert any(expected_reason in text for text in [*reasons, *outcome.outputs.values()])
