"""The part of the ONNX graph that maps a column's raw text to category indexes.

It mirrors `CategoryEncoder`. ONNX can match and split text but not rewrite it, so the graph
normalizes spaces, integers, booleans, nulls, short times, whole days and decimal commas, and fails
on any other text that is not canonical.
"""

import re
from collections.abc import Collection
from typing import Any

from onnx import TensorProto, helper

from duotrain.config.category_text import (
    SECONDS_PER_DAY,
    SHORT_TIME_TEXT,
    SHORTEST_COMMA_NUMBER_TEXT,
    TYPED_TEXT_PATTERN,
    normalize_category,
    normalize_cell,
    normalize_code,
)
from duotrain.config.job import CategoricalSpec
from duotrain.data.categories import NULL_TEXTS, CategoryEncoder
from duotrain.inference.onnx_builder import ML_DOMAIN, RUNTIME_DOMAIN, GraphBuilder
from duotrain.inference.text_patterns import (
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

_INT64_PATTERN = r"[+-]?0*[0-9]{1,18}(?:\.0+)?"
_DAYS_PATTERN = "-?[0-9]{1,9} days"


def add_category_indexes(
    builder: GraphBuilder, name: str, spec: CategoricalSpec, raw_texts: str
) -> str:
    """Return the int64 index of each element of the string vector `raw_texts`."""
    add_node, job = builder.add_node, builder.model.job
    encoder = CategoryEncoder(spec, job.category_version, job.setup_version)
    texts = _add_code_normalization(builder, raw_texts)
    if encoder.category_version > 2:
        texts = _add_time_normalization(builder, texts, encoder.listed_indexes)
    if spec.values is None:
        if encoder.category_version > 2:
            texts = _add_comma_normalization(builder, texts)
        texts = _add_replacement(builder, texts, create_word_pattern(NULL_TEXTS), "")
        hashes = add_node("MurmurHash3", texts, domain=RUNTIME_DOMAIN, positive=1, seed=0)
        hashes = add_node("Cast", hashes, to=TensorProto.INT64)
        indexes = add_node("Mod", hashes, builder.add_constant(spec.category_count))
        return _add_form_check(builder, name, indexes, texts, encoder.uses_canonical_text)
    indexes_by_text, other_index = encoder.listed_indexes, len(spec.values)
    indexes = add_node(
        "LabelEncoder",
        texts,
        domain=ML_DOMAIN,
        keys_strings=list(indexes_by_text),
        values_int64s=list(indexes_by_text.values()),
        default_int64=other_index,
    )
    is_unlisted = add_node("Equal", indexes, builder.add_constant(other_index))
    unlisted_texts = add_node("Compress", texts, is_unlisted, axis=0)
    indexes = builder.add_check(
        indexes,
        _add_resemblance_matches(builder, unlisted_texts, encoder.listed_by_folded_text),
        f"column {name!r} has an unlisted text that resembles a listed value; spell it as listed",
    )
    return _add_form_check(builder, name, indexes, unlisted_texts, requires_nfc=True)


def _add_resemblance_matches(
    builder: GraphBuilder, texts: str, folded_texts: Collection[str]
) -> str:
    """Return flags of which one is true if `find_misspelled_value` finds any of `texts`."""
    add_node = builder.add_node
    # The form check has the better message for these.
    is_other_form = _add_match(builder, texts, f"{TYPED_TEXT_PATTERN}|{create_untrimmed_pattern()}")
    is_canonical = _add_match(builder, texts, CANONICAL_TYPED_PATTERN)
    is_checked = add_node("Or", is_canonical, add_node("Not", is_other_form))
    is_checked = add_node("And", is_checked, _add_match(builder, texts, "(?s).+"))  # "" is null.
    texts = add_node("Compress", texts, is_checked, axis=0)
    flags = [_add_matches(builder, texts, create_resemblance_patterns(folded_texts))]
    if any(text.lstrip("-")[:1].isdigit() for text in folded_texts):
        is_untyped = add_node("Not", _add_match(builder, texts, TYPED_TEXT_PATTERN))
        flags.append(add_node("And", is_untyped, _add_match(builder, texts, LOOSE_TYPED_PATTERN)))
    filters, patterns = create_variant_patterns(folded_texts)
    for pattern in filters:
        texts = add_node("Compress", texts, _add_match(builder, texts, pattern), axis=0)
    return add_node("Concat", *flags, _add_matches(builder, texts, patterns), axis=0)


def _add_code_normalization(builder: GraphBuilder, texts: str) -> str:
    """Apply `normalize_code` for the space character and for integers that fit int64."""
    add_node, add_constant = builder.add_node, builder.add_constant
    # A blank text has no token, so it is replaced for the split.
    is_blank = _add_match(builder, texts, " *")
    texts = add_node("Where", is_blank, add_constant("-"), texts)
    texts = _add_first_token(builder, texts, maxsplit=0)
    texts = add_node("Where", is_blank, add_constant(""), texts)
    is_integer = _add_match(builder, texts, _INT64_PATTERN)
    digits = add_node("Where", is_integer, texts, add_constant("0"))
    digits = _add_first_token(builder, digits, delimiter=".")
    integers = add_node("Cast", digits, to=TensorProto.INT64)
    texts = add_node("Where", is_integer, add_node("Cast", integers, to=TensorProto.STRING), texts)
    for word in ("true", "false"):
        texts = _add_replacement(builder, texts, create_word_pattern([word]), word)
    return texts


def _add_time_normalization(
    builder: GraphBuilder, texts: str, listed_texts: Collection[str]
) -> str:
    """Apply `normalize_cell` to texts like "9:30" and "30 days", unless they are listed."""
    add_node, add_constant = builder.add_node, builder.add_constant
    is_time = _add_match(builder, texts, SHORT_TIME_TEXT.pattern)
    prefixes, suffixes = (
        add_node("Where", _add_match(builder, texts, pattern), add_constant(text), add_constant(""))
        for pattern, text in ((".:.*", "0"), ("[0-9]*:[0-9]*", ":00"))
    )
    times = add_node("StringConcat", add_node("StringConcat", prefixes, texts), suffixes)
    is_duration = _add_match(builder, texts, _DAYS_PATTERN)
    days = _add_first_token(builder, add_node("Where", is_duration, texts, add_constant("0")))
    seconds = add_node(
        "Mul", add_node("Cast", days, to=TensorProto.INT64), add_constant(SECONDS_PER_DAY)
    )
    results = add_node(
        "Where", is_duration, add_node("Cast", seconds, to=TensorProto.STRING), texts
    )
    results = add_node("Where", is_time, times, results)
    # These texts have no character that a pattern must escape.
    changed_pattern = f"{SHORT_TIME_TEXT.pattern}|{_DAYS_PATTERN}"
    if kept_texts := [text for text in listed_texts if re.fullmatch(changed_pattern, text)]:
        return add_node("Where", _add_match(builder, texts, "|".join(kept_texts)), texts, results)
    return results


def _add_comma_normalization(builder: GraphBuilder, texts: str) -> str:
    """Apply the rule that `normalize_hashed_cell` adds."""
    add_node, add_constant = builder.add_node, builder.add_constant
    is_number = _add_match(builder, texts, SHORTEST_COMMA_NUMBER_TEXT.pattern)
    numbers = add_node("Where", is_number, texts, add_constant("0,0"))
    digits, fractions = (
        _add_first_token(builder, numbers, index, delimiter=",") for index in range(2)
    )
    suffixes = add_node("StringConcat", add_constant("."), fractions)
    numbers = add_node("StringConcat", digits, _add_replacement(builder, suffixes, "[.]0", ""))
    return add_node("Where", is_number, numbers, texts)


def _add_form_check(
    builder: GraphBuilder, name: str, indexes: str, texts: str, requires_nfc: bool
) -> str:
    """Fail on text that the normalization of the model's category version would change."""
    add_node, is_canonical_text = builder.add_node, builder.model.job.category_version > 1
    is_typed = _add_match(
        builder, texts, TYPED_TEXT_PATTERN if is_canonical_text else INTEGER_PATTERN
    )
    is_canonical = _add_match(builder, texts, CANONICAL_TYPED_PATTERN)
    is_changed = add_node("And", is_typed, add_node("Not", is_canonical))
    if is_canonical_text:
        is_changed = add_node("Or", is_changed, _add_match(builder, texts, MIDNIGHT_PATTERN))
        is_invalid = _add_invalid_timestamp_match(builder, texts)
        is_changed = add_node("And", is_changed, add_node("Not", is_invalid))
    flags = [is_changed, _add_match(builder, texts, create_untrimmed_pattern())]
    if requires_nfc:
        is_candidate = _add_match(builder, texts, NFC_CANDIDATE_PATTERN)
        candidates = add_node("Compress", texts, is_candidate, axis=0)
        flags.append(_add_matches(builder, candidates, create_non_nfc_patterns()))
    function = normalize_category if requires_nfc else normalize_code
    if builder.model.job.category_version > 2:
        flags.append(_add_match(builder, texts, create_cell_form_pattern()))
        function = normalize_cell
    return builder.add_check(
        indexes,
        add_node("Concat", *flags, axis=0),
        f"column {name!r} has a number, time, UUID, white space or Unicode form that ONNX cannot "
        f"normalize; pass the text through {function.__module__}.{function.__name__}",
    )


def _add_invalid_timestamp_match(builder: GraphBuilder, texts: str) -> str:
    """Match texts like "0000-00-00 00:00:00", which no normalization changes."""
    add_node = builder.add_node
    valid_pattern = create_valid_timestamp_pattern(builder.model.job.category_version)
    is_invalid = add_node("Not", _add_match(builder, texts, valid_pattern))
    is_invalid = add_node("Or", is_invalid, _add_match(builder, texts, OUT_OF_RANGE_PATTERN))
    return add_node("And", is_invalid, _add_match(builder, texts, TIMESTAMP_PATTERN))


def _add_matches(builder: GraphBuilder, texts: str, patterns: list[str]) -> str:
    """Return the concatenated results of all `patterns`."""
    return builder.add_node(
        "Concat", *(_add_match(builder, texts, each) for each in patterns), axis=0
    )


def _add_match(builder: GraphBuilder, texts: str, pattern: str) -> str:
    return builder.add_node("RegexFullMatch", texts, pattern=pattern)


def _add_replacement(builder: GraphBuilder, texts: str, pattern: str, replacement: str) -> str:
    is_match = _add_match(builder, texts, pattern)
    return builder.add_node("Where", is_match, builder.add_constant(replacement), texts)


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
