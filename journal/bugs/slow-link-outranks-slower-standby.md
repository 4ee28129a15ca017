# A replica on a slow link was reinstated if its standby was slower than the median bank

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The run had 10 to 16 aborts in 45 s, and 23% to 28% of the rate that the standby gives alone.

**Cause.** Slowness ranked before the count of late aborts, and a replica that completes no step has a slowness of 0.

**Fix.** The count of late aborts ranks before slowness.

**Cost.** A repaired replica also stays the standby of a slow one, until that is late or the session ends.

**Test.** `tests/simulation/test_retry_status.py::test_replica_that_is_late_whenever_it_serves_loses_to_a_slow_standby`
