"""Maps the cells of a categorical column to indexes under the category versions 1 to 3."""

import logging
import math
import re
import unicodedata
from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from duotrain.compatibility.category_forms import find_suspect_forms
from duotrain.config.category_text import (
    NORMALIZER_BY_VERSION,
    SHORTEST_COMMA_NUMBER_TEXT,
    index_listed_values,
    normalize_cell,
    normalize_code,
    normalize_hashed_cell,
)
from duotrain.config.category_values import DIGIT_BY_BOOLEAN_WORD
from duotrain.config.job import CategoricalSpec
from duotrain.config.run_rules import RunRules
from duotrain.data.categories import hash_text, is_boolean_list
from duotrain.data.features import ColumnLocation
from duotrain.data.profiling.profiler import CategoryCounter
from duotrain.data.readers.category_cells import DistinctCells, convert_cells, find_distinct_cells
from duotrain.data.readers.cells import NULL_TEXTS, NUMBER_WITH_MARK
from duotrain.ring.types import Words


class LegacyEncoder:
    """The versions are those of the run or model; see `RunRules`."""

    def __init__(self, spec: CategoricalSpec, rules: RunRules) -> None:
        self.rules = rules
        self._normalize = NORMALIZER_BY_VERSION[rules.category_version]
        self.has_listed_values = spec.buckets is None
        self._buckets = spec.buckets
        values = spec.values or ()
        self._other_index = len(values)
        self.listed_indexes = (
            index_listed_values(values, self._normalize)
            if self.rules.uses_canonical_text
            else {normalize_code(value): index for index, value in enumerate(values)}
        )
        self.listed_by_folded_text = {self._fold_text(text): text for text in self.listed_indexes}
        if rules.refuses_boolean_synonyms and is_boolean_list(set(self.listed_indexes)):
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
            self._fold_text(self._normalize(text) if self.rules.normalizes_cell_forms else text)
        )

    def encode_cells(self, cells: Iterable[object]) -> list[int]:
        """Return the category index of each cell, where None is null."""
        if self._buckets is None:
            return [self._find_listed_index(text) for text in map(_convert_to_text, cells)]
        normalize = normalize_hashed_cell if self.rules.normalizes_cell_forms else self._normalize
        # An integer's text is canonical already, and integer IDs are most of the distinct cells.
        texts = (
            str(cell) if type(cell) is int else normalize(_convert_to_text(cell)) for cell in cells
        )
        return [hash_text(_replace_null(text)) % self._buckets for text in texts]

    def _find_listed_index(self, text: str) -> int:
        index = self.listed_indexes.get(normalize_code(text))
        if index is None:
            return self.listed_indexes.get(self._normalize(text), self._other_index)
        return index

    def _fold_text(self, text: str) -> str:
        """Remove the differences that may or may not make two texts different categories."""
        if not self.rules.uses_canonical_text:
            return fold_characters(normalize_code(text)).rstrip(".")
        folded = fold_characters(text).rstrip(".").replace(",", ".")
        return {"true": "1", "false": "0"}.get(folded) or self._normalize(folded)


def fold_characters(text: str) -> str:
    """Remove letter case, character width, ligatures and other compatibility forms."""
    return unicodedata.normalize("NFKC", text).casefold()


def _convert_to_text(cell: object) -> str:
    if cell is None or (isinstance(cell, float) and math.isnan(cell)):
        return ""
    if isinstance(cell, float) and cell.is_integer():
        return str(int(cell))
    return str(cell).strip()


def _replace_null(text: str) -> str:
    return "" if text.lower() in NULL_TEXTS else text


