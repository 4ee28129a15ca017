"""The date formats that a bank names for a table, in a file with the table's name plus `.toml`."""

import re
import tomllib
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import NULL_TEXT, CategoryError
from duotrain.config.job import Job
from duotrain.errors import DataError

_SAMPLE_TIME = datetime(2024, 11, 23, tzinfo=UTC)


class _TableOptions(msgspec.Struct, forbid_unknown_fields=True):
    date_formats: dict[str, str]


def read_date_formats(job: Job, table_path: Path) -> dict[str, str]:
    """Return the `strptime` format of each column that has one. Other jobs' columns may appear."""
    if not ((job.data.categorical or job.data.split_key) and job.get_rules().folds_categories):
        return {}
    path = Path(f"{table_path}.toml")
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        date_formats = msgspec.convert(document, _TableOptions).date_formats
    except (FileNotFoundError, NotADirectoryError):
        return {}
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise DataError(
            f"{path}: cannot read the date formats ({error}); write one line per column in UTF-8, "
            'like date_formats.opened = "%d.%m.%Y"'
        ) from None
    for name, date_format in date_formats.items():
        if not _is_complete_format(date_format):
            raise DataError(
                f"{path}: date_formats.{name} is {date_format!r}; write it with one code each for "
                'the day, the month and the year, like "%d.%m.%Y"'
            )
    return date_formats


def convert_date(text: str, date_format: str) -> str:
    """Return `text` in ISO 8601, or "" for null."""
    if NULL_TEXT.fullmatch(text := fold_text(text)):
        return ""
    # A number type drops the leading zero of 01032024, which `strptime` would read as 10 March.
    if match := re.fullmatch(r"([0-9]+)(?:\.0*)?", text):
        text = match[1].zfill(len(_SAMPLE_TIME.strftime(date_format)))
    try:
        return _parse_time(text.upper(), date_format).isoformat()
    except ValueError:
        raise CategoryError(
            f"does not have the date format {date_format!r}; correct the cell, or date_formats in "
            "the file with the table's name plus .toml"
        ) from None


def _is_complete_format(date_format: str) -> bool:
    with suppress(ValueError, re.error):
        time = _parse_time(_SAMPLE_TIME.strftime(date_format), date_format)
        # `strptime` accepts the name of the host's zone for %Z, and ignores it.
        return time.date() == _SAMPLE_TIME.date() and "%Z" not in date_format
    return False


def _parse_time(text: str, date_format: str) -> datetime:
    return datetime.strptime(text, date_format)  # noqa: DTZ007 (without a zone, it counts as UTC)
