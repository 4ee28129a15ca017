# A halted winner does not inform a coordinator that has a pending record

**Status.** Open. It came with [the fix of a restored winner](restored-winner-discards-pending-record.md).

**Found by.** [The last independent check](../last-independent-check.md#the-last-fix) of 0.4.0, on real processes with an injected failed check. O0 and O1 are the orchestrator's coordinators.

**Symptom.** O0 is lost with a pending record. O1 restarts, is elected, and halts before any commit. O0 returns in the 5 s for which O1 waits for it.
O0 stays in `connecting`, like [a node that returns later](node-misses-the-end.md). Before that fix, it copied the failed check and exited with 2.

**Cause.** O0's pending record now outranks O1, and `Failover._begin_link` forms no link in which a halted coordinator would follow.

**Effect.** No record or failed check is lost. When all nodes were started again, O0 copied the check, and all exited with 2.

**Fix.** None was tried. Undoing the other fix would be worse, because that bug lost a step.

**Test.** `tests/simulation/test_election_limits.py::test_returning_coordinator_with_a_pending_record_exits_with_the_halted_winner` is expected to fail. It passes with the earlier `outranks_replica`.
