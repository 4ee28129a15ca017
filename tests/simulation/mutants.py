"""Deliberate bugs, each a replacement of source text in functions of the production code."""

import functools
import types
from collections.abc import Callable, Mapping
from typing import NamedTuple

from simulation import deferral_schedules
from simulation import mutant_schedules as schedules
from support.mutation import Edit, apply_edits
from support.seed_mutants import SEED_MUTANTS


class Mutant(NamedTuple):
    expected_violation: str
    edits: list[Edit]
    focus: Mapping = types.MappingProxyType({})
    """Arguments of `run_schedule` with which fewer schedules reach the bug."""
    run_script: Callable[[], None] | None = None
    """A schedule that always reaches the bug. It replaces the random ones."""


_APPEND = "await self._io.call_store(self._store.append_record, proposal.encoded, True)"
_ACKNOWLEDGE = "self._io.send_message(ChainAcknowledgement(proposal.record_hash))"
_COMMIT = "await self._context.ledger.commit(record)"
_ACCEPT_RECORD = "commit.silo_head:SiloHeadStore.accept_record"
_COMMIT_RECORD = "coordinator.attempt:CoordinatorAttempt.commit_record"
_IS_CONSISTENT = "commit.ledger:Ledger._is_consistent"
_ACCEPT_A_FORK = Edit(_ACCEPT_RECORD, "if known is not None", "if False")
FORGET_UNMASKED_PLAN = Edit(
    "silo.sums.unmasked_plan:UnmaskedPlan.record_seeds", "self._plan = plan", "pass"
)
"""Removes the silos' own check, which otherwise covers for the servers' final plans."""
_APPLY_STEP = "self.state.apply_step(released, record.step)"
_APPLY_PAYLOAD = "silo.follower:SiloFollower._apply_payload"
_FINAL_PLANS = {"straggler_policy": "wait", "mode": "secure", "has_collector_groups": False}
_ALL_DERIVATIONS = {
    "mode": "secure",
    "model": "fused",
    "has_small_limits": True,
    "has_several_hosts": True,
    "worker_count": 3,
}
_REPLAY_A_STEP = Edit(
    "coordinator.silos.record_stream:SiloLink._send_records",
    "subscription.applied.index + 1",
    "max(0, subscription.applied.index)",
)
_ROOT_SEED = "context.fingerprints.generate_seed()"
_STREAMED = "silo.streamed_attempt:StreamedAttempt"
_FOLLOWER = "silo.follower:SiloFollower"
_TRUST_THE_LOG_POSITION = [
    Edit(f"{_FOLLOWER}._is_next_record", "return ", 'return record.kind == "validation" or '),
    Edit(
        f"{_FOLLOWER}.can_prepare_step", "self.state.step ==", "self.record and self.record.step =="
    ),
    Edit(f"{_FOLLOWER}.can_prepare_step", "self.replay.checkpoint_index", "0"),
    Edit("training.silo_state:SiloState.check_step", "self.step != expected_step", "False"),
]

