# A module that creates a tensor crashed training

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `torch.zeros` in `forward` passed the probe, and then every attempt failed with a RuntimeError. So did a
module without a gradient.

**Cause.** The probe ran with the default dtype float64, and training with float32.

**Fix.** Both use one function with one dtype. It is float64 only for a module that fails otherwise: the setting affects
the caller's other threads, and would change the digest of a module that multiplies by a float32 tensor. An output
without a gradient gives zeros.

**Cost.** None.

**Test.** `tests/unit/nn/test_torch_modules.py::test_both_passes_use_the_given_weights`.
