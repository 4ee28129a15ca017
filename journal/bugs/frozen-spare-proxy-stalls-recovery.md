# A frozen spare proxy stalled recoveries

**Status.** Fixed.

**Found by.** The independent `connection-fixes` test.

**Symptom.** Training resumed 5 to 6 s after a coordinator's restart.

**Cause.** The healthy proxy's prompt close counted against it.

**Fix.** The proxy that last worked may close promptly for 10 s. Overlapping handshakes were not built, because a second connection could replace the first.

**Cost.** A proxy that loses its route is left 10 s later. After a longer outage, a frozen spare can still cost one timeout.

**Test.** `test_working_proxy_stays_first_while_its_node_restarts`.