MUTANTS = {
    "run_ahead_on_stale_weights": Mutant(
        "differs from the reference's",
        [
            *_TRUST_THE_LOG_POSITION,
            Edit("silo.attempt:SiloAttempt._verify_weights", "not self._has_run_ahead", "True"),
        ],
        run_script=schedules.announce_step_during_a_skipping_replay,
    ),
    "leave_stale_weights_to_the_check": Mutant(
        "did not use the weights of its parent",
        _TRUST_THE_LOG_POSITION,
        run_script=schedules.announce_step_during_a_skipping_replay,
    ),
    "write_each_replayed_export": Mutant(
        "with that of the earlier step",
        [Edit(f"{_FOLLOWER}._apply_export", "record.index < self.replay.export_index", "False")],
        {"is_wide": True},
    ),
    "skip_the_newest_export": Mutant(
        "lacks the newest release",
        [Edit(f"{_FOLLOWER}.create_subscription", "if config.export_index and", "if False and")],
        {"is_wide": True},
    ),
    "trust_the_final_model_file": Mutant(
        "differs from the reference's",
        [
            Edit(
                "silo.output_writer:OutputWriter._find_final_export_hash",
                "if is_intact",
                "if is_head",
            )
        ],
        {"is_wide": True, "fault_names": ["corrupt_output"]},
    ),
    "acknowledge_before_fsync": Mutant(
        "before both servers fsynced it",
        [
            Edit("commit.replication.machine:CommitMachine._follow_commit", _ACKNOWLEDGE, "pass"),
            Edit(
                "commit.replication.machine:CommitMachine._follow_commit",
                _APPEND,
                f"{_ACKNOWLEDGE}; {_APPEND}",
            ),
        ],
    ),
    "skip_record_fsync": Mutant(
        "before both servers fsynced it",
        [Edit("commit.persistence.database:ChainDatabase.write_records", '"FULL"', '"NORMAL"')],
    ),
    "skip_payload_fsync": Mutant(
        "before its payload is fsynced",
        [
            Edit(
                "commit.persistence.payload_files:PayloadFiles.write_payload",
                "os.fsync(file.fileno())",
                "pass",
            )
        ],
    ),
    "skip_payload_directory_fsync": Mutant(
        "before its payload is fsynced",
        [
            Edit(
                "commit.persistence.payload_files:PayloadFiles.write_payload",
                "sync_path(self.directory)",
                "pass",
            )
        ],
    ),
    "trust_unsynced_chain_after_restart": Mutant(
        "before both servers fsynced it",
        [
            Edit("commit.persistence.database:ChainDatabase.load_chain", "sync_path(path)", "pass"),
            Edit(
                "commit.persistence.database:ChainDatabase._prepare_connection",
                "= FULL",
                "= NORMAL",
            ),
        ],
        {"fault_names": ["interrupt_commit"]},
    ),
    "skip_copying_payloads": Mutant(
        "before its payload is fsynced",
        [
            Edit(
                "commit.replication.synchronization:Synchronization._fetch_payloads",
                "io, store =",
                "return; _ =",
            )
        ],
    ),
    "report_an_uncommitted_step": Mutant(
        "reports the uncommitted step",
        [
            Edit(
                _COMMIT_RECORD,
                _COMMIT,
                f"self._context.monitor.record_commit(record.step); {_COMMIT}",
            )
        ],
    ),
    "release_an_uncommitted_record": Mutant(
        "before both servers fsynced it",
        [
            Edit(
                _COMMIT_RECORD,
                _COMMIT,
                "[link.connection.send("
                "messages.RecordDelivery(record, self._release_seed.key, False))"
                f" for link in self._context.silos.iterate_links()]; {_COMMIT}",
            )
        ],
    ),
    "release_a_sum_under_a_plan_that_can_change": Mutant(
        "two different sums",
        [
            Edit(
                "training.model:SplitModel.__init__",
                'job.training.straggler_policy == "wait"',
                "True",
            )
        ],
        {
            "fault_names": ["interrupt_silo_before_commit"],
            "straggler_policy": "defer",
            "model": "linear",
            "replica_counts": (1, 1, 1),
        },
    ),
    "keep_cached_state_after_an_abort": Mutant(
        "does not end",
        [
            Edit(
                "coordinator.orchestration.pipeline:Pipeline.drop_attempts",
                "return Pipeline(",
                "return self or Pipeline(",
            ),
            Edit(
                "coordinator.helper:Helper._open_proposal", "self._check_cache_id(attempt)", "pass"
            ),
        ],
    ),
    "finish_a_part_without_a_term": Mutant(
        "P5",
        [
            Edit(
                "worker.sums:Sums._add_message",
                ".unpack(words, total.shape)",
                ".unpack(words, total.shape)"
                ' * ((key, sender, task_plan.attempt.step) != ("term", 1, 2))',
            ),
            Edit(
                "worker.sums:Sums._sum_part",
                "silo_index], part)",
                "silo_index], part) * ((silo_index, attempt.step) != (1, 2))",
            ),
        ],
    ),
    "omit_the_last_silos_own_term": Mutant(
        "P2",
        [
            Edit(
                "silo.sums.released_sums:MaskedSum._complete_parts",
                "np.add(*terms,",
                "np.add(terms[0], 0,",
            )
        ],
        _FINAL_PLANS,
    ),
    "serve_the_last_silo_with_two_terms_missing": Mutant(
        "P2",
        [
            Edit(
                "worker.sums:Sums._serve_last_silo",
                "(silo_indexes) == 1",
                "(silo_indexes) in (1, 2)",
            )
        ],
        _FINAL_PLANS,
    ),
    "serve_a_collector_with_two_subtotals_missing": Mutant(
        "P2",
        [Edit("worker.sums:Sums._serve_last_collector", "remaining_count=1", "remaining_count=2")],
        _FINAL_PLANS | {"has_collector_groups": True, "worker_count": 3},
    ),
    "hold_parts_of_a_sum_forever": Mutant(
        "does not end",
        [Edit("worker.links:hold_sums", "math.inf if index is None", "0 if True")],
        _FINAL_PLANS | _ALL_DERIVATIONS | {"has_clipping": True},  # Else the log supplies the sum.
    ),
    "commit_a_step_twice": Mutant(
        "has step 2, not 3",
        [
            Edit(
                "commit.ledger:Ledger.create_record",
                '(kind == "step")',
                '(kind == "step" and head.header.step < 2)',
            ),
            Edit("commit.chain:check_link", "header.step != step", "False"),
        ],
    ),
    "replay_a_step_twice": Mutant("out of order", [_REPLAY_A_STEP]),
    "apply_a_step_twice": Mutant(
        "differs from the reference's",
        [
            Edit(
                _APPLY_PAYLOAD,
                _APPLY_STEP,
                f"(record.step == 2 and {_APPLY_STEP}, {_APPLY_STEP})[1]",
            )
        ],
    ),
    "derive_attempt_from_record_count": Mutant(
        "P4",
        [
            Edit(
                "coordinator.orchestration.open_attempt:OpenAttempt.__init__",
                "secrets.token_bytes(messages.NONCE_BYTES)",
                "(position.record_index + 1).to_bytes(messages.NONCE_BYTES)",
            ),
            Edit("coordinator.helper:Helper._run_proposal", "secrets.token_bytes(", "bytes("),
        ],
    ),
    "derive_release_seed_without_attempt": Mutant(
        "P4", [Edit("commit.record:derive_release_seed", ", attempt)", ")")]
    ),
    "reuse_a_silo_seed": Mutant(
        "P4", [Edit("ring.prg:Seed.generate", "secrets.token_bytes(", "bytes(")]
    ),
    "reuse_queued_material_after_an_abort": Mutant(
        "P4: a silo's key has a second stream",
        [
            Edit(
                "silo.executor.attempt:ExecutorAttempt.__init__",
                _ROOT_SEED + ".derive(self.id)",
                f"vars(context.fingerprints).setdefault(str(command.record_index), {_ROOT_SEED})",
            )
        ],
        run_script=schedules.abort_with_queued_material,
    ),
    "reuse_queued_terms_after_an_abort": Mutant(
        "P4: a silo's key has a second stream",
        [
            Edit(
                "silo.attempt:SiloAttempt.run",
                _ROOT_SEED + ".derive(attempt.id)",
                f"vars(context.fingerprints).setdefault(str(attempt.index), {_ROOT_SEED})",
            )
        ],
        run_script=schedules.abort_with_queued_material,
    ),
    "reuse_queued_material_after_a_restart": Mutant(
        "P4: a silo's key has a second stream",
        [
            Edit(  # Like a file, the simulated node outlives its process.
                "silo.executor.attempt:ExecutorAttempt.__init__",
                _ROOT_SEED + ".derive(self.id)",
                "vars(asyncio.get_running_loop().node).setdefault("
                f"str(command.record_index), {_ROOT_SEED})",
            )
        ],
        run_script=schedules.restart_with_queued_material,
    ),
    "upload_queued_steps_concurrently": Mutant(
        "RangeError",  # The attempts overwrite each other's terms, so the sums are random.
        [Edit(f"{_STREAMED}._wait_for_uplink", "while self._earlier_upload_ends", "while False")],
        run_script=schedules.abort_with_queued_material,
    ),
    "store_a_payload_without_mask": Mutant(
        "P3",
        [
            Edit(
                "coordinator.attempt:CoordinatorAttempt._store_shares",
                "part += stream.draw_words(part.size)",
                "pass",
            )
        ],
    ),
    "skip_a_silo": Mutant(
        "P5",
        [
            Edit(
                "silo.attempt:SiloAttempt._get_term",
                "return total",
                'return total * (kind != "step" or context.silo_index != 1)',
            )
        ],
    ),
    "ignore_silo_heads": Mutant(
        "unapproved rewind",
        [Edit(_IS_CONSISTENT, "pending = self", "return True; pending = self"), _ACCEPT_A_FORK],
        {"fault_names": ["restore_both_servers"]},
    ),
    "connect_with_another_run_table": Mutant(
        "unapproved rewind",
        [
            Edit(
                "config.run_table:RunTable.describe_difference", "values[0] != values[1]", "False"
            ),
            _ACCEPT_A_FORK,
        ],
        {"fault_names": ["restore_both_servers"]},
    ),
    "let_one_approval_cover_every_loss": Mutant(
        "unapproved rewind",
        [Edit(_IS_CONSISTENT, "head.rewind_count <", "0 <"), _ACCEPT_A_FORK],
        {"fault_names": ["restore_both_servers_twice"]},
    ),
    "ignore_the_rewind_hash": Mutant(
        "unapproved rewind",
        [Edit("commit.ledger:Ledger.check_run_table", "self._check_stored_run()", "return")],
        {
            "fault_names": ["restore_both_servers_twice", *["damage_worker_disk"] * 2],
            "mode": "plaintext",
        },
    ),
    "send_seeds_before_the_plan_is_final": Mutant(
        "two different sums",
        [
            FORGET_UNMASKED_PLAN,
            Edit(
                "worker.sums:Sums._receive_seeds",
                "await task_plan.mailbox.get(FinalizePlan)",
                "True",
            ),
        ],
        run_script=deferral_schedules.withhold_done,
    ),
    "finish_a_sum_before_the_parent_commits": Mutant(
        "before its parent",
        [Edit("worker.sums:Sums._sum_part", "await self._may_finish.wait()", "pass")],
        run_script=deferral_schedules.delay_commit,
    ),
    "lose_the_final_plan_at_a_restart": Mutant(
        "two different sums",
        [
            FORGET_UNMASKED_PLAN,
            Edit(
                "coordinator.final_plan:FinalPlanStore._write_plan", ".tobytes()", ".tobytes()[1:]"
            ),
        ],
        run_script=deferral_schedules.lose_final_attempt,
    ),
    "accept_another_plan_than_the_final_one": Mutant(
        "two different sums",
        [
            FORGET_UNMASKED_PLAN,
            Edit("coordinator.helper:Helper._admit_plan", 'attempt.kind == "step"', "False"),
        ],
        run_script=functools.partial(deferral_schedules.lose_final_attempt, ["orchestrator"]),
    ),
    "propose_another_plan_than_the_final_one": Mutant(
        "two different sums",
        [
            FORGET_UNMASKED_PLAN,
            Edit(
                "coordinator.planning.planner:StragglerPolicy._plan_step",
                "final_counts is not None",
                "0",
            ),
        ],
        run_script=functools.partial(deferral_schedules.lose_final_attempt, ["helper"]),
    ),
    "keep_the_term_of_another_row_count": Mutant(
        "differs from the reference's",
        [
            Edit(
                "coordinator.planning.top_up:TopUpBase.choose_kept_silos",
                "] == self.",
                "] >= self.",
            ),
            Edit("worker.process:Worker._start_attempt", "can_keep_terms(spec, base.spec)", "True"),
        ],
        run_script=deferral_schedules.top_up_after_pauses,
    ),
    "omit_the_kept_server_gradients": Mutant(
        "P2|range|exceed",
        [Edit("worker.sums:Sums._keep_term", "[value]", "[value * (key is not Sum.SERVER)]")],
        run_script=functools.partial(deferral_schedules.top_up_after_pauses, model="fused"),
    ),
    "skip_storage_key_check": Mutant(
        "wrong storage key",
        [Edit("commit.persistence.store:Store.check_ownership", "header = entry.header", "return")],
        {"fault_names": ["use_wrong_key"]},
    ),
    **{
        name: Mutant(f"P4: {finding}", [edit], _ALL_DERIVATIONS)
        for name, (finding, edit) in SEED_MUTANTS.items()
    },
}


def apply_mutant(mutant: Mutant):
    return apply_edits(mutant.edits)
