# An ONNX export removes the caller's conversion of attention

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After `export_model`, the same process's `torch.onnx.export` ignored its own symbolic function for
`scaled_dot_product_attention` at opset 20.

**Cause.** Since commit c309812, the export registers its own function under that name, and unregisters it afterwards.

**Fix.** The export looks up the registered function first, and registers it again if unregistering removed it.

**Cost.** The export reads PyTorch's private registry.

**Test.** `tests/unit/nn/test_onnx_operators.py::test_export_keeps_the_callers_attention_symbolic`
