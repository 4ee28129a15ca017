# The minimum steps and rows of a private release

[One bound](release-bound.md) has since added the effective steps and the class counts to these minimums.

## Problem

The initial weights are public, so a released model is a sum of gradients. One step gave other banks' fraud rows with a cosine of 0.99.
The question was from how many steps and distinct rows that recovery falls to the control's level. The minimums were capped
beforehand at 1,000 steps and 100,000 rows.

## Method

`benchmarks/release_inference.py` trains in float64, and takes each fraud row's cosine with the closest first-layer unit's change.
Members are the fraud rows that training used. Controls are fraud rows that it never used, because any model resembles fraud in general.

- Data: the benchmark generator's 64 features at 0.2% and 0.02% fraud, and 701,583 simulated card transactions from Brandon Harris's
  Sparkov generator, with 1.4% fraud, 10 numeric and 2 one-hot columns.
- Server layers: 128-1 and 128-64-32-1 at `pos_weight` 1, and 128-1 at 100.
- Optimizers: SGD at 0.05 with momentum 0.9, SGD at 1e-4, and Adam at 1e-3 and 1e-5.
- Batches: one pass in 1,000 steps, and for up to 100,000 rows also 1,000 rows. Three seeds are pooled.

Each cell is the members' median cosine minus the controls', and in brackets the ROC AUC of the cosine as a membership test. Both are the
worst over these settings. The controls' median is 0.33 to 0.46 on the benchmark data, and up to 0.80 on the card data.

## Results

After 1,000 steps, by distinct rows:

| Data, `pos_weight` | 4,000 | 30,000 | 100,000 | 500,000 |
|---|---|---|---|---|
| 0.2%, 1 | 0.55 (1.00) | 0.11 (0.87) | 0.03 (0.63) | 0.01 (0.53) |
| 0.2%, 100 | 0.27 (1.00) | 0.06 (0.76) | 0.03 (0.61) | 0.00 (0.51) |
| 0.02%, 1 | 0.66 (1.00) | 0.61 (1.00) | 0.19 (0.96) | 0.04 (0.62) |
| 0.02%, 100 | 0.67 (1.00) | 0.70 (1.00) | 0.37 (0.99) | 0.05 (0.70) |
| Cards, 1 | 0.05 (0.60) | 0.01 (0.53) | 0.00 (0.51) | 0.00 (0.51) |
| Cards, 100 | 0.04 (0.56) | 0.02 (0.52) | 0.01 (0.51) | 0.00 (0.50) |

By step, with batches of 1,000 from 100,000 rows:

| Data, `pos_weight` | 1 | 10 | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|---|---|
| 0.2%, 1 | -0.02 (0.38) | 0.00 (0.47) | 0.01 (0.55) | 0.01 (0.56) | 0.02 (0.59) | 0.03 (0.62) |
| 0.2%, 100 | 0.59 (1.00) | 0.19 (0.95) | 0.11 (0.82) | 0.02 (0.61) | 0.01 (0.57) | 0.01 (0.55) |
| 0.02%, 1 | No member | 0.01 (0.50) | 0.00 (0.47) | 0.02 (0.58) | 0.11 (0.85) | 0.18 (0.96) |
| 0.02%, 100 | No member | 0.62 (1.00) | 0.63 (1.00) | 0.29 (0.97) | 0.26 (0.99) | 0.24 (0.99) |
| Cards, 100 | 0.12 (0.73) | 0.03 (0.54) | 0.01 (0.52) | 0.01 (0.51) | 0.01 (0.51) | 0.01 (0.51) |

At 0.02%, the cells for 4,000 and 30,000 rows have only 2 and 12 members.

## Decision

Both caps apply: 1,000 steps and 100,000 distinct rows. No smaller row count is near the control on the benchmark data. No step count
reaches it at 0.02%; with batches of 100, the worst excess fell from 0.69 at step 300 to 0.37 at step 1,000, as more rows entered.

## Wrong guesses, and what remains

- **More steps do not help by themselves.** Without a class weight, further passes over the same rows raise the leak.
- **Small rates were not the worst case.** Without a class weight they stay at the control's level, because legitimate rows dominate the
  gradient until the bias has moved. With `pos_weight` 100 and 4,000 rows their excess is up to 0.46, and from 30,000 rows at most 0.02.
- **The number of fraud rows decides.** Some hundred bring the excess to 0.03. A job's fraud count is not public, so the rule cannot use it.
  With 18 among 100,000 rows, `pos_weight` 100, SGD at 0.05 and batches of 100, 19% of the members have a cosine above 0.9, and no control has.
  At 0.2% fraud that share is 1.4%.
- The method is a lower bound. It neither subtracts the observer's own rows nor combines units. A bank that holds most rows, and a warm
  start, were not measured.
