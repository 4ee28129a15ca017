"""The part of the ONNX graph that maps raw text to indexes under the category versions 1 to 3.

It mirrors `LegacyEncoder`. The graph normalizes spaces, integers, booleans, nulls, short times,
whole days and decimal commas, and marks any other text that is not canonical.
"""

import re
from collections.abc import Collection, Mapping
from functools import partial
from typing import Any, NamedTuple

from onnx import TensorProto, helper

from duotrain.compatibility.categories import LegacyEncoder
from duotrain.compatibility.text_patterns import (
    CANONICAL_TYPED_PATTERN,
    INTEGER_PATTERN,
    LOOSE_TYPED_PATTERN,
    MIDNIGHT_PATTERN,
    NFC_CANDIDATE_PATTERN,
    OUT_OF_RANGE_PATTERN,
    TIMESTAMP_PATTERN,
    create_cell_form_pattern,
    create_non_nfc_patterns,
    create_resemblance_patterns,
    create_untrimmed_pattern,
    create_valid_timestamp_pattern,
    create_variant_patterns,
    create_word_pattern,
)
from duotrain.config.category_text import (
    SECONDS_PER_DAY,
    SHORT_TIME_TEXT,
    SHORTEST_COMMA_NUMBER_TEXT,
    TYPED_TEXT_PATTERN,
)
from duotrain.config.job import CategoricalSpec
from duotrain.data.readers.cells import NULL_TEXTS
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.chunks import add_chunked_map, add_unique
from duotrain.inference.onnx.text import (
    add_bucket_indexes,
    add_index_lookup,
    add_match,
    add_replacement,
    add_selection,
)

_INT64_PATTERN = r"[+-]?0*[0-9]{1,18}(?:\.0+)?"
_DAYS_PATTERN = "-?[0-9]{1,9} days"
_CHANGED_TIME_TEXT = re.compile(f"{SHORT_TIME_TEXT.pattern}|{_DAYS_PATTERN}")


class _TextRules(NamedTuple):
    """All that a column's normalized texts depend on. Equal rules share one subgraph."""

    is_hashed: bool
    kept_texts: tuple[str, ...]
    """The listed values that the normalization of times would change."""


def add_legacy_indexes(
    builder: GraphBuilder, columns: Mapping[str, str]
) -> dict[str, tuple[str, str]]:
    """Map each column to the int64 index of each of its raw texts, and whether that is invalid."""
    job, results = builder.model.job, {}
    groups: dict[_TextRules, dict[str, LegacyEncoder]] = {}
    for name in columns:
        encoder = LegacyEncoder(job.data.categorical[name], job.get_rules())
        kept_texts = tuple(sorted(filter(_CHANGED_TIME_TEXT.fullmatch, encoder.listed_indexes)))
        groups.setdefault(_TextRules(not encoder.has_listed_values, kept_texts), {})[name] = encoder
    for rules, encoders in groups.items():
        vectors, positions = zip(*(add_unique(builder, columns[n]) for n in encoders), strict=True)
        types = TensorProto.STRING, TensorProto.BOOL
        parts = add_chunked_map(builder, vectors, types, partial(_add_texts, rules))
        for name, rows, part in zip(encoders, positions, parts, strict=True):
            spec = job.data.categorical[name]
            indexes, is_invalid = _add_encoding(builder, spec, encoders[name], *part)
            results[name] = (
                builder.add_node("Gather", indexes, rows),
                builder.add_node("Gather", is_invalid, rows),
            )
    return results


def _add_texts(rules: _TextRules, builder: GraphBuilder, raw_texts: str) -> tuple[str, str]:
    """Return the normalized texts, and which ones are not canonical."""
    run_rules = builder.model.job.get_rules()
    texts = _add_code_normalization(builder, raw_texts)
    if run_rules.normalizes_cell_forms:
        texts = _add_time_normalization(builder, texts, rules.kept_texts)
    if rules.is_hashed:
        if run_rules.normalizes_cell_forms:
            texts = _add_comma_normalization(builder, texts)
        texts = add_replacement(builder, texts, create_word_pattern(NULL_TEXTS), "")
    requires_nfc = run_rules.uses_canonical_text or not rules.is_hashed
    return texts, _add_form_check(builder, texts, requires_nfc)


