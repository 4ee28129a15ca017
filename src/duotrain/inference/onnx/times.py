"""Rewrites timestamps, times of day and durations to their canonical texts in an ONNX graph."""

from collections.abc import Iterable, Sequence

import numpy as np

from duotrain.config import category_values as values
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.numbers import (
    add_decimal,
    add_fraction,
    add_integer,
    add_integer_text,
)
from duotrain.inference.onnx.text import (
    add_concatenation,
    add_fields,
    add_format,
    add_match,
    add_replacement,
    add_search,
    add_selection,
)

REFUSED_TEXT = "\n"
"""The result for a timestamp that `normalize_value` refuses. No folded text has this character."""
_DATE_AND_TIME = "[0-9]+(?:[-/.][0-9]+){2}(?:[t -][0-9:.,]+)?"
_TIME_FACTORS = 3600, 60, 1
_NANOSECONDS_PER_SECOND = 10**9
# The calendar repeats after 400 years.
_MONTH_STARTS = np.arange("0000-01", "0400-02", dtype="datetime64[M]").astype("datetime64[D]")
_MONTH_LENGTHS = np.diff(_MONTH_STARTS).astype(np.uint8)


def add_timestamp(builder: GraphBuilder, texts: str) -> str:
    """Repeat `_parse_timestamp`."""
    add_node, add_constant = builder.add_node, builder.add_constant
    prefixes = add_search(builder, texts, _DATE_AND_TIME)
    fields = add_fields(builder, add_format(builder, "{} 0 0 0 0", [prefixes]), "[0-9]+", 7)
    year, month, day, *time = (add_integer(builder, field) for field in fields[:6])
    time[0] = _add_hour_conversion(builder, time[0], texts, _DATE_AND_TIME)
    seconds = add_node("Sub", _add_sum(builder, time, _TIME_FACTORS), _add_offset(builder, texts))
    day_shift, seconds = _add_divmod(builder, seconds, values.SECONDS_BY_UNIT["d"])
    hour, seconds = _add_divmod(builder, seconds, 3600)
    time = [add_integer_text(builder, x, 2) for x in (hour, *_add_divmod(builder, seconds, 60))]
    dates = _add_date(builder, year, month, day)
    is_unshifted = add_node("Equal", day_shift, add_constant(0))
    shifted_dates = _add_shifted_date(builder, year, month, add_node("Add", day, day_shift))
    results = _add_timestamp_format(
        builder,
        add_node("Where", is_unshifted, dates, shifted_dates),
        time,
        add_fraction(builder, add_format(builder, ".{}", [fields[6]])),
    )
    is_accepted = add_node("Or", is_unshifted, add_match(builder, dates, values.VALID_DATE_PATTERN))
    return add_selection(builder, is_accepted, results, REFUSED_TEXT)


def _add_offset(builder: GraphBuilder, texts: str) -> str:
    """Return the seconds by which each timestamp's zone is ahead of UTC."""
    has_offset = add_match(builder, texts, "[0-9]+(?:[-/.][0-9]+){2}[t -].*[+-].*")
    zones = add_search(builder, add_selection(builder, has_offset, texts, "+00"), "[+-][^+-]*$")
    fields = add_fields(builder, add_format(builder, "{} 00", [zones]), "[0-9]{2}", 2)
    seconds = _add_sum(builder, [add_integer(builder, each) for each in fields], _TIME_FACTORS[:2])
    return _add_negation(builder, add_match(builder, zones, "-.*"), seconds)


