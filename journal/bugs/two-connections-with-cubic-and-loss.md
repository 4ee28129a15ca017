# Above 32 banks, CUBIC is slow on a path that loses packets

**Status.** Open. 7e98705e introduced it, and it costs only time.

**Found by.** An independent test of the [two paced connections](../many-slow-banks.md).

**Symptom.** With 33 banks, CUBIC and one bank at 50 Mbit/s and 80 ms, a loss of 0.1% gave 36 and 42 steps per minute, where fb5845cd made 46 and 62. At 1%, it was 14 against 27.
With BBR or without random loss, the new path is about as fast or faster. [All measurements](../two-connections-with-loss.md).

**Cause.** CUBIC shrinks a connection's window at each loss. At 0.1% and 80 ms, a connection then carries about 0.7 MB/s, whatever the link's rate. A term and a sum now have two connections in place of up to eight.

**Options.** None was built. [The deployment guide](../../docs/deployment.md) advises BBR.

| Option | Obstacle |
|---|---|
| A node selects BBR for its sockets | Without privileges, it needs BBR in `tcp_allowed_congestion_control`, which normally has only Reno and the system's default. It does not reach a proxy's sockets |
| The owners collect unless every party has BBR | That loses the gain under CUBIC without loss, and the gain in processor time with 200 banks |
| The owners collect for a bank that reports a small window | Probably the right fix. Each attempt must then name those banks, and a part's sum must combine both kinds of collector, also in top-ups and for spare replicas |
| Several connections to each collector | A worker takes each connection for another process or replica of the bank |

**Test.** `test_term_of_one_of_many_banks_takes_under_400_ms_with_cubic_and_loss` is expected to fail. It applies Reno's rate to the real placement's bytes per connection, and sends no packets.
