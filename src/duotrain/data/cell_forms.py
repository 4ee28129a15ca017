"""The forms of a hashed column's cells, of which some pairs may denote one value in two units.

No single table shows that 45352 is a date, or that 90000000 counts microseconds. So the setup sum
collects the forms of all banks' cells, and the model file keeps them for scoring.
Python and RE2 read the patterns alike. See journal/cell-forms.md.
"""

import re
from collections.abc import Collection
from typing import Literal, get_args

from duotrain.config.category_folding import fold_text
from duotrain.config.job import Job
from duotrain.errors import ConfigError

CellForm = Literal["date", "duration", "count", "number", "other"]
"""A count has five or more integer digits, and a number has fewer."""
ColumnForm = tuple[str, CellForm]
CELL_FORMS: tuple[CellForm, ...] = get_args(CellForm)

CANONICAL_DATE = re.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}(?: [0-9:.]+)?")
CANONICAL_NUMBER = re.compile(r"-?[0-9]+(?:\.[0-9]+)?")
SHORT_NUMBER = re.compile(r"-?[0-9]{1,4}(?:\.[0-9]+)?")
PLACEHOLDER = re.compile("|0|-1|-?(?:inf|9+)")
DATE_NOTATION = re.compile(".*(?:[0-9][-/.][0-9]+[-/.][0-9]|[0-9][Tt][0-9]).*")
DURATION_NOTATION = re.compile(".*(?::|[Dd][Aa][Yy]).*|-?[Pp].*")

_CONFLICTS: tuple[tuple[CellForm, CellForm], ...] = (
    ("date", "count"),
    ("duration", "count"),
    ("duration", "number"),
)
_DESCRIPTION_BY_FORM = {
    "date": "dates",
    "duration": "durations or times like 0:01:30",
    "count": "numbers like 45352 or 1709251200",
    "number": "numbers like 90",
}


def classify_cell(
    text: str, canonical_text: str, is_date: bool, is_duration: bool
) -> CellForm | None:
    """Return None for a cell that occurs beside every form, like null, 0 or 20240301.

    is_date and is_duration mean that a date format or the stored type gives the cell that form.
    """
    if CANONICAL_NUMBER.fullmatch(canonical_text):
        if is_duration or (text != canonical_text and DURATION_NOTATION.fullmatch(fold_text(text))):
            return "duration"
        if PLACEHOLDER.fullmatch(canonical_text):
            return None
        return "number" if SHORT_NUMBER.fullmatch(canonical_text) else "count"
    if CANONICAL_DATE.fullmatch(canonical_text):
        is_date = is_date or text == canonical_text
        return "date" if is_date or DATE_NOTATION.fullmatch(fold_text(text)) else None
    return None if PLACEHOLDER.fullmatch(canonical_text) else "other"


def list_compared_columns(job: Job) -> list[str]:
    """A declared type refuses one of the forms, and a listed column reports unlisted cells."""
    specs = sorted(job.data.categorical.items()) if job.get_rules().compares_cell_forms else []
    return [name for name, spec in specs if spec.buckets and not spec.type]


def find_conflicts(column_forms: Collection[ColumnForm], name: str) -> dict[CellForm, CellForm]:
    """Map each form that the column must not have to the one of its forms that excludes it.

    A column with other cells holds codes or free text, so it may have any form.
    """
    if (name, "other") in column_forms:
        return {}
    pairs = (*_CONFLICTS, *((second, first) for first, second in _CONFLICTS))
    return {refused: form for form, refused in pairs if (name, form) in column_forms}


def describe_conflict(trained_form: CellForm) -> str:
    """Continue a sentence that starts with a cell."""
    return (
        f"would be another category than the {_DESCRIPTION_BY_FORM[trained_form]} on which the "
        "model was trained; export the column as the training files did"
    )


def check_column_forms(column_forms: Collection[ColumnForm]) -> None:
    """Raise ConfigError if a column has two forms that may denote one value."""
    for name, form in sorted(column_forms):
        if other_form := find_conflicts(column_forms, name).get(form):
            first, second = sorted((form, other_form), key=CELL_FORMS.index)
            raise ConfigError(
                f"column {name!r} has {_DESCRIPTION_BY_FORM[first]} in some rows and "
                f"{_DESCRIPTION_BY_FORM[second]} in others, which can be other categories; export "
                "it in one form in every bank's training and validation files, which in a warm "
                'start is that of the earlier run, or set type = "text" if the cells are codes, '
                "then start a new run with empty state directories"
            )
