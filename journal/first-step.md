# A lost SYN, and the first step after a restart

## Problem

In the sixth [promise check](independent-check.md), one restart took 3.20 s against a limit of 2 s: 1.4 s until the last bank
had reconnected, and 1.8 s for the first Adam step. The orchestrator's machine had 43% steal time.

## The reconnection

The fifth and sixth checks have 76 restarts of a coordinator with waiting banks. The median bank reconnected after 0.10 to 0.43 s
in 75 of them. In the other, all 14 took 1.24 to 1.48 s, although the server's own workers took 0.1 s.

Wrong guess: steal time delayed the handshakes. That would spread the banks out, whereas ten of them arrived within 70 ms, about
1.1 s late. TCP repeats a lost SYN after 1 s, and a bank made no other attempt meanwhile. Each bank retries within 50 ms of a
refusal, so any loss that lasts longer than that holds all of them. No packet capture exists, so this cause is inferred.

| Option | Outcome |
|---|---|
| A connect timeout below 1 s | Rejected: a link with a longer round trip would never connect |
| **A further attempt every 0.15 s, while the earlier ones continue** | Kept. RFC 8305 staggers attempts to several addresses in this way |

On a link with a round trip above 0.15 s, a listener may see a surplus connection that closes before its handshake. It reports
nothing for that. An unreachable address gets about 9 SYNs per second and connection, with TCP's retransmissions, and a refusing
one up to 40 already. A silo has up to 34 connections.

The old and the new function ran side by side on 14 bank machines, through 6 partitions of 2.1 to 3.4 s. Seconds from the end of a
partition to a connection, over all 84 cases:

| | Median | Worst |
|---|---|---|
| Before | 0.45 | 1.02 |
| After | 0.05 | 0.14 |

With the old function, the banks again arrived together, mostly within 0.1 s.

## The first step

A message trace of `fraud-team` on the checker's 12 machines, as the median of 6 restarts of the orchestrator's machine:

| Milliseconds from the proposal | First step | Usual step |
|---|---|---|
| The last update task has its material | 263 | In advance |
| The weights are out | 580 | 205 |
| The last bank has its rows' results | 853 | 400 |
| Commit | 951 | 481 |

An update task's 7.7 MB took about 45 ms on a connection that was in use, and up to 320 ms on a new one. It was one message, so the
task's 25 rounds began only after it.

Seconds from ready to commit, in two alternating runs per variant. These runs stopped before a model existed, so no digest was
compared. *Loaded* means that a real-time process took 45% of every core of the orchestrator's machine.

| Variant | Median and worst of 14 | Loaded, of 12 | Mean step without the load |
|---|---|---|---|
| Before | 1.11, 1.29 | 1.31, 1.61 | 0.50, 0.54 |
| **Material in messages of 0.5 MB** | 1.00, 1.25 | 1.29, 1.56 | 0.53, 0.56 |
| With that, two update tasks per worker | 0.99, 1.51 | | 0.66, 0.62 |
| With that, no prefetch until the first commit | | 1.22, 1.36 | |

The kept change gains at most 0.1 s, and nothing measurable under load. Two tasks per worker slow every step. Without the prefetch,
the second step lacks its material in place of the first, and the gain is within the difference between one variant's two runs.

## A cheaper update: counted, not built

An update task needs only 14 ms of a server's processor time. Its cost is bytes: per parameter, 58 dealt words and 46 sent by each
server.

| Part | Dealt | Sent | Possible saving, by estimate |
|---|---|---|---|
| Finding the leading bit | 18 | 16 | 8 words, by selecting a block of 4 bits first. That adds rounds |
| The tables and the polynomial | 9 | 15 | 6 sent words, by removing the lookups' signs after the products |
| Eight truncations | 25 | 6 | None without other results |
| The other products | 6 | 9 | None |

Both savings together remove about a tenth of a server's bytes in such a step, and need two new protocols and their review.

## What remains

Without the lost second, the failed restart would have taken about 2.1 s. The synthetic load is milder than that steal time: it
slowed a usual step to 0.6 s, where the check's took 1.0 s. A machine that slow can still miss the limit.
