"""Elementwise operations on a string vector in an ONNX graph, and the parts of RE2 patterns."""

import itertools
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import reduce
from typing import Any

from onnx import GraphProto, TensorProto, helper

from duotrain.inference.onnx.builder import ML_DOMAIN, RUNTIME_DOMAIN, GraphBuilder

# `add_tokens` puts one of these before and after the tokens of each text.
TOKEN_MARK_PATTERN = r"[\x02\x03]"


def add_match(builder: GraphBuilder, texts: str, *patterns: str) -> str:
    """Return whether each text matches one of `patterns` in full."""
    flags = (builder.add_node("RegexFullMatch", texts, pattern=pattern) for pattern in patterns)
    return builder.add_any(*flags)


def add_selection(builder: GraphBuilder, is_selected: str, texts: str, default: str = "") -> str:
    return builder.add_node("Where", is_selected, texts, builder.add_constant(default))


def add_replacement(builder: GraphBuilder, texts: str, pattern: str, replacement: str) -> str:
    is_match = add_match(builder, texts, pattern)
    return builder.add_node("Where", is_match, builder.add_constant(replacement), texts)


def add_conditional_rewrite(
    builder: GraphBuilder,
    is_selected: str,
    texts: str,
    example: str,
    add_rewrite: Callable[[GraphBuilder, str], str],
) -> str:
    """Rewrite the selected texts, in a branch that runs only if there are any.

    `add_rewrite` gets `example` instead of each other text.
    """
    then_body, else_body = (
        GraphBuilder(builder.model, f"{builder.prefix}{name}_{len(builder.nodes)}/")
        for name in ("then", "else")
    )
    rewritten = add_rewrite(then_body, add_selection(then_body, is_selected, texts, example))

    def create_branch(body: GraphBuilder, operator: str, *inputs: str) -> GraphProto:
        name = body.add_node(operator, *inputs)
        output = helper.make_tensor_value_info(name, TensorProto.STRING, [None])
        return helper.make_graph(body.nodes, body.prefix, [], [output], body.initializers)

    flags = builder.add_node("Cast", is_selected, to=TensorProto.INT64)
    return builder.add_node(
        "If",
        builder.add_node("Cast", builder.add_node("ReduceSum", flags), to=TensorProto.BOOL),
        then_branch=create_branch(then_body, "Where", is_selected, rewritten, texts),
        else_branch=create_branch(else_body, "Identity", texts),
    )


def add_concatenation(builder: GraphBuilder, *parts: str) -> str:
    return reduce(lambda left, right: builder.add_node("StringConcat", left, right), parts)


def add_index_lookup(
    builder: GraphBuilder, texts: str, indexes: Mapping[str, int], default: int
) -> str:
    return builder.add_node(
        "LabelEncoder",
        texts,
        domain=ML_DOMAIN,
        keys_strings=list(indexes),
        values_int64s=list(indexes.values()),
        default_int64=default,
    )


def add_translation(builder: GraphBuilder, texts: str, replacements: Mapping[str, str]) -> str:
    """Replace the texts that are keys of `replacements`. No replacement may be a tab."""
    results = builder.add_node(
        "LabelEncoder",
        texts,
        domain=ML_DOMAIN,
        keys_strings=list(replacements),
        values_strings=list(replacements.values()),
        default_string="\t",
    )
    is_absent = builder.add_node("Equal", results, builder.add_constant("\t"))
    return builder.add_node("Where", is_absent, texts, results)


def add_bucket_indexes(builder: GraphBuilder, texts: str, bucket_count: int) -> str:
    hashes = builder.add_node("MurmurHash3", texts, domain=RUNTIME_DOMAIN, positive=1, seed=0)
    hashes = builder.add_node("Cast", hashes, to=TensorProto.INT64)
    return builder.add_node("Mod", hashes, builder.add_constant(bucket_count))


def add_tokens(builder: GraphBuilder, texts: str, pattern: str | None = None) -> str:
    """Return a row per text: a mark, the matches of `pattern` or else the characters, and a mark.

    Empty strings pad the rows. If no text has a token, the result has no column. `texts` must be
    valid UTF-8 and have at least one element.
    """
    options: dict[str, Any] = {"tokenexp": pattern} if pattern else {"separators": [""]}
    return builder.add_node(
        "Tokenizer", texts, domain=RUNTIME_DOMAIN, mark=1, mincharnum=1, pad_value="", **options
    )


def add_token_column(builder: GraphBuilder, tokens: str, index: int) -> str:
    return builder.add_node("Gather", tokens, builder.add_constant(index + 1), axis=1)


def add_search(builder: GraphBuilder, texts: str, pattern: str, default: str = "") -> str:
    """Return the first, longest match of `pattern` in each text, or `default`."""
    padding = builder.add_constant([["\x03", "\x03"]])
    shape = builder.add_node(
        "Concat", builder.add_node("Shape", texts), builder.add_constant([2]), axis=0
    )
    parts = add_tokens(builder, texts, pattern), builder.add_node("Expand", padding, shape)
    matches = add_token_column(builder, builder.add_node("Concat", *parts, axis=1), 0)
    return add_replacement(builder, matches, TOKEN_MARK_PATTERN, default)


def add_join(builder: GraphBuilder, tokens: str) -> str:
    """Concatenate each row of a string matrix.

    With `Scan`, ONNX Runtime hangs on long texts; see journal/category-version-4.md.
    """
    body = GraphBuilder(builder.model, f"{builder.prefix}join_{len(builder.nodes)}/")
    inputs = [body.prefix + name for name in ("index", "condition", "prefixes")]
    index, condition, prefixes = inputs
    outputs = [
        body.add_node("Identity", condition),
        body.add_node("StringConcat", prefixes, body.add_node("Gather", tokens, index, axis=1)),
    ]
    state_types = [(TensorProto.BOOL, ()), (TensorProto.STRING, (None,))]
    types = [(TensorProto.INT64, ()), *state_types, *state_types]
    values = [
        helper.make_tensor_value_info(name, *value_type)
        for name, value_type in zip(inputs + outputs, types, strict=True)
    ]
    add_node, add_constant = builder.add_node, builder.add_constant
    return add_node(
        "Loop",
        add_node("Gather", add_node("Shape", tokens), add_constant(1)),
        add_constant(True),
        add_node("Expand", add_constant([""]), add_node("Shape", tokens, end=1)),
        body=helper.make_graph(body.nodes, "join", values[:3], values[3:]),
    )


def add_fields(builder: GraphBuilder, texts: str, pattern: str, count: int) -> list[str]:
    """Return the first `count` matches of `pattern`, which every text must have."""
    tokens = add_tokens(builder, texts, pattern)
    return [add_token_column(builder, tokens, index) for index in range(count)]


def add_format(builder: GraphBuilder, template: str, fields: Sequence[str]) -> str:
    literals = [text and builder.add_constant(text) for text in template.split("{}")]
    parts = (part for pair in zip(literals, [*fields, ""], strict=True) for part in pair if part)
    return add_concatenation(builder, *parts)


def create_class(characters: Iterable[str]) -> str:
    ranges = []
    indexed = enumerate(sorted(characters))
    for _, group in itertools.groupby(indexed, lambda item: ord(item[1]) - item[0]):
        first, *others = (escape_character(character) for _, character in group)
        ranges.append(f"{first}-{others[-1]}" if others else first)
    return f"[{''.join(ranges)}]"


def escape_character(character: str) -> str:
    return character if re.fullmatch("[0-9A-Za-z]", character) else rf"\x{{{ord(character):x}}}"
