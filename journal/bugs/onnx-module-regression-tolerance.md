# ONNX regression scores miss the absolute tolerance with a module

**Status.** Fixed for modules of linear layers, LayerNorm, attention and the common activation functions. Open for a module with
another operator that ONNX Runtime runs only in float32, such as a convolution, GroupNorm or CELU.

**Found by.** The independent `connectors` test.

**Symptom.** With `target_std = 100`, scores near 1,000 differ from `predict` by 6e-5, where 1e-5 was stated.

**Cause.** The module was exported in float32, and `target_std` multiplies its error. The logits were within the
tolerance.

**Fix.** The module is traced in float64, with the default dtype that it trains with. ONNX Runtime has no float64 kernel for GELU, which
the documented module uses, nor for several other activation functions, so the export rewrites them with elementary operators. For
`erf` that is a polynomial of degree 20. If the float64 graph does not load or differs from the module, the export uses float32 as before.
Of 24 one-layer modules, 22 gave scores within 4e-13 of `predict`; GroupNorm and CELU fell back to float32.

A first draft traced under the default dtype float32, and failed for a module that creates a tensor.

**Cost.** With a GELU of 128 units, one call on one thread takes 0.065 ms instead of 0.017 ms for one row, and 15 ms instead of 1.4 ms for
4,096 rows. Classifiers first kept float32 for that reason, until the same test found one that was 2.4e-5 off
with unstandardized amounts up to 5,000.

**Test.** `tests/nn/test_torch_modules.py::test_onnx_scores_of_a_regression_are_within_the_absolute_tolerance` and
`test_onnx_scores_of_large_inputs_are_within_the_tolerance`. The open case is
`test_onnx_scores_of_a_regression_with_a_convolution_are_within_the_tolerance`.
