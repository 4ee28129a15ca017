"""The canonical text of a category in models of releases up to 0.2.0.

`normalize_code`, `normalize_category` and `normalize_cell` are the category versions 1, 2 and 3.
Users' scoring code imports them from this module. `category_values` has the current version.
"""

import re
import unicodedata
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Literal

_INTEGER_TEXT = re.compile(r"([+-]?)([0-9]+)(?:\.0+)?")
# Exports write an exponent with a sign or after a fraction. Without both, "12E3" is a code.
_NUMBER_TEXT = re.compile(
    r"[+-]?(?:[0-9]*\.[0-9]+(?:[eE][+-]?[0-9]{1,3})?|[0-9]+[eE][+-][0-9]{1,3})"
)
_TIME_TEXT = re.compile(r"([0-9]{2}:[0-9]{2}:[0-9]{2})(\.[0-9]+)")
_TIMESTAMP_TEXT = re.compile(
    r"([0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]{2}:[0-9]{2}(?::[0-9]{2})?)(\.[0-9]+)?"
    r" ?(Z|UTC|[+-][0-9]{2}(?::?[0-9]{2})?)?"
)
_UUID_TEXT = re.compile(r"[0-9a-fA-F]{8}(?:-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")
# The ASCII texts that denote a typed value. Python and RE2 read this pattern alike.
TYPED_TEXT_PATTERN = "|".join(
    each.pattern for each in (_INTEGER_TEXT, _NUMBER_TEXT, _TIME_TEXT, _TIMESTAMP_TEXT, _UUID_TEXT)
)
# A byte-order mark, Ctrl-Z and NUL mark the start or the end of a file or field.
PADDING_CHARACTERS = "\ufeff\x1a\0"
QUOTED_AFTER_MARK_TEXT = re.compile('\ufeff"((?:[^"]|"")*)"')
SHORT_TIME_TEXT = re.compile("([01]?[0-9]|2[0-3])(:[0-5][0-9])(:[0-5][0-9])?")
COMMA_FRACTION_TEXT = re.compile(
    "(?:[0-9]{4}-[0-9]{2}-[0-9]{2}[T ])?[0-9]{2}:[0-9]{2}:[0-9]{2},[0-9]+"
    "(?: ?(?:Z|UTC|[+-][0-9]{2}(?::?[0-9]{2})?))?"
)
# No two of these texts denote the same number, so reading them as numbers merges none of them.
SHORTEST_COMMA_NUMBER_TEXT = re.compile("(?:0|-?[1-9][0-9]*),0|-?(?:0|[1-9][0-9]*),[0-9]*[1-9]")
# As pandas writes it. The days are rounded down, so the time is never negative.
DURATION_TEXT = re.compile(
    r"(-?[0-9]{1,9}) days(?: \+?([0-9]{2}):([0-9]{2}):([0-9]{2})(?:\.([0-9]{1,9}))?)?"
)
SECONDS_PER_DAY = 86400
# The characters from Unicode 15 to 18 that NFC can change. Python 3.11 has Unicode 14.
NEWER_NFC_CHARACTER = re.compile(
    r"([\u05c8\u05c9\u0897\u1acf-\u1af0\U000105c0-\U000105ff\U00010d69-\U00010d6d"
    r"\U00010ec0-\U00010eff\U00011380-\U000113ff\U00011f41\U00011f42\U00016100-\U0001613f"
    r"\U00016d40-\U00016d7f\U0001d127\U0001d128\U0001d250-\U0001d281\U0001e08f"
    r"\U0001e4ec-\U0001e6f5])"
)


def normalize_code(value: str | int) -> str:
    """Remove surrounding spaces, and give an integer or a boolean one spelling.

    Exports turn the code "007" into 7 or 7.0, and true into TRUE, so these spellings are equal.
    """
    text = str(value).strip()
    if text.isascii() and text.isdigit():  # The most common form needs no regular expression.
        return text.lstrip("0") or "0"
    if match := _INTEGER_TEXT.fullmatch(text):
        sign, digits = match[1], match[2].lstrip("0") or "0"
        return f"-{digits}" if sign == "-" and digits != "0" else digits
    return text.lower() if text.lower() in ("true", "false") else text


