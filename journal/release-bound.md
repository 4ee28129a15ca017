# One bound on what a private release shows

## Problem

The [minimums](release-minimums.md) counted steps and rows, not their influence. Three jobs met them and showed single rows: a weight decay left one
batch's gradient (cosine 0.998), a class weight of 0 left 22 fraud rows, and an absent bank's minimum of weighted rows was never applied. At the
minimums themselves, 18 fraud rows had a membership AUC of 0.99. The target was no job without consent above an AUC of 0.7, or with more than 2% of its fraud rows
at a cosine above 0.9.

## The bound

`training/release_bound.py` takes the job, the released step and the row count.

- **Effective steps.** A step's influence is the linear response of the released weights to its gradient, through the schedule, the momentum and the
  decay. The sum of the influences, divided by the largest, must be 250. It is within 8% of the optimizer's measured response, and takes 3 ms once, for any step count.
  A cosine schedule of 1,000 steps has 500, and the recommended job 3,989. Adam's coupled decay is divided by the gradient's size, so only `eps` bounds it.
- **One row's update.** The rate, times the row's weight and the momentum's gain, over the batch size, may be 0.25. An adaptive optimizer limits it to about its rate.
- **Rows of each class.** The effective steps must draw, from the other banks' rows, the largest of 250, 4 per input, and the smaller of the parameter
  count and 1,500 times the fifth root of the passes. With that many rows of each class, a class weight matters only for one row's update, except that 0 removes a class.

`training/class_minimums.py` compares the counts in the setup. A bank adds its count as a fraction of the minimum, limited to a cap. If the sum reaches 1 plus
the cap, then the sum without any one bank reaches 1, and no maximum over the banks is needed. One cap asked for up to twice the rows, which left the card data a margin
of 5%. Three caps ask for at most a quarter more.

## Options for the opened result

| Option | Result |
|---|---|
| One bit, for the job's own end | Every early release within the first pass needs consent, so a departed bank blocks the model of a one-epoch job |
| One bit, for the weakest release of 100,000 rows | Refuses 60 million rows at 0.2% fraud, whose first 100,000 have 200 |
| One bit at the release | The absent bank's count must stay on the servers in a new payload, and a refusal comes after all training |
| **One bit for each of 1, 2, 4, 8, 16 and 32 times the job's minimum** | Chosen. The banks learn the count within about a factor of 2, as the model's calibration also tells them |

The servers get none of the bits. So an attempt says whether every bank has consented, and otherwise each participant applies the minimums.

## Measurements

`benchmarks/release_search.py` draws the optimizer, its rate, decay and betas, the schedule, clipping, the loss and its weights, the layers, bins, the batch
size, the steps, the table size, an early end and a warm start. It trains in float64, and takes the best of four membership tests on fraud rows: the cosine with the closest
unit's change, the distance from the span of that change, the logit, and the logit's change. Controls are 1,500 unused fraud rows.

The thresholds come from 556 jobs that ignored the bound, on the benchmark generator with 64 and 16 columns, and on simulated card transactions from Brandon Harris's Sparkov generator. Each cell is the largest AUC:

| Fraud rows in the effective steps | Under 100 | 100 to 250 | 250 to 500 | 500 to 1,000 | 1,000 to 2,000 | More |
|---|---|---|---|---|---|---|
| Over 600 parameters | 0.87 | 0.89 | 0.77 | 0.79 | 0.81 | 0.61 |

Smaller models with 250 effective steps stayed at 0.61 or below. At a minimum of 250, 269 more of them reached 0.62.

With the final bound, each job got exactly its minimum of fraud rows. Three jobs diverged and have no result. The benchmark tables are `synth --rows 1200000 --fraud-rate 0.01` with the profiles
`benchmark` and `many-silos`.

| Table | `--seeds` | Jobs | Median AUC | Largest AUC | Largest share above a cosine of 0.9 | Its largest excess over the controls' |
|---|---|---|---|---|---|---|
| 64 columns | 0 150 | 149 | 0.53 | 0.67 | 0.1% | 0.1 points |
| 64 columns, `--max-cost 1.5e11` | 1000 1050 | 50 | 0.53 | 0.69 | 0.1% | 0.1 points |
| 16 columns | 0 120 | 118 | 0.51 | 0.57 | 1.1% | 0.5 points |
| Card transactions | 0 80 | 80 | 0.51 | 0.55 | 13.8%, and 14.2% of its controls | 1.4 points |

So the target of 2% holds only for the excess. Fraud rows with few columns resemble each other, and a unit that detects them resembles rows that it never saw.
The AUC's margin is small: its standard error is about 0.01, so a longer search will probably pass 0.7. A higher count for many passes would soon refuse the recommended job on the card data.

The recommended job, with 6,928 fraud rows and 34 passes, had an AUC of 0.50 on the card data and 0.59 on the benchmark data, and no cosine above 0.9. It needs 3,107 rows
on the card data, where the banks beside the largest have about 4,500. On 54 million training rows it needs 12,953.
With the final bound, the comparison accepted the 14 banks' card files, and `duotrain reference` with seed 1 had an average precision of 0.966 on the test rows.

A validation's coarse histogram has 128 bins for each label. If the positive rows spread evenly over all of them, which is the worst case, the count in a
row's bin is a membership test with an AUC of 0.99 for 3 rows, 0.79 for 100 and 0.69 for 250.

## Wrong guesses

- **Large rates were not the worst case for membership.** 113 jobs with rates of 0.02 to 10 and batches of 16 to 128 reached 0.61 at the bound. Memorization was: AdamW, three hidden
  layers and 15 passes gave 0.81 with 1,200 fraud rows. The first formula, 1,000 times the fourth root of the passes, was raised after that result.
- **Enough rows did not suffice.** With 16 columns and 512 units, SGD and `pos_weight = 1700` gave 2.0% of the members a cosine above 0.9, against 0.5% of the controls. In 72 jobs
  aimed at this, the excess was 2.7% where one row's update was 5.7, up to 1.3% from 0.25 to 1, and at most 0.7% below. That added the limit on the update.
  With it, 96 such jobs had an excess of at most 1.4 points.
- **A floor of 500 rows** refused 130,000 rows at 2% fraud in two banks for a model of 73 parameters, and the measurements gave no reason for it.

## What remains

The tests are a lower bound: none trains shadow models. A row that is [alone in its category](bugs/row-alone-in-its-category.md) or bin has weights of its
own. A run that 0.3.0 began has [no class counts](bugs/stored-run-has-no-class-counts.md), so only the public part of the bound applies to it.

The bound has since been extended to [duplicate rows](bugs/copies-met-the-class-minimum.md), [the passes of earlier runs](bugs/earlier-passes-were-not-counted.md) and
[outlier targets](bugs/outlier-target-showed-its-row.md).

The measurements above include warm starts of models with hidden layers. Since 7e825f26 those need consent, and the search no longer draws them.
The same holds for [narrow layers, and several hidden layers with `sgd` or a low normalized rate](bugs/deep-unit-shows-row.md).
