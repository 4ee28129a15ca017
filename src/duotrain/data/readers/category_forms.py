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
    is_rounded = _may_be_rounded if is_strict else _lacks_digits
    return [index for index in indexes if is_rounded(cells[index].as_py())]


def find_matches(cells: pa.Array, pattern: str) -> list[int]:
    return list(pc.indices_nonzero(pc.match_substring_regex(cells, pattern)).to_pylist())


def _may_be_rounded(text: str) -> bool:
    """A program writes an exponent for a float, so a number above 2**53 has lost digits too."""
    if (match := re.match(_ANY_SCIENTIFIC_PATTERN, text)) is None:
        return False
    number = Decimal(f"{(match[1] or match[2]).replace(',', '.')}e{match[3]}")
    _, digits, exponent = number.as_tuple()
    is_long = len(digits) > _MAX_EXACT_DIGIT_COUNT or number >= _MIN_SPREADSHEET_NUMBER
    return number > 2**53 or (int(exponent) > 0 and is_long)


def _lacks_digits(text: str) -> bool:
    match = re.match(_SCIENTIFIC_PATTERN, text)
    return match is not None and len(match[1] or "") < int(match[2])
