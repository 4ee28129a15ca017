# A trained model's gradient exceeds the bound per update

**Status.** Fixed: [the stated bound](../gradient-bound.md) now has the weights' norms.

**Found by.** A lead of an independent test, which another reproduced.

**Symptom.** In 8 of 20 steps of one random job, a layer's gradient error was up to 1.6 times the bound in
docs/numerics.md. Every update met the optimizer's bound.

**Cause.** The bound was measured at initial weights. The backward pass multiplies the loss gradient's rounding noise by
each layer's weights.

**Fix.** A new bound, with the same arithmetic. The scales are fixed before training, and already use the 64-bit word for the largest permitted weights,
so less noise needs wider words.

**Cost.** None.

**Test.** `tests/unit/nn/test_gradient_bound.py::test_gradient_with_large_weights_is_within_tolerance`.
