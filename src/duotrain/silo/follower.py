"""A silo's copy of the model, which is a function of the committed records alone."""

import contextlib
import logging
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from duotrain.commit.record import (
    EMPTY_CHAIN_HASH,
    TAGGED_ATTEMPT_BYTES,
    Record,
    check_mask_seeds,
    compute_payload_digest,
    compute_record_hash,
)
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import RunRules
from duotrain.errors import DiskFullError, HaltError
from duotrain.nn.metrics.summary import compute_metrics
from duotrain.protocol import messages
from duotrain.protocol.export_seal import create_export_seal
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.release_policy import Ancestors, is_release
from duotrain.protocol.sharing import draw_released_mask
from duotrain.ring.lazy_words import LazyWords, iterate_parts, slice_lazily
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile
from duotrain.silo.metrics_encryption import decrypt_metrics
from duotrain.silo.state_files.release_store import ReleaseStore, read_verified_result
from duotrain.silo.state_files.snapshots import SnapshotStore
from duotrain.silo.state_files.validation_log import ValidationLog
from duotrain.silo.sums.released_sums import MaskedSum
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_state import SiloState
from duotrain.training.sum_encoding import get_released_encoding


class _EarlySum(NamedTuple):
    """A sum that the silo has used before its commit, and that the record must repeat."""

    attempt_id: bytes
    seeds: list[Seed]
    masked: Words
    released: Words
    sum_bit_count: int = 0

    def check_record(self, record: Record, masked: Words, seeds: list[Seed]) -> None:
        """Compare only masked words and seeds, so that the outcome depends on no secret."""
        has_same_words = self.masked is masked or np.array_equal(self.masked, masked)
        has_same_words &= self.sum_bit_count == record.sum_bit_count
        if not has_same_words or self.seeds != seeds[: len(self.seeds)]:
            raise ProtocolViolation(f"the workers' sum does not match record {record.index}")


