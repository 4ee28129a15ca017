"""Refuses a column whose cells together show a notation that no single cell proves.

One text like 1.3.24 can be a code, but a column in which every text with digits is a valid date
holds dates. It needs no list of languages. See journal/strict-tables.md.
"""

import re
from collections.abc import Sequence

import numpy as np

from duotrain.config.category_values import DATE_REMEDY, REGIONAL_DATE_PATTERN, TEXT_REMEDY
from duotrain.data.cell_forms import CANONICAL_DATE, PLACEHOLDER
from duotrain.data.features import ColumnLocation
from duotrain.data.profiling.date_like_keys import is_date_like_key
from duotrain.errors import DataError
from duotrain.ring.types import Words

SAMPLE_SIZE = 256
"""The distinct cells of each batch that count."""
_MIN_DATE_SHARE_OF_DIGIT_TEXTS, _MIN_DATE_SHARE_OF_TEXTS = 0.9, 0.1
# Each of these has a last digit of 0 with probability 0.1.
_MIN_CARD_NUMBER_COUNT = 12
_SPREADSHEET_DIGIT_COUNT = 15
# Version numbers and periods rarely have as many values as the business days of a month.
_MIN_DAY_COUNT = 20

_DAY, _MONTH, _YEAR = "(?:0?[1-9]|[12][0-9]|3[01])", "(?:0?[1-9]|1[0-2])", "(?:19|20)[0-9]{2}"
_MARK, _GAP, _WORDS = "[^0-9a-z]{1,5}", "[^0-9]{1,8}", "[^0-9]{3,20}"
_DATE_SHAPES = (
    rf"(?:\{{[a-z]+ '|[^0-9]+, )?{_YEAR}{_GAP}{_MONTH}{_GAP}{_DAY}",
    f"(?:[^0-9]{{2,12}} )?(?:{_DAY}{_GAP}{_MONTH}|{_MONTH}{_GAP}{_DAY}){_GAP}{_YEAR}",
)
# Codes have these shapes too. Each match has the day as its only group.
_SHORT_YEAR_SHAPES = (
    f"(?:({_DAY}){_MARK}{_MONTH}|{_MONTH}{_MARK}({_DAY})){_MARK}[0-9]{{2}}",
    f"[0-9]{{2}}{_MARK}{_MONTH}{_MARK}({_DAY})",
)
_MONTH_NAME_SHAPES = (
    f"(?:[^0-9]+, )?({_DAY}){_WORDS}{_YEAR}",
    f"{_WORDS} ({_DAY})(?:st|nd|rd|th)?,? {_YEAR}",
    rf"{_YEAR}\.? {_WORDS}({_DAY})",
)
_TIME_OR_SUFFIX = r"z|[^0-9a-z]*| [a-z]{1,2}\.|[^0-9]{1,20}[0-9]{1,2}(?::[0-9]{2}|[^ -~]).*"
_DATE_LIKE_TEXT = re.compile(
    f"(?:{'|'.join(_DATE_SHAPES)})(?:{_TIME_OR_SUFFIX})|{REGIONAL_DATE_PATTERN}"
    r"|\\?/date\(-?[0-9]+(?:[+-][0-9]{4})?\)\\?/"
)
_SHORT_YEAR_TEXT, _MONTH_NAME_TEXT = (
    re.compile(f"(?:{'|'.join(shapes)})(?:{_TIME_OR_SUFFIX})")
    for shapes in (_SHORT_YEAR_SHAPES, _MONTH_NAME_SHAPES)
)
# Any other word beside a year and 20 numbers up to 31 counts as a month.
_PERIOD_WORD = re.compile(
    "(?<![a-z])(?:weeks?|wk|[cfk]w|(?:kalender)?woche|semaine|semana|settimana|period|sprint)"
    "(?![a-z])"
)
_SQL_INTERVAL = re.compile("interval -?'.*' [a-z ]+")
_CARD_NUMBER = re.compile("(?:2[2-7]|[3-9][0-9])[0-9]{14,17}")
_DIGIT, _TIME_OF_DAY = re.compile("[0-9]"), re.compile(" [0-9]{1,2}:[0-9]{2}")

_Cell = tuple[str, ColumnLocation]


