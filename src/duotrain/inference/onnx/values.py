"""Repeats `normalize_value` in an ONNX graph.

Each rewrite takes texts that match its pattern. Any other text that `VALUE_TEXT` matches is marked,
because `normalize_value` refuses it.
"""

from duotrain.config import category_values as values
from duotrain.config.category_text import SHORTEST_COMMA_NUMBER_TEXT
from duotrain.inference.onnx import numbers, times
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.text import (
    add_conditional_rewrite,
    add_fields,
    add_format,
    add_match,
    add_replacement,
    add_search,
    add_selection,
    add_translation,
)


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
    sources = _add_standard_notation(builder, texts)
    is_pending = add_match(builder, sources, values.VALUE_TEXT.pattern)
    results = add_node("Where", is_pending, sources, texts)
    for pattern, example, add_rewrite in _REWRITES:
        is_match = add_node("And", is_pending, add_match(builder, sources, pattern))
        results = add_conditional_rewrite(builder, is_match, results, example, add_rewrite)
        is_pending = add_node("Xor", is_pending, is_match)
    is_grouped = add_match(builder, sources, values.SINGLE_GROUP_TEXT.pattern)
    flags = [is_pending, add_node("And", is_grouped, add_match(builder, sources, ".*,.*"))]
    flags.append(add_node("Equal", results, builder.add_constant(times.REFUSED_TEXT)))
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
    return add_conditional_rewrite(builder, is_date, texts, "20240331", times.add_compact_date)


def _add_standard_notation(builder: GraphBuilder, texts: str) -> str:
    """Rewrite the notations that `_parse_value` converts to another one and parses again."""
    for pattern, example, add_rewrite in (
        (values.TRAILING_MINUS_TEXT.pattern, "1-", numbers.add_leading_minus),
        (values.COMPACT_TIMESTAMP_PATTERN, "20240331", times.add_timestamp_separators),
    ):
        is_match = add_match(builder, texts, pattern)
        texts = add_conditional_rewrite(builder, is_match, texts, example, add_rewrite)
    return texts


def _add_infinity(builder: GraphBuilder, texts: str) -> str:
    is_negative = add_match(builder, texts, values.NEGATIVE_INFINITY_PATTERN)
    return builder.add_node("Where", is_negative, *map(builder.add_constant, ("-inf", "inf")))


def _add_uuid(builder: GraphBuilder, texts: str) -> str:
    fields = add_fields(builder, texts, "[0-9a-f]{4}", 8)
    return add_format(builder, "{}{}-{}-{}-{}-{}{}{}", fields)


_DURATION_PATTERNS = values.TIME_PATTERN, values.DAYS_PATTERN, *values.INTERVAL_PATTERNS
# The example replaces the texts that do not match the pattern. The first match wins.
_REWRITES = [
    (f"{values.DECIMAL_PATTERN}|{SHORTEST_COMMA_NUMBER_TEXT.pattern}", "0", numbers.add_decimal),
    (values.UUID_PATTERN, "a" * 32, _add_uuid),
    (values.INFINITY_PATTERN, "inf", _add_infinity),
    (values.TIMESTAMP_PATTERN, "2024-03-31", times.add_timestamp),
    (values.EXPONENT_PATTERN, "1e+0", numbers.add_exponent_expansion),
    (values.GROUPED_INTEGER_PATTERN, "1 000", numbers.add_grouped_integer),
    (values.GROUPED_FRACTION_PATTERN, "1 000.5", numbers.add_grouped_fraction),
    (values.DOLLAR_PATTERN, "$1", numbers.add_dollar_amount),
    ("|".join(_DURATION_PATTERNS), "0:00", times.add_duration),
    ("|".join(values.ISO_DURATION_PATTERNS), "p0d", times.add_iso_duration),
    (values.MONTHS_PATTERN, "p1m", times.add_months),
    (values.SQL_MONTHS_PATTERN, "1-6", times.add_sql_months),
]
