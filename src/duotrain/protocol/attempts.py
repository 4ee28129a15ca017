"""Promise P7: what makes an attempt valid, and how all parties agree on its content.

The helper and each participating silo check an attempt themselves. Its ID is a hash of all its
fields, and every seed derives from the ID, so parties that were told different content share no
seed and no mailbox. The helper's approval shows a silo that the helper computed the same ID.
"""

import hmac
from collections.abc import Iterable, Sequence
from typing import NoReturn

import msgspec
from blake3 import blake3

from duotrain.commit.record import Record, compute_position_tag
from duotrain.config.job_file import get_job_hash
from duotrain.net.frames import PROTOCOL_VERSION
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import NONCE_BYTES, Announce, Attempt
from duotrain.protocol.top_ups import is_valid_top_up
from duotrain.ring.prg import Seed
from duotrain.training.model import SplitModel
from duotrain.training.placement.plan_history import PlanHistory, SiloReport
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.placement.topology import (
    MAX_WORKER_WEIGHT,
    list_chunk_row_counts,
)
from duotrain.training.programs import list_parameter_tasks
from duotrain.training.schedule import ChainHead

_ID_CONTEXT = "duotrain attempt ID"


class AttemptRules:
    """What a party can derive about attempts from its own job file and the silos' table sizes."""

    def __init__(self, model: SplitModel, layout: RunLayout) -> None:
        self._model = model
        self._layout = layout
        self._chunk_row_counts = list_chunk_row_counts(model.job)
        sizes = layout.table_sizes, layout.held_out_counts
        run = PROTOCOL_VERSION, get_job_hash(model.job), sizes, model.worker_count
        self._run_digest = blake3(msgspec.msgpack.encode(run)).digest()

    def bind_proposal(self, proposal: Attempt, helper_nonce: bytes) -> Attempt:
        """Return the attempt. Its ID is the proposal's nonce, a hash of everything, and a tag."""
        content = msgspec.msgpack.encode((self._run_digest, helper_nonce, proposal))
        digest = blake3(content, derive_key_context=_ID_CONTEXT).digest(NONCE_BYTES)
        tag = compute_position_tag(proposal.index, proposal.kind, proposal.step)
        return msgspec.structs.replace(proposal, id=proposal.id + digest + tag)

    def check_announcement(self, announcement: Announce, helper_key: Seed) -> None:
        """Raise ProtocolViolation unless the helper has accepted exactly this attempt."""
        attempt = announcement.attempt
        proposal = msgspec.structs.replace(attempt, id=attempt.id[:NONCE_BYTES])
        if self.bind_proposal(proposal, announcement.helper_nonce).id != attempt.id:
            refuse_attempt(attempt, "its ID does not match its content")
        if not hmac.compare_digest(announcement.approval, approve_attempt(helper_key, attempt.id)):
            refuse_attempt(attempt, "the helper has not approved it")

    def check_plan(self, attempt: Attempt, validation_counts: Sequence[int]) -> None:
        """Raise a HaltError unless the job allows the row counts, participants and dealers."""
        layout = self._layout
        expected_counts = {"setup": layout.table_sizes, "validation": list(validation_counts)}
        if attempt.kind == "step":
            layout.check_counts(attempt.step, attempt.debts, attempt.row_counts)
        elif attempt.row_counts != expected_counts.get(attempt.kind, []):
            refuse_attempt(attempt, "its row_counts differ from the silos' own")
        if attempt.row_counts:
            is_valid = attempt.participants == [i for i, n in enumerate(attempt.row_counts) if n]
        else:
            is_valid = attempt.participants in ([index] for index in range(len(layout.table_sizes)))
        if not is_valid:
            refuse_attempt(attempt, "its participants do not match its row_counts")
        task_count = len(list_parameter_tasks(self._model, attempt.kind))
        if len(attempt.dealers) != task_count or not {*attempt.dealers} <= {*attempt.participants}:
            refuse_attempt(attempt, "its dealers are not one participant per task")
        is_top_up = attempt.base_id or attempt.kept_silos
        if is_top_up and not is_valid_top_up(self._model, layout, attempt):
            refuse_attempt(attempt, "its base_id and kept_silos are not those of a valid top-up")
        if attempt.has_narrow_upload and not self._model.may_narrow_upload(attempt.kind):
            refuse_attempt(attempt, "it sets has_narrow_upload, which its kind or the job excludes")
        if attempt.has_direct_reveals and not self._model.may_reveal_directly(attempt.kind):
            refuse_attempt(attempt, "it has direct reveals, which its kind or the job excludes")
        if attempt.has_owner_collectors and not self._model.get_routed_bytes(attempt.kind):
            refuse_attempt(attempt, "it has owner collectors, which its kind or the job excludes")
        if attempt.chunk_row_count not in self._chunk_row_counts:
            refuse_attempt(attempt, f"its chunk_row_count is not one of {self._chunk_row_counts}")
        may_be_slow = attempt.participants if may_shorten_chunks(self._model, attempt.kind) else []
        if attempt.slow_silos != sorted({*attempt.slow_silos}.intersection(may_be_slow)):
            refuse_attempt(attempt, "its slow_silos are not participants whose chunks may change")
        if not self.is_valid_weight_table(weights := attempt.worker_weights):
            refuse_attempt(attempt, "its worker_weights do not fit the consortium file")
        if [*map(len, attempt.worker_machines)] not in ([], [*map(len, weights)]):
            refuse_attempt(attempt, "its worker_machines do not fit its worker_weights")

    def is_valid_weight_table(self, weights: Sequence[Sequence[int]]) -> bool:
        return len(weights) in (0, 2) and all(map(self.are_valid_weights, weights))

    def are_valid_weights(self, weights: Sequence[int]) -> bool:
        """Return whether these can be the weights of one server's workers."""
        is_complete = len(weights) == self._model.worker_count
        return is_complete and min(weights) >= 0 and 0 < max(weights) <= MAX_WORKER_WEIGHT

    def get_head_after(self, attempt: Attempt) -> ChainHead:
        """Return where the chain will end if the attempt commits."""
        debts, attempt_ids = attempt.debts, [attempt.id]
        if attempt.kind == "step":
            debts = self._layout.get_next_debts(attempt.step, debts, attempt.row_counts)
        elif attempt.kind == "checkpoint":
            attempt_ids.insert(0, attempt.parent_attempts[-1])
        return ChainHead(attempt.index, attempt.kind, attempt.step, attempt_ids, debts)