class SiloFollower:
    def __init__(self, model: SplitModel, heads: SiloHeadStore, options: NodeOptions) -> None:
        self.state = SiloState(model)
        self.heads = heads
        self.record: Record | None = None
        """The record that `state` follows. One that a replay sends out of order leaves both."""
        state_directory, consortium = options.state_directory, options.consortium
        self.validations = ValidationLog(model.job, state_directory)
        self.releases = ReleaseStore(state_directory, model.job, heads.get_run_id)
        self.logged_export_hash: bytes | None = None
        """The hash of the newest export that both servers are known to hold."""
        self.setup_attempt = b""
        self._weight_record: Record | None = None  # The newest applied step or checkpoint.
        self._model = model
        self._exported_server_size = model.export_row_count * model.server.layout.size
        self.export_size = (
            model.get_sum_sizes("export").get(Sum.SILO, 0) + self._exported_server_size
        )
        self._silo_names = [silo.name for silo in consortium.silos]
        self._storage_key = options.identity.storage_key
        self._is_consenting = options.allows_gradient_sharing
        self._newest_export_index = 0
        self._logged_release_hash = b""
        self._has_lost_validation = False
        self._last_summary: dict[int, Words] = {}  # By record index.
        self._job = model.job
        self._prepared: _EarlySum | None = None
        self._early_summary: _EarlySum | None = None
        self._state_directory = state_directory
        self._subscribed_checkpoint_index = 0
        self._verified_checkpoints = model.create_rotation()
        self._loaded_checkpoints = model.create_rotation()  # Since the replay last skipped steps.
        self._end_file = RunEndFile(
            state_directory, consortium.run.bind_job_hash(get_job_hash(model.job))
        )
        self.export_hash = self._find_final_export_hash()
        """The hash of the record whose model is in the silo's files, or empty if unknown."""
        logged_count = self.validations.get_extent()[0]
        lacks_validations = logged_count < self.releases.get_validation_count()
        self._needs_replay = lacks_validations or self.releases.has_unconfirmed_categories()
        self.setup_sum = b""
        self._snapshots = SnapshotStore(state_directory, model, consortium)
        self.write_or_free_space = self._snapshots.write_or_free_space
        valid_head = None if heads.is_rewinding else heads.head
        if snapshot := self._snapshots.restore_state(self.state, valid_head, heads.setup_hash):
            heads.resume_after(snapshot.record)
            self.record, self.setup_sum = snapshot.record, snapshot.setup_sum
            self._weight_record = snapshot.record
            self.state.apply_setup(np.frombuffer(snapshot.setup_sum, np.int64).copy())

    def _find_final_export_hash(self) -> bytes:
        run_end, head = self._end_file.run_end, self.heads.head
        if run_end is None or head is None or self.heads.is_rewinding:
            return b""
        is_head = head.record_hash == run_end.record_hash
        result = read_verified_result(self._state_directory, run_end.record_hash) if is_head else {}
        is_intact = result.get("steps") == run_end.step and self.releases.has_intact_continuation()
        return run_end.record_hash if is_intact else b""

    @property
    def index(self) -> int:
        return -1 if self.record is None else self.record.index

    def get_complete_index(self) -> int:
        """Return `index`, or -1 while the state needs the payloads of further checkpoints."""
        return -1 if self.state.is_partial else self.index

    def get_complete_export_hash(self) -> bytes:
        """Return `export_hash`, or nothing if the servers must first restore an output file."""
        return b"" if self._needs_replay else self.export_hash

    def get_ancestors(self) -> Ancestors:
        """Return those of the next record. A checkpoint's parent is its step record."""
        step_hash = b""
        if record := self._weight_record:
            step_hash = compute_record_hash(record) if record.kind == "step" else record.parent_hash
        parent_hash = compute_record_hash(self.record) if self.record else EMPTY_CHAIN_HASH
        return Ancestors(self.setup_attempt, self.state.step, step_hash, parent_hash)

    def get_report(self) -> messages.Applied:
        verified_index = self._verified_checkpoints.get_start_index()
        return messages.Applied(self.index, verified_index, self.state.has_stopped)

    def create_subscription(self, configs: Sequence[messages.SessionConfig]) -> messages.Subscribe:
        """If the servers name different exports, the newer one is among the next records."""
        config = configs[0]
        self._subscribed_checkpoint_index, missing_export_index = config.checkpoint_index, 0
        self._newest_export_index = max(item.export_index for item in configs)
        self.logged_export_hash = None
        if config.export_hash and config.export_hash == configs[1].export_hash:
            self.logged_export_hash = config.export_hash
        self._logged_release_hash = b""
        if (release := self.releases.release) and all(item.has_release for item in configs):
            self._logged_release_hash = release.record_hash
        if config.export_index and not self.releases.has_outputs(config.export_hash):
            missing_export_index = config.export_index
        indexes = config.checkpoint_index, missing_export_index
        self._has_lost_validation = all(item.lacks_validation for item in configs)
        is_replaced = self.heads.is_rewinding or self._has_lost_validation
        extent = (0, b"") if is_replaced else self.validations.get_extent()
        return messages.Subscribe(self.get_report(), *indexes, *extent)

    def has_reached_subscription(self) -> bool:
        """Return whether the checkpoint and the export that the session began with are applied."""
        return self.index >= max(self._subscribed_checkpoint_index, self._newest_export_index)

    def can_prepare_step(self, step: int) -> bool:
        """A replay that skips the step's record would never compare the prepared sum with it."""
        is_subscribed = self.get_complete_index() >= self._subscribed_checkpoint_index
        return self.state.step == step - 1 and is_subscribed

    def prepare_step(self, attempt_id: bytes, masked: MaskedSum, weights: Words) -> None:
        """Set weights to the encoded weights after the next step, which has not committed yet."""
        self.state.check_step(masked.step - 1)
        if self._prepared is None or self._prepared.attempt_id != attempt_id:
            seeds, bit_count = masked.get_seeds(), masked.sum_bit_count or 0
            released = self.unmask_sum(masked.words, seeds, bit_count)
            self._prepared = _EarlySum(attempt_id, seeds, masked.words, released, bit_count)
        self.state.prepare_step(self._prepared.released, masked.step, weights)

    def unmask_summary(self, attempt_id: bytes, masked: Words, seeds: list[Seed]) -> Words:
        """Return an uncommitted validation's summary, and keep it for comparison with the record.

        A validation starts after its parent is applied, so only the newest one can still commit.
        """
        summary = self.unmask_payload(masked, seeds)
        self._early_summary = _EarlySum(attempt_id, seeds, masked, summary)
        return summary

    def unmask_sum(self, masked: Words, seeds: Sequence[Seed], sum_bit_count: int) -> Words:
        encoding = get_released_encoding(self._model, sum_bit_count)
        return encoding.extend_sign(self.unmask_payload(masked, seeds))

    def unmask_payload(self, masked: Words, seeds: Sequence[Seed], start_index: int = 0) -> Words:
        mask = draw_released_mask(self._job, seeds, len(masked), start_index)
        return np.subtract(masked, mask, out=mask)

    def apply_release(
        self, releases: Sequence[messages.RecordDelivery], masked: Words | LazyWords | None
    ) -> None:
        """Apply a record that both servers have released. Without masked, verify a checkpoint."""
        record, seeds = releases[0].record, [Seed(release.mask_seed) for release in releases]
        check_mask_seeds(record, seeds)
        self._snapshots.check_successor(record)
        if self.heads.is_rewinding or self._has_lost_validation:
            self.validations.begin_rewind()
            self._has_lost_validation = False
        if masked is None:
            self.heads.accept_record(record)
            self._verify_checkpoint(record, seeds)
        elif record.kind == "export" or isinstance(masked, LazyWords):
            self._check_payload(record, masked)
            self.heads.accept_record(record)
            self._apply_export(
                record,
                LazyWords(
                    len(masked), lambda span: self.unmask_payload(masked[span], seeds, span.start)
                ),
                [release.seal_fingerprint for release in releases],
            )
        else:
            released = self._get_released(record, masked, seeds)
            self.heads.accept_record(record)
            if record.kind == "validation":
                ciphertexts = [release.encrypted_metrics for release in releases]
                own = decrypt_metrics(self._storage_key, record.attempt, ciphertexts)
                self.validations.restore_own_metrics(record.attempt, own)
            self._apply_payload(record, released)
        if self._is_next_record(record):
            self.record = record
            if record.kind in ("step", "checkpoint"):
                self._weight_record = record
            with contextlib.suppress(DiskFullError):  # Training continues until the next export.
                self.releases.write_changes()
                self.validations.write_entries()

    def _is_next_record(self, record: Record) -> bool:
        """A replay that skips to a checkpoint first sends earlier validations and an export."""
        return record.index == self.index + 1 or record.kind == "checkpoint"

    def _check_payload(self, record: Record, masked: Words | LazyWords) -> None:
        if compute_payload_digest(masked) != record.payload_digests["released"]:
            raise ProtocolViolation(f"the released payload does not match record {record.index}")

    def _get_released(self, record: Record, masked: Words, seeds: list[Seed]) -> Words:
        """Check the payload, and any sum of this attempt that the silo used before the commit."""
        prepared = self._prepared
        if record.kind == "step":  # A delayed validation or export may precede the prepared step.
            self._prepared = None
        self._check_payload(record, masked)
        if (summary := self._early_summary) and summary.attempt_id == record.attempt:
            summary.check_record(record, masked[: summary.masked.size], seeds)  # Numerators follow.
        if prepared is None or prepared.attempt_id != record.attempt:
            return self.unmask_sum(masked, seeds, record.sum_bit_count)
        prepared.check_record(record, masked, seeds)
        return prepared.released

    def _apply_payload(self, record: Record, released: Words) -> None:
        match record.kind:
            case "setup":
                self.setup_attempt, self.setup_sum = record.attempt, released.tobytes()
                self.state.apply_setup(released)
            case "step":
                self.state.check_step(record.step - 1, allows_partial=True)
                self.releases.discard_validation(record, self._logged_release_hash)
                self._save_snapshot_if_due()
                self._snapshots.add_update(self.state.apply_step(released, record.step))
            case "checkpoint":
                self.releases.discard_validation(record, self._logged_release_hash)
                self._load_checkpoint(record, released)
            case "validation":
                if self._is_next_record(record):
                    if self._model.hides_logits and is_release(self._job, record.kind, record.step):
                        self.releases.store_validation(record, self.get_ancestors())
                    self.state.apply_validation(released, record.step)
                # A replayed one must not displace that of the current record, which is not resent.
                kept = {
                    index: item for index, item in self._last_summary.items() if index == self.index
                }
                self._last_summary = kept | {record.index: released}
                self.validations.add_entry(record.attempt, record.step, released)

    def _load_checkpoint(self, record: Record, released: Words) -> None:
        if record.step != self.state.step:
            self._loaded_checkpoints = self._model.create_rotation()
        span = self._model.get_checkpoint_span(record.step)
        self.state.load_checkpoint(released, record.step, span)
        self._loaded_checkpoints.add_checkpoints([(record.index, record.step)])
        self.state.is_partial = not self._loaded_checkpoints.get_start_index()

    def _save_snapshot_if_due(self) -> None:
        if (record := self.record) and record.kind == "step" and not self.state.is_partial:
            self._snapshots.save_if_due(self.state, record, self.setup_sum, self.heads.setup_hash)

    def _apply_export(self, record: Record, released: LazyWords, fingerprints: list[bytes]) -> None:
        """Only the chain's newest export is written, so no replay takes the files back."""
        if self._is_next_record(record):
            self.state.apply_export()
        if record.index < self._newest_export_index:
            return
        record_hash = self.logged_export_hash = compute_record_hash(record)
        release = self.releases.release
        is_protected = not self._is_consenting and release and record.step < release.step
        if record.step and not is_protected:  # The model of step 0 is known from the job.
            hashes = record_hash, record.parent_hash, self.setup_attempt
            release = messages.ModelExport(record.step, record.index, *hashes)
        self.releases.store_release(release, self.validations.count_entries(record.step))
        self.validations.write_entries()
        self._needs_replay = False
        is_head = (head := self.heads.head) is not None and head.record_hash == record_hash
        if is_head and record.index >= self._subscribed_checkpoint_index:  # No record is skipped.
            self.validations.move_entries_after(record.step)
        keeps_trained_model = is_protected and not record.step
        if not keeps_trained_model and not self.releases.has_outputs(record_hash):
            self._write_outputs(record, released, fingerprints)
        if self._is_next_record(record) or record.index == self.index:
            self.export_hash = record_hash
            if record.step == self._job.training.steps or self.state.has_stopped:
                self._end_file.store(messages.RunEnded(record_hash, record.step, is_final=True))

    def _write_outputs(
        self, record: Record, released: LazyWords, fingerprints: list[bytes]
    ) -> None:
        """An export of release 0.1.0 lacks the silo weights, so it needs this silo's own."""
        model = self._model
        silo_size = len(released) - self._exported_server_size
        weights, exported, seal = released[:silo_size], slice_lazily(released, silo_size), None
        state_index = self.get_complete_index()
        if record.index in (state_index, state_index + 1):
            seal = create_export_seal(model, record, self._silo_names, fingerprints)
        if record.index == state_index + 1:
            self.state.check_step(record.step)
            logged_weights, weights = weights, self.state.export_weights()
            if logged_weights.size and not np.array_equal(logged_weights, weights):
                raise ProtocolViolation(f"the export of step {record.step} has other silo weights")
        if weights.size >= model.silo.layout.size:
            summary = self._last_summary.get(record.index - 1)
            metrics = {} if summary is None else compute_metrics(self._job, summary)
            self.export_hash = b""
            record_hash = compute_record_hash(record)
            if (run_end := self._end_file.run_end) and run_end.record_hash != record_hash:
                self._end_file.remove()
            if self._job.training.trial:
                if any(part.any() for part in iterate_parts(exported)):
                    raise ProtocolViolation("the export of a trial run has server weights")
                metrics = self.state.get_released_metrics(weights, record.step, metrics)
                self.releases.write_trial_result(record_hash, record.step, metrics)
                return
            rules = self._get_export_rules(record)
            decoded = self.state.decode_export(weights, exported, record.step, rules)
            with self.releases.replace_outputs(record_hash, decoded):
                self.state.write_export(
                    self._state_directory, weights, exported, record.step, metrics, rules, seal
                )
        else:
            logging.getLogger(__name__).warning(
                "this replica lacks the model of step %d, whose export by release 0.1.0 has no "
                "silo weights; use another bank's copy, or wait for the next export",
                record.step,
            )

    def _get_export_rules(self, record: Record) -> RunRules:
        """Return the rules that the other silos' files of this export have.

        The release with setup version 2 wrote its own. It continued a run of version 1 only if
        every silo's categories were equal under both. A release without a silo had no such check,
        so the preceding record must be from that release too.
        """
        records = (
            [record, self.record] if self.record and self._is_next_record(record) else [record]
        )
        if self._job.setup_version == 1 and all(
            len(each.attempt) == TAGGED_ATTEMPT_BYTES and not each.tags for each in records
        ):
            return RunRules(2, 2)
        return self._job.get_rules()

    def _verify_checkpoint(self, record: Record, seeds: Sequence[Seed]) -> None:
        """Compute the stored payload from this silo's state, and compare it with the record."""
        self.state.check_step(record.step)
        payload = self.state.create_checkpoint(self._model.get_checkpoint_span(record.step))
        payload += draw_released_mask(self._job, seeds, len(payload))
        if compute_payload_digest(payload) != record.payload_digests["released"]:
            raise HaltError(
                f"this silo's state differs from the checkpoint of step {record.step}; "
                "check that all silos use the same duotrain release and warm-start file"
            )
        self._verified_checkpoints.add_checkpoints([(record.index, record.step)])
