# Fused layers above 16,384 rows

## Problem

A step of 16,385 rows moved 2.5 times the bytes of one with 16,384, in 39 rounds instead of 15. The gradient of a
[fused](fused-layers.md) layer is `t * v`, where `t` is a sum over the batch. It has 61 bits: 15 for the inputs, 20 for a weight, 7 for the loss gradient's resolution, 5 of room,
and 14 for the rows. One more row left 6 bits of resolution, so the planner chose a truncation per row.

## Options

| Option | Result |
|---|---|
| Accept 6 or 5 bits | Not built. The dither noise would be up to 4 times the `t` of docs/numerics.md |
| Sum `t` in groups of 16,384 rows | Not built. The groups' products still meet in one word, so each needs a truncation, and each group needs its own sum and range check |
| Round the batch's `t` once, before it meets a weight | Chosen |

`t` itself has only 41 bits, so it has room to grow. The plan keeps every scale and row limit of 16,384 rows, widens the ring and the limit on the sum by
`term_shift` bits (1, or 2 above 32,768 rows), and rounds `t` by as many. That is one truncation per parameter, whatever the batch size.
The limit on the sum is one unit lower, which covers the norm of the rounding error. The integers are no longer those of the layer-by-layer pass, so the reference fuses too, as it does with headroom.

The planner tries a shift of 0 first, and another only from setup version 6.

## Measurements

The benchmark job with 4 banks, one worker per server and 8 steps, on one busy host. Bytes are those of step 6. CPU seconds are those of the whole
`local` command, with its start, and each is a single run.

| Batch | Plan | Banks to orchestrator, MB | Back | Between the servers | Rounds | CPU seconds |
|---|---|---|---|---|---|---|
| 16,384 | Fused | 48.7 | 22.6 | 134.8 | 15 | 36.8 |
| 16,385 | Truncating | 162.3 | 33.6 | 313.1 | 39 | 51.6 |
| 16,385 | Fused | 49.4 | 23.1 | 137.3 | 16 | 36.1 |
| 40,960 | Truncating | 399.7 | 84.1 | 763.2 | 39 | 108.7 |
| 40,960 | Fused | 119.2 | 59.2 | 331.3 | 16 | 66.5 |

Both new runs had the reference's digest. So had the `private` and `fraud-team` profiles at 33,000 rows with two workers.

Of 3,000 planned jobs (batch size, cut width, optimizer, loss, `gradient_scale`, clipping), none that was fused or had 16,384 rows changed its scales, none became refused, and 45 became accepted.

## Costs and misses

- This first plan had the gradient limits of 16,384 rows. The limit on the mean was often half of the truncating plan's, and down to 3% with Adam and a class weight of 1,000.
  That [ended jobs that had trained](bugs/large-batch-gradient-limit.md), so `term_shift` is now larger. The measurements above precede that change.
- A cut wider than 512 can still truncate in a large batch, as it does at 16,384 rows.
- ADOPT with a `pos_weight` of 30 still truncates above 16,384 rows, with the same scales as before.