class NotationCensus:
    """Counts the distinct cells of consecutive batches of one column."""

    def __init__(self) -> None:
        self._text_count = self._digit_text_count = self._date_like_count = 0
        self._first_cells: dict[str, _Cell] = {}
        self._round_card_numbers: set[str] = set()
        self._has_exact_card_number = self._has_certain_date = False
        self._days: set[int] = set()
        self._key_count = self._date_like_key_count = 0

    @property
    def has_date_like_keys(self) -> bool:
        """Whether the keys from `add_inherited_keys` may have had a date format."""
        return self._date_like_key_count > _MIN_DATE_SHARE_OF_DIGIT_TEXTS * self._key_count

    def add_inherited_keys(self, texts: Sequence[str]) -> None:
        """Add the canonical split keys of a warm start from a model of before setup version 7."""
        keys = [text for text in texts if _DIGIT.search(text) and not PLACEHOLDER.fullmatch(text)]
        self._key_count += len(keys)
        self._date_like_key_count += sum(map(is_date_like_key, keys))

    def add_cells(self, texts: Sequence[str], positions: Words, location: ColumnLocation) -> None:
        """Add a batch whose row i has the canonical text `texts[positions[i]]`."""

        def note_cell(kind: str, position: int) -> None:
            if kind not in self._first_cells:
                row_numbers = location.row_numbers[[np.argmax(positions == position)]]
                cell_location = ColumnLocation(location.path, location.name, row_numbers)
                self._first_cells[kind] = texts[position], cell_location

        for position, text in enumerate(map(str.lower, texts[:SAMPLE_SIZE])):
            if PLACEHOLDER.fullmatch(text) or CANONICAL_DATE.fullmatch(text):
                continue
            self._text_count += 1
            if not _DIGIT.search(text):
                continue
            self._digit_text_count += 1
            if _CARD_NUMBER.fullmatch(text):
                digit_count = len(text.rstrip("0"))
                self._has_exact_card_number |= digit_count > _SPREADSHEET_DIGIT_COUNT
                is_padded = digit_count < _SPREADSHEET_DIGIT_COUNT - 2
                if not (self._has_exact_card_number or is_padded):
                    self._round_card_numbers.add(text)
                    note_cell("card", position)
            elif _SQL_INTERVAL.fullmatch(text):
                note_cell("interval", position)
            elif not text.isdigit() and self._add_date(text):
                self._date_like_count += 1
                note_cell("date", position)

    def _add_date(self, text: str) -> bool:
        """Return whether `text` can be a date, and record its evidence."""
        if _DATE_LIKE_TEXT.fullmatch(text):
            self._has_certain_date = True
            return True
        match = _SHORT_YEAR_TEXT.fullmatch(text) or _MONTH_NAME_TEXT.fullmatch(text)
        if match and not _PERIOD_WORD.search(text):
            self._days.add(int(next(filter(None, match.groups()))))
            self._has_certain_date |= bool(_TIME_OF_DAY.search(text))
        return bool(match)

    def add_census(self, later: "NotationCensus") -> None:
        """Add the next batch."""
        self._text_count += later._text_count
        self._digit_text_count += later._digit_text_count
        self._date_like_count += later._date_like_count
        self._first_cells = later._first_cells | self._first_cells
        self._has_exact_card_number |= later._has_exact_card_number
        self._has_certain_date |= later._has_certain_date
        self._days |= later._days
        self._key_count += later._key_count
        self._date_like_key_count += later._date_like_key_count
        if len(self._round_card_numbers) < _MIN_CARD_NUMBER_COUNT:
            self._round_card_numbers |= later._round_card_numbers

    def check_cells(self, *, is_split_key: bool) -> None:
        """After the last batch, raise DataError if equal values would differ between banks."""
        subject = "data.split_key" if is_split_key else "the column"
        remedy = "export them with a prefix like ID-" if is_split_key else TEXT_REMEDY
        suffix = f". If they are codes, {remedy}"
        has_days = len(self._days) >= _MIN_DAY_COUNT
        if (self._has_certain_date or has_days) and self._date_like_count >= max(
            _MIN_DATE_SHARE_OF_DIGIT_TEXTS * self._digit_text_count,
            _MIN_DATE_SHARE_OF_TEXTS * self._text_count,
        ):
            problem = f"{subject} has dates in a regional notation; {DATE_REMEDY}"
            raise self._create_error("date", problem + suffix)
        if "interval" in self._first_cells:
            problem = f"{subject} has intervals in an unsupported notation; export them as numbers"
            raise self._create_error("interval", problem + suffix)
        is_rounded = len(self._round_card_numbers) >= _MIN_CARD_NUMBER_COUNT
        if is_rounded and not self._has_exact_card_number:
            problem = (
                f"{subject} has rounded numbers: all with over 15 digits end in 0, as a "
                "spreadsheet stores them; export the column from its source as text"
            )
            raise self._create_error("card", problem + suffix)

    def _create_error(self, kind: str, problem: str) -> DataError:
        text, location = self._first_cells[kind]
        return location.create_error(0, f"{text[:40]!a} and other cells show that {problem}")
