"""Maps the cells of a categorical column to category indexes."""

import math
import unicodedata
from collections.abc import Iterable

import mmh3

from duotrain.config.category_text import (
    NORMALIZER_BY_VERSION,
    index_listed_values,
    normalize_cell,
    normalize_code,
    normalize_hashed_cell,
)
from duotrain.config.job import CategoricalSpec
from duotrain.config.run_rules import CATEGORY_VERSION, SETUP_VERSION

# How spreadsheets, databases, R and pandas write a missing value, in lower case.
NULL_TEXTS = frozenset({"", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "\\n"})
DIGIT_BY_BOOLEAN_WORD = {
    **dict.fromkeys(("true", "t", "yes", "y"), "1"),
    **dict.fromkeys(("false", "f", "no", "n"), "0"),
}


class CategoryEncoder:
    """The versions are those of the run or model; see `RunRules`."""

    def __init__(
        self,
        spec: CategoricalSpec,
        category_version: int = CATEGORY_VERSION,
        setup_version: int = SETUP_VERSION,
    ) -> None:
        self.category_version = category_version
        self.uses_canonical_text = category_version > 1
        self._normalize = NORMALIZER_BY_VERSION[category_version]
        self.has_listed_values = spec.buckets is None
        self._buckets = spec.buckets
        values = spec.values or ()
        self._other_index = len(values)
        self.listed_indexes = (
            index_listed_values(values, self._normalize)
            if self.uses_canonical_text
            else {normalize_code(value): index for index, value in enumerate(values)}
        )
        self.listed_by_folded_text = {self._fold_text(text): text for text in self.listed_indexes}
        if setup_version >= 5 and _is_boolean_list(set(self.listed_indexes)):
            pairs = list(DIGIT_BY_BOOLEAN_WORD.items())
            for text, synonym in pairs + [(digit, word) for word, digit in pairs]:
                if listed_text := self.listed_by_folded_text.get(text):
                    self.listed_by_folded_text.setdefault(synonym, listed_text)

    def is_listed(self, text: str) -> bool:
        return self._find_listed_index(text) != self._other_index

    def find_misspelled_value(self, cell: object) -> str | None:
        """Return the listed value that an unlisted `cell` differs from only in form."""
        text = _convert_to_text(cell) if self.listed_indexes else ""
        if not text or self.is_listed(text):
            return None
        return self.listed_by_folded_text.get(
            self._fold_text(self._normalize(text) if self.category_version > 2 else text)
        )

    def encode_cells(self, cells: Iterable[object]) -> list[int]:
        """Return the category index of each cell, where None is null."""
        if self._buckets is None:
            return [self._find_listed_index(text) for text in map(_convert_to_text, cells)]
        normalize = normalize_hashed_cell if self.category_version > 2 else self._normalize
        # An integer's text is canonical already, and integer IDs are most of the distinct cells.
        texts = (
            str(cell) if type(cell) is int else normalize(_convert_to_text(cell)) for cell in cells
        )
        return [_hash_text(text) % self._buckets for text in texts]

    def _find_listed_index(self, text: str) -> int:
        index = self.listed_indexes.get(normalize_code(text))
        if index is None:
            return self.listed_indexes.get(self._normalize(text), self._other_index)
        return index

    def _fold_text(self, text: str) -> str:
        """Remove the differences that may or may not make two texts different categories."""
        if not self.uses_canonical_text:
            return fold_characters(normalize_code(text)).rstrip(".")
        folded = fold_characters(text).rstrip(".").replace(",", ".")
        return {"true": "1", "false": "0"}.get(folded) or self._normalize(folded)


def fold_characters(text: str) -> str:
    """Remove letter case, character width, ligatures and other compatibility forms."""
    return unicodedata.normalize("NFKC", text).casefold()


def get_canonical_text(cell: object) -> str:
    return normalize_cell(_convert_to_text(cell))


def _is_boolean_list(listed_texts: set[str]) -> bool:
    """In any other list, a letter or digit is as likely to be a code."""
    pairs = {"0", "1"}, {"t", "f"}, {"y", "n"}, {"yes", "no"}
    is_within_pair = any(pair.issuperset(map(str.lower, listed_texts)) for pair in pairs)
    return is_within_pair or not listed_texts.isdisjoint({"true", "false"})


def _convert_to_text(cell: object) -> str:
    if cell is None or (isinstance(cell, float) and math.isnan(cell)):
        return ""
    if isinstance(cell, float) and cell.is_integer():
        return str(int(cell))
    return str(cell).strip()


def _hash_text(text: str) -> int:
    """Return MurmurHash3, which ONNX Runtime can also compute."""
    return mmh3.hash("" if text.lower() in NULL_TEXTS else text, 0, signed=False)
