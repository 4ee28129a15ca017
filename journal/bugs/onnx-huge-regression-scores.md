# Huge regression scores miss the absolute ONNX tolerance

**Status.** Fixed by [a relative tolerance](../onnx-standard-exporter.md#tolerance). The rest describes 0.2.0.

**Status in 0.2.0.** Open.

**Found by.** A lead from the module sweep of two independent tests.

**Symptom.** With features up to 7,000, an `mse` cross network of depth 4 scores -1.9e17, and ONNX differs from `predict` by 64: two
units in the last place. On rows outside the stated 1e-5, the relative error was at most 2.3e-14.

**Cause.** PyTorch and ONNX Runtime round differently, and above 7e10 adjacent float64 values are more than 1e-5 apart.

**Fix.** None. Only bit-identical kernels would meet the tolerance. A refusal would reject models that are exact to float64 rounding.

**Test.** `tests/unit/nn/test_onnx_rounding.py::test_huge_regression_scores_are_within_the_absolute_tolerance`, expected to fail
