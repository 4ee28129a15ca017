"""Converts the Arrow types whose stored integers are not their values."""

import base64
import re
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from duotrain.config.run_rules import RunRules
from duotrain.data.features import ColumnLocation

# NumPy's unit for each pandas frequency, under its names before and since pandas 2.2.
_UNIT_BY_FREQUENCY = {
    **{unit: unit for unit in ("Y", "M", "D", "h", "s", "ms", "us", "ns")},
    "min": "m",
    "A": "Y",
    "H": "h",
    "T": "m",
    "S": "s",
    "L": "ms",
    "U": "us",
    "N": "ns",
}
_EPOCH_YEAR = 1970
_SPARK_DURATION = re.compile("interval (day|hour|minute|second)")
_SPARK_MONTHS = re.compile("interval (year|month)")
_MONTHS_MESSAGE = "the column has intervals of months, whose length varies; store them as numbers"
# Arrow has few kernels for view types.
_TYPE_BY_VIEW_TYPE = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}


class _PeriodMetadata(msgspec.Struct):
    freq: str


class _SparkField(msgspec.Struct):
    name: str
    type: object


class _SparkSchema(msgspec.Struct):
    fields: list[_SparkField]


class StoredTypes:
    """Gives each column of one Parquet file the Arrow type of its values, whatever its role.

    Before setup version 7, the intervals of `number_names`, and Spark's intervals of months, stay
    their stored integers, as in a run before setup version 7.
    """

    def __init__(
        self,
        path: Path,
        file: pq.ParquetFile,
        number_names: Collection[str],
        rules: RunRules,
    ) -> None:
        self._path, self._number_names = path, number_names
        self._rules, self._is_strict = rules, rules.reads_cells_strictly
        self._fields = {field.name: field for field in file.schema_arrow}
        self._duration_types = find_encoded_durations(file.metadata)
        spark_types = _read_spark_types(file.metadata).items()
        self._month_names = {name for name, text in spark_types if _SPARK_MONTHS.match(text)}
        self._interval_names = {name for name, text in spark_types if _SPARK_DURATION.match(text)}
        self._interval_names.update(
            column.path for column in file.metadata.schema if column.converted_type == "INTERVAL"
        )

    def convert_column(self, name: str, column: pa.Array) -> pa.Array:
        if column.type in _TYPE_BY_VIEW_TYPE:
            return column.cast(_TYPE_BY_VIEW_TYPE[column.type])
        rules, is_number = self._rules, name in self._number_names
        location = ColumnLocation(self._path, name, np.array([1]))
        is_refused = self._is_strict and is_number
        is_category = rules.normalizes_cell_forms and not is_number
        has_integers = pa.types.is_int64(column.type)
        if (is_refused or is_category) and name in self._duration_types and has_integers:
            column = column.cast(self._duration_types[name])
        if is_refused or (is_category and rules.folds_categories):
            if name in self._interval_names:
                column = decode_intervals(column, location)
            elif self._is_strict and name in self._month_names and pa.types.is_int32(column.type):
                raise location.create_error(0, _MONTHS_MESSAGE)
        if rules.normalizes_cell_forms:
            return decode_extension(column, self._fields[name], location, is_number)
        return column


def _read_spark_types(metadata: pq.FileMetaData) -> dict[str, str]:
    with suppress(msgspec.DecodeError):
        text = (metadata.metadata or {}).get(b"org.apache.spark.sql.parquet.row.metadata", b"")
        fields = msgspec.json.decode(text, type=_SparkSchema).fields
        return {field.name: str(field.type) for field in fields}
    return {}


def decode_intervals(column: pa.Array, location: ColumnLocation) -> pa.Array:
    """Return durations for Spark's microseconds, or for Parquet's months, days and milliseconds."""
    if pa.types.is_int64(column.type):
        return column.cast(pa.duration("us"))
    if column.type != pa.binary(12):  # Another program converted it and kept Spark's metadata.
        return column
    content = b"".join(column.fill_null(bytes(12)).to_pylist())
    months, days, milliseconds = np.frombuffer(content, "<u4").astype(np.int64).reshape(-1, 3).T
    if months.any():
        raise location.create_error(0, _MONTHS_MESSAGE)
    is_null = column.is_null().to_numpy(zero_copy_only=False)
    return pa.array(days * 86_400_000 + milliseconds, pa.duration("ms"), mask=is_null)


def find_encoded_durations(metadata: pq.FileMetaData) -> dict[str, pa.DataType]:
    """Return the value type of each dictionary of durations, which Arrow reads as integers."""
    if (text := (metadata.metadata or {}).get(b"ARROW:schema")) is None:
        return {}
    return {
        field.name: field.type.value_type
        for field in pa.ipc.read_schema(pa.py_buffer(base64.b64decode(text)))
        if pa.types.is_dictionary(field.type) and pa.types.is_duration(field.type.value_type)
    }


def decode_extension(
    column: pa.Array, field: pa.Field, location: ColumnLocation, is_numeric: bool
) -> pa.Array:
    """Return pandas periods as the text that pandas writes, and 8-bit booleans as booleans."""
    if isinstance(column.type, pa.BaseExtensionType):
        name, storage = column.type.extension_name, column.storage
        metadata = getattr(column.type, "__arrow_ext_serialize__", bytes)()
    else:  # A type that this process has not registered remains in the field's metadata.
        keys, storage = field.metadata or {}, column
        name = keys.get(b"ARROW:extension:name", b"").decode(errors="replace")
        metadata = keys.get(b"ARROW:extension:metadata", b"")
    if name == "arrow.bool8":
        return storage.cast(pa.bool_())
    if name == "pandas.period":
        return _format_periods(storage, metadata, location, is_numeric)
    return column


def _format_periods(
    column: pa.Array, metadata: bytes, location: ColumnLocation, is_numeric: bool
) -> pa.Array:
    try:
        frequency = msgspec.json.decode(metadata, type=_PeriodMetadata).freq
    except msgspec.DecodeError:
        frequency = ""
    # Neither a multiple nor the last month of a fiscal year changes an ordinal's text.
    base_frequency = frequency.lstrip("0123456789").partition("-")[0]
    encoded = column.dictionary_encode()
    ordinals = encoded.dictionary.to_numpy()
    if base_frequency == "Q":
        texts = [f"{_EPOCH_YEAR + each // 4}Q{each % 4 + 1}" for each in ordinals.tolist()]
    elif unit := _UNIT_BY_FREQUENCY.get(base_frequency):
        times = ordinals.astype(f"datetime64[{unit}]")
        texts = np.datetime_as_string(times, "m" if unit == "h" else None).tolist()
    else:
        raise location.create_error(
            0,
            f"pandas periods with the frequency {frequency!r} are not supported; "
            "store them as text, with astype(str)",
        )
    if is_numeric and texts and _UNIT_BY_FREQUENCY.get(base_frequency) != "Y":
        raise location.create_error(
            0,
            f"{texts[0]!r} is not a number but a pandas period with the frequency {frequency!r}; "
            "declare the column as categorical, or store it as a number",
        )
    return pa.array(texts, pa.string()).take(encoded.indices)
