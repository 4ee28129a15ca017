# Spark's `.c000` part files were refused

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A partitioned Hive-format table gave "this is not a Parquet part file".

**Cause.** The magic bytes were checked only for names without a suffix.

**Fix.** They are also checked after a counter or codec suffix. Checking every file was rejected: it would read
`part-0.parquet.bak` as more rows.

**Cost.** None.

**Test.** `tests/unit/data/test_directory_entries.py::test_part_file_is_recognized_under_its_writers_suffix`.
