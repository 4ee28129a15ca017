# A replaced coordinator hid the restore of the other server

**Status.** Fixed after 0c1e8b0.

**Found by.** An independent test of the fix for [a restored pair](restored-pair-counts-for-replaced-coordinator.md), on real processes.

**Symptom.** An active coordinator was paused and cut off. Its standby took over, committed 40 steps and went down. The other server's pair was restored to a backup from 40 steps before the takeover.
The paused coordinator resumed, and then the banks started from that backup too. They elected it, and the confirmed steps were trained again.

**Cause.** After its pause, the coordinator was linked until its timeout of at least 0.8 s. In that time the restored pair copied its records, and then had no fewer than the candidate.

**Fix.** Before a server that lacks several records may copy them, a coordinator that is not alone waits for a round trip to its standby. Without one, the session ends.

**Cost.** One round trip between a server's coordinators, when the other server has lost records. No step changes.

**Test.** `tests/simulation/test_stale_coordinators.py::test_replaced_coordinator_copies_no_records_to_a_restored_pair_after_its_pause`.
