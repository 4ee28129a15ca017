"""Deliberate bugs, applied in every node process, which the history checks must detect."""

import asyncio
import os

from duotrain.commit.database import ChainDatabase
from duotrain.commit.machine import CommitMachine
from duotrain.commit.messages import ChainAcknowledgement
from duotrain.coordinator.orchestrator import Orchestrator
from duotrain.coordinator.planner import StragglerPolicy
from duotrain.coordinator.release_gate import ReleaseGate
from duotrain.protocol import messages
from duotrain.silo.attempt import SiloAttempt
from duotrain.training.silo_state import SiloState
from fault_injection.hooks import wrap_function

AFFECTED_STEP = 3


def acknowledge_before_write() -> None:
    @wrap_function(CommitMachine, "_follow_commit")
    async def follow_commit(original, machine, proposal, decision):
        host = machine._host
        host.send_message(ChainAcknowledgement(proposal.record_hash))
        host.send_message = lambda message: None
        try:
            await original(machine, proposal, decision)
        finally:
            del host.send_message


def omit_record_fsync() -> None:
    @wrap_function(ChainDatabase, "_open_transaction")
    def open_transaction(original, database, synchronous):
        return original(database, "OFF")


def omit_payload_fsync() -> None:
    os.fsync = lambda descriptor: None


def skip_silo() -> None:
    """The record lists the first silo's rows, but that silo is not asked to compute them."""

    @wrap_function(StragglerPolicy, "find_plan")
    def find_plan(original, policy, kind, position):
        plan = original(policy, kind, position)
        if plan is None or (kind, position.step + 1) != ("step", AFFECTED_STEP):
            return plan
        return plan._replace(links=[link for link in plan.links if link.silo_index])


def double_step() -> None:
    @wrap_function(SiloState, "apply_step")
    def apply_step(original, state, released, step):
        for _ in range(1 + (step == AFFECTED_STEP)):
            original(state, released, step)


def upload_wrong_checkpoint() -> None:
    @wrap_function(SiloAttempt, "_get_term")
    def get_term(original, attempt, name):
        term = original(attempt, name)
        term[0] += attempt.attempt.kind == "checkpoint"
        return term


def ignore_consent_at_orchestrator() -> None:
    """The silos ignore it too, so that only the helper can refuse."""
    SiloAttempt._check_release = lambda attempt: None

    @wrap_function(ReleaseGate, "check_consent")
    def check_consent(original, gate, kind, parent):
        if gate._context.server_index:
            original(gate, kind, parent)


def ignore_consent_at_servers() -> None:
    ReleaseGate.check_consent = lambda gate, kind, parent: None


def end_run_without_export() -> None:
    @wrap_function(Orchestrator, "_choose_next_kind")
    async def choose_next_kind(original, orchestrator, position):
        if position.step < AFFECTED_STEP:
            return await original(orchestrator, position)
        context = orchestrator._context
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
        upload_wrong_checkpoint,
        ignore_consent_at_orchestrator,
        ignore_consent_at_servers,
        end_run_without_export,
    )
}
