"""Unmasks the records' payloads, and compares them with the sums used before their commit."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from duotrain.commit.record import (
    Record,
    compute_payload_digest,
)
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import draw_released_mask
from duotrain.ring.lazy_words import LazyWords
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.ring.wire import Ring
from duotrain.silo.sums.released_sums import MaskedSum
from duotrain.training.model import SplitModel


class _EarlySum(NamedTuple):
    """A sum that the silo has used before its commit, and that the record must repeat."""

    attempt_id: bytes
    seeds: list[Seed]
    masked: Words
    released: Words

    def check_record(self, record: Record, masked: Words, seeds: list[Seed]) -> None:
        """Compare only masked words and seeds, so that the outcome depends on no secret."""
        has_same_words = self.masked is masked or np.array_equal(self.masked, masked)
        has_same_words &= not record.sum_bit_count
        if not has_same_words or self.seeds != seeds[: len(self.seeds)]:
            raise ProtocolViolation(f"the workers' sum does not match record {record.index}")


class PayloadUnmasker:
    def __init__(self, model: SplitModel) -> None:
        self._model = model
        self._prepared: _EarlySum | None = None
        self._early_summary: _EarlySum | None = None

    def unmask_early_sum(self, attempt_id: bytes, masked: MaskedSum) -> Words:
        """Return an uncommitted step's sum, and keep it for comparison with the record."""
        if self._prepared is None or self._prepared.attempt_id != attempt_id:
            seeds = masked.get_seeds()
            released = self.unmask_payload(masked.words, seeds)
            self._prepared = _EarlySum(attempt_id, seeds, masked.words, released)
        return self._prepared.released

    def unmask_summary(self, attempt_id: bytes, masked: Words, seeds: list[Seed]) -> Words:
        """Return an uncommitted validation's summary, and keep it for comparison with the record.

        A validation starts after its parent is applied, so only the newest one can still commit.
        """
        summary = self.unmask_payload(masked, seeds)
        self._early_summary = _EarlySum(attempt_id, seeds, masked, summary)
        return summary

    def unmask_payload(self, masked: Words, seeds: Sequence[Seed], start_index: int = 0) -> Words:
        mask = draw_released_mask(self._model.job, seeds, len(masked), start_index)
        return np.subtract(masked, mask, out=mask)

    def unmask_record(self, record: Record, masked: Words, seeds: list[Seed]) -> Words:
        """Check the payload, and any sum of this attempt that the silo used before the commit."""
        prepared = self._prepared
        if record.kind == "step":  # A delayed validation or export may precede the prepared step.
            self._prepared = None
        _check_payload(record, masked)
        if (summary := self._early_summary) and summary.attempt_id == record.attempt:
            summary.check_record(record, masked[: summary.masked.size], seeds)  # Numerators follow.
        if prepared is None or prepared.attempt_id != record.attempt:
            released = self.unmask_payload(masked, seeds)
            if record.sum_bit_count:  # Only release 0.3.0 wrote such records.
                Ring(record.sum_bit_count).extend_sign(released[: self._model.silo.dense_size])
            return released
        prepared.check_record(record, masked, seeds)
        return prepared.released

    def unmask_export(
        self, record: Record, masked: Words | LazyWords, seeds: Sequence[Seed]
    ) -> LazyWords:
        """Check the payload, and unmask each span when it is read."""
        _check_payload(record, masked)
        return LazyWords(
            len(masked), lambda span: self.unmask_payload(masked[span], seeds, span.start)
        )


def _check_payload(record: Record, masked: Words | LazyWords) -> None:
    if compute_payload_digest(masked) != record.payload_digests["released"]:
        raise ProtocolViolation(f"the released payload does not match record {record.index}")
