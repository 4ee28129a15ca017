# Deciding that a bank is late: additions

Commit 05ad4cc, which was never released, added this text to [slow-banks.md](../slow-banks.md). Its paths and links refer to that commit.

the host of [the later table](#the-figures-in-the-manual-of-6bd944d), steps take 72 to 96 ms and no gap exceeded 0.28 s. The cause of the

## The figures in the manual of 6bd944d

`python benchmarks/stragglers.py local WORK --periods 1 --steps 800`: the benchmark job with 14 banks
and 2,000,000 rows on one virtual 32-core AMD EPYC (Zen 5) machine, with a 2 s pause in a 10 s period.
Each column is one run. The machine's speed drifts between periods, so a period with a fault can
be faster than the one without.

| Fault | `wait` | Replica | `defer` |
|---|---|---|---|
| None: steps per minute | 534 | 414 | 504 |
| A random bank pauses: steps per minute | 402 | 438 | 492 |
| A random bank pauses: longest gap | 2.10 s | 0.37 s | 0.23 s |
| The largest bank pauses: steps per minute | 414 | 582 | 474 |
| The largest bank pauses: longest gap | 2.14 s | 0.37 s | 0.33 s |
| The largest bank is 5 times slower: steps per minute | 276 | 408 | 246 |

With a remedy, the longest gap is 2 to 4 step times, so on a slower machine it can exceed 0.5 s. Each
pause and the slow bank caused one retry, and the fault-free periods none. On one machine, the standby
replicas share the cores with the other nodes.

On [`regional`](../../docs/performance.md#separate-machines), one of the three largest banks paused for 2 s in
every 10 s (`benchmarks/stragglers.py pause`, 260 steps). The last row is the median step's rate.

| | `wait` | Replica | `defer` |
|---|---|---|---|
| Longest gap | 2.23 s | 0.63 s | 0.53 s |
| Steps per minute | 238 | 288 | 286 |
| Without pauses | 304 | 309 | 311 |

In a first replica run, whose standbys had to generate their data first, one gap was
2.27 s and the rate 231. A standby helps only once it has caught up.
