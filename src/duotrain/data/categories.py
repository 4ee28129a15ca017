"""Maps the cells of a categorical column to category indexes."""

import math
import unicodedata
from collections.abc import Iterable

import mmh3

from duotrain.config.job import CategoricalSpec, normalize_category

# How spreadsheets, databases, R and pandas write a missing value, in lower case.
NULL_TEXTS = frozenset({"", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "\\n"})


class CategoryEncoder:
    def __init__(self, spec: CategoricalSpec) -> None:
        self._buckets = spec.buckets
        self._listed_indexes = {
            normalize_category(value): index for index, value in enumerate(spec.values or ())
        }
        self._listed_by_folded_text = {_fold_text(text): text for text in self._listed_indexes}

    def find_misspelled_value(self, cell: object) -> str | None:
        """Return the listed value that an unlisted `cell` differs from only in form."""
        if not self._listed_indexes or (text := _convert_to_text(cell)) in self._listed_indexes:
            return None
        return self._listed_by_folded_text.get(_fold_text(text)) if text else None

    def encode_cells(self, cells: Iterable[object]) -> list[int]:
        """Return the category index of each cell, where None is null."""
        texts = map(_convert_to_text, cells)
        if self._buckets is None:
            other_index = len(self._listed_indexes)
            return [self._listed_indexes.get(text, other_index) for text in texts]
        return [_hash_text(text) % self._buckets for text in texts]


def _convert_to_text(cell: object) -> str:
    if cell is None or (isinstance(cell, float) and math.isnan(cell)):
        return ""
    if isinstance(cell, float) and cell.is_integer():
        return str(int(cell))
    return normalize_category(str(cell))


def _fold_text(text: str) -> str:
    return unicodedata.normalize("NFKC", text).casefold().rstrip(".")


def _hash_text(text: str) -> int:
    """Return MurmurHash3, which ONNX Runtime can also compute."""
    return mmh3.hash("" if text.lower() in NULL_TEXTS else text, 0, signed=False)
