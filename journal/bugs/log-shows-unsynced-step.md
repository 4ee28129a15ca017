# `log` showed a step that a killed helper had not fsynced

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After SIGKILL between a record's write and its fsync, `log` printed that step.

**Cause.** SQLite recovers the write-ahead log from the page cache.

**Fix.** Readers fsync the log after reading it.

**Cost.** One fsync per read.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_killed_servers_log_is_durable_once_it_is_shown`
