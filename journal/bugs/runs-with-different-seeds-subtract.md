# Agents approve two runs with different seeds that differ by one gradient

**Status.** Fixed. It needed `approval = "automatic"`, which is not the default.

**Found by.** The independent `secrecy` test of 0.4.0.

**Symptom.** Five agents approved two private jobs on 100,000 rows without consent: one linear layer, `mse` with `target_std = 0.000125`, SGD with `lr = 2e-8`, and 1,000 and 1,001 steps of 100 rows.
The submitter had selected the two seeds for close initial weights. It corrected each model for its initial weights, with the covariance of its own rows. The models' difference then had a cosine of 0.988 with another
bank's fraud row in step 1,001, and at most 0.70 with any other row. `reference` gave 0.987 on other data.

**Cause.** `agent/disclosure.py` related runs by their initial weights. At a negligible rate, a model's change is the gradient of one epoch, and these settings make that nearly independent of the weights.

**Fix.** Any two private runs on one dataset are related, so each further one waits for the operator. An approval now states its `dataset`. Two approvals without it are those of 0.3.0, and stay valid.
A new run is related to them too.

**Cost.** Only the first run of a private sweep is approved automatically, and an operator approves the first by itself before the others.

**Not covered.** Datasets are compared by name, so two that share rows are unrelated. Without agents, nothing records earlier runs.

**Failed attempts.**

| Rule | Result |
|---|---|
| Relate the runs of one dataset that have no ReLU. Only its premise was tested | A ReLU that is always active defeats it. The layers linear, linear, ReLU with selected seeds gave 0.997 in `reference` |
| Relate all private runs of one dataset, by removing one condition | Two stored approvals of 0.3.0 then conflict |
| Relate only the runs whose total rate is too low for the batch order to matter | A convex model that converges does not depend on its seed either. In `reference`, two linear `mse` jobs had different seeds, `sgd` with `lr = 0.02`, a cosine schedule, 1,500 steps of 4,096 rows, and a `validation_fraction` of 0 and 0.001. For four split keys, the row nearest to their difference had cosines of 0.86, 0.73, 0.72 and 0.56. The first three were fraud rows, in a table with 1% fraud. With equal fractions it was a legitimate row, at 0.58 |

**Test.** `tests/unit/agent/test_related_runs.py::test_run_with_another_seed_and_one_more_step_waits_for_the_operator`, and `test_runs_that_an_earlier_release_approved_on_one_dataset_stay_approved`.
