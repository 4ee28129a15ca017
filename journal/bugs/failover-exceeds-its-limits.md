# Failover and recovery can exceed their time limits

**Status.** Open, except for the empty server after 200,000 steps, which [the backfill](../backfill.md) fixed, the healed partition and the busy loop.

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

A stall timeout of 0.4 s for a bank with a ready standby cut the gap after a silent link to a worker from 2.8 s to 1.5 or
1.6 s on one machine. It was reverted: a 2 s partition then causes an abort, and the banks of one partition cause two, which
`tests/simulation/test_pauses.py` forbids. A link that is silent for 2 s cannot be both tolerated and replaced within 2 s.

A [busy loop](busy-loop-never-restarted.md) now loses its connections after a minute, and its process later exits.

The rest was not attempted.

**Cost.** None.

**Test.** `tests/simulation/test_failover.py::test_failover_from_a_silent_link_takes_under_2_seconds`,
`tests/simulation/test_pauses.py::test_gap_is_under_half_a_second_with_steps_of_300_ms` and
`tests/unit/net/test_busy_process.py::test_native_computation_that_holds_the_gil_keeps_its_connections` are expected to fail.
So are these:

- `tests/simulation/test_server_faults.py::test_empty_coordinator_recovers_within_2_seconds_on_loaded_machines` models
  the load as 10 ms per event loop iteration. A step then takes 0.61 s, and the recovery 2.56 s.