def may_shorten_chunks(model: SplitModel, kind: str) -> bool:
    """Shorter chunks help only a silo that downloads a cut gradient."""
    has_choice = len(list_chunk_row_counts(model.job)) > 1
    return kind == "step" and model.trains_silo_weights and has_choice


def admit_attempt(
    plans: PlanHistory,
    layout: RunLayout,
    attempt: Attempt,
    head: Record | None,
    reports: Iterable[SiloReport] | None = None,
) -> bool:
    """Return whether the step's earlier attempts leave room for a plan that passed `check_plan`."""
    if attempt.kind != "step" or layout.job.training.straggler_policy == "wait":
        return True
    plans.discard_steps(get_chain_head(head).step)
    return plans.admit_plan(layout, attempt.step, attempt.debts, attempt.row_counts, reports)


def approve_attempt(helper_key: Seed, attempt_id: bytes) -> bytes:
    """Return the helper's approval. The silos hold helper_key, and the orchestrator does not."""
    return helper_key.derive("approval", attempt_id).get_fingerprint()


def get_chain_head(record: Record | None) -> ChainHead:
    if record is None:
        return ChainHead()
    return ChainHead(record.index, record.kind, record.step, [record.attempt], record.debts)


def check_succession(attempt: Attempt, head: ChainHead) -> None:
    """Raise ProtocolViolation unless the attempt is for the record that follows head."""
    expected_step = head.step + (attempt.kind == "step")
    expected = head.record_index + 1, expected_step, list(head.debts)
    is_parent = attempt.parent_attempts in (list(head.attempt_ids), list(head.attempt_ids[-1:]))
    if not is_parent or (attempt.index, attempt.step, attempt.debts) != expected:
        refuse_attempt(attempt, f"it does not follow record {head.record_index}")


def refuse_attempt(attempt: Attempt, reason: str) -> NoReturn:
    raise ProtocolViolation(
        f"refused the {attempt.kind} attempt at record {attempt.index}: {reason}"
    )
