"""Refuses the malformed quoting that Arrow, which has no strict mode, would read in silence."""

import csv
import re
from collections.abc import Collection, Iterator, Sequence
from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from duotrain.data.features import ColumnLocation
from duotrain.data.readers.cells import NULL_TEXTS, is_number_text
from duotrain.data.readers.csv_rows import (
    ENCLOSED_ROWS_MESSAGE,
    Header,
    describe_quoting_error,
    is_prose,
    iterate_line_blocks,
    iterate_rows,
)
from duotrain.data.readers.ordered_map import map_in_threads

_BATCH_ROW_COUNT = 256
_TRAILING_TEXT_MESSAGE = (
    "text follows the cell's closing quote; if the quotes are part of the value, quote the whole "
    'cell and double them ("""A"" shop")'
)


def check_quoting(
    path: Path, header: Header, declared_indexes: Collection[int], number_indexes: Collection[int]
) -> None:
    """Raise DataError at the first row whose quotes lose text of a declared cell, or lose rows."""
    blocks = (block for block in iterate_line_blocks(path, header) if b'"' in block)
    if not any(map_in_threads(lambda block: _find_irregular_texts([block], header), blocks)):
        return
    cell_pattern = _compile_cell_pattern(header)
    for row_number, lines in _iterate_irregular_rows(path, header):
        for index, (name, cell) in enumerate(
            zip(header.names, cell_pattern.finditer("".join(lines)), strict=False)
        ):
            opening_quote, closing_quote, rest = cell.groups()
            if not opening_quote:
                continue
            is_multiline = "\n" in cell[0][:-1]
            if not closing_quote:
                message = "the cell's opening quote is never closed; close it"
            elif (
                is_multiline
                and not is_prose(cell[0][:-1], index, header.delimiter)
                and sum(_iterate_row_matches(lines, header, number_indexes)) > 1
            ):
                message = ENCLOSED_ROWS_MESSAGE
            elif rest.strip(" \t\x1a") and (is_multiline or index in declared_indexes):
                message = _TRAILING_TEXT_MESSAGE
            else:
                continue
            message = describe_quoting_error("".join(lines), message)
            raise ColumnLocation(path, name, np.array([row_number])).create_error(0, message)


def check_listed_null_texts(
    path: Path, header: Header, index: int, listed_texts: Collection[str]
) -> None:
    """Refuse a bare NA beside quoted values if "NA" is listed: that is how R writes null."""
    null_texts = [text for text in listed_texts if text.lower() in NULL_TEXTS]
    bare, quoted = ("|".join(map(re.escape, texts)) for texts in (null_texts, listed_texts))
    if not null_texts or not all(
        _search_file(path, header, pattern) for pattern in (f'"(?:{quoted})"', f'(?:{bare})(?!")')
    ):
        return
    bare_cell, has_quoted_value = None, False
    for row_number, cell in _iterate_raw_cells(path, header, index):
        if bare_cell is None and cell in null_texts:
            bare_cell = row_number, cell
        has_quoted_value |= (
            cell.startswith('"') and cell[1:-1] in listed_texts and cell[1:-1].isalnum()
        )
        if bare_cell and has_quoted_value:
            raise ColumnLocation(path, header.names[index], np.array(bare_cell[:1])).create_error(
                0,
                f"{bare_cell[1]!r} is a listed value, but means null without quotes in a column "
                "of quoted values; leave a null cell empty, and quote the value",
            )


def find_rows_with_literal_quotes(
    path: Path, header: Header, index: int, keeps_formulas: bool
) -> list[int]:
    """Return the rows whose quoted cell in column `index` starts with spaces and a quote.

    With `keeps_formulas`, also those in which it starts with `="`.
    """
    pattern = r'"(?:\s+|\s*=)""' if keeps_formulas else r'"\s+""'
    cells = _iterate_raw_cells(path, header, index) if _search_file(path, header, pattern) else ()
    return [row_number for row_number, cell in cells if re.match(pattern, cell)]


def _search_file(path: Path, header: Header, pattern: str) -> bool:
    return any(map(re.compile(pattern.encode()).search, iterate_line_blocks(path, header)))


def _iterate_raw_cells(path: Path, header: Header, index: int) -> Iterator[tuple[int, str]]:
    """Yield each row's number, and its cell in column `index` with any quotes."""
    cell_pattern = _compile_cell_pattern(header)
    for row_number, lines in enumerate(iterate_rows(path, header), header.row_number + 1):
        for cell in islice(cell_pattern.finditer("".join(lines)), index, index + 1):
            yield row_number, cell.string[cell.start() : cell.end(3)]


def _compile_cell_pattern(header: Header) -> re.Pattern[str]:
    """The groups are the opening quote, the closing quote, and the unquoted text."""
    delimiter = re.escape(header.delimiter)
    return re.compile(rf'(?:(")(?:[^"]++|"")*+("?))?([^{delimiter}\n]*)(?:{delimiter}|\n|\Z)')


def _iterate_irregular_rows(path: Path, header: Header) -> Iterator[tuple[int, list[str]]]:
    rows = enumerate(iterate_rows(path, header), header.row_number + 1)
    while batch := list(islice(rows, _BATCH_ROW_COUNT)):
        for index in _find_irregular_texts([lines[0] for _, lines in batch], header):
            yield batch[index]


def _find_irregular_texts(texts: Sequence[bytes | str], header: Header) -> list[int]:
    """Return the indexes of texts with a quoted cell that does not end at a quote on its line."""
    ends = rf"\x{ord(header.delimiter):02x}\r\n"
    cell = rf'(?:"(?:[^"\r\n]|"")*"|[^"{ends}][^{ends}]*)?'
    pattern = rf"\A(?:{cell}[{ends}])*{cell}\z"
    is_regular = pc.match_substring_regex(pa.array(texts, pa.binary()), pattern)
    return np.flatnonzero(~np.asarray(is_regular)).tolist()


def _iterate_row_matches(
    lines: list[str], header: Header, number_indexes: Collection[int]
) -> Iterator[bool]:
    """Yield whether each line is a row of its own if its quotes are ordinary characters."""
    for cells in csv.reader(lines, delimiter=header.delimiter, quoting=csv.QUOTE_NONE):
        yield len(cells) == len(header.names) and all(
            is_number_text(cells[index].strip(' "')) for index in number_indexes
        )
