# Replicas with very slow disks keep replacing each other

**Status.** Open.

**Found by.** The independent `fsyncs` test.

**Symptom.** Under `defer`, with one bank down and 6 or 7 s per fsync at both replicas of another, three runs committed
nothing for a minute. Before commit a846e75, a step took 15 to 21 s.

**Cause.** A plan write then exceeds the longest timeout, 10 s, so the other replica takes over. Each retry writes the
plan again.

**Fix.** None yet. Skipping the write of a plan that is already durable should work. Commit a846e75 stays, because
without it one blocked disk stops the run.

**Cost.** None.

**Test.** `tests/silo/test_plan_writer.py::test_disk_with_fsyncs_of_6_seconds_counts_as_blocked_only_once`, expected to
fail. It shows only the repeated timeout