def _add_shifted_date(builder: GraphBuilder, year: str, month: str, day: str) -> str:
    """`day` may be in the previous or the next month."""
    add_node, add_constant = builder.add_node, builder.add_constant
    one, table = add_constant(1), add_constant(_MONTH_LENGTHS)
    month_index = add_node("Sub", _add_sum(builder, [year, month], (12, 1)), one)
    previous_index = add_node("Sub", month_index, one)
    table_size = add_constant(len(_MONTH_LENGTHS))
    previous_length, length = (
        add_integer(builder, add_node("Gather", table, add_node("Mod", index, table_size)))
        for index in (previous_index, month_index)
    )
    is_previous, is_next = add_node("Less", day, one), add_node("Greater", day, length)
    day = add_node("Where", is_previous, add_node("Add", day, previous_length), day)
    day = add_node("Where", is_next, add_node("Sub", day, length), day)
    month_index = add_node("Where", is_previous, previous_index, month_index)
    month_index = add_node("Where", is_next, add_node("Add", month_index, one), month_index)
    year, month_index = _add_divmod(builder, month_index, 12)
    return _add_date(builder, year, add_node("Add", month_index, one), day)


def _add_date(builder: GraphBuilder, year: str, month: str, day: str) -> str:
    """NumPy writes the year before 0 as -001."""
    years = add_replacement(builder, add_integer_text(builder, year, 4), "000-1", "-001")
    fields = [years, add_integer_text(builder, month, 2), add_integer_text(builder, day, 2)]
    return add_format(builder, "{}-{}-{}", fields)


def _add_timestamp_format(
    builder: GraphBuilder, dates: str, time: Sequence[str], fractions: str
) -> str:
    times = add_format(builder, " {}:{}:{}{}", [*time, fractions])
    return add_concatenation(builder, dates, add_replacement(builder, times, " 00:00:00", ""))


def add_compact_date(builder: GraphBuilder, texts: str) -> str:
    """Repeat `_expand_compact_date`."""
    dates, *time = _add_compact_fields(builder, texts)
    return _add_timestamp_format(builder, dates, time, "")


def add_timestamp_separators(builder: GraphBuilder, texts: str) -> str:
    """Write compact timestamps in the notation of `add_timestamp`."""
    zones = add_search(builder, add_search(builder, texts, "[t ].*"), "[+-].*")
    fields = [*_add_compact_fields(builder, texts), add_fraction(builder, texts), zones]
    return add_format(builder, "{} {}:{}:{}{}{}", fields)


def _add_compact_fields(builder: GraphBuilder, texts: str) -> list[str]:
    """Return the date, hour, minute and second."""
    digits = add_search(builder, texts, "[0-9]+[t _-]?[0-9:]*")
    pairs = add_fields(builder, add_format(builder, "{}000000", [digits]), "[0-9]{2}", 7)
    return [add_format(builder, "{}{}-{}-{}", pairs[:4]), *pairs[4:]]


def _add_hour_conversion(builder: GraphBuilder, hour: str, texts: str, prefix_pattern: str) -> str:
    """Repeat `_convert_hour`. In `texts`, any AM or PM follows `prefix_pattern`."""
    add_node, add_constant = builder.add_node, builder.add_constant
    remainder = add_node("Mod", hour, add_constant(12))
    for period, period_hour in ("am", 0), ("pm", 12):
        is_match = add_match(builder, texts, f"{prefix_pattern} ?{period}.*")
        hour = add_node(
            "Where", is_match, add_node("Add", remainder, add_constant(period_hour)), hour
        )
    return hour


def add_duration(builder: GraphBuilder, texts: str) -> str:
    """Rewrite `TIME_PATTERN`, `DAYS_PATTERN` and `INTERVAL_PATTERNS`."""
    clocks = add_search(builder, texts, "[0-9]+:[0-9:.,]+", "0:0")
    fields = add_fields(builder, add_format(builder, "{}:0", [clocks]), "[0-9]+", 3)
    time = [add_integer(builder, field) for field in fields]
    time[0] = _add_hour_conversion(builder, time[0], texts, "[0-9:.,]+")
    days = _add_count(builder, texts, "(?: d|'|[ .][0-9]+:)")
    # In `DAYS_PATTERN`, the time has its own sign.
    is_negative = add_match(builder, texts, ".* -.*|-[^d]*|interval '-.*")
    return _add_seconds(builder, days, is_negative, time, clocks)


