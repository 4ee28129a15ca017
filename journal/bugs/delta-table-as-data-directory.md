# The partitions of a Delta table were trained on as banks

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a Delta table partitioned by bank as the data directory, each bank also trained on its deleted rows.

**Cause.** A table's log was looked for only inside each silo's directory.

**Fix.** The data directory itself and the ancestors of each table are checked, as described under [stale part
files](stale-part-files.md). Spark part files directly in the data directory do not become silos either.

**Cost.** A run that read such rows does not resume.

**Test.** `tests/unit/data/test_directory_entries.py::test_data_directory_that_has_stale_rows_itself_is_refused`.
