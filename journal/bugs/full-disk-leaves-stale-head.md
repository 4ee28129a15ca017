# A bank whose disk was full until the export kept a stale head

**Found by.** The independent `power` test.

**Symptom.** The run finished, but `head.v1` had step 40 of 400, or was empty. `silo --verify` then refused the bank's own model.

**Cause.** A head that a full disk refused stayed in memory. Only a newer record wrote the file again, and none follows the final export.

**Fix.** The store remembers an unwritten head, and the bank retries it after each record, every second and at its exit. An export waits for that write, as for the model's.
`finished.v1` and `pending-nodes.v1` are still not retried at a server: their loss only lengthens a wait.

**Cost.** None.

**Test.** `test_a_head_that_a_full_disk_refused_is_written_later` in `tests/unit/commit/test_silo_head.py`.
