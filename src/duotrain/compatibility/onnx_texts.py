"""Repeats the functions of `category_text` on a string vector in an ONNX graph."""

import sys
from collections.abc import Callable, Iterable, Mapping
from functools import cache, partial

from onnx import helper

from duotrain.config import category_text as patterns
from duotrain.config.category_values import VALID_DATE_PATTERN
from duotrain.inference.onnx import numbers, times
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.folding import MAX_TEXT_LENGTH
from duotrain.inference.onnx.text import (
    TOKEN_MARK_PATTERN,
    add_concatenation,
    add_conditional_rewrite,
    add_fields,
    add_format,
    add_join,
    add_match,
    add_replacement,
    add_search,
    add_selection,
    add_tokens,
    add_translation,
    create_class,
)

# `Tokenizer` needs valid UTF-8 without its two marks.
_READABLE_PATTERN = r"[\x{0}\x{1}\x{4}-\x{d7ff}\x{e000}-\x{10ffff}]*"
_CANONICAL_NUMBER_PATTERN = r"0|-?[1-9][0-9]*|-?(?:0|[1-9][0-9]*)\.[0-9]*[1-9]"
_EXPONENT_PATTERN = r"[+-]?(?:[0-9]*\.[0-9]+e[+-]?|[0-9]+e[+-])[0-9]{1,3}"
_TIME_PATTERN = r"(?:[01][0-9]|2[0-3]):[0-5][0-9](?::[0-5][0-9])?(?:\.[0-9]+)?"
_END_OF_DAY_PATTERN = r"24:00(?::00)?(?:\.0+)?"
_ZONE_PATTERN = " ?(?:Z|UTC|[+-](?:(?:[01][0-9]|2[0-2])(?::?[0-9]{2})?|23(?::?[0-5][0-9])?))?"
_LOWER_HEX_DIGITS = {digit: digit.lower() for digit in "ABCDEF"}


class TextRewriter:
    """Each method takes and returns the name of a string vector.

    Attributes:
        is_skipped: Whether each text needed a rewrite, and was too long or had a token mark.
    """

    def __init__(self, builder: GraphBuilder) -> None:
        self._builder = builder
        self.is_skipped = builder.add_constant(False)

    def rewrite_matches(
        self,
        texts: str,
        pattern: str,
        example: str,
        add_rewrite: Callable[[GraphBuilder, str], str],
        excluded_pattern: str | None = None,
    ) -> str:
        """Rewrite the texts that match `pattern`, as `example` must, and not `excluded_pattern`."""
        builder, add_node = self._builder, self._builder.add_node
        is_match = add_match(builder, texts, pattern)
        if excluded_pattern:
            is_excluded = add_match(builder, texts, excluded_pattern)
            is_match = add_node("And", is_match, add_node("Not", is_excluded))
        matches = add_selection(builder, is_match, texts)
        is_short = add_match(builder, matches, f"(?s).{{0,{MAX_TEXT_LENGTH}}}")
        is_readable = add_node("And", is_short, add_match(builder, matches, _READABLE_PATTERN))
        is_skipped = add_node("Not", is_readable)
        self.is_skipped = add_node("Or", self.is_skipped, is_skipped)
        is_selected = add_node("Xor", is_match, is_skipped)
        return add_conditional_rewrite(builder, is_selected, texts, example, add_rewrite)

    def strip_characters(self, texts: str, characters: Iterable[str] = "") -> str:
        """Remove white space and `characters` from both ends."""
        padding = create_class([*list_spaces(), *characters])
        other = f"[^{padding[1:]}"
        add_rewrite = partial(add_search, pattern=f"(?s){other}(?:.*{other})?")
        return self.rewrite_matches(texts, f"(?s){padding}.*|.*{padding}", "-", add_rewrite)

    def replace_characters(self, texts: str, pattern: str, replacements: Mapping[str, str]) -> str:
        """Translate the characters of the texts that match `pattern`."""
        add_rewrite = partial(add_character_translation, replacements=replacements)
        return self.rewrite_matches(texts, pattern, "-", add_rewrite)

    def normalize_code(self, texts: str) -> str:
        texts = self.strip_characters(_add_space_stripping(self._builder, texts))
        texts = self._normalize_decimals(texts, r"[+-]?[0-9]+(?:\.0+)?")
        for word in "true", "false":
            texts = add_replacement(self._builder, texts, create_word_pattern([word]), word)
        return texts

    def normalize_value(self, codes: str, normalizes_cell_forms: bool) -> str:
        """Continue `normalize_code` to `normalize_category` or `normalize_cell`, except for NFC."""
        texts, time_pattern = codes, _TIME_PATTERN
        if normalizes_cell_forms:
            texts = self.normalize_code(self._normalize_cell_forms(texts))
            time_pattern += f"|{_END_OF_DAY_PATTERN}"
        uuid_pattern = "[0-9a-fA-F]{8}(?:-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}"
        texts = self.rewrite_matches(
            texts,
            f"{uuid_pattern}|{_EXPONENT_PATTERN.replace('e', 'E')}",
            "-",
            partial(add_character_translation, replacements=_LOWER_HEX_DIGITS),
            excluded_pattern="[^A-F]*",
        )
        texts = self._normalize_decimals(texts, r"[+-]?[0-9]*\.[0-9]+")
        for pattern, example, add_rewrite in (
            (_EXPONENT_PATTERN, "1e+0", numbers.add_exponent_expansion),
            (r"[0-9]{2}:[0-9]{2}:[0-9]{2}\.[0-9]*0", "0:0.0", _add_trimmed_time),
        ):
            texts = self.rewrite_matches(texts, pattern, example, add_rewrite)
        pattern = f"{VALID_DATE_PATTERN}[T ](?:{time_pattern}){_ZONE_PATTERN}"
        return self.rewrite_matches(texts, pattern, "2024-03-31 10:00", _add_timestamp, "0000.*")

    def normalize_comma_numbers(self, texts: str) -> str:
        """Apply the rule that `normalize_hashed_cell` adds."""
        return self._normalize_decimals(texts, patterns.SHORTEST_COMMA_NUMBER_TEXT.pattern)

    def _normalize_decimals(self, texts: str, pattern: str) -> str:
        return self.rewrite_matches(
            texts, pattern, "1.5", numbers.add_decimal, _CANONICAL_NUMBER_PATTERN
        )

    def _normalize_cell_forms(self, texts: str) -> str:
        pattern = patterns.QUOTED_AFTER_MARK_TEXT.pattern
        texts = self.rewrite_matches(texts, pattern, '\ufeff"-"', _add_unquoting)
        texts = self.strip_characters(texts, patterns.PADDING_CHARACTERS)
        texts = self.rewrite_matches(
            texts, patterns.DURATION_TEXT.pattern, "1 days", times.add_duration
        )
        builder = self._builder
        is_time = add_match(builder, texts, patterns.SHORT_TIME_TEXT.pattern)
        prefixes, suffixes = (
            add_selection(builder, add_match(builder, texts, pattern), builder.add_constant(text))
            for pattern, text in ((".:.*", "0"), ("[0-9]*:[0-9]*", ":00"))
        )
        long_times = add_concatenation(builder, prefixes, texts, suffixes)
        texts = builder.add_node("Where", is_time, long_times, texts)
        return self.replace_characters(texts, patterns.COMMA_FRACTION_TEXT.pattern, {",": "."})


