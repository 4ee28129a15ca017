"""The date formats that a bank names for a table, in a file with the table's name plus `.toml`."""

import re
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import NULL_TEXT, CategoryError
from duotrain.config.job import Job
from duotrain.config.job_parser import parse_toml
from duotrain.data.sources.files import OPTIONS_SUFFIX, is_in_s3_copy
from duotrain.errors import DataError

_SAMPLE_TIME = datetime(2024, 11, 23, tzinfo=UTC)
_EMPTY_DATE = re.compile("0[-0./: ]*")  # SAP writes 00000000 or 00.00.0000.
_NANOSECOND_ZEROS = re.compile("(?<=[.,][0-9]{6})0{1,3}(?![0-9])")  # %f takes six digits.
_STRPTIME_MIN_YEAR = 1969
_OPTIONS_FILE = f"the file with the table's name plus {OPTIONS_SUFFIX}"


class _TableOptions(msgspec.Struct, forbid_unknown_fields=True):
    date_formats: dict[str, str]
    min_years: dict[str, Annotated[int, msgspec.Meta(ge=1, le=9900)]] = {}


class DateFormat(msgspec.Struct, frozen=True):
    """A `strptime` format. A two-digit year is among the 100 years from `min_year`.

    Without `is_strict`, cells are read as in a run before setup version 7.
    """

    pattern: str
    min_year: int | None = None
    is_strict: bool = True

    def convert_date(self, text: str) -> str:
        """Return `text` in ISO 8601, or "" for null. Raise CategoryError for any other text."""
        text, pattern = fold_text(text), self.pattern
        if NULL_TEXT.fullmatch(text) or (self.is_strict and _EMPTY_DATE.fullmatch(text)):
            return ""
        # A number type drops the leading zero of 01032024, which `strptime` would read as 10 March.
        if match := re.fullmatch(r"([0-9]+)(?:\.0*)?", text):
            text = match[1].zfill(len(_SAMPLE_TIME.strftime(pattern)))
        if self.is_strict:
            text, pattern = _NANOSECOND_ZEROS.sub("", text), fold_text(pattern, case_sensitive=True)
        try:
            time = _parse_time(text.upper(), pattern)
            return self._resolve_year(time, text).isoformat()
        except CategoryError:
            raise
        except ValueError:
            raise CategoryError(
                f"does not have the date format {self.pattern!r}; correct the cell, or "
                f"date_formats in {_OPTIONS_FILE}"
            ) from None

    def _resolve_year(self, time: datetime, text: str) -> datetime:
        is_day_366 = "%j" in self.pattern and "366" in text
        if self.is_strict and is_day_366 and (time.month, time.day) == (1, 1):
            raise ValueError("strptime continues a common year's day 366 in the next year")
        if "%y" not in self.pattern and "%x" not in self.pattern:
            return time
        if self.min_year is not None:
            year = self.min_year + (time.year - self.min_year) % 100
            if year != time.year and not self.is_strict:
                raise CategoryError(
                    f"is in {year} by min_years, but a model from before 0.4.0 reads it as "
                    f"{time.year}; to keep its categories, set min_years to {_STRPTIME_MIN_YEAR} "
                    f"in {_OPTIONS_FILE}, or remove that line"
                )
            return time.replace(year=year)
        if self.is_strict and time.year > datetime.now(UTC).year:
            raise CategoryError(
                f"may be in {time.year - 100} or in {time.year}; export four-digit years, or put "
                f"a line like min_years.COLUMN = 1930 in {_OPTIONS_FILE}, with the earliest year "
                "that the column can have"
            )
        return time


def get_options_path(table_path: Path) -> Path:
    has_name = table_path.name not in ("", "..")
    return Path(f"{table_path if has_name else table_path.resolve()}{OPTIONS_SUFFIX}")


def read_date_formats(
    job: Job, table_path: Path, is_training: bool = True
) -> dict[str, DateFormat]:
    """Return the formats by the column names that the file gives. It may name other jobs' too."""
    if not ((job.data.categorical or job.data.split_key) and job.get_rules().folds_categories):
        return {}
    path, is_strict = get_options_path(table_path), job.get_rules().reads_cells_strictly
    if not is_strict and is_in_s3_copy(path):
        return {}  # Releases before 0.4.0 did not download it.
    try:
        document = parse_toml(path.read_text(encoding="utf-8-sig"))
        options = msgspec.convert(document, _TableOptions)
    except (FileNotFoundError, NotADirectoryError):
        return {}
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise DataError(
            f"{path}: cannot read the date formats ({error}); write one line per column in UTF-8, "
            'like date_formats.opened = "%d.%m.%Y"'
        ) from None
    if names := sorted(options.min_years.keys() - options.date_formats.keys()):
        raise DataError(f"{path}: min_years.{names[0]} has no date_formats.{names[0]}; add it")
    for name, pattern in options.date_formats.items():
        subject = f"{path}: date_formats.{name} is {pattern!r}"
        if not _is_complete_format(pattern):
            raise DataError(
                f"{subject}; write it with one code each for the day, the month and the year, "
                'like "%d.%m.%Y"'
            )
        if is_strict and ("%I" in pattern) != ("%p" in pattern):
            raise DataError(
                f"{subject}, which loses AM and PM; use %I with %p for a 12-hour clock, or else %H"
            )
    # A stored run may share the file with a new one, and its table digest detects any change.
    is_stored_run = is_training and not job.get_rules().checks_tables_strictly
    min_years = {} if is_stored_run else options.min_years
    return {
        name: DateFormat(pattern, min_years.get(name), is_strict)
        for name, pattern in options.date_formats.items()
    }


def encode_key_formats(job: Job, table_path: Path) -> bytes:
    """Return the formats that may apply to `data.split_key`, or no bytes if none does."""
    key = fold_text(job.data.split_key or "")
    formats = read_date_formats(job, table_path).items()
    items = [
        (name, each.pattern, each.min_year) for name, each in formats if fold_text(name) == key
    ]
    return msgspec.json.encode(sorted(items)) if items else b""


def _is_complete_format(pattern: str) -> bool:
    with suppress(ValueError, re.error):
        time = _parse_time(_SAMPLE_TIME.strftime(pattern), pattern)
        # `strptime` accepts the name of the host's zone for %Z, and ignores it.
        return time.date() == _SAMPLE_TIME.date() and "%Z" not in pattern
    return False


def _parse_time(text: str, pattern: str) -> datetime:
    return datetime.strptime(text, pattern)  # noqa: DTZ007 (without a zone, it counts as UTC)
