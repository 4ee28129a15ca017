# A bank with a blocked disk stopped a deferring run, and was not named

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** While one bank was deferred, fsync blocked at another bank's serving replica. No step committed, although
that bank had a healthy replica and could also be deferred. Each retry after `no progress` selected the same replica.

**Cause.** A silo writes a deferred plan in a thread, and its attempt awaits that. Meanwhile it answered every ping
as ready. Its other fsyncs either run on the event loop, so that it does not answer, or delay no attempt.

**Fix.** `PlanWriter` times each plan write from its submission, also while it is queued behind a head's fsync and after its
attempt has closed. The silo answers as not ready while one exceeds the timeout. That is twice the recent writes' longest
duration, from 2 s to 10 s, so a disk that is only slow is late once. Timing every call of the thread was rejected: a
head's fsync alone delays no step.

**Cost.** Failover takes 2 to 10 s. If the silo can be neither replaced nor deferred, the step now waits for its disk even after
the deferred bank returns. Before, a retry could then continue until the next checkpoint.

**Test.** `tests/cluster/storage/test_blocked_silo_disk.py` and `tests/unit/silo/test_plan_writer.py`.
