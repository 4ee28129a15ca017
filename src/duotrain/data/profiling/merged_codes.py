"""Refuses two spellings of one boolean, like T and Y, in a hashed column with other values."""

from collections import Counter
from collections.abc import Sequence
from itertools import islice

import numpy as np

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import TEXT_REMEDY
from duotrain.data.code_spellings import list_padding_flags, list_spelling_flags
from duotrain.data.features import ColumnLocation
from duotrain.ring.types import Words

# Among more distinct cells, hash collisions are expected, and one more is no reason to refuse.
_MAX_CODE_COUNT = 1000
# There, a padding still counts if it has this share of the rows, because it merges many codes.
_MIN_PADDING_SHARE = 0.01


class CodeSpellings:
    """The spellings of booleans and integers in consecutive batches of one column."""

    def __init__(self) -> None:
        self._texts: set[str] = set()  # It stops growing above _MAX_CODE_COUNT.
        self._has_other_values = False
        self._flags: set[int] = set()
        self._row_count = 0
        self._row_count_by_padding_flag: Counter[int] = Counter()
        self._first_cells: dict[tuple[str, str], tuple[str, ColumnLocation]] = {}
        """Maps a digit and its spelling to the text and the location of its first cell."""

    def add_cells(
        self,
        texts: Sequence[str],
        canonical_texts: Sequence[str],
        positions: Words,
        location: ColumnLocation,
    ) -> None:
        """Add a batch whose row i has the distinct cell `texts[positions[i]]`."""
        self._count_paddings(texts, canonical_texts, positions)
        self._texts.update(islice(set(texts), _MAX_CODE_COUNT + 1))
        if len(self._texts) > _MAX_CODE_COUNT:
            return
        self._has_other_values |= any(text not in ("", "0", "1") for text in canonical_texts)
        for position, digit in enumerate(canonical_texts):
            text = texts[position]
            word = fold_text(text) if digit.isdigit() and text != digit else digit
            self._flags.update(list_spelling_flags(word, digit))
            if digit in ("0", "1") and word not in ("true", "false"):
                row_numbers = location.row_numbers[[np.argmax(positions == position)]]
                cell = text, ColumnLocation(location.path, location.name, row_numbers)
                self._first_cells.setdefault((digit, word if word.isalpha() else digit), cell)

    def _count_paddings(
        self, texts: Sequence[str], canonical_texts: Sequence[str], positions: Words
    ) -> None:
        """Count the rows of positive integers that have only digits, without a loop in Python."""
        self._row_count += len(positions)
        is_integer = np.fromiter(map(str.isdigit, texts), bool)
        if not is_integer.any():
            return
        is_integer &= np.fromiter(map(str.isdigit, canonical_texts), bool)
        is_integer &= np.fromiter(map("0".__ne__, canonical_texts), bool)
        lengths = np.fromiter(map(len, texts), np.int64)[is_integer]
        digit_counts = np.fromiter(map(len, canonical_texts), np.int64)[is_integer]
        row_counts = np.bincount(positions, minlength=len(texts))[is_integer]
        for length in np.unique(lengths).tolist():
            has_length = lengths == length
            totals = np.bincount(digit_counts[has_length], row_counts[has_length])
            for digit_count in np.flatnonzero(totals).tolist():
                for flag in list_padding_flags(digit_count, length - digit_count):
                    self._row_count_by_padding_flag[flag] += int(totals[digit_count])

    def add_spellings(self, later: "CodeSpellings") -> None:
        """Add the next batch."""
        if len(self._texts) <= _MAX_CODE_COUNT:
            self._texts |= later._texts
        self._has_other_values |= later._has_other_values
        self._flags |= later._flags
        self._row_count += later._row_count
        self._row_count_by_padding_flag += later._row_count_by_padding_flag
        for key, cell in later._first_cells.items():
            self._first_cells.setdefault(key, cell)

    def list_flags(self) -> list[int]:
        """After the last batch, return the flags that the setup compares with other banks'."""
        if len(self._texts) <= _MAX_CODE_COUNT:
            return sorted(self._flags)
        counts, min_count = self._row_count_by_padding_flag, _MIN_PADDING_SHARE * self._row_count
        return sorted(flag for flag, count in counts.items() if count >= min_count)

    def check_codes(self) -> None:
        """After the last batch, raise DataError if two codes have become one category."""
        if len(self._texts) > _MAX_CODE_COUNT or not self._has_other_values:
            return
        code_by_digit: dict[str, str] = {}
        for (digit, code), (text, location) in self._first_cells.items():
            if (other_code := code_by_digit.setdefault(digit, code)) != code:
                raise location.create_error(
                    0,
                    f"{text[:40]!a} and {other_code!r} are one category as booleans, but the "
                    "column has other values too; use one spelling, "
                    f"or {TEXT_REMEDY} if they are codes",
                )
