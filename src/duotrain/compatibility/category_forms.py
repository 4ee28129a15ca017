"""Finds the notations that only the category versions 1 to 3 hash as they are spelled."""

from collections.abc import Iterator

import pyarrow as pa

from duotrain.config.category_values import REGIONAL_DATE_PATTERN
from duotrain.data.profiling.profile import SuspectForm
from duotrain.data.readers.category_forms import find_matches, find_rounded_cells

_TRAILING_POINT_PATTERN = r"(?:[+-] *)?[0-9]+\.(?:[eE][+-]?[0-9]+)?"
_YEAR_FIRST_PATTERN = "(?:19|20)[0-9]{2}(?:[/.][0-3]?[0-9]){2}(?: .*)?"
_PADDING = r"\x00\x1a\x{a0}\x{202f}\x{feff}"
_PATTERNS: dict[SuspectForm, str] = {
    "regional date": f"^ *(?i:{REGIONAL_DATE_PATTERN}|{_YEAR_FIRST_PATTERN}) *$",
    # Control characters and no-break or zero-width spaces, unless `normalize_cell` removes them.
    "invisible": (
        rf"[\x01-\x08\x0e-\x19\x1b\x{{200b}}]|[^\s{_PADDING}]\s*[{_PADDING}]+\s*[^\s{_PADDING}]"
    ),
    "notation": (
        rf"^ *(?:{_TRAILING_POINT_PATTERN}|[0-9]+-|'[0-9]+|[1-9][0-9]{{0,2}}(?:,[0-9]{{3}})+|[tf?.]"
        r"|NaT|(?i:[(<\[]null[)>\]])|[0-9]{3,}:[0-9:]{5}|[0-9]+ days?, [0-9:.]+|INTERVAL '.*"
        r"""|[+-]?[0-9]+,|0[0-9]+\+|=?".*"|b'.*') *$"""
        r"|[\x{2018}\x{2019}]|\\\\"
    ),
}


def find_suspect_forms(
    cells: pa.Array, stored_type: pa.DataType
) -> Iterator[tuple[SuspectForm, list[int]]]:
    """Yield forms, each with the indexes of the `cells` that have it."""
    yield "rounded", find_rounded_cells(cells, stored_type)
    if pa.types.is_string(cells.type) and find_matches(cells, "|".join(_PATTERNS.values())):
        for form, pattern in _PATTERNS.items():
            yield form, find_matches(cells, pattern)
