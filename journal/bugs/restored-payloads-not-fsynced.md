# A restored server voted before its old payloads were durable

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a restore without `sync` and an emulated power loss, old validation payloads were empty on both
servers, and the run halted.

**Cause.** Start-up skips reading old validation payloads, and skipped their fsync with it.

**Fix.** Each is fsynced once, in the first synchronization.

**Cost.** Two fsync calls per old validation at a server's start.

**Test.** `tests/unit/commit/test_storage_faults.py::test_restored_payloads_are_durable_before_the_first_vote`
