"""Names what stands out in a profile. journal/column-profiles.md has the thresholds' error rates.

A warning holds shares and ratios but no cell value, because it is written to logs.
"""

import math
from collections.abc import Iterator, Mapping
from pathlib import Path

from duotrain.config.category_values import TEXT_REMEDY
from duotrain.config.job import DataSpec
from duotrain.data.profiling.profile import (
    HoldoutProfile,
    NumberProfile,
    RepeatedPart,
    RepeatedRange,
    SuspectCells,
    TableProfile,
    format_share,
)
from duotrain.data.profiling.repeated_rows import COPIED_SHARE, is_copied_range
from duotrain.data.sources.copies import MIN_COPIED_ROW_COUNT, list_partition_names
from duotrain.errors import DataError

_NULL_SHARE_LIMIT = 0.99
_UNLISTED_SHARE_LIMIT = 0.25
_POSITIVE_SHARE_LIMIT = 0.9
_NULL_SHARE_DIFFERENCE_LIMIT = 0.5
STD_RATIO_LIMIT = 10
_MEAN_DISTANCE_LIMIT = 1.5
# Fewer values of a heavy-tailed column differ from the others by chance.
MIN_COMPARED_COUNT = 30
_MAX_NAMED_LABEL_COUNT = 10
# The difference between the values 0 and 1, without and with log1p.
_FLAG_STEPS = (1, math.log(2))
_FORM_SHARE_LIMIT = 0.01
_NULL_KEY_SHARE_LIMIT = 0.01
_ROWS_PER_INPUT_LIMIT = 4
MAX_COUNTED_KEY_COUNT = 1000
# With fewer held-out keys, the held-out share exceeds the ratio by chance.
_MIN_HELD_OUT_KEY_COUNT, _SHARE_RATIO_LIMIT = 100, 1.5
_FORM_TEXTS = {
    "rounded": (
        "rounded identifiers",
        (
            "in scientific notation or a floating-point type, so different identifiers are one "
            "category; export the column from its source as text or integers"
        ),
    ),
    "regional date": (
        "dates in a regional notation",
        "which match no other notation of the same day; write them like 2024-03-31",
    ),
    "invisible": (
        "texts with a no-break space or an invisible character",
        "which do not match the plain texts; replace those characters",
    ),
    "notation": (
        "texts in one database's notation, such as 5411. or t,",
        "which this run's category version takes as spelled; use the other banks' notation",
    ),
}


def find_anomalies(table: TableProfile, suspects: SuspectCells, file_kind: str) -> Iterator[str]:
    """Yield what is suspect in the `file_kind` file without any comparison."""
    total, location = table.row_count, f"in the {file_kind} file"
    null_counts = {name: column.null_count for name, column in table.numeric.items()}
    null_counts |= {name: column.null_count for name, column in table.categorical.items()}
    for name, count in null_counts.items():
        if count >= _NULL_SHARE_LIMIT * total:
            yield (
                f"{format_share(count, total)} of column {name!r} is null {location}; "
                "check that the export fills it"
            )
    for name, column in table.categorical.items():
        if (count := column.unlisted_count or 0) >= _UNLISTED_SHARE_LIMIT * total:
            yield (
                f"{format_share(count, total)} of column {name!r} is unlisted {location}; "
                "use the job's values, or add these to them"
            )
    if labels := [str(label) for label, count in enumerate(table.label_counts) if count == 0]:
        suffix = " and others" if len(labels) > _MAX_NAMED_LABEL_COUNT else ""
        yield (
            f"the {file_kind} file has no row with label "
            f"{' or '.join(labels[:_MAX_NAMED_LABEL_COUNT])}{suffix}; check the label column"
        )
    elif len(table.label_counts) == 2 and table.label_counts[1] >= _POSITIVE_SHARE_LIMIT * total:
        yield (
            f"{format_share(table.label_counts[1], total)} of the rows have label 1 {location}; "
            "check that 1 means fraud, and that the export includes the legitimate rows"
        )
    if suspects.holdout_entry is not None and file_kind == "training":
        yield (
            f"the rows under {suspects.holdout_entry!r} are trained on, because a directory is one "
            "table; move them out of it if they are held out"
        )
    for name, counts in suspects.form_counts.items():
        for form, count in counts.items():
            if count >= _FORM_SHARE_LIMIT * total:
                description, remedy = _FORM_TEXTS[form]
                share = format_share(count, total)
                yield f"{share} of column {name!r} is {description} {location}, {remedy}"
    for name, extremes in suspects.extremes.items():
        subject = "one extreme value dominates"
        if extremes.value_count > 1:
            subject = (
                f"{extremes.value_count} extreme values in {extremes.row_count:,} rows dominate"
            )
        elif extremes.row_count > 1:
            subject = f"an extreme value that {extremes.row_count:,} rows repeat dominates"
        yield (
            f"{subject} the standard deviation of column {name!r} {location}, making it "
            f"{extremes.std_ratio:,.0f} times larger; leave the cell empty if the value is a code "
            "for 'missing', or else add the column to data.log1p"
        )
    if suspects.repetition:
        yield _describe_repetition(suspects.repetition, location)


