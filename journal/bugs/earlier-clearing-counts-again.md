# An earlier clearing counts for a repeated failed check

**Status.** Open. No fix has been tried.

**Found by.** An independent test of [the fix for replicas](deferred-bank-kept-a-failed-check.md#a-replica-that-missed-the-failure), on real processes.

**Symptom.** A range check failed, every party cleared it, and it failed again. Only the servers cleared it then. The bank's replica that had the first
clearing and had missed the second failure connected, and the step ran a third time. A replica without that clearing got the failure instead.

**Cause.** A hello names a clearing only by its record index, which a repeated failure shares.

**Proposed fix.** Give `FailedCheck`, `UnclearedCheck` and the hello's clearing the attempt ID. A coordinator that stores another ID at its cleared index keeps the
earlier IDs, accepts no clearing with one of them, and drops the earlier reporters. Requiring equal IDs instead would refuse a bank that reported another attempt of the same session.

**Test.** `tests/cluster/tampering/test_cleared_checks.py::test_earlier_clearing_does_not_count_for_a_repeated_failure`, which is expected to fail.
