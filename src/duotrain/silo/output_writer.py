"""Writes a silo's output files from the export records, and knows which record they are from."""

import logging
from typing import NamedTuple

import numpy as np

from duotrain.commit.record import (
    TAGGED_ATTEMPT_BYTES,
    Record,
    compute_record_hash,
)
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import RunRules
from duotrain.nn.metrics.summary import compute_metrics
from duotrain.protocol import messages
from duotrain.protocol.export_seal import create_export_seal
from duotrain.protocol.failures import ProtocolViolation
from duotrain.ring.lazy_words import LazyWords, iterate_parts, slice_lazily
from duotrain.ring.types import Words
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile
from duotrain.silo.state_files.release_store import ReleaseStore, read_verified_result
from duotrain.silo.state_files.validation_log import ValidationLog
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_state import SiloState


class DeliveredExport(NamedTuple):
    record: Record
    released: LazyWords
    seal_fingerprints: list[bytes]
    applied_record: Record | None
    """The record that the silo's state follows. In a replay, it need not be the parent."""


class OutputWriter:
    def __init__(
        self,
        model: SplitModel,
        state: SiloState,
        heads: SiloHeadStore,
        releases: ReleaseStore,
        validations: ValidationLog,
        options: NodeOptions,
    ) -> None:
        self._model = model
        self._state = state
        self._heads = heads
        self._releases = releases
        self._validations = validations
        self._options = options
        self._exported_server_size = model.export_row_count * model.server.layout.size
        self._summaries: dict[int, Words] = {}  # By record index.
        state_directory, consortium = options.state_directory, options.consortium
        self.end_file = RunEndFile(
            state_directory, consortium.run.bind_job_hash(get_job_hash(model.job))
        )
        self.export_hash = self._find_final_export_hash()
        """The hash of the record whose model is in the silo's files, or empty if unknown."""
        logged_count = validations.get_extent()[0]
        lacks_validations = logged_count < releases.get_validation_count()
        self._needs_replay = lacks_validations or releases.has_unconfirmed_categories()

    def _find_final_export_hash(self) -> bytes:
        run_end, head = self.end_file.run_end, self._heads.head
        if run_end is None or head is None or self._heads.is_rewinding:
            return b""
        is_head = head.record_hash == run_end.record_hash
        directory = self._options.state_directory
        result = read_verified_result(directory, run_end.record_hash) if is_head else {}
        is_intact = result.get("steps") == run_end.step and self._releases.has_intact_continuation()
        return run_end.record_hash if is_intact else b""

    def get_complete_export_hash(self) -> bytes:
        """Return `export_hash`, or nothing if the servers must first restore an output file."""
        return b"" if self._needs_replay else self.export_hash

    def get_export_size(self) -> int:
        """Return the word count of an export's payload."""
        return self._model.get_sum_sizes("export").get(Sum.SILO, 0) + self._exported_server_size

    def add_summary(self, index: int, summary: Words, applied_index: int) -> None:
        """Keep the summary of the validation record `index` for the export that follows it.

        A replayed one must not displace that of the record applied_index, which is not resent.
        """
        kept = {key: item for key, item in self._summaries.items() if key == applied_index}
        self._summaries = kept | {index: summary}

    def store_export(
        self, export: DeliveredExport, new_release: messages.ModelExport, skips_records: bool
    ) -> None:
        """Store the chain's newest export. With skips_records, a later checkpoint follows it."""
        record, applied = export.record, export.applied_record
        record_hash = compute_record_hash(record)
        release = self._releases.release
        is_consenting = self._options.allows_gradient_sharing
        is_protected = not is_consenting and release and record.step < release.step
        if record.step and not is_protected:  # The model of step 0 is known from the job.
            release = new_release
        # This write is first, because it keeps the release in memory if the disk is full.
        self._releases.store_release(release, self._validations.count_entries(record.step))
        self._heads.write_changes()
        self._validations.write_entries()
        self._needs_replay = False
        is_head = (head := self._heads.head) is not None and head.record_hash == record_hash
        if is_head and not skips_records:
            self._validations.move_entries_after(record.step)
        keeps_trained_model = is_protected and not record.step
        if not keeps_trained_model and not self._releases.has_outputs(record_hash):
            self._write_files(export)
        if record.index - (applied.index if applied else -1) in (0, 1):
            self.export_hash = record_hash
            if record.step == self._model.job.training.steps or self._state.has_stopped:
                self.end_file.store(messages.RunEnded(record_hash, record.step, is_final=True))

    def _write_files(self, export: DeliveredExport) -> None:
        """An export of release 0.1.0 lacks the silo weights, so it needs this silo's own."""
        record, released, fingerprints, applied = export
        model, options = self._model, self._options
        silo_size = len(released) - self._exported_server_size
        weights, exported, seal = released[:silo_size], slice_lazily(released, silo_size), None
        state_index = -1 if applied is None or self._state.is_partial else applied.index
        if record.index in (state_index, state_index + 1):
            names = [silo.name for silo in options.consortium.silos]
            seal = create_export_seal(model, record, names, fingerprints)
        if record.index == state_index + 1:
            self._state.check_step(record.step)
            logged_weights, weights = weights, self._state.export_weights()
            if logged_weights.size and not np.array_equal(logged_weights, weights):
                raise ProtocolViolation(f"the export of step {record.step} has other silo weights")
        if weights.size >= model.silo.layout.size:
            summary = self._summaries.get(record.index - 1)
            metrics = {} if summary is None else compute_metrics(self._model.job, summary)
            self.export_hash = b""
            record_hash = compute_record_hash(record)
            if (run_end := self.end_file.run_end) and run_end.record_hash != record_hash:
                self.end_file.remove()
            if self._model.job.training.trial:
                if any(part.any() for part in iterate_parts(exported)):
                    raise ProtocolViolation("the export of a trial run has server weights")
                metrics = self._state.get_released_metrics(weights, record.step, metrics)
                self._releases.write_trial_result(record_hash, record.step, metrics)
                return
            rules = self._get_export_rules(record, applied)
            decoded = self._state.decode_export(weights, exported, record.step, rules)
            with self._releases.replace_outputs(record_hash, decoded):
                self._state.write_export(
                    options.state_directory, weights, exported, record.step, metrics, rules, seal
                )
        else:
            logging.getLogger(__name__).warning(
                "this replica lacks the model of step %d, whose export by release 0.1.0 has no "
                "silo weights; use another bank's copy, or wait for the next export",
                record.step,
            )

    def _get_export_rules(self, record: Record, applied: Record | None) -> RunRules:
        """Return the rules that the other silos' files of this export have.

        The release with setup version 2 wrote its own. It continued a run of version 1 only if
        every silo's categories were equal under both. A release without a silo had no such check,
        so the preceding record must be from that release too.
        """
        records = [record, applied] if applied and record.index == applied.index + 1 else [record]
        rules = self._model.job.get_rules()
        if not rules.has_tagged_setup and all(
            len(each.attempt) == TAGGED_ATTEMPT_BYTES and not each.tags for each in records
        ):
            return RunRules.from_setup_version(2)
        return rules
