# ADOPT: an adaptive optimizer whose root leaves the chain

The sections before "What the port changed" describe commit 05ad4cc, which was never released. Their paths refer to that commit.

## Problem

Adam's update has 17 dependent rounds between a step's gradient and the next weights, and momentum SGD's has 5. The other 12 square the
gradient and take an inverse root. On `regional`, that made `fraud-team` 221 steps per minute at 6bd944d, against 344 for the benchmark
job. ADOPT (arXiv 2411.02853) divides by the root of the earlier gradients only, so the servers can take it while the rows are computed.

## Which definition

Test average precision on the simulated card data, in float32 PyTorch: layers 128-64-32-1, 3,000 steps, mean of three seeds.
AdamW gave 0.9655 with `lr` 0.01 and 0.9622 with 0.003.

| Second moment | `betas[1]` | Root | `lr` 0.01 | `lr` 0.003 |
|---|---|---|---|---|
| The paper's: it starts as the first gradient's square | 0.9999 | Every step | 0.9560 | 0.9480 |
| The same | 0.999 | Every step | 0.9591 | 0.9578 |
| The same | 0.99 | Every step | 0.9628 | 0.9645 |
| The same | 0.999 | After steps 1, 9, 17 and so on | 0.9550 | 0.9573 |
| **Bias-corrected, as Adam's** | 0.999 | Every step | 0.9646 | 0.9613 |
| The same | 0.999 | After steps 1, 9, 17 and so on | 0.9598 | 0.9620 |
| The same | 0.999 | Every step up to 64, then every eighth | 0.9652 | 0.9614 |
| The same, from the gradients of the root steps alone | 0.999 | After steps 1, 9, 17 and so on | 0.9611 | 0.9619 |

With the paper's defaults, the first gradient dominates for 10,000 steps, so the product corrects the bias. The last row would save
the squares in seven steps of eight, but a rare category's gradient could then miss the second moment for a long time.

## On shares

- A lookup by the squares' exponent and seven mantissa bits gives two words: `factor = 1 / divisor` and `limit = clip_value * divisor`.
- The product of gradient and factor may wrap where the quotient is clamped. So the gradient itself is compared with the limit, in the
  three rounds that also round and multiply it (`multiply_saturated`).
- The rest is momentum SGD's code, with three more rounds.
- The squares are added after the weights are published, and the root is taken before the next gradient arrives.

With the fused layers' round and the publication, that is 8 rounds. Between roots, factor and limit are part of the stored state,
which has 7 words per parameter against Adam's 5.

| Claim | Test |
|---|---|
| Shares give the plain integers, also with extreme masks, at and between roots | `tests/unit/nn/test_optimizer_shares.py` |
| A cluster has the reference's digest across a restart and a continuation between two roots | `tests/cluster/training/test_adopt.py` |
| The silos' and the servers' updates agree with `Adopt` in `tests/support/torch_oracle.py`, which is float64 and shares no code with them | `tests/unit/nn/test_optimizer_silo.py`, `test_optimizer_server.py`, `tests/unit/reference/test_accuracy.py` |

## How often to take the root

`duotrain reference` on `benchmarks/card_job.toml`, test average precision for seeds 1 to 3. AdamW's mean is 0.9676.

| First roots | `root_interval` | Roots in 80 steps | Seeds | Mean |
|---|---|---|---|---|
| | 1 | 80 | 0.9678, 0.9680, 0.9674 | 0.9677 |
| Every step for 8 intervals (b54b534) | 8 | 66 | 0.9674, 0.9688, 0.9664 | 0.9675 |
| The same | 16 | 80 | 0.9681, 0.9681, 0.9673 | 0.9678 |
| After steps 1, 2, 4 and 8 (add9874) | 8 | 13 | 0.9659, 0.9687, 0.9665 | 0.9670 |
| The same | 16 | 9 | 0.9668, 0.9671, 0.9666 | 0.9668 |
| **An interval is at most a quarter of the steps so far** | **8** | 21 | 0.9680, 0.9674, 0.9663 | 0.9672 |
| The same | 16 | 20 | 0.9685, 0.9684, 0.9686 | 0.9685 |

The first schedule made a short run deal more material than Adam. **Wrong guess:** that doubling the intervals would be free. Two
seeds in PyTorch had said so, but six gave 0.9632 against 0.9641, and the product's rows agree. That is about one seed's spread, but the
slower growth costs only 8 more roots per run.

