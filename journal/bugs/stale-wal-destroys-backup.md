# A backup that was copied over a killed server was set aside as corrupt

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Both servers discarded their restored chains, and the halt advised a rewind to the start.

**Cause.** A stopped server's backup has no write-ahead log, so the killed server's log stayed, and SQLite applied it to
the older database.

**Fix.** A log beside a database whose header says that it was closed is another database's. The server moves it to
`damaged/`, and readers ignore it. Leaving an empty log at each stop would not have helped existing backups.

**Cost.** None.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_backup_that_is_copied_over_a_killed_server_is_intact`
