# `verify` passed a model with other column statistics

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A run on amounts in cents verified against the same data in whole units, although its scores on that data
were off by up to 0.90.

**Cause.** Standardization removes the factor, so the weights were equal, and the digest covers only those.

**Fix.** `verify` also compares each column's mean and standard deviation, and names the columns that differ.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_api.py::test_verify_compares_the_column_statistics`
