"""Repeats `normalize_value` in an ONNX graph, for the notations that need no calendar or exponent.

Each rewrite takes texts that match its pattern. Any other text that `VALUE_TEXT` matches is marked,
so a notation without a rewrite cannot get another category than in `predict`.
"""

from collections.abc import Iterable, Sequence

from onnx import TensorProto

from duotrain.config import category_values as values
from duotrain.config.category_text import SHORTEST_COMMA_NUMBER_TEXT
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.text import (
    TOKEN_MARK_PATTERN,
    add_concatenation,
    add_conditional_rewrite,
    add_join,
    add_match,
    add_replacement,
    add_search,
    add_selection,
    add_token_column,
    add_tokens,
    add_translation,
)

_HOUR_AND_MINUTE = "(?:[01]?[0-9]|2[0-3]):[0-5][0-9]"
_UTC_ZONE = "(?: ?(?:z|utc|gmt|[+-]00(?::?00)?))?"
_UTC_TIMESTAMP_PATTERN = (
    f"{values.DATE_PATTERN}(?:[t ]{_HOUR_AND_MINUTE}(?::[0-5][0-9](?:[.,][0-9]+)?)?{_UTC_ZONE})?"
)
_COMPACT_TIMESTAMP_PATTERN = values.COMPACT_TIMESTAMP_TEMPLATE.replace("{zone}", _UTC_ZONE)
_CLOCK = r"[0-9]{1,9}:[0-5][0-9]:[0-5][0-9](?:\.[0-9]{1,9})?"
_DURATION_PATTERN = f"{_HOUR_AND_MINUTE}|(?:[0-9]{{1,9}} days?,? )?{_CLOCK}|-?[0-9]{{1,9}} days?"
_12_HOUR_PATTERN = r"(?:0?[1-9]|1[0-2]):[0-5][0-9](?::[0-5][0-9](?:\.[0-9]{1,9})?)? ?[ap]m"
_ISO_DURATION_PATTERN = "p(?:#d)?(?:t(?:#h)?(?:#m)?(?:#s)?)?".replace("#", "[0-9]{1,12}")


def add_value_normalization(
    builder: GraphBuilder, folded_texts: str, category_type: values.CategoryType | None
) -> tuple[str, str]:
    """Return the canonical texts, and which ones are invalid. Any other text stays folded."""
    add_node = builder.add_node
    texts = add_replacement(builder, folded_texts, values.NULL_TEXT.pattern, "")
    if category_type == "text":
        return texts, add_node("Not", add_node("Equal", texts, texts))
    if category_type is None:
        is_accepted = add_node("Not", add_match(builder, texts, values.BINARY_PATTERN))
        is_hex = add_node(
            "And", is_accepted, add_match(builder, texts, values.PREFIXED_HEX_PATTERN)
        )
        digits = add_search(builder, add_selection(builder, is_hex, texts), "[0-9a-f]{2,}")
        texts = add_node("Where", is_hex, digits, texts)
    is_pending, results = add_match(builder, texts, values.VALUE_TEXT.pattern), texts
    for pattern, example, add_rewrite in _REWRITES:
        is_match = add_node("And", is_pending, add_match(builder, texts, pattern))
        results = add_conditional_rewrite(builder, is_match, results, example, add_rewrite)
        is_pending = add_node("Xor", is_pending, is_match)
    is_grouped = add_match(builder, texts, values.SINGLE_GROUP_TEXT.pattern)
    flags = [is_pending, add_node("And", is_grouped, add_match(builder, texts, ".*,.*"))]
    if category_type == "boolean":
        results = add_translation(builder, results, values.DIGIT_BY_DECLARED_BOOLEAN)
    elif category_type != "integer":
        results = _add_date_expansion(builder, results)
    if category_type is not None:
        notation = values.NOTATION_BY_TYPE[category_type].pattern
        canonical = values.CANONICAL_TEXT_BY_TYPE[category_type].pattern
        flags.append(add_node("Not", add_match(builder, texts, f"|{notation}")))
        flags.append(add_node("Not", add_match(builder, results, f"|{canonical}")))
    return results, builder.add_any(*flags)


