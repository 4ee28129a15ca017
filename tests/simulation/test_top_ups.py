"""Under `defer`, a retry keeps the finished silos' terms, and silos unmask only final sums."""

import asyncio
import math

import msgspec
import pytest

from duotrain.commit.record import HASH_SIZE_BYTES
from duotrain.coordinator import helper
from duotrain.coordinator.orchestrator import Orchestrator
from duotrain.coordinator.planning import planner
from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.protocol import top_ups
from duotrain.protocol.data_messages import Contribution
from duotrain.protocol.failures import PLAN_REFUSAL_REASON
from duotrain.protocol.messages import Failure
from duotrain.training.placement.plan_history import PLANS_FILE_NAME, WITNESS_COUNT
from simulation import deferral_schedules as schedules
from simulation.disk_image import DiskImage
from simulation.network import SimulatedConnection
from simulation.scenario import SERVER_NAMES, TOP_UP_FIELDS
from simulation.schedule import run_schedule
from simulation.scripted import start_run
from simulation.seams import EARLY_SUM_EVENT

MAX_SCHEDULE_COUNT = 30


@pytest.mark.parametrize(
    "fields",
    [
        {"model": "fused", "has_clipping": True, "optimizer": "adam"},
        {"model": "fused", "worker_count": 3, "has_small_limits": True, "has_several_hosts": True},
        {"model": "deep", "worker_count": 2, "has_collector_groups": True},
    ],
    ids=["clipping", "divided", "groups"],
)
def test_top_ups_give_the_reference_model(fields):
    schedules.top_up_after_pauses(**fields)


def test_probes_of_the_last_banks_find_each_pause(monkeypatch):
    monkeypatch.setattr(planner, "MAX_EARLY_PROBE_LINK_COUNT", 4)
    schedules.top_up_after_pauses()


@pytest.mark.parametrize("is_reset", [False, True])
def test_top_up_gets_the_terms_that_a_kept_bank_has_queued(monkeypatch, is_reset):
    """Each silo's Contribution leaves after the late attempt's Close has arrived.

    With is_reset, one is lost with its connection, and the step is retried at once.
    """
    send_bulk = SimulatedConnection.send_bulk

    def send_delayed_term(connection, message, *arrays, priority, **options):
        if isinstance(message, Contribution):
            connection.set_priority_limit(priority)
            connection.process.call_later(0.25, connection.set_priority_limit, math.inf)
        send_bulk(connection, message, *arrays, priority=priority, **options)

    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        monkeypatch.setattr(SimulatedConnection, "send_bulk", send_delayed_term)
        schedules.pause_at_point(run, "bank-013.0", "receive TaskWords")
        if is_reset:
            run.wait_until(lambda: run.world.counters["top-up"])
            for name in SERVER_NAMES:
                run.cut_link(f"{name}/worker-0", "bank-009.0", is_reset=True)
            run.world.network.blocked_until.clear()
        run.advance_by(1, timeout_seconds=3 if is_reset else 0.9 * schedules.PAUSE_SECONDS)
        assert run.world.counters["top-up"] == 1


def test_only_the_largest_silos_write_a_plan_in_which_the_witnesses_compute(monkeypatch):
    monkeypatch.setattr(top_ups, "STORING_SILO_COUNT", WITNESS_COUNT)
    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        schedules.pause_at_point(run, "bank-013.0", "receive TaskWords")
        run.check_end()
        for index, silo in enumerate(run.world.silos):
            content = silo.image.read_file(PLANS_FILE_NAME)[HASH_SIZE_BYTES:]
            assert bool(msgspec.msgpack.decode(content)) == (index < WITNESS_COUNT)


def test_random_schedules_with_top_ups_keep_the_promises():
    top_up_count = 0
    fault_names = ["pause_small_silo"] * 4 + ["interrupt_at_point"]
    for seed in range(MAX_SCHEDULE_COUNT):
        outcome = run_schedule(seed, fault_names=fault_names, step_count=25, **TOP_UP_FIELDS)
        assert not outcome.violations, seed
        top_up_count += outcome.counters["top-up"]
        if top_up_count >= 2:
            break
    assert top_up_count >= 2


def test_silos_start_a_step_before_its_parent_commits():
    with start_run(straggler_policy="defer") as run:
        run.advance_by(10)
        assert run.world.counters[EARLY_SUM_EVENT] >= 10


def test_loss_of_a_bank_does_not_abort_an_attempt_with_a_final_plan():
    """The retry would have to wait for that bank."""
    with start_run(straggler_policy="defer") as run:
        run.advance_by(4)
        sum_count = run.world.counters[EARLY_SUM_EVENT]
        run.wait_until(lambda: run.world.counters[EARLY_SUM_EVENT] > sum_count)
        run.stop_node("bank-001.0")
        run.advance_by(3, timeout_seconds=2)


