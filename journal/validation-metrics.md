# Validation metrics from an additive summary

## Problem

Average precision and ROC AUC need the ranking of all validation rows, but no party may see another
bank's scores, and the result must not depend on the cut. The only secure primitive is a sum.

## Options

Each option is a histogram by label of 16,384 words, except the 6-bit one (2,048). The table has the
largest absolute error of average precision against scikit-learn over 5 seeds, for 200,000 rows with
0.2% positives that lie 3 standard deviations above the negatives.

| Bins | Logit mean -9, deviation 2 | Mean -6, deviation 0.05 | Mean -100, deviation 60 |
|---|---|---|---|
| Equal in probability | 3.8e-4 | 1.3e-1 | 4.7e-1 |
| Equal in logit, within ±32 | 8.9e-4 | 2.8e-2 | 4.3e-1 |
| Leading bits of `abs(logit) + 4`, 6 per octave | 6.3e-3 | 3.6e-1 | 3.0e-3 |
| The same with 9 bits (chosen) | 9.6e-4 | 5.2e-2 | 5.0e-4 |

The chosen bins are the only ones that work for both ordinary and saturated models. Their index is a
shift of the float64 bit pattern, so it needs no logarithm and is the same on every platform. ROC
AUC is within 1.9e-5 in the first column and 1.0e-3 in the second.

No option handles the middle column, a model that has learned only the prior. Bins fitted to the
logits' range would, but they need a second secure pass, and nobody chooses a model at that stage.

## Sums

The loss is summed as 7 signed limbs of 30 bits, after truncating each row to 2**-60. A float sum
would depend on the cut, and one 64-bit word cannot hold both a focal loss of 1e-9 and a squared
error of 1e9 over many rows.
