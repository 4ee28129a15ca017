"""RE2 patterns for the texts that a graph of the category versions 1 to 3 cannot rewrite."""

import functools
import sys
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator

from duotrain.compatibility.categories import fold_characters
from duotrain.config.category_text import (
    COMMA_FRACTION_TEXT,
    DURATION_TEXT,
    NEWER_NFC_CHARACTER,
    PADDING_CHARACTERS,
    TYPED_TEXT_PATTERN,
)
from duotrain.config.category_values import VALID_DATE_PATTERN
from duotrain.config.run_rules import RunRules
from duotrain.inference.onnx.text import (
    create_class,
    escape_character,
    join_alternatives,
    list_unordered_marks,
)

_FRACTION = r"\.[0-9]*[1-9]"
_TIME = "[0-9]{2}:[0-9]{2}:[0-9]{2}"
_DATE = "[0-9]{4}-[0-9]{2}-[0-9]{2}"
INTEGER_PATTERN = r"[+-]?[0-9]+(?:\.0+)?"
MIDNIGHT_PATTERN = f"{_DATE} (?:00|24):00:00"
TIMESTAMP_PATTERN = f"{_DATE}[T ].*"
_ZONE = " ?(?:Z|UTC|[+-](?:(?:[01][0-9]|2[0-2])(?::?[0-9]{2})?|23(?::?[0-5][0-9])?))?"
_NONZERO_OFFSET = "[0:]*[1-9][0-9:]*"
# Outside the years 1 to 9999. Databases use the limits of that range for "never" and "forever".
OUT_OF_RANGE_PATTERN = (
    f"0000-.*|0001-01-01[T ]00:00[0-9:. ]*[+]{_NONZERO_OFFSET}"
    f"|9999-12-31[T ](?:23:59[0-9:. ]*-{_NONZERO_OFFSET}|24:[^+]*(?:[+][0:]*)?)"
)
# Except at midnight, these are the texts of TYPED_TEXT_PATTERN that `normalize_category` keeps.
CANONICAL_TYPED_PATTERN = (
    f"0|-?[1-9][0-9]*|-?(?:0|[1-9][0-9]*){_FRACTION}|{_TIME}{_FRACTION}"
    f"|{_DATE} {_TIME}(?:{_FRACTION})?|[0-9a-f]{{8}}(?:-[0-9a-f]{{4}}){{3}}-[0-9a-f]{{12}}"
)
_PADDING = r"[.\t-\r\x1c- ]"  # A point, or the ASCII white space of `str.strip`.
# Typed text with a comma for a point, or with final points. No character class has a point.
LOOSE_TYPED_PATTERN = "(?:{}){}*".format(TYPED_TEXT_PATTERN.replace(r"\.", "[.,]"), _PADDING)
_TYPED_CHARACTERS = "0123456789.+-:e"
_SEPARATORS = "., "
# Without (?-i), the class would also exclude U+017F and U+212A, which RE2 folds to s and k.
_NON_ASCII = "(?-i:[^ -~])"

# Every character that NFC changes or combines lies above U+02FF.
NFC_CANDIDATE_PATTERN = r"(?s).*[^\x{0}-\x{2ff}].*"

# Hangul vowels and final consonants, which NFC merges into the preceding syllable.
_HANGUL_SUFFIXES = r"[\x{1161}-\x{1175}\x{11a8}-\x{11c2}]"


def create_valid_timestamp_pattern(rules: RunRules) -> str:
    """Match the timestamps whose date, time and offset exist, in any year."""
    time = r"(?:[01][0-9]|2[0-3]):[0-5][0-9](?::[0-5][0-9])?(?:\.[0-9]+)?"
    if rules.normalizes_cell_forms:
        time += r"|24:00(?::00)?(?:\.0+)?"
    return f"{VALID_DATE_PATTERN}[T ](?:{time}){_ZONE}"


def create_cell_form_pattern() -> str:
    """Match the padding, durations and fractions that only `normalize_cell` changes."""
    padding = create_class(PADDING_CHARACTERS)
    return f"(?s){padding}.*|.*{padding}|{DURATION_TEXT.pattern}|{COMMA_FRACTION_TEXT.pattern}"


def create_word_pattern(words: Iterable[str]) -> str:
    """Match the lower-case ASCII `words` in any case. RE2's (?i) would also match U+017F for s."""
    return "|".join(
        "".join(create_class({character, character.upper()}) for character in word)
        for word in sorted(words)
    )


def create_resemblance_patterns(folded_texts: Collection[str]) -> list[str]:
    """Match the texts in any case, with any final points, and with either decimal mark."""
    texts = {unicodedata.normalize("NFC", text) for text in _add_booleans(folded_texts)}
    alternatives = ("".join(map(_match_character, text)) for text in sorted(texts))
    return [f"(?i)(?:{group}){_PADDING}*" for group in join_alternatives(alternatives)]


