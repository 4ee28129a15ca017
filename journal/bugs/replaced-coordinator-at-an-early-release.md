# A replaced coordinator at an early release hid a restore

**Status.** Fixed after 0c1e8b0.

**Found by.** An independent test of the fix for [a paused coordinator](paused-coordinator-updates-restored-pair.md), on real processes.

**Symptom.** A run was released at step 20, and a standby continued it to step 40 and went down. The other server and the banks were restored to step 10. A start with the release step 20, and then one with 40, trained steps 21 to 40 again.

**Cause.** A coordinator that announces the end of a run needs no votes, and let the restored server copy its records without asking its standby. An early release counted as such an end, although the run can pass it.

**Fix.** Only the run's final record exempts a coordinator from that round trip.

**Cost.** After an early release, a server that has lost its disk waits until both coordinators of the other server run.

**Test.** `tests/cluster/faults/test_replaced_release.py::test_replaced_coordinator_at_an_early_release_hides_no_restore`.
