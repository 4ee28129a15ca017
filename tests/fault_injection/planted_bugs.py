"""Deliberate bugs, applied in every node process, which the history checks must detect."""

import os

from duotrain.commit.database import ChainDatabase
from duotrain.commit.machine import CommitMachine
from duotrain.commit.messages import ChainAcknowledgement
from duotrain.coordinator.planner import StragglerPolicy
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


PLANTED_BUGS = {
    plant.__name__: plant
    for plant in (
        acknowledge_before_write,
        omit_record_fsync,
        omit_payload_fsync,
        skip_silo,
        double_step,
        upload_wrong_checkpoint,
    )
}