def create_variant_patterns(folded_texts: Collection[str]) -> tuple[list[str], list[str]]:
    """Describe the texts that equal one of these only after NFKC or a multi-letter case folding.

    Such a text matches every pattern of the first list and one of the second. So do a few others,
    because exact patterns would need about 30 alternatives per ASCII character.
    """
    texts = sorted({unicodedata.normalize("NFD", text) for text in _add_booleans(folded_texts)})
    has_typed_text = any(set(text) <= set(_TYPED_CHARACTERS + " ") for text in folded_texts)
    alphabet = set("".join(texts) + _SEPARATORS + (_TYPED_CHARACTERS if has_typed_text else ""))
    foldings = {each: text for each, text in _list_foldings().items() if alphabet.issuperset(text)}
    # RE2's (?i) applies the case foldings to one letter, such as that of the final sigma.
    variants = [
        each
        for each, text in foldings.items()
        if text != unicodedata.normalize("NFD", each.casefold()) or len(each.casefold()) > 1
    ]
    sources_by_initial = defaultdict(list)
    for source, folding in foldings.items():
        if source.casefold() != folding[0]:
            sources_by_initial[folding[0]].append(source)

    def list_sources(characters: str, sources: Iterable[str] = foldings) -> list[str]:
        return [source for source in sources if not foldings[source].strip(characters)]

    def match_position(text: str, character: str) -> str:
        """A position is optional, because an earlier character may fold to several."""
        if character.isascii():
            return f"(?:{_match_character(character)}|{_NON_ASCII}?)"
        sources = list_sources(text + _SEPARATORS, sources_by_initial[character])
        return f"{create_class([character, *sources])}?"

    alternatives = ("".join(match_position(text, each) for each in text) for text in texts)
    padding = f"(?:{_PADDING}|{create_class(list_sources(_SEPARATORS))})*"
    subsequences = [f"(?i){padding}(?:{each}){padding}" for each in join_alternatives(alternatives)]
    if has_typed_text:
        typed = _TYPED_CHARACTERS + _SEPARATORS
        subsequences.append(f"(?i){create_class({*typed, *list_sources(typed)})}*")
    characters = create_class(alphabet.union(foldings))
    return [f"(?s).*{create_class(variants)}.*", f"(?:{characters}|{_PADDING})*"], subsequences


def _match_character(character: str) -> str:
    return "[.,]" if character in ".," else escape_character(character)


def _add_booleans(texts: Collection[str]) -> set[str]:
    return {*texts, *(word for digit, word in (("1", "true"), ("0", "false")) if digit in texts)}


@functools.cache
def _list_foldings() -> dict[str, str]:
    """Map each character that `fold_characters` or NFD changes to the result of both."""
    return {
        character: unicodedata.normalize("NFD", fold_characters(character))
        for character in _iterate_characters()
        if character.casefold() != character or not unicodedata.is_normalized("NFKD", character)
    }


@functools.cache
def create_untrimmed_pattern() -> str:
    """Match the texts that `str.strip` changes."""
    space = create_class(filter(str.isspace, _iterate_characters()))
    return f"(?s){space}.*|.*{space}"


@functools.cache
def create_non_nfc_patterns() -> list[str]:
    """Return patterns of which one matches any text that is not in Unicode's form NFC."""
    characters = [
        character
        for character in _iterate_characters()
        if unicodedata.combining(character) or unicodedata.decomposition(character)
        if not NEWER_NFC_CHARACTER.match(character)
    ]
    return [
        f"(?s).*(?:{each}).*" for each in join_alternatives(_list_non_nfc_sequences(characters))
    ]


def _iterate_characters() -> Iterator[str]:
    return map(chr, range(sys.maxunicode + 1))


def _list_non_nfc_sequences(characters: list[str]) -> list[str]:
    """Return patterns of which any text that NFC changes contains one."""
    excluded = {each for each in characters if not unicodedata.is_normalized("NFC", each)}
    marks = [each for each in characters if unicodedata.combining(each)]
    patterns = [create_class(excluded), _HANGUL_SUFFIXES, *list_unordered_marks(marks)]
    # A base and a later character that compose. A mark also composes across other marks.
    pairs = {
        character: [chr(int(code, 16)) for code in codes]
        for character in set(characters) - excluded
        if len(codes := unicodedata.decomposition(character).split()) == 2 and "<" not in codes[0]
    }
    bases = {*pairs, *(base for base, _ in pairs.values())}
    suffixes = sorted({suffix for _, suffix in pairs.values()})
    for suffix in suffixes:
        composing = [base for base in bases if not unicodedata.is_normalized("NFC", base + suffix)]
        suffix_class = unicodedata.combining(suffix)
        skipped = [mark for mark in marks if unicodedata.combining(mark) < suffix_class]
        gap = f"{create_class(skipped)}*" if skipped else ""
        patterns.append(create_class(composing) + gap + escape_character(suffix))
    return patterns
