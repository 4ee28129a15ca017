"""The simulation detects each of these deliberately introduced bugs."""

import msgspec
import pytest

from duotrain.commit import record, store, synchronization
from duotrain.commit.ledger import Ledger
from duotrain.commit.machine import CommitMachine
from duotrain.commit.messages import ChainAcknowledgement
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.ring.prg import Seed
from simulation import nodes
from simulation.disks import SimulatedDisk
from simulation.schedule import run_schedule

MAX_SCHEDULE_COUNT = 200


async def do_nothing(*arguments):
    pass


def acknowledge_before_fsync(patch):
    async def follow_commit(self, proposal, decision):
        self._proposal = self._decision = None
        self._host.send_message(ChainAcknowledgement(proposal.record_hash))
        await self._host.call_store(self._store.append_record, proposal.encoded, True)

    patch.setattr(CommitMachine, "_follow_commit", follow_commit)


def skip_payload_fsync(patch):
    patch.setattr(SimulatedDisk, "sync_payload", lambda self, digest: None)


def trust_unsynced_chain_after_restart(patch):
    load_chain = SimulatedDisk.load_chain

    def load_without_fsync(self):
        self.sync_chain = lambda: None
        try:
            return load_chain(self)
        finally:
            del self.sync_chain

    patch.setattr(SimulatedDisk, "load_chain", load_without_fsync)


def commit_a_step_twice(patch):
    create_record = Ledger.create_record

    def repeat_step_number(self, *arguments):
        created = create_record(self, *arguments)
        return msgspec.structs.replace(created, step=min(created.step, 3))

    patch.setattr(Ledger, "create_record", repeat_step_number)
    patch.setattr("duotrain.commit.chain.check_link", lambda parent, entry: None)


def replay_a_step_twice(patch):
    get_replay_records = Ledger.get_replay_records
    patch.setattr(
        Ledger,
        "get_replay_records",
        lambda self, index: get_replay_records(self, max(0, index - 1)),
    )


def apply_a_step_twice(patch):
    replay_a_step_twice(patch)
    patch.setattr(SiloHeadStore, "accept_record", lambda self, accepted: None)


def derive_attempt_from_record_count(patch):
    patch.setattr(nodes, "draw_nonce", lambda process, record_count: record_count.to_bytes(8))


def derive_mask_seed_without_attempt(patch):
    patch.setattr(record, "derive_mask_seed", lambda key, attempt: Seed(key).derive("mask"))


def skip_a_silo(patch):
    find_contributors = nodes.find_contributors
    patch.setattr(nodes, "find_contributors", lambda plan: find_contributors(plan)[:2])


def ignore_silo_heads(patch):
    patch.setattr(Ledger, "_is_consistent", lambda self, head, session: True)
    patch.setattr("duotrain.commit.silo_head._check_against", lambda *arguments: None)


def rewind_without_server_approval(patch):
    is_consistent = Ledger._is_consistent
    patch.setattr(
        Ledger,
        "_is_consistent",
        lambda self, head, session: bool(head.rewind_hash) or is_consistent(self, head, session),
    )


def skip_copying_payloads(patch):
    patch.setattr(synchronization.Synchronization, "_fetch_payloads", do_nothing)


def skip_storage_key_check(patch):
    patch.setattr(store.Store, "check_ownership", lambda self, entry: None)


PLANTED_BUGS = [
    (acknowledge_before_fsync, "before both servers fsynced it"),
    (skip_payload_fsync, "before its payload is fsynced"),
    (trust_unsynced_chain_after_restart, "before both servers fsynced it"),
    (commit_a_step_twice, "has step 3, not 4"),
    (replay_a_step_twice, "out of order"),
    (apply_a_step_twice, "has the wrong weight"),
    (derive_attempt_from_record_count, "P4"),
    (derive_mask_seed_without_attempt, "P4"),
    (skip_a_silo, "P5"),
    (ignore_silo_heads, "unapproved rewind"),
    (rewind_without_server_approval, "unapproved rewind"),
    (skip_copying_payloads, "before its payload is fsynced"),
    (skip_storage_key_check, "wrong storage key"),
]


@pytest.mark.parametrize(("plant_bug", "expected_violation"), PLANTED_BUGS)
def test_planted_bug_is_detected(monkeypatch, plant_bug, expected_violation):
    plant_bug(monkeypatch)
    assert any(
        expected_violation in violation
        for seed in range(MAX_SCHEDULE_COUNT)
        for violation in run_schedule(seed).violations
    )
