# Moving a worker to another host halted every node

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** While the nodes restarted one by one with the new address, all exited with `its worker_weights do
not fit the consortium file`. A party that reached all workers through one proxy caused the same halt, or an
endless wait.

**Cause.** Each node derived from the host names in its own file whether workers have weights, and expected
the same result from all others.

**Fix.** Only the orchestrator's workers decide, by connecting to all peers, and say so in their hellos. The
helper's workers follow them, and the orchestrator uses weights only if all its workers agree. The helper and
the silos accept valid weights whatever their files' addresses are, and a silo connects to further workers on
demand. A full mesh in every run would be simpler, but squares the peer connections of `local`.

**Cost.** One field in `WorkerHello`.

**Test.** `tests/cluster/admission/test_shared_inputs.py::test_parties_may_disagree_on_which_workers_share_a_host`.
