# A continued private job with row weights was refused for a wrong row count

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** A continued run that drew 128,000 distinct rows, all of weight 1, halted for having at most 96,000.

**Cause.** The count of significant drawn rows was passed as the table's size, which implied an epoch boundary that did not exist.

**Fix.** That count only limits the distinct rows, which follow from the real table.

**Cost.** None.

**Test.** `tests/unit/training/test_release_bound.py::test_continued_run_counts_its_significant_rows_once`
