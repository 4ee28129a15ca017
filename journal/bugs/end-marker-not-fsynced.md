# `finished.v1` was trusted before it was durable

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A node that was killed before the file's fsync restarted, exited with 0, lost power and then waited
forever.

**Cause.** The restarted node read the file from the page cache, and skipped the write of an equal value.

**Fix.** `read_checked_file` fsyncs what it reads. That also covers the table digest, the plan history and the pending
nodes.

**Cost.** Two fsync calls per file at start-up.

**Test.** `tests/unit/cli/test_durable_files.py::test_checked_file_is_durable_once_read`
