# A leftover rollback journal erased a restored backup

**Found by.** The independent `operator` test.

**Symptom.** A helper was killed during its first start on an empty directory. After a complete backup was copied in, `log` showed no step, and the run advised a rewind to step 0.

**Cause.** SQLite keeps `chain.sqlite-journal` while the journal mode changes, at each start and clean stop. It rolled that journal back into the restored file, and truncated the file to the size that the journal records.

**Fix.** The server removes any rollback journal before it opens the database, and a reader ignores it. Records are written only through the write-ahead log, so such a journal covers
only the header's mode, which is valid in either state. A leftover `replacement/complete.sqlite` still replaces a restored database: it is the server's own newest chain, and the restored file moves to `damaged/`.

**Cost.** None.

**Test.** `test_a_leftover_rollback_journal_hides_no_record` in `tests/unit/commit/test_recovery.py`. It replaces a test whose journal covered changed records, which no node writes.
