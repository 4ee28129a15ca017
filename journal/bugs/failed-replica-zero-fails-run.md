# Under agents, a failure of replica 0 fails a run that replica 1 serves

**Status.** Open.

**Found by.** The independent `agents` test.

**Symptom.** Replica 0 returned without its table, and every party stopped the healthy run.

**Cause.** A party signs one outcome per revision, and no agent knows which other machines its party has.

**Fix.** None. Suppressing the outcome would leave a bank without a replica in `training` for good. A fix needs a statement per machine, and must keep a refusal
by policy apart from a node's failure. It was not attempted.

**Test.** `tests/unit/agent/test_lost_machines.py::test_failure_of_replica_zero_leaves_the_run_to_the_other_replica`, expected to fail.
