# A flipped bit in a Parquet footer dropped rows

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With one bit of a row group's count flipped, a bank trained on 904 of its 5,000 rows.

**Cause.** Arrow stops at the row group's count, and the footer has no checksum.

**Fix.** Fewer rows than the file declares are an error.

**Cost.** None.

**Test.** `tests/unit/data/test_reader_consistency.py::test_row_group_with_a_damaged_row_count_is_refused`.
