"""A private job's silos upload seconds ahead, and the workers queue the attempts."""

import asyncio
import itertools
import json
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from duotrain.config.run_rules import RunRules
from duotrain.coordinator.attempt import CoordinatorAttempt
from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.coordinator.planning.progress_watchdog import MIN_ATTEMPT_TIMEOUT_SECONDS
from duotrain.coordinator.range_checks import RangeChecks
from duotrain.errors import RangeError
from duotrain.protocol.messages import ModelExport
from duotrain.runtime.options import NodeOptions
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.delivery_reader import RecordDeliveryReader
from duotrain.silo.executor.attempt import ExecutorAttempt
from duotrain.silo.state_files.release_store import ReleaseStore
from duotrain.silo.streamed_attempt import StreamedAttempt
from duotrain.silo.sums.term_sharing import TermSharing
from duotrain.training import passes, row_memory
from duotrain.worker.attempt_queue import MAX_RUNNING_STEP_COUNT
from duotrain.worker.process import Worker
from simulation import world
from simulation.scenario import SERVER_NAMES, SILO_NAMES
from simulation.schedule import run_schedule
from simulation.scripted import ViolationError, start_run
from simulation.test_failover import remove_delay_outliers  # noqa: F401
from support.release_harness import remove_minimums

POLICIES = ["wait", "defer"]
PAUSE_SECONDS = 2.0


def delay_commits(monkeypatch, seconds):
    commit_record = CoordinatorAttempt.commit_record

    async def commit_slowly(attempt, record):
        await asyncio.sleep(seconds)
        await commit_record(attempt, record)

    monkeypatch.setattr(CoordinatorAttempt, "commit_record", commit_slowly)


def measure_longest_gap(run, seconds):
    times, end_time = [run.world.scheduler.now], run.world.scheduler.now + seconds
    while times[-1] < end_time:
        run.advance_by(1)
        times.append(run.world.scheduler.now)
    return max(end - start for start, end in itertools.pairwise(times))


@pytest.mark.usefixtures("remove_delay_outliers")
@pytest.mark.parametrize("policy", POLICIES)
def test_paused_bank_without_a_replica_delays_no_commit(monkeypatch, policy):
    """The pause spans several checkpoints, which prune the records that the bank has missed."""
    delay_commits(monkeypatch, 0.1)  # With longer steps, fewer of them fill the buffer.
    with start_run(model="private", straggler_policy=policy, checkpoint_interval=4) as run:
        run.advance_by(30)
        usual_seconds = measure_longest_gap(run, 1)
        for name in SILO_NAMES[0], SILO_NAMES[-1]:
            run.nodes[f"{name}.0"].process.pause(PAUSE_SECONDS)
            assert measure_longest_gap(run, 2 * PAUSE_SECONDS) < 1.5 * usual_seconds < 0.6
        assert run.list_aborts() == []


@pytest.mark.parametrize("has_consent", [False, True])
def test_validation_that_a_rewind_lost_stops_the_uploads_ahead_only_without_consent(
    monkeypatch, has_consent
):
    """No step of the new chain discards that validation."""
    start, leads = ExecutorAttempt.start, []

    def record_lead(attempt):
        leads.append(attempt.step - run.step)
        start(attempt)

    def create_options(*arguments, **options):
        return NodeOptions(*arguments, **options | {"allows_gradient_sharing": has_consent})

    monkeypatch.setattr(world, "NodeOptions", create_options)
    remove_minimums(monkeypatch)
    monkeypatch.setattr(SiloAttempt, "_check_release", lambda attempt: None)
    with start_run(model="private") as run:
        run.advance_by(2)
        monkeypatch.setattr(ReleaseStore, "release", ModelExport(1, 2, b"lost", b"lost"))
        monkeypatch.setattr(ExecutorAttempt, "start", record_lead)
        run.advance_by(8)
    assert (max(leads) > 1) == has_consent


@pytest.mark.parametrize("is_wide", [False, True])
@pytest.mark.parametrize("policy", POLICIES)
def test_queued_material_survives_random_faults(policy, is_wide):
    focus = {"model": "private", "straggler_policy": policy, "is_wide": is_wide}
    if not is_wide:
        focus |= {"step_count": 14, "validation_interval": None, "export_interval": None}
    for seed in range(5):
        assert not run_schedule(seed, **focus).violations, seed


