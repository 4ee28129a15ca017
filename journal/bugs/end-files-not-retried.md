# The files of a run's end were not written again after a full disk

**Found by.** Reading the code.

**Symptom.** A restarted orchestrator did not wait for a spare replica, and a restarted node did not know that its run had ended.

**Cause.** A failed write of `pending-nodes.v1` or `finished.v1` counted as done.

**Fix.** The next poll writes `pending-nodes.v1` again. A node that could not write `finished.v1` still acknowledges the end, so no other server process waits for its disk. It then waits
for space before it exits, as for any other file, and its status says so. A bank does that before its final metrics.

**Cost.** A node whose disk stays full exits only on SIGTERM. It used to exit with status 0, and wait for ever after a restart.

**Test.** `test_pending_nodes_are_stored_once_the_disk_has_space`, `test_run_end_is_stored_once_the_disk_has_space` and `test_every_node_waits_for_disk_space_to_store_the_end`.
