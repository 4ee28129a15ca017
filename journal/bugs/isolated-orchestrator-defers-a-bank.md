# An orchestrator that was cut off deferred a healthy bank

**Status.** Fixed, except for a step's last banks among over 64.

**Found by.** The checker's `healthy_deferrals`, once in a [long run](../hundred-thousand-steps.md) under `defer`.

**Symptom.** After a cut of 1 s of the active orchestrator's host, one step deferred a bank that had no fault. The model was the replay's.

**Cause.** Every probe expired during the cut. The connections then recovered up to 0.13 s apart, and the orchestrator retried without the banks that had not yet answered.

**Fix.** If no silo has answered for 0.4 s, every silo has an open probe and a server process is down too, the probes do not age. They then get 1.2 s. The real run was not repeated.

**The start of the partition.** Some probes expired before the others began, and before any server process counted as down. A deferred plan was then proposed into the partition.
A late bank is now deferred only once another replica has answered a ping that was sent after the late bank's. If none has, the orchestrator pings up to 64 banks of the retry.
The policy's simulation ran with 20 times of the fault within a step:

| Step, round trip | Partitions with a deferral: before | After | Gap of a bank's pause, mean and longest: before | After |
|---|---|---|---|---|
| 0.08 s, 0.2 ms | 3 | 0 | Not measured | 0.22, 0.25 s |
| 0.3 s, 20 ms | 1 | 0 | 0.72, 0.82 s | 0.73, 0.82 s |
| 0.6 s, 80 ms | 3 | 0 | 1.49, 1.72 s | 1.53, 1.72 s |

**What remains.** Among over 64 banks, only a step's last banks get a ping, so no later answer exists. The same rule would add a round trip to each top-up, which 60% of the steps need among 1,000 banks.
That costs more than one needless deferral, so those banks are exempt.

The [deferrals after the loss of a server's machine](../long-runs.md#sixty-banks) were not reproduced. In 16 simulated runs, a coordinator and a worker were cut off and stopped for 4 s, for each of the four coordinators. No bank was deferred.

**Test.** The tests named `orchestrators_partition` in `tests/simulation/test_pauses.py`. `test_orchestrators_partition_defers_none_of_the_last_of_many_banks` is expected to fail.
