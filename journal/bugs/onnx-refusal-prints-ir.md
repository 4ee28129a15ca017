# A refused ONNX export prints PyTorch's IR

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The refusal of attention with `enable_gqa` followed dumps of the traced graph on stdout.

**Cause.** PyTorch's exporter enables its native log even without `verbose`, and logs the graph if a conversion fails.

**Fix.** The trace disables that log.

**Cost.** None.

**Test.** `tests/unit/nn/test_onnx_operators.py::test_failed_conversion_prints_nothing`
