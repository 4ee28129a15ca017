# A crash at the end of a repair lost the repaired database

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a crash between the two renames, the server started with an empty chain.

**Cause.** The old database had moved to `damaged/`, and start-up removed `replacement/` whether or not it was complete.

**Fix.** A complete replacement is first renamed to `complete.sqlite`, and start-up installs that file.

**Cost.** Three more directory fsync calls per repair.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_crash_at_the_end_of_a_repair_keeps_the_repaired_database`
