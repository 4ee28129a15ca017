# Validation of a private job

The sections before "What the port changed" were measured at commit 05ad4cc, which was never released. Their paths refer to that commit.

## Problem

Validation logits leak as much as training logits do. Early stopping and the best weights need only the consortium's
metrics, but those might leak too if validations are frequent.

## Method

`benchmarks/metric_inference.py` describes the attacks. The observer is the largest of 14 banks, and it is given the
model after each validation, which a real run releases only once. Each figure is a membership AUC for other banks' fraud
rows, from one seed. The rare settings have about 110 training rows, and so a standard error near 0.04, and only 15 validation rows.

## Training rows

Each cell has three views: the bank's own validation logits; the reduced summary; and the reduced summary with every bank's validation rows.

| Setting | Every step | Every 10 steps | Every 50 steps |
|---|---|---|---|
| SGD, 0.2% fraud | 0.85, 0.52, 0.52 | 0.58, 0.50, 0.49 | 0.50, 0.51, 0.50 |
| SGD, 0.02% | 0.99, 0.54, 0.63 | 0.81, 0.51, 0.53 | 0.65, 0.49, 0.50 |
| Adam, 0.2% | 0.62, 0.52, 0.49 | 0.60, 0.51, 0.52 | 0.56, 0.49, 0.48 |
| Adam, 0.02% | 0.85, 0.53, 0.52 | 0.68, 0.51, 0.56 | 0.63, 0.47, 0.51 |

A minimum `validation.interval` was the expected remedy. There is none, because a bank stays within 0.54 even with a validation
in every step. The 0.63 needs other banks' validation rows.

## Validation rows

The leak was elsewhere. The first version (40bf593) released the whole histograms, as other jobs do. Their bins are 1/128 wide and fraud is rare,
so they list nearly every fraud row's logit. With the released model, a bank scores a candidate row and looks at its bin.

| Setting | Whole histogram | Bins 0.5 to 1 wide |
|---|---|---|
| SGD, 0.2% fraud | 0.91 | 0.57 |
| SGD, 0.02% | 0.92 | 0.63 |
| Adam, 0.2% | 0.92 | 0.58 |
| Adam, 0.02% | 0.97 | 0.66 |

| Option | Result |
|---|---|
| Compute the metrics from coarse bins | Not built. Average precision would be too coarse for early stopping |
| Add noise | Not built. The metrics would differ from the reference's, and so would the step of early stopping |
| Compute the ranking metrics on shares, and release coarse bins for the report's curve | Chosen (14c93f1) |

Each row task turns a logit into a one-hot bin on shares. One parameter task then takes cumulative sums and divides by a table and two
Goldschmidt iterations, which gives the earlier metrics to 7 decimals. It also propagates the sums' carries, because
separate limbs would reveal more than their total.

## What the port changed

The conclusion above, that frequent validations are harmless, holds only for ordinary validation rows. A bank that
[chooses its rows](bugs/validation-reveals-weights.md) computes the weights. Release 0.2.0 therefore treated `validation.interval` like a
silo gradient: it needed `--allow-gradient-sharing`, and the banks got their logits in every step.

| Option | Result |
|---|---|
| No consent, as in 05ad4cc | Reopens that leak |
| Keep 0.2.0's rule | A bank that wants a learning curve must also accept logits in every step, any number of models and every other job |
| A narrower option, and no release rules for such a job | The bank would also accept a second model and one below the minimums |
| A narrower option, and the job stays private | Chosen |

- `is_release` is the one place that says which records count as a release: every export, and a validation outside the interval.
- The option is not in the silo's hello. A silo without it does not connect, and no validation opens without every bank's hello.
- Early stopping ends a run at a step that no `[run]` table names, so the job's own stopping steps count as approved. A stop below
  the minimums would leave a run that can neither continue nor be released, so a bank refuses such a job at its start.
- The metrics on shares are those of 0.2.0, with their bounds. Those of 05ad4cc were not ported.
- A job with `export_interval` has its steps' loss on shares, but validates at the banks. They get the models anyway, and so keep the sub-bins.
- An [evaluation](best-weights.md#what-the-port-changed) releases no coarse bins. A trained model's validations still do.
