"""Removes the differences that writers make in one text: case, padding, escapes and typography.

Released models depend on these rules, so a change needs a new category version.
"""

import functools
import itertools
import re
import unicodedata

from duotrain.config.category_text import normalize_unicode

# A repeated space, apostrophe or backslash, a backslash before a quote, and the dot that the
# lower case of U+0130 adds. The ONNX graph has this rule as a pattern of three characters.
_REDUNDANT_CHARACTER = re.compile(r"""([ '\\])(?=\1)|\\(?=['"])|(?<=i)\u0307""")
# Text for a spreadsheet is marked like '007 or ="007", and pandas writes bytes like b'007'.
# The two apostrophes of an empty text are one by now.
QUOTED_TEXT = re.compile("[=bB]?\".*\"|[bB]?'(?:.*')?|'[-+=@0-9].*")
# PostgreSQL's text format writes control characters like this. A cell does not show whether its
# backslash is literal, so both readings get the folded text of the control character.
REPLACEMENT_BY_ESCAPE_PATTERN = {r"\\+[fnrtvFNRTV]": " ", r"\\+[bB]": ""}
_ASCII_REPLACEMENTS = {
    **dict.fromkeys("`\xb4\u02b9\u02bc\u2018\u2019\u201a\u201b\u2032", "'"),
    **dict.fromkeys("\u201c\u201d\u201e\u201f", '"'),
    **dict.fromkeys("\u2010\u2011\u2012\u2013\u2014\u2015\u2212", "-"),
}
# Capital sharp s and the Georgian capitals are newer than Unicode 3.2, and older than 14.
_NEWER_CAPITAL = re.compile("[\u1e9e\u1c90-\u1cbf]")


def fold_text(text: str, case_sensitive: bool = False, decodes_escapes: bool = False) -> str:
    """Remove padding, escapes, typographic variants and, by default, letter case."""
    if text.isascii() and text.isprintable():
        text = text if case_sensitive else text.lower()
        if text.isalnum():
            return text
        text = text.replace("`", "'")
    else:
        text = "".join(map(fold_character, text, itertools.repeat(case_sensitive)))
        text = normalize_unicode(text, "NFD")
    if decodes_escapes and "\\" in text:
        text = re.sub(r"\\+", r"\\", text)  # A search in a long run would take quadratic time.
        for pattern, replacement in REPLACEMENT_BY_ESCAPE_PATTERN.items():
            text = re.sub(pattern, replacement, text)
    text = _REDUNDANT_CHARACTER.sub("", text).strip(" ")
    return text.lstrip("=bB").strip(" '\"") if QUOTED_TEXT.fullmatch(text) else text


@functools.lru_cache(maxsize=2**14)
def fold_character(character: str, case_sensitive: bool) -> str:
    """Return the replacement of one character, which is the same on every Python version."""
    category = unicodedata.ucd_3_2_0.category(character)
    if category == "Cn" and not _NEWER_CAPITAL.match(character):
        return character
    if character in _ASCII_REPLACEMENTS:
        return _ASCII_REPLACEMENTS[character]
    if character.isspace():
        return " "
    if unicodedata.category(character) in ("Cc", "Cf"):
        return ""
    text = unicodedata.normalize("NFKD", character)
    if not case_sensitive:  # The upper case of the dotless i is I.
        text = text.casefold().replace("\u0131", "i")
    if text == character:
        return text
    return "".join(fold_character(each, case_sensitive) for each in text)
