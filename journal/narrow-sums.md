# Narrow sums, and the order of a slow bank's terms

Narrow sums were [removed](bugs/overflow-reveals-fraud-row.md) after 0c1e8b0, which has their code and `benchmarks/sum_widths.py`.

## Problem

Whatever its rows, a bank uploads its term of the silo sum (1.19 MB in the main job) and of the server sum (0.35 MB), and downloads
the silo sum. At 50 Mbit/s the silo term takes 190 ms. It is on the step's critical path: `timing.jsonl` shows `silo_sum` about
190 ms after `server_sum`, in a step of about 510 ms.

## How many bits

A commit does not wait for a bank to unmask the sum, so each bank checks its own term against a share of the range. The table has the
width that would have sufficed under three divisions of the range. It is the maximum over all banks and steps of the main job's
reference, on 3 million rows.

| Banks, batch, steps | Largest term | Equal shares | By row count | Half equal, half by row count |
|---|---|---|---|---|
| 14, 4,096, 800 | 41.0 | 44.8 | 45.7 | **44.8** |
| 60, 16,384, 300 | 40.6 | 46.5 | 46.0 | **45.2** |

Equal shares fail in the first steps, when a term grows with its rows. Shares by row count fail later, when one fraud row with a
heavy-tailed feature dominates a small bank's term. The mixture loses at most one bit against either.

The width is 48 bits, which leaves a factor of 7 with 60 banks. Each further bit costs 3 ms at 50 Mbit/s. **A billion rows were not
run.** Their outliers are larger, and so is the need with more banks, by about one bit per doubling. Such a run may overflow, and then has the earlier rate.

The width later became a function of the job and the bank count, because [small batches overflowed on one fraud row](bugs/narrow-sum-overflow-shows-a-label.md).

## Design

| Question | Chosen | Rejected |
|---|---|---|
| What a record stores | The masked sum modulo 2^48 in 64-bit words, and `sum_bit_count` | The packed parts: they depend on the worker count, which may change at a restart. The unreduced words: their high bits hold carries, and a bank that downloads 48 bits could not check the digest |
| What remembers an overflow | The chain: no narrow step follows a step with full words | A file per node, which a takeover or an emptied disk would lose |
| Before that step commits | The bank refuses every narrow sum, whatever its term | |
| Sketches and the clip factor | 64 bits, also inside a part that starts with dense words | |
| Clipping under `defer` | 64 bits, because the servers square the sum on shares | Extending the shares first costs rounds and material per word |
| One host | 64 bits | Not measured: there is no link to relieve |

As a consequence, a run that has committed a step on one host, or under an earlier release, keeps full words.

## Measurements

`benchmarks/emulated_job.py --silos 5 --batch-size 512 --steps 50 --workers 2`, with three banks at 50 Mbit/s and 80 ms. Every digest was
the reference's. The machine was overloaded (a load average of 75 to 90 on 32 cores), so the four variants ran at the same time, four times each.
Their rounds drifted apart, and the last round of the faster two met a higher load.

| Variant | Steps per minute | Median step, ms |
|---|---|---|
| Before (8269d31) | 92.5, 93.5, 91.6, 89.2 | 593, 585, 637, 606 |
| Server term last (090f951) | 93.9, 94.1, 91.6, 85.1 | 603, 608, 644, 638 |
| **Narrow sums** | 104.6, 105.0, 103.5, 85.6 | 566, 552, 566, 690 |
| Both (2a64f9f) | 107.3, 105.6, 110.3, 88.0 | 551, 562, 535, 663 |

Narrow sums save each bank 0.295 MB per step in each direction: its terms fall from 1.53 to 1.24 MB, and its download from 1.19 to 0.89 MB. That is 47 ms
at 50 Mbit/s. The median run's median step was 34 ms shorter, and its rate 13% higher.

Two other set-ups could not rank the variants:

- Alternating runs at batch 1,024 followed the machine's load. The unchanged code took 512 to 670 ms. Narrow sums took 533 and 722 ms, and with both changes 484 and 610 ms.
- Links four times slower and longer, meant to hide that load, dropped over 3,000 packets per run and took 3.7 to 4.3 s per step instead of 2.

## The server term after the silo term: no gain

The guess was that the server term delays the silo term by 56 ms. 090f951 gave it a lower priority on uplinks up to 160 Mbit/s, and
`server_sum` still ended 190 ms before `silo_sum`. With fused layers that term depends only on the activations. So it already leaves behind
them, while the bank waits for `u` and its uplink is idle. Holding it back [had lost before](link-scheduler.md#each-mechanisms-own-gain). The commit was reverted.

Replacing the term by dealt material per row was not built. It would save bytes in the same idle time.

## Tests

The privacy tests found the cleared high bits of stored sums, as they should. They now shift a narrow word to the top of 64 bits before the same
statistical tests. The simulation has two mutants: a bank that skips its check, and parties that forget an overflow.

## Long runs

48 bits were chosen from 300 steps, and a billion rows take 61,000. `benchmarks/sum_widths.py` gives the width that each step needs, here for 60 banks, batch 16,384 and 25 million rows.

| Steps | Median | 99th percentile | Maximum |
|---|---|---|---|
| 1 to 500 | 42.3 | 44.6 | 45.6 |
| 1,001 to 1,500 | 43.0 | 44.9 | 46.3 |
| 2,501 to 3,000 | 43.8 | 46.5 | 47.2 |
| 5,501 to 6,000 | 45.2 | 47.4 | 48.9 |

**48 bits overflowed at step 4,328**, and in three later steps. The wrong guess was that rare outliers would be the cause. The whole distribution moves up, by 0.96 bits per doubling of the
steps, or 1.2 from step 1,500 on. Repeated epochs do not explain it: at batch 4,096, with no row used twice in 4,353 steps, the slopes were 0.8 and 1.1.

Above that trend, the top 5% of the steps have an exponential tail with a scale of 0.46 bits. Extrapolated, the probability of an overflow in 61,000 steps is:

| Width | 53 | 54 | **55** | 56 |
|---|---|---|---|---|
| Slope 0.96 | 58% | 10% | 1.1% | 0.1% |
| Slope 1.2 | 100% | 56% | 9% | 1.1% |

The width now has one more bit per doubling of `training.steps` above 512: 53 for the main job's 14,649 steps, and 55 for 61,000. At 50 Mbit/s, those 7 bits cost an estimated 21 ms per step,
against 47 ms for full words. A width that follows the current step would save only 1.4 bits on average, and every party would have to track it.
This is a tenfold extrapolation, for momentum SGD on synthetic data. Adam and warm starts were not measured.
