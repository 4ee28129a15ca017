# An ONNX export removes the caller's conversion of attention

**Status.** Open.

**Found by.** The independent `exports` test.

**Symptom.** After `export_model`, the same process's `torch.onnx.export` ignored its own symbolic function for
`scaled_dot_product_attention` at opset 20.

**Cause.** Since commit c309812, the export registers its own function under that name, and unregisters it afterwards.

**Fix.** None yet.

**Cost.** None.

**Test.** `tests/nn/test_onnx_operators.py::test_export_keeps_the_callers_attention_symbolic`, expected to fail
