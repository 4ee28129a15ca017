"""Recognizes the split keys that a `strptime` format can read as a date other than their text."""

import re

from duotrain.data.cell_forms import CANONICAL_DATE

_MONTH_NAME = "[^0-9]{0,3}(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[^0-9]{0,9}"
_SEPARATOR = "[^0-9]{1,3}"
_DAY, _MONTH = "(?:0?[1-9]|[12][0-9]|3[01])", "(?:0?[1-9]|1[0-2])"
_PADDED_DAY, _PADDED_MONTH = "(?:0[1-9]|[12][0-9]|3[01])", "(?:0[1-9]|1[0-2])"
_YEAR, _DAY_OF_YEAR = "(?:19|20)?[0-9]{2}", "(?:[0-2][0-9]{2}|3[0-6][0-9])"
# With any two digits as the year, a range of consecutive identifiers would be dates.
_COMPACT_YEAR = "(?:(?:19|20)[0-9]|[0-3])[0-9]"
_FIELD_ORDERS = "dmy", "mdy", "ymd", "ydm"
_MAX_MONTH = 12


def _join_fields(separator: str, day: str, month: str, year: str = _YEAR) -> str:
    pattern_by_field = {"d": day, "m": month, "y": year}
    return "|".join(separator.join(map(pattern_by_field.__getitem__, o)) for o in _FIELD_ORDERS)


_SEPARATED_DATE = re.compile(
    f"[^0-9]*(?:{_join_fields(_SEPARATOR, _DAY, _MONTH)}|{_YEAR}[-./]{_DAY_OF_YEAR}"
    f"|{_join_fields('[^0-9]{0,3}', _DAY, _MONTH_NAME)})(?:[^0-9].*)?"
)
_COMPACT_DATE = re.compile(
    f"(?:{_join_fields('', _PADDED_DAY, _PADDED_MONTH, _COMPACT_YEAR)}"
    f"|(?:19|20)[0-9]{{2}}{_DAY_OF_YEAR})"
    "(?:[ t:_-]?(?:[01][0-9]|2[0-3])(?::?[0-5][0-9]){1,2})?"
)


def is_date_like_key(canonical_text: str) -> bool:
    """An ISO 8601 date has a second reading only if its day can be a month."""
    if CANONICAL_DATE.fullmatch(canonical_text):
        return int(canonical_text[8:10]) <= _MAX_MONTH
    texts = canonical_text, f"0{canonical_text}"  # An integer has no leading zero.
    return any(map(_COMPACT_DATE.fullmatch, texts)) or bool(_SEPARATED_DATE.fullmatch(texts[0]))
