# A standby with too small a disk kept the finished coordinator running

**Found by.** The independent `election-fixes` test.

**Symptom.** After the run's end, the active coordinator did not exit, despite `--linger`.

**Cause.** The new wait for a standby that is catching up counted any link as progress. This standby reconnected after each full disk.

**Fix.** Only the link that existed at the run's end counts.

**Cost.** A standby that reconnects during that last copy has `--linger` to complete it. Otherwise it exits with the error for an incomplete directory, if it is connected.

**Test.** `test_active_coordinator_exits_although_its_standby_never_has_space_for_the_copy`.
