# Failover and recovery can exceed their time limits

**Status.** Open, except for the healed partition, the silent link of a bank with a spare replica, and the busy loop. [The backfill](../backfill.md) fixed the empty server
after 200,000 steps, but could lose records and is gone, so that restart takes 7 to 9 s.

**Found by.** The promise checker, on separate machines.

**Symptom.** A silent link of a bank stops training for 3 to 5 s despite a replica. A pause costs 2 to 4 steps, which
can exceed 0.5 s. A restart on loaded machines took 2.2 s, a healed partition between workers 2.3 s, and an empty server
after 200,000 steps 10 to 12 s. A busy loop holds the run for 10 minutes, and a native call that holds the GIL for over
3 s can abort the attempt. The model is unaffected.

**Cause.** The timeouts for stalls and busy processes are long so that slow links and long computations cause no abort.
The restarts are bound by the copy and the first step. The heartbeat thread needs the GIL. TCP doubles its retransmission
timeout during a partition.

**Fix.** Needless waits are removed: the [retry delay](retry-delay-compounds.md), the [wait for a deferred
bank](reconnection-awaits-deferred-bank.md) and [half-open connections](half-open-to-restarted-listener.md).
[TCP's backoff](tcp-backoff-prolongs-partition.md) no longer delays a recovery. Native code that holds the GIL
[aborts only its first attempt](gil-holder-retried-forever.md).

A spare replica now takes over from a [silent link](silent-link-despite-a-replica.md) in about 1.5 s.

A [busy loop](busy-loop-never-restarted.md) now loses its connections after a minute, and its process later exits.

**A pause, with steps of 0.3 s.** The policy's simulation ran with ever earlier detection, and 20 times of the pause within a step. The figures are seconds, with a replica. Those of `defer` are at most 0.08 s lower.

| Detection | The test's pause | Shortest gap | Longest gap | Pings per step |
|---|---|---|---|---|
| As it is | 0.82 | 0.52 | 0.82 | 12 |
| Probes from the step's start, every 30 ms | 0.53 | 0.50 | 0.79 | 51 |
| Also the minimum timeout of 80 ms | 0.47 | 0.44 | 0.79 | 51 |
| Also instant answers, a timeout of 30 ms, and finished banks watched at once | 0.45 | 0.41 | 0.65 | 93 |

The third row would pass the test and leave the bug, so it was not kept. A bank can pause 0.2 s into a step, and the retry has no material in advance, so it takes 0.41 s.
No detector gets under their sum of 0.61 s. Only a second replica that computes every step could, for twice the uploads and the servers' row work.

**An emptied coordinator.** In the test's model, the copy ends after 1.19 s, the proposal follows at 1.43 s and the commit at 2.50 s. Each row has three times of the fault, without delay outliers.

| Change, each with those above it | Seconds to the commit |
|---|---|
| None | 2.50, 2.36, 2.52 |
| The product's batch and window sizes, which the simulation lowers | 2.18, 2.07, 2.27 |
| All payloads are stored in one concurrent call | 2.21, 2.09, 2.21 |
| The sender reads payloads in no time | 1.99, 1.83, 1.98 |
| For comparison, an intact disk and no change | 1.75, 1.65, 1.70 |

So only a free read reaches the target, and a restart without any copy uses 85% of it. On separate machines, [the link limits the copy](../recovery-time.md#a-shorter-copy), which none of these changes shortens.
None was kept. The remaining time is the first step's, mostly Adam's update without material in advance.

**Cost.** None.

**Test.** `tests/simulation/test_pauses.py::test_gap_is_under_half_a_second_with_steps_of_300_ms` and
`tests/unit/net/test_busy_process.py::test_native_computation_that_holds_the_gil_keeps_its_connections` are expected to fail.
So is `tests/simulation/test_server_faults.py::test_empty_coordinator_recovers_within_2_seconds_on_loaded_machines`, which models
the load as 10 ms per event loop iteration. A step then takes 0.61 s, and the recovery 2.56 s.
