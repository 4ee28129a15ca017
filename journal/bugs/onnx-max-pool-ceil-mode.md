# Max pooling with `ceil_mode` gives wrong scores in ONNX Runtime 1.20

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Scores were 0.036 off in 1.20.1, or the call failed. 1.32 was right.

**Cause.** 1.20 keeps a last window that starts in the padding, which PyTorch drops.

**Fix.** The graph pads explicitly and takes the maximum of slices, as it sums them for average pooling. Pooling in float32 or with
`return_indices` is not rewritten.

**Test.** `tests/unit/nn/test_onnx_operators.py::test_max_pool_is_exported_without_ceil_mode`.
