"""Both coordinators count the same deferred plans, also if an abort overtakes their admission."""

import asyncio

import pytest

from duotrain.coordinator import helper
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.protocol.failures import PLAN_REFUSAL_REASON
from duotrain.protocol.messages import Accept, Announce
from duotrain.system.backlog import CountedQueue
from duotrain.training.placement.plan_history import MAX_DEFERRED_PLAN_COUNT
from simulation.network import SimulatedConnection
from simulation.process import get_current_process
from simulation.scenario import TOP_UP_FIELDS
from simulation.scripted import start_run

STOPPED_NAMES = "bank-005.0", "bank-006.0", "bank-007.0"


def count_refusals(run):
    return sum(PLAN_REFUSAL_REASON in line for line in run.list_aborts())


def stop_banks_in_turn(run):
    """Each disconnection aborts the proposal that followed the previous one."""
    for name in STOPPED_NAMES:
        run.stop_node(name)
        run.run_for(0.15)


def finish_with_all_banks(run):
    for name in STOPPED_NAMES:
        run.restart_node(name)
    run.check_end()


def record_announced_plans(monkeypatch):
    plans, send = set(), SimulatedConnection.send

    def record_plan(connection, message, *arguments, **options):
        if isinstance(message, Announce) and message.attempt.kind == "step":
            plans.add((message.attempt.step, tuple(message.attempt.row_counts)))
        return send(connection, message, *arguments, **options)

    monkeypatch.setattr(SimulatedConnection, "send", record_plan)
    return plans


def delay_plan_writes(monkeypatch, party_name):
    """Return a list. The party's writes of deferred plans wait until it has an element."""
    store_deferred_plan, releases = FinalPlanStore.store_deferred_plan, []

    async def store_after_release(store, plans, attempt):
        is_delayed = get_current_process().node.party_name == party_name
        is_delayed &= plans.needs_write(attempt.step, attempt.debts, attempt.row_counts)
        while is_delayed and not releases:
            await asyncio.sleep(0.01)
        await store_deferred_plan(store, plans, attempt)

    monkeypatch.setattr(FinalPlanStore, "store_deferred_plan", store_after_release)
    return releases


@pytest.mark.parametrize("accepts_every_plan", [False, True])
def test_orchestrator_counts_a_plan_that_is_accepted_after_its_abort(
    monkeypatch, accepts_every_plan
):
    """The third plan was proposed before the first Accept arrived, and is the only refused one."""
    held_items, put_item = [], CountedQueue.put_nowait

    def hold_messages(queue, item):
        is_orchestrator = get_current_process().node.name == "orchestrator"
        if is_orchestrator and (held_items or isinstance(item, Accept)):
            held_items.append((queue, item))
        else:
            put_item(queue, item)

    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        if accepts_every_plan:
            monkeypatch.setattr(helper, "admit_attempt", lambda *arguments: True)
        with monkeypatch.context() as patch:
            patch.setattr(CountedQueue, "put_nowait", hold_messages)
            stop_banks_in_turn(run)
        step = run.step
        assert sum(isinstance(item, Accept) for _, item in held_items) >= MAX_DEFERRED_PLAN_COUNT
        for queue, item in held_items:
            run.nodes["orchestrator"].process.call_soon(put_item, queue, item)
        run.run_for(3)
        assert (count_refusals(run), run.step) == (1, step)
        finish_with_all_banks(run)


def test_helper_does_not_count_a_plan_whose_proposal_closes_during_its_write(monkeypatch):
    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        releases = delay_plan_writes(monkeypatch, "helper")
        stop_banks_in_turn(run)
        releases.append(True)
        run.advance_by(2)
        assert not count_refusals(run)
        finish_with_all_banks(run)


@pytest.mark.parametrize("party_name", ["orchestrator", "helper"])
def test_deferred_plan_is_announced_only_after_its_write(monkeypatch, party_name):
    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        releases = delay_plan_writes(monkeypatch, party_name)
        run.stop_node(STOPPED_NAMES[0])
        run.wait_until(run.list_aborts)
        plans = record_announced_plans(monkeypatch)
        run.run_for(8)
        assert (plans, len(run.list_aborts())) == (set(), 1)
        releases.append(True)
        run.advance_by(2)
        assert plans
