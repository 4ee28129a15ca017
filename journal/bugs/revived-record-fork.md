# A backup could revive a record whose fsync failed, and fork the chain

**Status.** Fixed.

**Found by.** The simulation, whose fault injector had then been changed to avoid the case. It no longer does.

**Symptom.** After a failed fsync at the helper, a lost orchestrator disk and a restore of the helper, both servers
halted until an operator moved the restored directory away. No reported step was lost.

**Cause.** SQLite can recover the frames of the failed transaction. The record was written as confirmed, so the helper
could not tell that it had never acknowledged it.

**Fix.** The helper writes a record unconfirmed, as the orchestrator does, and confirms it in a second transaction
before it acknowledges. So does a server that copies only the other's unconfirmed record. A revived record is then kept
if it extends the chain, and otherwise discarded. If both servers offer one, the orchestrator's wins. Discarding a
conflicting confirmed record was rejected: after a rollback, it could be a reported one.

At first a full disk in the second transaction was ignored, as it is at the orchestrator. The simulation's seed 14 then
showed the helper reporting a step that neither disk had confirmed. That failure now ends the session, as
`test_helper_acknowledges_no_record_that_a_full_disk_left_unconfirmed` checks.

**Cost.** One more fsync per record at the helper, before its acknowledgement. On a loaded machine, `commit_latency.py` gave medians of
8.0, 7.2 and 4.9 ms before, and 8.4, 7.2 and 4.8 ms after, in alternating runs. A disk with a slower fsync pays more.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_backup_with_a_record_whose_fsync_failed_is_no_fork`, and
`test_the_orchestrators_decision_replaces_a_revived_record`
