"""A bounded sample of a hashed column's texts, in which to find `data/code_collisions.py`'s."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import mmh3
import numpy as np

from duotrain.config.category_folding import fold_text
from duotrain.data.code_collisions import CodeCell, classify_code, find_collision
from duotrain.errors import DataError
from duotrain.ring.types import Words

_MAX_CATEGORY_COUNT = 1000
# Among more categories, hash collisions are expected, so texts count only with this row share.
_MIN_ROW_SHARE = 0.01
# A rarer spelling of null is a stray cell, except for NA, which is also a rare country code.
_MIN_NULL_ROW_SHARE = 0.001
_MAX_HASH = 2**31 - 1
_WARM_START_REMEDY = (
    "a warm start keeps its model's settings, so export one spelling if they are equal, "
    "or rename one if they are distinct"
)

_SampledCell = tuple[int, str, str]
"""The hash of a canonical text, a text that has it, and the canonical text."""


class CodeSample:
    """Counts the rows of the frequent texts, and of all texts of the lowest category hashes."""

    def __init__(self) -> None:
        self._row_count = 0
        self._max_hash = _MAX_HASH
        self._sampled_counts: Counter[_SampledCell] = Counter()
        self._frequent_counts: Counter[_SampledCell] = Counter()

    def add_cells(
        self, texts: Sequence[str], canonical_texts: Sequence[str], positions: Words
    ) -> None:
        """Add a batch whose row i has the distinct cell `texts[positions[i]]`."""
        hashes = np.fromiter(map(mmh3.hash, canonical_texts), np.int64, len(texts))
        row_counts = np.bincount(positions, minlength=len(texts))
        self._row_count += len(positions)
        self._lower_max_hash(hashes)
        for counts, is_selected in (
            (self._sampled_counts, hashes <= self._max_hash),
            (self._frequent_counts, row_counts >= _MIN_ROW_SHARE * len(positions)),
        ):
            indexes = np.flatnonzero(is_selected)
            columns = (each.tolist() for each in (indexes, hashes[indexes], row_counts[indexes]))
            for index, category_hash, row_count in zip(*columns, strict=True):
                cell = category_hash, texts[index], canonical_texts[index]
                counts[cell] = counts.get(cell, 0) + row_count

    def add_sample(self, later: "CodeSample") -> None:
        """Add the sample of the next batch."""
        self._row_count += later._row_count
        self._max_hash = min(self._max_hash, later._max_hash)
        self._sampled_counts.update(later._sampled_counts)
        self._frequent_counts.update(later._frequent_counts)
        if len(self._sampled_counts) > 4 * _MAX_CATEGORY_COUNT:
            self._truncate_sample()
        if len(self._frequent_counts) > 2 * _MAX_CATEGORY_COUNT:
            counts = self._frequent_counts.most_common(_MAX_CATEGORY_COUNT)
            self._frequent_counts = Counter(dict(counts))

    def list_codes(self) -> list[CodeCell]:
        """After the last batch, return the cells whose collisions are refused."""
        self._truncate_sample()
        counts = self._sampled_counts
        if self._max_hash == _MAX_HASH:
            return [
                code
                for (_, text, canonical_text), count in counts.items()
                if canonical_text
                or count >= _MIN_NULL_ROW_SHARE * self._row_count
                or fold_text(text, case_sensitive=True) == "NA"
                if (code := classify_code(text, canonical_text))
            ]
        # A sample that has null would overstate its share.
        counts = Counter({cell: count for cell, count in counts.items() if cell[2]})
        cells = [cell for cell in counts if classify_code(*cell[1:])]
        if sum(counts[cell] for cell in cells) < _MIN_ROW_SHARE * counts.total():
            cells = []
        min_count = _MIN_ROW_SHARE * self._row_count
        cells += [cell for cell, count in self._frequent_counts.items() if count >= min_count]
        return [code for cell in cells if (code := classify_code(*cell[1:]))]

    def _lower_max_hash(self, hashes: Words) -> None:
        hashes = np.sort(hashes)
        is_last = hashes[:-1] != hashes[1:]
        if np.count_nonzero(is_last) >= _MAX_CATEGORY_COUNT:
            self._max_hash = min(self._max_hash, int(hashes[:-1][is_last][_MAX_CATEGORY_COUNT - 1]))

    def _truncate_sample(self) -> None:
        counts = self._sampled_counts
        self._lower_max_hash(np.array([cell[0] for cell in counts], np.int64))
        self._sampled_counts = Counter(
            {cell: count for cell, count in counts.items() if cell[0] <= self._max_hash}
        )


def check_collisions(path: Path, name: str, codes: Sequence[CodeCell], is_warm_start: bool) -> None:
    """Raise DataError if two of `codes`, the result of `list_codes` for column `name`, collide."""
    if collision := find_collision(codes):
        first, second = collision
        remedy = _WARM_START_REMEDY if is_warm_start else first.kind.remedy
        raise DataError(
            f"{path}: in column {name!r}, {first.text[:40]!a} and {second.text[:40]!a} would be "
            f"one category, but are {first.kind.description}; {remedy}"
        )
