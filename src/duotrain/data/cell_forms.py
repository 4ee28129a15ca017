"""The forms of a hashed column's cells, of which some pairs may denote one value in two units.

No single table shows that 45352 is a date, or that 90000000 counts microseconds. So the setup sum
collects the forms of all banks' training cells, and the model file keeps them for scoring.
Python and RE2 read the patterns alike. See journal/cell-forms.md.
"""

import re
from collections.abc import Collection
from pathlib import Path
from typing import Literal, get_args

from duotrain.config.category_folding import fold_text
from duotrain.config.job import Job
from duotrain.errors import ConfigError, DataError

CellForm = Literal["date", "compact_date", "duration", "count", "number", "other"]
"""A count has five or more integer digits, and a number has fewer. A compact date, like 20240301,
can also be an identifier."""
ColumnForm = tuple[str, CellForm]
CELL_FORMS: tuple[CellForm, ...] = get_args(CellForm)
RefusedForm = CellForm | Literal["amount"]
"""An amount matches AMOUNT_TEXT. Training counts it as "other", so only scoring refuses it."""

CANONICAL_DATE = re.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}(?: [0-9:.]+)?")
CANONICAL_NUMBER = re.compile(r"-?[0-9]+(?:\.[0-9]+)?")
SHORT_NUMBER = re.compile(r"-?[0-9]{1,4}(?:\.[0-9]+)?")
PLACEHOLDER = re.compile("|0|-1|-?(?:inf|9+)")
DATE_NOTATION = re.compile(".*(?:[0-9][-/.][0-9]{1,2}[-/.][0-9]|[0-9][Tt][0-9]).*")
DURATION_NOTATION = re.compile(".*(?::|[Dd][Aa][Yy]).*|-?[Pp].*")
_CURRENCY_CODES = "aud|brl|cad|chf|cny|czk|dkk|eur|gbp|huf|inr|jpy|mxn|nok|pln|ron|sek|usd"
_CURRENCY = f"(?:[$\xa3\xa5\u20a0-\u20bf]|{_CURRENCY_CODES}|{_CURRENCY_CODES.upper()})"
_NUMBER = "-?[0-9]+(?:[.,][0-9]+)*"
AMOUNT_TEXT = re.compile(f"{_NUMBER} ?{_CURRENCY}|-?{_CURRENCY} ?{_NUMBER}")

_CONFLICTS: tuple[tuple[CellForm, CellForm], ...] = (
    ("date", "count"),
    ("duration", "count"),
    ("duration", "number"),
)
_DESCRIPTION_BY_FORM = {
    "date": "dates",
    "compact_date": "dates like 20240301",
    "duration": "durations or times like 0:01:30",
    "count": "numbers like 45352 or 1709251200",
    "number": "numbers like 90",
    "other": "texts",
}


def classify_cell(
    text: str, canonical_text: str, is_date: bool, is_duration: bool
) -> CellForm | None:
    """Return None for a cell that occurs beside every form, like null or 0.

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
        return "date" if is_date or DATE_NOTATION.fullmatch(fold_text(text)) else "compact_date"
    return None if PLACEHOLDER.fullmatch(canonical_text) else "other"


def list_compared_columns(job: Job) -> list[str]:
    """A declared type refuses one of the forms, and a listed column reports unlisted cells."""
    specs = sorted(job.data.categorical.items()) if job.get_rules().compares_cell_forms else []
    return [name for name, spec in specs if spec.buckets and not spec.type]


def find_conflicts(
    column_forms: Collection[ColumnForm], name: str, is_strict: bool
) -> dict[RefusedForm, CellForm]:
    """Map each form that the column must not have to the one of its forms that excludes it.

    A column with other cells holds codes or free text, so it may have any form. Training may mix
    dates with years, and compact dates with identifiers. If it did not, scoring must not either.
    With `is_strict`, a column of only dates or only durations takes no cell of another form,
    because any text may be a further notation. A column of only numbers then takes no amount.
    """
    forms = {form for column_name, form in column_forms if column_name == name}
    if "other" in forms:
        return {}
    pairs = [*_CONFLICTS]
    if is_strict:
        pairs.append(("date", "duration"))
    if not {"date", "number"} <= forms:
        pairs.append(("date", "number"))
    pairs += [(second, first) for first, second in pairs]
    if forms == {"compact_date"}:
        pairs += ("compact_date", "count"), ("compact_date", "number")
    if is_strict and (forms <= {"date", "compact_date"} or forms == {"duration"}):
        pairs += [(form, "other") for form in sorted(forms)]
        pairs.append(("compact_date", "duration"))
    conflicts: dict[RefusedForm, CellForm] = {
        refused: form for form, refused in pairs if form in forms
    }
    if is_strict and (number_forms := forms & {"count", "number"}) and "date" not in forms:
        conflicts["amount"] = min(number_forms)
    return conflicts


def describe_conflict(trained_form: CellForm) -> str:
    """Continue a sentence that starts with a cell."""
    return (
        f"would be another category than the {_DESCRIPTION_BY_FORM[trained_form]} on which the "
        "model was trained; export the column as the training files did"
    )


def check_column_forms(column_forms: Collection[ColumnForm], is_strict: bool) -> None:
    """Raise ConfigError if a column has two forms that may denote one value."""
    for name, form in sorted(column_forms):
        if other_form := find_conflicts(column_forms, name, is_strict).get(form):
            first, second = sorted((form, other_form), key=CELL_FORMS.index)
            raise ConfigError(
                f"column {name!r} has {_DESCRIPTION_BY_FORM[first]} in some rows and "
                f"{_DESCRIPTION_BY_FORM[second]} in others, which can be other categories; export "
                "it in one form in every bank's files, which in a warm start is that of the "
                'earlier run, or set type = "text" if the cells are codes, then start a new run '
                "with empty state directories"
            )


def check_validation_forms(
    path: Path,
    file_forms: Collection[ColumnForm],
    column_forms: Collection[ColumnForm],
    is_strict: bool,
) -> None:
    """Raise DataError if the file's forms conflict with `column_forms`, those of training.

    A scan stops collecting a column's forms at its first other cell, so its others are skipped.
    """
    for name, form in sorted(file_forms):
        trained_form = find_conflicts(column_forms, name, is_strict).get(form)
        if trained_form and (form == "other" or (name, "other") not in file_forms):
            raise DataError(
                f"{path}: column {name!r} has {_DESCRIPTION_BY_FORM[form]}, each of which "
                f"{describe_conflict(trained_form)}, then start a new run with empty state "
                "directories"
            )
