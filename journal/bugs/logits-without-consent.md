# A bank's logits revealed other banks' rows in jobs that needed no consent

**Status.** Fixed for `bce`, `focal` and `mse`. Open: `cross_entropy` is refused without consent. For `validation.interval`, that is [a limit](validation-reveals-weights.md).

**Found by.** A review of 6bd944d, with honest parties.

**Symptom.** With `model.silo = []`, the largest of 14 banks fitted each update to its own logits. That
identified other banks' fraud rows with an AUC of 0.73 to 1.00, in some jobs before any release.

**Cause.** A bank computed the loss, so it got its rows' logits, and those follow the weights from step to
step. The consent rule counted only silo weights and `export_interval`.

**Fix.** At first, every job needed `--allow-gradient-sharing`. Now the servers compute the [loss](../loss-on-shares.md) and the
[validation](validation-logits.md) on shares, with the same integers, and a bank receives no word for its rows. A job that still
sends logits needs the option. An independent test found that a bank's memory estimate lacked the loss's material, which it now counts.

**Cost.** Such jobs take 1.6 to 15 times as long per step on one machine, and 100 to 1,000 more rounds between the servers, even if every
bank consents. A run that an earlier release began has already given the banks the logits of its earlier steps.

**Attempt for `cross_entropy`.** A prototype computed the softmax gradient on shares from the engine's operations: a tournament for the largest logit, a table of exponentials, a table of reciprocals and a product.
It ran 512 rows between two server engines and a dealer:

| Loss | Rounds | Dealt words per row | Words between the servers per row | Largest error of a probability |
|---|---|---|---|---|
| `bce`, for comparison | 7 | 177 | 27 | Not measured |
| 2 classes | 19 | 470 | 91 | 1.4e-5 |
| 3 classes | 23 | 640 | 125 | 1.5e-5 |
| 10 classes | 31 | 1,835 | 364 | 4.3e-5 |
| 100 classes | 43 | 17,196 | 3,426 | 2.2e-3 |

So the gradient is feasible, at 12 to 36 more rounds per step than `bce`. It does not remove the consent: the validation would still give the banks their logits, and the [release bound](../release-bound.md) counts, and was measured for,
only two classes. Those parts were not built, and neither were the loss's range checks. The job discloses nothing without consent, and with two classes `bce` is private.

**Test.** `tests/unit/cli/test_gradient_sharing.py::test_job_without_silo_weights_needs_no_option`, `tests/cluster/privacy/test_silo_view.py`,
`tests/cluster/training/test_private_jobs.py` and `tests/unit/nn/test_shared_loss.py`
