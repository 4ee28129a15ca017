# Banks caught up with a pair that was restored to one backup

**Status.** Fixed after 0c1e8b0. A [later fix](restarted-server-counts-for-replaced-coordinator.md) covers a backup from the moment of the takeover.

**Found by.** An independent test of the [election rules](../election-rules.md), on real processes.

**Symptom.** One server's standby took over, committed 60 steps and went down. Both coordinators of the other server and the banks were restored to a backup from 40 or more steps before that takeover.
The banks elected the replaced coordinator, and the confirmed steps were trained again. It happened for either server.

**Cause.** A pair [showed a lost disk](emptied-pair-vouches-for-stale-coordinator.md) only by a difference between its two coordinators. With one backup at both, it counted as current.
The banks required only that the candidate have at least the pair's records.

**Fix.** The other server's pair does not count for a candidate that has over two records more than the pair, because intact servers differ by at most one record and a pending one.
A first version also accepted a candidate near the bank's own head. That left the fork open if only the banks' backups were from the takeover.

**Cost.** No message or fsync. A takeover waits for an operator if it coincides with a restart of most banks and a restore of the other server.

Two later fixes correct [a wait](stale-pair-count-blocks-election.md) that this rule caused, and [a fork](paused-coordinator-updates-restored-pair.md) that it missed.

**Test.** `tests/simulation/test_stale_coordinators.py::test_pair_restored_to_one_backup_gets_no_replaced_coordinator_elected`.
