# Banks caught up with a pair that had lost its current disk

**Status.** Fixed after 0c1e8b0. A [later fix](restarted-server-counts-for-replaced-coordinator.md) covers a backup from the moment of the takeover.

**Found by.** The model of the [election rules](../election-rules.md).

**Symptom.** Both standbys took over and committed steps. Then one of them and the banks lost their disks, and the other went down. The replaced coordinators trained those steps again.

**Cause.** A restarted bank took any linked pair as proof that it had missed no election. The emptied coordinator had linked with its replaced one, so that pair was stale.
The banks then elected the other server's replaced coordinator.

**Fix.** If two coordinators link with different terms, an empty chain, or chains more than one record apart, both store `min_current_record_count` in their term.
A longer chain at the elected one [is exempt](sequential-stop-blocks-takeover.md). The count is two more than the longer chain, because one record may be pending. Until the chain has that length, the pair counts only for its own server's election.
So does any pair for a bank without a head. A candidate that is empty or was never linked is exempt, so that a run can start and standbys can be added.

Storing a count instead of a flag needs no later write to clear it. Requiring the same server's pair always would be simpler, but then no site could restart with one machine missing.

**Cost.** No message or fsync. A takeover waits for an operator if it coincides with a restart of most banks, and either those have lost their disks or the other server's pair has just differed.

**Test.** `tests/simulation/test_stale_coordinators.py::test_emptied_banks_and_server_wait_for_the_other_servers_elected_coordinator`, and a search and a mutant in `tests/simulation/test_election_model.py`.
