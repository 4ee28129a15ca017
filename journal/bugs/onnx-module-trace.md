# A module's ONNX export was never compared with the module

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a Python branch in the module, ONNX scores were off by up to 0.68. `len(x)` fixed the row count, and
`Softplus(threshold=1)` was mistranslated.

**Cause.** The export was a trace on two rows of zeros.

**Fix.** A second trace, on 19 rows across the whole feature range, must give the same bytes. ONNX Runtime must then
give the module's outputs on 128 rows, within 1e-4 of their scale. Refusing on PyTorch's tracer warnings would refuse
its own attention layer, which asserts shapes.

**Cost.** The `torch` extra installs onnxruntime. A branch that both traces and all 128 rows miss is not found.

**Test.** `tests/unit/nn/test_torch_modules.py::test_onnx_trace_that_differs_from_the_module_is_refused`.
