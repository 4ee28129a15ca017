# A server discarded intact records for a corrupt `metadata` page

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `audit` passed the directory. After the other server's disk was lost, this one set its chain aside, and the
run was lost.

**Cause.** Any corruption at start-up discarded the database, also where `audit` does not read.

**Fix.** If every record verifies, the server rewrites the database from them.

**Cost.** One full read of a database that failed to load.

**Test.** `tests/unit/commit/test_storage_faults.py::test_intact_records_survive_a_corrupt_metadata_page`
