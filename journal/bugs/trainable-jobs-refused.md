# Two kinds of job that release 0.1.0 trained well were refused

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A new run was refused for `cross_entropy` weights that are all below 2^-9, such as inverse class counts, and
for Adam with an `eps` of 1e-12 under `mse` or with three weighted server layers. Release 0.1.0 matched float64's
metrics on both.

**Cause.** No plan had the resolution that the tolerance per update needs, although the bits existed. The gradient scale
never went below 1, so small weights left the high bits unused. Adam keeps about 57 bits below the gradient's bound, and
the static bound of a plan with truncations allowed a mean gradient of 2^20 to 2^27.

**Fix.** Small class weights add fraction bits, up to 20, so the gradient's integers are those of the same job with
weights near 1. If no other plan suits Adam, the existing check on the gradient's norm lowers the bound, to the largest
of 2^20, 2^18 and 2^16 that gives the resolution. Only jobs that were refused get either plan, so no stored run changes.
A floor under `eps` would have broken the stated tolerance.

A first draft capped the bits at 16 and counted them when it chose a plan, and missed the tolerance at a weight of 1e-7.
Its whole-run test also failed with Adam and three server layers, at 1.8e-3 after 8 steps. That was not the weights' size:
the same job with weights and `eps` multiplied by 512 ends 1.8e-3 away too.

**Cost.** The small `eps` takes the plan with truncations, the wide update and one more range check. Not timed. Weights that
are all below 2^-21 are still refused, and so is an `eps` of 1e-12 with a `betas[0]` of 0.999 in some jobs.

**Test.** `tests/unit/nn/test_precision_settings.py::test_job_that_release_0_1_0_trained_well_is_accepted`,
`tests/unit/nn/test_small_class_weights.py`, and `tests/unit/nn/test_update_tolerance.py`.
