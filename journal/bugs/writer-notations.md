# Some writers' backslashes and durations are other categories

**Status.** Open.

**Found by.** The independent `scoring` test.

**Symptom.** `predict` gave other scores, without a warning, for one table as Spark, fastparquet and DuckDB wrote it.

**Cause.** Spark's CSV doubles a backslash in a quoted cell. A duration is plain microseconds in Spark's Parquet, a time
of day in fastparquet's, and text like `720:00:00` in CSV.

**Fix.** None. Two backslashes, an integer and a time are also valid values of their own, so reading them otherwise
would be a guess, and a refusal would stop files that are read correctly. Refusing only times beyond one day would miss
shorter durations, and stop banks that all use one writer.

**Cost.** None.

**Test.** `tests/data/test_equal_categories.py::test_notation_of_another_writer_is_the_same_category_or_refused` is
expected to fail.
