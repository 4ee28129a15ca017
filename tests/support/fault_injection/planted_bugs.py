"""Deliberate bugs, applied in every node process, which the history checks must detect."""

import asyncio
import itertools
import os
from types import SimpleNamespace

from duotrain.commit.persistence.database import ChainDatabase
from duotrain.commit.replication.machine import CommitMachine
from duotrain.commit.replication.messages import ChainAcknowledgement
from duotrain.coordinator.attempt import CoordinatorAttempt
from duotrain.coordinator.helper import Helper
from duotrain.coordinator.load_balancer import WorkerBalancer
from duotrain.coordinator.orchestration.record_schedule import RecordSchedule
from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.coordinator.release_gate import ReleaseGate
from duotrain.net.connection import Connection
from duotrain.net.uplink import link_meter
from duotrain.net.uplink.rate_estimator import RateEstimator
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.sums import sum_window
from duotrain.training import model
from duotrain.training.placement.topology import MAX_WORKER_WEIGHT
from duotrain.training.silo_state import SiloState
from duotrain.worker.links import WorkerLinks
from duotrain.worker.sums import Sums
from support.fault_injection.hooks import wrap_function

AFFECTED_STEP = 3


def acknowledge_before_write() -> None:
    """The helper reads no proposal during the write, because it would refuse one as too early."""
    is_idle = asyncio.Event()
    is_idle.set()

    @wrap_function(Helper, "__init__")
    def create_helper(original, helper, context, inbox, *arguments):
        async def get_message():
            message = await inbox.get()
            await is_idle.wait()
            return message

        original(helper, context, SimpleNamespace(get=get_message), *arguments)

    @wrap_function(CoordinatorAttempt, "commit_record")
    async def commit_record(original, attempt, record):
        try:
            await original(attempt, record)
        finally:
            is_idle.set()

    @wrap_function(CommitMachine, "_follow_commit")
    async def follow_commit(original, machine, proposal, decision):
        commit_io = machine._io
        is_idle.clear()
        commit_io.send_message(ChainAcknowledgement(proposal.record_hash))
        commit_io.send_message = lambda message: None
        try:
            await original(machine, proposal, decision)
        finally:
            del commit_io.send_message


def omit_record_fsync() -> None:
    @wrap_function(ChainDatabase, "_open_transaction")
    def open_transaction(original, database, synchronous):
        return original(database, "OFF")


def omit_payload_fsync() -> None:
    os.fsync = lambda descriptor: None


def skip_silo() -> None:
    """The record lists the first silo's rows, but that silo is not asked to compute them.

    No party checks the plan, because each would refuse it.
    """
    AttemptRules.check_plan = lambda rules, attempt, validation_counts: None

    @wrap_function(StragglerPolicy, "find_plan")
    def find_plan(original, policy, kind, position):
        plan = original(policy, kind, position)
        if plan is None or (kind, position.step + 1) != ("step", AFFECTED_STEP):
            return plan
        return plan._replace(links=[link for link in plan.links if link.silo_index])


def release_seeds_under_defer() -> None:
    @wrap_function(Sums, "_receive_seeds")
    async def receive_seeds(original, sums):
        sums._task_plan.mailbox.put(messages.FinalizePlan, True)
        await original(sums)


def send_wrong_sum() -> None:
    @wrap_function(WorkerLinks, "send_to_silos")
    def send_to_silos(original, links, message, *arrays, **keywords):
        offset = 2**40 * (message.step == AFFECTED_STEP)
        original(links, message, *(words + offset for words in arrays), **keywords)


def close_running_attempt() -> None:
    """The orchestrator closes one attempt at one silo, and still waits for that silo."""
    match_counts = itertools.count()

    @wrap_function(Connection, "send")
    def send(original, connection, message, *arrays):
        original(connection, message, *arrays)
        is_match = isinstance(message, messages.Announce) and message.attempt.step == AFFECTED_STEP
        if is_match and not next(match_counts):
            original(connection, messages.Close(message.attempt.id))


def assume_slow_links() -> None:
    """Each node that measures its link finds a limit, although loopback has none."""
    link_meter.START_BYTES = sum_window.BURST_SECONDS = sum_window.RELEASE_DELAY_SECONDS = 0

    @wrap_function(RateEstimator, "__init__")
    def initialize(original, estimator, _, *arguments):
        original(estimator, 2e7, *arguments)
        estimator.has_measurement = True

    RateEstimator.add_observation = lambda *_: None


