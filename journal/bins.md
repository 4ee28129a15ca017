# The encoding behind `data.bins`, and the recommended job

The sections before "What the port changed" were measured at commit 05ad4cc, which was never released.

## Problem

On the card transactions, a plain ReLU network lost to the four largest banks' own LightGBM. A fixed piecewise-linear encoding was known to
close the gap in PyTorch. Its exact form becomes part of every stored model, so it had to be chosen once, and had to work on other data.

## The form

All forms have 24 equal bins over ±3 standard deviations, beside the standardized value. With `p` the position within bin k:

| Form | A bin's input |
|---|---|
| Thermometer | `clamp(p, 0, 1)` |
| Zero at the mean | The same, minus its value at 0 |
| Signed | `2 * clamp(p, 0, 1) - 1` |
| Centered | `clamp(p, 0, 1) - 0.5` |
| Hat | A triangle around the bin's center |

Validation average precision in PyTorch float32, for 128-64-32-1 with AdamW and a cosine schedule; the mean of two seeds, which differ
by up to 0.01 on the card data. The card column has the range over the learning rates and decays tried, at 3,000 steps. "Small" is 5,492
rows of the Worldline and ULB card fraud data, and "synthetic" is 600,000 rows of the `demo` profile; both at `lr` 0.01.

| Form | Card | Small | Synthetic |
|---|---|---|---|
| No bins | 0.939 | 0.941 | 0.864 |
| Thermometer | 0.936 to 0.954 | | |
| Zero at the mean | 0.944 to 0.954 | 0.933 | 0.796 |
| Signed | 0.943 to 0.958 | | |
| **Centered** | 0.956 to 0.957 | 0.949 | 0.858 |
| Hat | 0.947 to 0.960 | 0.925 | 0.801 |
| Hat, twice as wide | 0.953 to 0.957 | 0.932 | 0.816 |

My guess was "zero at the mean": it is the best conditioned, and a null becomes all zeros. It overfits instead. Hats with 10% input dropout
gave the best card figure of this search, 0.961, and I nearly chose them, but they lose 0.02 and 0.06 on the other data. Of those tried on
all three, only the centered form costs nothing measurable where bins are not needed. Input dropout lowered the two thermometer forms that I tried it on.

One consequence: the bins of an all-null column are constant and not 0, so their weights train. `predict` therefore neutralizes such a
column through its standard deviation, not through its weights.

## The job

Centered form, card data, `lr` 0.01 and decay 0.2. Each row changes one thing from 24 bins, 128-64-32-1 and 3,000 steps (0.957).

| Change | Validation |
|---|---|
| 16 bins; 48 bins | 0.948; 0.960 |
| 128-1; 512-1; 128-32-1; 256-128-64-1; 64-64-64-32-1 | 0.939; 0.953; 0.954; 0.959; 0.952 |
| 8,000 steps; 6,000 steps of twice the batch | 0.958; 0.957 |
| `pos_weight` 4; second beta 0.99; clipping; 500 warm-up steps | 0.954; 0.956; 0.953; 0.955 |

With 6,000 steps, 48, 72 and 96 bins gave 0.963, 0.962 and 0.960. In fixed point with the loss on shares, 48 bins, 8,000 steps and three
seeds, 64-64-32-1 gave 0.9635 and 128-128-64-1 gave 0.9625, so the smaller one won. Pooled LightGBM has 0.959 on these rows. The test rows
were scored only for that final job: 0.9676.

## Other data

`duotrain reference` with these layers, `lr` 0.005, decay 0.3, default precision and one seed. No run exceeded a range limit.

| Data | Steps | Fixed point | Float64 | No bins |
|---|---|---|---|---|
| Small | 100 | 0.934 | 0.934 | 0.928 |
| Small, 3,200 passes | 6,000 | 0.916 | | |
| Small, without decay; with `pos_weight` 100 (batch 512) | 2,000; 1,000 | 0.933; 0.938 | | |
| Synthetic, 1% fraud | 1,500 | 0.831 | 0.844 | 0.835 |
| Synthetic, 0.2% fraud | 1,500 | 0.652 | 0.640 | 0.660 |
| The same with `pos_weight` 500 | 1,500 | 0.614 | | |
| Synthetic with 64 columns: 48 bins; 7 bins | 800 | 0.488; 0.590 | | 0.204 |

The `private` profile also runs all its 14,649 steps on 2 million rows within the default limits.

## Implementation

One integer division per feature, then a repeat, a subtraction and a clip in NumPy, per chunk. I had planned a C kernel and did not write it:
each added input also costs a row of a matrix product. ONNX computes the same integers in float64.