def normalize_category(value: str | int) -> str:
    """Return the text that identifies a category, whatever its type, scale, unit or notation."""
    text = normalize_code(value)
    if not text.isascii():
        return normalize_unicode(text, "NFC")
    if text.isalnum():
        return text
    if _NUMBER_TEXT.fullmatch(text):
        digits, point, fraction = f"{Decimal(text):f}".partition(".")
        return normalize_code(digits + _trim_fraction(point + fraction))
    if match := _TIME_TEXT.fullmatch(text):
        return match[1] + _trim_fraction(match[2])
    if match := _TIMESTAMP_TEXT.fullmatch(text):
        return _normalize_timestamp(match)
    return text.lower() if _UUID_TEXT.fullmatch(text) else text


def normalize_cell(value: str | int) -> str:
    """Apply `normalize_category`, also to padded text and more notations of times and durations."""
    text = str(value).strip()
    if match := QUOTED_AFTER_MARK_TEXT.fullmatch(text):  # The mark hid the quotes from the parser.
        text = match[1].replace('""', '"')
    while (stripped := text.strip(PADDING_CHARACTERS).strip()) != text:
        text = stripped
    if match := DURATION_TEXT.fullmatch(text):
        days, hours, minutes, seconds = map(int, match.groups("0")[:4])
        seconds += days * SECONDS_PER_DAY + hours * 3600 + minutes * 60
        nanoseconds = int((match[5] or "").ljust(9, "0"))
        text = f"{seconds * 10**9 + nanoseconds}e-9"
    elif ":" in text:
        if match := SHORT_TIME_TEXT.fullmatch(text):
            return f"{match[1]:0>2}{match[2]}{match[3] or ':00'}"
        if COMMA_FRACTION_TEXT.fullmatch(text):
            text = text.replace(",", ".")
        if match := _TIMESTAMP_TEXT.fullmatch(text):
            return _normalize_timestamp(match, accepts_end_of_day=True)
    return normalize_category(text)


def normalize_hashed_cell(value: str | int) -> str:
    """Apply `normalize_cell`, and give a text like "3,7" one meaning under every decimal mark."""
    text = normalize_cell(value)
    if "," in text and SHORTEST_COMMA_NUMBER_TEXT.fullmatch(text):
        return text.removesuffix(",0").replace(",", ".")
    return text


NORMALIZER_BY_VERSION = {1: normalize_code, 2: normalize_category, 3: normalize_cell}


def index_listed_values(
    values: Iterable[str | int], normalize: Callable[[str], str]
) -> dict[str, int]:
    """Map the `normalize_code` and `normalize` text of each value to its index.

    Looking a cell up in that order keeps two listed spellings, like "1.1" and "1.10", apart.
    """
    indexes = {normalize_code(value): index for index, value in enumerate(values)}
    for text, index in list(indexes.items()):
        indexes.setdefault(normalize(text) or text, index)
    return indexes


def _trim_fraction(fraction: str) -> str:
    return fraction.rstrip("0").rstrip(".")


def normalize_unicode(text: str, form: Literal["NFC", "NFD"]) -> str:
    """Return the normalization form in Unicode 14, on every Python version."""
    pieces = NEWER_NFC_CHARACTER.split(text)
    pieces[::2] = [unicodedata.normalize(form, piece) for piece in pieces[::2]]
    return "".join(pieces)


def _normalize_timestamp(match: re.Match[str], accepts_end_of_day: bool = False) -> str:
    """Return the time in UTC without a zone, and midnight as its date.

    The texts that `datetime.fromisoformat` accepts depend on the Python version.
    """
    year, month, day, hour, minute, second, *_ = map(int, re.split("[-T :]", f"{match[1]}:00"))
    zone = (match[3] or "").strip("ZUTC").replace(":", "").ljust(5, "0")
    offset = timedelta(hours=int(zone[1:3]), minutes=int(zone[3:]))
    if offset.days:
        return match[0]
    shift = offset if zone[0] == "-" else -offset
    if accepts_end_of_day and (hour, minute, second, float(match[2] or 0)) == (24, 0, 0, 0):
        hour, shift = 0, shift + timedelta(days=1)
    try:
        time = datetime(year, month, day, hour, minute, second, tzinfo=UTC) + shift
        text = time.replace(tzinfo=None).isoformat(" ")
    except (ValueError, OverflowError):
        return match[0]
    return (text + _trim_fraction(match[2] or "")).removesuffix(" 00:00:00")