@pytest.mark.parametrize(
    ("policy", "max_count"), [("wait", MAX_RUNNING_STEP_COUNT), ("defer", 1)], ids=POLICIES
)
def test_workers_run_few_steps_and_only_the_next_record_is_checked(monkeypatch, policy, max_count):
    """Commits are slow, so the workers would otherwise run through all queued steps."""
    running_counts, queued_counts, check_leads = Counter(), Counter(), set()
    start_attempt, send_share = Worker._start_attempt, RangeChecks.send_share

    def count_attempts(worker, assignment):
        start_attempt(worker, assignment)
        running_counts[sum(item.spec.kind == "step" for item, _ in worker._attempts.values())] += 1
        queued_counts[len(worker._queue.assignments)] += 1

    async def record_lead(checks, attempt, *arguments):
        check_leads.add(attempt.index - len(run.world.checker.reported_records))
        await send_share(checks, attempt, *arguments)

    monkeypatch.setattr(Worker, "_start_attempt", count_attempts)
    monkeypatch.setattr(RangeChecks, "send_share", record_lead)
    delay_commits(monkeypatch, 0.4)
    with start_run(model="private", straggler_policy=policy) as run:
        run.advance_by(9)
    assert (max(running_counts), check_leads) == (max_count, {0})
    assert max(queued_counts) > MAX_RUNNING_STEP_COUNT


@pytest.mark.parametrize("mode", ["secure", "plaintext"])
def test_rows_beyond_the_budget_are_sent_only_while_their_step_runs(monkeypatch, mode):
    run_row_task, leads = ExecutorAttempt._run_row_task, defaultdict(list)

    async def record_lead(attempt, task, *arguments):
        leads[task.index > 0].append(attempt.step - run.step)
        await run_row_task(attempt, task, *arguments)

    monkeypatch.setattr(row_memory, "get_row_budget", lambda model, kind: 6)
    monkeypatch.setattr(row_memory, "MIN_CHUNK_ROW_COUNT", 1)
    monkeypatch.setattr(ExecutorAttempt, "_run_row_task", record_lead)
    delay_commits(monkeypatch, 0.4)
    with start_run(model="private", mode=mode, step_count=8) as run:
        run.check_end()
    assert max(leads[True]) <= MAX_RUNNING_STEP_COUNT < max(leads[False])


def test_range_error_of_a_queued_step_ends_the_run_after_its_parent(monkeypatch):
    failing_step, own_rows, error_steps = 14, passes.own_private_rows, []

    def fail_at_step(loss, model, weights, chunk, step, silo_sum):
        if step == failing_step:
            error_steps.append(run.step)
            raise RangeError("injected failure")
        yield from own_rows(loss, model, weights, chunk, step, silo_sum)

    monkeypatch.setattr(passes, "own_private_rows", fail_at_step)
    with start_run(model="private") as run:
        run.wait_until(lambda: error_steps)
        assert run.step < failing_step - MAX_RUNNING_STEP_COUNT
        run.advance_by(1)
        run.restart_node("helper/worker-0")
        with pytest.raises(ViolationError, match=r"failed: RangeError.*injected failure"):
            run.advance_by(failing_step)
        assert (run.step, len(run.list_aborts()) > 0) == (failing_step - 1, True)


def test_silo_sends_no_rows_past_a_validation_that_it_has_not_applied(monkeypatch):
    """The other silos apply each record sooner, so later steps are announced to this one."""
    start_rows, starts = SiloAttempt._start_rows, []

    async def record_start(attempt):
        await start_rows(attempt)
        unapplied_indexes = range(attempt._context.follower.index + 1, attempt.attempt.index + 1)
        starts.append(unapplied_indexes)

    monkeypatch.setattr(SiloAttempt, "_start_rows", record_start)
    scenario = {"validation_interval": 5, "has_early_stopping": True, "checkpoint_interval": 3}
    with start_run(model="private", **scenario) as run:
        delay_releases(monkeypatch, run.nodes["bank-000.0"])
        run.check_end()
        kinds = [record.kind for record in run.world.checker.reported_records]
    assert max(map(len, starts)) > MAX_RUNNING_STEP_COUNT
    for indexes in starts:
        skipped_kinds = {kinds[index] for index in indexes[:-1]}
        is_streamed = kinds[indexes[-1]] in ("step", "checkpoint")
        assert skipped_kinds <= ({"step", "checkpoint"} if is_streamed else {"checkpoint"})


def delay_releases(monkeypatch, node):
    read_delivery = RecordDeliveryReader.read_delivery

    async def read_late_delivery(reader, applied_index):
        result = await read_delivery(reader, applied_index)
        await asyncio.sleep(0.3 * (asyncio.get_running_loop().node is node))
        return result

    monkeypatch.setattr(RecordDeliveryReader, "read_delivery", read_late_delivery)


def test_later_uploads_do_not_hide_a_stalled_step_from_the_watchdog(monkeypatch):
    stalled_step, lost_ids = 20, []
    send_seeds, wait_for_uplink = TermSharing.send_seeds, StreamedAttempt._wait_for_uplink

    def lose_seeds(sharing, rates):
        if sharing._attempt.step == stalled_step and not lost_ids:
            lost_ids.append(sharing._attempt.id)
        else:
            send_seeds(sharing, rates)

    async def upload_slowly(attempt):
        await wait_for_uplink(attempt)
        if attempt.attempt.step >= stalled_step + MAX_RUNNING_STEP_COUNT and not run.list_aborts():
            await asyncio.sleep(5)

    monkeypatch.setattr(TermSharing, "send_seeds", lose_seeds)
    monkeypatch.setattr(StreamedAttempt, "_wait_for_uplink", upload_slowly)
    with start_run(model="private", checkpoint_interval=100) as run:
        run.advance_by(stalled_step - 1)
        run.advance_by(1, timeout_seconds=MIN_ATTEMPT_TIMEOUT_SECONDS + 4)
        assert "no progress" in run.list_aborts()[0]


