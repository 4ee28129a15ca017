"""The true values of a run, and a search for them in bytes, in many encodings.

The search compares windows of consecutive numbers by their leading significant bits. That makes it
independent of the sign, the fixed-point scale, the number format and any rounding of the last bits.
"""

import base64
import contextlib
import re
import sys
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

import duotrain
from duotrain.errors import RangeError
from duotrain.ring.types import Floats, Words
from support.cluster_harness import Workspace

TRACED_MODULES = (
    "nn",
    "mpc",
    "training",
    "reference/fixed_point.py",
    "data/rows.py",
    "data/statistics.py",
)
WINDOW_LENGTH = 5
SIGNIFICAND_BITS = 16
MIN_MATCH_COUNT = 3
BINARY_FORMATS = ("<i8", ">i8", "<f8", ">f8", "<i4", ">i4", "<f4", ">f4")
_NUMBER_PATTERN = re.compile(rb"-?\d+(?:\.\d*)?(?:[eE][-+]?\d{1,2})?")
_HEX_PATTERN = re.compile(rb"(?:[0-9a-fA-F]{2}){20,}")
_BASE64_PATTERN = re.compile(rb"(?:[A-Za-z0-9+/]{4}){7,}")


class Plaintext:
    """Every array and float that the model code handles in the reference run.

    That includes features, labels, statistics, activations, logits, gradients, weights, optimizer
    state and metrics, in whatever order the step computes them.
    """

    def __init__(
        self, workspace: Workspace, step_count: int | None = None, uses_logged_plans: bool = False
    ) -> None:
        self._arrays: dict[bytes, np.ndarray] = {}
        self._scalars: set[float] = set()
        self.result: dict[str, Any] | None = None
        self.error: RangeError | None = None
        with self._trace_arrays():
            try:
                self.result = workspace.run_reference(step_count, uses_logged_plans)
            except RangeError as error:
                self.error = error
        self.arrays = list(self._arrays.values())
        layouts = self.arrays + [array.T for array in self.arrays if array.ndim == 2]
        self._windows = np.unique(np.concatenate([_hash_windows(a.ravel()) for a in layouts]))
        floats = [array.ravel() for array in self.arrays if array.dtype == np.float64]
        values = np.concatenate([*floats, list(self._scalars)])
        self._precise_values = np.unique(_select_precise(values))

    def get_word_tensors(self) -> list[Words]:
        return [array for array in self.arrays if array.dtype == np.int64]

    def search_numbers(self, numbers: Iterable[float]) -> bool:
        """Return whether `numbers` has several windows of the plaintext, or one precise float."""
        values = np.array(list(numbers), np.float64)
        has_value = _count_members(_select_precise(values), self._precise_values) > 0
        return has_value or self._has_windows(values)

    def search_words(self, words: Words) -> list[str]:
        """Return the formats in which aligned elements of `words` are plaintext."""
        return [name for name in BINARY_FORMATS if self._has_windows(words.view(name))]

    def search_bytes(self, content: bytes) -> list[str]:
        """Return the encodings in which `content` holds plaintext, at any offset."""
        hexadecimal = b"".join(bytes.fromhex(t.decode()) for t in _HEX_PATTERN.findall(content))
        base64_bytes = b"".join(map(base64.b64decode, _BASE64_PATTERN.findall(content)))
        findings = []
        for encoding, data in ("raw", content), ("hex", hexadecimal), ("base64", base64_bytes):
            for name in BINARY_FORMATS:
                size = np.dtype(name).itemsize
                parts = (data[i : i + (len(data) - i) // size * size] for i in range(size))
                if self._has_windows(np.frombuffer(b"".join(parts), name)):
                    findings.append(f"{encoding} {name}")
        is_in_text = self.search_numbers(map(float, _NUMBER_PATTERN.findall(content)))
        return findings + ["decimal text"] * is_in_text

    def _has_windows(self, values: np.ndarray) -> bool:
        return _count_members(_hash_windows(values), self._windows) >= MIN_MATCH_COUNT

    @contextlib.contextmanager
    def _trace_arrays(self) -> Iterator[None]:
        prefixes = tuple(str(Path(duotrain.__file__).parent / name) for name in TRACED_MODULES)

        def record_frame(frame, event, result):
            if event == "return" and frame.f_code.co_filename.startswith(prefixes):
                for value in (result, *frame.f_locals.values()):
                    self._record_value(value)

        threading.setprofile(record_frame)
        sys.setprofile(record_frame)
        try:
            # An uninitialized buffer could hold a server's files that this process has read.
            with mock.patch.multiple(np, empty=np.zeros, empty_like=np.zeros_like):
                yield
        finally:
            sys.setprofile(None)
            threading.setprofile(None)

    def _record_value(self, value: Any, depth: int = 0) -> None:
        if isinstance(value, np.ndarray) and value.dtype in (np.int64, np.float64):
            if (key := value.tobytes()) not in self._arrays:
                self._arrays[key] = np.frombuffer(key, value.dtype).reshape(value.shape)
        elif isinstance(value, float):
            self._scalars.add(value)
        elif isinstance(value, tuple | list | dict) and depth < 2:
            for item in list(value.values() if isinstance(value, dict) else value):
                self._record_value(item, depth + 1)


def _hash_windows(values: np.ndarray) -> Words:
    """Hash each window of distinct significands, after dropping zeros and other round numbers."""
    with np.errstate(invalid="ignore"):
        bits = values.astype(np.float64).view(np.int64)
    significands = (bits >> (52 - SIGNIFICAND_BITS)) & (2**SIGNIFICAND_BITS - 1)
    significands = significands[(significands + 1) & 0xFF > 1]
    if len(significands) < WINDOW_LENGTH:
        return np.empty(0, np.int64)
    # Counters, such as row indexes, are public. Their significands have equal differences.
    window_count = len(significands) - WINDOW_LENGTH + 1
    columns = [significands[index : index + window_count] for index in range(WINDOW_LENGTH)]
    hashes, is_irregular = np.zeros(window_count, np.int64), np.ones(window_count, bool)
    for index, column in enumerate(columns):
        hashes = hashes * 0x2545F4914F6CDD1D + column
        if index >= 2:
            is_irregular &= np.abs(column - 2 * columns[index - 1] + columns[index - 2]) > 1
            is_irregular &= (column != columns[index - 1]) & (column != columns[index - 2])
    return hashes[is_irregular]


def _select_precise(values: Floats) -> Floats:
    """Keep floats that use their whole significand and are no short decimal, such as 0.05."""
    values = np.abs(values[np.isfinite(values) & (values.view(np.int64) & 0xFF != 0)])
    values = values[(values > 1e-6) & (values < 1e6)]
    return values[np.round(values, 9) != values]


def _count_members(values: np.ndarray, sorted_values: np.ndarray) -> int:
    if not len(sorted_values):
        return 0
    values = np.sort(values)
    indexes = np.searchsorted(sorted_values, values).clip(max=len(sorted_values) - 1)
    return len(np.unique(values[sorted_values[indexes] == values]))
