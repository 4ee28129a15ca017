# A replica that was building its cache displaced a ready one

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** After a coordinator's restart, nothing committed until replica 0 had built its cache (70 s), although
replica 1 was ready.

**Cause.** Before a session's first step, any answer to a ping was sufficient, and that step could not commit.

**Fix.** The exemption now holds only for a bank without any ready replica, and for 15 s. Without it, a healthy start
under `defer` would defer whichever bank started last, and change the model.

**Cost.** Under `defer`, a bank that needs over 15 s for its cache at the start is now deferred if the others are ready.
Under `wait` it is named.

**Test.** `tests/simulation/test_failover.py::test_replica_without_tables_is_left_out_after_a_restart` and
`test_bank_with_a_slower_start_is_not_deferred`.