Speed on `regional` with add9874's schedule, in one run of 80 steps each:

| `root_interval` | Words dealt per parameter and step, in a long run | Words sent | Steps per minute | Median step |
|---|---|---|---|---|
| Adam | 61 | 21 | 243 | 235 ms |
| 1 | 90 | 27 | 251 | 224 ms |
| 8 | 52 | 14 | 269 | 201 ms |
| 16 | 49 | 13 | 278 | 198 ms |

In three longer runs, the root's step and the two beside it took 70 to 115 ms more in total. So an interval of 8 costs 5% to 7%,
and 16 would gain about 3%, with no worse accuracy on this data. So the default is 16. That gain rests on one direct comparison. Its cost is that
a gradient that grows suddenly is clamped, and not normalized, for longer. The figures below are for 8; [05ad4cc's final ones](release-measurements.md) are for 16.

## Against Adam: the target of 1.2 times is missed

`fraud-team` on `regional`, in steps per minute. Each row is two consecutive runs, with the reference's digests.

| Commit | Steps | Adam | ADOPT | Ratio |
|---|---|---|---|---|
| 61ad8cf with a larger receive buffer | 50 | 244 | 258 | 1.06 |
| The same | 80 | 243 | 269 | 1.10 |
| The same, with alternating variants | 555 and 464 | 254 | 293 | 1.15 |
| 4a54712 | 80 | 293 | 243 | 0.83 |
| The same | 80 | 249 | 238 | 0.96 |

Just before the last two pairs, ADOPT made 310 over 400 steps with alternating variants. The orchestrator's machine had about 40% steal
in all of their runs but the first, so their ratios are uncertain.

- **The bound is low.** The same job with momentum SGD made 303, or 1.24 times Adam. The banks' own chain then limits the step, and
  their sum is 2.0 MB against 1.2 MB in the benchmark job. The benchmark job's rate had suggested more headroom than exists.
- **Stalls hide the rest.** In the run of 400 steps, the median step took 171 ms and the mean 194 ms. 6% of the steps took over
  330 ms, as often between roots as at them. A small bank retransmitted most. The cause was not found.
- **Short runs take more roots:** 21 in 80 steps, against 10 later.

## Measured and rejected: pacing the state

At 61ad8cf, the coordinators' opening of the state took 85 ms, and [leaving the state out](adam-chain.md#what-each-resource-costs) shortened
a step by 22 ms. So a prototype sent it in fragments of 56 KB over 80% of a step (`experiments/update-variants.patch`).
By then the workers' pairs [avoided the coordinators' path](fixed-chain.md), and the bound was gone too. These are least-squares effects
of variants drawn every 5 steps:

| Variant | Change of a step, ms |
|---|---|
| Paced over 150 ms (461753b, 330 steps) | 0 ± 6 |
| Paced by the measured step time (4a54712, 400 steps) | -3 ± 7 |
| No state at all | +4 ± 6 |
| The state leaves a worker once its rows have their weights; 25 ms after that | -2 ± 5; +11 ± 6 |
| Material dealt 30 ms earlier | +10 ± 7 |

## Next steps

1. Log `TCP_INFO` at the dealing banks during a stall.
2. Deal a root's material over its whole interval. The dealing timer expects each step to upload as much as the previous one.
3. Reuse the rounding of `multiply_saturated` for the squares, which repeat it.

## What the port changed

- **No wide update.** ADOPT is an adaptive rule, so the planner's wide precision would have run Adam on the servers and ADOPT in the silos.
  `ServerOptimizer` now builds `FixedAdopt` at every precision, and the job is refused if that is too coarse.
- **Resolution checks.** ADOPT has Adam's limit on the gradient's resolution. Where the ordinary plan misses it, the planner lowers the gradient's bound
  with a norm check, as for a small `eps`. All 24 jobs that I tried were accepted: two depths, batches of 32 to 4,096 rows, class weights, row weights and clipping.
- **Decay.** The squares' decay is rounded to 12 bits, so Adam refuses an inexact factor below 0.25. ADOPT decays once per interval, so that
  check applies to `betas[1] ** n` for each interval length `n`.
- The state's rescaling for continued runs is not part of this port.

I did not repeat the measurements of speed and average precision. The throughput estimate counts a root in every step, so it is pessimistic.