def _add_date_expansion(builder: GraphBuilder, texts: str) -> str:
    is_date = add_match(builder, texts, values.DATE_DIGITS_TEXT.pattern)
    return add_conditional_rewrite(builder, is_date, texts, "20240331", _add_compact_timestamp)


def _add_compact_timestamp(builder: GraphBuilder, texts: str) -> str:
    digits = add_search(builder, texts, "[0-9]+[t _-]?[0-9:]*")
    pairs = _add_fields(builder, _add_format(builder, "{}000000", [digits]), "[0-9]{2}", 7)
    fields = [add_concatenation(builder, *pairs[:2]), *pairs[2:]]
    return _add_timestamp_format(builder, fields, _add_fraction(builder, texts))


def _add_decimal(builder: GraphBuilder, texts: str) -> str:
    digits = add_search(builder, add_search(builder, texts, "^[^.,]+"), "[1-9][0-9]*", "0")
    sign = add_replacement(builder, add_search(builder, texts, "[-(]"), "[(]", "-")
    fraction = _add_fraction(builder, texts)
    return add_replacement(builder, add_concatenation(builder, sign, digits, fraction), "-0", "0")


def _add_fraction(builder: GraphBuilder, texts: str) -> str:
    """Return a point and the digits after the decimal mark, without trailing zeros, or ""."""
    digits = add_search(builder, add_search(builder, texts, "[.,][0-9]*[1-9]"), "[0-9]+")
    return add_replacement(builder, _add_format(builder, ".{}", [digits]), "[.]", "")


def _add_grouped_integer(builder: GraphBuilder, texts: str) -> str:
    return _add_joined_matches(builder, texts, "-?[0-9]+")


def _add_dollar_amount(builder: GraphBuilder, texts: str) -> str:
    return _add_decimal(builder, _add_joined_matches(builder, texts, "[-(.0-9]+"))


def _add_joined_matches(builder: GraphBuilder, texts: str, pattern: str) -> str:
    tokens = add_tokens(builder, texts, pattern)
    return add_join(builder, add_replacement(builder, tokens, TOKEN_MARK_PATTERN, ""))


def _add_grouped_fraction(builder: GraphBuilder, texts: str) -> str:
    integers = _add_grouped_integer(builder, add_search(builder, texts, ".*[.,]"))
    fractions = _add_fraction(builder, add_search(builder, texts, "[.,][0-9]*$"))
    return add_concatenation(builder, integers, fractions)


def _add_infinity(builder: GraphBuilder, texts: str) -> str:
    is_negative = add_match(builder, texts, values.NEGATIVE_INFINITY_PATTERN)
    return builder.add_node("Where", is_negative, *map(builder.add_constant, ("-inf", "inf")))


def _add_uuid(builder: GraphBuilder, texts: str) -> str:
    fields = _add_fields(builder, texts, "[0-9a-f]{4}", 8)
    return _add_format(builder, "{}{}-{}-{}-{}-{}{}{}", fields)


def _add_timestamp(builder: GraphBuilder, texts: str) -> str:
    fields = _add_fields(builder, _add_format(builder, "{} 0 0 0", [texts]), "[0-9]+", 6)
    padded_digits = {str(digit): f"0{digit}" for digit in range(10)}
    fields[1:] = [add_translation(builder, field, padded_digits) for field in fields[1:]]
    fraction = _add_fraction(builder, add_search(builder, texts, ":.*"))
    return _add_timestamp_format(builder, fields, fraction)


def _add_timestamp_format(builder: GraphBuilder, fields: Sequence[str], fraction: str) -> str:
    times = _add_format(builder, " {}:{}:{}{}", [*fields[3:], fraction])
    times = add_replacement(builder, times, " 00:00:00", "")
    return _add_format(builder, "{}-{}-{}{}", [*fields[:3], times])


def _add_duration(builder: GraphBuilder, texts: str) -> str:
    clocks = add_search(builder, texts, "[0-9]+:[0-9:]+", "0:0")
    fields = _add_fields(builder, _add_format(builder, "{}:0", [clocks]), "[0-9]+", 3)
    seconds = _add_seconds(builder, [_add_count(builder, texts, " d"), *fields])
    return add_concatenation(builder, seconds, _add_fraction(builder, texts))


