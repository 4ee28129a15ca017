# A server confirmed steps into a removed database

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After `rm chain.sqlite*`, the helper acknowledged 200 more steps and stored none.

**Cause.** SQLite keeps writing to unlinked files in write-ahead-log mode. Payloads that had been verified once were not
looked at again either.

**Fix.** After each transaction, and before it counts, the server compares the inodes of the database and its log with
those that it opened. If they differ, it exits with status 75, and its restart copies the chain. A repair in the running
process was rejected, because the lock and the fingerprint log may be gone too. Removed payloads are noticed before each
record that is not a step, and copied again.

**Cost.** Two `stat` calls per transaction, and one directory listing per checkpoint, validation and export.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_removed_database_confirms_no_record` and
`test_removed_payloads_are_copied_before_the_next_checkpoint`