def check_repetition(path: Path, row_count: int, suspects: SuspectCells) -> None:
    """Raise DataError for repeated rows that no valid table explains."""
    match repetition := suspects.repetition:
        case RepeatedPart(name, other_name, share, count):
            is_copy = share >= COPIED_SHARE and count >= MIN_COPIED_ROW_COUNT
            is_copy &= list_partition_names(Path(name)) == list_partition_names(Path(other_name))
        case RepeatedRange():
            is_copy = is_copied_range(repetition, row_count)
    if repetition and is_copy:
        raise DataError(
            f"{path}: {_describe_repetition(repetition, 'in the table')}. To count a row several "
            "times, set data.weight"
        )


def check_rounded_cells(spec: DataSpec, path: Path, row_count: int, suspects: SuspectCells) -> None:
    """Raise DataError if an untyped hashed column has rounded identifiers."""
    for name, counts in suspects.form_counts.items():
        count = counts.get("rounded", 0)
        if count >= _FORM_SHARE_LIMIT * row_count and not spec.categorical[name].type:
            description, remedy = _FORM_TEXTS["rounded"]
            raise DataError(
                f"{path}: {format_share(count, row_count)} of column {name!r} is {description} "
                f"{remedy}. If they are codes, {TEXT_REMEDY}"
            )


def _describe_repetition(repetition: RepeatedPart | RepeatedRange, location: str) -> str:
    if isinstance(repetition, RepeatedPart):
        return (
            f"about {repetition.share:.0%} of the part {repetition.name!r} repeats rows of other "
            f"parts {location}, such as {repetition.other_name!r}; if an earlier export left a "
            "part, empty the directory and export the table again"
        )
    first_row, last_row, distance = repetition.first_row, repetition.last_row, repetition.distance
    return (
        f"rows {first_row:,} to {last_row:,} repeat rows {first_row - distance:,} to "
        f"{last_row - distance:,} {location}; if it joins parts of two exports, export the table "
        "again"
    )


