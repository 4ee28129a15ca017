# A silently cut link stopped training for 3 s despite a replica

**Status.** Fixed for a bank with a spare replica. Under `defer` without one, the gap is unchanged.

**Found by.** The promise checker.

**Symptom.** After a bank's link to a worker or the helper began to drop every packet, nothing committed for 3 to 5 s.

**Cause.** The bank reports a stalled connection after 1 s. The orchestrator then waited 3 steps, and at least 1.5 s, because a retry does not help a slow uplink.

**Fix.** That wait is 0.4 s once another replica of the bank has answered a probe without a stall. A replica that has itself stalled within 10 s does not count,
so two replicas on one overloaded uplink do not take turns. A first version had 60 s, which kept the long wait for two of five cuts that were 11 s apart.

The longest gap in seconds, in the policy's simulation with round trips of 20 ms and 8 times of the cut:

| Step time | Partition of 2 s: before | After | Of 10 s: before | After |
|---|---|---|---|---|
| 0.08 | 2.05 | 1.62 | 2.72 | 1.62 |
| 0.17 | 2.13 | 1.81 | 2.91 | 1.81 |
| 0.30 | 2.27 | 1.97 | 3.07 | 1.97 |
| 0.45 | 2.32 | 2.11 | 3.23 | 2.11 |

So steps of over 0.3 s still exceed 2 s, within the checker's limit of 5 steps. On real nodes in network namespaces, with steps of about 30 ms,
a cut between a bank's host and a worker's cost 2.65 to 2.72 s in four cuts before, and 1.49 to 1.58 s in five after.
A sixth took 2.74 s, 7 s after the spare had stalled.

**Cost.** A stall of 1.4 to 2.5 s now costs a retry, and so does each further bank whose stall begins over 0.4 s later. No simulated gap got longer:
two banks that are cut 0.9 s apart take two retries and 2.5 to 2.7 s, against one retry and 3.6 to 3.9 s.

**Failed attempt under `defer`.** The wait was 0.4 s once another bank had answered, for a bank without a stall in the last 10 s. These are gaps in the same simulation, with 14 banks, steps of 0.3 s and cuts of 10 s:

| Banks that are cut | As it is | Always 0.4 s | 0.4 s only for a step's first deferred plan |
|---|---|---|---|
| One | 2.8 to 3.1 | 1.7 to 2.0 | 1.7 to 2.0 |
| Two, 0.9 s apart | 3.8 to 4.0, one retry | 2.6 to 2.9, two retries | 3.7 to 4.0, two retries |
| Three, 0.9 s apart | 4.9, one retry | 11.9 to 12.0, two retries | 4.7 to 5.0, two retries |

The middle column spends both deferred plans, and then waits for the third bank until its cut ends. The last column was built, and passes the expected failure. It was dropped, because it fails two fault tests that are right:
a partition of 2 s then defers a bank, and two banks of one partition use both plans. It also deferred a healthy bank if the orchestrator learned of a silent worker after 1.6 s, where now 2.4 s are tolerated.
A needless retry on a replica changes nothing, but a needless deferral changes the batches.

No timeout passes both `test_short_partition_causes_no_abort` and the expected failure. A cut of 2 s and one of 10 s are equal for 2 s. So a policy that tolerates the first starts its retry for the second after 2 s, and commits later still.

**Test.** `tests/simulation/test_failover.py::test_failover_from_a_silent_link_takes_under_2_seconds`. `tests/simulation/test_pauses.py::test_deferral_after_a_silent_link_takes_under_2_seconds` is expected to fail.

An earlier attempt was reverted because `tests/simulation/test_pauses.py` required that a partition of 2 s causes no abort despite a replica. A link cannot be both
tolerated for 2 s and replaced within 2 s. With a replica, those tests now tolerate 1.2 s, count the exact retries, and limit the gap to 2 s instead of 3.5 s.
Their cases for `defer` are unchanged.
