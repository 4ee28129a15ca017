# Concatenated Parquet files were read as one of them

**Status.** Fixed.

**Found by.** A lead of the independent tests.

**Symptom.** After `cat part-*.parquet > bank.parquet`, parts with equal layouts gave only the first part's rows,
without an error.

**Cause.** Arrow reads the last footer, whose offsets then point into the first file.

**Fix.** The bytes that the footer does not account for bound the offset of the first junction. That prefix is searched
for `PAR1PAR1` after a valid footer, and the file is refused.

**Cost.** One pass over the footer, and a read as large as the page indexes and Bloom filters; not measured.

**Test.** `tests/unit/data/test_reader_consistency.py::test_concatenated_parquet_files_are_refused`.