def _add_encoding(
    builder: GraphBuilder,
    spec: CategoricalSpec,
    encoder: LegacyEncoder,
    texts: str,
    is_noncanonical: str,
) -> tuple[str, str]:
    if spec.values is None:
        return add_bucket_indexes(builder, texts, spec.category_count), is_noncanonical
    indexes = add_index_lookup(builder, texts, encoder.listed_indexes, len(spec.values))
    is_unlisted = builder.add_node("Equal", indexes, builder.add_constant(len(spec.values)))
    texts = add_selection(builder, is_unlisted, texts)
    return indexes, builder.add_any(
        _add_resemblance_matches(builder, texts, encoder.listed_by_folded_text),
        builder.add_node("And", is_unlisted, is_noncanonical),
    )


def _add_resemblance_matches(
    builder: GraphBuilder, texts: str, folded_texts: Collection[str]
) -> str:
    """Match the `texts` that `find_misspelled_value` finds, and a few others."""
    add_node = builder.add_node
    # The form check decides on these.
    is_other_form = add_match(builder, texts, f"{TYPED_TEXT_PATTERN}|{create_untrimmed_pattern()}")
    is_canonical = add_match(builder, texts, CANONICAL_TYPED_PATTERN)
    is_checked = add_node("Or", is_canonical, add_node("Not", is_other_form))
    is_checked = add_node("And", is_checked, add_match(builder, texts, "(?s).+"))  # "" is null.
    flags = [add_match(builder, texts, *create_resemblance_patterns(folded_texts))]
    if any(text.lstrip("-")[:1].isdigit() for text in folded_texts):
        is_untyped = add_node("Not", add_match(builder, texts, TYPED_TEXT_PATTERN))
        flags.append(add_node("And", is_untyped, add_match(builder, texts, LOOSE_TYPED_PATTERN)))
    filters, patterns = create_variant_patterns(folded_texts)
    for pattern in filters:
        texts = add_selection(builder, add_match(builder, texts, pattern), texts)
    is_variant = add_match(builder, texts, *patterns)
    flags.append(add_node("And", is_variant, add_match(builder, texts, "(?s).+")))
    return add_node("And", is_checked, builder.add_any(*flags))


def _add_code_normalization(builder: GraphBuilder, texts: str) -> str:
    """Apply `normalize_code` for the space character and for integers that fit int64."""
    add_node, add_constant = builder.add_node, builder.add_constant
    # A blank text has no token, so it is replaced for the split.
    is_blank = add_match(builder, texts, " *")
    texts = add_node("Where", is_blank, add_constant("-"), texts)
    texts = _add_first_token(builder, texts, maxsplit=0)
    texts = add_node("Where", is_blank, add_constant(""), texts)
    is_integer = add_match(builder, texts, _INT64_PATTERN)
    digits = add_node("Where", is_integer, texts, add_constant("0"))
    digits = _add_first_token(builder, digits, delimiter=".")
    integers = add_node("Cast", digits, to=TensorProto.INT64)
    texts = add_node("Where", is_integer, add_node("Cast", integers, to=TensorProto.STRING), texts)
    for word in ("true", "false"):
        texts = add_replacement(builder, texts, create_word_pattern([word]), word)
    return texts


