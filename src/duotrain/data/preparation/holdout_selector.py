"""Selects a table's held-out rows during its scan, each by its own cells alone."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import DataSpec
from duotrain.data.profiling.profile import HoldoutProfile
from duotrain.data.profiling.profile_warnings import MAX_COUNTED_KEY_COUNT
from duotrain.data.readers.split_hashes import NULL_KEY_HASH, Hashes, encode_input, hash_inputs
from duotrain.ring.types import Floats


class BatchSplit(NamedTuple):
    is_held_out: NDArray[np.bool_]
    hashes: Hashes
    null_key_count: int


class HoldoutSelector:
    """A row's key is its `data.split_key` cell, or its inputs if that is unset.

    A row with a null key is trained on, so that with a key no input decides a row's side.
    """

    def __init__(self, spec: DataSpec) -> None:
        self._threshold = int(spec.validation_fraction * 2**64)  # NumPy compares with 2**64 too.
        self._bitmap = bytearray()
        self._unpacked_flags: NDArray[np.bool_] = np.empty(0, np.bool_)
        self._null_key_count = 0
        self._distinct_hashes: Hashes = np.empty(0, np.uint64)

    def split_rows(self, inputs: dict[str, Floats], key_hashes: Hashes | None) -> BatchSplit:
        """`inputs` has each input column's numbers before log1p, or its category indexes."""
        null_key_count = 0
        if key_hashes is None:
            hashes = hash_inputs([encode_input(inputs[name]) for name in sorted(inputs)])
        else:
            is_null = key_hashes == NULL_KEY_HASH
            null_key_count = int(np.count_nonzero(is_null))
            hashes = np.where(is_null, np.uint64(2**64 - 1), key_hashes)
        return BatchSplit(hashes < self._threshold, hashes, null_key_count)

    def add_split(self, split: BatchSplit) -> None:
        """Add the next batch."""
        self._null_key_count += split.null_key_count
        if len(self._distinct_hashes) <= MAX_COUNTED_KEY_COUNT:
            self._distinct_hashes = np.union1d(self._distinct_hashes, split.hashes)
        flags = np.concatenate([self._unpacked_flags, split.is_held_out])
        flags, self._unpacked_flags = np.split(flags, [len(flags) // 8 * 8])
        self._bitmap += _pack_flags(flags)

    def create_bitmap(self) -> bytes:
        """Return the bitmap of a `Holdout`."""
        return bytes(self._bitmap) + _pack_flags(self._unpacked_flags)

    def create_profile(self) -> HoldoutProfile:
        key_count = len(self._distinct_hashes)
        is_counted = key_count <= MAX_COUNTED_KEY_COUNT
        return HoldoutProfile(self._null_key_count, key_count if is_counted else None)


def _pack_flags(flags: NDArray[np.bool_]) -> bytes:
    return np.packbits(flags, bitorder="little").tobytes()
