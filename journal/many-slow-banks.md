# Many slow banks: two connections per bank

## Problem

`continental-200` made 58 to 70 steps per minute, where its links allow about 130. [The first trace](where-the-time-goes.md#200-banks) had 90% of the
banks' terms at the workers after 638 ms, and the last after 1,027.

**Wrong guess: less computation cannot help, because the banks are idle three quarters of the time.** The last bank was nearly always one of about a dozen whose hosts withheld 30% to 55%
of their one core. Where a stage was over 150 ms late, the excess was about the time that the host had withheld during it. A test on 180 idle machines showed that
a host withholds more the more a machine computes. On the 16 worst, the stalls above 20 ms added up to about 40 ms in 6 s of sleeping, and to about 440 ms with bursts of 5 ms.

A bank with 15 rows used about 200 ms of processor time per step under the tracer, and 150 without it. Its process had 65 of those, and the tunnel most of the rest. It sent 190 packets per step, where
its data needs 30, over 32 connections. The link meter's rounds were over a quarter of them.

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
| Each bank has a fixed sequence of candidate workers | A greedy placement, which moved most banks at each change of a weight, and took 8% of a small bank's process time |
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

Larger fragments were not kept, because the kernel now paces most bytes. The runs do not resolve the gain of the new test for slow banks, and the last bank's shortcut was not timed by itself. [Later runs](release-rates.md#each-changes-gain) turned off each of them.

## Results

7e98705e alternated with 0c1e8b0 on machines C, without the tracer. The ratios include the 64-bit sums. [Other machines](release-rates.md) later gave lower ones for `continental-200` and `mixed`.

| Profile | 7e98705e | 0.3.0 | Median ratio |
|---|---|---|---|
| `continental-200` | 85, 93, 101 | 72, 74, 72 | **1.25** |
| `continental` | 96, 96, 100 | 98, 101, 106 | **0.95** |
| `mixed` | 232, 197, 219, 228, 242 | 227, 236, 221, 260, 244 | **0.99** |
| `regional` | 294, 269, 299, 377, 297, 336, 350, 373, 354 | 324, 294, 294, 320, 345, 352, 362, 388, 440 | **0.96** |
| `regional`, private | 467, 474, 480 | 410, 485, 468 | **1.03** |

On one host, it made 895, 872 and 877, against 869, 907 and 887. With three banks at half speed, `continental` made 96, 89 and 99.

| Profile | Ratio of each pair | Median | Required | Goal |
|---|---|---|---|---|
| `continental-200` | 1.18, 1.25, 1.40 | 1.25 | 1.25: met, without a margin | 1.9 |
| `continental` | 0.99, 0.95, 0.94 | 0.95 | 1.05: **missed** | 1.27 |
| `continental` with three banks at half speed, against its own rate | 1.00, 0.93, 0.99 | 0.99 | 0.85 | 0.95 |
| `mixed` | 1.02, 0.83, 0.99, 0.87, 0.99 | 0.99 | 0.95: see below | 1.2 |
| `regional` | 0.91, 0.92, 1.02, 1.18, 0.86, 0.96, 0.97, 0.96, 0.81 | 0.96 | 0.95: see below | 1.2 |
| Private | 1.14, 0.98, 1.03 | 1.03 | 0.95 | 1.2 |
| The longest gap after a fall to 10 Mbit/s, over the steady 1.8 s | 1.6, 2.0, 1.6 | 1.6 | At most 2 | 1.3 |
| One host | 1.03, 0.96, 0.99 | 0.99 | 0.95 | 1.2 |

**`mixed` and `regional` are at the required ratio, and the pairs cannot say on which side.** Five earlier pairs of `mixed`, with prototypes that hardly differ for 14 banks, gave 0.80, 0.92, 0.93, 0.95 and 0.96. In their traces, a slow bank's term
takes 16 to 20 ms longer, of about 240. The first five pairs of `regional` had a median of 0.92, and four more were run for that reason. Those also had fb5845cd, with 356, 352, 390 and 375 steps per minute. So the later changes, among them
the [overload detector](link-fall.md), may cost `regional` about 5%, although its median steps differed by 1% in three of the four. That was not traced.

**Why `continental` misses.** With 40 slow banks there is little tail to remove, and the chain has grown. In traces on the same machines:

| The three largest slow banks, ms after the previous step's last term | 0c1e8b0 | The chosen variant |
|---|---|---|
| The sum has arrived | 72 | 69 |
| The activations are at the workers | 175 | 175 |
| The results have arrived | 305 | 305 |
| The term is at the workers | 524 | 544 |
| The last of all terms is there | 618 | 582 |

Their terms take 233 ms, of which the link needs 230. Without the tracer, 0c1e8b0's median step was 540 to 583 ms, so 1.05 needs 515 to 555 ms: about the chain of 544 with no tail at all.

## BBR

A connection that carries one part per step never leaves BBR's first phase. One that carries half of a term does, and then sends at 0.75 times its rate in one round trip of eight, and
at four packets per round trip for 200 ms in every 10 s. With 60 banks, some bank's term took 240 to 270 ms instead of 180 in most steps. With packets of 1,500 bytes, four packets are next to nothing.

Selecting Reno and then BBR again restarts it, and keeps the window. A connection does that when a paced burst starts and nothing is unsent. A path that is really slower keeps bytes
unsent, so BBR then runs on. The slowest term of a step took 250 and 238 ms from the bank to the workers with restarts, and 286 without. The steps of those runs did not differ.

## The cost

Two connections are fewer than ten, so under CUBIC with random loss they carry less. The independent `links` test [measured](two-connections-with-loss.md) 22% to 32% fewer steps at 0.1% loss, and half at 1%. The owners [now collect](bugs/two-connections-with-cubic-and-loss.md) on such a path.
Under BBR, or without loss, the new path was faster in the same test.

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
