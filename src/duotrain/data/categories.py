"""Maps the cells of a categorical column to category indexes."""

import re
from collections.abc import Iterable
from contextlib import suppress

import mmh3

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import (
    DATE_DIGITS_TEXT,
    DIGIT_BY_BOOLEAN_CATEGORY,
    NULL_TEXT,
    TEXT_REMEDY,
    VALUE_TEXT,
    CategoryError,
    normalize_value,
)
from duotrain.config.job import CategoricalSpec

AMBIGUOUS_INDEX = -1
BIT_TEXT = "\x01"  # How MySQL exports a true BIT(1).
# SQLite, R and spreadsheets write 15 significant digits, and other writers up to 17.
FRACTION_TEXT = re.compile(r"-?[0-9]+\.[0-9]+")
LONG_NUMBER_TEXT = re.compile(r"-?[0.]*[1-9](?:\.?[0-9]){14,}")
_WORD_PAIRS = {"t", "f"}, {"y", "n"}, {"yes", "no"}


class CategoryEncoder:
    """Implements the current category version.

    A listed column looks up a cell's exact, folded and canonical text in that order, which keeps
    two listed spellings like "1.1" and "1.10" apart. `AMBIGUOUS_INDEX` refuses the cell.
    """

    def __init__(self, spec: CategoricalSpec) -> None:
        self.spec = spec
        self._values = [str(value).strip() for value in spec.values or ()]
        folded_values = {fold_text(value) for value in self._values}
        self.merges_booleans = not spec.type and (not spec.values or is_boolean_list(folded_values))
        # A listed value like "CORP\\nick" shows that the column's backslashes are literal.
        self.decodes_escapes = not spec.type and folded_values == {
            fold_text(value, decodes_escapes=True) for value in self._values
        }
        self._hashes_integers = bool(spec.buckets) and spec.type not in ("boolean", "date")
        self.exact_indexes = {value: index for index, value in enumerate(self._values)}
        self.folded_indexes: dict[str, int] = {}
        self.canonical_indexes = {"": len(self._values)}
        self._resembled_values: dict[str, str] = {}
        for index, value in enumerate(self._values):
            self._add_listed_value(index, value)
        # Otherwise, no notation of a number or date can denote a listed value.
        self.parses_values = bool(spec.type or spec.buckets) or any(
            map(VALUE_TEXT.fullmatch, [*folded_values, *self.canonical_indexes])
        )
        for value in self._values if not spec.type else ():
            for text in self._list_resembling_texts(value, folded_values):
                self.canonical_indexes.setdefault(text, AMBIGUOUS_INDEX)
                self._resembled_values.setdefault(text, value)

    def encode_cells(self, cells: Iterable[object]) -> list[int]:
        """Return the category index of each cell, where None is null."""
        return [self.encode_text("" if cell is None else str(cell))[0] for cell in cells]

    def encode_integer(self, digits: str) -> tuple[int, str]:
        """Apply `encode_text` to `str` of an integer, which is canonical unless it is a date."""
        if self._hashes_integers and not DATE_DIGITS_TEXT.fullmatch(digits):
            return hash_text(digits) % self.spec.category_count, digits
        return self.encode_text(digits)

    def encode_text(self, text: str, has_decimal_commas: bool = False) -> tuple[int, str]:
        """Return the index and the listed or canonical text, or raise CategoryError."""
        if self.spec.buckets:
            canonical = self.normalize_text(text, has_decimal_commas)
            is_fraction = not self.spec.type and FRACTION_TEXT.fullmatch(canonical)
            if is_fraction and LONG_NUMBER_TEXT.fullmatch(canonical):
                raise CategoryError(
                    "has 15 or more significant digits, which another export may round to another "
                    f"category; round it, declare the column as numeric, or {TEXT_REMEDY}"
                )
            return hash_text(canonical) % self.spec.buckets, canonical
        key = self._fold_text(text)
        index = self.exact_indexes.get(text.strip(), self.folded_indexes.get(key))
        if index is None:
            if self.parses_values or NULL_TEXT.fullmatch(key.lower()):
                key = self.normalize_text(text, has_decimal_commas)
            index = self.canonical_indexes.get(key, len(self._values))
        if index == AMBIGUOUS_INDEX:
            raise CategoryError(
                f"is not a listed value, but resembles {self._resembled_values[key]!a}; "
                "spell it as listed, or list it too"
            )
        return index, self._values[index] if index < len(self._values) else key

    def normalize_text(self, text: str, has_decimal_commas: bool = False) -> str:
        """Return the canonical text, which is "" for null, or raise CategoryError."""
        if text == BIT_TEXT:
            raise CategoryError("is a raw bit, whose 0 would be null; export the column as 1 and 0")
        folded = fold_text(text, decodes_escapes=self.decodes_escapes)
        if self.merges_booleans and folded in DIGIT_BY_BOOLEAN_CATEGORY:
            return DIGIT_BY_BOOLEAN_CATEGORY[folded]
        value = normalize_value(folded, self.spec.type or None, has_decimal_commas)
        if value is not None:
            return value
        return self._fold_text(text) if self.spec.case_sensitive else folded

    def _fold_text(self, text: str) -> str:
        return fold_text(text, bool(self.spec.case_sensitive), self.decodes_escapes)

    def _add_listed_value(self, index: int, value: str) -> None:
        keys = [(self.folded_indexes, self._fold_text(value))]
        with suppress(CategoryError):
            keys.append((self.canonical_indexes, self.normalize_text(value)))
        if NULL_TEXT.fullmatch(fold_text(value)):  # Beside a listed "Nan", "NaN" may be null.
            index = AMBIGUOUS_INDEX
        for indexes, key in keys:
            if key:
                indexes[key] = AMBIGUOUS_INDEX if key in indexes else index
                self._resembled_values[key] = value

    def _list_resembling_texts(self, value: str, folded_values: set[str]) -> list[str]:
        """Return the canonical texts that may or may not denote the listed `value`."""
        stem = self._fold_text(value).rstrip(".")
        texts = [stem, f"{stem}.", rf"\x{value.encode().hex()}", f"bytearray(b'{stem}')"]
        digit = DIGIT_BY_BOOLEAN_CATEGORY.get(stem, stem)
        if digit in ("0", "1") and any(pair <= folded_values for pair in _WORD_PAIRS):
            texts += [
                digit,
                *(word for word, each in DIGIT_BY_BOOLEAN_CATEGORY.items() if each == digit),
            ]
        elif stem in ("0", "1"):
            texts.append("true" if stem == "1" else "false")
        return texts


def is_boolean_list(listed_texts: set[str]) -> bool:
    """In any other list, a letter or digit is as likely to be a code."""
    pairs = {"0", "1"}, *_WORD_PAIRS
    is_within_pair = any(pair.issuperset(map(str.lower, listed_texts)) for pair in pairs)
    return is_within_pair or not listed_texts.isdisjoint({"true", "false"})


def hash_text(text: str) -> int:
    """Return MurmurHash3, which ONNX Runtime can also compute."""
    return mmh3.hash(text, 0, signed=False)
