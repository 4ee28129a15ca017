# Column profiles

## Problem

One bank's file could have another vocabulary, an all-null column, amounts in cents or no positive
label. Every cell was valid, so `check` passed and the model was worse. A numeric column that was
null throughout training kept its random initial weights, and a later value moved the score.

## Where the profile comes from

The scan reads every cell anyway. Null counts, means and deviations come from its exact moments.
Categories are counted per distinct cell of a batch, and only a batch's 64 most frequent cells
enter the ranking, which bounds memory at any cardinality.

The first version scanned 8 million `fraud-team` rows in 16.0 to 17.1 CPU s, against 14.6 to 16.2
for the release. The counting was not the main cost: a profile of the scan showed the normalization
of each distinct cell at the top. Integers now skip it, and hashed columns skip the search for
misspellings. CPU seconds of both passes, alternately on a loaded 32-core machine, from
`benchmarks/data_loading.py --rows 8000000 --silos 4 --concurrency 4`:

| Profile | Release | Now |
|---|---|---|
| `fraud-team` | 32.2, 34.4, 30.4 | 27.6, 27.5, 26.3 |
| `benchmark` | 18.9, 19.0, 17.3 | 17.9, 18.0, 17.8 |

In a `many-silos` run with 24 silos, the median silo's unique memory was 38.32 to 38.43 MB with the
profile and 38.31 to 38.37 MB with its imports and calls removed.

## What a bank is compared with

The consortium's statistics are a poor baseline: of two banks, the one in cents has a standard
deviation of 4,045 and the consortium 4,078. The setup record releases exact sums, so a bank
subtracts its own and compares with the rest, whose deviation is 123. No message changes. Summing
category counts across banks would find more, but would release something new, so it is not done.

Logs get no cell values, because they often go to a collector. `profile.json` has mode 0600.

## Thresholds

1,000 random samples per size from 5,492 card transactions with 29 heavy-tailed columns, each
compared with the whole table. Samples with a warning:

| Rows | Unchanged, any column | Amount in cents | The same with `log1p`, distance 2 | Distance 1.5 |
|---|---|---|---|---|
| 4 | 652 | 839 | 726 | 906 |
| 10 | 72 | 962 | 736 | 889 |
| 30 | 0 | 1,000 | 673 | 955 |
| 100 | 0 | 1,000 | 748 | 1,000 |
| 1,000 | 0 | 1,000 | 975 | 1,000 |

The first guess was 100 values and a distance of 2 standard deviations. It missed a quarter of the
`log1p` cases, so the limits are 30 values and 1.5. None of 300 synthetic banks, each with shifted
features, got a numeric warning. 159 of them had no positive label, and were told so. Real banks may
differ more, which is why a finding does not stop a run.

## A column without training values

Zeroing its weights would change the digest. A list of such columns in the model file would need
code in every consumer, a user's PyTorch script included. A standard deviation of 1e300 rounds any
value to the feature 0 everywhere, and training saw 0 before too. A constant column keeps 1, which
is documented. A categorical or unstandardized column has no shared count, and sharing one would release
something new. But its weights never received a gradient, so they equal the initial ones times one
decay factor, which `predict` and the ONNX export test. Replaying the optimizer instead would also
cover Adam's coupled decay, at a cost per training step in every `predict`.

## Later work in commit 05ad4cc

That commit was never released, and the paths in this section refer to it.

### Valid cells that are probably wrong

A bank with 99% fraud labels and a validation file of training rows each raised a metric in silence. The limit
for labels is 90%, so that it also finds an inverted label at a fraud rate of 2%. Rounded identifiers and regional
dates are warnings and not errors, because a run that began with them must resume.

Comparing two files' digests finds only an exact copy. Each scan also keeps the 65,536 smallest row hashes, but
only if the silo has a validation file. Rows with few distinct values repeat by chance, which the Good-Turing
estimate from the training sample predicts. The first version warned of small tables of that kind, where no pair of
equal rows occurred. With a margin of two pairs and a minimum of five rows, none of 10,000 new independent pairs of
tables got a warning (three Zipf columns, 10 to 10,000 rows).

The first version of these checks took 1.2 to 1.6 times the CPU time of 6bd944d for 1,000 small tables, and 1.1
to 1.4 times for a text column. Three changes, not timed apart, paid for that: a cheap bound before the exact test
for a dominating value, no normalization of plain names, and NumPy's cast for floats. Ratios of CPU time for both
passes, 67b12a9 over 6bd944d, alternately on four cores of a machine with a load of 40 to 70:

| Input | Ratios |
|---|---|
| Parquet, 2 million rows of 64 features (11 pairs) | 0.92 to 1.13, median 1.02 |
| `fraud-team`, 1 million rows | 0.79, 1.03, 1.03 |
| The same with a validation file | 0.81, 0.86, 1.27 |
| CSV, 500,000 rows | 0.93, 0.95, 0.95 |
| 500 part files | 0.94, 1.00, 1.00 |
| One hashed text column, 1.5 million rows | 0.59, 0.61, 0.76 |
| 1,000 small tables | 1.01, 1.03, 1.11 |

## What the port changed

The warnings [reached 0.2.0](bugs/missing-profile-warnings.md) without the three optimizations, so the table's ratios do not apply to it.
