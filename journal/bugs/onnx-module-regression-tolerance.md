# ONNX regression scores miss the absolute tolerance with a module

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `target_std = 100`, scores near 1,000 differ from `predict` by 6e-5, where 1e-5 was stated.

**Cause.** The module was exported in float32, and `target_std` multiplies its error. The logits were within the
tolerance.

**Fix.** The module is traced in float64, with the default dtype that it trains with. ONNX Runtime has no float64 kernel for GELU, which
the documented module uses, nor for several other activation functions, so the export rewrites them with elementary operators. For
`erf` that is a polynomial of degree 20.

The first fix fell back to float32 for the whole module if another operator had no float64 kernel. That fallback now serves only [failed conversions](onnx-refuses-ordinary-modules.md):

- Convolutions, transposed convolutions, average and global pooling, GroupNorm, InstanceNorm, LayerNorm, RNN, GRU, LSTM, nearest and linear resizing,
  CELU, Softsign, `atan`, `asin` and `acos` are rewritten too, also inside loops. Any other such operator runs alone between casts.
- PyTorch's exporter loses precision even in float64: LogSigmoid underflowed, `log2`, `log10` and `atan2` had float32 constants, and `cdist` had the
  exponent 0.49999976. These are corrected.
- Every export with a module compares its scores with those of `predict` on 1,024 rows across the feature range. It is refused if the
  difference exceeds 1e-5. The effect of perturbing the weights by 1e-13 is subtracted, so float64 rounding refuses no model.

A first draft traced under the default dtype float32, and failed for a module that creates a tensor.

**Cost.** With a GELU of 128 units, one call on one thread takes 0.065 ms instead of 0.017 ms for one row, and 15 ms instead of 1.4 ms for
4,096 rows. Classifiers first kept float32 for that reason, until the same test found one that was 2.4e-5 off
with unstandardized amounts up to 5,000. For 4,096 rows on a loaded machine, a small CNN takes 150 ms instead of 38 ms, and an LSTM 122 ms instead of 20 ms.
A module that differs only for large features can be refused too, such as one with bicubic resizing or `topk` of a sigmoid. The check is a sample, not a proof.

**Test.** `tests/unit/nn/test_torch_modules.py::test_onnx_scores_of_a_regression_are_within_the_absolute_tolerance` and
`test_onnx_scores_of_large_inputs_are_within_the_tolerance`. `tests/unit/nn/test_onnx_operators.py` has the other operators and the refusals.
