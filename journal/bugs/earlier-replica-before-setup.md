# An earlier run's replica halts a new run if it connects before the setup

**Status.** Fixed by [the run table](../run-table.md) for a run with its own ID, and open without one. The text below describes release 0.2.0.

**Found by.** The tests of [the earlier run's replica](earlier-run-replica.md).

**Symptom.** The run halts with an error that names the replica and this possible cause. The same happens later if the
replica has the same data.

**Cause.** Its head is missing from the chain, exactly as after a loss at both servers.

**Fix.** Refusing only the replica would let a run continue in silence after such a loss. Telling the two apart needs a
run identifier in the consortium file.

Commit 8965b7b tried it without one: a silo presented its run's setup hash, a chain with another setup record stopped only
that replica, and on an empty chain replica 0 decided for its bank. Its tests passed. But if both servers and replica 0
of every bank lost their disks, training began again from step 0 while other replicas remembered the lost steps. The
promise is that this halts, so it was reverted: a halt with a remedy costs less than a rollback.

**Cost.** None.

**Test.** `tests/cluster/admission/test_other_runs.py`
