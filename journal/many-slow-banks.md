# Many slow banks: two connections per bank

## Problem

`continental-200` made 58 to 70 steps per minute, where its links allow about 130. [The first trace](where-the-time-goes.md#200-banks) had 90% of the
banks' terms at the workers after 638 ms, and the last after 1,027.

**Wrong guess: less computation cannot help, because the banks are idle three quarters of the time.** The last bank was nearly always one of about 15 whose hosts withheld 30% to 55%
of their one core. Where a stage was over 150 ms late, the excess was about the time that the host had withheld during it. A test on 180 idle machines showed that
a host withholds more the more a machine computes. On the 19 worst, the stalls above 20 ms added up to about 30 ms in 6 s of sleeping, and to about 400 ms with bursts of 5 ms.

A bank with 15 rows used about 200 ms of processor time per step under the tracer, and 150 without it. Its process had 65 of those, and the tunnel most of the rest. It sent 190 packets per step, where
its data needs 30, over 32 connections. The link meter's rounds were about a third of them.

The servers also retransmitted 1,200 segments per step. Ten workers each sent a bank one part at full speed, and the bank's `SumWindow` cannot space them while the bank is stalled.

## Design

Above 32 banks, the pair of a bank's first route collects all of its parts. No message or mask is new. The owner's `ReleasedPart` without the last term can now go to a sibling.

| Part | Replaces |
|---|---|
| Each of the two collectors has the kernel pace its half of the sum | `SumWindow` and `PartTimer`, which remain for up to 32 banks and for large models |
| The bank writes its whole term at once, and the kernel paces each half | A thread that woke every 5 ms, and that stops when the process computes or is stopped |
| The meter runs for 2 of every 9 s while its rates are steady | Continuous rounds |
| 24 parts | 8 or 10. At half of the link's rate, the last part takes twice as long |
| The last collector gets the others' masked sum, and passes it to the last bank | No such shortcut with several groups of collectors |
| Each bank has a fixed sequence of candidate workers | A greedy placement, which moved most banks at each change of a weight, and took about 10 ms at every node |
| Banks count as slow relative to the fourth that finishes | The first quartile, which was itself a slow bank |
| Each burst restarts BBR | See [below](#bbr) |

## Each change's gain

Single runs of 60 steps, with the right digest at every bank. The hosts' load changed between runs by as much as most changes gain, so the processor time and the retransmissions
are better evidence than the rates. Each row adds to the one above, unless it says otherwise.

| `continental-200`, machines B, traced | Steps per minute | Median step, ms | A small bank's processor time, ms | Servers' retransmissions per step |
|---|---|---|---|---|
| 0c1e8b0 | 61; 59 without the tracer | 891; 1,000 | 198 | 1,165 |
| Collectors on routes, paced sums, and the last bank's shortcut | 59 | 974 | 201 | 93 |
| Equal worker weights (not kept) | 45 | 1,283 | 237 | 183 |
| That, without connections to unused workers (not kept) | 49 | 1,112 | 213 | 259 |
| That, without the meter after 12 s, and with fragments of 12 ms | 56 | 1,082 | 156 | 99 |
| That, with 20 parts | 69 | 833 | 148 | 39 |
| Weights and all connections again, and fragments of 20 ms | 67 | 833 | 161 | 43 |
| Terms paced by the kernel | 79; 83 without the tracer | 701; 711 | 144 | 39 |

**Wrong guess: the lost segments were the tail.** Paced sums removed 92% of them, and the 90th percentile of the banks had the sum after 106 ms instead of 204. The step was no shorter,
because the last bank was late for its host.

**Wrong guess: small banks need no worker weights.** With equal weights, the banks of a server machine that lost 3.4 of its 8 cores waited 300 to 600 ms for their results.

| Machines C, traced | Steps per minute | Median step, ms | The median bank has the sum after, ms |
|---|---|---|---|
| 200 banks: 0c1e8b0, without the tracer | 70 | 827 | |
| 200 banks: 10 parts, and the meter for 2 of 9 s | 89 | 626 | 82 |
| 200 banks: 20 parts, and fragments of 12 ms | 86 | 632 | |
| 60 banks: 0c1e8b0 | 94, 92 | 598, 621 | 73, 74 |
| 60 banks: 8 parts | 90 | 657 | 100 |
| 60 banks: 20 parts, and fragments of 12 ms | 90 | 637 | 68 |
| 60 banks: 16 parts | 90 | 638 | 73 |
| 60 banks: 16 parts, and BBR restarts | 89 | 654 | 85 |
| 60 banks: that, with slow banks judged by the quartile | 92 | 641 | 89 |
| 60 banks: 24 parts, BBR restarts, and sums at 1.25 times the rate instead of 1.15 (chosen) | 93 | 592 | 71 |

Larger fragments were not kept, because the kernel now paces most bytes. The runs do not resolve the gain of the new test for slow banks, and the last bank's shortcut was not timed by itself.

## BBR

A connection that carries one part per step never leaves BBR's first phase. One that carries half of a term does, and then sends at 0.75 times its rate in one round trip of eight, and
at four packets per round trip for 200 ms in every 10 s. With 60 banks, some bank's term took 240 to 270 ms instead of 180 in most steps. With packets of 1,500 bytes, four packets are next to nothing.

Selecting Reno and then BBR again restarts it, and keeps the window. A connection does that when a paced burst starts and nothing is unsent. A path that is really slower keeps bytes
unsent, so BBR then runs on. The slowest term of a step took 250 and 238 ms from the bank to the workers with restarts, and 286 without. The steps of those runs did not differ.

## Not built

| Option | Reason |
|---|---|
| Small banks send their rows' factors, against a product that was dealt ahead | The sum's download overlaps the term's upload, and would take its place on the chain: about 400 ms either way. The dealt product is as large as the term, so a bank would send more, and a bank of 133 rows would need its uplink for 550 ms |
| Another bank deals that product | A server and that bank could then read the small bank's rows |
| The weights' change in place of the sum | Its width would depend on the rows, and the servers would see an outlier. The weights themselves need about 27 bits, which saves 110 ms of download. A fast bank must first compute them, which adds about 30, and the upload remains |
| Both together | They would give a small bank about 100 ms of slack, for more bytes and more processor time on the machines that lack it |
| A term of 52 to 57 bits, which its row count guarantees | The sum still needs 63, and its download then sets the time |
| A second pair repeats a late task | The late work is at the banks, and a bank has one machine |
| Collectors on routes for up to 32 banks | `mixed` made 196, 224 and 197 steps per minute with them, and 200, 218 and 217 without |
| 16 parts for up to 32 banks | `mixed` made 202, against 213 and 222 |