def delay_records() -> None:
    """Not a bug: a silo gets its attempts while it still lacks the records after step 2."""

    @wrap_function(Connection, "deliver_message")
    def deliver_message(original, connection, message, payload):
        if isinstance(message, messages.RecordDelivery) and message.record.step > 2:
            asyncio.get_running_loop().call_later(0.5, original, connection, message, payload)
        else:
            original(connection, message, payload)


def divide_sums_on_slow_links() -> None:
    """Not a bug: uploads are paced, and the workers hold parts of each sum."""
    model.MAX_SILO_PART_SIZE = 16
    assume_slow_links()


def rotate_worker_weights() -> None:
    """Not a bug: another worker is the slowest in each plan, so shards and routes keep moving."""
    call_counts = itertools.count()

    @wrap_function(WorkerBalancer, "get_weights")
    def get_weights(original, balancer):
        weights = [MAX_WORKER_WEIGHT] * len(original(balancer))
        weights[next(call_counts) % len(weights)] = 0
        return weights


def double_step() -> None:
    @wrap_function(SiloState, "apply_step")
    def apply_step(original, state, released, step):
        if step == AFFECTED_STEP:
            original(state, released, step)
        return original(state, released, step)


def run_ahead_on_stale_weights() -> None:
    """Every silo omits the same update once, so their weights agree with each other."""
    match_counts = itertools.count()

    @wrap_function(SiloState, "prepare_step")
    def prepare_step(original, state, released, step, weights):
        original(state, released, step, weights)
        if step == AFFECTED_STEP and not next(match_counts):
            weights[:] = state.encode_weights()


def corrupt_sketch() -> None:
    """The workers add 1 to a header word of the last cell of a sketch of width 4."""

    @wrap_function(Sums, "release_part")
    async def release_part(original, sums, part, share):
        attempt, size = sums._task_plan.attempt, sums._task_plan.model.silo_sum_size
        if (attempt.kind, attempt.step, part.span.stop) == ("step", AFFECTED_STEP, size):
            share = share.copy()
            share[-5] += 1
        await original(sums, part, share)


def upload_wrong_checkpoint() -> None:
    @wrap_function(SiloAttempt, "_get_term")
    def get_term(original, attempt, name):
        term = original(attempt, name)
        term[0] += attempt.attempt.kind == "checkpoint"
        return term


def ignore_consent_at_orchestrator() -> None:
    """The silos ignore it too, so that only the helper can refuse."""
    SiloAttempt._check_release = lambda attempt: None
    ReleaseGate.check_stop_step = lambda gate, stop_step: None

    @wrap_function(ReleaseGate, "check_consent")
    def check_consent(original, gate, kind, parent):
        if gate._context.server_index:
            original(gate, kind, parent)


def omit_required_silos() -> None:
    @wrap_function(ReleaseGate, "list_required_names")
    def list_only_at_helper(original, gate, step):
        return original(gate, step) if gate._context.server_index else []


def ignore_consent_at_servers() -> None:
    ReleaseGate.check_consent = lambda gate, kind, parent: None
    ReleaseGate.check_stop_step = lambda gate, stop_step: None


def end_run_without_export() -> None:
    @wrap_function(RecordSchedule, "choose_next_kind")
    async def choose_next_kind(original, schedule, position):
        if position.step < AFFECTED_STEP:
            return await original(schedule, position)
        context = schedule._context
        for link in context.silos.iterate_links():
            link.connection.send(messages.Finish())
        context.peer.send(messages.RunEnded(context.ledger.head_hash, position.step, False))
        return await asyncio.Event().wait()


PLANTED_BUGS = {
    plant.__name__: plant
    for plant in (
        acknowledge_before_write,
        omit_record_fsync,
        omit_payload_fsync,
        skip_silo,
        double_step,
        divide_sums_on_slow_links,
        rotate_worker_weights,
        release_seeds_under_defer,
        send_wrong_sum,
        close_running_attempt,
        run_ahead_on_stale_weights,
        corrupt_sketch,
        upload_wrong_checkpoint,
        ignore_consent_at_orchestrator,
        ignore_consent_at_servers,
        delay_records,
        omit_required_silos,
        end_run_without_export,
    )
}
