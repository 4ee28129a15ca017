# The float64 ONNX export refuses ordinary modules

**Status.** Fixed. No release had it.

**Found by.** Two independent tests.

**Symptom.** After c89cb2a, `export` failed for masked attention, `diagonal` and float32 outputs. It refused classifiers with
`x / x.size(-1) ** 0.5` or a float32 softmax. 6bd944d exported all of them.

**Cause.** PyTorch's exporter assumes float32 in some conversions, and the float32 fallback and the cast of the outputs were gone. A traced
size is an integer tensor, so its arithmetic is float32. The check multiplied the error of saturated logits by the largest slope of the sigmoid.

**Fix.** The fallback and the cast are back, under the check. The check compares scores, so it refuses only if a row misses the tolerance.
Attention, size arithmetic and fractional resize scales are float64, which regressions need.

**Failed attempts.** Casting a size to float64 was not enough: the exporter casts scalar operands back, so they now get an axis.
Adding a convolution's slices between its products saved no memory.

**Cost.** The check [misses more](onnx-sampled-tolerance.md). A regression with a float32 softmax is still refused if it is 1e-3 off for features
in the thousands, as it was in 6bd944d. A float64 convolution holds one slice per kernel element. With a kernel of 31 on 200 features,
1,024 rows take 943 MB, against 1,775 MB when the slices were concatenated and 105 MB in float32.

**Test.** In `tests/unit/nn/test_onnx_operators.py`: `test_float32_operator_within_the_tolerance_is_exported`, `test_rewritten_operators_are_within_the_tolerance`,
`test_classifier_whose_logits_differ_where_scores_saturate_is_exported` and `test_rows_with_nulls_and_ties_are_within_the_tolerance`.
