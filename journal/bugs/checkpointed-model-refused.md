# A stored model with activation checkpointing could not score

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** `predict` said that the unchanged module computes other values.

**Cause.** The stored fingerprint covers the gradients, which a fix had corrected.

**Fix.** `predict`, the export and a warm start also accept the fingerprint with the gradients of `functional_call`. Its
outputs still come from the current call, so a model whose scores would change, as with a parameter in a plain list,
stays refused.

**Cost.** A second probe after a mismatch. A run that trained on the wrong gradients still neither verifies nor resumes.

**Test.** `tests/unit/nn/test_torch_modules.py::test_fingerprint_of_format_2_is_accepted_if_the_outputs_are_unchanged`.
