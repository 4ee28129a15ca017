# A large gradient_scale erased small hidden gradients

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** From a trained model with 0.02% fraud, 8 steps at scale 256 left `server.0`'s update 22.5% from float64.
The default scale gave 1.6%.

**Cause.** The servers rounded each row's hidden gradient to nearest, so those of the frequent class became 0.

**Fix.** Above 4 times the default scale, the forward pass's rounding residual of the same unit is added before the
gradient is rounded. It is about uniform, linear in the shares, and depends only on the row. The error is now 1.6%.

**Cost.** New runs with such a scale and truncations have another digest. Steps per minute were not measured.

**Test.** `tests/unit/nn/test_precision_settings.py::test_large_gradient_scale_keeps_hidden_gradients_below_the_resolution`.
