# No failover from a replica that fails every attempt

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A replica without the memory for a validation was chosen 55 times in 25 s, beside a healthy standby.
Neither the status nor the abort named it.

**Cause.** Only pings and lag ranked a replica. The sender of a `Failure` was dropped.

**Fix.** The abort names the replica. After 3 aborts without a record that it served, it ranks below replicas with
fewer, and is named while training needs it. Under `defer` its bank is left out for 2 s, doubling to 64 s. Failures
while a server process is down, and refused plans, do not count.

**Cost.** A deferred bank that still fails costs one abort after each backoff. A replica that was replaced serves again
only after it reconnects or the other becomes worse.

**Test.** `tests/simulation/test_failover.py::test_replica_that_fails_every_attempt_is_left_out` and
`test_failing_bank_is_named_or_deferred_until_it_recovers`.
