# One send scheduler per link

Up to [the port](#the-port-onto-d26514a), this entry describes commit 05ad4cc, which was never released. [The estimator has changed since](link-meter.md).

Rates are steps per minute from the first commit to the last, and every run had the reference's digest. Runs have 14 to 60 steps, so
the slow first steps count. "Cluster" means separate virtual machines with 60 KB packets and BBR, whose speeds differ by up to a factor
of two; compare only figures of one column. "Emulator" means [`benchmarks/emulated_job.py`](link-emulator.md) on 10 cores of a busy machine.
Identical runs differed by up to 8% in both, so a smaller difference between single runs shows little.

## The problem

With the four smallest banks on 100 Mbit/s (`mixed`), 6bd944d made 123 against about 340 on `regional`. Each of a bank's 16 connections
assumed the whole link. Together they overflowed it, and all parts of the bank's term arrived at the end, so no sum could return
while another part went up. Receipts, paced material, priorities per connection and spread sums each treated one symptom. A patch that
sent in order at a given rate made 172 and 182.

## The design

[Architecture](../docs/architecture.md#links) lists the parts. The main choice was the source of the rate:

| Option | Result |
|---|---|
| The operator gives it | Only as a cap. A link's free capacity changes |
| TCP's estimate per connection | [Used before](send-priorities.md). It cannot see the queue that the connections share |
| The delay to one peer | Not built. One slow worker would look like a slow link |
| The smaller one-way delay to two parties, with the kernel's arrival times | Chosen. On the cluster, it found 96 to 99 Mbit/s up and 89 to 99 down for a link of 100, and no limit at the workers |

Only a link with a queue shows its rate, so a node sends at 1.1 times the estimate, and at 0.85 times while the queue exceeds 20 ms.

## Each mechanism's own gain

Each row turns off one mechanism, on `mixed`. The cluster ran prototypes of ea7edc4 on two sets of machines. The emulator ran e0af02f
with `--links mixed --silos 6 --batch-size 1400`, which has two slow banks with about the cluster's rows.

| Variant | Cluster 1 | Cluster 2 | Emulator |
|---|---|---|---|
| 6bd944d | 123 | | |
| Everything | 199, 214 | 224, 226 | 250, 245 |
| No measured rate, and so nothing that depends on it | | | 121, 125 |
| Parameter tasks ignore the banks' rates | | | 211, 200 |
| No window on the bank's downlink | 227 | 196, 173 | 223, 208 |
| A bank starts unpaced, not at 100 Mbit/s | | | 225, 232 |
| Four parts of the sum, one per worker, in place of six or more | | | 231, 237 |
| Chunks of 144 rows at a slow bank, in place of 48 | 215 | 187 against 196, without the window | 239, 239 |
| The term of the server sum waits for the loss gradient | 187 | | |
| Material is dealt at once, without the timer | | | 244, 250 |

- **The window's first version lost** (cluster 1). The present one also bounds the awaited parts, because parts that wait for another slow
  bank become ready together. Without it, the median step is 3% longer, and the longest 0.45 to 0.60 s against 0.32 to 0.35.
- **Starting paced** gains only in the first steps: the longest takes 0.32 to 0.35 s against 0.68 to 0.69.
- **Short chunks** gain 4% on the emulator, where the median step is 231 ms against 243. The cluster's runs do not resolve that.
- **The dealing timer gains nothing on `mixed`**, where priorities already order the bytes. It stays for the links that priorities do not reach.
  On `constrained`, the emulator gave 123 against 118. On `regional`, whole runs show no gain (300 and 293 against 313), but variants that
  alternated within a run [put a delay of the material at 6 to 9 ms per step](fixed-chain.md), and the timer level with that delay. This is the weakest evidence here.

## A server's full link

The first prototype made 105 to 118 on `constrained`, against 127 for its base, with about four times the retransmissions. **Wrong guesses:**
the meter (105 without it), the workers' pacing (111 without), direct reveals (107 without) and short chunks (110 without). No single
switch helped, because the trace showed three losses:

1. With both servers' links full, every bank measured its share, 100 to 300 Mbit/s, as its own link. Most were then treated as slow, and
   got 67 chunks in place of 38. A bank now counts as slow only if it also finishes late.
2. Those low rates made the timer deal at once, so the material competed with the activations.
3. The spread sums were gone. Each worker paced at its own estimate, and together they kept a queue in front of the update's rounds, which took
   130 ms in place of 95.

6fa47b9 was level with 6bd944d again. To bound the third loss, the workers then got a fixed rate. These variants all had direct reveals for every bank, long
chunks and no window:

| 6fa47b9, cluster | Steps per minute | Retransmissions |
|---|---|---|
| 6bd944d | 122, 129 | 357, 601 |
| Unchanged | 128, 128 | 235, 255 |
| Variants: the measured rate | 117, 125 | 411, 325 |
| 110 Mbit/s per worker | 136, 137 | 112, 131 |
| That, and banks paced at 2 Gbit/s | 134, 137 | 66, 52 |
| That rate, and the banks deal at 30% to 65% of a step | 140, 139 | 43, 35 |
| That dealing time alone | 118, 118 | 256, 492 |
| That rate, and all banks deal at half of a step | 144, 108 | 36, 106 |

A sender below its link's rate cannot measure it. So `worker/sum_pacer.py` uses the download rate, and gives the sums a fraction of the time
for which a step occupies the downlink. The first version took the median of 7 attempts, and left 180 to 440 drops per emulated run where the fixed rate
left about 10. We suspected that the limit switched itself off as the queues shrank. Keeping it for 32 attempts made the rate steady, but removed few drops;
it still needs 3 to 7 steps to start.

Meanwhile the [narrow upload](fixed-chain.md) halved the activations, and with them the gain from staggering the banks:

| Fraction | Cluster, e0af02f | Emulator, 523a89a |
|---|---|---|
| 6bd944d | 128 | 123, 126, 128 |
| No limit | 129 | 125, 123, 118 |
| 0.3 (chosen) | 132 | 126, 126, 125 |
| 0.45 | 123 | |
| 0.6, near the fixed rate's optimum before | 124 | |

So the limit now gains only 2% to 3%, in each of four pairs, and `constrained` is level with 6bd944d.

## Fast links

| e0af02f | With the scheduler | No measured rate | Unpaced start | 6bd944d |
|---|---|---|---|---|
| `regional`, cluster, 44 steps | 300, 293 | 309 | 313 | 284 |
| Its second half | 384, 342 | 389 | 346 | 316 |
| `regional`, the first prototype, 60 steps | 359, 327 | 333, 341 | | |
| `sweep`, cluster | 574 | 519 | | |
| `intercontinental`, cluster, 14 steps | 66 | 71 | | |
| `intercontinental`, emulator, 5 banks, then 523a89a | 59, 63, 60 | 57, 63, 63 | | 65 |

The differences are within the noise, but starting paced may cost a fast consortium about 0.4 s, once. On `distant`, the first prototype made 73 against 46 for 2c5c32f.

## Other networks

Emulator. The first two rows have its default `mixed` job. Its thread cannot forward that job in packets of 1,500 bytes: it became the one link that all
parties share, and the scheduler lost there (50 against 62 with BBR, 51 against 61 with CUBIC). So the other rows have 3 banks, batches of 256,
a first layer of 64 units, and links of 60, 60 and 15 Mbit/s that lose 0.1% of the packets.

| Links | 6fa47b9 | 6bd944d |
|---|---|---|
| BBR | 286 | 164 |
| CUBIC | 270 | 150 |
| 1,500 bytes, loss, BBR | 49; 46 with 523a89a | 25; 25 |
| 1,500 bytes, loss, CUBIC | 43; 42 with 523a89a | 26 |

One bank's link changed in mid-run, in both directions (e0af02f):

| Mbit/s | 1,000 | 100 | 25 | 1,000, first 25 steps | Next 20 steps | Longest gap |
|---|---|---|---|---|---|---|
| BBR | 481, 496, 508 | 197, 229, 236 | 63, 66, 63 | 364, 347, 357 | 454, 557, 469 | 2.0, 1.6, 1.9 s |
| CUBIC | 454 | 223 | 69 | 372 | 416 | 1.2 s |

The estimate follows a drop in about 2 s, and rises from 25 Mbit/s to no limit in about 4. With 6fa47b9, the drop to 25 aborted an attempt in one
of two runs: the bank's Pings went unanswered on its overloaded link, and it reported two workers as unreachable. A bank now
reports no silence that its uplink's congestion explains (`runtime/congestion_detector.py`), and these four runs had no abort.

A bank with two processes and `--max-upload-mbit 40` put a median of 40.7 Mbit/s on a link of 1,000, and at most 42.6 in any 250 ms, headers included.

## The roofline, and the next steps

**`mixed`.** A small bank's uplink carries 2.1 MB per step, which is 167 ms. Its dependent chain is longer: 15 ms of activations, 23 ms of `u`, 95 ms for
its term, 12 ms for the sum's last part and two round trips make 185 ms, or 325 per minute with free computation. With the servers' rounds and the bank's
computation, we estimate 230 ms. On the cluster, e0af02f's median step took 244 ms with one slow bank (224 per minute, 248 in the second half), and 257 ms with
four (219, 237). The term is half of the chain, so the next gain needs fewer bits per word of the silo sum.

**`constrained`.** A server receives 48 MB per step, which allows 156 per minute. Its downlink is nearly idle for the 100 ms of the update, and 12 MB of material
arrive later, while the rows' rounds need the link. Only the server sees all senders, so it should grant the banks their time for material, as a bank does for
its sums. That would also end the banks' mistaking the servers' links for their own.

A slow bank still deals parameter tasks until its first rate report arrives. With Adam and an uplink of 50 Mbit/s, runs had a longest gap of 1.4 to 4.1 s.
The link of 15 Mbit/s had one of 3.1 to 6.2 s, against 3.1 to 3.3 with 6bd944d. We suspect those first steps and the initial rate of 100 Mbit/s, but did not trace them.

## The port onto d26514a

| Subject | Change | Reason |
|---|---|---|
| Backpressure | The [16 MB and 128 MB limits](bugs/send-queue-retry-loop.md) cover the scheduler's queue, but not its held sums | A bank releases a held sum only after its rows' results. Counting it would deadlock a sum above 128 MB. Found by reading |
| `MemoryError` | The scheduler fails only the connection whose fragment was lost | Its thread would have ended, or raised the error in the sender of another connection |
| Short chunks | `ChunkPlan.shorten_chunks` derives them from the plan of the [row budget](row-budget.md) | A fixed 48 rows could exceed that budget |
| Parts of the sum | Embeddings are split like layers | Larger parts serve only sparse terms, which are not ported |
| Congestion | The detector feeds `Pong.is_stalled`, with d26514a's timeouts | There are no link reports. [Its measurements](streaming.md) are from 05ad4cc |
| First dealers | For 3 steps, a bank without a report and below the mean row count counts as slower, by the square of that ratio | It dealt until its first report. The rule is that of 05ad4cc's streamed jobs. Not timed by itself, and it does not help a large bank on a slow link |
| Checkpoints | They go to the smallest bank with 200 Mbit/s, or else to the fastest | 05ad4cc chose the smallest if all were slow. Not timed |
| `worker/sum_pacer.py` | Not ported | It gained 2% to 3% |

Emulator, on a host with a load of 25 to 50 on 32 cores: 6 banks, batch 1,400, 40 steps, and every digest correct. "Full server links" has
400 Mbit/s and 20 ms for every party, with one machine per server. It stands in for `constrained`. The trees of a row alternated.

| Links | Tree | Steps per minute | Compared with | Steps per minute |
|---|---|---|---|---|
| `mixed` | The scheduler, without compiled circuits | 234 | d26514a | 138 |
| Full server links | The same | 111, 113, 109 | d26514a | 114, 113, 110 |
| Full server links | That, with d26514a's spread sums | 112, 109, 110 | Without them | 107, 109, 109 |
| Full server links | The scheduler and compiled circuits | 114, 111, 112 | d26514a | 111, 111, 112 |

On full server links, the scheduler alone had 1,100 to 1,400 drops per run, against 260 to 370. **Wrong guess:** that the spread sums had prevented them.
With those restored, 1,200 to 1,400 remained, and the median gain was 1%, so they stay deleted.

The largest of 4 banks fell from 1 Gbit/s to 10 Mbit/s with 60 KB packets, for 18 steps of the main job. That one run had no abort, and a longest gap of 7.3 s.
05ad4cc's heartbeat aborts were seen with a streamed job, which has more uploads in flight. d26514a also limits TCP's retransmission timeout to 1 s on Linux 6.15
and later. We did not separate the two causes.

The strict xfail test of a silent link's failover began to pass, although that limit is unchanged. The abort follows the cut after about 1.5 s or 2.5 s,
depending on the cut's time within a step. The test now tries several times.
