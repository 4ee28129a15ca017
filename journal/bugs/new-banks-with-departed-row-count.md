# New banks are taken for a departed bank that was split

**Status.** Fixed for new runs by [the hashed holdout](../hashed-holdout.md). The rest describes 0.2.0.

**Status in 0.2.0.** Open if the total row count stays the same. [Fixed](merged-banks-validate-on-trained-rows.md) otherwise.

**Found by.** A lead of an independent test.

**Symptom.** With `validation_fraction`, a warm start is refused if two new banks together have exactly a departed
bank's row count, or the reverse.

**Cause.** The row counts and the one fingerprint of all banks cannot tell new rows from the departed bank's rows in
another order.

**Fix.** None. Accepting the run could validate on trained rows. Use validation files, or change one new bank's row
count.

**Cost.** None.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_new_banks_may_have_as_many_rows_together_as_a_departed_bank`.
