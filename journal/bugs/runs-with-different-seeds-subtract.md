# Agents approve two runs with different seeds that differ by one gradient

**Status.** Open. It needs `approval = "automatic"`, which is not the default.

**Found by.** The independent `secrecy` test of 0.4.0.

**Symptom.** Five agents approved two private jobs on 100,000 rows without consent: one linear layer, `mse` with `target_std = 0.000125`, SGD with `lr = 2e-8`, and 1,000 and 1,001 steps of 100 rows.
The submitter had selected the two seeds for close initial weights. It corrected each model for its initial weights, with the covariance of its own rows. The models' difference then had a cosine of 0.988 with another
bank's fraud row in step 1,001, and at most 0.70 with any other row. `reference` gave 0.987 on other data.

**Cause.** `agent/disclosure.py` relates runs by their initial weights. At a negligible rate, a model's change is the gradient of one epoch, and these settings make that nearly independent of the weights.

**Failed attempts.**

| Rule | Result |
|---|---|
| Relate the runs of one dataset that have no ReLU. Only its premise was tested | A ReLU that is always active defeats it. The layers linear, linear, ReLU with selected seeds gave 0.997 in `reference` |
| Relate all private runs of one dataset, by removing one condition | It closes the leak, but then no private sweep is approved automatically, and two stored approvals of 0.3.0 conflict. Five of the agents' unit tests failed. `max_private_runs = 1` already holds every further run |

**Test.** `tests/unit/agent/test_related_runs.py::test_run_with_another_seed_and_one_more_step_waits_for_the_operator`, which is expected to fail.
