"""The profile of a data file: what a bank needs to see whether its columns are as agreed."""

from collections.abc import Iterator
from typing import Literal

import msgspec

from duotrain.data.code_collisions import BucketEntry
from duotrain.data.statistics import ColumnMoments

SuspectForm = Literal["rounded", "regional date", "invisible", "notation"]


class NumberProfile(msgspec.Struct, frozen=True):
    """The mean and population standard deviation after log1p; None if every value is null.

    A warm-start file has no counts, so in its statistics they are 0.
    """

    row_count: int
    null_count: int
    mean: float | None
    std: float | None


class CategoryProfile(msgspec.Struct, frozen=True):
    """`unlisted_count` excludes nulls, and is None for a hashed column.

    `frequent_values` holds canonical texts with lower bounds of their counts.
    """

    null_count: int
    unlisted_count: int | None
    frequent_values: list[tuple[str, int]]


class TableProfile(msgspec.Struct, frozen=True):
    """`label_counts` is indexed by class. For `mse` it is empty, and the label is in `numeric`."""

    row_count: int
    numeric: dict[str, NumberProfile]
    categorical: dict[str, CategoryProfile]
    label_counts: list[int]


class HoldoutProfile(msgspec.Struct, frozen=True):
    """`distinct_key_count` is None if there are too many split keys to count."""

    null_key_count: int
    distinct_key_count: int | None


class ExtremeValues(msgspec.Struct, frozen=True):
    """Values of a column that raise its standard deviation by the factor `std_ratio`."""

    value_count: int
    row_count: int
    std_ratio: float


class RepeatedPart(msgspec.Struct, frozen=True, tag=True):
    """`share` of the rows of the part file `name` are in other parts too, most in `other_name`."""

    name: str
    other_name: str
    share: float
    sampled_row_count: int


class RepeatedRange(msgspec.Struct, frozen=True, tag=True):
    """Each sampled row from `first_row` to `last_row` equals the one `distance` rows before it."""

    first_row: int
    last_row: int
    distance: int


class SuspectCells(msgspec.Struct, frozen=True):
    """Valid cells that are probably not what the bank meant. Each key is a column name.

    `form_counts` counts the rows of hashed columns by form. `holdout_entry` is a
    name like `split=test` inside a directory of part files. `spelling_flags` has results of
    `list_spelling_flags`. `has_date_like_keys` is that of `NotationCensus`. `bucket_entries` has
    results of `list_bucket_entries`.
    """

    form_counts: dict[str, dict[SuspectForm, int]]
    extremes: dict[str, ExtremeValues]
    holdout_entry: str | None
    repetition: RepeatedPart | RepeatedRange | None
    spelling_flags: dict[str, list[int]] = {}
    has_date_like_keys: bool = False
    bucket_entries: dict[str, list[BucketEntry]] = {}


def summarize_moments(row_count: int, moments: ColumnMoments) -> NumberProfile:
    mean, std = moments.compute_mean_and_std() if moments.count else (None, None)
    return NumberProfile(row_count, row_count - moments.count, mean, std)


def format_share(count: int, total: int) -> str:
    """Return a percentage that is 0% or 100% only if it is exact."""
    if 0 < count * 1000 < total:
        return "<0.1%"
    return f"{1000 * count // total / 10:g}%"


def format_number(value: float | None) -> str:
    return "undefined" if value is None else f"{value:.5g}"


def format_number_profile(column: NumberProfile) -> str:
    text = f"mean {format_number(column.mean)}, standard deviation {format_number(column.std)}"
    if column.row_count == 0:
        return text
    return f"{format_share(column.null_count, column.row_count)} null, {text}"


def format_frequent_values(column: CategoryProfile, row_count: int) -> str:
    """`repr` escapes control characters, so that a cell cannot command a terminal."""
    values = (
        f"{text!r} {format_share(count, row_count)}" for text, count in column.frequent_values
    )
    return ", ".join(values) or "none"


def iterate_column_descriptions(
    table: TableProfile, *, has_cell_values: bool
) -> Iterator[tuple[str, str]]:
    """Yield the name and the description of each numeric and categorical column."""
    for name, numbers in table.numeric.items():
        yield name, format_number_profile(numbers)
    for name, column in table.categorical.items():
        text = f"{format_share(column.null_count, table.row_count)} null"
        if column.unlisted_count is not None:
            text += f", {format_share(column.unlisted_count, table.row_count)} unlisted"
        if has_cell_values:
            text += f"; most frequent: {format_frequent_values(column, table.row_count)}"
        yield name, text


def format_label_counts(table: TableProfile) -> str:
    return ", ".join(
        f"{count:,} with label {label}" for label, count in enumerate(table.label_counts)
    )
