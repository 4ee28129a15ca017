# After a sequential stop, one missing coordinator blocked the restart

**Status.** The wait is back, because [ending it lost steps](restarted-server-counts-for-replaced-coordinator.md). The exemption below remains for two coordinators that reconnect without a restart.

**Found by.** An independent test of the [election rules](../election-rules.md), on real processes.

**Symptom.** The nodes were stopped one after another, and restarted without one of the helper's coordinators. The other showed `awaits the banks' votes` until the missing one returned.

**Cause.** The orchestrator's second coordinator had been elected during the stop, and had committed further steps. The pair then linked with different chains,
which [counted as a lost disk](emptied-pair-vouches-for-stale-coordinator.md). So the restarted banks had no pair to catch up with.

**Fix.** With equal terms, a longer chain at the coordinator that was elected shows no lost disk. A restore of that coordinator to a later backup has the same files,
but the banks [notice it](restored-pair-counts-for-replaced-coordinator.md) unless the backup is from the moment of the other server's takeover. That case was already open, and now includes such backups.

**Test.** `tests/simulation/test_stale_coordinators.py::test_run_resumes_without_one_coordinator_after_a_sequential_stop` now expects the wait and its remedy.
