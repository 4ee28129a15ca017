# A restore in place kept another run's failed range check

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A backup was copied into a directory that a range error had ended. Every node of the healthy run exited
with that error.

**Cause.** `failed-check.v1` named no run, and a healthy backup has no such file with which to overwrite it.

**Fix.** It stores the hashes of the job and the setup record. A node and `check` ignore a file for which either is
known to differ. `release.v1` deliberately outlives its chain, because a rewind must not allow a second release. Another
run's therefore still counts at a bank without consent.
The first version kept the ignored file, which counted again after the database was corrupted, as an independent
test found. A node that knows its setup record now removes it.

**Cost.** None. A file of an earlier release counts for any run.

**Test.** `tests/unit/cli/test_stored_state.py::test_restore_in_place_ignores_the_failed_check_of_another_run`
