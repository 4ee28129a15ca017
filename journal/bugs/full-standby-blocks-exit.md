# A standby with too small a disk kept the finished coordinator running

**Found by.** The independent `election-fixes` test.

**Symptom.** After the run's end, the active coordinator did not exit, despite `--linger`.

**Cause.** The new wait for a standby that is catching up counted any link as progress. This standby reconnected after each full disk.

**Fix.** At first, only the link that existed at the run's end counted. [Five later ones](link-reset-leaves-standby-incomplete.md) now count too.

**Cost.** After those, the standby has `--linger` to complete its copy. Otherwise it exits with the error for an incomplete directory, if it is connected.

**Test.** `test_active_coordinator_exits_although_its_standby_never_has_space_for_the_copy`.