def _add_time_normalization(builder: GraphBuilder, texts: str, kept_texts: Collection[str]) -> str:
    """Apply `normalize_cell` to texts like "9:30" and "30 days", except `kept_texts`."""
    add_node, add_constant = builder.add_node, builder.add_constant
    is_time = add_match(builder, texts, SHORT_TIME_TEXT.pattern)
    prefixes, suffixes = (
        add_node("Where", add_match(builder, texts, pattern), add_constant(text), add_constant(""))
        for pattern, text in ((".:.*", "0"), ("[0-9]*:[0-9]*", ":00"))
    )
    times = add_node("StringConcat", add_node("StringConcat", prefixes, texts), suffixes)
    is_duration = add_match(builder, texts, _DAYS_PATTERN)
    days = _add_first_token(builder, add_node("Where", is_duration, texts, add_constant("0")))
    seconds = add_node(
        "Mul", add_node("Cast", days, to=TensorProto.INT64), add_constant(SECONDS_PER_DAY)
    )
    results = add_node(
        "Where", is_duration, add_node("Cast", seconds, to=TensorProto.STRING), texts
    )
    results = add_node("Where", is_time, times, results)
    if kept_texts:  # These texts have no character that a pattern must escape.
        return add_node("Where", add_match(builder, texts, "|".join(kept_texts)), texts, results)
    return results


def _add_comma_normalization(builder: GraphBuilder, texts: str) -> str:
    """Apply the rule that `normalize_hashed_cell` adds."""
    add_node, add_constant = builder.add_node, builder.add_constant
    is_number = add_match(builder, texts, SHORTEST_COMMA_NUMBER_TEXT.pattern)
    numbers = add_node("Where", is_number, texts, add_constant("0,0"))
    digits, fractions = (
        _add_first_token(builder, numbers, index, delimiter=",") for index in range(2)
    )
    suffixes = add_node("StringConcat", add_constant("."), fractions)
    numbers = add_node("StringConcat", digits, add_replacement(builder, suffixes, "[.]0", ""))
    return add_node("Where", is_number, numbers, texts)


def _add_form_check(builder: GraphBuilder, texts: str, requires_nfc: bool) -> str:
    """Match the texts that the normalization of the model's category version would change."""
    add_node, is_canonical_text = (
        builder.add_node,
        builder.model.job.get_rules().uses_canonical_text,
    )
    is_typed = add_match(
        builder, texts, TYPED_TEXT_PATTERN if is_canonical_text else INTEGER_PATTERN
    )
    is_canonical = add_match(builder, texts, CANONICAL_TYPED_PATTERN)
    is_changed = add_node("And", is_typed, add_node("Not", is_canonical))
    if is_canonical_text:
        is_changed = add_node("Or", is_changed, add_match(builder, texts, MIDNIGHT_PATTERN))
        is_invalid = _add_invalid_timestamp_match(builder, texts)
        is_changed = add_node("And", is_changed, add_node("Not", is_invalid))
    flags = [is_changed, add_match(builder, texts, create_untrimmed_pattern())]
    if requires_nfc:
        is_candidate = add_match(builder, texts, NFC_CANDIDATE_PATTERN)
        candidates = add_selection(builder, is_candidate, texts)
        flags.append(add_match(builder, candidates, *create_non_nfc_patterns()))
    if builder.model.job.get_rules().normalizes_cell_forms:
        flags.append(add_match(builder, texts, create_cell_form_pattern()))
    return builder.add_any(*flags)


def _add_invalid_timestamp_match(builder: GraphBuilder, texts: str) -> str:
    """Match texts like "0000-00-00 00:00:00", which no normalization changes."""
    add_node = builder.add_node
    valid_pattern = create_valid_timestamp_pattern(builder.model.job.get_rules())
    is_invalid = add_node("Not", add_match(builder, texts, valid_pattern))
    is_invalid = add_node("Or", is_invalid, add_match(builder, texts, OUT_OF_RANGE_PATTERN))
    return add_node("And", is_invalid, add_match(builder, texts, TIMESTAMP_PATTERN))


def _add_first_token(
    builder: GraphBuilder, texts: str, skipped_count: int = 0, **attributes: Any
) -> str:
    tokens, counts = (f"{kind}_{len(builder.nodes)}" for kind in ("tokens", "counts"))
    builder.nodes.append(helper.make_node("StringSplit", [texts], [tokens, counts], **attributes))
    start, stop, axis = (
        builder.add_constant([value]) for value in (skipped_count, skipped_count + 1, 1)
    )
    first_tokens = builder.add_node("Slice", tokens, start, stop, axis)
    return builder.add_node("Reshape", first_tokens, builder.add_constant([-1]))
