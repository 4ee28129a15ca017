# Recovering within 2 s: additions

Commit 05ad4cc, which was never released, added this text to [recovery-time.md](../recovery-time.md). Its paths and links refer to that commit.

## All faults on separate machines, before 0.2.0

These figures were in the manual of 6bd944d. They come from the [promise checker](../../checker/README.md#on-several-machines)'s deployment: 14 banks on 8 virtual
machines of 4 cores, and 2 such machines with 4 workers per server. Round trips were 5 ms between the servers and 20 ms to the
banks. The machines' speeds vary. *Loaded* means that a real-time process took 25% of every core.

| Until the next commit, from the node being ready or the fault's end | `benchmark`, `wait`, 2 replicas | `fraud-team`, `defer` |
|---|---|---|
| Median step, for comparison | 0.31 to 0.45 s | 0.45 to 0.79 s |
| A coordinator with an empty state directory, at the end of an interval (10 and 12 restarts) | 0.56 to 1.10 s | 0.83 to 1.73 s |
| The same, loaded (24 and 26 restarts) | 0.87 to 1.35 s | 1.35 to **2.21 s** |
| Power loss of every machine, loaded (6 restarts) | 0.82 to 1.34 s | 1.55 to 1.79 s |
| Power loss of one server machine or of all banks (worst) | 0.79 s | 1.28 s |
| Power loss of both coordinators' machines (worst of 4) | 1.04 s | 0.97 s |
| A coordinator on a replaced machine (1 restart) | 1.39 s | 1.33 s |
| A partition that cut off a server machine (worst of 7) | 1.04 s | 1.08 s |

**With Adam on loaded machines, a restart can miss the 2 s target**: 3 of those 26 restarts of an empty coordinator did. The copy
usually ends 0.4 to 0.6 s after it is ready, and the first step takes another 1.0 to 1.5 s. With 43% steal time on the
orchestrator's machine, a first step took 1.8 s.

While one bank machine was down, paused or isolated, the longest gap between commits was 1.08 s with replicas and 2.05 s with
deferral. If it reached the orchestrator but not the helper, the gap was up to 3.9 s, and 5.0 s when loaded. It grows with the
step time.

At commit 67450d3, the same two jobs ran once each on 12 machines of 8 cores, with power losses. The worst restart took 0.92 s and
1.44 s, and the longest gap during a failover 2.73 s and 1.48 s. **The 2.73 s exceed the 2 s limit**; all 14 banks had paused
together. On one machine, the next commit after a 4 s partition between two of a server's workers took 2.1 to 2.3 s.
