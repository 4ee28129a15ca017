"""The part of the ONNX graph that maps a column's raw text to category indexes.

It mirrors `CategoryEncoder`. ONNX can match and split text but not rewrite it, so the graph
normalizes spaces, integers, booleans and nulls, and fails on any other text that is not canonical.
"""

from typing import Any

from onnx import TensorProto, helper

from duotrain.config.category_text import TYPED_TEXT_PATTERN, index_listed_values
from duotrain.config.job import CategoricalSpec
from duotrain.data.categories import NULL_TEXTS
from duotrain.inference.onnx_builder import ML_DOMAIN, RUNTIME_DOMAIN, GraphBuilder
from duotrain.inference.text_patterns import (
    CANONICAL_TYPED_PATTERN,
    create_resemblance_pattern,
    create_unnormalized_pattern,
    create_word_pattern,
)

_INT64_PATTERN = r"[+-]?0*[0-9]{1,18}(?:\.0+)?"
# RE2 limits the memory of one compiled pattern.
_TEXTS_PER_PATTERN = 500


def add_category_indexes(
    builder: GraphBuilder, name: str, spec: CategoricalSpec, raw_texts: str
) -> str:
    """Return the int64 index of each element of the string vector `raw_texts`."""
    add_node = builder.add_node
    texts = _add_code_normalization(builder, raw_texts)
    if spec.values is None:
        texts = _add_replacement(builder, texts, create_word_pattern(NULL_TEXTS), "")
        hashes = add_node("MurmurHash3", texts, domain=RUNTIME_DOMAIN, positive=1, seed=0)
        hashes = add_node("Cast", hashes, to=TensorProto.INT64)
        indexes = add_node("Mod", hashes, builder.add_constant(spec.category_count))
        return _add_canonical_check(builder, name, indexes, texts)
    indexes_by_text, other_index = index_listed_values(spec.values), len(spec.values)
    listed_texts = list(indexes_by_text)
    indexes = add_node(
        "LabelEncoder",
        texts,
        domain=ML_DOMAIN,
        keys_strings=listed_texts,
        values_int64s=list(indexes_by_text.values()),
        default_int64=other_index,
    )
    is_unlisted = add_node("Equal", indexes, builder.add_constant(other_index))
    unlisted_texts = add_node("Compress", texts, is_unlisted, axis=0)
    patterns = [
        create_resemblance_pattern(listed_texts[start : start + _TEXTS_PER_PATTERN])
        for start in range(0, len(listed_texts), _TEXTS_PER_PATTERN)
    ]
    matches = [_add_match(builder, unlisted_texts, pattern) for pattern in patterns]
    indexes = builder.add_check(
        indexes,
        add_node("Concat", *matches, axis=0),
        f"column {name!r} has an unlisted text that resembles a listed value; spell it as listed",
    )
    return _add_canonical_check(builder, name, indexes, unlisted_texts)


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


def _add_canonical_check(builder: GraphBuilder, name: str, indexes: str, texts: str) -> str:
    add_node = builder.add_node
    is_canonical = _add_match(builder, texts, CANONICAL_TYPED_PATTERN)
    is_typed = _add_match(builder, texts, TYPED_TEXT_PATTERN)
    is_invalid = add_node(
        "Or",
        add_node("And", is_typed, add_node("Not", is_canonical)),
        _add_match(builder, texts, create_unnormalized_pattern()),
    )
    return builder.add_check(
        indexes,
        is_invalid,
        f"column {name!r} has a number, time, UUID, white space or Unicode form that ONNX cannot "
        "normalize; pass the text through duotrain.config.job.normalize_category",
    )


def _add_match(builder: GraphBuilder, texts: str, pattern: str) -> str:
    return builder.add_node("RegexFullMatch", texts, pattern=pattern)


def _add_replacement(builder: GraphBuilder, texts: str, pattern: str, replacement: str) -> str:
    is_match = _add_match(builder, texts, pattern)
    return builder.add_node("Where", is_match, builder.add_constant(replacement), texts)


def _add_first_token(builder: GraphBuilder, texts: str, **attributes: Any) -> str:
    tokens, counts = (f"{kind}_{len(builder.nodes)}" for kind in ("tokens", "counts"))
    builder.nodes.append(helper.make_node("StringSplit", [texts], [tokens, counts], **attributes))
    start, stop, axis = (builder.add_constant([value]) for value in (0, 1, 1))
    first_tokens = builder.add_node("Slice", tokens, start, stop, axis)
    return builder.add_node("Reshape", first_tokens, builder.add_constant([-1]))
