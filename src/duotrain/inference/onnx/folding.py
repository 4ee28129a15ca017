"""Repeats `fold_text` in an ONNX graph."""

import functools
import sys
import unicodedata

from onnx import TensorProto, helper

from duotrain.config.category_folding import (
    QUOTED_TEXT,
    REPLACEMENT_BY_ESCAPE_PATTERN,
    fold_character,
)
from duotrain.config.category_text import NEWER_NFC_CHARACTER, normalize_unicode
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.text import (
    TOKEN_MARK_PATTERN,
    add_concatenation,
    add_conditional_rewrite,
    add_index_lookup,
    add_join,
    add_match,
    add_replacement,
    add_search,
    add_selection,
    add_tokens,
    add_translation,
    create_class,
)

# The character matrix has this many columns at most, whatever one row of a call holds.
# RE2 accepts no higher repetition count.
MAX_TEXT_LENGTH = 1000
_REDUNDANT_PAIR = r"""  |''|\\[\\'"]"""
_ESCAPE_PATTERN = "|".join(REPLACEMENT_BY_ESCAPE_PATTERN)
_DOTTED_I = r"i\x{307}"


def add_folding(
    builder: GraphBuilder, raw_texts: str, case_sensitive: bool, decodes_escapes: bool
) -> tuple[str, str]:
    """Return the folded texts, and which ones are invalid UTF-8 or too long."""
    add_node = builder.add_node
    # Unlike ".", this class matches no surrogate or overlong sequence, which `Tokenizer` refuses.
    character = r"[\x{0}-\x{d7ff}\x{e000}-\x{10ffff}]"
    is_readable = add_match(builder, raw_texts, f"{character}{{0,{MAX_TEXT_LENGTH}}} *")
    texts = add_search(builder, add_selection(builder, is_readable, raw_texts), "(?s).*[^ ]")
    characters = add_translation(
        builder, add_tokens(builder, texts), _list_foldings(case_sensitive)
    )
    texts = add_join(builder, characters)
    has_marks = add_match(builder, texts, f".*{create_class(list_combining_classes())}{{2}}.*")
    texts = add_conditional_rewrite(builder, has_marks, texts, "-", add_mark_ordering)
    if decodes_escapes:
        has_escape = add_match(builder, texts, f".*(?:{_ESCAPE_PATTERN}).*")
        texts = add_conditional_rewrite(builder, has_escape, texts, "-", _add_escape_decoding)
    is_redundant = add_match(builder, texts, f".*(?:{_REDUNDANT_PAIR}|{_DOTTED_I}).*")
    texts = add_conditional_rewrite(builder, is_redundant, texts, "-", _add_deduplication)
    texts = add_search(builder, texts, "[^ ](?:.*[^ ])?")
    is_quoted = add_match(builder, texts, QUOTED_TEXT.pattern)
    texts = add_conditional_rewrite(builder, is_quoted, texts, "", _add_unquoting)
    return texts, add_node("Not", is_readable)


def add_stripping(builder: GraphBuilder, raw_texts: str, is_unreadable: str) -> str:
    """Repeat `str.strip` for the texts that `add_folding` can read."""
    spaces = create_class(filter(str.isspace, _list_characters()))
    is_padded = add_match(builder, raw_texts, f"(?s){spaces}.*|.*{spaces}")
    is_padded = builder.add_node("And", is_padded, builder.add_node("Not", is_unreadable))
    other = f"[^{spaces[1:]}"
    add_rewrite = functools.partial(add_search, pattern=f"(?s){other}(?:.*{other})?")
    return add_conditional_rewrite(builder, is_padded, raw_texts, "-", add_rewrite)


def add_mark_ordering(builder: GraphBuilder, texts: str) -> str:
    """Sort each run of combining marks by class, as NFD does. `TopK` keeps the order of ties."""
    add_node, add_constant = builder.add_node, builder.add_constant
    tokens = add_replacement(builder, add_tokens(builder, texts), TOKEN_MARK_PATTERN, "")
    classes = add_index_lookup(builder, tokens, list_combining_classes(), 0)
    is_starter = add_node("Cast", add_node("Equal", classes, add_constant(0)), to=TensorProto.INT64)
    run_indexes = add_node("CumSum", is_starter, add_constant(1))
    keys = add_node("Add", add_node("Mul", run_indexes, add_constant(256)), classes)
    inputs = [keys, add_node("Shape", tokens, start=1)]
    outputs = [f"{builder.prefix}{name}" for name in ("sorted_keys", "sorted_indexes")]
    builder.nodes.append(helper.make_node("TopK", inputs, outputs, largest=0))
    return add_join(builder, add_node("GatherElements", tokens, outputs[1], axis=1))


def _add_escape_decoding(builder: GraphBuilder, texts: str) -> str:
    tokens = add_tokens(builder, texts, rf"{_ESCAPE_PATTERN}|\\+|[^\\]+")
    for pattern, replacement in (REPLACEMENT_BY_ESCAPE_PATTERN | {TOKEN_MARK_PATTERN: ""}).items():
        tokens = add_replacement(builder, tokens, pattern, replacement)
    return add_join(builder, tokens)


def _add_unquoting(builder: GraphBuilder, texts: str) -> str:
    return add_search(builder, add_search(builder, texts, """['"].*"""), """[^ '"](?:.*[^ '"])?""")


def _add_deduplication(builder: GraphBuilder, texts: str) -> str:
    """Remove each character that its neighbors make redundant."""
    add_node, add_constant = builder.add_node, builder.add_constant
    tokens = add_tokens(builder, texts)
    previous, current, following = (
        add_node("Slice", tokens, add_constant([start]), add_constant([stop]), add_constant([1]))
        for start, stop in ((0, -2), (1, -1), (2, sys.maxsize))
    )
    windows = add_concatenation(builder, previous, current, following)
    is_removed = add_match(builder, windows, rf".(?:{_REDUNDANT_PAIR}|\x03)|{_DOTTED_I}.")
    return add_join(builder, add_node("Where", is_removed, add_constant(""), current))


@functools.cache
def _list_characters() -> list[str]:
    characters = map(chr, range(sys.maxunicode + 1))
    return [each for each in characters if unicodedata.category(each) not in ("Cn", "Co", "Cs")]


@functools.cache
def _list_foldings(case_sensitive: bool) -> dict[str, str]:
    foldings = (
        (each, normalize_unicode(fold_character(each, case_sensitive), "NFD"))
        for each in _list_characters()
    )
    return {character: text for character, text in foldings if text != character}


@functools.cache
def list_combining_classes() -> dict[str, int]:
    marks = filter(unicodedata.combining, _list_characters())
    return {
        each: unicodedata.combining(each) for each in marks if not NEWER_NFC_CHARACTER.match(each)
    }
