"""Real processes train without a lost worker. tests/simulation/test_membership.py has the times."""

import signal

import pytest

from cluster.faults.test_data_path import create_divided_workspace
from support.fault_injection.runner import start_run

KILLED, STOPPED = "helper/worker-0", "orchestrator/worker-1"


@pytest.mark.parametrize(("policy", "has_separate_hosts"), [("wait", True), ("defer", False)])
def test_training_continues_without_lost_workers_and_they_rejoin(
    tmp_path, policy, has_separate_hosts
):
    workspace = create_divided_workspace(tmp_path, policy)
    with start_run(workspace, worker_count=2, has_separate_hosts=has_separate_hosts) as run:

        def wait_until_excluded(names):
            def is_current():
                events = run.read_events("orchestrator", "membership")
                return events and events[-1]["excluded"] == names

            run.wait_until(is_current, f"exclusion of exactly {names}")

        run.advance_to(2)
        run.stop_nodes(KILLED)
        run.advance_to(5)
        run.signal_node(STOPPED, signal.SIGSTOP)
        run.advance_to(9)
        wait_until_excluded([STOPPED, KILLED])
        run.signal_node(STOPPED, signal.SIGCONT)
        run.start_nodes(KILLED)
        wait_until_excluded([])
        run.advance_to(13)
        run.stop_nodes("helper/worker-1")  # For good, so the restarted worker does all the work.
        run.finish_and_verify()
    versions = [event["version"] for event in run.read_events("orchestrator", "membership")]
    assert versions == list(range(1, len(versions) + 1))
