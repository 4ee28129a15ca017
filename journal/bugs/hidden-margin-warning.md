# `local` printed bounds without the warning that they may not hold

**Found by.** An independent check that compared 23 kinds of job with scikit-learn. The bug was never released.

**Symptom.** At one bank, 142 of 2,000 rows were outside the margin with unstandardized features of scale 300, and 16 with outliers.
The warning was only in the bank's `node.log`. The bounds still enclosed the exact metrics in both jobs.

**Fix.** `local` prints each bank's warning, which now names a remedy.

**Test.** `tests/cluster/validation/test_ranking_metrics.py::test_local_run_prints_a_warning_if_the_bounds_may_not_hold`.