def add_iso_duration(builder: GraphBuilder, texts: str) -> str:
    is_negative = add_match(builder, texts, ".*-.*")
    days, *time = (
        builder.add_node("Abs", _add_count(builder, texts, unit))
        for unit in ("d", "h", "m", "(?:[.,][0-9]+)?s")
    )
    days = _add_negation(builder, is_negative, days)
    return _add_seconds(builder, days, is_negative, time, texts)


def _add_seconds(
    builder: GraphBuilder, days: str, is_negative: str, time: Sequence[str], texts: str
) -> str:
    """Repeat `_format_duration` for the fraction in `texts`. Nanoseconds alone exceed int64."""
    add_node, add_constant = builder.add_node, builder.add_constant
    fractions = add_format(builder, "{}000000000", [add_fraction(builder, texts)])
    nanoseconds = add_integer(builder, add_search(builder, fractions, "[0-9]{9}"))
    nanoseconds = _add_negation(builder, is_negative, nanoseconds)
    seconds = _add_negation(builder, is_negative, _add_sum(builder, time, _TIME_FACTORS))
    seconds = _add_sum(builder, [days, seconds], (values.SECONDS_BY_UNIT["d"], 1))
    sign = _add_sum(builder, [add_node("Sign", x) for x in (seconds, nanoseconds)], (2, 1))
    has_minus = add_node("Less", sign, add_constant(0))
    seconds, nanoseconds = (_add_negation(builder, has_minus, x) for x in (seconds, nanoseconds))
    borrow, nanoseconds = _add_divmod(builder, nanoseconds, _NANOSECONDS_PER_SECOND)
    fields = [
        add_selection(builder, has_minus, add_constant("-")),
        add_integer_text(builder, add_node("Add", seconds, borrow)),
        add_integer_text(builder, nanoseconds, 9),
    ]
    return add_decimal(builder, add_format(builder, "{}{}.{}", fields))


def add_months(builder: GraphBuilder, texts: str) -> str:
    prefixes = add_search(builder, texts, "^p.*|^(?: ?-?[0-9]+ [ym][a-z]+)+")
    fields = [_add_count(builder, prefixes, unit) for unit in (" ?y", " ?m")]
    counts = add_integer_text(builder, _add_sum(builder, fields, (12, 1)))
    remainders = add_search(builder, texts, values.INTERVAL_REMAINDER_PATTERN)
    return add_format(builder, "{} months{}", [counts, remainders])


def add_sql_months(builder: GraphBuilder, texts: str) -> str:
    is_negative = add_match(builder, texts, "[^0-9]*-.*")
    fields = [add_integer(builder, each) for each in add_fields(builder, texts, "[0-9]+", 2)]
    counts = _add_negation(builder, is_negative, _add_sum(builder, fields, (12, 1)))
    return add_format(builder, "{} months", [add_integer_text(builder, counts)])


def _add_count(builder: GraphBuilder, texts: str, unit: str) -> str:
    """Return the integer before the pattern `unit`, or 0."""
    matches = add_search(builder, texts, f"-?[0-9]+{unit}")
    return add_integer(builder, add_search(builder, matches, "-?[0-9]+", "0"))


def _add_sum(builder: GraphBuilder, terms: Sequence[str], factors: Iterable[int]) -> str:
    add_node, total = builder.add_node, builder.add_constant(0)
    for term, factor in zip(terms, factors, strict=True):
        total = add_node("Add", total, add_node("Mul", term, builder.add_constant(factor)))
    return total


def _add_negation(builder: GraphBuilder, is_negative: str, integers: str) -> str:
    return builder.add_node("Where", is_negative, builder.add_node("Neg", integers), integers)


def _add_divmod(builder: GraphBuilder, integers: str, divisor: int) -> tuple[str, str]:
    """Round down like `divmod`, whereas `Div` rounds toward zero."""
    add_node, constant = builder.add_node, builder.add_constant(divisor)
    remainders = add_node("Mod", integers, constant)
    return add_node("Div", add_node("Sub", integers, remainders), constant), remainders
