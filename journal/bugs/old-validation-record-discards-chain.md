# One corrupt retained record discarded the newest chain

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The helper had 60 steps and one corrupt validation record, and the orchestrator a backup of step 20 with
that record intact. The run fell back to step 20.

**Cause.** Start-up set the whole chain aside if any record that it loads was corrupt, before asking the other server.

**Fix.** If the newest confirmed record is intact, the server starts with only that and repairs the rest in its first
synchronization, as it does for a record that the background check finds.

**Cost.** None.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_corrupt_retained_record_loses_no_newer_record`
