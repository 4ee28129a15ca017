# An emptied coordinator could adopt an older clearing of a failed range check

**Status.** Fixed.

**Found by.** An independent reading of 8b2e7463. It was reproduced on `FailedCheckFile` only, and real processes may not reach this order.

**Symptom.** An emptied coordinator recorded and cleared a failure before any exchange with its partner. It then adopted the partner's earlier clearing, and no longer required the reporting bank's own clearing.

**Cause.** `adopt_checks` ordered clearings by their count, which restarts at 0 in an empty directory. With equal counts, it merged them at the lower record index.

**Fix.** The two coordinators unite their clearings, and each report keeps its record index, so one bank's report never replaces another's.
One bank's reports are ordered first by their `Epoch`: the rewind count, the term and whether the coordinator was elected. The banks remember those through a lost disk,
and a coordinator that trains without its partner is in a later epoch than any that the two have shared.

**Rejected.** Ordering by the failure's index: a rewind lowers it, and so does a failure in an earlier open attempt. Ordering by time depends on two machines' clocks.

**Tests.** `test_emptied_coordinator_keeps_its_newer_clearing` and the tests after it in `tests/unit/runtime/test_failed_check_file.py`.
