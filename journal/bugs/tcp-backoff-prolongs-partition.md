# TCP's backoff prolonged a short partition

**Status.** Fixed on Linux 6.15 or later. It is [open](failover-exceeds-its-limits.md) on older kernels.

**Found by.** The promise checker.

**Symptom.** After a 4.1 s partition between two of a server's workers, the next commit took another 2.1 to 2.3 s.

**Cause.** TCP doubles its retransmission timeout. A socket that drops every packet for 4 s gets the lost segment over 2
s later. In the simulation, which has no backoff, the nodes commit within 0.5 s of the partition's end.

**Fix.** Connections to other hosts set `TCP_RTO_MAX_MS` to 1 s, the lowest value that Linux accepts. The checker's
partition was not repeated.

**Cost.** A link with a round trip above 1 s retransmits needlessly (not measured). A connection whose receiver read
nothing for 45 s stayed open.

**Test.** `tests/unit/net/test_retransmission.py::test_segment_is_retransmitted_soon_after_a_partition`.
