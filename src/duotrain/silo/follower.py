"""A silo's copy of the model, which is a function of the committed records alone."""

import contextlib
from collections.abc import Sequence

import numpy as np

from duotrain.commit.record import (
    EMPTY_CHAIN_HASH,
    Record,
    check_mask_seeds,
    compute_payload_digest,
    compute_record_hash,
)
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.errors import DiskFullError, HaltError
from duotrain.protocol import messages
from duotrain.protocol.release_policy import (
    Ancestors,
    RunTerms,
    check_training_minimums,
    compute_inputs_hash,
    is_release,
)
from duotrain.protocol.sharing import draw_released_mask
from duotrain.ring.lazy_words import LazyWords
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.options import NodeOptions
from duotrain.silo.metrics_encryption import decrypt_metrics
from duotrain.silo.output_writer import DeliveredExport, OutputWriter
from duotrain.silo.replay_plan import ReplayPlan
from duotrain.silo.state_files.release_store import ReleaseStore
from duotrain.silo.state_files.snapshots import SnapshotStore
from duotrain.silo.state_files.validation_log import ValidationLog
from duotrain.silo.sums.released_sums import MaskedSum
from duotrain.silo.sums.unmasker import PayloadUnmasker
from duotrain.training.model import SplitModel
from duotrain.training.silo_state import SiloState


