# Banks compared a candidate with an outdated record count

**Status.** Fixed. No release had it.

**Found by.** An independent test of the fix for [a restored pair](restored-pair-counts-for-replaced-coordinator.md), on real processes.

**Symptom.** A coordinator with every record showed `awaits the banks' votes` until its standby returned. No disk was restored. It happened in two ways, each 30 steps after a restart of the banks:

- The banks could not reach the standby, which then stopped.
- The standby had stopped while it caught up, and the active coordinator was restarted.

**Cause.** Such banks have heard only the other server's pair, which counted for a candidate with at most two records more.
A coordinator sends no role for a new record, so the pair's count was that of the banks' restart.

**Fix.** The comparison ends once the bank's head advances, because both servers have then synchronized their chains.
That relies on [a replaced coordinator serving no restored pair](paused-coordinator-updates-restored-pair.md). A role for each record would have added a message per bank and step.

**Cost.** None.

**Test.** `tests/simulation/test_stale_coordinators.py::test_banks_that_never_reached_a_standby_elect_the_coordinator_that_has_trained_since`.