class LegacyDecoder:
    """Decodes one column of one file. It warns of the cells that a new run would read otherwise."""

    def __init__(self, encoder: LegacyEncoder, is_training: bool) -> None:
        self._encoder = encoder
        self._needs_warning = not is_training  # In training, the profile has the warning.

    def decode_column(
        self,
        column: pa.ChunkedArray,
        location: ColumnLocation,
        decimal_mark: str | None,
        counter: CategoryCounter | None,
        date_format: object,
    ) -> Words:
        encoder, distinct = self._encoder, find_distinct_cells(column, location)
        cells, positions = _convert_cells(distinct, encoder.rules), distinct.positions
        # A listed column refuses a comma for a point below, as a misspelled value.
        if decimal_mark is None and (
            not encoder.rules.normalizes_cell_forms or encoder.has_listed_values
        ):
            decimal_mark = "."
        if decimal_mark != "." and encoder.rules.uses_canonical_text:
            _replace_decimal_commas(cells, positions, encoder, location, decimal_mark)
        for position, cell in enumerate(cells if encoder.has_listed_values else ()):
            if (listed_value := encoder.find_misspelled_value(cell)) is not None:
                raise location.create_error(
                    int(np.argmax(positions == position)),
                    f"{cell!a} is not a listed value, but resembles {listed_value!a}; "
                    "spell it as listed, or list it too",
                )
        indexes = np.array(encoder.encode_cells(cells), dtype=np.int64)
        if counter is not None:
            counter.add_cells(
                lambda position: _replace_null(normalize_cell(_convert_to_text(cells[position]))),
                indexes,
                positions,
            )
        if counter is not None or self._needs_warning:
            self._report_suspect_cells(distinct, cells, location, counter)
        return indexes[positions]

    def _report_suspect_cells(
        self,
        distinct: DistinctCells,
        cells: list[object],
        location: ColumnLocation,
        counter: CategoryCounter | None,
    ) -> None:
        encoder = self._encoder
        for form, candidates in find_suspect_forms(distinct.cells, distinct.stored_type):
            positions = [each for each in candidates if not encoder.is_listed(str(cells[each]))]
            if not positions:
                continue
            is_suspect = np.isin(distinct.positions, positions)
            # The profile of a listed column counts the other forms as unlisted.
            if counter is not None and (form == "notation" or not encoder.has_listed_values):
                counter.form_counts[form] += int(is_suspect.sum())
            if self._needs_warning:
                self._needs_warning, index = False, int(is_suspect.argmax())
                message = (
                    f"{cells[distinct.positions[index]]!a} and other notations of that value are "
                    f"different categories in this model, which has category version "
                    f"{encoder.rules.category_version}; write it as the training files did, "
                    "or train a new model"
                )
                logging.getLogger(__name__).warning("%s", location.create_error(index, message))


def _replace_decimal_commas(
    cells: list[object],
    positions: Words,
    encoder: LegacyEncoder,
    location: ColumnLocation,
    decimal_mark: str | None,
) -> None:
    """Give the numbers among the distinct `cells` a decimal point, in place."""
    for position, cell in enumerate(cells):
        text = cell.strip() if isinstance(cell, str) and "," in cell else ""
        if text and encoder.rules.normalizes_cell_forms:
            text = normalize_cell(text)
        if not text or not re.fullmatch(NUMBER_WITH_MARK, text) or encoder.is_listed(text):
            continue
        if not (decimal_mark or SHORTEST_COMMA_NUMBER_TEXT.fullmatch(text)):
            raise location.create_error(
                int(np.argmax(positions == position)),
                f"{text!r} may be text or a number with a decimal comma, and no numeric column "
                "shows which; write one numeric cell with the file's decimal mark, like 1,0 "
                "or 1.0, or save the file as Parquet",
            )
        cells[position] = text.replace(",", ".")


def _convert_cells(distinct: DistinctCells, rules: RunRules) -> list[object]:
    cells, stored_type = distinct.cells, distinct.stored_type
    if pa.types.is_time(stored_type) or (
        not rules.uses_canonical_text and pa.types.is_temporal(stored_type)
    ):
        return list(cells.cast(pa.string()).to_pylist())
    if rules.normalizes_cell_forms or not pa.types.is_floating(stored_type):
        return convert_cells(distinct)
    if not rules.uses_canonical_text:
        return list(cells.to_pylist())
    # The shortest text in the stored width is "0.1", where float64 gives 0.10000000149.
    narrow_type = np.dtype(f"float{stored_type.bit_width}").type
    return [
        cell if cell is None or cell.is_integer() else float(str(narrow_type(cell)))
        for cell in cells.to_pylist()
    ]
