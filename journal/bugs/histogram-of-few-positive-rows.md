# A private validation's histogram located a few positive rows

**Status.** Fixed.

**Found by.** The independent tests of 0c1e8b0.

**Symptom.** With 3 positive validation rows, the coarse histogram and the released model gave a membership AUC of 0.93.

**Cause.** The histogram had no minimum.

**Fix.** The setup compares the other banks' positive validation rows with 250. Below that, the servers merge the bins on shares.

**Cost.** Such a run's report has no curve. The exact metrics remain.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_histogram_needs_the_minimum_of_positive_rows`
