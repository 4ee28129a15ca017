# With standbys, a late bank did not get an early release

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** After a run had ended with `--steps 40`, one lingering coordinator of each server waited for the votes of banks that had exited.

**Cause.** Only the job's final record waived the votes.

**Fix.** A coordinator that starts with the export of its stop step as its newest record serves it without votes. It can confirm no further record.

**Cost.** None.

**Test.** `tests/simulation/test_stale_coordinators.py::test_early_release_is_served_without_votes`.
