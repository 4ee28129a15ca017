# No deferral of a dealer with a lost link

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With 33 banks, one bank's refused connection to a worker that it only dealt for stopped a `defer` run.

**Cause.** The silo's answer covered the connections for its rows and sums, but not those that a dealer opens on demand.

**Fix.** Any missing connection counts as stalled. Counting it as not ready would give a first handshake only 0.08 s. A
stall that overlapped a server's outage never expired, because it relied on the heartbeat timeout, which a missing
connection lacks. It now expires after the same 6 s.

**Cost.** None.

**Test.** `tests/simulation/test_failover.py::test_dealer_without_its_link_is_left_out`.