def add_character_translation(
    builder: GraphBuilder, texts: str, replacements: Mapping[str, str]
) -> str:
    replacements = {**replacements, "\x02": "", "\x03": ""}
    return add_join(builder, add_translation(builder, add_tokens(builder, texts), replacements))


def create_word_pattern(words: Iterable[str]) -> str:
    """Match the lower-case ASCII `words` in any case. RE2's (?i) would also match U+017F for s."""
    return "|".join(
        "".join(create_class({character, character.upper()}) for character in word)
        for word in sorted(words)
    )


@cache
def list_spaces() -> list[str]:
    return list(filter(str.isspace, map(chr, range(sys.maxunicode + 1))))


def _add_space_stripping(builder: GraphBuilder, texts: str) -> str:
    """Unlike `Tokenizer`, this takes texts of any length. A blank one would have no token."""
    add_node, add_constant = builder.add_node, builder.add_constant
    is_blank = add_match(builder, texts, " *")
    texts = add_node("Where", is_blank, add_constant("-"), texts)
    outputs = [f"{builder.prefix}{kind}_{len(builder.nodes)}" for kind in ("tokens", "counts")]
    builder.nodes.append(helper.make_node("StringSplit", [texts], outputs, maxsplit=0))
    texts = add_node("Gather", outputs[0], add_constant(0), axis=1)
    return add_node("Where", is_blank, add_constant(""), texts)


def _add_unquoting(builder: GraphBuilder, texts: str) -> str:
    """The closing quote is the only one without a partner, so it is no token."""
    tokens = add_tokens(builder, texts, '^\ufeff"|""|[^"]+')
    is_start = builder.add_node("Equal", tokens, builder.add_constant('\ufeff"'))
    tokens = builder.add_node("Where", is_start, builder.add_constant(""), tokens)
    tokens = add_replacement(builder, tokens, TOKEN_MARK_PATTERN, "")
    return add_join(builder, add_replacement(builder, tokens, '""', '"'))


def _add_trimmed_time(builder: GraphBuilder, texts: str) -> str:
    fractions = numbers.add_fraction(builder, texts)
    return add_concatenation(builder, add_search(builder, texts, "[0-9:]+"), fractions)


def _add_timestamp(builder: GraphBuilder, texts: str) -> str:
    """Repeat `_normalize_timestamp`, which keeps a text whose result has no year from 1 to 9999."""
    suffixes = add_search(builder, texts, "[T ].*")
    clocks = add_format(builder, "{}00", [add_search(builder, suffixes, "[0-9:]+")])
    fields = [
        add_search(builder, texts, "[0-9-]+"),
        *add_fields(builder, clocks, "[0-9]{2}", 3),
        numbers.add_fraction(builder, texts),
        add_search(builder, suffixes, "[+-].*"),
    ]
    results = times.add_timestamp(builder, add_format(builder, "{} {}:{}:{}{}{}", fields))
    is_out_of_range = add_match(builder, results, "(?:0000|[0-9]{5})-.*")
    return builder.add_node("Where", is_out_of_range, texts, results)
