# A quota, or ENOSPC in an fsync, ended a server for good

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** The server exited with status 2 and "disk I/O error", so no supervisor restarted it.

**Cause.** SQLite reports only ENOSPC from a write as SQLITE_FULL, and Python's binding does not expose errno.

**Fix.** After any other failed system call, the server repeats the open, write and fsync on a new file beside the
database, and classifies that errno. After a failed fsync it rewrites the database, because the kernel may have dropped
pages of the write-ahead log. Treating every I/O error as transient was rejected, because a restart after EIO can read
data that never reached the disk.

**Cost.** A 1 MiB write after an error. If space returned between the two attempts, the error was still final. For an fsync, the server now rewrites the database
in that case too, which is safe after EIO as well, and a failure of that rewrite is final (`test_failed_fsync_is_repaired_if_space_has_returned_since`).

**Test.** `tests/unit/commit/test_storage_faults.py::test_sqlite_errors_are_classified_by_their_errno`
