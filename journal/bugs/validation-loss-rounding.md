# The validation loss differs from that of `predict`

**Status.** The tolerance is replaced by [bounds and exact final metrics per bank](../metric-bounds.md). The text below describes release 0.2.0.

**Found by.** A comparison of the two at `weight_limit = 512`.

**Symptom.** In nine `mse` jobs that learn a linear target, the losses differed by up to 0.54% at that limit, and by up to 0.12% at
the default. In twelve `bce` jobs, they differed by up to 0.042% and 0.002%. No tolerance is stated for this difference.

**Cause.** A validation runs the forward pass of training, which rounds the server weights to `20 - log2(weight_limit)` fraction bits.
The model file has the optimizer's finer weights. A small residual magnifies the relative difference.

**Failed attempt.** A model file with the rounded server weights still differed by up to 0.09%, because activations are rounded too.
It would also change the digest, and add an error of up to 2^-12 to each weight. Finer weights in the validation were not
built: the range checks' bounds assume 20 bits for a unit's weights.

**Test.** `tests/unit/inference/test_validation_scores.py`.
