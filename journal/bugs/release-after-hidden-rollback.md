# A release without a bank can give the model of a restored step

**Status.** Open. No rule at the nodes can fix it.

**Found by.** The design of the [release without a bank](../../docs/releases.md#without-a-bank), which listed it as a limit.

**Symptom.** A run reaches step 6. Both servers are restored to step 2, one bank loses its disk, and the only bank that remembers step 6 stays away.
The operators ask for a release at step 2, and the present bank gets the correct model of step 2. Nothing shows that a later one existed.

**Cause.** Compare two histories:

1. The run stops at step 2. One bank leaves, and the other loses its disk.
2. The same, but the run first goes on to step 6, and both servers are then restored from their backups of step 2.

A backup is a copy, so the coordinators' directories have the same bytes in both, and the present bank's is empty in both. Workers store no state.
Every message follows from those and the configuration, so the nodes act alike. The first history must release step 2, or a bank that leaves takes the model from all others.
So the second does too. Nor could it release step 6, whose weights only the absent bank has.

**Options.**

| Option | Why it is no fix |
|---|---|
| Require a present bank that has kept its head | A bank's restored head equals a kept one, and so does that of an emptied bank after its replay. It would also withhold the model for good in the first history, which takes fewer faults |
| Compare the step in the workers' status files | They are not durable, and are lost or restored with their server's machines |
| Store the newest step in the consortium file or the identity | Nodes only read those. A file that they write at each step is restored with the rest |
| Always wait for the absent bank | That removes the release without a bank |

A fix needs a witness outside the restored machines. Any present replica that has seen a later step is one, and halts the run. So does the absent bank when it returns.

**Test.** `tests/cluster/storage/test_late_rewind.py::test_release_without_a_bank_gives_no_rolled_back_model`, an expected failure.
