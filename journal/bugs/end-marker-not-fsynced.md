# `finished.v1` was trusted before it was durable

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A node that was killed before the file's fsync restarted, exited with 0, lost power and then waited
forever.

**Cause.** The restarted node read the file from the page cache, and skipped the write of an equal value.

**Fix.** A node fsyncs its state files [at its start](slow-bank-fsync-blocks-validation.md), before it reads them. That also covers the table digest, the plan history and the pending
nodes.

**Cost.** One fsync call per file at start-up.

**Test.** `tests/cluster/storage/test_durable_reads.py`
