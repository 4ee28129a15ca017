# Replicas with very slow disks kept replacing each other

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Under `defer`, with one bank down and 6 or 7 s per fsync at both replicas of another, three runs committed
nothing for a minute. Before commit a846e75, a step took 15 to 21 s.

**Cause.** A plan write then exceeds the longest timeout, 10 s, so the other replica takes over. Each retry wrote the
plan again.

**Fix.** A silo skips the write if a completed write of its process has included the plan. A replica is ready again only
after its write, so the retry that returns to it proceeds at once. The same script now commits 5, 4 and 3 steps in 96 s
with fsyncs of 6, 7 and 12 s. Without the fix it committed 1 at 6 s. A longer timeout was rejected: it would only move the
problem to slower disks, and delay the failover from a blocked one.

**Cost.** None. Such a step can still be retried twice.

**Test.** `tests/cluster/storage/test_blocked_silo_disk.py::test_retry_does_not_repeat_a_plan_write_that_exceeded_the_timeout` and
`tests/unit/training/test_plan_history.py::test_plan_needs_a_write_until_one_that_includes_it_has_completed`. They replace an
expected failure that required the longer timeout.
