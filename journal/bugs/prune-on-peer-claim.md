# One server could make the other prune committed payloads

**Status.** Fixed.

**Found by.** A review of the deviating orchestrator's options.

**Symptom.** After a reconnection, a server deleted the steps before a checkpoint that no two silos had verified.

**Cause.** Synchronization took the larger of the two `prune_index` values.

**Fix.** A server that holds every payload up to the peer's checkpoint keeps its own index, and prunes only on the
silos' reports. It takes the peer's index only if it lacks such a payload or record, when its older payloads form no
complete replay anyway.

**Cost.** The servers' indexes can differ until the silos next report a checkpoint.

**Test.** `tests/unit/commit/test_recovery.py::test_a_server_with_a_complete_replay_does_not_prune_for_its_peer`
