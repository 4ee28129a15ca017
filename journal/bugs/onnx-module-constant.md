# The ONNX export failed for a module's constants

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A tensor in a plain attribute, which the refusal of buffers advises, gave a dtype error.

**Cause.** `Module.float` converts only parameters and buffers.

**Fix.** The export also converts tensors in attributes, and in their lists, tuples and dictionaries.
That conversion was removed when every module came to be traced in float64.

**Cost.** None.

**Test.** `tests/unit/nn/test_torch_modules.py::test_onnx_export_gives_the_scores_of_predict`.
