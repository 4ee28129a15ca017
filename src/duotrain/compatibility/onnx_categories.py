"""Repeats `LegacyEncoder` in an ONNX graph, for the category versions 1 to 3."""

from collections.abc import Collection, Mapping
from functools import partial

from onnx import TensorProto

from duotrain.compatibility.categories import LegacyEncoder
from duotrain.compatibility.onnx_texts import TextRewriter, create_word_pattern, list_spaces
from duotrain.compatibility.onnx_unicode import add_composition, add_decomposition
from duotrain.config.category_text import PADDING_CHARACTERS, normalize_unicode
from duotrain.data.readers.cells import NULL_TEXTS
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.chunks import add_chunked_map, add_unique
from duotrain.inference.onnx.text import (
    add_bucket_indexes,
    add_index_lookup,
    add_match,
    add_replacement,
    add_search,
    add_selection,
    add_translation,
)

# None of these folds to only digits, punctuation or padding.
_LETTERS = r"A-Za-z\x{c0}-\x{167f}\x{3041}-\x{30ff}\x{4e00}-\x{d7a3}"
_MAX_LETTER_COUNT = 200  # For a much larger pattern, RE2 logs an error at each match.
_MAX_REMOVED_LETTER_COUNT = len("false")  # Also for "days", or a timestamp's "T" and "UTC".


def add_legacy_indexes(
    builder: GraphBuilder, columns: Mapping[str, str]
) -> dict[str, tuple[str, str]]:
    """Map each column to the int64 index of each of its raw texts, and whether that is invalid."""
    job, results = builder.model.job, {}
    specs = job.data.categorical
    encoders = {name: LegacyEncoder(specs[name], job.get_rules()) for name in columns}
    alphabet = {*map(chr, range(128)), *list_spaces(), *PADDING_CHARACTERS}
    listed_texts = [
        normalize_unicode(text, "NFD")
        for encoder in encoders.values()
        for text in (*encoder.listed_indexes, *encoder.listed_by_folded_text)
    ]
    alphabet.update(*listed_texts)
    add_listed_texts = partial(_add_listed_texts, alphabet, _create_unlisted_pattern(listed_texts))
    for is_listed in False, True:
        if not (names := [x for x in columns if encoders[x].has_listed_values == is_listed]):
            continue
        vectors, positions = zip(*(add_unique(builder, columns[x]) for x in names), strict=True)
        types = [TensorProto.BOOL] + [TensorProto.STRING] * (3 if is_listed else 1)
        add_body = add_listed_texts if is_listed else _add_hashed_texts
        parts = add_chunked_map(builder, vectors, types, add_body)
        for name, rows, (is_invalid, *texts) in zip(names, positions, parts, strict=True):
            count = specs[name].category_count
            if is_listed:
                indexes, is_invalid = _add_lookup(
                    builder, encoders[name], count - 1, is_invalid, *texts
                )
            else:
                indexes = add_bucket_indexes(builder, texts[0], count)
            results[name] = (
                builder.add_node("Gather", indexes, rows),
                builder.add_node("Gather", is_invalid, rows),
            )
    return results


def _create_unlisted_pattern(listed_texts: Collection[str]) -> str:
    """Match only texts that no rewrite makes equal to one of `listed_texts`, which are in NFD."""
    # Each token mark is kept by every rewrite.
    marks = [mark for mark in "\x02\x03" if not any(mark in text for text in listed_texts)]
    patterns = [f".*{mark}.*" for mark in marks]
    letter_count = max(map(len, listed_texts), default=0) + _MAX_REMOVED_LETTER_COUNT + 1
    if letter_count <= _MAX_LETTER_COUNT:
        patterns.append(f"(?:[^{_LETTERS}]*[{_LETTERS}]){{{letter_count}}}.*")
    return f"(?s){'|'.join(patterns)}"


def _add_hashed_texts(builder: GraphBuilder, raw_texts: str) -> tuple[str, str]:
    """Return which texts are invalid, and the texts that `encode_cells` hashes."""
    rules, rewriter = builder.model.job.get_rules(), TextRewriter(builder)
    texts = rewriter.normalize_code(raw_texts)
    if rules.uses_canonical_text:
        texts = rewriter.normalize_value(texts, rules.normalizes_cell_forms)
        texts = add_composition(rewriter, texts)
    if rules.normalizes_cell_forms:
        texts = rewriter.normalize_comma_numbers(texts)
    return rewriter.is_skipped, add_replacement(builder, texts, create_word_pattern(NULL_TEXTS), "")


def _add_listed_texts(
    alphabet: Collection[str], unlisted_pattern: str, builder: GraphBuilder, raw_texts: str
) -> tuple[str, str, str, str]:
    """Return which texts are invalid, their codes, their canonical texts and `_fold_text`.

    The last two are in NFD, in which equal texts are those of NFC.
    """
    rules, rewriter = builder.model.job.get_rules(), TextRewriter(builder)
    texts = codes = rewriter.normalize_code(raw_texts)
    if rules.uses_canonical_text:
        texts = rewriter.normalize_value(codes, rules.normalizes_cell_forms)
    folded = add_decomposition(
        rewriter, texts if rules.normalizes_cell_forms else codes, alphabet, is_folded=True
    )
    folded = rewriter.rewrite_matches(
        folded, r"(?s).*\.", "-", partial(add_search, pattern="(?s).*[^.]")
    )
    if rules.uses_canonical_text:
        texts = add_decomposition(rewriter, texts, alphabet, is_folded=False)
        folded = rewriter.replace_characters(folded, "(?s).*,.*", {",": "."})
        folded = add_translation(builder, folded, {"true": "1", "false": "0"})
        folded = rewriter.normalize_code(folded)
        folded = rewriter.normalize_value(folded, rules.normalizes_cell_forms)
    skipped_texts = add_selection(builder, rewriter.is_skipped, raw_texts)
    may_be_listed = builder.add_node("Not", add_match(builder, skipped_texts, unlisted_pattern))
    return builder.add_node("And", rewriter.is_skipped, may_be_listed), codes, texts, folded


def _add_lookup(
    builder: GraphBuilder,
    encoder: LegacyEncoder,
    other_index: int,
    is_skipped: str,
    codes: str,
    texts: str,
    folded_texts: str,
) -> tuple[str, str]:
    """Return the indexes, and which texts are skipped or have a `find_misspelled_value`."""
    add_node, other = builder.add_node, builder.add_constant(other_index)
    indexes = add_index_lookup(builder, codes, encoder.listed_indexes, other_index)
    is_unlisted = add_node("Equal", indexes, other)
    is_skipped = add_node("And", is_skipped, is_unlisted)
    if encoder.rules.uses_canonical_text:
        table = {
            normalize_unicode(text, "NFD"): index
            for text, index in encoder.listed_indexes.items()
            if normalize_unicode(text, "NFC") == text
        }
        found_indexes = add_index_lookup(builder, texts, table, other_index)
        indexes = add_node("Where", is_unlisted, found_indexes, indexes)
    table = {normalize_unicode(text, "NFD"): 1 for text in encoder.listed_by_folded_text}
    is_similar = add_node(
        "Cast", add_index_lookup(builder, folded_texts, table, 0), to=TensorProto.BOOL
    )
    is_similar = add_node("And", is_similar, add_match(builder, codes, "(?s).+"))  # "" is null.
    is_misspelled = add_node("And", is_similar, add_node("Equal", indexes, other))
    return indexes, add_node("Or", is_skipped, is_misspelled)
