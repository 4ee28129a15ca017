# A temporary lack of memory hung a silo

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A silo whose address space was exhausted for 4 s neither continued nor exited
afterwards.

**Cause.** The event loop started a thread for each snapshot. `Thread.start` waits without a timeout
if the new thread fails before it reports its start.

**Fix.** The threads for snapshots, heads, seed fingerprints and the ledger start with their node. A
failed start of the send thread is tried again. A silo still starts threads to read its data before
its first step, where the same limit could hang it.

**Cost.** A few idle threads per node.

**Test.** `tests/simulation/test_wait_status.py::test_no_node_starts_a_thread_during_training` and
`tests/unit/net/test_memory_errors.py::test_send_thread_starts_after_a_failed_start`
