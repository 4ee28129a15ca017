"""Among many silos, the owners collect while one silo's connections report a small window.

The checker compares every record with the reference, and finds any reuse of a seed.
"""

import itertools

import pytest

from duotrain.coordinator.planning import collector_policy
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.delivery_reader import SUM_TIMEOUT_SECONDS
from duotrain.training import model
from simulation import deferral_schedules
from simulation.network import SimulatedConnection
from simulation.scripted import start_run
from simulation.test_membership import measure_longest_gap

FIELDS = {"worker_count": 4, "has_collector_groups": True, "has_small_limits": True}
HOLD_STEP_COUNT = 6


@pytest.fixture(autouse=True)
def choices(monkeypatch):
    """Return has_owner_collectors of each step's newest attempt."""
    monkeypatch.setattr(model, "ROUTED_PART_SIZE", 2)
    monkeypatch.setattr(collector_policy, "HOLD_STEP_COUNT", HOLD_STEP_COUNT)
    values, run_attempt = {}, SiloAttempt.run

    async def record_choice(self, orchestrator):
        if self.attempt.kind == "step":
            values[self.attempt.step] = self.attempt.has_owner_collectors
        await run_attempt(self, orchestrator)

    monkeypatch.setattr(SiloAttempt, "run", record_choice)
    return values


@pytest.mark.parametrize("has_several_hosts", [False, True])
@pytest.mark.parametrize("sender", ["bank-001", "helper/worker"])
def test_owners_collect_only_while_one_direction_loses_packets(
    monkeypatch, choices, sender, has_several_hosts
):
    """The third bank has no rows in most steps, and the first has a spare replica."""
    fields = {"table_sizes": (60, 30, 4), "replica_counts": (2, 1, 1), "step_count": 80}
    with start_run(**FIELDS, **fields, has_several_hosts=has_several_hosts) as run:
        run.advance_by(6)
        assert not any(choices.values())
        with monkeypatch.context() as patch:
            patch.setattr(
                SimulatedConnection,
                "poll_window",
                lambda self, *_: self.process.node.name.startswith(sender),
            )
            run.advance_by(8)
            first_step = run.step
            assert measure_longest_gap(run, 2 * HOLD_STEP_COUNT) < SUM_TIMEOUT_SECONDS
            assert all(choices[step] for step in range(first_step, run.step))
            assert run.nodes["bank-000.1"].monitor.committed_step >= run.step - 2
        run.advance_by(HOLD_STEP_COUNT + 6)
        assert not choices[run.step]
        assert not run.list_aborts()
        run.check_end()


def test_top_ups_keep_the_collectors_of_their_base(monkeypatch, choices):
    answers = itertools.cycle([False, True])
    monkeypatch.setattr(collector_policy.CollectorPolicy, "prefers_owners", lambda _: next(answers))
    deferral_schedules.top_up_after_pauses(**FIELDS, model="fused")
    assert set(choices.values()) == {False, True}


def test_rare_reports_and_those_of_different_silos_change_nothing():
    policy = collector_policy.CollectorPolicy()
    for step in range(100):
        policy.record_step()
        policy.record_small_window(step % 6)
        assert not policy.prefers_owners()
