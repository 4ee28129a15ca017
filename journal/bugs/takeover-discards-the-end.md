# A standby with a full disk forgot the run's end when it took over

**Found by.** Testing the end of a run with full disks and killed coordinators.

**Symptom.** Neither coordinator of a server could write `finished.v1`, and the active one was killed. The standby took over and stayed in `connecting`, also
after its disk had space again. All other nodes had exited.

**Cause.** The standby had the end only in memory, and the active role read it from the file.

**Fix.** All roles of a process share one `RunEndFile`, and the process repeats its write before it exits.

**Failed attempt.** Passing the file only from the standby to the active role. When the killed coordinator returned, a new term replaced both roles and lost the end again.

**Test.** `test_standby_with_a_full_disk_keeps_the_end_in_a_takeover` and `test_coordinator_with_a_full_disk_keeps_the_end_in_a_later_term`.
