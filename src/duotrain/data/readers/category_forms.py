"""Finds the identifiers that a spreadsheet or a floating-point type has probably rounded."""

import re
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

# A spreadsheet uses scientific notation from 12 digits.
_SCIENTIFIC_PATTERN = r"^ *[1-9](?:[.,]([0-9]+))?[eE]\+(1[1-9]|[23][0-9]) *$"
_ANY_SCIENTIFIC_PATTERN = (
    r"^[^0-9A-Za-z.,]*(?:([0-9]*[.,][0-9]*[0-9]|[0-9]+[.,])[eE][+ ]?|([0-9]+)[eE]\+)"
    r"0?([0-3]?[0-9])[^0-9A-Za-z]*$"
)
_MIN_SPREADSHEET_NUMBER = 10**11
# R writes a smaller exact integer like 1.25e+08 if that is its shortest text.
_MAX_EXACT_DIGIT_COUNT = 3
# Exact integers end in this many zeros in total with probability 1e-6.
_MIN_MISSING_DIGIT_COUNT = 6


def find_rounded_cells(
    cells: pa.Array, stored_type: pa.DataType, is_strict: bool = False
) -> list[int]:
    """Return the indexes of the `cells` with fewer significant digits than their integer has.

    Without `is_strict`, only a spreadsheet's notation counts, as in a run before setup version 7.
    """
    if pa.types.is_floating(stored_type):
        limit = 2.0 ** (np.finfo(f"float{stored_type.bit_width}").nmant + 1)
        return np.flatnonzero(np.abs(cells.to_numpy(zero_copy_only=False)) > limit).tolist()
    pattern = _ANY_SCIENTIFIC_PATTERN if is_strict else _SCIENTIFIC_PATTERN
    indexes = find_matches(cells, pattern) if pa.types.is_string(cells.type) else []
    texts = {index: cells[index].as_py() for index in indexes}
    if is_strict:
        return _find_rounded_texts(texts)
    return [index for index, text in texts.items() if _lacks_digits(text)]


def find_matches(cells: pa.Array, pattern: str) -> list[int]:
    return list(pc.indices_nonzero(pc.match_substring_regex(cells, pattern)).to_pylist())


def _find_rounded_texts(texts: dict[int, str]) -> list[int]:
    """Java and Arrow omit the trailing zeros of an exact number, as in 8.725622E7.

    So a number is exact if another shows that the writer prints enough digits for it. A program
    writes an exponent for a float, so a number above 2**53 has lost digits anyway.
    """
    numbers = {
        index: Decimal(f"{(match[1] or match[2]).replace(',', '.')}e{match[3]}")
        for index, text in texts.items()
        if (match := re.match(_ANY_SCIENTIFIC_PATTERN, text))
    }
    digit_counts = {index: len(number.as_tuple().digits) for index, number in numbers.items()}
    precision = max(digit_counts.values(), default=0)
    missing_counts = {
        index: number.adjusted() + 1 - precision
        for index, number in numbers.items()
        if number.adjusted() >= precision
        if digit_counts[index] > _MAX_EXACT_DIGIT_COUNT or number >= _MIN_SPREADSHEET_NUMBER
    }
    is_beyond_chance = sum(missing_counts.values()) >= _MIN_MISSING_DIGIT_COUNT
    return [
        index
        for index, number in numbers.items()
        if number > 2**53
        or (index in missing_counts and (is_beyond_chance or _lacks_digits(texts[index])))
    ]


def _lacks_digits(text: str) -> bool:
    match = re.match(_SCIENTIFIC_PATTERN, text)
    return match is not None and len(match[1] or "") < int(match[2])
