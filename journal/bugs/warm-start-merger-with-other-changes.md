# A merged or split bank was validated on trained rows

**Status.** Fixed for new runs by [the hashed holdout](../hashed-holdout.md). The rest describes 0.2.0.

**Status in 0.2.0.** [A later fix](merged-banks-validate-on-trained-rows.md) has replaced this one. A merged or split bank with exactly a departed bank's row count is
[open](warm-start-row-identity.md).

**Found by.** An independent test.

**Symptom.** Banks merged or split under new names, while another joined or left. 144 of 219 validation rows had been
trained on, and ROC AUC was 0.917 on random labels.

**Cause.** Only an unchanged total, or one name with another's row count, counted as the earlier rows.

**Fix.** The run is refused if such a group's row count is that of one or all unmatched banks on the other side.
Comparing all subsets was rejected: 20 banks have a million, so ordinary runs would match by chance.

**Cost.** More [false refusals](new-banks-with-departed-row-count.md), above all with round row counts.

**Test.** The three `beside` cases with a merger or split in `tests/cluster/continued_runs/test_warm_start.py::test_moved_rows_are_refused`
