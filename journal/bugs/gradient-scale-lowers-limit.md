# A larger gradient_scale lowered the limit on a row's gradient

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A job that trained at scale 4 ended with a range error at 8 and 16, which advised a larger scale. Release
0.1.0 trained it.

**Cause.** A large scale selects the plan with truncations. It limited a row like the hidden gradients, and those as if
the first layer's inputs were as large as hidden activations. The row limit fell by up to 64 times.

**Fix.** With two linear layers and such a scale, a row may take the whole batch's limit, and the hidden gradient's
limit follows from the first layer's input norm. Deeper models never change their plan. Buying the room with a coarser
loss gradient was rejected, because it undoes the reason for the plan.

**Cost.** None: the scales are the same. The search for undetected overflows in `tests/unit/nn/test_scales.py` covers the
wider limits.

**Test.** `tests/unit/nn/test_precision_settings.py::test_larger_gradient_scale_widens_the_limits`.