class SiloFollower:
    def __init__(self, model: SplitModel, heads: SiloHeadStore, options: NodeOptions) -> None:
        self.state = SiloState(model)
        self.heads = heads
        self.record: Record | None = None
        """The record that `state` follows. One that a replay sends out of order leaves both."""
        state_directory, consortium = options.state_directory, options.consortium
        self.validations = ValidationLog(model.job, state_directory)
        self.releases = ReleaseStore(state_directory, model.job, heads.get_run_id)
        self.replay = ReplayPlan()
        self.unmasker = PayloadUnmasker(model)
        self.setup_attempt = self.setup_sum = self._inputs_hash = b""
        self._weight_record: Record | None = None  # The newest applied step or checkpoint.
        self._is_in_sequence = False
        self._accepted_counts: object = None
        self._model = model
        self._storage_key = options.identity.storage_key
        self._verified_checkpoints = model.create_rotation()
        self._loaded_checkpoints = model.create_rotation()  # Since the replay last skipped steps.
        self.outputs = OutputWriter(
            model, self.state, heads, self.releases, self.validations, options
        )
        self._snapshots = SnapshotStore(state_directory, model, consortium)
        self.write_or_free_space = self._snapshots.write_or_free_space
        valid_head = None if heads.is_rewinding else heads.head
        if snapshot := self._snapshots.restore_state(self.state, valid_head, heads.setup_hash):
            heads.resume_after(snapshot.record)
            self.record, self.setup_sum = snapshot.record, snapshot.setup_sum
            self._weight_record = snapshot.record
            self.state.apply_setup(np.frombuffer(snapshot.setup_sum, np.int64).copy())

    @property
    def index(self) -> int:
        return -1 if self.record is None else self.record.index

    def get_complete_index(self) -> int:
        """Return `index`, or -1 while the state needs the payloads of further checkpoints."""
        return -1 if self.state.is_partial else self.index

    def get_ancestors(self) -> Ancestors:
        """Return those of the next record. A checkpoint's parent is its step record."""
        step_hash = b""
        if record := self._weight_record:
            step_hash = compute_record_hash(record) if record.kind == "step" else record.parent_hash
        parent_hash = compute_record_hash(self.record) if self.record else EMPTY_CHAIN_HASH
        is_validated = self.state.is_release_validated
        return Ancestors(self.setup_attempt, self.state.step, step_hash, parent_hash, is_validated)

    def check_minimums(self, terms: RunTerms, name: str) -> None:
        """Apply `check_training_minimums` once for each row count and result of the setup."""
        setup = self.state.weight_totals, self.state.class_comparison
        if self._accepted_counts != (counts := (terms.training_row_count, setup)):
            check_training_minimums(terms, *setup, name)
            self._accepted_counts = counts

    def _describe_release(self, record: Record) -> messages.ModelExport:
        """Call after `state` has applied the record, which is an export or its validation."""
        record_hash, is_export = compute_record_hash(record), record.kind == "export"
        return messages.ModelExport(
            record.step,
            record.index,
            record_hash,
            record.parent_hash if is_export else record_hash,
            self.setup_attempt,
            b"" if is_export else self.get_ancestors().step_hash,
            self._inputs_hash,
            self.state.is_release_validated if record.index - self.index in (0, 1) else None,
        )

    def get_report(self) -> messages.Applied:
        verified_index = self._verified_checkpoints.get_start_index()
        return messages.Applied(self.index, verified_index, self.state.has_stopped)

    def create_subscription(self, configs: Sequence[messages.SessionConfig]) -> messages.Subscribe:
        """Begin a session's replay."""
        self.replay = ReplayPlan.from_configs(configs, self.releases.release)
        config, missing_export_index = configs[0], 0
        if config.export_index and not self.releases.has_outputs(config.export_hash):
            missing_export_index = config.export_index
        indexes = config.checkpoint_index, missing_export_index
        extent = (0, b"") if self.needs_rewind else self.validations.get_extent()
        return messages.Subscribe(self.get_report(), *indexes, *extent)

    def has_reached_subscription(self) -> bool:
        """Return whether the checkpoint and the export that the session began with are applied."""
        return self.index >= max(self.replay.checkpoint_index, self.replay.export_index)

    def can_prepare_step(self, step: int) -> bool:
        """A replay that skips the step's record would never compare the prepared sum with it."""
        is_subscribed = self.get_complete_index() >= self.replay.checkpoint_index
        return self.state.step == step - 1 and is_subscribed

    def prepare_step(self, attempt_id: bytes, masked: MaskedSum, weights: Words) -> None:
        """Set weights to the encoded weights after the next step, which has not committed yet."""
        self.state.check_step(masked.step - 1)
        released = self.unmasker.unmask_early_sum(attempt_id, masked)
        self.state.prepare_step(released, masked.step, weights)

    def apply_release(
        self, releases: Sequence[messages.RecordDelivery], masked: Words | LazyWords | None
    ) -> None:
        """Apply a record that both servers have released. Without masked, verify a checkpoint.

        Call `write_changes` next. After `begin_rewind`, only a validation or an export fsyncs here.
        """
        record, seeds = releases[0].record, [Seed(release.mask_seed) for release in releases]
        check_mask_seeds(record, seeds)
        self._snapshots.check_successor(record)
        self.begin_rewind()
        if masked is None:
            self.heads.accept_record(record)
            self._verify_checkpoint(record, seeds)
        elif record.kind == "export" or isinstance(masked, LazyWords):
            exported = self.unmasker.unmask_export(record, masked, seeds)
            self.heads.accept_record(record)
            with contextlib.suppress(DiskFullError):  # `store_export` repeats the write.
                self.heads.write_changes()
            self._apply_export(record, exported, [release.seal_fingerprint for release in releases])
        else:
            released = self.unmasker.unmask_record(record, masked, seeds)
            self.heads.accept_record(record)
            if record.kind == "validation":
                with contextlib.suppress(DiskFullError):
                    self.heads.write_changes()
                ciphertexts = [release.encrypted_metrics for release in releases]
                own = decrypt_metrics(self._storage_key, record.attempt, ciphertexts)
                self.validations.restore_own_metrics(record.attempt, own)
            self._apply_payload(record, released)
        self._is_in_sequence = self._is_next_record(record)
        if self._is_in_sequence:
            self.record = record
            if record.kind in ("step", "checkpoint"):
                self._weight_record = record

    @property
    def needs_rewind(self) -> bool:
        return self.heads.is_rewinding or self.replay.has_lost_validation

    def begin_rewind(self) -> None:
        if self.needs_rewind:
            self.validations.begin_rewind()
            self.replay.has_lost_validation = False

    @property
    def has_changes(self) -> bool:
        """A replay's earlier validations are written together, once it applies a next record."""
        has_entries = self._is_in_sequence and self.validations.has_changes
        return self.heads.has_changes or self.releases.has_changes or has_entries

    def write_changes(self) -> None:
        """After a DiskFullError, training can continue until the next export."""
        with contextlib.ExitStack() as writes:  # Each runs, last first, even if another fails.
            if self._is_in_sequence:
                writes.callback(self.validations.write_entries)
            writes.callback(self.releases.write_changes)
            writes.callback(self.heads.write_changes)

    def _is_next_record(self, record: Record) -> bool:
        """A replay that skips to a checkpoint first sends earlier validations and an export."""
        return record.index == self.index + 1 or record.kind == "checkpoint"

    def _apply_payload(self, record: Record, released: Words) -> None:
        match record.kind:
            case "setup":
                self.setup_attempt, self.setup_sum = record.attempt, released.tobytes()
                self._inputs_hash = compute_inputs_hash(self._model.job, record.roster)
                self.state.apply_setup(released)
            case "step":
                self.state.check_step(record.step - 1, allows_partial=True)
                self.releases.discard_validation(record, self.replay.logged_release_hash)
                self._save_snapshot_if_due()
                self._snapshots.add_update(self.state.apply_step(released, record.step))
            case "checkpoint":
                self.releases.discard_validation(record, self.replay.logged_release_hash)
                self._load_checkpoint(record, released)
            case "validation":
                if self._is_next_record(record):
                    self.state.apply_validation(released, record.step)
                    if self._model.hides_logits and is_release(
                        self._model.job, record.kind, record.step
                    ):
                        self.releases.store_validation(self._describe_release(record))
                        with contextlib.suppress(DiskFullError):  # Before `index` starts an export.
                            self.releases.write_changes()
                self.outputs.add_summary(record.index, released, self.index)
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
        if record.index < self.replay.export_index:
            return
        self.replay.logged_export_hash = compute_record_hash(record)
        skips_records = record.index < self.replay.checkpoint_index
        export = DeliveredExport(record, released, fingerprints, self.record)
        self.outputs.store_export(export, self._describe_release(record), skips_records)

    def _verify_checkpoint(self, record: Record, seeds: Sequence[Seed]) -> None:
        """Compute the stored payload from this silo's state, and compare it with the record."""
        self.state.check_step(record.step)
        payload = self.state.create_checkpoint(self._model.get_checkpoint_span(record.step))
        payload += draw_released_mask(self._model.job, seeds, len(payload))
        if compute_payload_digest(payload) != record.payload_digests["released"]:
            raise HaltError(
                f"this silo's state differs from the checkpoint of step {record.step}; "
                "check that all silos use the same duotrain release and warm-start file"
            )
        self._verified_checkpoints.add_checkpoints([(record.index, record.step)])
