"""Promise P7 with standbys, sparse embeddings, continued runs and top-ups."""

import pytest

from cluster.tampering import cases
from cluster.tampering.cases import HELPER, ORCHESTRATOR, Case, Link
from cluster.tampering.deployments import CONTINUED, SPARSE_EMBEDDING, STANDBYS, TOP_UPS
from cluster.tampering.deviation import Deviation
from cluster.tampering.node import Interceptor
from cluster.tampering.test_messages import assert_harmless_or_reported, find_leaks
from duotrain import api
from duotrain.system.exit_status import EXIT_FINAL_FAILURE
from support.top_up_pauses import pause_until_top_up

pytestmark = pytest.mark.cluster

CASE_COUNT = 8
TO_HELPER = Link(ORCHESTRATOR, HELPER)


def draw_new_run_cases(routes, message_names):
    candidates = (
        case
        for case in cases.iterate_route_cases(routes)
        if case.message_name in message_names and case.get_initial_state() == "new"
    )
    return cases.draw_cases(candidates, CASE_COUNT)


COMMIT_NAMES = {"Propose", "Begin", "ChainCommit", "ChainAcknowledgement", "RecordDelivery"}
ORIGIN_CASES = [
    Case(action, "Propose", TO_HELPER, ("attempt", "state_origin"), "replaced", kind)
    for action in ("alter", "agree")
    for kind in ("setup", "step")
]


@pytest.mark.parametrize(
    "case", draw_new_run_cases(cases.CONTROL_ROUTES, COMMIT_NAMES), ids=Case.get_id
)
def test_deviation_with_standbys_is_harmless_or_reported(get_runner, tmp_path, case):
    assert_harmless_or_reported(get_runner(STANDBYS), tmp_path, case)


@pytest.mark.parametrize(
    "case", draw_new_run_cases(cases.DATA_ROUTES, {"ReleasedPart", "MaskedShare"}), ids=Case.get_id
)
def test_deviation_in_a_sum_with_sketches_is_harmless_or_reported(get_runner, tmp_path, case):
    assert_harmless_or_reported(get_runner(SPARSE_EMBEDDING), tmp_path, case)


@pytest.mark.parametrize("case", ORIGIN_CASES, ids=Case.get_id)
def test_false_state_origin_of_a_continued_run_is_harmless_or_reported(get_runner, tmp_path, case):
    assert_harmless_or_reported(get_runner(CONTINUED), tmp_path, case)


class PauseUntilTopUp(Interceptor):
    def install(self, node_name, control):
        super().install(node_name, control)
        pause_until_top_up(control.directory / "top-up")


class TopUpDeviation(PauseUntilTopUp, Deviation):
    def _record_deviation(self):
        super()._record_deviation()
        (self.control.directory / "top-up").touch()

    def _is_due(self, message, payload):
        return not self._has_deviated and bool(message.attempt.kept_silos)


@pytest.mark.parametrize(
    ("field_name", "mutation"),
    [("base_id", "flipped"), ("kept_silos", "incremented"), ("row_counts", "incremented")],
)
def test_false_top_up_commits_no_wrong_step(get_runner, tmp_path, field_name, mutation):
    runner = get_runner(TOP_UPS, "defer")
    deviation = TopUpDeviation(
        Case("agree", "Propose", TO_HELPER, ("attempt", field_name), mutation)
    )
    pause = {runner.silo_names[-1]: PauseUntilTopUp()}
    with runner.open_cluster(tmp_path) as cluster:
        outcome = cluster.run_deviation(ORCHESTRATOR, deviation, honest_interceptors=pause)
    assert outcome.find_events("deviation")
    assert find_leaks(outcome) == []
    if failures := set(filter(None, outcome.exit_statuses.values())):
        assert (failures, outcome.results) == ({EXIT_FINAL_FAILURE}, [])
        assert not any("report this as a bug" in text for text in outcome.outputs.values())
    else:
        paths = runner.workspace.job_path, runner.workspace.data_directory, tmp_path / "reference"
        expected = api.train_reference(*paths, replay_directory=tmp_path / HELPER)
        assert outcome.results == [expected] * len(runner.silo_names)
