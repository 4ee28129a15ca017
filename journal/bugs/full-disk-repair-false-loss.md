# A full disk during a repair was reported as a loss

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Both servers exited with "Neither server has an intact copy of record 1", which was never corrupt.

**Cause.** If reopening failed at the end of a repair, the database stayed closed, and every record then read as
missing.

**Fix.** Each synchronization first reopens a closed database.

**Cost.** None.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_full_disk_at_the_end_of_a_repair_loses_no_record`
