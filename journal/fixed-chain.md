# The fixed chain of a step

This work was done on the unreleased commit 05ad4cc and then [ported](#what-the-port-changed). The figures before that section, and the
files in `experiments/`, belong to that commit's line.

## Problem

At 6bd944d, a sixteenth of the rows still took two thirds of a `regional` step, and more workers gained nothing. A regression of each
message's transit time on the traffic before it gave the cause: transit grew by 13 ms per MB in flight between the same two machines.
The test machines have one tunnel per pair of machines. Worker k of one server always paired with worker k of the other, so all rounds
used 4 of the 16 pairs, and one of those also carried the coordinators' openings.

## Method

Equal runs on these machines differ by over 10%, which hides most changes. So a prototype carried a variant number in the attempt, and
changed it every 5 or 7 steps of one run. The first step after a change was dropped. Every run's digest was right.

Runs 1 and 2 took listed variants in shuffled order, about 60 steps each. Their figures are means without the slowest tenth, with a
standard error of 2 to 7 ms. Later runs drew every factor independently, so that each factor has half of the steps. Their figures are
least-squares effects, after capping the step times at the 95th percentile.

## What each change gained by itself

Milliseconds per step of the benchmark job on `regional`, with 8 workers per server.

| Change | Run 1 | Run 2 | Runs 3 and 4 (1,024 steps, mean 162) | Kept |
|---|---|---|---|---|
| Routes spread over the pairs of machines | 161 to 152 | | | Yes |
| Owners spread too | 152 to 152 | | | Yes: one function places both |
| Split reveals: each server combines half of the rows | 152 to 144; without direct reveals 150 to 140 | | | Yes |
| Narrow upload at every bank | | 160 to 149 | -5.0 ± 1.3 | Yes |
| Narrow upload at the two largest banks only | | 160 to 157 | | No |
| Direct reveals, on top of split ones | 140 to 144 | | +0.1 ± 1.2 | No |
| Chunks of 96 rows in place of 144 | | 160 to 158 with 72 rows | -4.9 ± 1.7 | Yes, for fused layers on several machines |
| Routes of 128 rows in place of 256 | 152 to 155; 144 to 150 | | -2.7 ± 1.7 | No |
| Routes of 80 or 90 rows; of 56 | | 160 to 155; 160 to 158 | -6.1 ± 1.8 | No |
| Pads and masks drawn before they are needed | | 155 to 160 | -1.6 ± 1.2 | No |
| A fixed delay of the next step's material | 150 to 144 | 169 to 160 | +0.4 ± 1.2 against the dealing timer | No |
| The state goes to the coordinator 60 ms later | 150 to 148 | | | No |
| Probes every 40 ms in place of 12 | 150 to 149 | | -0.5 ± 1.2 | No |
| A bank's term of the server sum leaves later | | 160 to 158 | | No |
| That term goes whole to one collector | | | 0.0 ± 1.3 | No |
| The two largest banks paced at 960 Mbit/s, in place of the fixed delay | | 160 to 165 | | No |
| A worker yields between the banks' copies of a sum | | | +0.6 ± 1.3 | No |
| No cached intermediates | | | -0.9 ± 1.2 | [Open](#cached-intermediates) |
| Rows on 12 workers; on 16 (run 4 only) | | | -2.2 ± 1.6; -2.3 ± 1.6 | The operator's choice |
| Owners on workers 8 to 15 (run 4 only) | | | -0.1 ± 1.3 | No |

Whole runs of 100 steps with an early prototype gave 356, 381 and 377 steps per minute with BBR, 385 with Reno and 358 with CUBIC,
against 315 for 6bd944d. So the congestion control stays the system's.

**Slow first steps.** In runs 1 and 2, 6 of the 20 commit gaps after the first step exceeded 340 ms. With receive buffers that start at 1 MiB, none
of 40 did, in four runs on other machines. The likely cause is that the default 128 KiB hold only two of these machines' 60 KB segments.
Later stalls of about 300 ms remained: run 3 had 15 in 650 steps, and run 4 none.

**Direct reveals** had a padded share go from each server to the bank. They saved a round and doubled the download, and needed a seed
that both servers knew. A split reveal keeps the round, but half of the bytes cross each hop on each path. On `constrained`, direct
reveals changed a step of 455 ms by -13 ± 12, and the narrow upload by +3 ± 10 (77 steps). They are `experiments/direct-reveals.patch`.

**Wrong guess:** [that a narrow upload would not pay](sharded-data-path.md#considered-not-built). Only the low bits of the
activations wait for the silo weights, and the other bytes travel with the material, a step ahead.

## Result on several machines

Commit 5c95768 made 388, 384 and 365 steps per minute on `regional`, in turn with 283, 346 and 309 for 6bd944d, in runs of 100 steps.
The ratios are 1.37, 1.11 and 1.18. With 16 workers it made 370.

Distance alone allows about 1,100: the silo weights' cycle has four trips of 10 ms and six rounds of 2.5 ms. The largest bank's uplink
allows about 880, for 8.5 MB per step. In a traced step of 137 ms, the critical path had 90 ms in transit, 36 on processors and 12 asleep
or preempted. So most of the rest is transit beyond the links' delay. The traffic model did not finish within the 15 s that it was given.

With the servers 60 ms apart and deep server layers, on the link emulator with 4 banks, 54aa3be made 66.6 and 66.0 steps per minute, and its parent
67.2 and 68.3. The likely cause of that 1% to 3% is the round that direct reveals had saved.

## Cached intermediates

They save rounds of the update, which gains nothing measurable on `regional` or one machine. They stay for distant servers, where all five
comparisons below favor them, by 1% to 6%; each alone is within the noise. Adam and private jobs on `regional` were not timed without them. Beside the rows in the other tables:

| Set-up | With | Without |
|---|---|---|
| `regional` with clipping, ms per step | 295 ± 12 | 271 ± 11 |
| The benchmark job with the servers 60 ms apart, ms per step | 510 ± 20 | 541 ± 22 |
| The same on the link emulator with 4 banks, steps per minute | 122.0, 119.2 | 120.2, 118.2 |
| That with clipping | 52.7, 52.8 | 52.4, 52.3 |

## One machine

Steps per minute in turn with 2c5c32f, on 32 Zen 3 cores, with 250,000 rows and seed 29. Every digest was right.

| Job | Steps | 5ed0084 | 2c5c32f | Ratios | Median |
|---|---|---|---|---|---|
| SGD | 120 | 367, 728, 739 | 494, 512, 546 | 0.74, 1.42, 1.35 | 1.35 |
| Adam | 90 | 426, 379, 492 | 231, 328, 415 | 1.84, 1.15, 1.19 | 1.19 |
| `wide` | 40 | 251, 227, 280 | 76, 121, 159 | 3.29, 1.88, 1.77 | 1.88 |
| `many-silos` | 30 | 97, 155, 205 | 57, 101, 124 | 1.69, 1.53, 1.65 | 1.65 |

The host was busy. It withheld 610, 208 and 71 CPU seconds from the three rounds of 5ed0084, and 1,223, 437 and 42 from those of
2c5c32f, each of which used about 2,000. On a quiet host, a draft of 54aa3be gave 883 and 840 against 531 and 579 with SGD, 600 against
391 with Adam, and 182 against 146 with 1,000 silos.

Variants were drawn within one run, as above, with 10 workers, on top of ffb3ffb. Effects in milliseconds per step:

| Change | SGD (275 steps, mean 76) | Adam (194 steps, mean 101) |
|---|---|---|
| A bank's term of the server sum goes whole to one collector, with fewer coroutines per sum (`experiments/whole-server-terms.patch`) | +0.5 ± 0.8 | -2.4 ± 1.6 |
| Pads and masks drawn before they are needed | -0.8 ± 0.8 | -1.2 ± 1.6 |
| Chunks of 144 rows in place of 384 | +4.5 ± 1.1 | +5.7 ± 2.5 |
| Routes of 200 rows in place of 256 | +1.9 ± 1.1 | +2.8 ± 2.5 |
| No cached intermediates | +0.5 ± 0.8 | -0.4 ± 1.6 |

None was adopted. The whole terms save about 100 messages and 200 keystreams per step, which was expected to show.

- **A loss on `wide`.** An early pair gave 264 against 135 for 2c5c32f, a ratio of 1.96 where 6bd944d had 2.14. The banks took 1,604 ms of
  processor time per step, against 1,285 for 6bd944d beside it. To save memory, large terms returned their pages when they were cleared,
  and the silo gradient faulted them in again in each step. Only the server term does so now.
- **Huge pages for Python's objects** (`PYTHONMALLOC=malloc` with `glibc.malloc.hugetlb=1`) were meant to help 1,000 silos with their
  cold caches. They gave 133, 165 and 163 steps per minute, against 189, 133 and 162. The host withheld over 100 CPU seconds in both runs of
  133. They cost 3 MB per silo, and were not adopted.

## What the port changed

- **Spread pairs need worker weights.** Without them, a worker connects only to the peer with its index. So the orchestrator sends
  `worker_machines` only beside `worker_weights`, and every party refuses an attempt with the first alone.
- **96 rows are only the upper limit** of a chunk. Each route's memory budget still applies.
- **The reveal seed is gone** with the direct reveals. The key checks lost their one exception for a key that both servers know.
- **A job with its loss on shares has no narrow upload**, as in 05ad4cc.

The changes were not timed one by one again.

**More bytes between the servers.** 05ad4cc sent 42 MB per step on `regional` where d26514a sent 34, and 135 against 93 on `continental`.
The circuits are not the cause: a parameter's exchanges fell from 44 bytes to 42. Without direct reveals, a row costs 7,528 bytes in both.
Of those, 2,760 are the padded share of `u`, which a direct reveal sent to the bank and not to the other server.

| | Rows per step | MB of that share | Measured difference, MB |
|---|---|---|---|
| `regional` | 4,096 | 11.3, or 7.8 without the largest bank | 8 |
| `continental` | 16,384 | 45.2 | 42 |

A bank got direct reveals only if it did not finish late, which fits both differences. This is a count and not a trace. The banks'
downloads fall by the same bytes. If the link between the servers becomes the bottleneck, direct reveals are the first trade to try again.
