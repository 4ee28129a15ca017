# The ONNX export refuses pooling over the features

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A module that applies `MaxPool1d` to a tensor of rows and features trains, but its export is refused.

**Cause.** ONNX's pooling operators need a channel axis.

**Fix.** The trace adds that axis around max, average, LP and adaptive pooling in 1 to 3 dimensions. Pooling with
`return_indices` is unchanged. PyTorch still refuses adaptive pooling to a size above 1 if it cannot infer the input's size.

**Cost.** None.

**Test.** `tests/unit/nn/test_onnx_operators.py::test_pooling_without_a_channel_axis_is_exported`
