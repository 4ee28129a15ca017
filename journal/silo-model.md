# The silo model's range checks and passes

## Problem

The silo layers must never wrap, and whether a step is refused must not depend on the cut. Both
passes are on the critical path.

## Checks

A check on a chunk's gradient sum would depend on the cut, and is unsound after a wrap. So every
check reads one row, and a row may use 1 / `batch_size` of the sum's range. That is pessimistic when
a few rows dominate, which is why `gradient_scale` exists: with `pos_weight` 1,000, 22 fraction bits
for the row gradients were refused within 100 steps, and the default of 14 was not.

Each checked tensor gets one pass for its row maxima, 12 µs for 256 by 512 words. The norms are
computed only if maximum times the square root of the width exceeds the limit, which gives the same
verdict as always computing them.

A ReLU runs before its linear layer's rounding, so that a small positive value keeps its gradient.
This costs no extra pass.

## Cost

One core of a shared AMD EPYC machine, 10th percentile of 200 calls.

| Layers | Rows | Forward | Backward |
|---|---|---|---|
| 64-256-512 | 256 | 1,127 µs | 2,080 µs |
| Its matrix products alone | 256 | 837 µs | 1,625 µs |
| 64-256-512 | 64 | 330 µs | 555 µs |
| With a 12,288 by 8 embedding | 256 | 1,155 µs | 2,328 µs |
| With two dropout layers | 256 | 1,471 µs | 2,349 µs |
| With two LayerNorm layers | 256 | 1,840 µs | 3,143 µs |
| 16-32 | 4 | 10 µs | 10 µs |

Elementwise passes are 23% of the benchmark layers' time. That bounds the gain of a fused native
bias, ReLU and rounding kernel, which was not built, because it would be a second copy of the layers.

Keeping the ReLU signs as booleans lost: the comparison fell from 45 to 15 µs, but each of the two
products with them rose from 38 to 65 µs.

The loss gradient takes 25 µs for 4 rows and 28 µs for 300 (focal: 101 and 115 µs), so it is nearly
all NumPy call overhead.
