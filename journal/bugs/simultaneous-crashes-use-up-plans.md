# Banks that crashed together used up a step's deferred plans

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Under `defer`, 4 of 14 banks were killed at once. In 2 of 8 rounds, training waited until they returned.

**Cause.** Each disconnection caused an immediate retry without only the banks that had been noticed, and a step may
have two deferred plans.

**Fix.** After a disconnection, the orchestrator pings a deferred plan's banks, and proposes it only once each has
answered or is late. A fixed delay would miss a partition whose connections time out 0.6 s apart. The privacy bounds are
unchanged. In 16 further rounds, each crash cost one retry.

**Cost.** The first deferred plan after a disconnection starts one round trip later. Three separate failures within one
step still use up its plans.

**Test.** `tests/simulation/test_simultaneous_failures.py`
