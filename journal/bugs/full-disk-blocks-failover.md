# No failover from a silo with a full disk

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A silo that could not store an export stopped the run, despite a replica or `defer`. Nobody was named.

**Cause.** It answered pings and was exactly one record behind, which was tolerated without a time limit. As a
participant it blocked the next record, so its lag never grew.

**Fix.** A replica is also behind if it lacks a record that another replica applied 3 steps ago, and at least 1.5 s.
Counting from another replica's report, not from the commit, blames no bank for a server that has not released the
record.

**Cost.** None.

**Test.** `tests/simulation/test_failover.py::test_silo_that_cannot_store_an_export_is_left_out`.
