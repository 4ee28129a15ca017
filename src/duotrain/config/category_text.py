"""The canonical text of a category: one text per value, whichever way a file stores it."""

import re
import unicodedata
from collections.abc import Iterable
from datetime import UTC, datetime
from decimal import Decimal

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
        return unicodedata.normalize("NFC", text)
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


def index_listed_values(values: Iterable[str | int]) -> dict[str, int]:
    """Map the `normalize_code` and `normalize_category` text of each value to its index.

    Looking a cell up in that order keeps two listed spellings, like "1.1" and "1.10", apart.
    """
    indexes = {normalize_code(value): index for index, value in enumerate(values)}
    for text, index in list(indexes.items()):
        indexes.setdefault(normalize_category(text), index)
    return indexes


def _trim_fraction(fraction: str) -> str:
    return fraction.rstrip("0").rstrip(".")


def _normalize_timestamp(match: re.Match[str]) -> str:
    """Return the time in UTC without a zone, and midnight as its date."""
    try:
        time = datetime.fromisoformat(match[1] + (match[3] or "Z").replace("UTC", "Z"))
        text = time.astimezone(UTC).replace(tzinfo=None).isoformat(" ")
    except (ValueError, OverflowError):
        return match[0]
    return (text + _trim_fraction(match[2] or "")).removesuffix(" 00:00:00")
