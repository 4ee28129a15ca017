"""Selects a table's held-out rows during its scan, each by its own cells alone."""

from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import DataSpec
from duotrain.data.profiling.profile import HoldoutProfile
from duotrain.data.profiling.profile_warnings import MAX_COUNTED_KEY_COUNT
from duotrain.data.profiling.repeated_rows import bound_binomial_tail
from duotrain.data.readers.split_hashes import NULL_KEY_HASH, Hashes, encode_input, hash_inputs
from duotrain.errors import DataError
from duotrain.ring.types import Floats, Words

_MIN_SHARE_RATIO, _MAX_CHANCE = 3, 1e-6


class BatchSplit(NamedTuple):
    is_held_out: NDArray[np.bool_]
    hashes: Hashes
    null_key_count: int
    class_counts: Words
    """The rows of each class, among those that are trained on, held out, and without a key."""


class HoldoutSelector:
    """A row's key is its `data.split_key` cell, or its inputs if that is unset.

    A row with a null key is trained on, so that with a key no input decides a row's side.
    """

    def __init__(self, spec: DataSpec, class_count: int) -> None:
        self._spec, self._class_counts = spec, np.zeros((3, class_count), np.int64)
        self._threshold = int(spec.validation_fraction * 2**64)  # NumPy compares with 2**64 too.
        self._bitmap = bytearray()
        self._unpacked_flags: NDArray[np.bool_] = np.empty(0, np.bool_)
        self._null_key_count = 0
        self._distinct_hashes: Hashes = np.empty(0, np.uint64)

    def split_rows(
        self, inputs: dict[str, Floats], key_hashes: Hashes | None, labels: Floats
    ) -> BatchSplit:
        """`inputs` has each input column's numbers before log1p, or its category indexes."""
        is_null = np.zeros(len(labels), np.bool_)
        if key_hashes is None:
            hashes = hash_inputs([encode_input(inputs[name]) for name in sorted(inputs)])
        else:
            is_null = key_hashes == NULL_KEY_HASH
            hashes = np.where(is_null, np.uint64(2**64 - 1), key_hashes)
        is_held_out, counts = hashes < self._threshold, np.zeros_like(self._class_counts)
        if class_count := counts.shape[1]:
            cells = np.where(is_null, 2, is_held_out) * class_count + labels.astype(np.int64)
            counts += np.bincount(cells, minlength=counts.size).reshape(counts.shape)
        return BatchSplit(is_held_out, hashes, int(np.count_nonzero(is_null)), counts)

    def add_split(self, split: BatchSplit) -> None:
        """Add the next batch."""
        self._class_counts += split.class_counts
        self._null_key_count += split.null_key_count
        if len(self._distinct_hashes) <= MAX_COUNTED_KEY_COUNT:
            self._distinct_hashes = np.union1d(self._distinct_hashes, split.hashes)
        flags = np.concatenate([self._unpacked_flags, split.is_held_out])
        flags, self._unpacked_flags = np.split(flags, [len(flags) // 8 * 8])
        self._bitmap += _pack_flags(flags)

    def check_independence(self, path: Path) -> None:
        """Raise DataError if the held-out count, which every party sees, counts a class's rows."""
        trained, held_out, keyless = self._class_counts
        totals = self._class_counts.sum(axis=0)
        # The count also estimates how many rows have a key, and so how many have none.
        groups = [held_out, trained + keyless, totals - keyless, keyless * (2 * keyless > totals)]
        sizes = [*(group.sum() for group in groups[:-1]), keyless.sum()]
        if not any(map(partial(_is_dominated, totals), groups, sizes)):
            return
        subject = f"data.split_key {self._spec.split_key!r} follows"
        if not self._spec.split_key:
            subject = "without data.split_key, the inputs select the held-out rows. They follow"
        raise DataError(
            f"{path}: {subject} the label, so the public held-out count would show how many rows "
            "a class has; set data.split_key to an identifier that the rows of all classes have"
        )

    def create_bitmap(self) -> bytes:
        """Return the bitmap of a `Holdout`."""
        return bytes(self._bitmap) + _pack_flags(self._unpacked_flags)

    def create_profile(self) -> HoldoutProfile:
        key_count = len(self._distinct_hashes)
        is_counted = key_count <= MAX_COUNTED_KEY_COUNT
        return HoldoutProfile(self._null_key_count, key_count if is_counted else None)


def _is_dominated(totals: Words, counts: Words, row_count: int) -> bool:
    """Return whether a class is most of a group of rows, and far rarer outside of it."""
    if not 0 < row_count < totals.sum():
        return False
    index = int(counts.argmax())
    count, total = int(counts[index]), int(totals[index])
    share, outer_share = count / row_count, (total - count) / (totals.sum() - row_count)
    return bool(
        share >= max(0.5, _MIN_SHARE_RATIO * outer_share)
        and bound_binomial_tail(count, row_count - count, total / totals.sum()) < _MAX_CHANCE
    )


def _pack_flags(flags: NDArray[np.bool_]) -> bytes:
    return np.packbits(flags, bitorder="little").tobytes()
