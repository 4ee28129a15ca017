import asyncio
import errno
import os
from unittest import mock

from msgspec.structs import replace

from data_fixtures import create_job
from duotrain.commit.record import compute_seed_hash, derive_release_seed
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME, FinalPlanStore
from duotrain.protocol.attempts import AttemptRules
from duotrain.protocol.final_plan_proof import FinalPlanProver, is_valid_proof
from duotrain.protocol.messages import Announce, Attempt, FinalPlan
from duotrain.training.model import SplitModel
from duotrain.training.plan_history import PlanHistory
from duotrain.training.run_layout import RunLayout

JOB = create_job(training={"batch_size": 256, "steps": 200, "straggler_policy": "defer"})
LAYOUT = RunLayout(JOB, [4000, 3000, 2000, 2000, 1000], 1)
COUNTS = PlanHistory().choose_plan(LAYOUT, 7, [], {4})


def store_plan(store, plan):
    async def write_plan():
        return await store.store_plan(plan)

    return asyncio.run(write_plan())


def test_plan_survives_a_restart_and_applies_only_to_its_step_and_debts(tmp_path):
    assert store_plan(FinalPlanStore(tmp_path, 9), FinalPlan(7, [], [1] * 9))  # Another run's.
    assert store_plan(FinalPlanStore(tmp_path, 5), FinalPlan(7, [], COUNTS))
    store = FinalPlanStore(tmp_path, 5)
    assert store.find_counts(LAYOUT, 7, []) == COUNTS
    assert store.find_counts(LAYOUT, 8, []) is None
    assert store.find_counts(LAYOUT, 7, [1, -1, 0, 0, 0]) is None


def test_torn_file_and_a_plan_that_the_job_forbids_are_ignored(tmp_path):
    store = FinalPlanStore(tmp_path, 5)
    assert store_plan(store, FinalPlan(7, [], [256, 0, 0, 0, 0]))
    assert store.find_counts(LAYOUT, 7, []) is None
    os.truncate(tmp_path / FINAL_PLAN_FILE_NAME, 50)
    assert FinalPlanStore(tmp_path, 5).plan is None


def test_full_disk_reports_that_the_plan_is_not_durable(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "pwrite", mock.Mock(side_effect=OSError(errno.ENOSPC, "")))
    assert not store_plan(FinalPlanStore(tmp_path, 5), FinalPlan(7, [], COUNTS))


def test_only_the_seed_of_the_announced_plan_proves_it():
    rules, storage_key = AttemptRules(SplitModel(JOB), LAYOUT), bytes(32)
    proposal = Attempt(bytes(16), "step", 7, 7, [b"parent"], [0, 1, 2, 3], COUNTS, [], [0])
    attempt = rules.bind_proposal(proposal, b"nonce")

    def create_proof(announced, seed_key):
        prover = FinalPlanProver()
        prover.add_announcement(Announce(announced, b"nonce", b""))
        assert prover.find_proof(6) is None
        prover.add_seed(announced.id, derive_release_seed(seed_key, announced.id))
        assert prover.find_proof(7) is None
        return prover.find_proof(6)

    proof = create_proof(attempt, storage_key)
    assert is_valid_proof(proof, rules, storage_key)
    for forged_proof in (
        create_proof(attempt, b"\1" * 32),
        create_proof(replace(attempt, row_counts=COUNTS[::-1]), storage_key),
        replace(proof, seed_tag=compute_seed_hash(storage_key, attempt.id)),
    ):
        assert not is_valid_proof(forged_proof, rules, storage_key)