## What the port changed

- `bins = 0` becomes unset, which keeps the job hash without a list of omitted defaults. Bins without a numeric column are refused.
- An untrained column needed no code: its standard deviation makes the prepared value 0 before `append_bins`. The holdout's hash reads
  raw values, and the memory estimate reads `input_width`.
- The ONNX export's comparison for PyTorch modules built the first layer's input itself, and would have omitted the bins. It now calls
  `FloatModel.encode_rows`.
- The margin of the metrics' bounds grows with the bins that reach the servers.

The servers round a row relative to its norm, and `b` bins add about `sqrt(b) / 2` to every row's norm. The table has 10 heavy-tailed synthetic
columns, 1,500 AdamW steps of 512 rows, one seed, and 20,000 new rows, against the margin of a job without bins:

| Silo / server layers | Bins per column | Largest logit error | Relative to the margin | Rows outside | New factor |
|---|---|---|---|---|---|
| None / 64-64-32-1 | 0 | 0.0093 | 2.39 | 98 | 1 |
| None / 64-64-32-1 | 8 | 0.0082 | 2.11 | 79 | 3 |
| None / 64-64-32-1 | 48 | 0.0153 | 3.92 | 6,505 | 6 |
| None / 64-1 | 48 | 0.0038 | 0.98 | 0 | 6 |
| 64-64 / 32-1 | 48 | 0.0012 | 0.31 | 0 | 1 |

With the old margin, a third of the rows of the deep job with 48 bins were outside. The factor `ceil(sqrt(b) / 4)` covers each measured job
with bins, at the cost of wider bounds. The deep job without bins also has rows outside, which each bank's warning reports.
A later run of the deep job with 200 bins per column, and so a factor of 12, reached 0.67 of its new margin.

## Distances from PyTorch

An independent test found private jobs with bins far from PyTorch: 0.10 of the weights' movement for an Adam warm start, and 0.019 for `mse` with 256 bins.
To separate the causes, PyTorch replayed the ReLU signs of the fixed-point run (`tests/support/relu_replay.py`).

- **A biased rounding.** The owner multiplies a row by an integer `unit` and rounds halves up. Nearly every bin input is 0.5 or -0.5, so an odd
  `unit` raised all of them by half a step, and those errors added up over the layer. With bins, `unit` is now even.
- **ReLU switches** are the rest. Float64 itself separates as far in most of these jobs if its initial weights are rounded once to 15 fraction bits.

The table has a 16-1 model on 4 columns, 20 steps of 512 rows, and the range over four seeds.

| Job | Equal signs, any `unit` | Equal signs, even `unit` | Own signs, even `unit` | Float64, rounded once |
|---|---|---|---|---|
| `mse`, 256 bins, row weights, SGD | 3.9e-4 to 4.0e-4 | 2.2e-5 to 4.3e-5 | 2.1e-3 to 1.4e-2 | 3.4e-3 to 1.2e-2 |
| The same with Adam | 7.1e-4 to 7.0e-3 | 1.2e-4 to 3.3e-4 | 3.5e-2 to 0.10 | 6.7e-4 to 3.5e-2 |
| `bce`, 32 bins, Adam warm start | 5.7e-4 to 4.3e-2 | 2.4e-4 to 3.3e-4 | 2.5e-4 to 2.8e-2 | 1.5e-3 to 2.4e-3 |

The margins in the previous section were measured before this change.

### An independent check of that explanation

The jobs have 256 bins, Adam, 20 steps, five seeds and no row weights. Each figure is a distance from float64 PyTorch.

| Model | Fixed point | With equal signs | Float32 | Float64, rounded once |
|---|---|---|---|---|
| Private, `mse`, ReLU | 7.0e-4 to 0.10 | 1.2e-4 to 4.0e-3 | 2.6e-7 to 1.0e-4 | 7.9e-4 to 0.10 |
| The same without the ReLU | 1.7e-4 to 6.2e-4 | | 4.8e-7 to 3.0e-6 | 1.1e-3 to 1.7e-3 |
| Silo layer, `bce`, ReLU | 7.9e-5 to 2.5e-3 | 3.4e-5 to 2.1e-4 | 2.7e-7 to 1.2e-6 | 7.2e-3 to 7.3e-2 |
| The same with GELU | 6.5e-5 to 9.4e-4 | | 3.8e-7 to 1.5e-5 | 5.8e-4 to 2.6e-3 |

Switches explain every distance above 4e-3. They are not ordinary float noise: float32 rounds too finely to cause them in 20 steps.
