"""Unicode's normalization forms in an ONNX graph, as `normalize_unicode` computes them."""

import sys
import unicodedata
from collections.abc import Collection, Mapping
from functools import cache

from onnx import TensorProto, helper

from duotrain.compatibility.onnx_texts import TextRewriter, add_character_translation
from duotrain.config.category_text import NEWER_NFC_CHARACTER, normalize_unicode
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.folding import add_mark_ordering, list_combining_classes
from duotrain.inference.onnx.text import (
    TOKEN_MARK_PATTERN,
    add_concatenation,
    add_index_lookup,
    add_replacement,
    add_selection,
    add_tokens,
    add_translation,
    create_class,
)

_HANGUL_SYLLABLES = range(0xAC00, 0xD7A4)


def add_decomposition(
    rewriter: TextRewriter, texts: str, alphabet: Collection[str], is_folded: bool
) -> str:
    """Return NFD, with `is_folded` that of `fold_characters`, for texts that `alphabet` can spell.

    Any other text keeps a character outside `alphabet`.
    """
    items = _list_decompositions(is_folded).items()
    replacements = {key: text for key, text in items if all(each in alphabet for each in text)}
    marks = [each for each in alphabet if each in list_combining_classes()]

    def add_rewrite(builder: GraphBuilder, texts: str) -> str:
        texts = add_character_translation(builder, texts, replacements)
        return add_mark_ordering(builder, texts) if marks else texts

    pattern = f"(?s).*{create_class({*replacements, *marks})}.*"
    return rewriter.rewrite_matches(texts, pattern, "-", add_rewrite)


def add_composition(rewriter: TextRewriter, texts: str) -> str:
    """Return NFC. It changes no text without a mark, a pair's end or an excluded character."""
    items = _list_decompositions(is_folded=False).items()
    replacements = {key: text for key, text in items if ord(key) not in _HANGUL_SYLLABLES}
    characters = {key for key in replacements if normalize_unicode(key, "NFC") != key}
    characters.update(list_combining_classes(), (pair[1] for pair in _list_compositions()))

    def add_rewrite(builder: GraphBuilder, texts: str) -> str:
        texts = add_mark_ordering(builder, add_character_translation(builder, texts, replacements))
        tokens = add_replacement(builder, add_tokens(builder, texts), TOKEN_MARK_PATTERN, "")
        return _add_composing_loop(builder, tokens)

    return rewriter.rewrite_matches(texts, f"(?s).*{create_class(characters)}.*", "-", add_rewrite)


def _add_composing_loop(builder: GraphBuilder, tokens: str) -> str:
    """Run the canonical composition on each row of characters. An empty string begins a run."""
    body = GraphBuilder(builder.model, f"{builder.prefix}composition_{len(builder.nodes)}/")
    names = "index", "condition", "prefixes", "starters", "marks", "last_classes"
    index, condition, prefixes, starters, marks, last_classes = inputs = [
        body.prefix + name for name in names
    ]
    add_node, add_constant = body.add_node, body.add_constant
    characters = add_node("Gather", tokens, index, axis=1)
    classes = add_index_lookup(body, characters, list_combining_classes(), 0)
    pairs = add_concatenation(body, starters, characters)
    composites = add_translation(body, pairs, _list_compositions())
    has_composite = add_node("Not", add_node("Equal", composites, pairs))
    is_composed = add_node("And", has_composite, add_node("Less", last_classes, classes))
    is_mark = add_node("Greater", classes, add_constant(0))
    is_start = add_node("Not", add_node("Or", is_composed, is_mark))
    finished = add_selection(body, is_start, add_concatenation(body, starters, marks))
    next_marks = add_selection(body, is_mark, add_concatenation(body, marks, characters))
    next_classes = add_node("Where", is_mark, classes, add_constant(-1))
    outputs = [
        add_node("Identity", condition),
        add_concatenation(body, prefixes, finished),
        add_node(
            "Where", is_composed, composites, add_node("Where", is_mark, starters, characters)
        ),
        add_node("Where", is_composed, marks, next_marks),
        add_node("Where", is_composed, last_classes, next_classes),
    ]
    state_types = [(TensorProto.BOOL, ()), *[(TensorProto.STRING, (None,))] * 3]
    state_types.append((TensorProto.INT64, (None,)))
    types = [(TensorProto.INT64, ()), *state_types, *state_types]
    values = [
        helper.make_tensor_value_info(name, *value_type)
        for name, value_type in zip(inputs + outputs, types, strict=True)
    ]
    add_node, add_constant = builder.add_node, builder.add_constant
    shape = add_node("Shape", tokens, end=1)
    states = [add_node("Expand", add_constant([value]), shape) for value in ("", "", "", -1)]
    count = add_node("Gather", add_node("Shape", tokens), add_constant(1))
    results = [f"{name}_final" for name in inputs[2:]]
    graph = helper.make_graph(body.nodes, body.prefix, values[:6], values[6:], body.initializers)
    builder.nodes.append(
        helper.make_node("Loop", [count, add_constant(True), *states], results, body=graph)
    )
    return add_concatenation(builder, *results[:3])


@cache
def _list_decompositions(is_folded: bool) -> Mapping[str, str]:
    characters = [
        each
        for each in map(chr, range(sys.maxunicode + 1))
        if each.casefold() != each or not unicodedata.is_normalized("NFKD", each)
    ]
    texts = (unicodedata.normalize("NFKC", x).casefold() if is_folded else x for x in characters)
    pairs = zip(characters, (normalize_unicode(text, "NFD") for text in texts), strict=True)
    return {character: text for character, text in pairs if text != character}


@cache
def _list_compositions() -> Mapping[str, str]:
    """Map each pair of characters that NFC composes to the result."""
    compositions = {}
    for character, text in _list_decompositions(is_folded=False).items():
        if unicodedata.is_normalized("NFC", character) and not NEWER_NFC_CHARACTER.match(character):
            if ord(character) in _HANGUL_SYLLABLES:
                pair = normalize_unicode(text[:-1], "NFC") + text[-1]
            else:
                pair = "".join(
                    chr(int(x, 16)) for x in unicodedata.decomposition(character).split()
                )
            compositions[pair] = character
    return compositions
