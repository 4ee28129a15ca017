# Inference mode gave a false refusal

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Inside `torch.inference_mode()`, `predict_file` reported unchanged code as changed.

**Cause.** The fingerprint needs gradients, and `enable_grad` does not leave inference mode.

**Fix.** Every call of a factory or module leaves it.

**Cost.** None.

**Test.** `tests/unit/nn/test_torch_modules.py::test_predict_works_in_inference_mode`.
