# A bank's distant replica missed a halt

**Found by.** The independent `storage-fixes` test.

**Symptom.** After a rollback of both servers, the replica with a round trip of 200 ms stayed in `connecting`.

**Cause.** [The wait after a halt](distant-bank-misses-halt.md) counted banks, so it ended once the near replica had the reason.

**Fix.** The orchestrator waits for each bank's replica 0, and for each other replica that it has seen or has in `pending-nodes.v1`.

**Cost.** With an absent replica, the orchestrator exits 5 s later.

**Test.** `test_orchestrator_waits_after_a_halt_for_each_replica_of_a_bank`.
