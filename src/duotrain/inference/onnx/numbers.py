"""Rewrites the notations of numbers to their canonical texts in an ONNX graph."""

from onnx import TensorProto

from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.text import (
    TOKEN_MARK_PATTERN,
    add_concatenation,
    add_format,
    add_join,
    add_match,
    add_replacement,
    add_search,
    add_selection,
    add_tokens,
)

_ZERO_GROUP_SIZE = 32


def add_decimal(builder: GraphBuilder, texts: str) -> str:
    digits = add_search(builder, add_search(builder, texts, "^[^.,]+"), "[1-9][0-9]*", "0")
    sign = add_replacement(builder, add_search(builder, texts, "[-(]"), "[(]", "-")
    fraction = add_fraction(builder, texts)
    return add_replacement(builder, add_concatenation(builder, sign, digits, fraction), "-0", "0")


def add_fraction(builder: GraphBuilder, texts: str) -> str:
    """Return a point and the digits after the decimal mark, without trailing zeros, or ""."""
    digits = add_search(builder, add_search(builder, texts, "[.,][0-9]*[1-9]"), "[0-9]+")
    return add_replacement(builder, add_format(builder, ".{}", [digits]), "[.]", "")


def add_grouped_integer(builder: GraphBuilder, texts: str) -> str:
    return _add_joined_matches(builder, texts, "-?[0-9]+")


def add_dollar_amount(builder: GraphBuilder, texts: str) -> str:
    return add_decimal(builder, _add_joined_matches(builder, texts, "[-(.0-9]+"))


def _add_joined_matches(builder: GraphBuilder, texts: str, pattern: str) -> str:
    tokens = add_tokens(builder, texts, pattern)
    return add_join(builder, add_replacement(builder, tokens, TOKEN_MARK_PATTERN, ""))


def add_grouped_fraction(builder: GraphBuilder, texts: str) -> str:
    integers = add_grouped_integer(builder, add_search(builder, texts, ".*[.,]"))
    fractions = add_fraction(builder, add_search(builder, texts, "[.,][0-9]*$"))
    return add_concatenation(builder, integers, fractions)


def add_leading_minus(builder: GraphBuilder, texts: str) -> str:
    return add_format(builder, "-{}", [add_search(builder, texts, "[^-]+")])


def add_exponent_expansion(builder: GraphBuilder, texts: str) -> str:
    """Move the point among the digits, which a conversion to float64 would round."""
    add_node, add_constant = builder.add_node, builder.add_constant
    mantissas = add_search(builder, texts, "[^e]+")
    exponents = add_search(builder, add_search(builder, texts, "e.*"), "-?[0-9]+")
    _, integer_counts = _add_digits(builder, add_search(builder, mantissas, "^[^.]+"))
    digits, digit_counts = _add_digits(builder, mantissas)
    point_indexes = add_node("Add", integer_counts, add_integer(builder, exponents))
    ones = add_node("Expand", add_constant(1), add_node("Shape", digits))
    indexes = add_node("CumSum", ones, add_constant(1), exclusive=1)  # Index 0 has the mark.
    is_fraction = add_node(
        "Greater", indexes, add_node("Unsqueeze", point_indexes, add_constant([1]))
    )
    fields = [
        add_search(builder, mantissas, "-"),
        add_join(builder, add_selection(builder, add_node("Not", is_fraction), digits)),
        _add_zeros(builder, add_node("Sub", point_indexes, digit_counts)),
        _add_zeros(builder, add_node("Neg", point_indexes)),
        add_join(builder, add_selection(builder, is_fraction, digits)),
    ]
    return add_decimal(builder, add_format(builder, "{}{}{}.{}{}", fields))


def _add_digits(builder: GraphBuilder, texts: str) -> tuple[str, str]:
    """Return a matrix with each text's digits from index 1 on, and the digit counts."""
    add_node = builder.add_node
    tokens = add_tokens(builder, texts, "[0-9]")
    is_digit = add_match(builder, tokens, "[0-9]")
    flags = add_node("Cast", is_digit, to=TensorProto.INT64)
    counts = add_node("ReduceSum", flags, builder.add_constant([1]), keepdims=0)
    return add_selection(builder, is_digit, tokens), counts


def _add_zeros(builder: GraphBuilder, counts: str) -> str:
    """Return texts of `counts` zeros, or "" for a negative count. Each count is below 1,024."""
    add_node, add_constant = builder.add_node, builder.add_constant
    counts, parts = add_node("Max", counts, add_constant(0)), []
    for operator, factor in ("Div", _ZERO_GROUP_SIZE), ("Mod", 1):
        table = add_constant(["0" * factor * count for count in range(_ZERO_GROUP_SIZE)])
        indexes = add_node(operator, counts, add_constant(_ZERO_GROUP_SIZE))
        parts.append(add_node("Gather", table, indexes))
    return add_concatenation(builder, *parts)


def add_integer(builder: GraphBuilder, texts: str) -> str:
    return builder.add_node("Cast", texts, to=TensorProto.INT64)


def add_integer_text(builder: GraphBuilder, integers: str, min_digit_count: int = 1) -> str:
    """Pad with leading zeros, which also precede the sign of a negative integer."""
    add_node, add_constant = builder.add_node, builder.add_constant
    texts = add_node("Cast", integers, to=TensorProto.STRING)
    for exponent in range(1, min_digit_count):
        is_short = add_node("Less", integers, add_constant(10**exponent))
        texts = add_node("Where", is_short, add_format(builder, "0{}", [texts]), texts)
    return texts
