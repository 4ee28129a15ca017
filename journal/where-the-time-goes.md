# Where the time goes

## Questions

One machine cannot answer these, because 234 processes would share its 32 cores.

1. How long does the whole main job take after the fixes of 0.4.0, and why do some steps take twice the median?
2. With 200 banks, which messages make the last bank late?
3. What does each change gain there, and do the other profiles keep their rates? [Many slow banks](many-slow-banks.md) has that answer.

## Method

The profiles are those of [Performance](../docs/performance.md#separate-machines). The machines were virtual, with tunnels, BBR and packets of 60,000 bytes. None was selected, and each column has other ones.
Every bank had the reference's digest. `benchmarks/tracing` logged the messages and sampled each machine's counters. The main job was traced for 216 steps in its middle, and sampled throughout.

The limit is the chain of dependent messages at the links' rates, without any computation:

- `regional`: the largest bank's chain of 112 ms, from the [roofline](../docs/performance.md#roofline), times 14,649 steps.
- `continental-200`: the largest bank at 50 Mbit/s has 133 rows. Two round trips (160 ms), the servers' rounds (20), its results (60), its term (190) and the sum's last part (about 15) make 445 ms.

## The table

| | The whole main job, fb5845cd | 200 banks, fb5845cd | 200 banks, 7e98705e |
|---|---|---|---|
| Size | 14 banks, 60 million rows, 14,649 steps, 106 cores | 8 million rows, 60 steps, 362 cores | The same |
| Time, from the first start to the last model | 2,951 s | 72 s | 52 s |
| Steps per minute | 302 | 59 | 86; 85 to 101 without the tracer |
| Limit | 1,641 s | 135 steps per minute | 135 |
| Time over limit | **1.8** | **2.3** | **1.6** |
| The first commit after | 36 s | 10 s | 9 s |
| Half, 90% and all banks have the model, after the last commit | 0.4, 0.5, 0.5 s | 1.3, 1.6, 2.0 s | 1.4, 1.6, 1.9 s |
| One step: the fastest tenth, the median, the slowest 1% | 134, 188, 416 ms | 761, 1,009, 1,470 ms | 597, 670, 1,088 ms |

Milliseconds after the previous step's last term arrived, when half, 90% and all banks had finished. Each is the median over the traced steps.

| Phase | The whole main job | 200 banks, fb5845cd | 200 banks, 7e98705e |
|---|---|---|---|
| The previous sum is at the bank | 16, 22, 29 | 79, 219, 354 | 78, 86, 142 |
| Its activations are at the workers | 38, 52, 62 | 168, 296, 479 | 135, 166, 267 |
| The results are at the bank | 87, 110, 122 | 270, 381, 572 | 228, 278, 370 |
| Its term is at the workers | 117, 145, 166 | 524, 637, 1,027 | 466, 525, 673 |
| **The long tail, from 90% to the last** | **21** | **390** | **148** |

Shares of all cores. They cover whole steps, and so include the wait in the tail. The tracer and the sampler are part of them.

| Machines | Computing | Kernel, mostly sending | Withheld by the host | Idle | Disk busy |
|---|---|---|---|---|---|
| Main job: servers | 10% | 11% | 8% | 72% | 3% |
| Main job: the largest bank | 11% | 6% | 9% | 73% | 2% |
| Main job: the bank that was most often last | 16% | 15% | 33% | 36% | 3% |
| 200 banks, fb5845cd: servers | 7% | 11% | 6% | 76% | 1% |
| The smaller half of the banks | 9% | 10% | 6% | 75% | 0% |
| The bank that was most often last | 10% | 14% | 54% | 22% | 1% |
| 200 banks, 7e98705e: servers | 8% | 14% | 10% | 68% | 3% |
| The smaller half of the banks | 11% | 12% | 4% | 73% | 0% |
| The bank that was most often last | 11% | 15% | 46% | 29% | 1% |

What a median small bank waited for, in the 673 ms of a step at 7e98705e: 146 ms for its results, 232 for its term to pass its link, about 200 for the last bank, and 78 for the sum. It computed for 16 ms between those waits.

## The whole main job

The last bank was a slower machine in a third of the traced steps: a 2-core bank whose host withheld 33%. In a fifth it was the largest bank, which has the most rows. No fault occurred.

**The slow steps follow the hosts.** 1.9% of the steps took over twice the median. They have no period: modulo the checkpoint interval of 100, no step number had more than 7 of the 275. In windows of 5 s, the time that the 22 hosts
withheld explains 62% of the variance of the step time, and the linear fit gives 102 ms for none, which is about the limit. The tenths of the run made 263 to 329 steps per minute.

0c1e8b0 took 2,324 s on other machines. [Alternating runs](many-slow-banks.md#results) show how much of that difference is the code's.

## 200 banks

The last banks were slower machines, and nearly all of the tail was theirs. The five that were most often last at fb5845cd had 40% to 54% of their one core withheld, with stalls of up to 530 ms. None has over 50 rows.

**What now stands in the way.** At 7e98705e, the largest slow banks finish after 526 ms, which is 1.2 times the limit and 114 steps per minute. The other 150 ms are the stalls of whichever host is worst in that step: four of the six banks that were most often last had 28% to 46%
withheld. In a prototype without the tracer, a small bank used about 110 ms of processor time per step, of which its process had about 45. Most of the rest is the tunnel's, for 2.8 MB that every bank must move.
So 128 steps per minute need fewer bytes per bank, and each [option for that](many-slow-banks.md#not-built) gains little or breaks a promise.
