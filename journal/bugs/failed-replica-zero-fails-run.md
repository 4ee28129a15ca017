# Under agents, a failure of replica 0 failed a run that replica 1 served

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** Replica 0 returned without its table, and every party stopped the healthy run. So did a failure of one worker, or of a coordinator with a standby.

**Cause.** A party signs one outcome per revision, and no agent knew which other machines its party had. A runner also stopped all of its nodes after one had failed.

**Fix.** A further replica signs a `NodeReport` for each run that gets a slot, and the assignment already lists a server's nodes. A failed node is reported in the same way.
An agent signs its party's `failed` only once all replicas, all coordinators or all workers have failed. A runner keeps its other nodes until then. A refusal by the
main machine's policy still fails the run at once. The reports change no run's state, so their order of arrival has no effect on it.

**Cost.** One statement per further replica and run. If the spare's machine is down, the run waits for it with the failure as its `reason`.

**Test.** `tests/unit/agent/test_lost_machines.py::test_failure_of_replica_zero_leaves_the_run_to_the_other_replica`, which now also runs replica 1's agent,
and `tests/cluster/agents/test_spare_nodes.py`.