def read_result(run):
    return json.loads(run.nodes["bank-000.0"].get_image().read_file("result.json") or "{}")


@pytest.mark.parametrize("has_integer_loss", [True, False], ids=["new", "stored"])
def test_second_export_of_a_step_has_the_same_model_despite_a_wrong_share(
    monkeypatch, has_integer_loss
):
    """--steps at an interval's export adds the validation, and then another export."""
    monkeypatch.setattr(RunRules, "has_integer_loss", has_integer_loss)
    find_plan, collect_shares = StragglerPolicy.find_plan, CoordinatorAttempt._collect_shares

    def find_plan_except_after_export(policy, kind, position):
        is_blocked = (kind, position.kind) == ("step", "export")
        return None if is_blocked else find_plan(policy, kind, position)

    async def add_error(attempt, name, row_count, share):
        await collect_shares(attempt, name, row_count, share)
        if name == "export" and attempt._context.server_index == 0:
            share += 2**16

    monkeypatch.setattr(StragglerPolicy, "find_plan", find_plan_except_after_export)
    with start_run(model="private", export_interval=3, validation_interval=100) as run:
        run.wait_until(lambda: read_result(run))
        first_result = read_result(run)
        monkeypatch.setattr(CoordinatorAttempt, "_collect_shares", add_error)
        run.world.stop_step = 3
        for name in SERVER_NAMES:
            run.restart_node(name)
        run.wait_until(lambda: read_result(run).get("validation"))
        kinds = [record.kind for record in run.world.checker.reported_records]
        assert kinds[-3:] == ["export", "validation", "export"]
        assert read_result(run)["model_digest"] == first_result["model_digest"]


@pytest.mark.parametrize("stop_step", [3, 4], ids=["between_validations", "at_a_validation"])
def test_stored_run_with_validations_at_the_banks_ends_without_consent(monkeypatch, stop_step):
    """Its last validation would give the banks logits, so the release omits it."""

    def create_options(*arguments, **options):
        options |= {"allows_gradient_sharing": False, "allows_intermediate_validation": True}
        return NodeOptions(*arguments, **options)

    async def commit_until_stop_step(attempt, record):
        if is_held and (record.step, record.kind) > (stop_step, "step"):
            await asyncio.Event().wait()
        await commit_record(attempt, record)

    commit_record, is_held = CoordinatorAttempt.commit_record, True
    monkeypatch.setattr(CoordinatorAttempt, "commit_record", commit_until_stop_step)
    monkeypatch.setattr(RunRules, "has_integer_loss", False)
    remove_minimums(monkeypatch)
    with start_run(model="private", validation_interval=2) as run:
        run.advance_by(stop_step)
        monkeypatch.setattr(world, "NodeOptions", create_options)
        is_held, run.world.stop_step = False, stop_step
        for name, table in run.world.run_tables.items():
            run.world.run_tables[name] = replace(table, release_step=stop_step)
        for name in run.nodes:
            run.restart_node(name)
        run.wait_until(lambda: read_result(run))
        last_records = [(item.kind, item.step) for item in run.world.checker.reported_records[-2:]]
        assert last_records == [("step", stop_step), ("export", stop_step)]


@pytest.mark.parametrize("policy", POLICIES)
def test_closed_attempt_starts_no_executor_that_would_corrupt_a_later_term(monkeypatch, policy):
    """The end of a session closes the queued attempts in order, and each close wakes the next."""
    closed_ids, restarted_steps = set(), []
    close, start = StreamedAttempt.close, ExecutorAttempt.start

    def record_close(attempt):
        closed_ids.add((asyncio.get_running_loop(), attempt.attempt.id))
        close(attempt)

    def record_start(attempt):
        if (asyncio.get_running_loop(), attempt.id) in closed_ids:
            restarted_steps.append(attempt.step)
        start(attempt)

    monkeypatch.setattr(StreamedAttempt, "close", record_close)
    monkeypatch.setattr(ExecutorAttempt, "start", record_start)
    with start_run(model="private", straggler_policy=policy, step_count=40) as run:
        run.advance_by(10)
        run.nodes["bank-000.0"].process.pause(PAUSE_SECONDS / 2)
        run.run_for(PAUSE_SECONDS / 4)
        run.restart_node("orchestrator")
        run.check_end()
    assert closed_ids
    assert restarted_steps == []
