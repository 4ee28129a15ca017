"""An export of `export_interval` does not need a deferred bank."""

import pytest

from duotrain.coordinator.planning.planner import StragglerPolicy
from simulation.scripted import start_run


@pytest.mark.parametrize("name", ["orchestrator", "helper"])
def test_scheduled_export_after_a_reconnection_does_not_wait_for_a_deferred_bank(name):
    with start_run(straggler_policy="defer", export_interval=12) as run:
        run.advance_by(4)
        run.stop_node("bank-002.0")
        run.advance_by(3)
        run.restart_node(name)
        run.advance_by(14 - run.step)
        records = run.world.checker.reported_records
        assert [record.step for record in records if record.kind == "export"] == [12]
        run.restart_node("bank-002.0")
        run.advance_by(4)


@pytest.mark.parametrize("name", ["orchestrator", "helper"])
def test_restart_directly_after_an_export_does_not_wait_for_a_deferred_bank(monkeypatch, name):
    find_plan = StragglerPolicy.find_plan

    def find_plan_until_export(policy, kind, position):
        return None if position.kind == "export" else find_plan(policy, kind, position)

    with start_run(straggler_policy="defer", export_interval=12) as run:
        run.advance_by(4)
        run.stop_node("bank-002.0")
        with monkeypatch.context() as patch:
            patch.setattr(StragglerPolicy, "find_plan", find_plan_until_export)
            run.wait_until(lambda: run.world.checker.reported_records[-1].kind == "export")
            run.restart_node(name)
        run.advance_by(3)
