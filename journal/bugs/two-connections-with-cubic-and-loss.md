# Above 32 banks, CUBIC is slow on a path that loses packets

**Status.** Fixed. 7e98705e introduced it, and it cost only time.

**Found by.** An independent test of the [two paced connections](../many-slow-banks.md).

**Symptom.** With 33 banks, CUBIC and one bank at 50 Mbit/s and 80 ms, a loss of 0.1% gave 36 and 42 steps per minute, where fb5845cd made 46 and 62. At 1%, it was 14 against 27.
With BBR or without random loss, the new path is about as fast or faster. [All measurements](../two-connections-with-loss.md).

**Cause.** CUBIC shrinks a connection's window at each loss. At 0.1% and 80 ms, a connection then carries about 0.7 MB/s, whatever the link's rate. A term and a sum now have two connections in place of up to eight.

**Fix.** Each end of a collector's connection reads `TCP_INFO`. A window is small if a segment was retransmitted since the last look, the algorithm is not BBR, and
half of a term would take twice its link's time, and 100 ms more. The bank reports that in `Done`, also for its collectors. After 3 reports of one bank in 12 steps, the
attempts set `has_owner_collectors`, until 100 steps pass without such a series. That is the data path of up to 32 banks, so no sum has two kinds of collector.

The measure assumes two connections in both modes, so the choice does not oscillate while the loss lasts. It uses the minimum round trip, so a full queue does not count.
Every bank now stays connected to the owners too. Otherwise, a bank without rows would get only some parts, and wait for the others in every step.

**Result.** On separate machines, with 33 banks and 0.1% loss at one, the fix made 63, 62 and 71 steps per minute. 71c545b1 made 34, 34 and 36 in turn, and 0.3.0 63, 70 and 61.
[Performance](../../docs/performance.md#packet-loss) has the method. On the emulator, one pair gave 48 against 29. A loss of 1% was not compared.

| Other option | Obstacle |
|---|---|
| A node selects BBR for its sockets | Without privileges, it needs BBR in `tcp_allowed_congestion_control`, which normally has only Reno and the system's default. It does not reach a proxy's sockets |
| The owners collect unless every party has BBR | That loses the gain under CUBIC without loss, and the gain in processor time with 200 banks |
| The owners collect for a bank that reports a small window | Each attempt must then name those banks, and a part's sum must combine both kinds of collector, also in top-ups and for spare replicas. One lossy bank costs more than the routes save for all others |
| Several connections to each collector | A worker takes each connection for another process or replica of the bank |

**Test.** `tests/simulation/test_collector_choice.py`, `tests/unit/net/test_window_monitor.py` and `test_servers_see_only_uniform_words_if_the_collectors_change`.
