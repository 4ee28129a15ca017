# Intermediate validations gave a bank the weights without consent

**Status.** The leak is fixed, before any release. That such a job needs consent is a limit, stated in docs/private-jobs.md.

**Found by.** An independent test.

**Symptom.** In a job without consent and with `validation.interval = 1`, a bank passed a validation file of 10 directions at 2,000
scales. From the curve in its `validation.jsonl` it computed each step's weights of a linear model to 6e-5, and from their
differences another bank's fraud row (cosine 0.999, control 0.4).

**Cause.** Every pooled metric is a function of the weights and of rows that a bank may choose. The
[earlier measurements](../private-validation.md) assumed ordinary validation rows.

**Fix.** A job with `validation.interval` needs every bank's consent, and like one with `export_interval` it keeps the loss at the
banks. The remaining validation precedes a release of the same weights. If that release is interrupted, each coordinator refuses a
further step unless every bank consents. A coarser curve is no fix, because the loss alone is a logit if one bank's rows dominate.
Releasing only the decision of early stopping was not tried: it needs that state on shares across attempts, and the decision also
depends on the chosen rows.

The first fix missed a rewind of both servers past that validation, which an independent test showed: training went on to a
second model. Each silo now stores the validation in `release.v1` like a release, so the rules for a rewound release apply.

**Cost.** Early stopping and learning curves need consent. Since the [integer loss](../integer-loss.md), that is the narrower
`--allow-intermediate-validation`, and the loss stays on shares.

**Test.** `tests/unit/cli/test_gradient_sharing.py::test_intermediate_validation_is_refused` and
`tests/cluster/releases/test_release.py::test_no_step_follows_the_validation_of_an_interrupted_release`.
`tests/cluster/releases/test_second_release.py::test_rewind_past_the_validation_of_an_interrupted_release` covers the rewind.