def _add_12_hour_time(builder: GraphBuilder, texts: str) -> str:
    hours, periods, remainders = (
        add_search(builder, texts, pattern) for pattern in ("[1-9][0-9]?", "[ap]", ":[0-9:.]+")
    )
    hour_by_text = {f"{hour % 12 or 12}{'ap'[hour // 12]}": str(hour) for hour in range(24)}
    hours = add_translation(builder, add_concatenation(builder, hours, periods), hour_by_text)
    return _add_duration(builder, add_concatenation(builder, hours, remainders))


def _add_months(builder: GraphBuilder, texts: str) -> str:
    prefixes = add_search(builder, texts, "^p.*|^(?: ?-?[0-9]+ [ym][a-z]+)+")
    fields = [_add_count(builder, prefixes, unit) for unit in (" ?y", " ?m")]
    remainders = add_search(builder, texts, values.INTERVAL_REMAINDER_PATTERN)
    return _add_format(builder, "{} months{}", [_add_total(builder, fields, (12, 1)), remainders])


def _add_sql_months(builder: GraphBuilder, texts: str) -> str:
    signs = add_search(builder, add_search(builder, texts, "-?[0-9]+"), "-")
    counts = _add_fields(builder, texts, "[0-9]+", 2)
    fields = [add_concatenation(builder, signs, each) for each in counts]
    return _add_format(builder, "{} months", [_add_total(builder, fields, (12, 1))])


def _add_iso_duration(builder: GraphBuilder, texts: str) -> str:
    return _add_seconds(
        builder, [_add_count(builder, texts, unit) for unit in values.SECONDS_BY_UNIT]
    )


def _add_count(builder: GraphBuilder, texts: str, unit: str) -> str:
    return add_search(builder, add_search(builder, texts, f"-?[0-9]+{unit}"), "-?[0-9]+", "0")


def _add_seconds(builder: GraphBuilder, fields: Sequence[str]) -> str:
    """Return the text of the seconds in `fields`: days, hours, minutes and seconds."""
    return _add_total(builder, fields, values.SECONDS_BY_UNIT.values())


def _add_total(builder: GraphBuilder, fields: Sequence[str], factors: Iterable[int]) -> str:
    add_node, total = builder.add_node, builder.add_constant(0)
    for field, factor in zip(fields, factors, strict=True):
        counts = add_node("Cast", field, to=TensorProto.INT64)
        total = add_node("Add", total, add_node("Mul", counts, builder.add_constant(factor)))
    return add_node("Cast", total, to=TensorProto.STRING)


def _add_fields(builder: GraphBuilder, texts: str, pattern: str, count: int) -> list[str]:
    """Return the first `count` matches of `pattern`, which every text must have."""
    tokens = add_tokens(builder, texts, pattern)
    return [add_token_column(builder, tokens, index) for index in range(count)]


def _add_format(builder: GraphBuilder, template: str, fields: Sequence[str]) -> str:
    literals = [text and builder.add_constant(text) for text in template.split("{}")]
    parts = (part for pair in zip(literals, [*fields, ""], strict=True) for part in pair if part)
    return add_concatenation(builder, *parts)


# The example replaces the texts that do not match the pattern. The first match wins.
_REWRITES = [
    (f"{values.DECIMAL_PATTERN}|{SHORTEST_COMMA_NUMBER_TEXT.pattern}", "0", _add_decimal),
    (values.UUID_PATTERN, "a" * 32, _add_uuid),
    (values.INFINITY_PATTERN, "inf", _add_infinity),
    (_UTC_TIMESTAMP_PATTERN, "2024-03-31", _add_timestamp),
    (_COMPACT_TIMESTAMP_PATTERN, "20240331", _add_compact_timestamp),
    (values.GROUPED_INTEGER_PATTERN, "1 000", _add_grouped_integer),
    (values.GROUPED_FRACTION_PATTERN, "1 000.5", _add_grouped_fraction),
    (values.DOLLAR_PATTERN, "$1", _add_dollar_amount),
    (_DURATION_PATTERN, "0:00", _add_duration),
    (_ISO_DURATION_PATTERN, "p0d", _add_iso_duration),
    (_12_HOUR_PATTERN, "1:00 am", _add_12_hour_time),
    (values.MONTHS_PATTERN, "p1m", _add_months),
    (values.SQL_MONTHS_PATTERN, "1-6", _add_sql_months),
]
