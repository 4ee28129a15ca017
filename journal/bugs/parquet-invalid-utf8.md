# Invalid UTF-8 in Parquet was an internal error

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** One Latin-1 cell in a STRING column ended `local` with an internal `UnicodeDecodeError`, and `silo` with
the transient status 75.

**Cause.** The reader relied on a cast to validate the text, but a cast from string to string does nothing.

**Fix.** Text is cast through binary, which validates it, and the error names the row.

**Cost.** One validation pass over Parquet text; not measured.

**Test.** `tests/unit/data/test_unusual_cells.py::test_invalid_utf_8_in_a_parquet_string_is_located`.
