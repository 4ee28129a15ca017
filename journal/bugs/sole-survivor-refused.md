# Without a run ID, the only replica that remembered lost steps was refused

**Found by.** The independent check of [the run table](../run-table.md).

**Symptom.** Both servers and every first replica lost their disks. A spare connected after the new setup and was told to
empty its directory, while training continued without any approval. Release 0.2.0 halted.

**Cause.** Another setup record counted as another run. Both histories leave the same files.

**Fix.** Its head is checked as any other. The cost is that [an earlier run's replica](earlier-replica-before-setup.md) halts
a run without an ID. The halt also said `continue from step 0` at step 2, because it names the session's first head. It now
gives both steps.

**Test.** `tests/cluster/admission/test_other_runs.py::test_late_spare_replica_that_alone_survived_halts_until_every_party_approves`
