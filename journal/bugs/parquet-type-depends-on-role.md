# A Parquet type was decoded only for some columns

**Status.** Fixed.

**Found by.** The independent `inputs` and `limits` tests.

**Symptom.** A Spark interval in a numeric column was read as microseconds. Intervals of months, hours and minutes gave other categories from Parquet
than from CSV. A `string_view` key and very long cells crashed the reader, which a silo took for a transient failure. A decimal's zero was no boolean.

**Cause.** The reader converted types only for categories, and Arrow's errors during decoding had no handler.

**Fix.** `StoredTypes` converts every column. An interval in a numeric column, one of months, and an `INTERVAL` text without a parser are refused. A
failed conversion names its column, and a child's deterministic exception is not transient. Declared booleans and dates accept an exponent. A run that
an earlier release began keeps its rules.

**Cost.** None measured. A column of Spark's month intervals must be cast to integers, which keeps a stored model's scores.

**Test.** `tests/unit/data/test_strict_tables.py::test_interval_is_never_its_stored_integer`, `::test_interval_text_without_a_parser_is_refused`,
`::test_view_type_gives_the_keys_of_text`, `::test_failed_conversion_names_the_column` and `::test_decimal_zero_is_a_boolean`.
