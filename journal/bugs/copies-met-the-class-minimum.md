# Copies of one row met the class minimum

**Status.** Fixed. A row that is [alone in its category](row-alone-in-its-category.md) is still open.

**Found by.** A reading of the [release bound](../release-bound.md).

**Symptom.** Two banks with 1,000 copies of one fraud row each needed no consent. Copies also met the 250 positive rows of a validation's histogram.

**Cause.** A bank counted rows, whatever their inputs.

**Fix.** It counts rows with distinct inputs (`data/distinct_rows.py`). The scan keeps the 4,096 smallest hashes of each class and weight bin, so a smaller count is exact.
A larger one has a standard error of 1.6%, and becomes the row count if it is within four of those.

Scaling the row count by the sample's share of distinct rows was rejected: a million copies of a row outside the sample would all count.

**Cost.** 0.13 s of one core per million rows of 64 columns. A job whose inputs have few combinations needs consent. A row counts once at each bank that has it, and rows that differ slightly all count.
The recommended job still needs no consent on simulated card transactions, or on 6 million rows of the benchmark generator. Every count there equalled the row count.

**Test.** `tests/unit/training/test_release_bound.py::test_copies_of_one_row_do_not_meet_the_class_minimum`, `test_copies_of_validation_rows_count_once_for_the_histogram`
and `tests/unit/data/test_distinct_rows.py`.
