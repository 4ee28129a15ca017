# The files of a run's end were not written again after a full disk

**Found by.** Reading the code.

**Symptom.** A restarted orchestrator did not wait for a spare replica, and a restarted node did not know that its run had ended.

**Cause.** A failed write of `pending-nodes.v1` or `finished.v1` counted as done.

**Fix.** The next poll writes `pending-nodes.v1` again. `finished.v1` stays open: a bank and a worker exit right after that write, so a retry needs them to wait for space.

**Cost.** None.

**Test.** `test_pending_nodes_are_stored_once_the_disk_has_space`, and `test_run_end_is_stored_once_the_disk_has_space`, which is expected to fail.
