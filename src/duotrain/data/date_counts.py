"""Finds a categorical column in which some tables have dates and others counts of days or seconds.

No single table shows that 45352 is a date, so the setup sum compares the forms of all banks' cells.
See journal/bugs/dates-as-counts.md.
"""

import re
from typing import Literal, get_args

from duotrain.config.job import Job
from duotrain.errors import ConfigError

CellForm = Literal["date", "count", "other"]
ColumnForm = tuple[str, CellForm]
CELL_FORMS: tuple[CellForm, ...] = get_args(CellForm)

_CANONICAL_DATE = re.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}( [0-9:.]+)?")
_DATE_SEPARATORS = re.compile("[0-9][-/.][0-9]+[-/.][0-9]|[0-9][Tt][0-9]")
_PLACEHOLDER = re.compile(r"|-?(inf|9+|[0-9]{1,4}(\.[0-9]+)?)")
_COUNT = re.compile(r"-?[0-9]+(\.[0-9]+)?")


def classify_cell(text: str, canonical_text: str, has_date_format: bool) -> CellForm | None:
    """Return None for a cell that occurs among dates and among counts, like null or 20240301."""
    if _CANONICAL_DATE.fullmatch(canonical_text):
        return "date" if has_date_format or _DATE_SEPARATORS.search(text) else None
    if _PLACEHOLDER.fullmatch(canonical_text):
        return None
    return "count" if _COUNT.fullmatch(canonical_text) else "other"


def list_compared_columns(job: Job) -> list[str]:
    """A declared type refuses one of the forms, and a listed column reports unlisted cells."""
    specs = sorted(job.data.categorical.items()) if job.get_rules().compares_date_forms else []
    return [name for name, spec in specs if spec.buckets and not spec.type]


def create_mixed_forms_error(column_name: str) -> ConfigError:
    return ConfigError(
        f"column {column_name!r} has dates in some training rows and numbers like 45352 or "
        "1709251200 in others, which are other categories; export every bank's dates like "
        '2024-03-31, or set type = "text" if the cells are codes, then start a new run with empty '
        "state directories"
    )
