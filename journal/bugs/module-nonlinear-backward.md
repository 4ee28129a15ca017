# A nonlinear backward pass got the gradient of the summed loss

**Status.** Fixed for new runs by [captured graphs](../captured-modules.md). [Stored runs](../../docs/compatibility.md#pytorch-modules) keep the rules of their release. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed. Open for a hook that the probe does not trigger.

**Found by.** An independent test.

**Symptom.** With a hook that clamps an activation's gradient, or an `autograd.Function` that adds an L1 penalty, the weights
differed from PyTorch's by 60% and 76% of their movement after 20 steps.

**Cause.** Layers pass on the gradient of the summed loss, which is `batch_size` times that of the objective.

**Fix.** From setup version 5, a probe scales the output gradient by powers of two. If the results do not scale with it,
training divides the gradient by `batch_size` before the module's backward pass, and multiplies after it. Other modules keep
their arithmetic, and so do stored runs. A new run is refused if the scaled pass is not a sum over rows, as with a small
weight decay in a parameter's hook, which each chunk would add again.

An independent test then showed that a penalty on activations above 3 was missed (weight error 6.7%). The probe
now also passes a zero gradient, with inputs up to 128. Scaling every module was rejected: it is not bit-exact unless
`batch_size` is a power of two, and never in float16.

**Cost.** About ten passes of 16 rows before a process's first step. A module that the probe flags runs both passes twice per
chunk, and keeps the unscaled result if it is within 1e-5 of the scaled one, so an inactive clamp does not change a digest.

**Test.** `tests/unit/nn/test_module_training.py::test_training_matches_pytorch` and `test_penalty_on_large_activations_is_scaled`.
`test_penalty_outside_the_probe_range_is_scaled` is expected to fail.
