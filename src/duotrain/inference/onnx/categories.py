"""Repeats `CategoryEncoder` in an ONNX graph, from a column's raw text to category indexes."""

import re
from collections.abc import Collection, Mapping
from functools import partial
from typing import NamedTuple

from onnx import TensorProto

from duotrain.config.category_values import DIGIT_BY_BOOLEAN_CATEGORY, VALUE_TEXT, CategoryType
from duotrain.data.categories import (
    AMBIGUOUS_INDEX,
    BIT_TEXT,
    FRACTION_TEXT,
    LONG_NUMBER_TEXT,
    CategoryEncoder,
)
from duotrain.data.cell_forms import (
    AMOUNT_TEXT,
    CANONICAL_DATE,
    CANONICAL_NUMBER,
    DATE_NOTATION,
    DURATION_NOTATION,
    PLACEHOLDER,
    SHORT_NUMBER,
    RefusedForm,
    find_conflicts,
)
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.chunks import add_chunked_map, add_unique
from duotrain.inference.onnx.folding import add_folding, add_stripping
from duotrain.inference.onnx.text import (
    add_bucket_indexes,
    add_index_lookup,
    add_match,
    add_translation,
)
from duotrain.inference.onnx.values import add_value_normalization


class _TextRules(NamedTuple):
    """All that a column's `_Texts` depend on. Columns with equal rules share one subgraph."""

    type: CategoryType | None
    case_sensitive: bool
    decodes_escapes: bool
    parses_values: bool
    merges_booleans: bool

    @classmethod
    def from_encoder(cls, encoder: CategoryEncoder) -> "_TextRules":
        flags = encoder.decodes_escapes, encoder.parses_values, encoder.merges_booleans
        return cls(encoder.spec.type or None, bool(encoder.spec.case_sensitive), *flags)


class _Texts(NamedTuple):
    """The names of vectors with one element per raw text."""

    stripped: str
    folded: str
    canonical: str
    is_unreadable: str
    is_invalid: str


_TEXT_TYPES = [TensorProto.STRING] * 3 + [TensorProto.BOOL] * 2


def add_category_indexes(
    builder: GraphBuilder, columns: Mapping[str, str]
) -> dict[str, tuple[str, str]]:
    """Map each column to the int64 index of each of its raw texts, and whether that is invalid."""
    specs, forms = builder.model.job.data.categorical, builder.model.statistics.column_forms
    groups: dict[_TextRules, dict[str, CategoryEncoder]] = {}
    for name in columns:
        encoder = CategoryEncoder(specs[name])
        groups.setdefault(_TextRules.from_encoder(encoder), {})[name] = encoder
    results, is_strict = {}, builder.model.job.get_rules().reads_cells_strictly
    for rules, encoders in groups.items():
        vectors, positions = zip(*(add_unique(builder, columns[n]) for n in encoders), strict=True)
        parts = add_chunked_map(builder, vectors, _TEXT_TYPES, partial(_add_texts, rules))
        for name, rows, part in zip(encoders, positions, parts, strict=True):
            conflicts = find_conflicts(forms, name, is_strict)
            indexes, is_invalid = _add_encoding(builder, encoders[name], _Texts(*part), conflicts)
            results[name] = (
                builder.add_node("Gather", indexes, rows),
                builder.add_node("Gather", is_invalid, rows),
            )
    return results


def _add_texts(rules: _TextRules, builder: GraphBuilder, raw_texts: str) -> _Texts:
    add_node = builder.add_node
    folded_texts, is_unreadable = add_folding(
        builder, raw_texts, rules.case_sensitive, rules.decodes_escapes
    )
    is_bit = add_node("Equal", raw_texts, builder.add_constant(BIT_TEXT))
    texts, is_invalid = folded_texts, add_node("Or", is_unreadable, is_bit)
    if rules.parses_values:
        texts, is_refused = _add_normalization(builder, rules, raw_texts, folded_texts)
        is_invalid = add_node("Or", is_invalid, is_refused)
    stripped_texts = add_stripping(builder, raw_texts, is_unreadable)
    return _Texts(stripped_texts, folded_texts, texts, is_unreadable, is_invalid)


def _add_encoding(
    builder: GraphBuilder,
    encoder: CategoryEncoder,
    derived_texts: _Texts,
    refused_forms: Collection[RefusedForm],
) -> tuple[str, str]:
    add_node, spec = builder.add_node, encoder.spec
    stripped_texts, folded_texts, texts, is_unreadable, is_invalid = derived_texts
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
        (stripped_texts, encoder.exact_indexes, builder.add_constant(False)),
    ):
        found_indexes = add_index_lookup(builder, keys, {"": other_index} | table, other_index)
        is_absent = add_node("Equal", found_indexes, builder.add_constant(other_index))
        indexes = add_node("Where", is_absent, indexes, found_indexes)
        is_invalid = add_node("Or", add_node("And", is_absent, is_invalid), is_key_invalid)
    is_ambiguous = add_node("Equal", indexes, builder.add_constant(AMBIGUOUS_INDEX))
    return indexes, add_node("Or", is_invalid, is_ambiguous)


def _add_form_test(builder: GraphBuilder, form: RefusedForm, folded_texts: str, texts: str) -> str:
    """Return whether `classify_cell` gives `form`. `texts` are canonical."""
    if form == "amount":
        return add_match(builder, texts, AMOUNT_TEXT.pattern)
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
    builder: GraphBuilder, rules: _TextRules, raw_texts: str, folded_texts: str
) -> tuple[str, str]:
    """Repeat `normalize_text`. `folded_texts` keep their case if the column is case-sensitive."""
    add_node = builder.add_node
    if rules.case_sensitive:
        lower_texts, is_unreadable = add_folding(
            builder, raw_texts, case_sensitive=False, decodes_escapes=rules.decodes_escapes
        )
    else:
        lower_texts, is_unreadable = folded_texts, builder.add_constant(False)
    texts, is_invalid = add_value_normalization(builder, lower_texts, rules.type)
    if rules.merges_booleans:
        texts = add_translation(builder, texts, DIGIT_BY_BOOLEAN_CATEGORY)
    if rules.case_sensitive:
        is_text = add_node("Equal", texts, lower_texts)
        if rules.type != "text":
            is_value = add_match(builder, texts, VALUE_TEXT.pattern)
            is_text = add_node("And", is_text, add_node("Not", is_value))
        texts = add_node("Where", is_text, folded_texts, texts)
    return texts, add_node("Or", is_unreadable, is_invalid)
