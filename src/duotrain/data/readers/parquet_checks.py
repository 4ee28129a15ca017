"""Finds the inconsistencies of a Parquet file that Arrow would read in silence."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from duotrain.config.category_text import normalize_category
from duotrain.data.readers.cells import NULL_TEXTS
from duotrain.errors import DataError

_MAGIC = b"PAR1"
_SEARCH_BLOCK_BYTES = 2**22


def check_single_file(path: Path, source: pa.NativeFile, metadata: pq.FileMetaData) -> None:
    """Refuse concatenated files, whose last footer would be applied to the first file's bytes."""
    # The earlier files are bytes that the footer does not account for, which bounds their size.
    unaccounted_size = source.size() - metadata.serialized_size
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        columns = map(group.column, range(group.num_columns))
        unaccounted_size -= sum(column.total_compressed_size for column in columns)
    for offset in _iterate_magic_pairs(source, unaccounted_size):
        if _has_footer_before(source, offset):
            raise DataError(
                f"{path}: the file is several Parquet files concatenated, which is not valid "
                "Parquet; put the original part files into one directory instead"
            )


def _iterate_magic_pairs(source: pa.NativeFile, end_offset: int) -> Iterator[int]:
    pair = 2 * _MAGIC
    for start in range(len(pair), end_offset, _SEARCH_BLOCK_BYTES):
        block = source.read_at(min(_SEARCH_BLOCK_BYTES, end_offset - start) + len(pair), start)
        index = -1
        while (index := block.find(pair, index + 1)) >= 0:
            yield start + index


def _has_footer_before(source: pa.NativeFile, offset: int) -> bool:
    size = int.from_bytes(source.read_at(4, offset - 4), "little") + 4
    if size <= offset:
        with suppress(OSError, pa.ArrowException):
            pq.read_metadata(pa.BufferReader(_MAGIC + source.read_at(size, offset - size) + _MAGIC))
            return True
    return False


def has_null_cell(file: pq.ParquetFile, name: str) -> bool:
    """Read the column, because a footer's statistics are optional."""
    batches = file.iter_batches(columns=[name], use_threads=False)
    return any(batch.column(name).null_count for batch in batches)


def merge_partition_value(path: Path, name: str, column: pa.Array, value: pa.Scalar) -> pa.Array:
    """Return a stored `column` with its directory's `value` for null. Refuse a contradiction.

    Only a part with nulls needs this. In others, the directory may use any notation.
    """
    expected = _fold_value(value.as_py())
    if expected in NULL_TEXTS:
        return column
    texts = column.cast(pa.string())
    for text in pc.unique(texts).to_pylist():
        stored = _fold_value(text)
        if stored == expected or stored in NULL_TEXTS:
            continue
        # A directory like `time=2024-03` can hold more precise values.
        if not (expected[0].isdigit() and re.match(rf"{re.escape(value.as_py())}[- T:]", text)):
            raise DataError(
                f"{path}: column {name!r} holds {text[:40]!r}, but the directory's name gives it "
                f"the value {value.as_py()!r}, so its null cells are ambiguous; correct one of "
                "them, or remove '=' from that name"
            )
    return texts.fill_null(value) if texts.null_count else column


def _fold_value(text: str | None) -> str:
    folded = normalize_category(text or "").casefold()
    return {"true": "1", "false": "0"}.get(folded, folded)