def find_holdout_anomalies(
    spec: DataSpec, holdout: HoldoutProfile, row_count: int, held_out_count: int
) -> Iterator[str]:
    """Yield the reasons for which the held-out rows may not represent the training file."""
    if holdout.null_key_count >= _NULL_KEY_SHARE_LIMIT * row_count:
        yield (
            f"data.split_key {spec.split_key!r} is null in "
            f"{format_share(holdout.null_key_count, row_count)} of the rows, so they are never "
            "held out; check that the export fills it"
        )
    expected_count = spec.validation_fraction * row_count
    variance = expected_count * (1 - spec.validation_fraction)
    is_uneven = abs(held_out_count - expected_count) > max(3 + 5 * variance**0.5, variance / 2)
    subject = f"data.validation_fraction holds out {format_share(held_out_count, row_count)}"
    if spec.split_key:
        if is_uneven and held_out_count in (0, row_count):
            yield (
                f"{subject} of the rows, because data.split_key {spec.split_key!r} has few "
                "distinct values; choose a column with more"
            )
        elif (
            is_uneven
            and spec.validation_fraction * (holdout.distinct_key_count or MAX_COUNTED_KEY_COUNT)
            >= _MIN_HELD_OUT_KEY_COUNT
            and not 1 / _SHARE_RATIO_LIMIT < held_out_count / expected_count < _SHARE_RATIO_LIMIT
        ):
            yield (
                f"{subject} of the rows, because many rows have one value of data.split_key "
                f"{spec.split_key!r}; leave the cell empty if that value is a placeholder"
            )
    elif is_uneven or (
        row_count >= MIN_COMPARED_COUNT
        and row_count >= _ROWS_PER_INPUT_LIMIT * (holdout.distinct_key_count or row_count)
    ):
        yield (
            f"{subject} of the rows, and many rows have equal inputs, which are all held out or "
            "all trained on; set data.split_key to an identifier of the transaction or customer"
        )


def find_differences(
    columns: Mapping[str, NumberProfile],
    baselines: Mapping[str, NumberProfile],
    subject: str,
    baseline_name: str,
) -> Iterator[str]:
    """Yield the columns of the file `subject` that are clearly unlike those of `baseline_name`."""
    for name, baseline in baselines.items():
        if difference := _describe_difference(columns[name], baseline):
            yield (
                f"column {name!r} of {subject} differs from {baseline_name}: {difference}; "
                "check its unit and definition"
            )


def _describe_difference(column: NumberProfile, baseline: NumberProfile) -> str | None:
    counted = [each for each in (column, baseline) if each.row_count]
    if min(each.row_count for each in counted) < MIN_COMPARED_COUNT:
        return None
    if baseline.row_count:
        own_share, other_share = (each.null_count / each.row_count for each in counted)
        is_excessive = own_share - other_share >= _NULL_SHARE_DIFFERENCE_LIMIT
        if is_excessive and own_share < _NULL_SHARE_LIMIT:
            shares = (format_share(each.null_count, each.row_count) for each in counted)
            return f"it is null in {' of the rows against '.join(shares)}"
    if (
        min(each.row_count - each.null_count for each in counted) < MIN_COMPARED_COUNT
        or column.mean is None
        or column.std is None
        or baseline.mean is None
        or baseline.std is None
    ):
        return None
    smaller_std, larger_std = sorted((column.std, baseline.std))
    if larger_std == 0:
        return None if column.mean == baseline.mean else "it is another constant"
    if smaller_std > 0 and larger_std >= STD_RATIO_LIMIT * smaller_std:
        direction = "larger" if column.std > baseline.std else "smaller"
        return f"its standard deviation is {larger_std / smaller_std:,.0f} times {direction}"
    if (distance := abs(column.mean - baseline.mean) / larger_std) >= _MEAN_DISTANCE_LIMIT:
        direction = "higher" if column.mean > baseline.mean else "lower"
        return f"its mean is {distance:,.1f} standard deviations {direction}"
    constant, varying = (column, baseline) if column.std == 0 else (baseline, column)
    if smaller_std == 0 and not _may_be_constant_by_chance(
        constant, abs(column.mean - baseline.mean), larger_std
    ):
        return "it is constant" if varying is baseline else "it is not constant"
    return None


def _may_be_constant_by_chance(
    constant: NumberProfile, mean_difference: float, other_std: float
) -> bool:
    """Return whether the other side is a flag so rare that it predicts few exceptions."""
    # With two values, this is the squared difference between them times the exceptions' share.
    mean_square = other_std**2 + mean_difference**2
    is_flag = any(
        math.isclose(mean_square, step * mean_difference, rel_tol=1e-3) for step in _FLAG_STEPS
    )
    return (
        is_flag
        and (constant.row_count - constant.null_count) * (mean_difference / other_std) ** 2 < 25
    )
