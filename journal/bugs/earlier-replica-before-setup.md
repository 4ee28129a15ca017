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

A narrower rule was then run: refuse the replica only if the chain has another setup record and another replica of its bank is connected.
`test_earlier_runs_replica_with_the_same_run_id_does_not_halt_the_run` passed. But `test_late_spare_replica_that_alone_survived_halts_until_every_party_approves`
failed: the only replica that remembered 4 lost steps was refused, and the run never halted. The two tests give the servers the same
input, a chain from step 0 and a head under another setup record with the same job, data and run ID. So any rule that passes the first hides the loss in the second.

**No rule can separate them.** Let a run stop at step N, and keep the directory of one spare replica.

| | History A | History B |
|---|---|---|
| 1 | Every other state directory is lost | The operators empty every other one for a new run |
| 2 | All nodes start with the same job, data and consortium file | The same |

Every file and message is equal in both, and the spare's head has the same random values. A must halt, because it has lost N confirmed steps, so B halts too.
An ID that the nodes draw would be lost in A as it is in B. Only the operators know which happened, and `--run-id` is how they say it.

**Cost.** None.

**Test.** `tests/cluster/admission/test_other_runs.py`
