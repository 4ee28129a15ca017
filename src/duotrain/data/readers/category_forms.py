"""Finds the identifiers that a spreadsheet or a floating-point type has probably rounded."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

# A spreadsheet uses scientific notation from 12 digits.
_SCIENTIFIC_PATTERN = r"^ *[1-9](?:[.,]([0-9]+))?[eE]\+(1[1-9]|[23][0-9]) *$"


def find_rounded_cells(cells: pa.Array, stored_type: pa.DataType) -> list[int]:
    """Return the indexes of the `cells` with fewer significant digits than their integer has."""
    if pa.types.is_floating(stored_type):
        limit = 2.0 ** (np.finfo(f"float{stored_type.bit_width}").nmant + 1)
        return np.flatnonzero(np.abs(cells.to_numpy(zero_copy_only=False)) > limit).tolist()
    indexes = find_matches(cells, _SCIENTIFIC_PATTERN) if pa.types.is_string(cells.type) else []
    return [index for index in indexes if _lacks_digits(cells[index].as_py())]


def find_matches(cells: pa.Array, pattern: str) -> list[int]:
    return list(pc.indices_nonzero(pc.match_substring_regex(cells, pattern)).to_pylist())


def _lacks_digits(text: str) -> bool:
    match = re.match(_SCIENTIFIC_PATTERN, text)
    return match is not None and len(match[1] or "") < int(match[2])
