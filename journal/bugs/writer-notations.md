# Some writers' backslashes and durations are other categories

**Status.** Fixed, except for values that a writer exports as bare counts.

**Found by.** An independent test.

**Symptom.** `predict` gave other scores, without a warning, for one table as Spark, fastparquet and DuckDB wrote it.

**Cause.** Spark's CSV doubles a backslash in a quoted cell. A duration is plain microseconds in Spark's Parquet, a time
of day in fastparquet's, and text like `720:00:00` in CSV.

**Fix.** In [category version 4](../category-version-4.md), repeated backslashes are one, a time of day is a duration, and the reader
takes the interval type from Spark's metadata.

**Cost.** Texts that differ only in the number of backslashes share a category.

**Test.** `tests/unit/data/test_equal_categories.py::test_notation_of_another_writer_is_the_same_category_or_refused`.
A bare count is a [documented limit](remaining-category-notations.md).
