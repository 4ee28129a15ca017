# A slow replica was not replaced under `wait`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A replica with 0.2 s of delay to the workers kept serving, at 0.48 s per step in place of 0.06 s.

**Cause.** Banks were timed from the parent step's last `Done`, which overtakes the slow bank's term. The others waited
for that term, so the delay was in the median too.

**Fix.** They are timed from the parent's complete sum, if that is later. The first version used only the silos' sum,
which a model without silo layers lacks. Without server layers, two steps share one round trip and only every second
step looks slow, so there 3 of 5 steps suffice.

**Cost.** None.

**Test.** `tests/simulation/test_failover.py::test_replica_with_slow_links_to_the_workers_is_replaced`.