def test_failure_of_a_bank_does_not_abort_an_attempt_with_a_final_plan():
    """The bank reports its lost connections to the workers, and cannot serve a retry."""
    with start_run(straggler_policy="defer") as run:
        schedules.wait_for_uncommitted_sum(run)
        for name in SERVER_NAMES:
            run.cut_link(f"{name}/worker-0", "bank-001.0", is_reset=True)
        run.advance_by(3)


def test_plan_of_a_failed_attempt_does_not_become_final(monkeypatch):
    """A bank's Failure arrives just before the last Done, and that bank cannot serve a retry."""
    finalize_plan = Orchestrator._finalize_plan

    async def fail_and_finalize(orchestrator, attempt, execution):
        await execution.has_results.wait()
        if execution.attempt.step == 5 and not run.list_aborts():
            attempt.fail(Failure(execution.attempt.id, "a silo lost its connection"))
            run.world.scheduler.call_later(0, run.stop_node, "bank-001.0")
        await finalize_plan(orchestrator, attempt, execution)

    monkeypatch.setattr(Orchestrator, "_finalize_plan", fail_and_finalize)
    with start_run(straggler_policy="defer") as run:
        run.advance_by(8)
        assert run.list_aborts()


def test_plan_of_a_late_attempt_does_not_become_final(monkeypatch):
    """A bank counts as late in the event loop iteration in which the last result arrives."""
    finalize_plan, wait_for_retry_reason = (
        Orchestrator._finalize_plan,
        StragglerPolicy.wait_for_retry_reason,
    )
    has_results = asyncio.Event()

    async def report_late_bank(policy, kind, position, *arguments):
        if position.step != 4 or has_results.is_set():
            return await wait_for_retry_reason(policy, kind, position, *arguments)
        await has_results.wait()
        run.world.scheduler.call_later(0, run.stop_node, "bank-001.0")
        return "late: bank-001"

    async def finalize_after_report(orchestrator, attempt, execution):
        await execution.has_results.wait()
        if execution.attempt.step == 5:
            has_results.set()
            await asyncio.sleep(0)
        await finalize_plan(orchestrator, attempt, execution)

    monkeypatch.setattr(StragglerPolicy, "wait_for_retry_reason", report_late_bank)
    monkeypatch.setattr(Orchestrator, "_finalize_plan", finalize_after_report)
    with start_run(straggler_policy="defer") as run:
        run.advance_by(8)
        assert "late: bank-001" in run.list_aborts()[0]


def test_helper_without_its_plans_accepts_a_final_plan_although_the_witnesses_lost_theirs():
    """The orchestrator proposes no other plan, so a refusal would last as long as the session."""
    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        run.stop_node("bank-007.0")
        run.wait_until(lambda: run.world.counters["rows deferred"])
        with schedules.hold_commits():
            run.run_for(2)
        early_sums = [line for line in run.world.trace if EARLY_SUM_EVENT in line]
        assert early_sums[-1].endswith(f" {run.step + 1}")
        for name in "helper", "bank-000.0", "bank-001.0", "bank-002.0":
            run.stop_node(name)
            run.nodes[name].image = DiskImage()
            run.restart_node(name)
        run.restart_node("bank-007.0")
        run.check_end()


def test_step_whose_deferred_plans_are_refused_commits_although_the_pauses_continue(monkeypatch):
    """The helper knows further plans after a takeover, or if an abort has overtaken its Accept."""
    admit_attempt = helper.admit_attempt
    with start_run(**TOP_UP_FIELDS, step_count=30) as run:
        run.advance_by(3)
        step = run.step + 3

        def refuse_deferrals(plans, layout, attempt, *arguments):
            is_refused = attempt.kind == "step" and attempt.step >= step
            if is_refused and attempt.row_counts != layout.get_base_counts(step, attempt.debts):
                return attempt.step > step and admit_attempt(plans, layout, attempt, *arguments)
            return admit_attempt(plans, layout, attempt, *arguments)

        monkeypatch.setattr(helper, "admit_attempt", refuse_deferrals)
        run.wait_until(lambda: run.step == step - 1)
        for silo in 2 * run.world.silos[2:7]:  # One or two banks are paused at any time.
            silo.process.pause(schedules.PAUSE_SECONDS)
            if run.run_for(0.75 * schedules.PAUSE_SECONDS, lambda: run.step >= step):
                break
        assert any(PLAN_REFUSAL_REASON in line for line in run.list_aborts())
        assert run.step >= step
        run.check_end()
