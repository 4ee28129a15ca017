# A trained model's gradient exceeds the bound per update

**Status.** Open.

**Found by.** A lead of the independent `scoring` test, which the `mergers` test reproduced.

**Symptom.** In 8 of 20 steps of one random job, a layer's gradient error was up to 1.6 times the bound in
docs/numerics.md. Every update met the optimizer's bound.

**Cause.** The bound was measured at initial weights. The backward pass multiplies the loss gradient's rounding noise by
each layer's weights.

**Fix.** None. The scales are fixed before training, and already use the 64-bit word for the largest permitted weights,
so less noise needs wider words.

**Cost.** None.

**Test.** `tests/nn/test_update_tolerance.py::test_gradient_with_large_weights_is_within_tolerance` is expected to fail.
