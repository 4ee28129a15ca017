# A restarted silo took another run's S3 copy

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** It deleted its own copy, and reported the other export's incumbent metrics.

**Cause.** The table digest that selected the copy omits the incumbent column.

**Fix.** Only the run's own copies, and that of 0.3.0, are candidates.

**Cost.** None.

**Test.** `test_begun_run_never_selects_the_copy_of_another_run`.
