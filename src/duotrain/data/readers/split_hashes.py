"""The 64-bit hash of each row's split key. A row is held out if it is below the fraction of 2**64.

A warm start relies on getting the hashes of the earlier run, so a change needs a new setup version.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from duotrain.config.category_values import (
    DATE_DIGITS_TEXT,
    DIGIT_BY_BOOLEAN_WORD,
    NULL_TEXT,
    VALUE_TEXT,
)
from duotrain.data.features import ColumnLocation
from duotrain.data.readers.category_cells import decode_key_texts
from duotrain.data.readers.cells import simplify_type
from duotrain.data.readers.date_formats import DateFormat
from duotrain.ring.types import Floats

Hashes = NDArray[np.uint64]

_SEED = np.uint64(0x9E3779B97F4A7C15)
NULL_KEY_HASH = _SEED
_BYTE_MASKS = np.array([256**count - 1 for count in range(9)], np.uint64)
_SEPARATORS = "- .,'/"
_PREFIX_CHARACTERS = "0x\\*"  # Of padding, hexadecimal literals and masked card numbers.
_INTEGER_OR_UUID = "^(?:[1-9][0-9]*|[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})$"
_PADDED_INTEGER = r"^0*[1-9][0-9]*(?:\.0)?$"
_HEXADECIMAL = "^0*[1-9a-f][0-9a-f]{15,}$"
_IDENTIFIER = "^[a-z0-9_+/=:.@#|-]+$"
_VALUE = f"^(?:{'|'.join([VALUE_TEXT.pattern, NULL_TEXT.pattern, *DIGIT_BY_BOOLEAN_WORD])})$"


def encode_input(values: Floats) -> NDArray[np.uint32]:
    """Return the float32 bits of a column's numbers before log1p, or of its category indexes.

    A float32, its shortest text, and a float64 with 15 or 17 digits all round to one float32.
    """
    with np.errstate(over="ignore", invalid="ignore"):
        rounded = values.astype(np.float32)
    rounded += 0.0
    rounded[np.isnan(rounded)] = np.nan
    return rounded.view(np.uint32)


def hash_inputs(columns: Sequence[NDArray[np.uint32]]) -> Hashes:
    """Hash the rows of the results of `encode_input`, which are in order of column name."""
    hashes = np.full(len(columns[0]), _SEED)
    for column in columns:
        hashes ^= column
        hashes *= _SEED
        hashes ^= hashes >> 32
    return _mix_bits(hashes)


def hash_keys(
    column: pa.ChunkedArray,
    location: ColumnLocation,
    decimal_mark: str | None,
    date_format: DateFormat | None,
    is_strict: bool = True,
) -> Hashes:
    """Hash each cell's canonical text without its formatting. Null gets NULL_KEY_HASH.

    Arrow normalizes the usual identifiers, because a key can differ in every row.
    """
    texts = pa.nulls(len(column), pa.string())
    if not date_format:
        texts = _exclude_timestamps(_normalize_identifiers(column, location))
    if texts.null_count:
        is_other = texts.is_null()
        other_texts, positions = decode_key_texts(
            column.filter(is_other),
            ColumnLocation(
                location.path, location.name, location.row_numbers[np.asarray(is_other)]
            ),
            decimal_mark,
            date_format,
            is_strict,
        )
        texts = pc.replace_with_mask(texts, is_other, pa.array(other_texts).take(positions))
    return _hash_texts(_remove_formatting(texts))


def _remove_formatting(texts: pa.Array) -> pa.Array:
    """Remove separators and prefixes. Two keys that become equal only share a side of the split."""
    is_null, content = pc.equal(texts, ""), texts.buffers()[2].to_pybytes()
    for separator in _SEPARATORS:
        if separator.encode() in content:
            texts = pc.replace_substring(texts, separator, "")
    texts = pc.ascii_ltrim(texts, _PREFIX_CHARACTERS)
    return pc.if_else(pc.and_not(pc.equal(texts, ""), is_null), "0", texts)


def _normalize_identifiers(column: pa.ChunkedArray, location: ColumnLocation) -> pa.Array:
    """Return the canonical texts up to hyphens, and null for the cells that need Python."""
    cells = simplify_type(column, location)
    cells = cells.combine_chunks() if isinstance(cells, pa.ChunkedArray) else cells
    if pa.types.is_float64(column.type):  # pandas stores integers with nulls in this type.
        is_integer = pc.and_(pc.equal(pc.floor(cells), cells), pc.less(pc.abs(cells), 2.0**53))
        cells = pc.if_else(is_integer, cells, None).cast(pa.int64())
    if pa.types.is_integer(cells.type):
        return cells.cast(pa.string())
    if not pa.types.is_string(cells.type):
        return pa.nulls(len(cells), pa.string())
    texts = pc.ascii_lower(pc.ascii_trim_whitespace(cells))
    is_canonical = pc.match_substring_regex(texts, _INTEGER_OR_UUID)
    if not is_canonical.false_count:
        return texts
    is_integer, is_hexadecimal, is_identifier, is_value = (
        pc.match_substring_regex(texts, pattern)
        for pattern in (_PADDED_INTEGER, _HEXADECIMAL, _IDENTIFIER, _VALUE)
    )
    is_canonical = pc.or_(pc.or_(is_canonical, is_hexadecimal), pc.and_not(is_identifier, is_value))
    integers = pc.ascii_ltrim(pc.if_else(is_integer, texts, None), "0")
    return pc.coalesce(
        pc.replace_substring(integers, ".0", ""), pc.if_else(is_canonical, texts, None)
    )


def _exclude_timestamps(texts: pa.Array) -> pa.Array:
    """Replace integers like 20240301103000 by null, because their canonical text is a timestamp."""
    candidates = pc.if_else(pc.equal(pc.binary_length(texts), 14), texts, "")
    is_timestamp = pc.match_substring_regex(candidates, f"^{DATE_DIGITS_TEXT.pattern}$")
    return pc.if_else(is_timestamp, None, texts)


def _hash_texts(texts: pa.Array) -> Hashes:
    """Mix in each text's UTF-8 bytes as little-endian words, the last one padded with zeros."""
    _, offset_buffer, content = texts.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(texts) + 1, 4 * texts.offset)
    padded = content.to_pybytes() + bytes(8)
    word_by_offset: Hashes = np.ndarray(len(padded) - 7, np.uint64, padded, strides=(1,))
    hashes, lengths = np.full(len(texts), _SEED), np.diff(offsets)
    rows = np.arange(len(texts))
    for start in range(0, lengths.max(), 8):
        rows = rows[lengths[rows] > start]
        words = word_by_offset[offsets[rows] + start]
        words &= _BYTE_MASKS.take(lengths[rows] - start, mode="clip")
        hashes[rows] = _mix_bits(hashes[rows] ^ words)
    return hashes


def _mix_bits(words: Hashes) -> Hashes:
    """Apply the SplitMix64 finalizer in place."""
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        words ^= words >> shift
        words *= np.uint64(factor)
    words ^= words >> 31
    return words
