# TCP's backoff prolonged a short partition

**Status.** Fixed.

**Found by.** The promise checker.

**Symptom.** After a 4.1 s partition between two of a server's workers, the next commit took another 2.1 to 2.3 s.

**Cause.** TCP doubles its retransmission timeout. A socket that drops every packet for 4 s gets the lost segment over 2
s later. In the simulation, which has no backoff, the nodes commit within 0.5 s of the partition's end.

**Fix.** Connections to other hosts set `TCP_RTO_MAX_MS` to 1 s, the lowest value that Linux accepts. That needs Linux 6.15.

On any kernel, a client already probes its listener after 2.5 s of silence. Once that probe connects, both sides read `TCP_INFO`, and reset each
connection to the other whose next retransmission is over 1 s away. The client then reconnects. With the option, no connection meets that condition.

Real nodes ran in network namespaces, with one worker per server and the three options of Linux 6.15 replaced by unknown ones. The machine's load was 67 to 83.
Each cell is one partition, and gives the seconds from its end to the next commit.

| Partition | Duration | Before | After |
|---|---|---|---|
| Between the two workers | 2.7 s, 3.5 s, 4.1 s | 1.64, 1.18, 2.18 | 0.23, 1.10, 0.12 |
| A worker's host | 3.5 s | 2.87 | 0.24 |
| The helper's host, the orchestrator's host | 3.5 s, 4.1 s | 2.75, 2.22 | 0.16, 0.44 |
| A bank's host | 3.5 s, 4.1 s | 2.70, 2.13 | 0.15, 0.37 |

**Not built.** `TCP_THIN_LINEAR_TIMEOUTS` only delays the doubling by six timeouts. A moving `TCP_USER_TIMEOUT` would cap the timer,
but the kernel ends the connection if the process is late with one update.

**Cost.** With the option, a link with a round trip above 1 s retransmits needlessly (not measured). A connection whose receiver read
nothing for 45 s stayed open. Without it, a partition of over 2.5 s can cost a retry. No older kernel was run.

**Test.** `tests/unit/net/test_retransmission.py`. The expected failure required the old connection's segment, which no option of an older kernel can hasten.
`test_connection_is_reset_soon_after_a_partition_on_an_older_kernel` replaces it, with the same 2 s, for a segment of either side.
