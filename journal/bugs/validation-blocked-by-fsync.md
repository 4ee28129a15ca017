# A replica with a blocked fsync stopped every bank at the next validation

**Status.** Fixed. It came with [sub-bins](metric-tolerance.md) and was never released.

**Found by.** An independent test.

**Symptom.** While fsync blocked at a serving replica, the run stayed at the next validation. No party was named, and the standby was unused.

**Cause.** `refine_summary` and `count_sub_bins` ran in the one thread that syncs the silo's head. The event loop still answered
each ping, so the replica was never late.

**Fix.** Both run in a thread of their own, which does no disk I/O.

**Cost.** One more thread per silo.

**Test.** `test_blocked_fsync_of_the_head_does_not_block_a_validation`.
