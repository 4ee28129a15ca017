# An emptied coordinator can adopt an older clearing of a failed range check

**Status.** Open. No fix was attempted.

**Found by.** An independent reading of 8b2e7463. It was reproduced on `FailedCheckFile` only, and real processes may not reach this order.

**Symptom.** An emptied coordinator records and clears a failure before any exchange with its partner. It then adopts the partner's earlier clearing, and no longer requires the reporting bank's own clearing.

**Cause.** `adopt_checks` orders clearings by their count, which restarts at 0 in an empty directory. With equal counts, it merges them at the lower record index.

**Option.** Order them by the failure's index first. A rewind can lower that index, so it needs a rule too.

**Test.** `test_emptied_coordinator_keeps_its_newer_clearing` is expected to fail.
