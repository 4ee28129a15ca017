# An I/O error at one bank made every node exit

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** When fsync returned `EIO` at a bank without a replica, the next validation ended all nodes with `every attempt
fails: unexpected StorageError`. That bank's standard error did not mention the I/O error.

**Cause.** A silo's main process reported a `StorageError` within an attempt as an internal error. It writes its own metrics
and the deferred plans there.

**Fix.** Unless the error is transient, that silo exits with it, as it does while it applies a record. The other nodes treat
it as any absent bank.

**Cost.** A single I/O error there ends the silo, although a retry might succeed.

**Test.** `tests/cluster/storage/test_silo_io_error.py`.
