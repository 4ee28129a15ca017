"""Texts that get one category in a hashed column without a `type`, but may be distinct codes.

Two cells collide if they have one kind and one canonical text, but different spellings. For the
collisions between banks, the setup sum has a hash table per column, with one cell of each bank per
bucket. See journal/bugs/codes-resemble-one-value.md.
"""

import hashlib
import re
from collections.abc import Iterable
from itertools import accumulate, groupby
from typing import NamedTuple

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import TEXT_REMEDY


class CollisionKind(NamedTuple):
    bucket_count: int
    """It is 0 if a collision counts only within one table."""
    description: str
    remedy: str


_CASE = CollisionKind(
    64,
    "codes that differ only in letter case, like aB3x and Ab3X",
    'set case_sensitive = true for this column in the job, or type = "text" if they are equal',
)
_ESCAPE = CollisionKind(
    32,
    r"texts that differ only after a backslash, like CORP\nick and CORP\rick",
    f"{TEXT_REMEDY}, or remove the escapes if they are equal",
)
_RANGE = CollisionKind(
    32,
    "a range and the equal count of months, like 1-6 and 18 months",
    f"{TEXT_REMEDY}, or use one notation if they are equal",
)
_NULL = CollisionKind(
    1,
    "null and a text that may be a code, like NA",
    f"if it is a code, rename it or list the column's values; if it is null, {TEXT_REMEDY} or "
    "export it as null",
)
# One bank's DECIMAL column has the trailing zeros that another bank's floats lack.
_FRACTION = CollisionKind(
    0,
    "numbers that differ only in trailing zeros, like the versions 1.1 and 1.10",
    f"{TEXT_REMEDY}, or use one notation if they are equal",
)
SHARED_KINDS = _CASE, _ESCAPE, _RANGE, _NULL
*BUCKET_STARTS, BUCKET_COUNT = accumulate((kind.bucket_count for kind in SHARED_KINDS), initial=0)

BucketEntry = tuple[int, int, int, int]
"""A bucket's index, two 16-bit hashes of a canonical text, and one of its spelling."""

_NULL_CODES = "na", "none", "nan", "nat"
_NUMPY_NULLS = "NaN", "NaT"
_ESCAPE_TEXT = re.compile(r"\\[bfnrtv]")
_FRACTION_TEXT = re.compile("-?[0-9]+[.,]([0-9]+)")
_MONTHS_TEXT, _RANGE_TEXT = re.compile("-?[0-9]+ months"), re.compile("-?[0-9]+-[0-9]+")
_TOKEN_TEXT, _WORD = re.compile(r"[\w+/=.:-]{2,200}"), re.compile("[A-Za-z0-9]+")
# Upper, lower or capitalized, as an export converts it; or a name like macOS14, eBay or PayPal.
_NAME_WORD = re.compile(
    "[A-Z0-9]+|[0-9]*[A-Z]?[a-z0-9]*|.*[A-Za-z][a-z]{3}.*"
    "|[A-Za-z]*(?:[A-Za-z][a-z]{2}|[A-Z]{3})[A-Za-z]*[0-9]*"
)


class CodeCell(NamedTuple):
    kind: CollisionKind
    canonical_text: str
    spelling: str
    text: str


def classify_code(text: str, canonical_text: str) -> CodeCell | None:
    """Return None for a cell that collides with no other."""
    cased_text = fold_text(text, case_sensitive=True)
    folded_text = cased_text.lower()
    if not canonical_text:
        if cased_text == "nan":  # pandas' `astype(str)` writes both "nan" and "None" for null.
            return None
        is_code = folded_text in _NULL_CODES and cased_text not in _NUMPY_NULLS
        kind, spelling = _NULL, folded_text if is_code else ""
    elif match := _FRACTION_TEXT.fullmatch(folded_text):
        kind, spelling = _FRACTION, match[1]
    elif _MONTHS_TEXT.fullmatch(canonical_text):
        kind, spelling = _RANGE, "range" if _RANGE_TEXT.fullmatch(folded_text) else ""
    elif "\\" in text and fold_text(text) != fold_text(text, decodes_escapes=True):
        # Padding, a further line or another line ending does not make another code.
        escapes = _ESCAPE_TEXT.findall(folded_text.replace(r"\r\n", r"\n"))
        kind, spelling = _ESCAPE, "".join(escape for escape, _ in groupby(escapes))
    elif cased_text != canonical_text == folded_text and (words := _list_code_words(cased_text)):
        kind, spelling = _CASE, " ".join(words)
    else:
        return None
    return CodeCell(kind, canonical_text, spelling, text)


def _list_code_words(text: str) -> list[str]:
    words = _WORD.findall(text) if _TOKEN_TEXT.fullmatch(text) else []
    return [word for word in words if not _NAME_WORD.fullmatch(word)]


def find_collision(cells: Iterable[CodeCell]) -> tuple[CodeCell, CodeCell] | None:
    first_cells: dict[tuple[CollisionKind, str], CodeCell] = {}
    for cell in cells:
        first_cell = first_cells.setdefault((cell.kind, cell.canonical_text), cell)
        if first_cell.spelling != cell.spelling:
            return first_cell, cell
    return None


def list_bucket_entries(cells: Iterable[CodeCell], is_parquet: bool) -> list[BucketEntry]:
    """Return the entry with the lowest hash of each bucket, so that banks tend to select one text.

    R writes null as NA in a CSV file, so only Parquet's NA collides with another bank's null.
    """
    entries: dict[int, BucketEntry] = {}
    null_spellings = ("", "na") if is_parquet else ("",)
    for kind, canonical_text, spelling, _ in cells:
        if kind in SHARED_KINDS and (kind != _NULL or spelling in null_spellings):
            bucket_hash, first_hash, second_hash = _compute_hashes(canonical_text)
            index = BUCKET_STARTS[SHARED_KINDS.index(kind)] + bucket_hash % kind.bucket_count
            entry = index, first_hash, second_hash, _compute_hashes(spelling)[0]
            entries[index] = min(entry, entries.get(index, entry))
    return sorted(entries.values())


def _compute_hashes(text: str) -> list[int]:
    digest = hashlib.sha256(text.encode()).digest()
    return [int.from_bytes(digest[start : start + 2], "little") for start in (0, 2, 4)]
