"""Repeats `CategoryEncoder` in an ONNX graph, from a column's raw text to category indexes."""

import re
from collections.abc import Collection

from onnx import helper

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import DIGIT_BY_BOOLEAN_CATEGORY, VALUE_TEXT
from duotrain.config.job import CategoricalSpec
from duotrain.data.categories import (
    AMBIGUOUS_INDEX,
    BIT_TEXT,
    FRACTION_TEXT,
    LONG_NUMBER_TEXT,
    CategoryEncoder,
)
from duotrain.data.cell_forms import (
    CANONICAL_DATE,
    CANONICAL_NUMBER,
    DATE_NOTATION,
    DURATION_NOTATION,
    PLACEHOLDER,
    SHORT_NUMBER,
    CellForm,
)
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.folding import add_folding
from duotrain.inference.onnx.text import (
    add_bucket_indexes,
    add_index_lookup,
    add_match,
    add_translation,
)
from duotrain.inference.onnx.values import add_value_normalization


def add_category_indexes(
    builder: GraphBuilder,
    spec: CategoricalSpec,
    raw_texts: str,
    refused_forms: Collection[CellForm],
) -> tuple[str, str]:
    """Return the int64 index of each of `raw_texts`, and whether the text is invalid."""
    add_node, add_constant = builder.add_node, builder.add_constant
    # `Tokenizer` needs one text that is not empty.
    raw_texts = add_node("Concat", raw_texts, add_constant(["-"]), axis=0)
    distinct_texts, positions = (
        f"{kind}_{len(builder.nodes)}" for kind in ("distinct", "positions")
    )
    builder.nodes.append(helper.make_node("Unique", [raw_texts], [distinct_texts, "", positions]))
    positions = add_node("Slice", positions, add_constant([0]), add_constant([-1]))
    indexes, is_invalid = _add_encoding(
        builder, CategoryEncoder(spec), distinct_texts, refused_forms
    )
    return add_node("Gather", indexes, positions), add_node("Gather", is_invalid, positions)


def _add_encoding(
    builder: GraphBuilder,
    encoder: CategoryEncoder,
    raw_texts: str,
    refused_forms: Collection[CellForm],
) -> tuple[str, str]:
    add_node, spec = builder.add_node, encoder.spec
    folded_texts, is_unreadable = add_folding(
        builder, raw_texts, bool(spec.case_sensitive), encoder.decodes_escapes
    )
    is_bit = add_node("Equal", raw_texts, builder.add_constant(BIT_TEXT))
    texts, is_invalid = folded_texts, add_node("Or", is_unreadable, is_bit)
    if encoder.parses_values:
        texts, is_refused = _add_normalization(builder, encoder, raw_texts, folded_texts)
        is_invalid = add_node("Or", is_invalid, is_refused)
    if spec.values is None:
        if not spec.type:
            is_long_fraction = _add_conjunction(
                builder, (texts, FRACTION_TEXT, True), (texts, LONG_NUMBER_TEXT, True)
            )
            flags = (_add_form_test(builder, form, folded_texts, texts) for form in refused_forms)
            is_invalid = builder.add_any(is_invalid, is_long_fraction, *flags)
        return add_bucket_indexes(builder, texts, spec.category_count), is_invalid
    other_index = len(spec.values)
    indexes = add_index_lookup(builder, texts, encoder.canonical_indexes, other_index)
    for keys, table, is_key_invalid in (
        (folded_texts, encoder.folded_indexes, is_unreadable),
        (raw_texts, encoder.exact_indexes, builder.add_constant(False)),
    ):
        found_indexes = add_index_lookup(builder, keys, {"": other_index} | table, other_index)
        is_absent = add_node("Equal", found_indexes, builder.add_constant(other_index))
        indexes = add_node("Where", is_absent, indexes, found_indexes)
        is_invalid = add_node("Or", add_node("And", is_absent, is_invalid), is_key_invalid)
    if any(not fold_text(value) for value in encoder.exact_indexes):
        # `predict` strips such a value's padding, which the folded text does not show.
        is_empty = add_node("Equal", folded_texts, builder.add_constant(""))
        has_text = add_node("Not", add_node("Equal", raw_texts, builder.add_constant("")))
        is_padded = add_node("And", add_node("And", is_empty, has_text), is_absent)
        is_invalid = add_node("Or", is_invalid, is_padded)
    is_ambiguous = add_node("Equal", indexes, builder.add_constant(AMBIGUOUS_INDEX))
    return indexes, add_node("Or", is_invalid, is_ambiguous)


def _add_form_test(builder: GraphBuilder, form: CellForm, folded_texts: str, texts: str) -> str:
    """Return whether `classify_cell` gives `form`. `texts` are canonical."""
    if form == "other":
        patterns = CANONICAL_NUMBER, CANONICAL_DATE, PLACEHOLDER
        return _add_conjunction(builder, *((texts, pattern, False) for pattern in patterns))
    if form == "date":
        return _add_conjunction(
            builder, (texts, CANONICAL_DATE, True), (folded_texts, DATE_NOTATION, True)
        )
    tests = [(texts, CANONICAL_NUMBER, True), (folded_texts, DURATION_NOTATION, form == "duration")]
    if form != "duration":
        tests += (texts, PLACEHOLDER, False), (texts, SHORT_NUMBER, form == "number")
    return _add_conjunction(builder, *tests)


def _add_conjunction(builder: GraphBuilder, *tests: tuple[str, re.Pattern[str], bool]) -> str:
    """Return whether all tests hold. Each has texts, a pattern and whether they must match."""
    failures = []
    for texts, pattern, must_match in tests:
        is_match = add_match(builder, texts, pattern.pattern)
        failures.append(builder.add_node("Not", is_match) if must_match else is_match)
    return builder.add_node("Not", builder.add_any(*failures))


def _add_normalization(
    builder: GraphBuilder, encoder: CategoryEncoder, raw_texts: str, folded_texts: str
) -> tuple[str, str]:
    """Repeat `normalize_text`. `folded_texts` keep their case if the column is case-sensitive."""
    add_node, spec = builder.add_node, encoder.spec
    if spec.case_sensitive:
        lower_texts, is_unreadable = add_folding(
            builder, raw_texts, case_sensitive=False, decodes_escapes=encoder.decodes_escapes
        )
    else:
        lower_texts, is_unreadable = folded_texts, builder.add_constant(False)
    texts, is_invalid = add_value_normalization(builder, lower_texts, spec.type or None)
    if encoder.merges_booleans:
        texts = add_translation(builder, texts, DIGIT_BY_BOOLEAN_CATEGORY)
    if spec.case_sensitive:
        is_text = add_node("Equal", texts, lower_texts)
        if spec.type != "text":
            is_value = add_match(builder, texts, VALUE_TEXT.pattern)
            is_text = add_node("And", is_text, add_node("Not", is_value))
        texts = add_node("Where", is_text, folded_texts, texts)
    return texts, add_node("Or", is_unreadable, is_invalid)
